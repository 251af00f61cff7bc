package io.turnstile.server;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.VoterEligibility;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Delays the readiness of a node that has begun to serve, while the voters would lose their
 * majority by one stop and a promotion is due that ends this: as the third node, after a demotion
 * for a copy, or beside a voter that is down or displaced. Thread-safe.
 */
final class PromotionMonitor {
  /**
   * Covers a replacement and a slow learner. The promotion may never come, for example if the other
   * candidate beside an only voter has a full disk.
   */
  private static final Duration CANDIDATE_TIMEOUT = Duration.ofSeconds(60);

  /** Bounds the wait of a voter, which depends on another node's progress. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private OptionalLong timeoutStartNanos = OptionalLong.empty();
  private OptionalLong candidacyStartNanos = OptionalLong.empty();
  private boolean hasWaitEnded;

  synchronized void recordNotServing() {
    timeoutStartNanos = OptionalLong.empty();
    candidacyStartNanos = OptionalLong.empty();
    hasWaitEnded = false;
  }

  /** The serving node waits at most once, so a later change of voters never makes it unready. */
  synchronized Optional<String> findWaitReason(int nodeId, Membership view, long nowNanos) {
    if (!hasWaitEnded) {
      Member member = view.findMember(nodeId).orElse(null);
      hasWaitEnded = member == null || !continueWait(member, view, nowNanos);
    }
    return hasWaitEnded
        ? Optional.empty()
        : Optional.of("waiting for this node's promotion to a voter");
  }

  /** Returns whether {@code member} must still wait. */
  private boolean continueWait(Member member, Membership view, long nowNanos) {
    List<Member> voters = view.members().stream().filter(Member::isVoter).toList();
    if (2 * (voters.stream().filter(Member::isLive).count() - 1) > voters.size()) {
      return false;
    }
    if (member.isVoter()) {
      long startNanos = timeoutStartNanos.orElse(nowNanos);
      timeoutStartNanos = OptionalLong.of(startNanos);
      boolean hasTimedOut = nowNanos - startNanos >= TIMEOUT.toNanos();
      // Growth adds two voters, and a replacement ends with a removal.
      return !hasTimedOut
          && (candidacyStartNanos.isPresent() || voters.stream().anyMatch(Member::isDisplaced));
    }
    List<Member> eligibleMembers =
        view.members().stream()
            .filter(other -> !other.isVoter() && other.isLive() && !other.isLeaving())
            .filter(other -> VoterEligibility.findRestriction(view, other).isEmpty())
            .toList();
    List<Member> others = eligibleMembers.stream().filter(other -> !other.equals(member)).toList();
    if (voters.isEmpty()
        || !eligibleMembers.contains(member)
        || (voters.size() == 1 && others.stream().noneMatch(Member::isServing))) {
      return false;
    }
    long candidacyNanos = candidacyStartNanos.orElse(nowNanos);
    candidacyStartNanos = OptionalLong.of(candidacyNanos);
    timeoutStartNanos = OptionalLong.empty();
    return nowNanos - candidacyNanos < CANDIDATE_TIMEOUT.toNanos();
  }
}
