package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.DepositRequest;
import io.turnstile.consensus.core.ConsensusProtocol.DepositResponse;
import io.turnstile.consensus.core.Leader;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Gives the token of a {@link VoterMark.Stop} to the other voters, while this one still votes. */
public final class StopDeposit {
  /** A dead voter delays the shutdown by this much. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private StopDeposit() {}

  /** Completes with empty unless the leader and a majority witness the stop. */
  public static CompletableFuture<Optional<VoterMark.Stop>> depositToken(RaftNode node) {
    List<Voter> voters = node.checkLog().voters();
    if (!node.isVoter() || node.getGate().isClosed()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long token = node.getIo().getRandomLong(Long.MAX_VALUE);
    Map<Integer, DepositResponse> acceptances = new TreeMap<>();
    CompletableFuture<?>[] calls =
        voters.stream()
            .filter(voter -> voter.nodeId() != node.getNodeId())
            .map(
                voter ->
                    node.getIo()
                        .callOptionally(
                            voter,
                            ConsensusProtocol.DEPOSIT_TOKEN,
                            new DepositRequest(
                                voter.nodeId(),
                                node.getNodeId(),
                                token,
                                node.getTerm(),
                                Quorums.getNodeIds(voters)),
                            TIMEOUT)
                        .thenAccept(
                            response ->
                                response
                                    .filter(DepositResponse::isAccepted)
                                    .ifPresent(
                                        accepted -> acceptances.put(voter.nodeId(), accepted))))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls)
        .thenApply(
            _ ->
                acceptances.values().stream().anyMatch(DepositResponse::isLeader)
                        && Quorums.hasMajority(
                            voters, id -> id == node.getNodeId() || acceptances.containsKey(id))
                    ? Optional.of(new VoterMark.Stop(token, List.copyOf(acceptances.keySet())))
                    : Optional.empty());
  }

  /** Answers another node's request. */
  public static DepositResponse handleRequest(RaftNode node, DepositRequest request) {
    boolean isAccepted =
        Quorums.getNodeIds(node.checkLog().voters()).equals(request.voterNodeIds())
            && node.getTerm() == request.term()
            && !node.getGate().isClosed();
    if (isAccepted) {
      node.getStopTokens().depositToken(request.nodeId(), request.token(), request.term());
    }
    return new DepositResponse(
        isAccepted, node.getLeader().filter(Leader::isAccepting).isPresent());
  }
}
