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
 * majority by one stop and a promotion is due: as the second or third node, after a demotion for a
 * copy, or beside a voter that is down or displaced. Thread-safe.
 */
final class PromotionMonitor {
  /** Covers a replacement and a slow learner. The promotion may never come. */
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
      // Growth continues with the next candidate, and a replacement ends with a removal.
      boolean isChangeDue =
          view.members().stream()
              .anyMatch(
                  other ->
                      other.isVoter()
                          ? !other.isLive()
                          : VoterEligibility.isCandidate(view, other));
      return !hasTimedOut
          && ((candidacyStartNanos.isPresent() && isChangeDue)
              || voters.stream().anyMatch(Member::isDisplaced));
    }
    if (voters.isEmpty()
        || !member.isLive()
        || member.isLeaving()
        || VoterEligibility.findRestriction(view, member).isPresent()) {
      return false;
    }
    long candidacyNanos = candidacyStartNanos.orElse(nowNanos);
    candidacyStartNanos = OptionalLong.of(candidacyNanos);
    timeoutStartNanos = OptionalLong.empty();
    return nowNanos - candidacyNanos < CANDIDATE_TIMEOUT.toNanos();
  }
}
