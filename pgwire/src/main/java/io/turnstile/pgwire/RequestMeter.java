package io.turnstile.pgwire;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Estimates whether work queues up in the clients, where the server cannot count it. A pool with a
 * backlog reuses each connection at once, so its requests follow each other with short gaps. A
 * request lasts from the first message on an idle connection until that is idle again, so it covers
 * a whole transaction. Thread-safe.
 */
public final class RequestMeter {
  /**
   * The load since the previous sample.
   *
   * @param busyNanos the sum of the durations of the requests that have ended
   * @param backlogNanos the part of {@code busyNanos} of the requests that indicate a backlog
   */
  public record Sample(long busyNanos, long backlogNanos) {
    /** A pool with spare connections has 0.1 to 0.3, and one with a backlog 0.7 to 1. */
    private static final double MIN_BACKLOG_FRACTION = 0.5;

    public boolean hasBacklog() {
      return backlogNanos > MIN_BACKLOG_FRACTION * busyNanos;
    }
  }

  /** Follows the requests of one connection. Confined to that connection's task. */
  final class RequestTimer {
    private boolean isOpen;
    private boolean isBackToBack;
    private long startNanos;
    private long endNanos;

    /** {@code arrivalNanos} is when the input arrived. Has no effect during a request. */
    void startRequest(long arrivalNanos) {
      if (!isOpen) {
        isOpen = true;
        long previousDurationNanos = endNanos - startNanos;
        // A pipelined request has arrived before the end of its predecessor.
        long gapNanos = previousDurationNanos == 0 ? 0 : Math.max(0, arrivalNanos - endNanos);
        isBackToBack = gapNanos * MIN_DURATION_TO_GAP_RATIO < previousDurationNanos;
        startNanos = previousDurationNanos == 0 ? arrivalNanos : endNanos + gapNanos;
      }
    }

    /** Has no effect between requests. */
    void endRequest(long nowNanos) {
      if (isOpen) {
        isOpen = false;
        endNanos = nowNanos;
        long durationNanos = Math.min(nowNanos - startNanos, SLOW_REQUEST_NANOS);
        busyNanos.add(durationNanos);
        if (isBackToBack || durationNanos == SLOW_REQUEST_NANOS) {
          backlogNanos.add(durationNanos);
        }
      }
    }
  }

  /** A gap includes the client's own wait for a processor. */
  private static final int MIN_DURATION_TO_GAP_RATIO = 2;

  /**
   * A client that opens more connections instead of queueing has slow requests. No request weighs
   * more than this, so that a few long transactions do not decide.
   */
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(250).toNanos();

  private final LongAdder busyNanos = new LongAdder();
  private final LongAdder backlogNanos = new LongAdder();

  RequestMeter() {}

  RequestTimer createTimer() {
    return new RequestTimer();
  }

  /** Ends the current interval. Only one caller may take samples. */
  public Sample takeSample() {
    return new Sample(busyNanos.sumThenReset(), backlogNanos.sumThenReset());
  }
}
