package io.turnstile.storage.rocksdb;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.FlushSchedule;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.StoreTuning;
import io.turnstile.storage.benchmark.ThreadUsage;
import io.turnstile.storage.buffer.NodeBuffers;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

/**
 * Runs the mix {@code shop} at 40,000 txn/s on one of 16 shards, in modeled time. With a {@code
 * scale} above 1, the data, buffers, files and rate are divided by it, so that a small shard has
 * the levels of a large one; only the byte counts are then meaningful. With a {@code scale} of 1 it
 * also times the reads of one of twelve nodes. See docs/storage.md for the commands.
 */
public final class ShopModelBenchmark {
  private static final int SCALE = Integer.getInteger("scale", 256);
  private static final long NODE_BYTES = Long.getLong("nodeMB", 2_000_000) * 1_000_000;

  /** RocksDB's share of {@code --memory}; the default is that of 128 GiB. */
  private static final long MEMORY_BYTES = Long.getLong("memoryMiB", 93_184) << 20;

  private static final int INTERVAL_SECONDS = Integer.getInteger("intervalSeconds", 3600);
  private static final int INTERVAL_COUNT = Integer.getInteger("intervalCount", 24);

  /** False keeps all relations in the default family. */
  private static final boolean HAS_FAMILIES = !Boolean.getBoolean("oneFamily");

  private static final boolean HAS_BUSY_FAMILY = !Boolean.getBoolean("noBusyFamily");
  private static final long FLUSH_LOG_BYTES =
      Long.getLong(
              "flushLogMiB",
              FlushSchedule.create(StoreTuning.DEFAULT, MEMORY_BYTES, NODE_BYTES, Long.MAX_VALUE)
                      .logBytes()
                  >> 20)
          << 20;

  private static final int SHARD_COUNT = 16;
  private static final int NODE_COUNT = 12;
  private static final int LOG_BYTES_PER_TRANSACTION = 420;
  private static final double TRANSACTIONS_PER_SECOND = 40_000.0 / SHARD_COUNT / SCALE;
  private static final int TRANSACTIONS_PER_READ_ROUND = 2500;
  private static final String TABLE_OPTION = "block_based_table_factory";
  private static final byte[] STATE = new byte[52];

  private final Path directory;
  private final RocksDbEngine base;
  private final ShardEngine engine;
  private final ShopShard shop =
      new ShopShard(
          NODE_BYTES / SHARD_COUNT / SCALE / ShopShard.STORED_ORDER_BYTES, 62_500 / SCALE);
  private final ThreadUsage usage = new ThreadUsage();
  private final Map<String, Long> readNanosByName = new LinkedHashMap<>();
  private long transactionCount;

  private ShopModelBenchmark(Path directory, RocksDbEngine base) {
    this.directory = directory;
    this.base = base;
    // Drains run on this thread, so that each run has the same flushes.
    engine = new NodeBuffers((256L << 20) / SCALE, () -> 1, Runnable::run, 1).createEngine(base);
  }

  /**
   * The argument is a new directory, which is deleted at the end. A property {@code FAMILY.NAME},
   * such as {@code wide.enable_blob_files=true}, replaces a RocksDB option of one family or {@code
   * all}.
   */
  public static void main(String[] arguments) throws RocksDBException {
    Path root = Path.of(arguments[0]);
    if (new SystemDisk().exists(root)) {
      throw new IllegalArgumentException("directory=" + root + " already exists");
    }
    new SystemDisk().createDirectories(root);
    try (var factory =
        new RocksDbEngineFactory(
            root.resolve("native"), 1 << 20, ShopModelBenchmark::createSettings)) {
      Path directory = root.resolve("shard");
      new ShopModelBenchmark(directory, factory.openDatabase(directory, true)).run();
    } finally {
      new SystemDisk().deleteRecursively(root);
    }
  }

  private static RocksDbSettings createSettings() {
    StorageSizes sizes = StorageSizes.createForMemory(MEMORY_BYTES);
    var settings =
        new RocksDbSettings(
            SCALE == 1 ? MEMORY_BYTES / SHARD_COUNT * 3 / 2 : 1 << 30,
            new StorageSizes(
                sizes.memtableBytes() / SCALE,
                sizes.minTableBytes() / SCALE,
                sizes.maxTableBytes() / SCALE,
                sizes.narrowBaseLevelBytes() / SCALE,
                HAS_FAMILIES ? sizes.minMoveBytes() / SCALE : Long.MAX_VALUE,
                HAS_BUSY_FAMILY ? sizes.maxBusyBytes() / SCALE : 1,
                sizes.minDefaultBytesForBusy() / SCALE,
                Long.getLong("minTieredBytes", sizes.minTieredBytes()) / SCALE),
            ShopModelBenchmark::getOverrides);
    // The model waits for each compaction, so the pacer would only slow it down.
    settings.getPacer().setBacklog(Path.of("model"), new CompactionPacer.Backlog(0, 100));
    return settings;
  }

  private static Map<String, String> getOverrides(Family family) {
    Map<String, String> overrides = new HashMap<>();
    if (SCALE > 1) {
      // See ShopShard.ORDER_BYTES.
      overrides.put("compression_opts", "{level=1}");
    }
    for (String prefix : List.of("all.", family.name().toLowerCase(Locale.ROOT) + ".")) {
      for (String name : System.getProperties().stringPropertyNames()) {
        if (name.startsWith(prefix)) {
          overrides.put(name.substring(prefix.length()), System.getProperty(name));
        }
      }
    }
    return overrides;
  }

  private void run() throws RocksDBException {
    loadShard();
    System.out.printf("loaded MB=%.1f%n", sumBytes(listFiles()) / 1e6);
    for (int interval = 1; interval <= INTERVAL_COUNT; interval++) {
      runInterval(interval);
    }
    long sizeBytes = sumBytes(listFiles());
    engine.flush();
    compactFamilies();
    long liveBytes =
        base.getDiskBytes()
            + base.getDatabase().getLongProperty(Family.WIDE, "rocksdb.live-blob-file-size")
            - base.getDatabase()
                .getLongProperty(Family.WIDE, "rocksdb.live-blob-file-garbage-size");
    System.out.printf("dead=%.1f%%%n", 100 - 100.0 * liveBytes / sizeBytes);
  }

  private void loadShard() throws RocksDBException {
    for (Family family : Family.values()) {
      // Only an open database keeps its cache when the table format is set from text.
      String tableFormat = getOverrides(family).get(TABLE_OPTION);
      if (tableFormat != null) {
        OptionChanges.setFamilyOptions(
            base.getDatabase(), family, Map.of(TABLE_OPTION, tableFormat));
      }
    }
    engine.setServing(true);
    for (int count = 1; !shop.isLoaded(); count++) {
      engine.write(shop.createLoadedRows(), STATE);
      if (count % 10_000 == 0) {
        engine.runMaintenance();
      }
    }
    engine.flush();
    compactFamilies();
  }

  private void compactFamilies() throws RocksDBException {
    try (var options = new CompactRangeOptions()) {
      options.setBottommostLevelCompaction(
          CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      for (Family family : Family.values()) {
        engine.runMaintenance();
        waitForCompactions();
        ShardDatabase database = base.getDatabase();
        database.rocksDb().compactRange(database.getHandle(family), null, null, options);
      }
    }
    waitForCompactions();
  }

  private void runInterval(int interval) throws RocksDBException {
    Map<Path, Long> startFiles = listFiles();
    long startCompactedBytes = usage.getCompactedBytes();
    long startBackgroundNanos = usage.getBackgroundNanos();
    Map<String, Double> startTotals = readLevelTotals();
    readNanosByName.clear();
    long flushTransactionCount = FLUSH_LOG_BYTES / LOG_BYTES_PER_TRANSACTION / SHARD_COUNT / SCALE;
    long count = (long) (INTERVAL_SECONDS * TRANSACTIONS_PER_SECOND);
    for (long i = 0; i < count; i++) {
      engine.write(shop.createTransaction(), STATE);
      if (++transactionCount % flushTransactionCount == 0) {
        engine.flush();
        engine.runMaintenance();
        waitForCompactions();
      }
      if (SCALE == 1 && transactionCount % TRANSACTIONS_PER_READ_ROUND == 0) {
        engine.runMaintenance();
        runReads();
      }
    }
    Map<Path, Long> files = listFiles();
    long startBytes = sumBytes(startFiles);
    startFiles.keySet().retainAll(files.keySet());
    System.out.printf(
        "interval=%d MB=%.1f compactedBytes=%d unchanged=%.1f%% fetchMB=%.1f backgroundMicros=%.1f",
        interval,
        sumBytes(files) / 1e6,
        (usage.getCompactedBytes() - startCompactedBytes) / count,
        100.0 * sumBytes(startFiles) / startBytes,
        (sumBytes(files) - sumBytes(startFiles)) / 1e6,
        (usage.getBackgroundNanos() - startBackgroundNanos) / 1e3 / count);
    readNanosByName.forEach(
        (name, nanos) ->
            System.out.printf(" %sMicros=%.1f", name, nanos / 1e3 * NODE_COUNT / count));
    System.out.println();
    if (Boolean.getBoolean("statistics")) {
      readLevelTotals()
          .forEach(
              (name, total) -> {
                double increase = (total - startTotals.getOrDefault(name, 0.0)) / count;
                if (increase > 0) {
                  System.out.printf(" %s=%.1f", name, increase);
                }
              });
      System.out.println();
    }
  }

  /** Returns the bytes written to each level so far, and the microseconds of CPU time for them. */
  private Map<String, Double> readLevelTotals() throws RocksDBException {
    Map<String, Double> totals = new TreeMap<>();
    ShardDatabase database = base.getDatabase();
    for (Family family : Family.values()) {
      database
          .rocksDb()
          .getMapProperty(database.getHandle(family), "rocksdb.cfstats")
          .forEach(
              (name, value) -> {
                String prefix = family + name.replaceAll("^compaction|\\w+$", "");
                if (name.endsWith(".WriteGB")) {
                  totals.put(prefix + "bytes", Double.parseDouble(value) * (1 << 30));
                } else if (name.endsWith(".CompMergeCPU")) {
                  totals.put(prefix + "micros", Double.parseDouble(value) * 1e6);
                }
              });
    }
    return totals;
  }

  private void runReads() {
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      measureReads("seat", 1.5, snapshot, shop::readSeat);
      measureReads("order", 3.08, snapshot, shop::readOrder);
      measureReads("keyCheck", 0.28, snapshot, shop::checkKeys);
      measureReads("indexScan", 0.28, snapshot, shop::scanCustomer);
    }
  }

  private void measureReads(
      String name,
      double countPerTransaction,
      ShardEngine.Snapshot snapshot,
      Consumer<ShardEngine.Snapshot> read) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < countPerTransaction * TRANSACTIONS_PER_READ_ROUND / NODE_COUNT; i++) {
      read.accept(snapshot);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    readNanosByName.merge(name, nanos, Long::sum);
    readNanosByName.merge("allReads", nanos, Long::sum);
  }

  /** One compaction can start shortly after the end of another. */
  private void waitForCompactions() {
    for (int idleCount = 0; idleCount < 5; ) {
      idleCount = base.isCompacting() ? 0 : idleCount + 1;
      LockSupport.parkNanos(1_000_000);
    }
  }

  private Map<Path, Long> listFiles() {
    Map<Path, Long> sizes = new HashMap<>();
    for (Path path : new SystemDisk().listDirectory(directory, "\\d+\\.(sst|blob)")) {
      sizes.put(path, path.toFile().length());
    }
    return sizes;
  }

  private static long sumBytes(Map<Path, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
