package io.turnstile.server;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells a node that carries load from one that only answers health checks or holds a pool's idle
 * connections. Thread-safe.
 */
final class ClientActivity {
  private static final int MIN_TRANSACTION_COUNT = 20;
  private static final Duration WINDOW = Duration.ofSeconds(1);

  private final LongSupplier nanoClock;
  private final LongSupplier transactionCounter;
  private long windowStartNanos;
  private long windowStartCount;
  private boolean hasHadClients;

  ClientActivity(LongSupplier nanoClock, LongSupplier transactionCounter) {
    this.nanoClock = nanoClock;
    this.transactionCounter = transactionCounter;
    windowStartNanos = nanoClock.getAsLong();
  }

  /** Returns whether 20 transactions have ever begun in one window. The caller polls often. */
  synchronized boolean hasHadClients() {
    long transactionCount = transactionCounter.getAsLong();
    hasHadClients |= transactionCount - windowStartCount >= MIN_TRANSACTION_COUNT;
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
      windowStartNanos = nowNanos;
      windowStartCount = transactionCount;
    }
    return hasHadClients;
  }
}
