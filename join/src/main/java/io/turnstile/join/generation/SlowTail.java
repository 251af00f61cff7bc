package io.turnstile.join.generation;

import io.turnstile.replication.Tail;
import io.turnstile.storage.Store;
import java.time.Duration;
import java.util.Optional;

/**
 * Gives up a log that only slow nodes continue, once it has taken about as long as a copy would.
 * See journal/bugs/replica-stays-on-slow-tail-source.md.
 */
final class SlowTail {
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(10);
  private static final long COPY_BYTES_PER_SECOND = 1L << 30;

  private SlowTail() {}

  static Optional<Tail.Loss> findLoss(Tail tail, Store store) {
    Duration duration = tail.getOutpacedDuration();
    if (duration.compareTo(MIN_TIMEOUT) < 0
        || duration.minus(MIN_TIMEOUT).toSeconds() < store.getDiskBytes() / COPY_BYTES_PER_SECOND) {
      return Optional.empty();
    }
    return Optional.of(
        new Tail.Loss(
            "only slow nodes continue its log, and its backlog has not halved in duration="
                + duration,
            /* hasDiverged= */ false));
  }
}
