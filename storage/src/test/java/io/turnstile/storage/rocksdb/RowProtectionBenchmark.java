package io.turnstile.storage.rocksdb;

import com.sun.management.OperatingSystemMXBean;
import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.SystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Prints the CPU time and the stored bytes for each entry under each way to detect rows that change
 * in memory. Half of the entries are orders, and half their index entries. See docs/storage.md for
 * the command.
 */
public final class RowProtectionBenchmark {
  private static final int ENTRY_COUNT = Integer.getInteger("entryCount", 600_000);
  private static final int ROUND_COUNT = Integer.getInteger("roundCount", 5);
  private static final int ENTRIES_PER_FLUSH = ENTRY_COUNT / 6;
  private static final int LOOKUP_COUNT = 100_000;

  private record Variant(String name, Map<String, String> options, boolean hasRowChecksums) {}

  private record Entry(byte[] key, byte[] value) {}

  private interface Operation {
    void run() throws RocksDBException;
  }

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("none", Map.of(), false),
          new Variant("memtable 4 B", Map.of("memtable_protection_bytes_per_key", "4"), false),
          new Variant("block 1 B", Map.of("block_protection_bytes_per_key", "1"), false),
          new Variant("block 4 B", Map.of("block_protection_bytes_per_key", "4"), false),
          new Variant("paranoid files", Map.of("paranoid_file_checks", "true"), false),
          new Variant("paranoid memory", Map.of("paranoid_memory_checks", "true"), false),
          new Variant("row checksums", Map.of(), true));

  private final Variant variant;
  private final List<Entry> entries;
  private final Map<String, List<Double>> samplesByName = new LinkedHashMap<>();

  private RowProtectionBenchmark(Variant variant, List<Entry> entries) {
    this.variant = variant;
    this.entries = entries;
  }

  /** The argument is a new directory, which is deleted at the end. */
  public static void main(String[] arguments) throws IOException, RocksDBException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    try {
      NativeLibrary.load(directory.resolve("native"));
      List<Entry> entries = createEntries();
      List<RowProtectionBenchmark> benchmarks =
          VARIANTS.stream().map(variant -> new RowProtectionBenchmark(variant, entries)).toList();
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (RowProtectionBenchmark benchmark : benchmarks) {
          benchmark.runRound(directory.resolve("shard"));
        }
      }
      System.out.printf(
          "logicalBytes=%.1f for each entry; median (minimum to maximum) of roundCount=%d%n",
          entries.stream()
              .mapToInt(entry -> entry.key().length + entry.value().length)
              .average()
              .orElseThrow(),
          ROUND_COUNT);
      benchmarks.forEach(RowProtectionBenchmark::printResults);
    } finally {
      new SystemDisk().deleteRecursively(directory);
    }
  }

  /** Each flush is in key order, as a drained write buffer is. */
  private static List<Entry> createEntries() {
    var random = new SplittableRandom(1);
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < ENTRY_COUNT) {
      var orderId = new UUID(random.nextLong(), random.nextLong());
      long customerId = random.nextInt(1_000_000);
      BinaryWriter rowKey = KeyLayout.startKey(16);
      KeyLayout.writeUuid(rowKey, orderId);
      String row =
          "%d|customer%d@example.com|%016x|paid|%d"
              .formatted(customerId, customerId, random.nextLong(), random.nextInt(50_000));
      entries.add(new Entry(rowKey.toByteArray(), row.getBytes(StandardCharsets.UTF_8)));
      BinaryWriter indexKey = KeyLayout.startKey(17);
      KeyLayout.writeInteger(indexKey, customerId);
      KeyLayout.writeUuid(indexKey, orderId);
      entries.add(new Entry(indexKey.toByteArray(), new byte[0]));
    }
    for (int start = 0; start < ENTRY_COUNT; start += ENTRIES_PER_FLUSH) {
      entries
          .subList(start, Math.min(ENTRY_COUNT, start + ENTRIES_PER_FLUSH))
          .sort(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
    }
    return entries;
  }

  private void runRound(Path directory) throws RocksDBException {
    Map<String, String> overrides =
        new HashMap<>(
            Map.of(
                "memtable_protection_bytes_per_key", "0", "block_protection_bytes_per_key", "0"));
    overrides.putAll(variant.options());
    try (var settings =
            new RocksDbSettings(1L << 30, StorageSizes.createForMemory(1L << 30), _ -> overrides);
        var options =
            new Options(settings.getDatabaseOptions(), settings.getFamilyOptions(Family.DEFAULT))
                .setCreateIfMissing(true)
                .setDisableAutoCompactions(true)
                .setMaxOpenFiles(-1);
        var compactOptions = new CompactRangeOptions();
        var uncachedReads = new ReadOptions().setFillCache(false);
        var cachedReads = new ReadOptions();
        RocksDB database = RocksDB.open(options, directory.toString())) {
      settings.getPacer().getLimiter().setBytesPerSecond(1L << 40);
      measureOperation("write and flush ns", ENTRY_COUNT, () -> writeEntries(database));
      measureOperation(
          "compaction ns",
          ENTRY_COUNT,
          () -> database.compactRange(null, null, null, compactOptions));
      addSample(
          "stored bytes",
          (double) database.getLongProperty("rocksdb.live-sst-files-size") / ENTRY_COUNT);
      measureOperation("uncached scan ns", ENTRY_COUNT, () -> scanEntries(database, uncachedReads));
      measureOperation(
          "uncached get ns",
          LOOKUP_COUNT / 10,
          () -> readEntries(database, uncachedReads, LOOKUP_COUNT / 10));
      scanEntries(database, cachedReads);
      measureOperation("cached scan ns", ENTRY_COUNT, () -> scanEntries(database, cachedReads));
      measureOperation(
          "cached get ns", LOOKUP_COUNT, () -> readEntries(database, cachedReads, LOOKUP_COUNT));
    }
    new SystemDisk().deleteRecursively(directory);
  }

  private void writeEntries(RocksDB database) throws RocksDBException {
    for (int start = 0; start < ENTRY_COUNT; start += ENTRIES_PER_FLUSH) {
      try (var batch = new WriteBatch();
          var writeOptions = new WriteOptions().setDisableWAL(true);
          var flushOptions = new FlushOptions()) {
        for (Entry entry :
            entries.subList(start, Math.min(ENTRY_COUNT, start + ENTRIES_PER_FLUSH))) {
          byte[] value = entry.value();
          if (variant.hasRowChecksums()) {
            value =
                ByteBuffer.allocate(value.length + Integer.BYTES)
                    .put(value)
                    .putInt(computeChecksum(entry.key(), value, value.length))
                    .array();
          }
          batch.put(entry.key(), value);
        }
        database.write(writeOptions, batch);
        database.flush(flushOptions);
      }
    }
  }

  private void scanEntries(RocksDB database, ReadOptions options) {
    try (RocksIterator iterator = database.newIterator(options.setTotalOrderSeek(true))) {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        checkEntry(iterator.key(), iterator.value());
      }
    }
  }

  private void readEntries(RocksDB database, ReadOptions options, int count)
      throws RocksDBException {
    var random = new SplittableRandom(2);
    for (int i = 0; i < count; i++) {
      byte[] key = entries.get(random.nextInt(ENTRY_COUNT)).key();
      checkEntry(key, database.get(options, key));
    }
  }

  private void checkEntry(byte[] key, byte[] value) {
    int length = value.length - Integer.BYTES;
    if (variant.hasRowChecksums()
        && ByteBuffer.wrap(value).getInt(length) != computeChecksum(key, value, length)) {
      throw new IllegalStateException("key=" + Arrays.toString(key) + " fails its checksum");
    }
  }

  private static int computeChecksum(byte[] key, byte[] value, int valueLength) {
    var checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value, 0, valueLength);
    return (int) checksum.getValue();
  }

  /** Counts all threads, because flushes and compactions have their own. */
  private void measureOperation(String name, int count, Operation operation)
      throws RocksDBException {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long startNanos = system.getProcessCpuTime();
    operation.run();
    addSample(name, (double) (system.getProcessCpuTime() - startNanos) / count);
  }

  private void addSample(String name, double value) {
    samplesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  private void printResults() {
    System.out.println(variant.name());
    samplesByName.forEach(
        (name, samples) -> {
          samples.sort(null);
          System.out.printf(
              "  %-20s %9.1f (%.0f to %.0f)%n",
              name, samples.get(samples.size() / 2), samples.getFirst(), samples.getLast());
        });
  }
}
