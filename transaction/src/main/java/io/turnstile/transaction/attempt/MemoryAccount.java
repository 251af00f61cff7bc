package io.turnstile.transaction.attempt;

import io.turnstile.runtime.MemoryAllowance;
import io.turnstile.runtime.MemoryBudget;

/**
 * One transaction's part of the budget that all of a node's transactions share. Its user's thread
 * updates it; any thread may close it.
 */
final class MemoryAccount {
  /** Most transactions stay below this, and never touch the shared budget. */
  private static final long ALLOWANCE_BYTES = 60 << 10;

  private static final long GRANULARITY_BYTES = 4 << 10;

  private final MemoryBudget budget;
  private final MemoryAllowance allowance;
  private volatile long chargedBytes;
  private volatile long recordedBytes;
  private boolean isClosed;

  MemoryAccount(MemoryBudget budget) {
    this.budget = budget;
    allowance = budget.createAllowance(ALLOWANCE_BYTES);
  }

  /** Records the current use, and returns false if the budget refuses its growth. */
  boolean tryResize(long heapBytes) {
    long roundedBytes = heapBytes / GRANULARITY_BYTES * GRANULARITY_BYTES;
    if (roundedBytes == recordedBytes) {
      return true;
    }
    synchronized (this) {
      if (isClosed) {
        return true;
      }
      long requiredBytes = roundedBytes - allowance.coverBytes(roundedBytes);
      if (requiredBytes <= chargedBytes) {
        budget.release(chargedBytes - requiredBytes);
      } else if (!budget.tryReserve(requiredBytes - chargedBytes)) {
        return false;
      }
      chargedBytes = requiredBytes;
      recordedBytes = roundedBytes;
      return true;
    }
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Returns whether large statements should be staged early, to free memory. */
  boolean isUnderPressure() {
    return budget.isUnderPressure();
  }

  synchronized void close() {
    isClosed = true;
    allowance.releaseAll();
    budget.release(chargedBytes);
    chargedBytes = 0;
  }
}
