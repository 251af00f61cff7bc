package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** An errno has the same consequence whether the JDK or RocksDB reports it. */
final class ErrorClassificationTest {
  private static final Path PATH = Path.of("/Permission denied/1.sst");

  @ParameterizedTest
  @CsvSource({
    "Input/output error, DEVICE_ERROR",
    "Structure needs cleaning, DEVICE_ERROR",
    "Bad message, DEVICE_ERROR",
    "No data available, DEVICE_ERROR",
    "No such file or directory, DAMAGED",
    "Too many open files in system, TRANSIENT",
    "File too large, TRANSIENT",
    "Operation not permitted, TRANSIENT",
    "No space left on device, TRANSIENT"
  })
  void classifiesErrnoOfBothLibraries(String error, ShardException.Kind expected) {
    assertThat(classifyFailure(new IOException(error))).isEqualTo(expected);
    assertThat(classifyFailure(new FileSystemException(PATH.toString(), null, error)))
        .isEqualTo(expected);
    assertThat(classifyStatus(Status.Code.IOError, "While pread: " + PATH + ": " + error))
        .isEqualTo(expected);
  }

  @Test
  void keepsShardAfterInterruptOrDeniedAccess() {
    assertThat(classifyFailure(new ClosedByInterruptException()))
        .isEqualTo(ShardException.Kind.TRANSIENT);
    assertThat(classifyFailure(new AccessDeniedException("1.sst")))
        .isEqualTo(ShardException.Kind.TRANSIENT);
  }

  @Test
  void distinguishesDescriptorShortageAtOpenFromCorruption() {
    assertThat(
            classifyStatus(
                Status.Code.Corruption,
                "IO error: While open a file for random read: 1.sst: Too many open files"
                    + "  The file MANIFEST-000005 may be corrupted."))
        .isEqualTo(ShardException.Kind.TRANSIENT);
    assertThat(classifyStatus(Status.Code.Corruption, "block checksum mismatch in " + PATH))
        .isEqualTo(ShardException.Kind.DAMAGED);
  }

  private static ShardException.Kind classifyFailure(IOException failure) {
    return ShardException.translate(PATH, new UncheckedIOException(failure)).getKind();
  }

  private static ShardException.Kind classifyStatus(Status.Code code, String message) {
    return RocksDbFailures.translate(
            PATH, new RocksDBException(message, new Status(code, Status.SubCode.None, message)))
        .getKind();
  }
}
