package io.turnstile.sql.executor;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.sort.SortKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates keys whose {@code equals} is SQL's {@code IS NOT DISTINCT FROM}. */
final class HashKeys {
  private HashKeys() {}

  /** Returns the key of {@code values}, which are the results of {@code expressions}. */
  static Object createKey(List<Expression> expressions, @Nullable Object[] values) {
    if (values.length == 1 && values[0] != null) {
      return expressions.getFirst().type().normalize(values[0]);
    }
    @Nullable Object[] normalized = new Object[values.length];
    for (int i = 0; i < values.length; i++) {
      Object value = values[i];
      normalized[i] = value == null ? null : expressions.get(i).type().normalize(value);
    }
    return new CompositeKey(normalized);
  }

  /**
   * Returns a key that also distinguishes equal values with different forms, such as 1.0 and 1.00.
   */
  static Object createExactKey(@Nullable Object[] values) {
    return values.length == 1 && values[0] != null ? values[0] : new CompositeKey(values);
  }

  /** Appends bytes that are equal exactly if the results of {@link #createKey} are. */
  static void writeKey(BinaryWriter key, List<Expression> expressions, @Nullable Object[] values) {
    for (int i = 0; i < values.length; i++) {
      SortKeys.writeValue(key, expressions.get(i).type(), values[i]);
    }
  }

  static boolean hasNull(@Nullable Object[] values) {
    for (Object value : values) {
      if (value == null) {
        return true;
      }
    }
    return false;
  }

  private record CompositeKey(@Nullable Object[] values) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CompositeKey key && Arrays.equals(values, key.values);
    }

    /** Uses a large multiplier, because 31 makes pairs of small integers collide. */
    @Override
    public int hashCode() {
      int hash = 0;
      for (Object value : values) {
        hash = hash * 0x9E3779B1 + Objects.hashCode(value);
      }
      return hash;
    }
  }
}
