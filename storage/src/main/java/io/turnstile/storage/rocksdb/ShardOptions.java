package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.RocksDBException;

/**
 * The options of one shard that follow its size and mode. Each change writes and syncs an options
 * file, so changes are rare and made in the background. See journal/table-files.md. Thread-safe.
 */
final class ShardOptions {
  /** The files in level 0 at which compaction starts. A range scan seeks in each of them. */
  private static final int TRIGGER_FILE_COUNT = 6;

  /** While that family is small, its compaction is cheap, and most reads use it. */
  private static final int BUSY_FILE_COUNT = 3;

  /**
   * No file is written or moved where it overlaps more files of the next level. One with rows on
   * both sides of a static table would otherwise have that whole table rewritten.
   */
  private static final int MAX_OVERLAP_FILE_COUNT = 4;

  /**
   * {@link TieredCompactor} cannot slow down the writes. If it leaves this many files in level 0,
   * RocksDB takes over until they are compacted.
   */
  private static final int MAX_TIERED_FILE_COUNT = 24;

  /**
   * The changeable options of one family.
   *
   * @param isTiered whether {@link TieredCompactor} compacts it instead of RocksDB
   * @param hasFastCompression see {@link RocksDbSettings#FAST_COMPRESSION_OPTIONS}. It stays until
   *     the shard is closed, because the stronger one would let such files move to the last level.
   */
  record FamilyOptions(
      int compactionTrigger,
      long tableBytes,
      long baseLevelBytes,
      boolean hasWholeFilters,
      boolean isTiered,
      boolean hasFastCompression) {
    /** Returns those with which the shard in {@code directory} opens {@code family}. */
    static FamilyOptions createInitial(Path directory, Family family, StorageSizes sizes) {
      return new FamilyOptions(
          chooseTrigger(directory, family, family == Family.BUSY),
          sizes.minTableBytes(),
          sizes.getBaseLevelBytes(family, 0),
          true,
          false,
          false);
    }

    long getMaxCompactionBytes() {
      return MAX_OVERLAP_FILE_COUNT * tableBytes;
    }
  }

  private final Path directory;
  private final RocksDbSettings settings;
  private final boolean isCompactionEnabled;
  private final Map<Family, FamilyOptions> optionsByFamily = new EnumMap<>(Family.class);
  private volatile boolean isServing;
  private volatile boolean hasScatteredWideWrites;
  private int openFileLimit;

  /** The database was opened with the initial options, and {@code openFileLimit}. */
  ShardOptions(
      Path directory, RocksDbSettings settings, int openFileLimit, boolean isCompactionEnabled) {
    this.directory = directory;
    this.settings = settings;
    this.openFileLimit = openFileLimit;
    this.isCompactionEnabled = isCompactionEnabled;
    for (Family family : Family.values()) {
      optionsByFamily.put(
          family, FamilyOptions.createInitial(directory, family, settings.getSizes()));
    }
  }

  boolean isCompactionEnabled() {
    return isCompactionEnabled;
  }

  boolean isServing() {
    return isServing;
  }

  /** Takes effect in the next calls of {@link #updateOptions}. */
  void setServing(boolean shouldServe) {
    isServing = shouldServe;
  }

  boolean hasScatteredWideWrites() {
    return hasScatteredWideWrites;
  }

  /**
   * Reports wide rows that compaction will rewrite in each level. Appended ones move to the last
   * level unchanged, so they need its compression from the start.
   */
  void recordScatteredWideWrites() {
    hasScatteredWideWrites = true;
  }

  synchronized FamilyOptions getOptions(Family family) {
    return Objects.requireNonNull(optionsByFamily.get(family));
  }

  /** Changes at most one family, and leaves an empty one alone. */
  synchronized void updateOptions(ShardDatabase database) throws RocksDBException {
    long sizeBytes = database.getLiveBytes();
    settings
        .getFilterBudget()
        .updateShard(
            directory,
            database.rocksDb().getAggregatedLongProperty("rocksdb.estimate-num-keys"),
            sizeBytes);
    for (Family family : Family.values()) {
      long familyBytes = database.getLiveBytes(family);
      FamilyOptions next = chooseOptions(family, familyBytes, database.countFlushedFiles(family));
      if (familyBytes > 0 && !next.equals(getOptions(family))) {
        applyOptions(database, family, next);
        break;
      }
    }
    int allowedLimit = settings.getOpenFileBudget().updateLimit(directory, sizeBytes);
    // While shards are missing, the others would be given their share.
    int nextLimit = isServing ? allowedLimit : Math.min(allowedLimit, openFileLimit);
    // A limit that is a little too low stays, so that it does not alternate between two values.
    if (nextLimit < openFileLimit || nextLimit >= 2L * openFileLimit) {
      OptionChanges.setDatabaseOptions(
          database, Map.of("max_open_files", String.valueOf(nextLimit)));
      openFileLimit = nextLimit;
    }
  }

  synchronized void rewriteOptionsFile(ShardDatabase database) throws RocksDBException {
    applyOptions(database, Family.DEFAULT, getOptions(Family.DEFAULT));
  }

  void close() {
    settings.getOpenFileBudget().removeShard(directory);
    settings.getFilterBudget().removeShard(directory);
  }

  private FamilyOptions chooseOptions(Family family, long familyBytes, long flushedFileCount) {
    StorageSizes sizes = settings.getSizes();
    boolean isSmall = family == Family.BUSY && familyBytes <= sizes.maxBusyBytes();
    // The thresholds for leaving are wider than those for entering.
    boolean wasTiered = getOptions(family).isTiered();
    boolean isTiered =
        family == Family.WIDE
            && isCompactionEnabled
            && familyBytes >= sizes.minTieredBytes() / (wasTiered ? 2 : 1)
            && flushedFileCount < MAX_TIERED_FILE_COUNT / (wasTiered ? 1 : 2);
    return new FamilyOptions(
        chooseTrigger(directory, family, isSmall),
        sizes.getTableBytes(familyBytes),
        sizes.getBaseLevelBytes(family, familyBytes),
        isSmall || settings.getFilterBudget().shouldWriteWholeFilters(),
        isTiered,
        family == Family.WIDE && hasScatteredWideWrites);
  }

  /**
   * Shards flush at the same interval, so equal triggers would make all of them compact at once. A
   * shard's trigger is the same on all nodes, so a copy is not due where its source was not.
   */
  private static int chooseTrigger(Path directory, Family family, boolean isSmall) {
    return isSmall
        ? BUSY_FILE_COUNT
        : TRIGGER_FILE_COUNT
            + Math.floorMod(
                String.valueOf(directory.getFileName()).hashCode() + family.ordinal(), 3)
            - 1;
  }

  private void applyOptions(ShardDatabase database, Family family, FamilyOptions options)
      throws RocksDBException {
    Map<String, String> values = new HashMap<>();
    values.put("level0_file_num_compaction_trigger", String.valueOf(options.compactionTrigger()));
    values.put("target_file_size_base", String.valueOf(options.tableBytes()));
    values.put("max_bytes_for_level_base", String.valueOf(options.baseLevelBytes()));
    values.put("max_compaction_bytes", String.valueOf(options.getMaxCompactionBytes()));
    values.put(
        "block_based_table_factory",
        options.hasWholeFilters()
            ? "{index_type=kBinarySearch;partition_filters=false}"
            : "{index_type=kTwoLevelIndexSearch;partition_filters=true}");
    values.put(
        "disable_auto_compactions", String.valueOf(options.isTiered() || !isCompactionEnabled));
    if (options.hasFastCompression()) {
      values.putAll(RocksDbSettings.FAST_COMPRESSION_OPTIONS);
    }
    values.keySet().removeAll(settings.getOverrides(family).keySet());
    OptionChanges.setFamilyOptions(database, family, values);
    optionsByFamily.put(family, options);
  }
}
