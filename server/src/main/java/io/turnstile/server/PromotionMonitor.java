package io.turnstile.server;

import io.turnstile.log.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Delays the readiness of a node that has begun to serve beside two voters, as after a demotion for
 * a copy, until it votes: stopping either of them would stop the cluster. After a start on an empty
 * disk, the node's former ID is a displaced voter, which cannot acknowledge a commit. Thread-safe.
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
        nowNanos - startNanos >= TIMEOUT.toNanos() || !isPromotionRequired(nodeId, members);
    return hasWaitEnded
        ? Optional.empty()
        : Optional.of("waiting for this node's promotion to a voter");
  }

  private static boolean isPromotionRequired(int nodeId, List<Member> members) {
    List<Member> voters = members.stream().filter(Member::isVoter).toList();
    long displacedCount = voters.stream().filter(Member::isDisplaced).count();
    boolean hasMajorityAfterStop = 2 * (voters.size() - displacedCount - 1) > voters.size();
    return voters.size() > 1
        && !hasMajorityAfterStop
        && members.stream()
            .filter(member -> member.nodeId() == nodeId)
            .anyMatch(member -> isCandidate(member) || (member.isVoter() && displacedCount > 0));
  }

  private static boolean isCandidate(Member member) {
    return !member.isVoter() && !member.isLeaving() && member.descriptor().voterProfile().canVote();
  }
}
