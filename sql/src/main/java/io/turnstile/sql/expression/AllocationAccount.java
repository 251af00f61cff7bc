package io.turnstile.sql.expression;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MemoryBudget;

/** Charges the value that a connection's thread is building to the statements' pool. */
public final class AllocationAccount implements LargeAllocations.Account {
  /** Lets one statement build a value or a result row of the maximum size. */
  private static final long MIN_SHARE_BYTES = 65 << 20;

  private final MemoryPool pool;
  private long reservedBytes;

  public AllocationAccount(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Returns the part of {@code pool} for all accounts. The collector needs contiguous free regions
   * for each large array, so these cannot fill as much of the heap as small objects.
   */
  public static MemoryPool createShare(MemoryPool pool) {
    MemoryBudget budget = pool.getBudget();
    return new MemoryPool(
        budget.createShare(Math.max(MIN_SHARE_BYTES, budget.getLimitBytes() / 4)));
  }

  @Override
  public void reserveAtLeast(long sizeBytes) {
    if (sizeBytes > reservedBytes) {
      long growthBytes = Math.max(sizeBytes - reservedBytes, LargeAllocations.MIN_RESERVED_BYTES);
      pool.reserve(growthBytes);
      reservedBytes += growthBytes;
    }
  }

  @Override
  public void release() {
    pool.release(reservedBytes);
    reservedBytes = 0;
  }
}
