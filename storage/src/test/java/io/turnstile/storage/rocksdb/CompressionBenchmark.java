package io.turnstile.storage.rocksdb;

import com.sun.management.OperatingSystemMXBean;
import io.turnstile.runtime.SystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.TableProperties;
import org.rocksdb.WriteOptions;

/**
 * Writes each large relation of a stopped node's shard again under several options, and prints the
 * stored bytes and the CPU time for an entry. See docs/storage.md for the command.
 */
public final class CompressionBenchmark {
  private static final int MIN_RELATION_BYTES = Integer.getInteger("minRelationBytes", 1 << 20);
  private static final int ROUND_COUNT = Integer.getInteger("roundCount", 3);
  private static final int LOOKUP_COUNT = 20_000;

  private record Entry(byte[] key, byte[] value) {}

  private interface Operation {
    void run() throws RocksDBException;
  }

  private CompressionBenchmark() {}

  /**
   * The arguments are the shard's directory and the variants. A variant is a list of RocksDB's
   * options such as {@code "compression_opts={level=3}
   * block_based_table_factory={block_size=4096}"}.
   */
  public static void main(String[] arguments) throws IOException, RocksDBException {
    Path directory = Files.createTempDirectory("compression");
    try {
      NativeLibrary.load(directory.resolve("native"));
      for (var relation : readRelations(Path.of(arguments[0])).entrySet()) {
        List<Entry> entries = relation.getValue();
        long sizeBytes = entries.stream().mapToLong(e -> e.key().length + e.value().length).sum();
        if (sizeBytes < MIN_RELATION_BYTES) {
          continue;
        }
        System.out.printf(
            "relation=%s entryCount=%d uncompressedBytes=%.1f%n",
            relation.getKey(), entries.size(), (double) sizeBytes / entries.size());
        for (String variant : Arrays.asList(arguments).subList(1, arguments.length)) {
          measureVariant(directory.resolve("shard"), variant, entries);
        }
      }
    } finally {
      new SystemDisk().deleteRecursively(directory);
    }
  }

  /** Groups the entries by their first two bytes, which are the ID of one of 240 relations. */
  private static Map<Integer, List<Entry>> readRelations(Path shardDirectory)
      throws RocksDBException {
    Map<Integer, List<Entry>> entriesByRelation = new TreeMap<>();
    try (var settings = new RocksDbSettings(256 << 20);
        ShardDatabase database = ShardDatabase.openReadOnly(settings, shardDirectory);
        var options = new ReadOptions().setTotalOrderSeek(true)) {
      for (ColumnFamilyHandle handle : database.handles()) {
        try (RocksIterator iterator = database.rocksDb().newIterator(handle, options)) {
          for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            byte[] key = iterator.key();
            entriesByRelation
                .computeIfAbsent(key[1] & 0xFF, _ -> new ArrayList<>())
                .add(new Entry(key, iterator.value()));
          }
        }
      }
    }
    return entriesByRelation;
  }

  private static void measureVariant(Path directory, String variant, List<Entry> entries)
      throws RocksDBException {
    Map<String, String> values = new HashMap<>(Map.of("target_file_size_base", "16777216"));
    for (String option : variant.split(" ", -1)) {
      String[] nameAndValue = option.split("=", 2);
      if (nameAndValue.length == 2) {
        values.put(nameAndValue[0], nameAndValue[1]);
      }
    }
    try (var settings = new RocksDbSettings(4L << 30);
        ShardDatabase database =
            ShardDatabase.open(
                settings.getDatabaseOptions().setCreateIfMissing(true).setMaxOpenFiles(-1),
                settings,
                /* isCompactionEnabled= */ false,
                directory);
        var writeOptions = new WriteOptions().setDisableWAL(true);
        var compactOptions =
            new CompactRangeOptions()
                .setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForce);
        var readOptions = new ReadOptions().setFillCache(false)) {
      settings.getPacer().getLimiter().setBytesPerSecond(1L << 40);
      OptionChanges.setFamilyOptions(database, Family.DEFAULT, values);
      RocksDB rocksDb = database.rocksDb();
      for (Entry entry : entries) {
        rocksDb.put(writeOptions, entry.key(), entry.value());
      }
      database.flushMemtables(true);
      long flushedBytes = database.getLiveBytes();
      ColumnFamilyHandle handle = database.getHandle(Family.DEFAULT);
      rocksDb.compactRange(handle, null, null, compactOptions);
      double compactionMicros =
          measureMicros(() -> rocksDb.compactRange(handle, null, null, compactOptions));
      var random = new SplittableRandom(1);
      // Caches the filters and indexes, and few data blocks.
      for (int index = 0; index < entries.size(); index += entries.size() / 16) {
        rocksDb.get(entries.get(index).key());
      }
      double lookupMicros =
          measureMicros(
              () -> {
                for (int count = 0; count < LOOKUP_COUNT; count++) {
                  rocksDb.get(readOptions, entries.get(random.nextInt(entries.size())).key());
                }
              });
      List<TableProperties> tables = List.copyOf(rocksDb.getPropertiesOfAllTables().values());
      double entryCount = entries.size();
      System.out.printf(
          "  flushed=%.1f compacted=%.1f (filter=%.1f index=%.1f) blockBytes=%d compactionMicros=%.2f lookupMicros=%.1f %s%n",
          flushedBytes / entryCount,
          database.getLiveBytes() / entryCount,
          tables.stream().mapToLong(TableProperties::getFilterSize).sum() / entryCount,
          tables.stream().mapToLong(TableProperties::getIndexSize).sum() / entryCount,
          tables.stream().mapToLong(TableProperties::getDataSize).sum()
              / tables.stream().mapToLong(TableProperties::getNumDataBlocks).sum(),
          compactionMicros / entryCount,
          lookupMicros / LOOKUP_COUNT,
          variant);
    }
    new SystemDisk().deleteRecursively(directory);
  }

  /** Returns the least CPU time of all threads in a round. */
  private static double measureMicros(Operation operation) throws RocksDBException {
    long minNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = readCpuNanos();
      operation.run();
      minNanos = Math.min(minNanos, readCpuNanos() - startNanos);
    }
    return minNanos / 1e3;
  }

  private static long readCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
