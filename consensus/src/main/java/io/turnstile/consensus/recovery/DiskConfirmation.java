package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.ConfirmRequest;
import io.turnstile.consensus.core.ConsensusProtocol.ConfirmResponse;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on an operator's word that no running voter's disk has been restored. Those voters then
 * count as current, so the gates' ordinary poll needs only a majority. The voters and the history
 * stay as they are.
 */
public final class DiskConfirmation {
  private static final Logger logger = LoggerFactory.getLogger(DiskConfirmation.class);

  private DiskConfirmation() {}

  /**
   * Completes with the IDs of the confirmed voters, or with none if the cluster has a leader. Fails
   * with {@link RefusedException} if no confirmation could open the gates.
   */
  public static CompletableFuture<List<Integer>> confirmDisks(RaftNode node, Membership view) {
    return PollResult.pollMembers(node.getIo(), view)
        .thenCompose(
            received -> {
              PollResult result =
                  PollResult.summarize(received)
                      .orElseThrow(() -> createRefusal("no log that answers names the voters"));
              if (result.states().values().stream()
                  .anyMatch(state -> state.isLeader() && !state.isLeaderStalled())) {
                return CompletableFuture.completedFuture(List.of());
              }
              Optional<String> deficiency = result.findDeficiencyAfterConfirmation(_ -> true);
              if (deficiency.isPresent()) {
                throw createRefusal(deficiency.get());
              }
              return sendConfirmations(node, result);
            });
  }

  /** Takes the operator's word for this node, unless evidence contradicts it. */
  public static ConfirmResponse handleRequest(RaftNode node) {
    LogState log = node.checkLog();
    if (node.isCurrent()) {
      return new ConfirmResponse(Optional.empty());
    }
    if (node.hasGateOpened() && node.getGate().isClosed()) {
      return new ConfirmResponse(Optional.of("has discarded its log"));
    }
    Optional<LogPosition> missingPosition =
        node.findMarkAtStart().flatMap(mark -> mark.findMissingPosition(log));
    if (missingPosition.isPresent()) {
      return new ConfirmResponse(
          Optional.of(
              "has an old or damaged disk: its log ends at position=%s, but it had stored position=%s"
                  .formatted(log.last().position(), missingPosition.get())));
    }
    logger.warn(
        "An operator has confirmed the log that ends at position={}", log.last().position());
    node.getGate().confirmDisk();
    return new ConfirmResponse(Optional.empty());
  }

  private static CompletableFuture<List<Integer>> sendConfirmations(
      RaftNode node, PollResult result) {
    List<Voter> voters =
        result.listPossibleVoters().stream()
            .filter(voter -> result.states().containsKey(voter.nodeId()))
            .toList();
    List<CompletableFuture<Optional<ConfirmResponse>>> calls =
        voters.stream()
            .map(
                voter ->
                    node.getIo()
                        .callOptionally(
                            voter,
                            ConsensusProtocol.CONFIRM_DISK,
                            new ConfirmRequest(voter.nodeId()),
                            ConsensusTuning.RPC.plus(node.getTuning().pollGracePeriod())))
            .toList();
    return Futures.collectAll(calls)
        .thenApply(responses -> checkConfirmations(result, Quorums.getNodeIds(voters), responses));
  }

  /** {@code responses} are those of {@code nodeIds}, in their order. */
  private static List<Integer> checkConfirmations(
      PollResult result, List<Integer> nodeIds, List<Optional<ConfirmResponse>> responses) {
    Set<Integer> confirmedNodeIds = new TreeSet<>();
    List<String> refusals = new ArrayList<>();
    for (int i = 0; i < nodeIds.size(); i++) {
      int nodeId = nodeIds.get(i);
      responses
          .get(i)
          .map(ConfirmResponse::refusal)
          .orElse(Optional.of("does not answer"))
          .ifPresentOrElse(
              refusal -> refusals.add("nodeId=" + nodeId + " " + refusal),
              () -> confirmedNodeIds.add(nodeId));
    }
    if (result.findDeficiencyAfterConfirmation(confirmedNodeIds::contains).isPresent()) {
      throw createRefusal(String.join("; ", refusals));
    }
    return List.copyOf(confirmedNodeIds);
  }

  private static RefusedException createRefusal(String reason) {
    return new RefusedException(
        reason + "; start the missing voters, or run `turnstile recover` if they are lost");
  }
}
