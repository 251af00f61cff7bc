package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** No test can change RocksDB's memory, so these cover the option and the reaction to its error. */
final class MemtableChecksumTest {
  private static final String MESSAGE =
      "Corrupted memtable entry, per key-value checksum verification failed.";

  @TempDir Path directory;

  @Test
  void shardIsOpenedWithMemtableChecksums() throws IOException {
    try (var factory = new RocksDbEngineFactory(Path.of("target", "native"), 2 << 20, 1 << 20)) {
      factory.createEngine(directory.resolve("shard"), new byte[] {1});
    }
    Path optionsFile =
        new SystemDisk().listDirectory(directory.resolve("shard"), "OPTIONS-\\d+").getLast();
    assertThat(Files.readString(optionsFile)).contains("memtable_protection_bytes_per_key=4");
  }

  @Test
  void failedChecksumReopensTheShardInsteadOfCopyingIt() {
    var failure =
        new RocksDBException(
            MESSAGE, new Status(Status.Code.Corruption, Status.SubCode.None, MESSAGE));
    assertThat(RocksDbFailures.translate(directory, failure).getKind())
        .isEqualTo(ShardException.Kind.DEVICE_ERROR);
  }
}
