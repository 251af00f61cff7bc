package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactionOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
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

  /** A rewrite ends the reuse of its files by other nodes, so a shard with fewer is left alone. */
  private static final int MIN_SHARD_FILE_COUNT = 256;

  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 64;

  private final RocksDB database;
  private final NativeGuard guard;
  private final Executor executor;
  private int callCount;
  private boolean isRunning;

  SmallFileMerger(RocksDB database, NativeGuard guard, Executor executor) {
    this.database = database;
    this.guard = guard;
    this.executor = executor;
  }

  /** Called about once a second. {@code tableBytes} is the shard's target size of a file. */
  synchronized void mergeIfDue(long tableBytes) {
    if (++callCount >= CALL_COUNT_PER_MERGE && !isRunning) {
      callCount = 0;
      isRunning = true;
      executor.execute(
          () -> {
            try {
              guard.run(() -> mergeFiles(tableBytes));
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

  private void mergeFiles(long tableBytes) throws RocksDBException {
    ColumnFamilyMetaData shard = database.getColumnFamilyMetaData();
    if (shard.fileCount() < MIN_SHARD_FILE_COUNT
        || shard.size() / shard.fileCount() >= tableBytes / 2) {
      return;
    }
    for (LevelMetaData level : shard.levels().reversed()) {
      List<String> inputs =
          level.level() == 0 ? List.of() : selectInputs(level.files(), tableBytes);
      if (!inputs.isEmpty()) {
        try (var options =
            new CompactionOptions().setCompression(RocksDbSettings.COMPRESSION_TYPE)) {
          var _ = database.compactFiles(options, inputs, level.level(), 0, null);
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
