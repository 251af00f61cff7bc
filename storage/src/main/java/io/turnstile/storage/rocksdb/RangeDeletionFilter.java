package io.turnstile.storage.rocksdb;

import io.turnstile.log.Mutation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Finds the range deletions of one write that delete no key. A tombstone takes memory in every
 * shard, and a block that truncates a table repeatedly deletes mostly ranges that never had a row.
 * The caller is inside the guard, and excludes other writes.
 */
final class RangeDeletionFilter implements AutoCloseable {
  /** This many tombstones are cheaper than the reads that would avoid them. */
  static final int UNFILTERED_RANGE_COUNT = 256;

  private final ReadOptions options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
  private final RocksIterator iterator;
  private final NavigableSet<byte[]> putKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final Set<List<ByteBuffer>> deletedRanges = new HashSet<>();
  private int remainingRangeCount;

  /** The target of the last seek, and the first stored key at or after it, if there is one. */
  private byte @Nullable [] seekKey;

  private byte @Nullable [] foundKey;

  /** {@code rangeCount} is the number of range deletions in the write. */
  RangeDeletionFilter(RocksDB database, int rangeCount) {
    iterator = database.newIterator(options);
    remainingRangeCount = rangeCount;
  }

  /** Receives each mutation of the write in order, and returns false if it has no effect. */
  boolean shouldWrite(Mutation mutation) throws RocksDBException {
    if (mutation.kind() != Mutation.Kind.DELETE_RANGE) {
      if (mutation.kind() == Mutation.Kind.PUT && remainingRangeCount > 0) {
        putKeys.add(mutation.key());
      }
      return true;
    }
    remainingRangeCount--;
    byte[] startKey = mutation.key();
    byte[] endKey = mutation.value();
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return false;
    }
    Set<byte[]> coveredKeys = putKeys.subSet(startKey, endKey);
    boolean coversPut = !coveredKeys.isEmpty();
    coveredKeys.clear();
    return coversPut
        || (mayHaveStoredKey(startKey, endKey)
            && deletedRanges.add(List.of(ByteBuffer.wrap(startKey), ByteBuffer.wrap(endKey))));
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
  }

  private boolean mayHaveStoredKey(byte[] startKey, byte[] endKey) throws RocksDBException {
    if (seekKey == null
        || Arrays.compareUnsigned(startKey, seekKey) < 0
        || (foundKey != null && Arrays.compareUnsigned(startKey, foundKey) > 0)) {
      iterator.seek(startKey);
      try {
        iterator.status();
      } catch (RocksDBException e) {
        RocksDbFailures.ignoreOptionalReadFailure(e);
        return true;
      }
      seekKey = startKey;
      foundKey = iterator.isValid() ? iterator.key() : null;
    }
    return foundKey != null && Arrays.compareUnsigned(foundKey, endKey) < 0;
  }
}
