package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import io.turnstile.storage.SystemErrors;
import java.nio.file.Path;
import java.util.Objects;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksDbFailures {
  private static final Status UNKNOWN_STATUS =
      new Status(Status.Code.Undefined, Status.SubCode.None, "");

  /** A row has changed in memory. The files are intact, and a replay of the log restores it. */
  private static final String MEMORY_ERROR_TEXT = "per key-value checksum verification failed";

  private RocksDbFailures() {}

  /**
   * After a failed flush or compaction, RocksDB resumes by itself only if the disk was full. Other
   * I/O errors keep it read-only until it is reopened, even when their cause has gone. The files
   * are intact, so the result is not a {@link ShardException}, and halts the node.
   */
  static RuntimeException translateBackgroundError(Path directory, RocksDBException failure) {
    ShardException translated = translate(directory, failure);
    Status status = failure.getStatus();
    boolean needsReopen =
        translated.getKind() == ShardException.Kind.TRANSIENT
            && status.getCode() == Status.Code.IOError
            && status.getSubCode() != Status.SubCode.NoSpace;
    return needsReopen
        ? new IllegalStateException(
            translated.getMessage() + "; the shard accepts no writes until the node restarts",
            failure)
        : translated;
  }

  static ShardException translate(Path directory, RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    Status status = Objects.requireNonNullElse(failure.getStatus(), UNKNOWN_STATUS);
    ShardException.Kind kind =
        message.contains(MEMORY_ERROR_TEXT)
            ? ShardException.Kind.DEVICE_ERROR
            : switch (status.getCode()) {
              case Busy, Incomplete, TimedOut, TryAgain, Aborted, ShutdownInProgress ->
                  ShardException.Kind.TRANSIENT;
              case IOError ->
                  status.getSubCode() == Status.SubCode.NoSpace
                      ? ShardException.Kind.TRANSIENT
                      : SystemErrors.classifyError(message);
              // RocksDB reports a table file that it cannot open as a corrupt manifest.
              default ->
                  SystemErrors.isEnvironmentError(message)
                      ? ShardException.Kind.TRANSIENT
                      : ShardException.Kind.DAMAGED;
            };
    return new ShardException(
        kind, "RocksDB failed in path=" + directory + ": " + message, failure);
  }
}
