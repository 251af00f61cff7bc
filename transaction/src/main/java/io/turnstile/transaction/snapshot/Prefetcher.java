package io.turnstile.transaction.snapshot;

import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardException;
import io.turnstile.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored keys of one snapshot on other threads than its transaction's. The results only
 * replace reads of the same immutable view, so the transaction's own writes, stages, disputes and
 * validation are unaffected. See {@link Transaction#setPrefetchedEntries}. Thread-safe.
 */
public final class Prefetcher {
  /** A key in the view of {@code source}, with a null {@code value} if it is absent. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(Prefetcher source, byte[] key, byte @Nullable [] value) {}

  /** No memory budget covers an entry. A larger value is only left in the store's caches. */
  private static final int MAX_VALUE_BYTES = 4 << 10;

  private final ReadView view;

  Prefetcher(ReadView view) {
    this.view = view;
  }

  /** Returns null if the transaction must read {@code key} itself, and so meets any failure. */
  public @Nullable Entry tryRead(byte[] key) {
    try {
      byte[] value = view.get(key);
      return value == null || value.length <= MAX_VALUE_BYTES ? new Entry(this, key, value) : null;
    } catch (ShardException _) {
      return null;
    }
  }
}
