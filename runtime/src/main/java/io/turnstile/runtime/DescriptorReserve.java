package io.turnstile.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Refuses the connections that would take the descriptors which a node needs for its own files: it
 * exits if it cannot open its log. Thread-safe.
 */
public final class DescriptorReserve {
  /** For the log, and for the flushes and compactions that run at once. */
  public static final int FILE_DESCRIPTOR_COUNT = 64;

  /** Counting takes time for each open descriptor, so a count is reused for this long. */
  private static final long COUNT_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A count above this is reused ten times as long. */
  private static final long HIGH_FREE_COUNT = 16_384;

  private final LongSupplier countFreeDescriptors;
  private long freeCount;
  private long expiryNanos = System.nanoTime();

  public DescriptorReserve(LongSupplier countFreeDescriptors) {
    this.countFreeDescriptors = countFreeDescriptors;
  }

  public static DescriptorReserve createForProcess() {
    return new DescriptorReserve(KernelCounters::readFreeDescriptorCount);
  }

  /** Admits an accepted connection if at least {@code requiredFreeCount} descriptors are free. */
  public synchronized boolean tryAdmitConnection(long requiredFreeCount) {
    if (System.nanoTime() - expiryNanos >= 0) {
      freeCount = countFreeDescriptors.getAsLong();
      expiryNanos =
          System.nanoTime() + COUNT_VALIDITY_NANOS * (freeCount > HIGH_FREE_COUNT ? 10 : 1);
    }
    if (freeCount < requiredFreeCount) {
      return false;
    }
    freeCount--;
    return true;
  }
}
