package io.turnstile.sql.executor;

import io.turnstile.log.Hashes;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One statement's uniqueness checks for a stale index, until that is rebuilt. Each scans the table,
 * so a statement with many keys first loads a Bloom filter of the stored ones.
 */
public final class UniqueKeySearch {
  private static final int MAX_UNFILTERED_SCAN_COUNT = 2;
  private static final int BIT_COUNT = 1 << 25;
  private static final int HASH_COUNT = 4;

  private final KeyReader reader;
  private final LongConsumer memoryAccount;
  private final Runnable rowCounter;

  /** Has the key of every stored row, and every key that this statement has written since. */
  private @Nullable BitSet filter;

  private int scanCount;

  /** Creates a search. {@code reader} shows the statement's writes, and tracks its reads. */
  public UniqueKeySearch(KeyReader reader, LongConsumer memoryAccount, Runnable rowCounter) {
    this.reader = reader;
    this.memoryAccount = memoryAccount;
    this.rowCounter = rowCounter;
  }

  /**
   * Returns the key of a row with {@code uniqueKey}, or null. The scans are in the read set, so a
   * concurrent duplicate conflicts.
   *
   * @param keyEncoder returns the unique key of a row, or null if it has none
   * @param writtenRowKey the row that the statement has just written with {@code uniqueKey}, which
   *     is skipped; null if the search precedes the write
   */
  byte @Nullable [] findRow(
      RowCodec codec,
      Function<@Nullable Object[], byte @Nullable []> keyEncoder,
      byte[] uniqueKey,
      byte @Nullable [] writtenRowKey) {
    if (filter != null && !containsKey(filter, uniqueKey)) {
      if (writtenRowKey != null) {
        addKey(filter, uniqueKey);
      }
      return null;
    }
    BitSet newFilter = null;
    if (filter == null && ++scanCount > MAX_UNFILTERED_SCAN_COUNT) {
      memoryAccount.accept(BIT_COUNT / Byte.SIZE);
      newFilter = new BitSet(BIT_COUNT);
    }
    byte[] foundRowKey = null;
    try (KeyValueIterator rows = reader.scan(codec.getPrimaryIndex().getRange(), false)) {
      while ((foundRowKey == null || newFilter != null) && rows.advance()) {
        rowCounter.run();
        byte[] key = keyEncoder.apply(codec.decodeRow(rows.getKey(), rows.getValue()));
        if (key != null && newFilter != null) {
          addKey(newFilter, key);
        }
        if (Arrays.equals(key, uniqueKey) && !Arrays.equals(rows.getKey(), writtenRowKey)) {
          foundRowKey = rows.getKey();
        }
      }
    }
    if (newFilter != null) {
      filter = newFilter;
    }
    return foundRowKey;
  }

  private static void addKey(BitSet bits, byte[] key) {
    long hash = Hashes.hashBytes(key, 0);
    for (int i = 0; i < HASH_COUNT; i++) {
      bits.set(getBitIndex(hash, i));
    }
  }

  private static boolean containsKey(BitSet bits, byte[] key) {
    long hash = Hashes.hashBytes(key, 0);
    for (int i = 0; i < HASH_COUNT; i++) {
      if (!bits.get(getBitIndex(hash, i))) {
        return false;
      }
    }
    return true;
  }

  private static int getBitIndex(long hash, int hashIndex) {
    return ((int) hash + hashIndex * (int) (hash >>> Integer.SIZE)) & (BIT_COUNT - 1);
  }
}
