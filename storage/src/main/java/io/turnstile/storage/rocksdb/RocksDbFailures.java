package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import io.turnstile.storage.SystemErrors;
import java.nio.file.Path;
import java.util.Objects;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies RocksDB's errors. */
final class RocksDbFailures {
  private static final Logger logger = LoggerFactory.getLogger(RocksDbFailures.class);
  private static final Status UNKNOWN_STATUS =
      new Status(Status.Code.Undefined, Status.SubCode.None, "");

  /** The files are intact, and a replay of the log restores the row. */
  private static final String MEMTABLE_ERROR_TEXT =
      "Corrupted memtable entry, per key-value checksum";

  private static final String BLOCK_CACHE_ERROR_TEXT =
      "Corrupted block entry: per key-value checksum";

  private RocksDbFailures() {}

  /**
   * After a failed flush or compaction, RocksDB resumes by itself only if the disk was full. Other
   * I/O errors keep it read-only until it is reopened, even when their cause has gone. The files
   * are intact, so the result is not a {@link ShardException}, and halts the node.
   */
  static RuntimeException translateBackgroundError(Path directory, RocksDBException failure) {
    if (isBlockCacheError(failure)) {
      return new IllegalStateException(
          "a cached block of directory="
              + directory
              + " has changed in memory; restart the node, and test this machine's memory",
          failure);
    }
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

  /** The block stays cached when its shard is reopened or copied, so only a restart removes it. */
  static boolean isBlockCacheError(RocksDBException failure) {
    return String.valueOf(failure.getMessage()).contains(BLOCK_CACHE_ERROR_TEXT);
  }

  /**
   * Handles the failure of a read that only optimizes a write. A failed write closes the shard
   * until another node supplies a copy, whereas the scrub and reads report damage and keep it open.
   *
   * @throws RocksDBException {@code failure}, if it is a {@linkplain #isBlockCacheError memory
   *     error}
   */
  static void ignoreOptionalReadFailure(RocksDBException failure) throws RocksDBException {
    if (isBlockCacheError(failure)) {
      throw failure;
    }
    logger.debug("A write continues without an optional read", failure);
  }

  /** Returns whether a read with {@code BLOCK_CACHE_TIER} would have needed a file. */
  static boolean isCacheMiss(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete;
  }

  static ShardException translate(Path directory, RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    Status status = Objects.requireNonNullElse(failure.getStatus(), UNKNOWN_STATUS);
    ShardException.Kind kind =
        message.contains(MEMTABLE_ERROR_TEXT)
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
                  SystemErrors.isEnvironmentError(message) || isBlockCacheError(failure)
                      ? ShardException.Kind.TRANSIENT
                      : ShardException.Kind.DAMAGED;
            };
    return new ShardException(
        kind, "RocksDB failed in path=" + directory + ": " + message, failure);
  }
}
