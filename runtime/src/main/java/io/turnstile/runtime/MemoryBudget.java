package io.turnstile.runtime;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the estimated heap of some users. A share has a limit of its own, and also counts
 * against the budget that it was created from. Thread-safe.
 */
public final class MemoryBudget {
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private final @Nullable MemoryBudget allowanceReserve;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this(limitBytes, null, null);
  }

  /** The allowances of this budget and of its shares draw on {@code allowanceReserve}. */
  public MemoryBudget(long limitBytes, MemoryBudget allowanceReserve) {
    this(limitBytes, null, allowanceReserve);
  }

  private MemoryBudget(
      long limitBytes, @Nullable MemoryBudget parent, @Nullable MemoryBudget allowanceReserve) {
    this.limitBytes = limitBytes;
    this.parent = parent;
    this.allowanceReserve = allowanceReserve;
  }

  public MemoryBudget createShare(long shareLimitBytes) {
    return new MemoryBudget(shareLimitBytes, this, allowanceReserve);
  }

  public MemoryAllowance createAllowance(long maxBytes) {
    return new MemoryAllowance(allowanceReserve, maxBytes);
  }

  /** Reserves {@code sizeBytes}, or returns false and reserves nothing. */
  public boolean tryReserve(long sizeBytes) {
    long previousBytes =
        usedBytes.getAndUpdate(used -> used + sizeBytes <= limitBytes ? used + sizeBytes : used);
    if (previousBytes + sizeBytes > limitBytes) {
      return false;
    }
    if (parent != null && !parent.tryReserve(sizeBytes)) {
      usedBytes.addAndGet(-sizeBytes);
      return false;
    }
    return true;
  }

  public void release(long sizeBytes) {
    if (sizeBytes != 0) {
      usedBytes.addAndGet(-sizeBytes);
      if (parent != null) {
        parent.release(sizeBytes);
      }
    }
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether less than half of the limit can be reserved, so optional uses should stop. */
  public boolean isUnderPressure() {
    return getAvailableBytes() < limitBytes / 2;
  }

  /** Describes the state for an error message. */
  @Override
  public String toString() {
    return "usedBytes=%d, availableBytes=%d, limitBytes=%d"
        .formatted(getUsedBytes(), getAvailableBytes(), limitBytes);
  }

  private long getAvailableBytes() {
    long ownBytes = limitBytes - usedBytes.get();
    return parent == null ? ownBytes : Math.min(ownBytes, parent.getAvailableBytes());
  }
}
