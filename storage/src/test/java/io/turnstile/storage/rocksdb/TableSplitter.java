package io.turnstile.storage.rocksdb;

import io.turnstile.runtime.SystemDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDBException;

/**
 * Rewrites the shards of a stopped node into many small table files, so that a few gigabytes model
 * the file count of terabytes. {@code benchmarks/scale_model.sh} runs it.
 */
public final class TableSplitter {
  /** A file ends about one compressed block after its target size. */
  private static final int LAST_BLOCK_BYTES = 8 << 10;

  private TableSplitter() {}

  /** The arguments are the data directory and the approximate number of files in all shards. */
  public static void main(String[] arguments) {
    Path dataDirectory = Path.of(arguments[0]);
    NativeLibrary.load(dataDirectory.resolve("native"));
    List<Path> shards = new SystemDisk().listDirectory(dataDirectory.resolve("shards"));
    int fileCount = Integer.parseInt(arguments[1]) / shards.size();
    try (var settings = new RocksDbSettings(256 << 20)) {
      settings.getPacer().getLimiter().setBytesPerSecond(1L << 40);
      shards.parallelStream().forEach(shard -> splitTables(settings, shard, fileCount));
    }
  }

  /** Rewrites one closed shard into about {@code fileCount} files. */
  static void splitTables(RocksDbSettings settings, Path directory, int fileCount) {
    try (var compactOptions =
            new CompactRangeOptions()
                .setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForce);
        ShardDatabase database =
            ShardDatabase.open(
                settings.getDatabaseOptions(),
                settings,
                /* isCompactionEnabled= */ false,
                directory)) {
      long tableBytes = Math.max(1, database.getLiveBytes() / fileCount - LAST_BLOCK_BYTES);
      for (Family family : Family.values()) {
        OptionChanges.setFamilyOptions(
            database,
            family,
            Map.of(
                "target_file_size_base",
                String.valueOf(tableBytes),
                // Otherwise only a part of the last level is rewritten.
                "max_compaction_bytes",
                String.valueOf(Long.MAX_VALUE / 2)));
        database.rocksDb().compactRange(database.getHandle(family), null, null, compactOptions);
      }
    } catch (RocksDBException e) {
      throw RocksDbFailures.translate(directory, e);
    }
  }
}
