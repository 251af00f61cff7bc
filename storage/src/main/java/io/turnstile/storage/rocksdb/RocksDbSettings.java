package io.turnstile.storage.rocksdb;

import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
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

  static final CompressionType COMPRESSION_TYPE = CompressionType.ZSTD_COMPRESSION;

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

  private final Cache cache;
  private final WriteBufferManager writeBufferManager;
  private final BloomFilter filter = new BloomFilter(10);
  private final CompressionOptions compression = new CompressionOptions().setLevel(1);

  private final CacheAdmission admission;
  private final CompactionPacer pacer;
  private final OpenFileBudget openFiles;
  private final Options options;

  RocksDbSettings(long memoryBytes) {
    this(memoryBytes, PROTECTION_OPTIONS);
  }

  RocksDbSettings(long memoryBytes, Map<String, String> protectionOptions) {
    configureThreadPools();
    openFiles = OpenFileBudget.createForProcess(memoryBytes);
    cache = new LRUCache(memoryBytes, 4, false, 0.5);
    admission = new CacheAdmission(cache, memoryBytes);
    writeBufferManager = new WriteBufferManager(memoryBytes / 2, cache);
    long memtableBytes = Math.clamp(memoryBytes / 48, 1 << 20, 64 << 20);
    // Each compaction of level 0 rewrites the base level, so that level holds only a few flushes.
    long baseLevelBytes = memtableBytes / 2;
    pacer = new CompactionPacer(32 * baseLevelBytes);
    options =
        createOptions(protectionOptions)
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
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(3)
            .setAllowConcurrentMemtableWrite(false)
            .setCompactionStyle(CompactionStyle.LEVEL)
            // By default, files above the last level are compacted after 30 days.
            .setTtl(0)
            .setPeriodicCompactionSeconds(0)
            .setLevelCompactionDynamicLevelBytes(true)
            .setMaxBytesForLevelBase(baseLevelBytes)
            .setTargetFileSizeBase(ShardOptions.MIN_TABLE_BYTES)
            .setMaxCompactionBytes(
                ShardOptions.MAX_OVERLAP_FILE_COUNT * ShardOptions.MIN_TABLE_BYTES)
            .setLevel0FileNumCompactionTrigger(ShardOptions.JOINING_FILE_COUNT)
            .setLevel0SlowdownWritesTrigger(40)
            .setLevel0StopWritesTrigger(60)
            .useFixedLengthPrefixExtractor(FILTERED_PREFIX_BYTES)
            .setCompressionType(COMPRESSION_TYPE)
            .setCompressionOptions(compression)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFormatVersion(TABLE_FORMAT_VERSION)
                    .setChecksumType(ChecksumType.kXXH3)
                    .setBlockCache(cache)
                    .setBlockSize(8 << 10)
                    .setEnableIndexCompression(false)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch)
                    .setPartitionFilters(true)
                    .setCacheIndexAndFilterBlocks(true)
                    .setPinL0FilterAndIndexBlocksInCache(true));
  }

  OpenFileBudget getOpenFileBudget() {
    return openFiles;
  }

  Options getOptions() {
    return options;
  }

  CacheAdmission getCacheAdmission() {
    return admission;
  }

  CompactionPacer getPacer() {
    return pacer;
  }

  @Override
  public void close() {
    options.close();
    pacer.close();

    compression.close();
    filter.close();
    writeBufferManager.close();
    cache.close();
  }

  /** Sets the options that have no setter in Java. */
  private static Options createOptions(Map<String, String> protectionOptions) {
    var properties = new Properties();
    properties.putAll(protectionOptions);
    properties.setProperty(
        "bottommost_file_compaction_delay", String.valueOf(LAST_LEVEL_REWRITE_DELAY.toSeconds()));
    try (var databaseOptions = new DBOptions();
        var familyOptions = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(databaseOptions, familyOptions);
    }
  }

  /** Compactions into the last level have their own threads, so that small ones never wait. */
  private static void configureThreadPools() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    Env.getDefault()
        .incBackgroundThreadsIfNeeded(FLUSH_THREAD_COUNT, Priority.HIGH)
        .incBackgroundThreadsIfNeeded(Math.clamp(processorCount / 2, 2, 8), Priority.LOW)
        .incBackgroundThreadsIfNeeded(Math.clamp(processorCount / 2, 1, 8), Priority.BOTTOM);
  }
}
