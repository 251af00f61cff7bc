package io.turnstile.backup;

import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Orders the members by their last log read that failed or timed out. Not thread-safe. */
final class ReadFailures {
  private final Map<Address, Long> lastFailureNumberByAddress = new HashMap<>();
  private long failureCount;
  private long failureCountAtLastSuccess;
  private long firstFailureNanos;

  void recordFailure(Address address, long nowNanos) {
    if (failureCount == failureCountAtLastSuccess) {
      firstFailureNanos = nowNanos;
    }
    lastFailureNumberByAddress.put(address, ++failureCount);
  }

  /** Keeps the order, because a member whose disk hangs still serves reads from its cache. */
  void recordSuccess() {
    failureCountAtLastSuccess = failureCount;
  }

  /** Returns 0 for a member without a failure, and a higher number for a later failure. */
  long getLastFailureNumber(Address address) {
    return lastFailureNumberByAddress.getOrDefault(address, 0L);
  }

  /** Returns whether all reads have failed for {@code duration}, one of them at {@code address}. */
  boolean haveAllReadsFailed(Address address, Duration duration, long nowNanos) {
    return getLastFailureNumber(address) > failureCountAtLastSuccess
        && nowNanos - firstFailureNanos >= duration.toNanos();
  }
}
