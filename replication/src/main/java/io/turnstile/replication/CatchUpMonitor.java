package io.turnstile.replication;

import java.time.Duration;

/**
 * Finds out whether a node that is behind gains on the log. An upstream node that reads its disk
 * slowly reports a current end and is never silent for long, so only the backlog shows it. Confined
 * to the tail's event loop.
 */
final class CatchUpMonitor {
  /** A backlog that has not shrunk after this many ticks counts against the upstream node. */
  private static final int CHECK_INTERVAL_TICKS = 30;

  private long checkedBacklog;
  private int uncheckedTickCount;

  /** Whether the last search found a slow node, beside others that have purged the log. */
  private boolean isUpstreamLastResort;

  /** The backlog when {@link #outpacedTickCount} was last zero. */
  private long outpacedBacklog;

  private volatile long outpacedTickCount;

  /**
   * Returns whether the upstream node has been too slow in the interval that ends with this tick.
   *
   * @param backlog the overdue records, or zero without a subscription
   */
  boolean runTick(long backlog) {
    if (!isUpstreamLastResort || 2 * backlog <= outpacedBacklog) {
      outpacedBacklog = backlog;
      outpacedTickCount = 0;
    } else {
      outpacedTickCount = getOutpacedTickCount() + 1;
    }
    isUpstreamLastResort &= backlog > 0;
    if (backlog > 0 && checkedBacklog > 0 && ++uncheckedTickCount < CHECK_INTERVAL_TICKS) {
      return false;
    }
    boolean isTooSlow = checkedBacklog > 0 && backlog >= checkedBacklog;
    checkedBacklog = backlog;
    uncheckedTickCount = 0;
    return isTooSlow;
  }

  void setUpstreamLastResort(boolean value) {
    isUpstreamLastResort = value;
  }

  /** See {@link Tail#getOutpacedDuration}. Thread-safe. */
  Duration getOutpacedDuration() {
    return TailProtocol.TICK.multipliedBy(getOutpacedTickCount());
  }

  private long getOutpacedTickCount() {
    return outpacedTickCount;
  }
}
