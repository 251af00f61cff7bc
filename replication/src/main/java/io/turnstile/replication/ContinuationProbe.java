package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One call of {@link Tail#probeContinuation}. Confined to the tail's event loop. */
final class ContinuationProbe {
  private final TailContext context;
  private final int nodeId;
  private final LogPosition position;
  private final Membership view;
  private final Set<Integer> unreachableNodeIds = new HashSet<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private int pendingProbeCount;

  ContinuationProbe(TailContext context, int nodeId, LogPosition position) {
    this.context = context;
    this.nodeId = nodeId;
    this.position = position;
    view = context.membershipView().getMembership().orElseThrow();
  }

  CompletableFuture<Boolean> probeCandidates() {
    RelayTree.Candidates candidates = RelayTree.findCandidates(view, nodeId);
    List<Member> members =
        Stream.concat(candidates.preferred().stream(), candidates.others().stream()).toList();
    pendingProbeCount = members.size();
    for (Member member : members) {
      context
          .eventLoop()
          .onCompletion(
              TailProtocol.sendProbe(context.network(), member),
              status -> {
                if (canContinue(status)) {
                  result.complete(true);
                }
                pendingProbeCount--;
                completeIfDone();
              },
              _ -> {
                unreachableNodeIds.add(member.nodeId());
                pendingProbeCount--;
                completeIfDone();
              });
    }
    completeIfDone();
    return result;
  }

  /** Consensus may have extended this node's log beyond {@code position}. */
  private boolean canContinue(TailProtocol.Status status) {
    LogPosition endPosition = context.changeLog().getLastBounds().end().position();
    return status.recoveryCount() >= context.changeLog().getRecoveryCount()
        && status
            .bounds()
            .filter(bounds -> !bounds.start().position().isAfter(endPosition))
            .filter(bounds -> bounds.end().position().isAfter(position))
            .isPresent();
  }

  private void completeIfDone() {
    if (pendingProbeCount > 0) {
      return;
    }
    List<Member> voters = view.members().stream().filter(Member::isVoter).toList();
    List<Integer> unknownNodeIds =
        voters.stream()
            .filter(voter -> voter.servingSince().isEmpty())
            .map(Member::nodeId)
            .filter(unreachableNodeIds::contains)
            .toList();
    if (unknownNodeIds.isEmpty() || 2 * unknownNodeIds.size() < voters.size()) {
      result.complete(false);
    } else {
      result.completeExceptionally(
          new IllegalStateException(
              "the voters with nodeIds="
                  + unknownNodeIds
                  + " do not answer, and may have the log after position="
                  + position));
    }
  }
}
