package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.storage.ClosedShards;
import io.turnstile.storage.ShardedStore;
import io.turnstile.storage.Store;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A change log and shards outside a node, laid out as in a data directory. */
final class OfflineStore implements AutoCloseable {
  private static final long MEMORY_BYTES = 256 << 20;

  /** Pins alone decide what the log keeps, because no peer reads it. */
  private static final ChangeLogConfiguration LOG_CONFIGURATION =
      new ChangeLogConfiguration(0, Duration.ZERO, 64 << 20, 32 << 20, 0);

  /** Two of these fit in the cache of the log, so that a replay never reads it from the disk. */
  private static final long REPLAY_WINDOW_BYTES = 8 << 20;

  /** The files of a shard that a checkpoint lacks. */
  private static final String LOCAL_FILE_PATTERN = "LOCK|LOG.*|IDENTITY|INVENTORY.*";

  private final Disk disk;
  private final Path shardsDirectory;
  private final int shardCount;
  private final RocksDbEngineFactory engineFactory;
  private final SegmentedChangeLog changeLog;
  private final ShardedStore store;
  private final CompletableFuture<String> lossReason = new CompletableFuture<>();
  private boolean areShardsClosed;
  private LogPosition windowStart = LogPosition.ZERO;
  private long windowBytes;

  /** Creates an empty log at {@code start}, and a store in which every shard is absent. */
  OfflineStore(Environment environment, Path directory, int shardCount, Cursor start) {
    this.shardCount = shardCount;
    disk = environment.getDisk();
    shardsDirectory = directory.resolve("shards");
    engineFactory =
        new RocksDbEngineFactory(directory.resolve("native"), MEMORY_BYTES, MEMORY_BYTES / 5);
    changeLog = SegmentedChangeLog.open(environment, directory.resolve("log"), LOG_CONFIGURATION);
    changeLog.reset(start);
    store = new ShardedStore(environment, changeLog, engineFactory, shardsDirectory);
    // The shards of an interrupted backup do not continue in the new log, but their files are kept.
    IntStream.range(0, shardCount).forEach(shardIndex -> store.discardShard(shardIndex).join());
    store
        .open(
            shardCount,
            /* shouldVerify= */ false,
            (shardIndex, reason) -> lossReason.complete("shardIndex=" + shardIndex + ": " + reason))
        .join();
  }

  ChangeLog getChangeLog() {
    return changeLog;
  }

  Store getStore() {
    return store;
  }

  /**
   * Deletes the stored hashes of all old files, so that each is read before it is reused. Damage
   * need not change a file's size or modification time.
   */
  void deleteSpareInventories() {
    for (Path spareRoot : disk.listDirectory(shardsDirectory, "spare-\\d+")) {
      for (Path directory : disk.listDirectory(spareRoot)) {
        disk.listDirectory(directory, "INVENTORY.*").forEach(disk::deleteRecursively);
      }
    }
  }

  /** Checks the block checksums of the table files among {@code paths}. */
  void verifyTableFiles(List<Path> paths) {
    engineFactory.verifyTableFiles(
        paths.stream()
            .filter(path -> engineFactory.isTableFile(String.valueOf(path.getFileName())))
            .toList());
  }

  void checkNoShardIsLost() {
    if (lossReason.isDone()) {
      throw new BackupException(
          Kind.FAILURE, "a shard of the output has failed: " + lossReason.join());
    }
  }

  /** Appends {@code batch}, and waits while the shards are far behind. All must be installed. */
  void replayBatch(Batch batch) {
    new LogCopier(changeLog).appendBatch(batch);
    windowBytes += batch.getBytes().length;
    if (windowBytes >= REPLAY_WINDOW_BYTES) {
      waitUntilApplied(windowStart);
      windowStart = batch.getEndCursor().position();
      windowBytes = 0;
    }
  }

  void waitUntilApplied(LogPosition position) {
    CompletableFuture<Void> applied = store.waitUntilApplied(position);
    while (!waitForCompletion(applied, Duration.ofMillis(100))) {
      checkNoShardIsLost();
      changeLog
          .findDiskProblem()
          .ifPresent(
              problem -> {
                throw new BackupException(Kind.FAILURE, problem);
              });
    }
    applied.join();
  }

  /** Returns whether {@code future} is done within {@code timeout}. */
  static boolean waitForCompletion(CompletableFuture<?> future, Duration timeout) {
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  /** Closes the shards, and moves one, which must be at {@code cursor}. It needs no hard links. */
  void exportShard(int shardIndex, Cursor cursor, Path targetDirectory) {
    Path directory = getClosedShard(shardIndex, cursor);
    disk.listDirectory(directory, LOCAL_FILE_PATTERN).forEach(disk::deleteRecursively);
    disk.rename(directory, targetDirectory);
  }

  /**
   * Closes the shards, which must be at {@code cursor}, and leaves them and an empty log at {@code
   * newCursor}.
   */
  void restartLog(Cursor cursor, Cursor newCursor) {
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      Path directory = getClosedShard(shardIndex, cursor);
      if (!newCursor.equals(cursor)) {
        ClosedShards.replaceCursor(engineFactory, directory, newCursor);
      }
    }
    changeLog.reset(newCursor);
  }

  @Override
  public void close() {
    closeShards();
    engineFactory.close();
    changeLog.close();
  }

  private void closeShards() {
    if (!areShardsClosed) {
      areShardsClosed = true;
      store.close();
    }
  }

  /** Closing only logs a failed flush, so the files are checked. */
  private Path getClosedShard(int shardIndex, Cursor expected) {
    closeShards();
    Path directory = BackupManifest.getShardDirectory(shardsDirectory, shardIndex);
    Cursor actual = ClosedShards.readCursor(engineFactory, directory);
    if (!actual.equals(expected)) {
      throw new BackupException(
          Kind.FAILURE,
          "cannot write directory=%s, whose disk has freeBytes=%d: the shard has cursor=%s; expected %s"
              .formatted(directory, disk.getFreeBytes(directory), actual, expected));
    }
    return directory;
  }
}
