package io.turnstile.sql.type;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap of one array or JSON document while it is parsed, because its elements take many
 * times the size of their text. The finished value is charged to its statement.
 */
final class ElementCounter {
  private static final long MAX_SIZE_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final int ELEMENT_BYTES = 64;

  private long sizeBytes;

  /** Returns {@code element}, or fails with {@code 53200}. */
  <T extends @Nullable Object> T countElement(T element) {
    sizeBytes +=
        ELEMENT_BYTES
            + switch (element) {
              case BigDecimal number -> number.precision() / 2;
              case String text -> text.length();
              case byte[] bytes -> bytes.length;
              case null, default -> 0;
            };
    CancellationChecks.checkIfLong(sizeBytes / ELEMENT_BYTES);
    if (sizeBytes > MAX_SIZE_BYTES) {
      throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "the elements of an array or JSON document exceed maxBytes=" + MAX_SIZE_BYTES)
          .withHint("Split the value, or raise --memory.");
    }
    LargeAllocations.reserve(sizeBytes);
    return element;
  }
}
