package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RecoverRequest;
import io.turnstile.consensus.core.ConsensusProtocol.RecoveryClaim;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.RaftIo;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes forced recoveries exclude each other. A node first publishes a claim in its answers to
 * polls, and then polls all members. Of two nodes that reach each other, at least one therefore
 * finds the other's claim, or its new history. A claim needs neither storage nor a timeout, because
 * it ends with the attempt of its process. See models/recovery_claim.pml.
 *
 * <p>The source's claim suffices. The node that runs the command claims too, because a source of
 * release 0.4.0 does not. Confined to the consensus event loop.
 */
public final class RecoveryClaims {
  /** The least of concurrent claims waits until the others have ended. */
  private static final Comparator<RecoveryClaim> PRECEDENCE =
      Comparator.comparingLong(RecoveryClaim::term).thenComparingInt(RecoveryClaim::sourceNodeId);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Enough for the two rounds of polls after which another claim ends. */
  private static final int MAX_POLL_COUNT =
      (int) ConsensusTuning.RPC.multipliedBy(2).dividedBy(POLL_INTERVAL) + 2;

  private final RaftIo io;
  private final EventLoop loop;
  private final List<RecoveryClaim> claims = new ArrayList<>();

  public RecoveryClaims(RaftIo io, EventLoop loop) {
    this.io = io;
    this.loop = loop;
  }

  public List<RecoveryClaim> listClaims() {
    return List.copyOf(claims);
  }

  /**
   * Runs {@code action} once a poll shows no other recovery, and no other change since the plan of
   * {@code request}. Otherwise fails with {@link RefusedException}. The claim lasts until the
   * result of {@code action} completes, which it must do on the event loop.
   */
  public <T> CompletableFuture<T> runExclusively(
      RecoverRequest request, Supplier<CompletableFuture<T>> action) {
    var claim = new RecoveryClaim(request.term(), request.targetNodeId());
    claims.add(claim);
    return pollUntilExclusive(request, claim, MAX_POLL_COUNT)
        .thenCompose(_ -> action.get())
        .whenComplete((_, _) -> claims.remove(claim));
  }

  private CompletableFuture<Boolean> pollUntilExclusive(
      RecoverRequest request, RecoveryClaim claim, int remainingPollCount) {
    return PollResult.pollMembers(io, request.membership())
        .thenCompose(
            responses -> {
              checkPlanIsCurrent(request, responses);
              Optional<RecoveryClaim> other =
                  responses.stream()
                      .flatMap(response -> response.recoveryClaims().stream())
                      .filter(reported -> !reported.equals(claim))
                      .min(PRECEDENCE);
              if (other.isEmpty()) {
                return CompletableFuture.completedFuture(true);
              }
              if (remainingPollCount == 1 || PRECEDENCE.compare(other.get(), claim) < 0) {
                throw new RefusedException(
                    "another `turnstile recover` is continuing from nodeId=%d. This command has changed nothing"
                        .formatted(other.get().sourceNodeId()));
              }
              var delay = new CompletableFuture<Boolean>();
              var _ = loop.schedule(POLL_INTERVAL, () -> delay.complete(true));
              return delay.thenCompose(
                  _ -> pollUntilExclusive(request, claim, remainingPollCount - 1));
            });
  }

  /** The checks of a plan can take minutes, in which nodes start, stop and catch up. */
  private static void checkPlanIsCurrent(RecoverRequest request, List<PollResponse> responses) {
    List<PollResponse> planned = request.plannedResponses();
    long history =
        Math.max(
            Terms.getRecoveryCount(request.membership().term()),
            PollResult.findNewestHistory(planned));
    for (PollResponse response : responses) {
      if (response.getKnownRecoveryCount() > history) {
        throw new RefusedException(
            "nodeId=%d continues another `turnstile recover`. This command has changed nothing"
                .formatted(response.nodeId()));
      }
    }
    PollResult.summarize(responses).ifPresent(ForcedRecovery::checkQuorumIsLost);
    if (planned.isEmpty()) {
      return;
    }
    List<Integer> plannedNodeIds = planned.stream().map(PollResponse::nodeId).toList();
    List<Integer> nodeIds = responses.stream().map(PollResponse::nodeId).toList();
    if (!nodeIds.equals(plannedNodeIds)) {
      throw new RefusedException(
          "the plan has changed: nodeIds=%s answered it, but now nodeIds=%s do. Nothing has changed. Check that nodeId=%d reaches every running node, and repeat the command"
              .formatted(plannedNodeIds, nodeIds, request.targetNodeId()));
    }
    LogPosition committedPosition = PollResult.findCommittedPosition(responses, history);
    if (committedPosition.isAfter(request.keptPosition())
        && committedPosition.isAfter(PollResult.findCommittedPosition(planned, history))) {
      throw new RefusedException(
          "the plan has changed: committedPosition=%s is after keptPosition=%s"
              .formatted(committedPosition, request.keptPosition()));
    }
  }
}
