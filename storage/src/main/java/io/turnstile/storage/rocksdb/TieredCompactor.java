package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the plans of {@link TieredPicker} on a shard's wide rows, one at a time, while {@link
 * ShardOptions} has turned off RocksDB's own compaction of them. Thread-safe.
 */
final class TieredCompactor {
  private static final Logger logger = LoggerFactory.getLogger(TieredCompactor.class);

  /** A file of a run spans many of the last level, so it is this much smaller than those. */
  private static final int RUN_FILE_FRACTION = 4;

  private final ShardDatabase database;
  private final NativeGuard guard;
  private final ShardOptions shardOptions;
  private final Executor executor;

  /** Whether a task is queued or running. */
  private final AtomicBoolean isActive = new AtomicBoolean();

  private volatile long pendingBytes;

  /** See {@link TieredPicker}. Its loss at a restart only makes the next merges less efficient. */
  private volatile byte[] sweepKey = {};

  TieredCompactor(
      ShardDatabase database, NativeGuard guard, ShardOptions shardOptions, Executor executor) {
    this.database = database;
    this.guard = guard;
    this.shardOptions = shardOptions;
    this.executor = executor;
  }

  /** Called about once a second. */
  void compactIfDue() {
    if (shardOptions.getOptions(Family.WIDE).isTiered() && !isActive.getAndSet(true)) {
      executor.execute(this::runTask);
    }
  }

  boolean isActive() {
    return isActive.get();
  }

  /** Returns the input of the running compaction. */
  long getPendingBytes() {
    return pendingBytes;
  }

  /** Queues itself again after each plan, so that the shards take turns. */
  private void runTask() {
    boolean hasCompacted = false;
    try {
      hasCompacted = guard.call(this::runNextPlan);
    } catch (ShardException e) {
      // Another compaction can have taken an input. A failed read or write makes the database
      // read-only, which the next maintenance of the engine reports.
      logger.debug("A tiered compaction failed, and will be planned again", e);
    } finally {
      pendingBytes = 0;
      if (hasCompacted) {
        executor.execute(this::runTask);
      } else {
        isActive.set(false);
      }
    }
  }

  private boolean runNextPlan() throws RocksDBException {
    ShardOptions.FamilyOptions options = shardOptions.getOptions(Family.WIDE);
    List<List<TieredPicker.TableFile>> levels = listLevels();
    Optional<TieredPicker.Plan> plan =
        options.isTiered()
            ? new TieredPicker(levels, sweepKey).pickPlan(options.compactionTrigger())
            : Optional.empty();
    if (plan.isEmpty()) {
      return false;
    }
    pendingBytes = plan.get().inputBytes();
    boolean isLastLevel = plan.get().outputLevel() == levels.size() - 1;
    try (var compactionOptions =
        new CompactionOptions()
            .setCompression(RocksDbSettings.LEVEL_COMPRESSION)
            .setOutputFileSizeLimit(options.tableBytes() / (isLastLevel ? 1 : RUN_FILE_FRACTION))) {
      var _ =
          database
              .rocksDb()
              .compactFiles(
                  compactionOptions,
                  database.getHandle(Family.WIDE),
                  plan.get().fileNames(),
                  plan.get().outputLevel(),
                  0,
                  null);
    }
    sweepKey = plan.get().sweepKey();
    return true;
  }

  private List<List<TieredPicker.TableFile>> listLevels() {
    return database
        .rocksDb()
        .getColumnFamilyMetaData(database.getHandle(Family.WIDE))
        .levels()
        .stream()
        .map(level -> level.files().stream().map(TieredCompactor::describeFile).toList())
        .toList();
  }

  private static TieredPicker.TableFile describeFile(SstFileMetaData file) {
    return new TieredPicker.TableFile(
        file.fileName(), file.smallestKey(), file.largestKey(), file.size());
  }
}
