package io.turnstile.sql.expression;

import io.turnstile.runtime.MemoryAllowance;

/** One owner's use of a {@link MemoryPool}, above a small allowance. Not thread-safe. */
public final class PoolAccount implements AutoCloseable {
  private MemoryPool pool;
  private final MemoryAllowance allowance;
  private boolean hasAllowance;
  private long usedBytes;
  private long reservedBytes;

  /** Creates an owner with a {@link MemoryAllowance} of at most {@code allowanceBytes}. */
  public PoolAccount(MemoryPool pool, long allowanceBytes) {
    this.pool = pool;
    allowance = pool.getBudget().createAllowance(allowanceBytes);
    hasAllowance = allowanceBytes > 0;
  }

  /** Accounts for memory until {@link #release} or {@link #close}; fails with 53200. */
  public void reserve(long byteCount) {
    long newUsedBytes = usedBytes + byteCount;
    long excessBytes = newUsedBytes - reservedBytes;
    if (excessBytes > 0 && (!hasAllowance || allowance.coverBytes(excessBytes) < excessBytes)) {
      pool.reserve(excessBytes);
      reservedBytes = newUsedBytes;
      allowance.releaseAll();
    }
    usedBytes = newUsedBytes;
  }

  /** Makes memory available to this owner again; the pool gets it back at {@link #close}. */
  public void release(long byteCount) {
    usedBytes -= byteCount;
  }

  /** Returns the memory that {@link #release} has made available to the pool. */
  public void returnUnusedBytes() {
    if (reservedBytes > usedBytes) {
      pool.release(reservedBytes - usedBytes);
      reservedBytes = usedBytes;
    }
    var _ = allowance.coverBytes(usedBytes - reservedBytes);
  }

  /** Charges present and later use to {@link MemoryPool#getCursorShare}; fails with 53200. */
  public void moveToCursorShare() {
    MemoryPool share = pool.getCursorShare();
    if (!share.equals(pool)) {
      pool.release(reservedBytes);
      reservedBytes = 0;
      pool = share;
      reserve(0);
    }
  }

  /** Charges all present and later use to the pool, and {@code fixedBytes} once. */
  public void endAllowance(long fixedBytes) {
    if (hasAllowance) {
      hasAllowance = false;
      reserve(fixedBytes);
    }
  }

  @Override
  public void close() {
    if (reservedBytes > 0) {
      pool.release(reservedBytes);
    }
    allowance.releaseAll();
    reservedBytes = 0;
    usedBytes = 0;
  }
}
