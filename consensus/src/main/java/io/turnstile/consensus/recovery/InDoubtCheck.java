package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftIo;
import io.turnstile.consensus.recovery.InDoubtProtocol.OriginRequest;
import io.turnstile.consensus.recovery.InDoubtProtocol.OriginState;
import io.turnstile.consensus.recovery.InDoubtProtocol.Suffix;
import io.turnstile.consensus.recovery.InDoubtProtocol.SuffixRequest;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Finds the transactions in a survivor's uncommitted suffix whose clients may have been told "not
 * committed". An origin says that only after it has opened a session with a later leader, whose log
 * lacks the transaction. So a transaction is not in doubt if one of these holds:
 *
 * <ol>
 *   <li>A log, a view, a shard or an origin shows that its position is committed.
 *   <li>No leader without it can have been elected, and no earlier recovery is known to lack it.
 *   <li>The process that submitted it still runs, and has had no session in a later term.
 * </ol>
 *
 * <p>Used once, on the core's thread. See journal/bugs/recover-commits-refused-transaction.md.
 */
final class InDoubtCheck {
  private static final Duration SUFFIX_TIMEOUT = Duration.ofSeconds(20);

  private final RaftIo io;
  private final Membership membership;
  private final List<PollResponse> responses;
  private final Map<Integer, RaftState> statesByNodeId = new TreeMap<>();

  InDoubtCheck(RaftIo io, Membership membership, List<PollResponse> responses) {
    this.io = io;
    this.membership = membership;
    this.responses = responses;
    for (PollResponse response : responses) {
      response.state().ifPresent(state -> statesByNodeId.put(response.nodeId(), state));
    }
  }

  /**
   * Returns the transactions in doubt among those that {@code plan} keeps, in log order.
   *
   * @param appliedPosition a position of the kept log that some shard has applied
   */
  CompletableFuture<List<SuffixTransaction>> findTransactions(
      RecoveryPlan plan, long appliedPosition) {
    return readSuffix(plan.sourceNodeId())
        .thenCombine(
            Futures.collectAll(
                responses.stream().map(response -> askOrigin(response.nodeId())).toList()),
            (suffix, answers) -> {
              long term = suffix.lastEntry().term();
              List<OriginState> origins =
                  answers.stream()
                      .flatMap(Optional::stream)
                      .filter(origin -> isEarlierOrSameTerm(origin.sessionTerm(), term))
                      .toList();
              long committedPosition =
                  Math.max(appliedPosition, findCommittedPosition(origins, term));
              return suffix.transactions().stream()
                  .filter(transaction -> transaction.position() <= plan.keptPosition())
                  .filter(transaction -> transaction.position() > committedPosition)
                  .filter(
                      transaction ->
                          plan.discardsEarlierRecovery()
                              || canElectLeaderWithout(transaction, suffix))
                  .filter(
                      transaction ->
                          origins.stream().noneMatch(origin -> hasSubmitted(origin, transaction)))
                  .toList();
            });
  }

  /** Ignores later terms, whose commits can be other batches at the same positions. */
  private long findCommittedPosition(List<OriginState> origins, long term) {
    LongStream logPositions =
        responses.stream()
            .filter(response -> response.viewTerm() <= term)
            .filter(
                response ->
                    response.state().filter(state -> state.lastEntry().term() > term).isEmpty())
            .map(response -> response.getKnownCommittedPosition(Terms.getRecoveryCount(term)))
            .mapToLong(LogPosition::value);
    LongStream originPositions =
        origins.stream().mapToLong(origin -> origin.committedPosition().value());
    return LongStream.concat(logPositions, originPositions).max().orElse(0);
  }

  private boolean canElectLeaderWithout(SuffixTransaction transaction, Suffix suffix) {
    long term = suffix.lastEntry().term();
    // A log whose manifest was damaged can have lost its voters.
    return suffix.configurations().stream()
        .anyMatch(
            configuration ->
                configuration.voters().isEmpty()
                    || Quorums.hasMajority(
                        configuration.voters(),
                        nodeId -> mayHaveVotedWithout(nodeId, transaction.position(), term)));
  }

  /**
   * A voter that has {@code position} from {@code term} supports no shorter log. Of any other, only
   * an open recovery gate proves that its disk has forgotten no vote.
   */
  private boolean mayHaveVotedWithout(int nodeId, long position, long term) {
    RaftState state = statesByNodeId.get(nodeId);
    if (state == null) {
      return true;
    }
    boolean hasPosition =
        state.lastEntry().term() == term && state.lastEntry().position().value() >= position;
    return !hasPosition && !(state.canCampaign() && state.term() <= term);
  }

  private static boolean hasSubmitted(OriginState origin, SuffixTransaction transaction) {
    return origin.nodeId() == transaction.originNodeId()
        && origin.incarnation().value() == transaction.originIncarnation();
  }

  private static boolean isEarlierOrSameTerm(long candidateTerm, long term) {
    return candidateTerm <= term
        && Terms.getRecoveryCount(candidateTerm) == Terms.getRecoveryCount(term);
  }

  private CompletableFuture<Suffix> readSuffix(int nodeId) {
    var result = new CompletableFuture<Suffix>();
    io.send(
        getPeer(nodeId),
        InDoubtProtocol.READ_SUFFIX,
        new SuffixRequest(nodeId),
        SUFFIX_TIMEOUT,
        result::complete,
        failure ->
            result.completeExceptionally(
                new RefusedException(
                    "nodeId=%d did not list its uncommitted transactions (%s); repeat the command"
                        .formatted(nodeId, failure.getMessage()))));
    return result;
  }

  /** Completes with empty after any failure, which leaves that origin's transactions in doubt. */
  private CompletableFuture<Optional<OriginState>> askOrigin(int nodeId) {
    var result = new CompletableFuture<Optional<OriginState>>();
    io.send(
        getPeer(nodeId),
        InDoubtProtocol.ASK_ORIGIN,
        new OriginRequest(nodeId),
        ConsensusTuning.RPC,
        origin -> result.complete(Optional.of(origin).filter(_ -> origin.nodeId() == nodeId)),
        _ -> result.complete(Optional.empty()));
    return result;
  }

  private Voter getPeer(int nodeId) {
    return Voter.of(membership.findMember(nodeId).orElseThrow());
  }
}
