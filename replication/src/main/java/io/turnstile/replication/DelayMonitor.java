package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Detects an upstream node that keeps up, but delivers each batch late, which delays every strict
 * read. It times the arrival of the positions that the voters' probe responses report. A slow
 * subscriber receives those responses late too, so it blames no upstream node. See
 * journal/relay-tree.md. Confined to the tail's event loop.
 */
final class DelayMonitor {
  /** Covers the hops from the sequencer to the third level of the relay tree. */
  private static final int ALLOWED_ROUND_TRIP_COUNT = 2;

  private static final long MIN_ALLOWED_NANOS = 5_000_000;

  /** With {@link #SAMPLE_WEIGHT}, keeps one pause from causing a move. */
  private static final double MAX_DELAY_RATIO = 3;

  private static final double SAMPLE_WEIGHT = 0.25;

  private record AwaitedPosition(LogPosition position, long startNanos, long allowedNanos) {}

  private final Clock clock;

  /** Of the last probes, which went to each of five voters; 0 before the first ones. */
  private final long[] roundTripNanos = new long[5];

  private int nextRoundTripIndex;
  private @Nullable AwaitedPosition awaited;

  /** The smoothed ratio of the delay to the allowed delay, in the current subscription. */
  private double delayRatio;

  DelayMonitor(Clock clock) {
    this.clock = clock;
  }

  void recordProbe(LogPosition voterEnd, long probeNanos) {
    finishSample();
    roundTripNanos[nextRoundTripIndex] = probeNanos;
    nextRoundTripIndex = (nextRoundTripIndex + 1) % roundTripNanos.length;
    long medianNanos = Arrays.stream(roundTripNanos).sorted().toArray()[roundTripNanos.length / 2];
    if (medianNanos > 0) {
      awaited =
          new AwaitedPosition(
              voterEnd,
              clock.getMonotonicNanos(),
              Math.max(MIN_ALLOWED_NANOS, ALLOWED_ROUND_TRIP_COUNT * medianNanos));
    }
  }

  /** Follows each probe, and each append to this node's log. */
  void recordLogEnd(LogPosition end) {
    if (awaited != null && !end.isBefore(awaited.position)) {
      finishSample();
    }
  }

  boolean isUpstreamDelayed() {
    return delayRatio > 1;
  }

  void reset() {
    awaited = null;
    delayRatio = 0;
  }

  private void finishSample() {
    if (awaited != null) {
      double ratio =
          (double) (clock.getMonotonicNanos() - awaited.startNanos) / awaited.allowedNanos;
      delayRatio += SAMPLE_WEIGHT * (Math.min(ratio, MAX_DELAY_RATIO) - delayRatio);
      awaited = null;
    }
  }
}
