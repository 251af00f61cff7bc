package io.turnstile.server;

import io.turnstile.log.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Delays the readiness of a node that has begun to serve beside two voters, as after a demotion for
 * a copy, until it votes: stopping either of them would stop the cluster. Thread-safe.
 */
final class PromotionMonitor {
  /** Only the sequencer knows whether it will promote the node. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private OptionalLong servingStartNanos = OptionalLong.empty();
  private boolean hasWaitEnded;

  synchronized void recordNotServing() {
    servingStartNanos = OptionalLong.empty();
    hasWaitEnded = false;
  }

  /** The serving node waits at most once, so a later change of voters never makes it unready. */
  synchronized Optional<String> findWaitReason(int nodeId, List<Member> members, long nowNanos) {
    long startNanos = servingStartNanos.orElse(nowNanos);
    servingStartNanos = OptionalLong.of(startNanos);
    hasWaitEnded |=
        nowNanos - startNanos >= TIMEOUT.toNanos()
            || members.stream().filter(Member::isVoter).count() != 2
            || members.stream()
                .noneMatch(member -> member.nodeId() == nodeId && isCandidate(member));
    return hasWaitEnded
        ? Optional.empty()
        : Optional.of("waiting for this node's promotion to the third voter");
  }

  private static boolean isCandidate(Member member) {
    return !member.isVoter() && !member.isLeaving() && member.descriptor().voterProfile().canVote();
  }
}
