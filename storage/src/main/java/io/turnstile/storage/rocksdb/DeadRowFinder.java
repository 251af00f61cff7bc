package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically passes the files of one family to {@link DeadRowEstimate}. The monitor of its {@link
 * SpaceReclaimer} guards it.
 */
final class DeadRowFinder {
  private static final Logger logger = LoggerFactory.getLogger(DeadRowFinder.class);
  private static final int CALL_COUNT_PER_SEARCH = 10;

  /** RocksDB loads the counts of only some files. Reading all is limited to this mean rate. */
  private static final int MAX_READ_COUNT_PER_SEARCH = 256;

  /** Longer than a row waits for its flush in a small shard. */
  private static final int MIN_IDLE_CALL_COUNT = 45;

  private static final long MIN_IDLE_DEAD_BYTES = 1 << 20;

  /** Under writes, regular compaction soon reaches a smaller amount. */
  private static final long MIN_DEAD_BYTES = 8 << 20;

  private record EntryCounts(long entryCount, long deletionCount) {}

  private final ShardDatabase database;
  private final Family family;
  private final Map<String, EntryCounts> countsByFileName = new HashMap<>();
  private final OverwriteSampler sampler = new OverwriteSampler();
  private int remainingCallCount = CALL_COUNT_PER_SEARCH;
  private long lastMaxSequence = -1;
  private long idleCallCount;
  private int readDebtCount;

  DeadRowFinder(ShardDatabase database, Family family) {
    this.database = database;
    this.family = family;
  }

  /** Called about once a second. The call after a successful or an incomplete search repeats it. */
  Optional<DeadRowEstimate.DeadRange> findRangeIfDue() throws RocksDBException {
    idleCallCount++;
    if (--remainingCallCount > 0) {
      return Optional.empty();
    }
    List<SstFileMetaData> files = listFilesOldestFirst();
    long maxSequence = files.stream().mapToLong(SstFileMetaData::largestSeqno).max().orElse(0);
    // A compaction can only lower that number.
    if (maxSequence > lastMaxSequence
        || database.getLongProperty(family, "rocksdb.num-entries-active-mem-table") > 0) {
      idleCallCount = 0;
    }
    boolean isIdle = idleCallCount >= MIN_IDLE_CALL_COUNT;
    lastMaxSequence = maxSequence;
    remainingCallCount = CALL_COUNT_PER_SEARCH;
    if (!tryLoadCounts(files)) {
      return Optional.empty();
    }
    sampler.startSearch(files.stream().map(DeadRowFinder::getPath).collect(Collectors.toSet()));
    Optional<DeadRowEstimate.DeadRange> range =
        DeadRowEstimate.findRange(
            files.stream().map(this::describeFile).toList(),
            database.getOldestSnapshotSequence(),
            isIdle,
            isIdle ? MIN_IDLE_DEAD_BYTES : MIN_DEAD_BYTES,
            sampler::hasOverwrites);
    if (range.isPresent() || sampler.isSearchExhausted()) {
      remainingCallCount = 0;
    }
    return range;
  }

  private List<SstFileMetaData> listFilesOldestFirst() {
    List<SstFileMetaData> files = new ArrayList<>();
    for (LevelMetaData level :
        database.rocksDb().getColumnFamilyMetaData(database.getHandle(family)).levels()) {
      files.addAll(level.files());
    }
    return files.reversed();
  }

  /** Returns whether the counts of all {@code files} are known. */
  private boolean tryLoadCounts(List<SstFileMetaData> files) {
    Set<String> names =
        files.stream().map(file -> getName(file.fileName())).collect(Collectors.toSet());
    countsByFileName.keySet().retainAll(names);
    for (SstFileMetaData file : files) {
      if (file.numEntries() > 0) {
        countsByFileName.put(
            getName(file.fileName()), new EntryCounts(file.numEntries(), file.numDeletions()));
      }
    }
    readDebtCount = Math.max(0, readDebtCount - MAX_READ_COUNT_PER_SEARCH);
    if (countsByFileName.size() < names.size() && readDebtCount == 0) {
      readDebtCount = files.size();
      readAllCounts();
    }
    return countsByFileName.keySet().containsAll(names);
  }

  /** The Java binding of {@code getPropertiesOfTablesInRange} returns an object of a wrong type. */
  private void readAllCounts() {
    try {
      database
          .rocksDb()
          .getPropertiesOfAllTables(database.getHandle(family))
          .forEach(
              (path, properties) ->
                  countsByFileName.put(
                      getName(path),
                      new EntryCounts(properties.getNumEntries(), properties.getNumDeletions())));
    } catch (RocksDBException e) {
      // The scrub and reads report a damaged file, and keep the shard open.
      logger.debug("Cannot read the properties of the files of family={}", family, e);
    }
  }

  private DeadRowEstimate.TableFile describeFile(SstFileMetaData file) {
    EntryCounts counts = Objects.requireNonNull(countsByFileName.get(getName(file.fileName())));
    return new DeadRowEstimate.TableFile(
        getPath(file),
        file.smallestKey(),
        file.largestKey(),
        file.size(),
        counts.entryCount(),
        counts.deletionCount(),
        file.smallestSeqno(),
        file.largestSeqno());
  }

  private static String getPath(SstFileMetaData file) {
    return Path.of(file.path(), file.fileName()).toString();
  }

  private static String getName(String path) {
    return String.valueOf(Path.of(path).getFileName());
  }
}
