package io.turnstile.runtime;

/**
 * Charges a value whose size a client controls to the running statement, before it is allocated.
 * Thousands of threads can be between an allocation and its accounting, so a later charge would
 * bound nothing. Outside {@link #runWithAccount}, the methods do nothing.
 */
public final class LargeAllocations {
  /** Each thread may allocate less than this without a reservation. */
  public static final int MIN_RESERVED_BYTES = 64 << 10;

  /** The reservation for the largest value that a statement has built. */
  public interface Account {
    /** Raises the reservation to at least {@code sizeBytes}, or throws the statement's error. */
    void reserveAtLeast(long sizeBytes);

    void release();
  }

  private static final ScopedValue<Account> ACCOUNT = ScopedValue.newInstance();

  private LargeAllocations() {}

  public static void runWithAccount(Account account, Runnable task) {
    ScopedValue.where(ACCOUNT, account).run(task);
  }

  /** Precedes an allocation. A value that grows repeats the call with its total size. */
  public static void reserve(long sizeBytes) {
    if (sizeBytes >= MIN_RESERVED_BYTES && ACCOUNT.isBound()) {
      ACCOUNT.get().reserveAtLeast(sizeBytes);
    }
  }
}
