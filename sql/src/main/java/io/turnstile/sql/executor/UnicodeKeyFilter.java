package io.turnstile.sql.executor;

import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One statement's Bloom filter of the keys for which a {@link UnicodeUniqueKey} needs its costly
 * search. Its size is fixed, and a false positive only causes that search.
 */
public final class UnicodeKeyFilter {
  private static final int BIT_COUNT = 1 << 25;
  private static final int HASH_COUNT = 4;

  private final LongConsumer memoryAccount;
  private @Nullable BitSet bits;
  private int searchCount;
  private boolean isLoaded;

  public UnicodeKeyFilter(LongConsumer memoryAccount) {
    this.memoryAccount = memoryAccount;
  }

  /** Returns the number of searches, including this one. */
  int countSearch() {
    return ++searchCount;
  }

  /** Returns whether the hashes of the stored rows were added. */
  boolean isLoaded() {
    return isLoaded;
  }

  void markLoaded() {
    isLoaded = true;
  }

  void addHash(long hash) {
    if (bits == null) {
      memoryAccount.accept(BIT_COUNT / Byte.SIZE);
      bits = new BitSet(BIT_COUNT);
    }
    for (int i = 0; i < HASH_COUNT; i++) {
      bits.set(getBitIndex(hash, i));
    }
  }

  boolean mayContainHash(long hash) {
    for (int i = 0; i < HASH_COUNT; i++) {
      if (bits == null || !bits.get(getBitIndex(hash, i))) {
        return false;
      }
    }
    return true;
  }

  private static int getBitIndex(long hash, int hashIndex) {
    return ((int) hash + hashIndex * (int) (hash >>> Integer.SIZE)) & (BIT_COUNT - 1);
  }
}
