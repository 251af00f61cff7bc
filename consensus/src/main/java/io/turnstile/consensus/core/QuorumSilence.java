package io.turnstile.consensus.core;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures for how long a majority has not both answered and probed its leader. */
final class QuorumSilence {
  /** After this silence of a majority, new batches would only outdate the followers' pre-votes. */
  private static final Duration MAX_SENDING_SILENCE = Duration.ofMillis(75);

  private final ReplicatorSet replicators;
  private long silenceTicks;

  /** The end of the log when the majority fell silent, or null. */
  private @Nullable LogPosition silencePosition;

  QuorumSilence(ReplicatorSet replicators) {
    this.replicators = replicators;
  }

  long getSilenceTicks() {
    return silenceTicks;
  }

  boolean isMajoritySilent() {
    return silencePosition != null;
  }

  /** Returns {@code end}, but while the majority is silent no position appended since then. */
  LogPosition limitSendPosition(LogPosition end) {
    return silencePosition == null ? end : LogPosition.min(end, silencePosition);
  }

  void onTick(long tick, List<Voter> voters, LogPosition lastPosition) {
    long startTick =
        Math.min(
            replicators.getMajorityValue(voters, tick, FollowerReplicator::getUnansweredSinceTick),
            replicators.getMajorityValue(voters, tick, FollowerReplicator::getUnprobedSinceTick));
    // A follower sends its probe at its next tick.
    silenceTicks = Math.max(0, tick - 1 - startTick);
    if (silenceTicks < ConsensusTuning.toTicks(MAX_SENDING_SILENCE)) {
      silencePosition = null;
    } else if (silencePosition == null) {
      silencePosition = lastPosition;
    }
  }
}
