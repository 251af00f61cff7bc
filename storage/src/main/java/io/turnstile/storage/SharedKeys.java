package io.turnstile.storage;

import io.turnstile.log.KeyRange;
import java.util.Arrays;
import java.util.Optional;

/** The keys that the log writes and views read: all but those private to a shard's engine. */
final class SharedKeys {
  private static final byte[] FIRST_KEY = {1};

  private SharedKeys() {}

  static boolean contains(byte[] key) {
    return key.length > 0 && key[0] != 0;
  }

  /** Returns the part of {@code range} that holds shared keys, unless it is empty. */
  static Optional<KeyRange> clip(KeyRange range) {
    KeyRange clipped = contains(range.start()) ? range : new KeyRange(FIRST_KEY, range.end());
    return Arrays.compareUnsigned(clipped.start(), clipped.end()) < 0
        ? Optional.of(clipped)
        : Optional.empty();
  }
}
