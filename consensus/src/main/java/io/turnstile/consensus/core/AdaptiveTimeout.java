package io.turnstile.consensus.core;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The candidate rules for the leader's timeout, in ticks; {@code turnstile.detector} selects one. */
final class AdaptiveTimeout {
  private static final Logger logger = LoggerFactory.getLogger(AdaptiveTimeout.class);
  private static final long PENALTY_TICKS = ConsensusTuning.toTicks(Duration.ofMinutes(30));

  private final String design = System.getProperty("turnstile.detector", "penalty");
  private final long minTicks = Long.getLong("turnstile.detector.minTicks", 4);
  private final long windowTicks = Long.getLong("turnstile.detector.windowTicks", 400);
  private final long maxTicks;
  private double meanGapTicks;
  private double gapVariance;
  private long windowStartTick;
  private long maxGapTicks;
  private long previousMaxGapTicks;
  private long penaltyTicks;
  private long penaltyEndTick;

  AdaptiveTimeout(long maxTicks) {
    this.maxTicks = maxTicks;
  }

  long getTimeoutTicks(long tick) {
    long windowed = 2 * Math.max(maxGapTicks, previousMaxGapTicks);
    long ticks =
        switch (design) {
          case "long" -> maxTicks;
          case "short" -> minTicks;
          // A phi accrual detector with the usual threshold of 8.
          case "phi" -> (long) Math.ceil(meanGapTicks + 5.6 * Math.sqrt(gapVariance));
          case "window" -> windowed;
          default -> Math.max(windowed, tick < penaltyEndTick ? penaltyTicks : 0);
        };
    return Math.clamp(ticks, minTicks, maxTicks);
  }

  void recordNewLeader(long tick) {
    windowStartTick = tick;
    maxGapTicks = 0;
    previousMaxGapTicks = maxTicks;
  }

  void recordGap(long tick, long gapTicks) {
    if (gapTicks >= 3) {
      logger.info("gapTicks={} timeoutTicks={}", gapTicks, getTimeoutTicks(tick));
    }
    if (tick - windowStartTick >= windowTicks) {
      windowStartTick = tick;
      previousMaxGapTicks = maxGapTicks;
      maxGapTicks = 0;
    }
    maxGapTicks = Math.max(maxGapTicks, gapTicks);
    double deviation = (double) gapTicks - meanGapTicks;
    meanGapTicks += deviation / 1000;
    gapVariance += (deviation * deviation - gapVariance) / 1000;
  }

  void recordFalseTimeout(long tick, long gapTicks) {
    if (gapTicks >= minTicks && gapTicks < maxTicks) {
      logger.info("False timeout after gapTicks={}", gapTicks);
      penaltyTicks = tick < penaltyEndTick || design.equals("once") ? maxTicks : 2 * gapTicks;
      penaltyEndTick = tick + PENALTY_TICKS;
    }
  }
}
