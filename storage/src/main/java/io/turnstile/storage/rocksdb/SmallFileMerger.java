package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges adjacent small table files. RocksDB moves the rows of a slowly growing table down the
 * levels without a rewrite, in files of the first level's size, so their number would grow many
 * times faster than the data requires. See journal/table-files.md. Thread-safe; callers are inside
 * the guard.
 */
final class SmallFileMerger {
  private static final Logger logger = LoggerFactory.getLogger(SmallFileMerger.class);

  /** One merge a minute is far more than a shard needs, and costs at most 1 MB/s. */
  private static final int CALL_COUNT_PER_MERGE = 60;

  /** A rewrite ends the reuse of its files by other nodes, so a family with fewer is left alone. */
  private static final int MIN_FAMILY_FILE_COUNT = 256;

  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 64;

  private final ShardDatabase database;
  private final NativeGuard guard;
  private final Executor executor;
  private int callCount;
  private boolean isRunning;

  SmallFileMerger(ShardDatabase database, NativeGuard guard, Executor executor) {
    this.database = database;
    this.guard = guard;
    this.executor = executor;
  }

  /** Called about once a second. */
  synchronized void mergeIfDue(ShardOptions shardOptions) {
    if (++callCount >= CALL_COUNT_PER_MERGE && !isRunning) {
      callCount = 0;
      isRunning = true;
      executor.execute(
          () -> {
            try {
              for (Family family : Family.values()) {
                guard.run(() -> mergeFiles(family, shardOptions.getOptions(family)));
              }
            } catch (ShardException e) {
              // A compaction can have taken an input. A failed read or write makes the database
              // read-only, which the next maintenance of the engine reports.
              logger.debug("Small table files were not merged", e);
            } finally {
              finishMerge();
            }
          });
    }
  }

  private void mergeFiles(Family family, ShardOptions.FamilyOptions familyOptions)
      throws RocksDBException {
    long tableBytes = familyOptions.tableBytes();
    ColumnFamilyMetaData metadata =
        database.rocksDb().getColumnFamilyMetaData(database.getHandle(family));
    if (metadata.fileCount() < MIN_FAMILY_FILE_COUNT
        || metadata.size() / metadata.fileCount() >= tableBytes / 2) {
      return;
    }
    // The files of a tiered run are small on purpose.
    int firstLevel = familyOptions.isTiered() ? metadata.levels().size() - 1 : 1;
    for (LevelMetaData level : metadata.levels().reversed()) {
      List<String> inputs =
          level.level() < firstLevel ? List.of() : selectInputs(level.files(), tableBytes);
      if (!inputs.isEmpty()) {
        try (var options =
            new CompactionOptions().setCompression(RocksDbSettings.LEVEL_COMPRESSION)) {
          var _ =
              database
                  .rocksDb()
                  .compactFiles(
                      options, database.getHandle(family), inputs, level.level(), 0, null);
        }
        return;
      }
    }
  }

  /** Returns the first sequence of small files that is long enough, or none. */
  private static List<String> selectInputs(List<SstFileMetaData> filesInKeyOrder, long tableBytes) {
    List<String> inputs = new ArrayList<>();
    long sizeBytes = 0;
    for (SstFileMetaData file : filesInKeyOrder) {
      boolean isCandidate = file.size() < tableBytes / 2 && !file.beingCompacted();
      if (isCandidate) {
        inputs.add(file.fileName());
        sizeBytes += file.size();
      }
      boolean isComplete =
          !isCandidate || sizeBytes >= tableBytes || inputs.size() == MAX_INPUT_COUNT;
      if (isComplete && inputs.size() >= MIN_INPUT_COUNT) {
        return inputs;
      }
      if (!isCandidate) {
        inputs.clear();
        sizeBytes = 0;
      }
    }
    return inputs.size() >= MIN_INPUT_COUNT ? inputs : List.of();
  }

  private synchronized void finishMerge() {
    isRunning = false;
  }
}
