package io.turnstile.server;

import io.turnstile.join.JoinStatus;
import io.turnstile.snapshot.CopyLimit;
import java.time.Duration;
import java.util.Optional;

/** Notices a join that makes no progress although nothing has failed. Thread-safe. */
final class JoinStallDetector {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  static final String STALL_REASON =
      "no progress for "
          + STALL_TIMEOUT.toSeconds()
          + " s; check this node's disk, and the free space and logs of its sources";

  private record Progress(
      JoinStatus.Phase phase,
      long copiedBytes,
      long receivedBytes,
      int installedShardCount,
      long appliedPosition) {}

  private Optional<Progress> lastProgress = Optional.empty();
  private long lastProgressNanos;
  private boolean isStalled;

  synchronized void takeSample(long nowNanos, JoinStatus status, long appliedPosition) {
    // Installed shards apply the log while the copy of the others has stopped.
    var progress =
        Optional.of(
            new Progress(
                status.phase(),
                status.copiedBytes(),
                status.snapshotBytesReceived(),
                status.installedShardCount(),
                status.phase() == JoinStatus.Phase.CATCHING_UP ? appliedPosition : 0));
    if (!progress.equals(lastProgress)
        || status.state() != JoinStatus.State.JOINING
        || status.copyLimit() == CopyLimit.MAX_COPY_RATE) {
      lastProgress = progress;
      lastProgressNanos = nowNanos;
    }
    isStalled = nowNanos - lastProgressNanos >= STALL_TIMEOUT.toNanos();
  }

  /** Returns {@code waitReason}, preceded by {@link #STALL_REASON} if the join has stalled. */
  synchronized String explainWait(String waitReason) {
    return isStalled ? STALL_REASON + " (" + waitReason + ")" : waitReason;
  }
}
