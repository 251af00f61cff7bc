package io.turnstile.server;

import io.turnstile.join.JoinStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the rate and the remaining time of a copy from its last ten seconds, because the rate
 * of a single second varies fiftyfold while joiners wait for each other's chunks. Thread-safe.
 */
final class CopyTimeEstimator {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Sample(long nanos, long receivedBytes) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  synchronized void takeSample(long nowNanos, JoinStatus status) {
    if (status.phase() != JoinStatus.Phase.COPYING) {
      samples.clear();
      return;
    }
    samples.addLast(new Sample(nowNanos, status.snapshotBytesReceived()));
    while (nowNanos - samples.getFirst().nanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  /** Returns the last second's rate from {@code status} until the copy has two samples. */
  synchronized long estimateBytesPerSecond(JoinStatus status) {
    if (samples.size() < 2 || status.phase() != JoinStatus.Phase.COPYING) {
      return status.bytesPerSecond();
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return Math.round(
        (last.receivedBytes() - first.receivedBytes()) * 1e9 / (last.nanos() - first.nanos()));
  }

  /** Returns null unless bytes are arriving. */
  synchronized @Nullable Long estimateRemainingMillis(JoinStatus status) {
    long bytesPerSecond = estimateBytesPerSecond(status);
    if (samples.size() < 2
        || bytesPerSecond == 0
        || !status.copyWaitReason().isEmpty()
        || status.phase() != JoinStatus.Phase.COPYING) {
      return null;
    }
    return Math.round(
        1e3 * Math.max(0, status.totalBytes() - status.copiedBytes()) / bytesPerSecond);
  }
}
