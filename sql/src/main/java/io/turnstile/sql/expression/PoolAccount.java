package io.turnstile.sql.expression;

/** One owner's use of a {@link MemoryPool}, above a small allowance. Not thread-safe. */
public final class PoolAccount implements AutoCloseable {
  private final MemoryPool pool;
  private long allowanceBytes;
  private long usedBytes;
  private long reservedBytes;

  /** Creates an owner that does not touch the pool while it uses at most {@code allowanceBytes}. */
  public PoolAccount(MemoryPool pool, long allowanceBytes) {
    this.pool = pool;
    this.allowanceBytes = allowanceBytes;
  }

  /** Accounts for memory until {@link #release} or {@link #close}; fails with 53200. */
  public void reserve(long byteCount) {
    long newUsedBytes = usedBytes + byteCount;
    if (newUsedBytes > reservedBytes + allowanceBytes) {
      pool.reserve(newUsedBytes - reservedBytes);
      reservedBytes = newUsedBytes;
    }
    usedBytes = newUsedBytes;
  }

  /** Makes memory available to this owner again; the pool gets it back at {@link #close}. */
  public void release(long byteCount) {
    usedBytes -= byteCount;
  }

  /** Charges all present and later use to the pool, and {@code fixedBytes} once. */
  public void endAllowance(long fixedBytes) {
    if (allowanceBytes > 0) {
      allowanceBytes = 0;
      reserve(fixedBytes);
    }
  }

  @Override
  public void close() {
    if (reservedBytes > 0) {
      pool.release(reservedBytes);
    }
    reservedBytes = 0;
    usedBytes = 0;
  }
}
