package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One call of {@link Tail#probeContinuation}. Confined to the tail's event loop. */
final class ContinuationProbe {
  private final TailContext context;
  private final int nodeId;
  private final Membership view;
  private final Tail.Loss loss;
  private final Set<Integer> unreachableNodeIds = new HashSet<>();
  private final List<ChangeLog.Bounds> servingLogBounds = new ArrayList<>();
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private int pendingProbeCount;

  ContinuationProbe(TailContext context, int nodeId, Membership view, Tail.Loss loss) {
    this.context = context;
    this.nodeId = nodeId;
    this.view = view;
    this.loss = loss;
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
                status
                    .bounds()
                    .filter(_ -> status.recoveryCount() >= context.changeLog().getRecoveryCount())
                    .ifPresent(bounds -> recordAnswer(member, bounds));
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

  private void recordAnswer(Member member, ChangeLog.Bounds bounds) {
    // After the result, the caller may be replacing the log.
    if (result.isDone()) {
      return;
    }
    if (member.servingSince().isPresent()) {
      servingLogBounds.add(bounds);
    }
    // The peer's log can start in this node's uncommitted suffix, as it does after a skip.
    context.changeLog().confirmCommitted(bounds.start());
    // Consensus may have extended this node's log since the loss.
    LogPosition endPosition = context.changeLog().getLastBounds().end().position();
    if (!loss.contradictingNodeIds().contains(member.nodeId())
        && !bounds.start().position().isAfter(endPosition)
        && bounds.end().position().isAfter(loss.position())) {
      result.complete(true);
    }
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
    if (unknownNodeIds.isEmpty() || 2 * countCompleteCopies() > voters.size()) {
      result.complete(false);
    } else {
      result.completeExceptionally(
          new IllegalStateException(
              "the voters with nodeIds="
                  + unknownNodeIds
                  + " do not answer, and may have the log after position="
                  + loss.position()));
    }
  }

  /** The view also lists nodes as serving that are behind another one's retention. */
  private long countCompleteCopies() {
    LogPosition latestStart =
        servingLogBounds.stream()
            .map(bounds -> bounds.start().position())
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.ZERO);
    return servingLogBounds.stream()
        .filter(bounds -> !bounds.end().position().isBefore(latestStart))
        .count();
  }
}
