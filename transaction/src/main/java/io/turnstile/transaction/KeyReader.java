package io.turnstile.transaction;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import org.jspecify.annotations.Nullable;

/** Reads keys in {@link KeyLayout}. */
public interface KeyReader {
  byte @Nullable [] get(byte[] key);

  /** Scans a range. The iterator ignores the writes that follow this call. */
  KeyValueIterator scan(KeyRange range, boolean isReverse);
}
