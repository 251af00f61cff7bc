package io.turnstile.join.copy;

import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers the repairs that have ended with the old shard. Without it, nodes that all have damage
 * would keep starting each other's repairs. Confined to the lifecycle's event loop.
 */
final class RepairBackoff {
  private record FailedRepair(long endNanos, Duration backoff) {}

  private static final Duration MIN_BACKOFF = Duration.ofMinutes(1);
  private static final Duration MAX_BACKOFF = Duration.ofMinutes(16);

  private final TransferContext transfer;
  private final Map<Integer, FailedRepair> failedRepairs = new TreeMap<>();

  RepairBackoff(TransferContext transfer) {
    this.transfer = transfer;
  }

  /** Doubles the shard's backoff. */
  void recordFailure(int shardIndex) {
    FailedRepair previous = failedRepairs.get(shardIndex);
    Duration backoff =
        previous == null
            ? MIN_BACKOFF
            : Collections.min(List.of(previous.backoff().multipliedBy(2), MAX_BACKOFF));
    failedRepairs.put(shardIndex, new FailedRepair(transfer.getNowNanos(), backoff));
  }

  void recordSuccess(int shardIndex) {
    failedRepairs.remove(shardIndex);
  }

  /** Returns whether damage in the open shard may start another repair. */
  boolean allowsRepair(int shardIndex) {
    FailedRepair repair = failedRepairs.get(shardIndex);
    return repair == null || transfer.hasElapsed(repair.backoff(), repair.endNanos());
  }

  /** A shard that is lost again soon after its reopening needs a copy, although its files open. */
  boolean wasRecentlyReopened(int shardIndex) {
    FailedRepair repair = failedRepairs.get(shardIndex);
    return repair != null && !transfer.hasElapsed(MAX_BACKOFF, repair.endNanos());
  }
}
