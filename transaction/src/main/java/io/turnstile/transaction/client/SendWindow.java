package io.turnstile.transaction.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the bytes of one session that the sequencer has not acknowledged to what the link carries
 * in a fraction of a second. A call's timeout then measures the sequencer, and not the calls that
 * precede it on a slow link. Owned by the origin's event loop.
 */
final class SendWindow {
  private static final long MIN_WINDOW_BYTES = 32 << 10;
  private static final long INITIAL_WINDOW_BYTES = 128 << 10;
  private static final long MAX_WINDOW_BYTES = 4 << 20;
  private static final int CALLS_PER_WINDOW = 16;

  /** The window grows while acknowledgments take at most this much longer than the fastest. */
  private static final long MAX_GROWTH_DELAY_NANOS = 100_000_000;

  private static final long MIN_SHRINK_DELAY_NANOS = 400_000_000;
  private static final long OVERDUE_NANOS = 1_000_000_000;

  /** A window that was not half full for this long is no evidence of the link's rate. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private record Call(long sequenceNumber, long sizeBytes, long sentNanos, boolean isMeasured) {}

  private final Deque<Call> unacknowledgedCalls = new ArrayDeque<>();
  private long unacknowledgedBytes;
  private long windowBytes;
  private long minDelayNanos = Long.MAX_VALUE;
  private long lastMeasuredNanos;

  /** {@code wasCongested} is {@link #isCongested} of the previous session. */
  SendWindow(boolean wasCongested) {
    windowBytes = wasCongested ? MIN_WINDOW_BYTES : INITIAL_WINDOW_BYTES;
  }

  /** Returns whether the unacknowledged bytes can have caused a timeout. */
  boolean isCongested() {
    return unacknowledgedBytes >= MIN_WINDOW_BYTES;
  }

  /** Returns about how many bytes the next call may carry, which is 0 while the window is full. */
  int getCallBytes(long nowNanos) {
    if (windowBytes > INITIAL_WINDOW_BYTES && nowNanos - lastMeasuredNanos > IDLE_NANOS) {
      windowBytes = INITIAL_WINDOW_BYTES;
    }
    return unacknowledgedBytes < windowBytes ? (int) (windowBytes / CALLS_PER_WINDOW) : 0;
  }

  /** Returns whether a call has been unacknowledged for longer than a full window explains. */
  boolean isOverdue(long nowNanos) {
    return !unacknowledgedCalls.isEmpty()
        && nowNanos - unacknowledgedCalls.getFirst().sentNanos() > OVERDUE_NANOS;
  }

  /** Records a call, and returns whether the sequencer must acknowledge it at once. */
  boolean addCall(long sequenceNumber, long sizeBytes, long nowNanos) {
    if (sizeBytes == 0) {
      return false;
    }
    unacknowledgedBytes += sizeBytes;
    boolean isMeasured = 2 * unacknowledgedBytes >= windowBytes;
    unacknowledgedCalls.addLast(new Call(sequenceNumber, sizeBytes, nowNanos, isMeasured));
    return isMeasured;
  }

  void acknowledgeCalls(long receivedCallCount, long nowNanos) {
    while (!unacknowledgedCalls.isEmpty()
        && unacknowledgedCalls.getFirst().sequenceNumber() < receivedCallCount) {
      Call call = unacknowledgedCalls.removeFirst();
      unacknowledgedBytes -= call.sizeBytes();
      long delayNanos = nowNanos - call.sentNanos();
      minDelayNanos = Math.min(minDelayNanos, delayNanos);
      if (call.isMeasured()) {
        lastMeasuredNanos = nowNanos;
        resizeWindow(call.sizeBytes(), delayNanos - minDelayNanos);
      }
    }
  }

  private void resizeWindow(long acknowledgedBytes, long queueDelayNanos) {
    if (queueDelayNanos <= MAX_GROWTH_DELAY_NANOS) {
      windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + acknowledgedBytes);
    } else if (queueDelayNanos >= MIN_SHRINK_DELAY_NANOS) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - acknowledgedBytes);
    }
  }
}
