package io.turnstile.storage.rocksdb;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Function;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.WriteBufferManager;

/**
 * The options of every shard of a node, and the memory budget that the shards share. The
 * measurements behind the values are in journal/rocksdb-settings.md, journal/compaction.md and
 * journal/cold-reads.md.
 */
final class RocksDbSettings implements AutoCloseable {

  /**
   * RocksDB rewrites each file that was moved to the last level once, only to drop sequence numbers
   * and the versions that snapshots needed. That would follow every bulk load, and end the reuse of
   * the file by a node that holds it, so the delay outlasts the file.
   */
  private static final Duration LAST_LEVEL_REWRITE_DELAY = Duration.ofDays(30 * 365);

  static final int FLUSH_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4);

  static final int COMPACTION_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  /** Makes a compaction of chosen files use the compression of its output level. */
  static final CompressionType LEVEL_COMPRESSION = CompressionType.DISABLE_COMPRESSION_OPTION;

  /**
   * A block holds only about ten wide rows, so each file has a dictionary, sampled from its first
   * blocks. See journal/stored-bytes.md.
   */
  private static final String WIDE_COMPRESSION_OPTIONS =
      "{enabled=true;level=1;max_dict_bytes=8192;max_dict_buffer_bytes=262144}";

  /**
   * Replaces the wide family's compression above the last level. It takes 40% of the CPU time, for
   * 10 to 30% more bytes. RocksDB then rewrites each file that enters the last level. The level
   * 32767 is the library's default; a small one would select LZ4HC.
   */
  static final Map<String, String> FAST_COMPRESSION_OPTIONS =
      Map.of(
          "compression", "kLZ4Compression", "compression_opts", "{level=32767;max_dict_bytes=0}");

  /**
   * The filters also hold this much of each longer key: a relation ID and a UUID. The entry of a
   * unique index ends with the primary key, so only a filter of prefixes can show that a value is
   * unused. Each file records its own length. See journal/cold-reads.md.
   */
  static final int FILTERED_PREFIX_BYTES = 19;

  /** Every checkpoint copies the manifest, which by default grows to 1 GiB. */
  static final long MAX_MANIFEST_BYTES = 4 << 20;

  /**
   * Table files travel between nodes of different releases, so an upgrade of RocksDB must not
   * change what they need in order to be read. See docs/formats.md.
   */
  private static final int TABLE_FORMAT_VERSION = 7;

  /**
   * Checksums for rows in memory, which add nothing to the files. See journal/row-protection.md.
   */
  private static final Map<String, String> PROTECTION_OPTIONS =
      Map.of("memtable_protection_bytes_per_key", "4", "block_protection_bytes_per_key", "2");

  /** A smaller part of the cache could not hold a whole filter or index for long. */
  private static final long MIN_CACHE_PART_BYTES = 64 << 20;

  /** {@link TieredPicker} needs a level for each run. A database cannot lower the number. */
  private static final String WIDE_LEVEL_COUNT = "32";

  private static final long MAX_PACER_DOUBLING_BYTES = 1 << 30;

  private final long memoryBytes;
  private final StorageSizes sizes;
  private final Function<Family, Map<String, String>> getOverrides;
  private final Cache cache;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter filter = new BloomFilter(10);

  private final CacheAdmission admission;
  private final CompactionPacer pacer;
  private final OpenFileBudget openFiles;
  private final FilterBudget filterBudget;
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyOptions> familyOptions;

  RocksDbSettings(long memoryBytes) {
    this(memoryBytes, StorageSizes.createForMemory(memoryBytes), _ -> Map.of());
  }

  /** {@code getOverrides} returns the options that a benchmark replaces, by their RocksDB names. */
  RocksDbSettings(
      long memoryBytes, StorageSizes sizes, Function<Family, Map<String, String>> getOverrides) {
    this.memoryBytes = memoryBytes;
    this.sizes = sizes;
    this.getOverrides = getOverrides;
    configureThreadPools();
    openFiles = OpenFileBudget.createForProcess(memoryBytes);
    filterBudget = new FilterBudget(memoryBytes);
    // Each part has a mutex. Filters and indexes have priority in half of the cache.
    int partCountBits =
        Math.clamp(63 - Long.numberOfLeadingZeros(memoryBytes / MIN_CACHE_PART_BYTES), 4, 8);
    cache = new LRUCache(memoryBytes, partCountBits, false, 0.5);
    admission = new CacheAdmission(cache, memoryBytes);
    writeBufferManager = new WriteBufferManager(memoryBytes / 2, cache);
    pacer =
        new CompactionPacer(
            Math.min(16 * sizes.memtableBytes(), MAX_PACER_DOUBLING_BYTES), System::nanoTime);
    databaseOptions =
        new DBOptions()
            .setCreateMissingColumnFamilies(true)
            // The state is in the default family, and there is no write-ahead log.
            .setAtomicFlush(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxFileOpeningThreads(1)
            // For reading a checkpoint's state. An open shard has its own limit.
            .setMaxOpenFiles(0)
            // With the default of 64 parts, a small limit would be rounded up to 64 files.
            .setTableCacheNumshardbits(1)
            .setSkipStatsUpdateOnDbOpen(true)
            .setMaxBackgroundJobs(3)
            .setBytesPerSync(1 << 20)
            .setMaxManifestFileSize(MAX_MANIFEST_BYTES)
            .setRateLimiter(pacer.getLimiter())
            // Otherwise RocksDB takes this from the rate limiter.
            .setDelayedWriteRate(16 << 20)
            .setWriteBufferManager(writeBufferManager)
            .setAllowConcurrentMemtableWrite(false);
    familyOptions = Arrays.stream(Family.values()).map(this::createFamilyOptions).toList();
  }

  private ColumnFamilyOptions createFamilyOptions(Family family) {
    var properties = new Properties();
    properties.putAll(PROTECTION_OPTIONS);
    properties.putAll(
        Map.of(
            "write_buffer_size",
            String.valueOf(sizes.memtableBytes()),
            "max_bytes_for_level_base",
            String.valueOf(sizes.getBaseLevelBytes(family, 0)),
            "bottommost_file_compaction_delay",
            String.valueOf(LAST_LEVEL_REWRITE_DELAY.toSeconds()),
            // About 10 bits for each key and prefix. Beside wide rows, whose size then decides the
            // flush, the index entries of many drains stay in memory. See
            // journal/column-families.md.
            "memtable_prefix_bloom_size_ratio",
            family == Family.BUSY ? "0" : "0.004",
            "compression",
            "kZSTD",
            "compression_opts",
            family == Family.WIDE ? WIDE_COMPRESSION_OPTIONS : "{level=1}"));
    // This also affects leveled compaction: a compaction into the last level is picked twice, and
    // is lost if the second pick finds nothing. See journal/compaction.md.
    properties.put("compaction_options_universal", "{reduce_file_locking=false}");
    properties.put("num_levels", family == Family.WIDE ? WIDE_LEVEL_COUNT : "7");
    if (family == Family.WIDE) {
      properties.put("bottommost_compression", "kZSTD");
      properties.put("bottommost_compression_opts", WIDE_COMPRESSION_OPTIONS);
      // A tiered run's file with rows on both sides of a static table would have that rewritten.
      // The prefix is the relation ID, up to 65,535. Only large tables are in this family.
      properties.put("sst_partitioner_factory", "{id=SstPartitionerFixedPrefixFactory;length=3}");
    }
    properties.putAll(getOverrides.apply(family));
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
        .setMaxWriteBufferNumber(3)
        .setMemtableWholeKeyFiltering(true)
        // By default, files above the last level are compacted after 30 days.
        .setTtl(0)
        .setPeriodicCompactionSeconds(0)
        .setLevelCompactionDynamicLevelBytes(true)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .useFixedLengthPrefixExtractor(FILTERED_PREFIX_BYTES)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT_VERSION)
                .setChecksumType(ChecksumType.kXXH3)
                .setBlockCache(cache)
                .setBlockSize(8 << 10)
                .setEnableIndexCompression(false)
                .setFilterPolicy(filter)
                .setCacheIndexAndFilterBlocks(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  StorageSizes getSizes() {
    return sizes;
  }

  Map<String, String> getOverrides(Family family) {
    return getOverrides.apply(family);
  }

  FilterBudget getFilterBudget() {
    return filterBudget;
  }

  OpenFileBudget getOpenFileBudget() {
    return openFiles;
  }

  DBOptions getDatabaseOptions() {
    return databaseOptions;
  }

  ColumnFamilyOptions getFamilyOptions(Family family) {
    return familyOptions.get(family.ordinal());
  }

  CacheAdmission getCacheAdmission() {
    return admission;
  }

  CompactionPacer getPacer() {
    return pacer;
  }

  @Override
  public void close() {
    familyOptions.forEach(ColumnFamilyOptions::close);
    databaseOptions.close();
    pacer.close();
    filter.close();
    writeBufferManager.close();
    cache.close();
  }

  /** Compactions into the last level have their own threads, so that small ones never wait. */
  private static void configureThreadPools() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    Env.getDefault()
        .incBackgroundThreadsIfNeeded(FLUSH_THREAD_COUNT, Priority.HIGH)
        .incBackgroundThreadsIfNeeded(COMPACTION_THREAD_COUNT, Priority.LOW)
        .incBackgroundThreadsIfNeeded(Math.clamp(processorCount / 2, 1, 8), Priority.BOTTOM);
  }
}
