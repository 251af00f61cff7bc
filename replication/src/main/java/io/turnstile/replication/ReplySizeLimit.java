package io.turnstile.replication;

/**
 * The batch bytes that a subscriber requests in one reply. Only a whole reply ends an upstream
 * node's silence, so on a slow link the replies must be small. Confined to the tail's event loop.
 */
final class ReplySizeLimit {
  private static final int ADJUSTMENT_FACTOR = 4;

  private int limitBytes = TailProtocol.MAX_REPLY_BYTES;
  private long tickBytes;

  int getBytes() {
    return limitBytes;
  }

  void runTick() {
    tickBytes = 0;
  }

  /** Raises the limit once the link has carried a reply of the larger size within one tick. */
  void recordReply(int replyBytes) {
    tickBytes += replyBytes;
    if (tickBytes >= (long) limitBytes * ADJUSTMENT_FACTOR) {
      limitBytes = Math.min(limitBytes * ADJUSTMENT_FACTOR, TailProtocol.MAX_REPLY_BYTES);
    }
  }

  /** Called when a subscription ends by silence or by a failed connection. */
  void recordInterruption() {
    limitBytes = Math.max(limitBytes / ADJUSTMENT_FACTOR, TailProtocol.MIN_REPLY_BYTES);
  }
}
