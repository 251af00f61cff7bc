package io.turnstile.transaction.contention;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the heap of the key lists in one node's {@link ConflictHistory}s, which stay until their
 * clients retry. The oldest lists are dropped first. Thread-safe.
 */
final class RetainedLosses {
  /** A smaller list fits into its connection's memory, and is not counted. */
  private static final int ALLOWANCE_BYTES = 4 << 10;

  private final long maxBytes;
  private final SequencedMap<ConflictHistory, Long> bytesByHistory = new LinkedHashMap<>();
  private long totalBytes;

  RetainedLosses(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void setLostAttempts(ConflictHistory history, LostAttempts attempts) {
    history.setLostAttempts(attempts);
    Long previousBytes = bytesByHistory.remove(history);
    totalBytes -= previousBytes == null ? 0 : previousBytes;
    long sizeBytes = attempts.estimateListBytes();
    if (sizeBytes > ALLOWANCE_BYTES) {
      bytesByHistory.put(history, sizeBytes);
      totalBytes += sizeBytes;
    }
    while (totalBytes > maxBytes) {
      Map.Entry<ConflictHistory, Long> oldest = bytesByHistory.pollFirstEntry();
      totalBytes -= oldest.getValue();
      oldest.getKey().setLostAttempts(oldest.getKey().getLostAttempts().withoutLists());
    }
  }
}
