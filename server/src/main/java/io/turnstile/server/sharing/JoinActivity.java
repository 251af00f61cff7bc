package io.turnstile.server.sharing;

import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.sharing.ProcessorSharing.JoinStage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an admitted join counts against the allowance. It does so only while it makes
 * progress, so a join that is blocked, for whatever reason, does not block the others. Not
 * thread-safe.
 */
public final class JoinActivity {
  /** Long enough for a confined process to register, which is a single step. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private record Progress(
      Phase phase, long copiedBytes, int installedShardCount, long appliedPosition) {}

  private @Nullable Progress lastProgress;
  private long lastProgressNanos;

  /** Called at each update from the admission until the node serves. */
  public JoinStage updateStage(JoinStatus status, long appliedPosition, long nowNanos) {
    // In the other phases, the position also advances while the join is blocked.
    var progress =
        new Progress(
            status.phase(),
            status.copiedBytes(),
            status.installedShardCount(),
            status.phase() == Phase.CATCHING_UP ? appliedPosition : 0);
    if (!progress.equals(lastProgress)) {
      lastProgress = progress;
      lastProgressNanos = nowNanos;
    }
    if (nowNanos - lastProgressNanos >= STALL_TIMEOUT_NANOS) {
      return JoinStage.INACTIVE;
    }
    return switch (status.copyLimit()) {
      case NONE, NETWORK, DISK -> JoinStage.RUNNING;
      case MAX_COPY_RATE, SOURCE_UNAVAILABLE, DISK_SPACE, FILE_DESCRIPTORS, DISK_ERROR ->
          JoinStage.INACTIVE;
    };
  }
}
