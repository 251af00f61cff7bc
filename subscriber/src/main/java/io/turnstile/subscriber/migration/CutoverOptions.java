package io.turnstile.subscriber.migration;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The limits of a cutover in either direction.
 *
 * @param maxPause after it, the cutover is abandoned and the old side accepts writes again
 * @param timeout of each wait outside the pause
 */
public record CutoverOptions(Duration maxPause, Duration timeout, boolean shouldCompareRows) {
  /** The pause begins only while the stream is at most this far behind. */
  private static final Duration MAX_LAG = Duration.ofSeconds(1);

  /** A short {@code timeout} must not leave both sides closed after one lost connection. */
  private static final Duration MIN_RECOVERY_TIMEOUT = Duration.ofSeconds(10);

  Deadline startRecoveryTimeout() {
    return Deadline.startTimeout(Collections.max(List.of(timeout, MIN_RECOVERY_TIMEOUT)));
  }

  Deadline startTimeout() {
    return Deadline.startTimeout(timeout);
  }

  /** Returns false if {@code subscriber} stays too far behind the LSNs of {@code lsnSource}. */
  boolean waitForShortLag(Server subscriber, LongSupplier lsnSource) {
    return Migration.waitUntil(
        startTimeout(),
        () -> {
          long lsn = lsnSource.getAsLong();
          return Migration.waitUntil(
              Deadline.startTimeout(MAX_LAG), () -> Migration.hasApplied(subscriber, lsn));
        });
  }
}
