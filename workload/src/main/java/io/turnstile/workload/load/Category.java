package io.turnstile.workload.load;

/** Transactions whose latency is reported together. */
public enum Category {
  WRITE,
  /** A write whose client deliberately waits before it commits. */
  SLOW_WRITE,
  /** A one-round-trip purchase, which is also counted as a {@link #WRITE}. */
  PURCHASE,
  READ,
  /** A transaction that only coordinates the generators. No summary reports it. */
  MAINTENANCE
}
