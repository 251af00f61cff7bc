package io.turnstile.replication;

/**
 * Spaces out moves between upstream nodes. When this node's own link is the slow one, every
 * upstream node looks slow, and each move wastes the replies in flight.
 */
final class MoveBackoff {
  private static final int MIN_SILENT_TICK_COUNT = 3;
  private static final int MAX_SILENT_TICK_COUNT = 32;
  private static final int DECAY_TICK_COUNT = 20;

  /** The longest delay is 1.6 s on a serving node, whose clients wait, and 12.8 s on a joiner. */
  private static final int MAX_SERVING_LEVEL = 3;

  private static final int MAX_JOINER_LEVEL = 6;

  private int level;
  private int ticksSinceMove = Integer.MAX_VALUE / 2;
  private int healthyTickCount;

  void runTick(boolean isHealthy, boolean isServing) {
    ticksSinceMove = Math.min(ticksSinceMove + 1, Integer.MAX_VALUE / 2);
    healthyTickCount = isHealthy ? healthyTickCount + 1 : 0;
    if (healthyTickCount == DECAY_TICK_COUNT) {
      healthyTickCount = 0;
      level--;
    }
    level = Math.clamp(level, 0, isServing ? MAX_SERVING_LEVEL : MAX_JOINER_LEVEL);
  }

  void recordMove() {
    level++;
    ticksSinceMove = 0;
  }

  /**
   * Whether an upstream node that has sent nothing for {@code silentTickCount} ticks has failed.
   */
  boolean isSilenceTooLong(int silentTickCount) {
    return silentTickCount >= Math.clamp(2L << level, MIN_SILENT_TICK_COUNT, MAX_SILENT_TICK_COUNT);
  }

  boolean allowsMoveForLag() {
    return ticksSinceMove >= 2 << level;
  }
}
