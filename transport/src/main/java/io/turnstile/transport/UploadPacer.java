package io.turnstile.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Spaces the parts that all file connections of a node send. Thread-safe. */
final class UploadPacer {
  /** What the senders have done since the previous sample. */
  record Usage(long sentBytes, boolean wasLimited) {}

  static final long UNLIMITED = Long.MAX_VALUE;

  /** A part enters the link's queue at once, so it must be short beside the target delay. */
  private static final int PARTS_PER_SECOND = 500;

  private static final int MIN_PART_BYTES = 4 << 10;

  /** The unused time that later parts can make up for, because a thread wakes late. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(2).toNanos();

  /** A waiting sender notices a pause, its end or an abort within this time. */
  private static final long MAX_PARK_NANOS = Duration.ofMillis(10).toNanos();

  private final LongSupplier nanoClock;
  private final LongConsumer parker;
  private volatile long bytesPerSecond = UNLIMITED;
  private volatile Runnable activityListener = () -> {};

  // Guarded by this object's monitor.
  private long nextStartNanos;
  private long pauseCount;
  private long sentBytes;
  private boolean wasLimited;
  private int waitingCount;

  /** {@code parker} blocks for at most the given nanoseconds of {@code nanoClock}. */
  UploadPacer(LongSupplier nanoClock, LongConsumer parker) {
    this.nanoClock = nanoClock;
    this.parker = parker;
    nextStartNanos = nanoClock.getAsLong();
  }

  /** {@code listener} runs before each part, and must not block. */
  void setActivityListener(Runnable listener) {
    activityListener = listener;
  }

  /** Zero pauses the uploads, and cancels the start times that senders have reserved. */
  synchronized void setBytesPerSecond(long newBytesPerSecond) {
    if (newBytesPerSecond == 0 && bytesPerSecond != 0) {
      pauseCount++;
      nextStartNanos = nanoClock.getAsLong();
    }
    bytesPerSecond = newBytesPerSecond;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  synchronized Usage takeUsage() {
    var usage = new Usage(sentBytes, wasLimited || waitingCount > 0);
    sentBytes = 0;
    wasLimited = false;
    return usage;
  }

  /** Blocks until the caller may send a part, and returns its size, from 1 to {@code maxBytes}. */
  int awaitPart(int maxBytes, BooleanSupplier isAborted) throws IOException {
    activityListener.run();
    while (true) {
      int partBytes;
      long startNanos;
      long reservedPauseCount;
      synchronized (this) {
        long rate = bytesPerSecond;
        long nowNanos = nanoClock.getAsLong();
        reservedPauseCount = pauseCount;
        if (rate == 0) {
          partBytes = 0;
          startNanos = nowNanos + MAX_PARK_NANOS;
        } else {
          partBytes = (int) Math.min(maxBytes, Math.max(MIN_PART_BYTES, rate / PARTS_PER_SECOND));
          startNanos = nowNanos + Math.max(nextStartNanos - nowNanos, -MAX_CREDIT_NANOS);
          nextStartNanos = startNanos + (long) (partBytes * 1e9 / rate);
          if (startNanos - nowNanos <= 0) {
            return partBytes;
          }
        }
        wasLimited = true;
        waitingCount++;
      }
      boolean isDue = parkUntil(startNanos, reservedPauseCount, isAborted);
      if (isAborted.getAsBoolean()) {
        throw new IOException("the connection was aborted");
      }
      if (isDue && partBytes > 0) {
        return partBytes;
      }
    }
  }

  synchronized void recordSentBytes(int byteCount) {
    sentBytes += byteCount;
  }

  /** Returns false if a pause has begun, or the caller was aborted. */
  private boolean parkUntil(
      long deadlineNanos, long reservedPauseCount, BooleanSupplier isAborted) {
    while (true) {
      parker.accept(Math.min(deadlineNanos - nanoClock.getAsLong(), MAX_PARK_NANOS));
      synchronized (this) {
        boolean isCancelled = pauseCount != reservedPauseCount || isAborted.getAsBoolean();
        if (isCancelled || deadlineNanos - nanoClock.getAsLong() <= 0) {
          waitingCount--;
          return !isCancelled;
        }
      }
    }
  }
}
