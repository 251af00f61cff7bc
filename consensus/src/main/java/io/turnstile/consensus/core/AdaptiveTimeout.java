package io.turnstile.consensus.core;

import java.time.Duration;

/**
 * How long the leader may be silent: twice the longest gap between its messages in the last one to
 * two windows. A new leader gets the longest timeout, because its code is not compiled yet. So does
 * every leader for a while after one was deposed that had only paused, which bounds the rate of
 * false elections. See journal/failure-detection.md.
 */
final class AdaptiveTimeout {
  /** The lower bound, as a multiple of the last gap: 100 ms under load, and 200 ms when idle. */
  private static final int MIN_GAP_MULTIPLE = 4;

  static final Duration BACKOFF_PERIOD = Duration.ofMinutes(30);

  private final long maxTimeoutTicks;
  private final long windowTicks;
  private long windowStartTick;
  private long lastGapTicks;
  private long maxGapTicks;
  private long previousMaxGapTicks;
  private long backoffEndTick;
  private boolean isLeaderNew;

  AdaptiveTimeout(ConsensusTuning tuning) {
    maxTimeoutTicks = ConsensusTuning.toTicks(tuning.election());
    windowTicks = ConsensusTuning.toTicks(tuning.gapWindow());
  }

  long getTimeoutTicks(long tick) {
    long ticks =
        Math.max(MIN_GAP_MULTIPLE * lastGapTicks, 2 * Math.max(maxGapTicks, previousMaxGapTicks));
    return isLeaderNew || tick < backoffEndTick
        ? maxTimeoutTicks
        : Math.min(ticks, maxTimeoutTicks);
  }

  void setLeaderNew(boolean isLeaderNew) {
    this.isLeaderNew = isLeaderNew;
  }

  /**
   * Starts at half the longest timeout, so that a voter which has just been promoted, or has just
   * returned, does not delay an election by the full one.
   */
  void restartMeasurement(long tick) {
    lastGapTicks = 0;
    startWindow(tick, maxTimeoutTicks / 4);
  }

  /** The lower bound excludes {@code quorumSilenceTicks}, which can be the start of a failure. */
  void recordGap(long tick, long gapTicks, long quorumSilenceTicks) {
    if (gapTicks > 2 * maxTimeoutTicks) {
      // The leader would have stepped down after such a silence, so this node was cut off.
      restartMeasurement(tick);
      return;
    }
    if (tick - windowStartTick >= windowTicks) {
      startWindow(tick, maxGapTicks);
    }
    lastGapTicks = gapTicks;
    maxGapTicks = Math.max(maxGapTicks, gapTicks + quorumSilenceTicks);
  }

  /** Returns whether this begins a backoff. */
  boolean recordFalseElection(long tick) {
    boolean isFirst = tick >= backoffEndTick;
    backoffEndTick = tick + ConsensusTuning.toTicks(BACKOFF_PERIOD);
    return isFirst;
  }

  private void startWindow(long tick, long lastMaxGapTicks) {
    windowStartTick = tick;
    previousMaxGapTicks = lastMaxGapTicks;
    maxGapTicks = 0;
  }
}
