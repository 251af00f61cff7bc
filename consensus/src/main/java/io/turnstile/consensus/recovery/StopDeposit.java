package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.DepositRequest;
import io.turnstile.consensus.core.ConsensusProtocol.DepositResponse;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.Leader;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.Voter;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives the token of a {@link VoterMark.Stop} to the other voters, while this one still votes. */
public final class StopDeposit {
  /** A dead voter delays the shutdown by this much. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * Allows three attempts beside a silent voter: before a failover, during a transfer, and after
   * it.
   */
  private static final Duration RETRY_PERIOD = Duration.ofMillis(2500);

  private final RaftNode node;
  private final EventLoop loop;
  private final Supplier<CompletableFuture<Void>> transferLeadership;
  private final long startTick;

  private StopDeposit(
      RaftNode node, EventLoop loop, Supplier<CompletableFuture<Void>> transferLeadership) {
    this.node = node;
    this.loop = loop;
    this.transferLeadership = transferLeadership;
    startTick = node.getTick();
  }

  /**
   * Completes with empty unless another leader and a majority witness the stop. While a majority
   * answers, it waits for such a leader, and runs {@code transferLeadership} in case this node
   * leads.
   */
  public static CompletableFuture<Optional<VoterMark.Stop>> depositToken(
      RaftNode node, EventLoop loop, Supplier<CompletableFuture<Void>> transferLeadership) {
    return new StopDeposit(node, loop, transferLeadership).startAttempt();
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

  private CompletableFuture<Optional<VoterMark.Stop>> startAttempt() {
    return transferLeadership.get().thenComposeAsync(_ -> sendToken(), loop);
  }

  /**
   * Each attempt has its own token, so that a late request cannot undo the claim of a later one.
   */
  private CompletableFuture<Optional<VoterMark.Stop>> sendToken() {
    List<Voter> voters = node.checkLog().voters();
    if (voters.size() < 2 || !node.isVoter() || node.getGate().isClosed()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long token = node.getIo().getRandomLong(Long.MAX_VALUE);
    Map<Integer, DepositResponse> responses = new TreeMap<>();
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
                                response.ifPresent(
                                    received -> responses.put(voter.nodeId(), received))))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).thenCompose(_ -> finishAttempt(voters, token, responses));
  }

  private CompletableFuture<Optional<VoterMark.Stop>> finishAttempt(
      List<Voter> voters, long token, Map<Integer, DepositResponse> responses) {
    Map<Integer, DepositResponse> acceptances = new TreeMap<>(responses);
    acceptances.values().removeIf(response -> !response.isAccepted());
    if (acceptances.values().stream().anyMatch(DepositResponse::isLeader)
        && formsMajority(voters, acceptances.keySet())) {
      return CompletableFuture.completedFuture(
          Optional.of(new VoterMark.Stop(token, List.copyOf(acceptances.keySet()))));
    }
    if (!formsMajority(voters, responses.keySet()) || node.hasElapsed(startTick, RETRY_PERIOD)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var delay = new CompletableFuture<Boolean>();
    var _ = loop.schedule(ConsensusTuning.TICK, () -> delay.complete(true));
    return delay.thenCompose(_ -> startAttempt());
  }

  /** Returns whether {@code peerNodeIds} and this node are a majority of {@code voters}. */
  private boolean formsMajority(List<Voter> voters, Set<Integer> peerNodeIds) {
    return Quorums.hasMajority(voters, id -> id == node.getNodeId() || peerNodeIds.contains(id));
  }
}
