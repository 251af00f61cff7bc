package io.turnstile.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Converts apply lag from positions to time, with the local clock only. Thread-safe. */
public final class LagTracker {
  /** At this bound the newest sample absorbs later ones, which can only overstate the lag. */
  private static final int MAX_SAMPLE_COUNT = 4096;

  private record Sample(long nanos, long committedPosition) {}

  private final Clock clock;
  private final Deque<Sample> samples = new ArrayDeque<>();

  public LagTracker(Clock clock) {
    this.clock = clock;
  }

  /** Returns the time since the oldest unapplied record was first reported to this method. */
  public synchronized long updateLagMillis(long committedPosition, long appliedPosition) {
    long nowNanos = clock.getMonotonicNanos();
    // A forced recovery lowers the committed position. The samples above it merge into one.
    while (!samples.isEmpty() && samples.getLast().committedPosition() > committedPosition) {
      long sampleNanos = samples.removeLast().nanos();
      if (samples.isEmpty() || samples.getLast().committedPosition() < committedPosition) {
        samples.addLast(new Sample(sampleNanos, committedPosition));
      }
    }
    if (samples.isEmpty() || samples.getLast().committedPosition() < committedPosition) {
      long sampleNanos =
          samples.size() < MAX_SAMPLE_COUNT ? nowNanos : samples.removeLast().nanos();
      samples.addLast(new Sample(sampleNanos, committedPosition));
    }
    while (!samples.isEmpty() && samples.getFirst().committedPosition() <= appliedPosition) {
      samples.removeFirst();
    }
    return samples.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(nowNanos - samples.getFirst().nanos());
  }
}
