package io.turnstile.consensus.core;

import io.turnstile.consensus.core.ConsensusProtocol.CampaignRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VoteKind;
import io.turnstile.consensus.core.ConsensusProtocol.VoteRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VoteResponse;
import io.turnstile.log.LogState;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands for election once the {@link LeaderMonitor} has lost the leader, and votes.
 *
 * <p>A voter durably adopts the candidate's term before it grants a pre-vote. A vote in term {@code
 * t} therefore implies that a majority had term {@code t - 1}, on which {@link RecoveryGate}
 * relies. A node votes regardless of its own configuration, which can be older than the
 * candidate's.
 */
public final class Election {
  private static final Logger logger = LoggerFactory.getLogger(Election.class);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final Duration CANDIDATE_MEMORY = Duration.ofSeconds(5);
  private static final Duration MAX_DISK_DELAY = Duration.ofSeconds(5);

  /** A response follows the voter's sync, and unlike a pre-vote, the request is not repeated. */
  private static final Duration VOTE_TIMEOUT = ConsensusTuning.RPC.plus(MAX_DISK_DELAY);

  /** Each failed election doubles the time for the next, because votes can wait for slow disks. */
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** The pre-votes or votes for this node in its current term. */
  private static final class Attempt {
    final boolean isPreVote;
    final Set<Integer> grantingNodeIds = new HashSet<>();

    Attempt(boolean isPreVote) {
      this.isPreVote = isPreVote;
    }
  }

  private final RaftNode node;

  private @Nullable Attempt attempt;
  private long nextAttemptTick;
  private int backoffExponent;

  /** The last term in which this node let another voter's pre-vote go first. */
  private long yieldedTerm = -1;

  /** When each candidate last asked this node for a vote. */
  private final Map<Integer, Long> requestTicksByNodeId = new TreeMap<>();

  Election(RaftNode node) {
    this.node = node;
  }

  /** Returns the candidates that have recently taken this node for a voter. */
  public Set<Integer> getRecentCandidateIds() {
    requestTicksByNodeId.values().removeIf(tick -> node.hasElapsed(tick, CANDIDATE_MEMORY));
    return requestTicksByNodeId.keySet();
  }

  public VoteResponse handleVote(VoteRequest request) {
    requestTicksByNodeId.put(request.candidateNodeId(), node.getTick());
    LogState state = node.checkLog();
    EntryId lastEntry = EntryId.getLast(state);
    // A leader that needs the vote of a node that takes no entries could not commit.
    boolean isEligible =
        request.term() >= node.getTerm()
            && node.findDiskProblem().isEmpty()
            && node.getGate().allowsCandidate(request.lastEntry())
            && !request.lastEntry().isBefore(lastEntry);
    boolean isGranted;
    if (request.kind() == VoteKind.VOTE) {
      boolean isNewTerm = request.term() > node.getTerm();
      node.raiseTerm(request.term());
      isGranted = isEligible && node.tryVoteFor(request.candidateNodeId());
      if (isNewTerm || isGranted) {
        waitForElection();
      }
    } else {
      LeaderMonitor monitor = node.getLeaderMonitor();
      // A node that accepts no connections hears of no rival, and would win every election.
      isGranted =
          isEligible
              && monitor.hasLostLeader()
              && !monitor.isUnreachable(request.candidateNodeId());
      monitor.sendProbe(request.candidateNodeId());
      if (isGranted) {
        node.raiseTerm(request.term());
        yieldToCandidate(request, lastEntry);
      }
    }
    return new VoteResponse(isGranted, node.getTerm());
  }

  /** Stands without a pre-vote, because a majority has the term of the leader that asks. */
  public void handleCampaign(CampaignRequest request) {
    if (canCampaign(node.checkLog()) && request.term() == node.getTerm()) {
      startVote();
    }
  }

  void recordLeaderContact() {
    backoffExponent = 0;
    nextAttemptTick = 0;
    yieldedTerm = -1;
    cancelAttempt();
  }

  void recordOwnStepDown() {
    postponeAttempt(RETRY_DELAY.multipliedBy(2));
  }

  void cancelAttempt() {
    attempt = null;
  }

  void onTick() {
    if (node.getIo().isSavingVote()) {
      // The other voters' disks are probably as slow.
      nextAttemptTick =
          Math.min(nextAttemptTick + 3, node.getTick() + ConsensusTuning.toTicks(MAX_DISK_DELAY));
    } else if (node.getLeaderMonitor().hasLostLeader()
        && node.getTick() >= nextAttemptTick
        && canCampaign(node.checkLog())) {
      startPreVote();
    }
  }

  /**
   * Avoids a split vote by letting the candidate go first, but only once in a term: a candidate
   * that cannot win must not postpone one that can. Of two that stand at once, the better one, or
   * else the one with the lower node ID, continues.
   */
  private void yieldToCandidate(VoteRequest request, EntryId lastEntry) {
    boolean hasPriority =
        attempt != null
            && request.lastEntry().equals(lastEntry)
            && node.getNodeId() < request.candidateNodeId();
    if (yieldedTerm != node.getTerm() && !hasPriority) {
      yieldedTerm = node.getTerm();
      if (attempt != null && attempt.isPreVote) {
        cancelAttempt();
      }
      postponeAttempt(RETRY_DELAY.multipliedBy(2));
    }
  }

  private boolean canCampaign(LogState state) {
    return node.getLeader().isEmpty()
        && Quorums.contains(state.voters(), node.getNodeId())
        && node.getGate().allowsCandidate(EntryId.getLast(state))
        && node.findDiskProblem().isEmpty();
  }

  /** Continues an earlier pre-vote of this term, whose responses can take longer than a retry. */
  private void startPreVote() {
    // At first, the other voters' timeouts are about to expire, so it asks at every tick.
    if (!node.getLeaderMonitor().hasContactWithin(node.getTuning().election().plus(RETRY_DELAY))) {
      postponeAttempt(RETRY_DELAY);
    }
    requestVotes(
        attempt != null && attempt.isPreVote ? attempt : new Attempt(true), VoteKind.PRE_VOTE);
  }

  private void startVote() {
    node.raiseTerm(node.getTerm() + 1);
    logger.info("Standing for election in term={}", node.getTerm());
    var _ = node.tryVoteFor(node.getNodeId());
    waitForElection();
    requestVotes(new Attempt(false), VoteKind.VOTE);
  }

  private void requestVotes(Attempt current, VoteKind kind) {
    attempt = current;
    Runnable sendRequests =
        () -> {
          LogState state = node.checkLog();
          for (Voter voter : state.voters()) {
            if (current.equals(attempt) && voter.nodeId() != node.getNodeId()) {
              sendVoteRequest(current, voter, kind, EntryId.getLast(state));
            }
          }
          recordGrant(current, node.getNodeId());
        };
    node.getIo().saveVote(node.getVote(), sendRequests, _ -> {});
  }

  private void sendVoteRequest(Attempt current, Voter voter, VoteKind kind, EntryId lastEntry) {
    node.getIo()
        .send(
            voter,
            ConsensusProtocol.VOTE,
            new VoteRequest(voter.nodeId(), node.getNodeId(), kind, node.getTerm(), lastEntry),
            kind == VoteKind.VOTE ? VOTE_TIMEOUT : ConsensusTuning.RPC,
            response -> {
              if (response.isGranted()) {
                recordGrant(current, voter.nodeId());
              } else {
                node.raiseTerm(response.term());
                recordRefusal(current);
              }
            },
            _ -> {});
  }

  private void recordGrant(Attempt current, int nodeId) {
    LogState state = node.checkLog();
    current.grantingNodeIds.add(nodeId);
    if (current.equals(attempt)
        && Quorums.hasMajority(state.voters(), current.grantingNodeIds::contains)
        && canCampaign(state)) {
      if (current.isPreVote) {
        startVote();
      } else {
        node.becomeLeader(state);
      }
    }
  }

  /** The first vote is probably split, and the other responses are about to arrive. */
  private void recordRefusal(Attempt current) {
    if (current.equals(attempt) && !current.isPreVote && backoffExponent == 1) {
      nextAttemptTick = Math.min(nextAttemptTick, node.getTick() + 2);
    }
  }

  private void waitForElection() {
    postponeAttempt(RETRY_DELAY.multipliedBy(2L << backoffExponent));
    backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
  }

  /** Adds a random delay, so that two voters rarely stand in the same term. */
  private void postponeAttempt(Duration delay) {
    long jitterTicks =
        node.getIo().getRandomLong(ConsensusTuning.toTicks(RETRY_DELAY) << backoffExponent);
    nextAttemptTick =
        Math.max(nextAttemptTick, node.getTick() + ConsensusTuning.toTicks(delay) + jitterTicks);
  }
}
