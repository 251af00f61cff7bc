package io.turnstile.log;

import io.turnstile.log.NodeDescriptor.VoterProfile;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Which members may be made voters. */
public final class VoterEligibility {
  /** Every voter must take each batch, and the slowest ones limit the commit rate. */
  private static final int MAX_SIZE_RATIO = 3;

  private VoterEligibility() {}

  public static boolean isCandidate(Membership view, Member member) {
    return member.isServing() && !member.isLeaving() && findRestriction(view, member).isEmpty();
  }

  /** Returns whether a member other than {@code nodeId} remains a voter, or may be made one. */
  public static boolean canOtherMemberVote(Membership view, int nodeId) {
    return view.members().stream()
        .filter(other -> other.nodeId() != nodeId)
        .anyMatch(other -> other.isVoter() ? !other.isLeaving() : isCandidate(view, other));
  }

  /** Returns why {@code member} is not made a voter even while it serves, for the operator. */
  public static Optional<String> findRestriction(Membership view, Member member) {
    if (!member.descriptor().voterProfile().canVote()) {
      return Optional.of("--never-vote");
    }
    if (isMuchSmaller(view, member, VoterProfile::memoryBytes)) {
      return Optional.of("it has under a third of the memory of every voter");
    }
    if (isMuchSmaller(view, member, VoterProfile::processorCount)) {
      return Optional.of("it has under a third of the processors of every voter");
    }
    return Optional.empty();
  }

  private static boolean isMuchSmaller(
      Membership view, Member member, ToLongFunction<VoterProfile> getSize) {
    long size = getSize.applyAsLong(member.descriptor().voterProfile());
    long smallestVoterSize =
        view.members().stream()
            .filter(other -> other.isVoter() && !other.isLeaving())
            .map(voter -> voter.descriptor().voterProfile())
            .filter(VoterProfile::canVote)
            .mapToLong(getSize)
            .min()
            .orElse(0);
    return size > 0 && size * MAX_SIZE_RATIO < smallestVoterSize;
  }
}
