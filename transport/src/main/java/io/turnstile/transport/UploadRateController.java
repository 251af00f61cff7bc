package io.turnstile.transport;

import java.time.Duration;
import java.util.LongSummaryStatistics;

/**
 * Chooses the rate of a node's uploads, so that they keep {@link #TARGET_NANOS} of queueing delay
 * on its link. The delay is a round trip less the <em>base</em>, the round trip without uploads. A
 * high delay that persists starts a pause, which measures the base again: if the delay does not
 * fall, the uploads have not caused it, and they resume at their former rate. Not thread-safe. See
 * journal/copy-rate-control.md.
 */
final class UploadRateController {
  /**
   * What happened since the previous update.
   *
   * @param deliveredBytes uploaded bytes that their receivers' kernels have acknowledged
   * @param wasLimited whether an upload has waited for the rate
   * @param roundTrips those that have ended, in nanoseconds
   */
  record Interval(
      long durationNanos,
      long deliveredBytes,
      boolean wasLimited,
      LongSummaryStatistics roundTrips) {
    boolean hasRoundTrip() {
      return roundTrips.getCount() > 0;
    }

    double getDeliveredRate() {
      return deliveredBytes * 1e9 / durationNanos;
    }
  }

  /** A run of intervals with a delay above {@link #HIGH_DELAY_NANOS}. */
  private static final class Episode {
    final double startRate;
    int intervalCount;
    long durationNanos;
    long deliveredBytes;

    Episode(double startRate) {
      this.startRate = startRate;
    }

    void addInterval(Interval interval) {
      intervalCount++;
      durationNanos += interval.durationNanos();
      deliveredBytes += interval.deliveredBytes();
    }
  }

  static final long TARGET_NANOS = Duration.ofMillis(5).toNanos();
  static final long INITIAL_BYTES_PER_SECOND = 4 << 20;
  static final long MIN_BYTES_PER_SECOND = 64 << 10;

  private static final long MAX_BYTES_PER_SECOND = 1L << 40;
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long HIGH_DELAY_NANOS = 2 * TARGET_NANOS;

  /** Bounds the effect of one interval. A pause deals with larger delays. */
  private static final long MAX_COUNTED_DELAY_NANOS = 3 * TARGET_NANOS;

  private static final int HIGH_INTERVAL_COUNT = 3;

  /** A delay that stays above the target for this many intervals does not follow the rate. */
  private static final int EXCESS_INTERVAL_COUNT = 20;

  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_CHECK_NANOS = Duration.ofSeconds(2).toNanos();

  /** A base that can hide a queue is measured again after this many times the last pause. */
  private static final int CHECK_PERIOD_PER_PAUSE = 25;

  /** The fractions of the delay's error, and of its growth, that one interval corrects. */
  private static final double ERROR_GAIN = 0.25;

  private static final double GROWTH_GAIN = 0.5;

  /** A token bucket hides a rate that is slightly too high for about this many intervals. */
  private static final int STEADY_INTERVAL_COUNT = 10;

  /** Each further interval without a queue raises the rate by this much more. */
  private static final double ACCELERATION = 0.01;

  private static final double MAX_ACCELERATION = 0.25;
  private static final int MAX_RATE_PER_DELIVERY = 4;
  private static final int SMOOTHING_DIVISOR = 32;
  private static final double RESUMED_FRACTION = 0.9;
  private static final int MAX_REDUCTION_DIVISOR = 4;

  private double rate = INITIAL_BYTES_PER_SECOND;
  private boolean isSlowStart = true;
  private long baseNanos = Long.MAX_VALUE;
  private boolean isBaseMeasured;
  private long lastRoundTripNanos;
  private long lastDelayNanos;
  private long jitterNanos;
  private long silenceNanos;
  private long nanosUntilCheck = FIRST_CHECK_NANOS;
  private int emptyIntervalCount;
  private int excessIntervalCount;
  private Episode congestion = new Episode(rate);
  private boolean isPaused;
  private long pauseNanos;
  private long drainedNanos;
  private long roundTripBeforePauseNanos;

  /** Returns zero during a pause. */
  long getBytesPerSecond() {
    return isPaused ? 0 : (long) rate;
  }

  /** Returns the time until the next update, in which a change of the rate takes effect. */
  Duration getInterval() {
    return Duration.ofNanos(
        Math.min(MAX_INTERVAL_NANOS, MIN_INTERVAL_NANOS + (isBaseMeasured ? baseNanos : 0)));
  }

  void updateRate(Interval interval) {
    silenceNanos = interval.hasRoundTrip() ? 0 : silenceNanos + interval.durationNanos();
    long roundTripNanos =
        interval.hasRoundTrip() ? interval.roundTrips().getMin() : lastRoundTripNanos;
    if (isPaused) {
      continuePause(interval, roundTripNanos);
    } else if (interval.hasRoundTrip()) {
      followDelay(interval, roundTripNanos);
    } else if (silenceNanos > MAX_SILENCE_NANOS && interval.wasLimited()) {
      // No peer answers, so no commit waits in the link's queue.
      setRate(2 * rate);
    }
    lastRoundTripNanos = roundTripNanos;
  }

  private void followDelay(Interval interval, long roundTripNanos) {
    if (roundTripNanos < baseNanos) {
      // After a pause the base includes the noise, which a single short round trip does not end.
      baseNanos -= (baseNanos - roundTripNanos) / (isBaseMeasured ? SMOOTHING_DIVISOR : 1);
    }
    // Waits for a processor spread the round trips, and lengthen even the shortest. A queue does
    // not.
    jitterNanos +=
        ((long) interval.roundTrips().getAverage() - roundTripNanos - jitterNanos)
            / SMOOTHING_DIVISOR;
    long delayNanos =
        Math.clamp(roundTripNanos - baseNanos - jitterNanos / 2, 0, MAX_COUNTED_DELAY_NANOS);
    double factor = computeFactor(delayNanos, interval.durationNanos());
    lastDelayNanos = delayNanos;
    // Otherwise the sockets' buffers would take seconds of uploads that no pause can stop.
    boolean isRateDelivered = interval.getDeliveredRate() >= rate / MAX_RATE_PER_DELIVERY;
    if (factor < 1 || (interval.wasLimited() && isRateDelivered)) {
      setRate(rate * factor);
    }
    if (delayNanos > HIGH_DELAY_NANOS) {
      congestion.addInterval(interval);
    } else {
      congestion = new Episode(rate);
    }
    nanosUntilCheck -= interval.durationNanos();
    excessIntervalCount = delayNanos > TARGET_NANOS ? excessIntervalCount + 1 : 0;
    boolean isCheckDue =
        nanosUntilCheck <= 0
            && (baseNanos > TARGET_NANOS || excessIntervalCount >= EXCESS_INTERVAL_COUNT);
    if (congestion.intervalCount >= HIGH_INTERVAL_COUNT || isCheckDue) {
      isPaused = true;
      pauseNanos = 0;
      drainedNanos = 0;
      roundTripBeforePauseNanos = roundTripNanos;
    }
  }

  private double computeFactor(long delayNanos, long durationNanos) {
    emptyIntervalCount = delayNanos < TARGET_NANOS / 2 ? emptyIntervalCount + 1 : 0;
    isSlowStart &= delayNanos <= TARGET_NANOS || lastDelayNanos <= TARGET_NANOS;
    if (isSlowStart && delayNanos <= TARGET_NANOS) {
      return 2;
    }
    double correctionNanos =
        ERROR_GAIN * (TARGET_NANOS - delayNanos) - GROWTH_GAIN * (delayNanos - lastDelayNanos);
    return 1
        + correctionNanos / Math.max(MIN_INTERVAL_NANOS, durationNanos)
        + Math.clamp(
            ACCELERATION * (emptyIntervalCount - STEADY_INTERVAL_COUNT), 0, MAX_ACCELERATION);
  }

  /** A pause lasts until the sockets' buffers and then the link's queue have drained. */
  private void continuePause(Interval interval, long roundTripNanos) {
    pauseNanos += interval.durationNanos();
    drainedNanos = interval.deliveredBytes() == 0 ? drainedNanos + interval.durationNanos() : 0;
    boolean isQueueEmpty = roundTripNanos <= Math.min(baseNanos, TARGET_NANOS) + TARGET_NANOS;
    // A round trip that has just ended can have begun behind the last uploads.
    boolean isSettled =
        (interval.hasRoundTrip() || silenceNanos > MAX_SILENCE_NANOS)
            && drainedNanos >= Math.min(2 * roundTripNanos, MAX_SILENCE_NANOS)
            && roundTripNanos > lastRoundTripNanos - TARGET_NANOS / 2;
    if (isQueueEmpty || isSettled || pauseNanos >= MAX_PAUSE_NANOS) {
      endPause(roundTripNanos, isQueueEmpty);
    }
  }

  private void endPause(long roundTripNanos, boolean isQueueEmpty) {
    boolean hasDelayFallen = roundTripNanos < roundTripBeforePauseNanos - TARGET_NANOS;
    if (!hasDelayFallen) {
      setRate(congestion.startRate);
    } else if (congestion.intervalCount > 0) {
      // The link was full, so the uploads had exactly its spare rate.
      double deliveredRate = congestion.deliveredBytes * 1e9 / congestion.durationNanos;
      setRate(
          RESUMED_FRACTION
              * Math.clamp(
                  deliveredRate,
                  congestion.startRate / MAX_REDUCTION_DIVISOR,
                  congestion.startRate));
    }
    baseNanos = isQueueEmpty ? Math.min(baseNanos, roundTripNanos) : roundTripNanos;
    isBaseMeasured = true;
    nanosUntilCheck =
        Math.max(
            FIRST_CHECK_NANOS, CHECK_PERIOD_PER_PAUSE * Math.min(pauseNanos, MAX_INTERVAL_NANOS));
    congestion = new Episode(rate);
    lastDelayNanos = 0;
    emptyIntervalCount = 0;
    excessIntervalCount = 0;
    isPaused = false;
  }

  private void setRate(double bytesPerSecond) {
    rate = Math.clamp(bytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
  }
}
