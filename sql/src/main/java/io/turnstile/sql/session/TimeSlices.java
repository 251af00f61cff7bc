package io.turnstile.sql.session;

import io.turnstile.runtime.KernelCounters;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds how many statements compete for the processors. The kernel shares them equally among
 * runnable threads, so thousands of connections would starve the threads that commit and apply.
 *
 * <p>A statement's first time slice needs one of a fixed number of permits. Later slices need none,
 * and together get a share of the processors. Only the time for which a thread is runnable counts,
 * not its waits for the disk. One instance serves one session. See journal/connection-threads.md.
 */
final class TimeSlices {
  private static final long SLICE_NANOS = 5_000_000;
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
  private static final double PROCESSOR_SHARE = 0.85 * PROCESSOR_COUNT;

  /** A pause of the whole process must not have a lasting effect. */
  private static final long MAX_CHARGED_NANOS = 50_000_000;

  /** Far more than processors, because a holder can be waiting for the disk. */
  private static final int PERMIT_COUNT = 16 * PROCESSOR_COUNT;

  /** A {@code Semaphore} wakes a waiter only once the previous one runs, which limits the rate. */
  private static final BlockingQueue<Boolean> permits =
      new LinkedTransferQueue<>(Collections.nCopies(PERMIT_COUNT, true));

  /** When the next slice of any long statement in this process may start. */
  private static final AtomicLong nextSliceNanos = new AtomicLong(System.nanoTime());

  private final AtomicBoolean hasPermit = new AtomicBoolean();

  /** Only this thread is limited. The few threads of an index build also check for cancellation. */
  private final Thread sessionThread = Thread.currentThread();

  private boolean isFirstSlice;
  private long sliceStartNanos;
  private long sliceStartRunnableNanos;

  /** Starts a statement, after waiting for a permit. */
  void startFirstSlice() {
    isFirstSlice = true;
    acquirePermit();
    restartSlice();
  }

  /** Excludes a wait that has just ended from the current slice. */
  void restartSlice() {
    sliceStartNanos = System.nanoTime();
  }

  /** Precedes a wait. Any thread may call it, so that a statement that hangs holds no permit. */
  void releasePermit() {
    if (hasPermit.get() && hasPermit.getAndSet(false)) {
      permits.add(true);
    }
  }

  /** Returns for how long the statement must pause before it continues; usually zero. */
  long chargeSliceIfExpired() {
    if (!Thread.currentThread().equals(sessionThread)) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - sliceStartNanos < SLICE_NANOS) {
      if (isFirstSlice) {
        acquirePermit();
      }
      return 0;
    }
    releasePermit();
    long runnableNanos = KernelCounters.readThreadRunnableNanos();
    long usedNanos = isFirstSlice ? 0 : runnableNanos - sliceStartRunnableNanos;
    sliceStartNanos = nowNanos;
    if (isFirstSlice || usedNanos >= SLICE_NANOS / 2) {
      sliceStartRunnableNanos = runnableNanos;
    }
    isFirstSlice = false;
    if (usedNanos < SLICE_NANOS / 2) {
      return 0;
    }
    long chargedNanos = (long) ((double) Math.min(usedNanos, MAX_CHARGED_NANOS) / PROCESSOR_SHARE);
    sliceStartNanos =
        nextSliceNanos.updateAndGet(next -> (next - nowNanos > 0 ? next : nowNanos) + chargedNanos)
            - chargedNanos;
    return sliceStartNanos - nowNanos;
  }

  private void acquirePermit() {
    if (!hasPermit.get()) {
      try {
        var _ = permits.take();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
      hasPermit.set(true);
      restartSlice();
    }
  }
}
