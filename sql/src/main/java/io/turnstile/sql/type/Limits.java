package io.turnstile.sql.type;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import org.jspecify.annotations.Nullable;

/** The size limit of a computed value. */
public final class Limits {
  /** In characters of a string or bytes of a {@code bytea}. */
  public static final int MAX_VALUE_LENGTH = 16 << 20;

  /** A builder with spare capacity, and its final copy. */
  private static final int BUILDER_BYTES_PER_CHARACTER = 3;

  private Limits() {}

  /** Reserves the memory for building a value of {@code length}, or fails with {@code 53200}. */
  private static void reserveForValue(long length) {
    CancellationChecks.checkIfLong(length);
    LargeAllocations.reserve(BUILDER_BYTES_PER_CHARACTER * length);
  }

  /** Reserves the memory for appending {@code value} to a builder of {@code prefixLength}. */
  public static void reserveForCopy(long prefixLength, @Nullable Object value) {
    if (value instanceof String text) {
      reserveForValue(prefixLength + text.length());
    } else if (value instanceof byte[] bytes) {
      reserveForValue(prefixLength + bytes.length);
    } else {
      CancellationChecks.checkIfLarge(value);
    }
  }

  /**
   * Reserves the memory for a value of {@code length}; fails with {@code 54000} above the limit.
   */
  public static void checkValueLength(long length) {
    if (length > MAX_VALUE_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "value length " + length + " exceeds the limit of " + MAX_VALUE_LENGTH);
    }
    reserveForValue(length);
  }
}
