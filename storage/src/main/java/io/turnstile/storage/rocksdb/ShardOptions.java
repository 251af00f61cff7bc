package io.turnstile.storage.rocksdb;

import java.nio.file.Path;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The options of one shard that follow its size and mode. Each change writes and syncs an options
 * file, so changes are rare and made in the background. See journal/table-files.md. Thread-safe.
 */
final class ShardOptions {
  /** The files in level 0 at which compaction starts. A range scan seeks in each of them. */
  private static final int SERVING_FILE_COUNT = 6;

  /**
   * A little higher, so that a copied shard is not compacted at once, yet reads well when ready.
   */
  static final int JOINING_FILE_COUNT = 8;

  static final long MIN_TABLE_BYTES = 4 << 20;
  private static final long MAX_TABLE_BYTES = 64 << 20;

  /**
   * A file is at most this fraction of its shard. Compaction rewrites, and a returning node
   * fetches, a whole file for one changed row, and the files at the ends of a static table have
   * such rows.
   */
  private static final int MIN_TABLE_COUNT = 128;

  /**
   * No file is written or moved where it overlaps more files of the next level. One with rows on
   * both sides of a static table would otherwise have that whole table rewritten.
   */
  static final int MAX_OVERLAP_FILE_COUNT = 4;

  private final Path directory;
  private final OpenFileBudget openFiles;
  private final boolean isCompactionEnabled;
  private volatile boolean isServing;
  private int compactionTrigger = JOINING_FILE_COUNT;
  private long tableBytes = MIN_TABLE_BYTES;
  private int openFileLimit;

  /** The database was opened with the initial values of the fields, and {@code openFileLimit}. */
  ShardOptions(
      Path directory, OpenFileBudget openFiles, int openFileLimit, boolean isCompactionEnabled) {
    this.directory = directory;
    this.openFiles = openFiles;
    this.openFileLimit = openFileLimit;
    this.isCompactionEnabled = isCompactionEnabled;
  }

  boolean isCompactionEnabled() {
    return isCompactionEnabled;
  }

  boolean isServing() {
    return isServing;
  }

  /** Takes effect at the next {@link #updateOptions}. */
  void setServing(boolean shouldServe) {
    isServing = shouldServe;
  }

  synchronized long getTableBytes() {
    return tableBytes;
  }

  synchronized int getCompactionTrigger() {
    return compactionTrigger;
  }

  synchronized void updateOptions(RocksDB database, long sizeBytes) throws RocksDBException {
    // Shards flush at the same interval, so equal triggers would make all of them compact at once.
    int nextTrigger =
        isServing
            ? SERVING_FILE_COUNT + Math.floorMod(directory.toString().hashCode(), 3) - 1
            : JOINING_FILE_COUNT;
    long nextTableBytes =
        Math.clamp(
            Long.highestOneBit(sizeBytes / MIN_TABLE_COUNT), MIN_TABLE_BYTES, MAX_TABLE_BYTES);
    if (nextTrigger != compactionTrigger || nextTableBytes != tableBytes) {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setLevel0FileNumCompactionTrigger(nextTrigger)
              .setTargetFileSizeBase(nextTableBytes)
              .setMaxCompactionBytes(MAX_OVERLAP_FILE_COUNT * nextTableBytes)
              .build());
      compactionTrigger = nextTrigger;
      tableBytes = nextTableBytes;
    }
    int allowedLimit = openFiles.updateLimit(directory, sizeBytes);
    // While shards are missing, the others would be given their share.
    int nextLimit = isServing ? allowedLimit : Math.min(allowedLimit, openFileLimit);
    // A limit that is a little too low stays, so that it does not alternate between two values.
    if (nextLimit < openFileLimit || nextLimit >= 2L * openFileLimit) {
      database.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(nextLimit).build());
      openFileLimit = nextLimit;
    }
  }

  synchronized void rewriteOptionsFile(RocksDB database) throws RocksDBException {
    database.setOptions(
        MutableColumnFamilyOptions.builder()
            .setLevel0FileNumCompactionTrigger(compactionTrigger)
            .build());
  }

  void close() {
    openFiles.removeShard(directory);
  }
}
