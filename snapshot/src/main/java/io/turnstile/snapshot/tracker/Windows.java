package io.turnstile.snapshot.tracker;

/**
 * The limits of one receiver, in chunks, which grow with its request window.
 *
 * @param requestWindowSize all requests that the receiver keeps outstanding
 * @param groupSize the receivers in its group
 */
record Windows(int requestWindowSize, int groupSize) {
  /** A smaller request window limits the receiver by itself. */
  private static final int MIN_TOTAL_SIZE = 96;

  private static final int MAX_RUN_LENGTH = 8;

  /** Returns how many chunks the receiver may await from one relay. */
  int getLinkSize() {
    return Math.clamp(getTotalSize() / groupSize, getTotalSize() / 24, getTotalSize() / 6);
  }

  /** Divided among the group, so that a slow receiver holds few chunks that the others lack. */
  int getSourceSize() {
    return Math.max(getTotalSize() / 48, getTotalSize() / 3 / groupSize);
  }

  /** Returns the source's window for a receiver on which no other depends. */
  int getExclusiveSourceSize() {
    return Math.max(MIN_TOTAL_SIZE / 3, requestWindowSize);
  }

  /** Returns how many chunks, of all its snapshots, the receiver may await from other groups. */
  int getImportSize() {
    return 4 * getSourceSize();
  }

  /** A receiver to which relays offer more chunks than this is behind the other joiners. */
  int getMaxOfferedCount() {
    return 2 * getTotalSize() / 3;
  }

  /** Longer runs would balance the links too coarsely: a whole window costs 2% of the rate. */
  static int getMaxRunLength(int linkWindowSize) {
    return Math.clamp(linkWindowSize / 4, 1, MAX_RUN_LENGTH);
  }

  private int getTotalSize() {
    return Math.max(MIN_TOTAL_SIZE, requestWindowSize);
  }
}
