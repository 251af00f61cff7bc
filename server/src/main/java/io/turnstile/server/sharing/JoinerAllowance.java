package io.turnstile.server.sharing;

import java.util.BitSet;

/**
 * How many joiners may run beside one node with clients, and on how many of its processors. It
 * halves while the clients wait for processors, and otherwise grows linearly. Not thread-safe.
 */
final class JoinerAllowance {
  /** An eighth stays shared, so that joins also finish beside clients in a closed loop. */
  private static final int MIN_SHARE_DIVISOR = 8;

  /** The allowance grows by the processor count in this many updates. */
  private static final int GROWTH_UPDATE_COUNT = 24;

  /** A joiner's load follows its admission with a delay, so the limit outlasts the confinement. */
  private static final int MAX_JOINERS_PER_PROCESSOR = 2;

  private double joinerCount = Double.POSITIVE_INFINITY;

  void updateCount(boolean isOverloaded, int processorCount) {
    if (isOverloaded) {
      joinerCount =
          Math.max(
              computeMinSharedCount(processorCount), Math.min(joinerCount, processorCount) / 2);
    } else {
      joinerCount += (double) processorCount / GROWTH_UPDATE_COUNT;
      if (joinerCount > MAX_JOINERS_PER_PROCESSOR * processorCount) {
        joinerCount = Double.POSITIVE_INFINITY;
      }
    }
  }

  boolean isLimited() {
    return Double.isFinite(joinerCount);
  }

  int getJoinerCount() {
    return (int) joinerCount;
  }

  /** Returns the processors that joiners must avoid, which leaves one for each of them. */
  BitSet selectReservedSet(BitSet allowedSet, int rotation) {
    var reservedSet = (BitSet) allowedSet.clone();
    reservedSet.andNot(selectSharedSet(allowedSet, getJoinerCount(), rotation));
    return reservedSet;
  }

  static int computeMinSharedCount(int processorCount) {
    return Math.max(1, processorCount / MIN_SHARE_DIVISOR);
  }

  /**
   * A smaller result is a subset of a larger one with the same {@code rotation}, so the nodes of a
   * cluster agree on the shared processors, and different clusters rarely choose the same ones.
   */
  static BitSet selectSharedSet(BitSet allowedSet, int sharedCount, int rotation) {
    int[] indexes = allowedSet.stream().toArray();
    var sharedSet = new BitSet();
    for (int offset = 0; offset < Math.min(sharedCount, indexes.length); offset++) {
      sharedSet.set(indexes[Math.floorMod((long) rotation + offset, indexes.length)]);
    }
    return sharedSet;
  }
}
