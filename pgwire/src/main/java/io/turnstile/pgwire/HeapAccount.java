package io.turnstile.pgwire;

import io.turnstile.runtime.MemoryAllowance;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;

/**
 * Charges heap of one connection to an allowance, and the excess to the budget. Not thread-safe.
 */
final class HeapAccount {
  private final MemoryBudget budget;
  private final MemoryAllowance allowance;
  private long totalBytes;

  /** The part of {@link #totalBytes} that the allowance does not cover. */
  private long chargedBytes;

  HeapAccount(MemoryBudget budget, long allowanceBytes) {
    this.budget = budget;
    allowance = budget.createAllowance(allowanceBytes);
  }

  /** Reserves {@code sizeBytes}, or returns false and reserves nothing. */
  boolean tryReserve(long sizeBytes) {
    return trySetTotalBytes(totalBytes + sizeBytes);
  }

  /** Like {@link #tryReserve}, but fails with {@code 53200}. */
  void reserve(long sizeBytes, String purpose) {
    if (!tryReserve(sizeBytes)) {
      throw createExhaustedError(sizeBytes, purpose);
    }
  }

  SqlException createExhaustedError(long sizeBytes, String purpose) {
    return Reservations.createExhaustedError(budget, sizeBytes, purpose);
  }

  void release(long sizeBytes) {
    if (sizeBytes != 0) {
      var _ = trySetTotalBytes(totalBytes - sizeBytes);
    }
  }

  /** A decrease always succeeds. */
  private boolean trySetTotalBytes(long sizeBytes) {
    long coveredBytes = totalBytes - chargedBytes;
    long growthBytes = sizeBytes - allowance.coverBytes(sizeBytes) - chargedBytes;
    if (growthBytes <= 0) {
      budget.release(-growthBytes);
    } else if (!budget.tryReserve(growthBytes)) {
      var _ = allowance.coverBytes(coveredBytes);
      return false;
    }
    chargedBytes += growthBytes;
    totalBytes = sizeBytes;
    return true;
  }
}
