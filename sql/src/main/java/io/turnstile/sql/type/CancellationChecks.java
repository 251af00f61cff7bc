package io.turnstile.sql.type;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets code that has no execution context, such as the planner and the conversions of values, obey
 * the running statement's cancellation and timeout. Outside {@link #runWithCheck}, nothing is
 * checked.
 */
public final class CancellationChecks {
  /** An operation on fewer characters, elements or digits needs no check of its own. */
  private static final int MIN_CHECKED_LENGTH = 1024;

  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private CancellationChecks() {}

  /** Runs {@code task}, within which {@link #checkCancellation} runs {@code check}. */
  public static void runWithCheck(Runnable check, Runnable task) {
    ScopedValue.where(CHECK, check).run(task);
  }

  /** Fails with {@code 57014} if the statement was canceled or has timed out. */
  public static void checkCancellation() {
    if (CHECK.isBound()) {
      CHECK.get().run();
    }
  }

  /** Precedes an operation on {@code length} characters, elements or digits. */
  public static void checkIfLong(long length) {
    if (length >= MIN_CHECKED_LENGTH) {
      checkCancellation();
    }
  }

  /** Precedes an operation whose duration grows with the size of {@code value}. */
  public static void checkIfLarge(@Nullable Object value) {
    if (value instanceof String text) {
      checkIfLong(text.length());
    } else if (value instanceof BigDecimal number) {
      checkIfLong(number.precision());
    } else if (value instanceof byte[] bytes) {
      checkIfLong(bytes.length);
    } else if (value instanceof List<?>) {
      checkCancellation();
    }
  }
}
