package io.turnstile.subscriber.migration;

import java.time.Duration;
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
