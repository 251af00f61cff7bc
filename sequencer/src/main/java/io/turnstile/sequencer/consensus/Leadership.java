package io.turnstile.sequencer.consensus;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.consensus.ConsensusProtocol.CampaignRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term in which this node is the ready leader: its proposals and its transfer. */
final class Leadership {
  private static final Logger logger = LoggerFactory.getLogger(Leadership.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SUCCESSOR_MAX_SILENCE = Duration.ofMillis(500);

  /** With the two stall thresholds, keeps leadership from oscillating when all nodes are slow. */
  private static final Duration MIN_TENURE = Duration.ofSeconds(5);

  private static final int SLOW_STALL_PERCENT = 40;
  private static final int HEALTHY_STALL_PERCENT = 10;

  private final VoterContext context;
  private final RaftNode node;
  private final Replication replication;
  private final long term;
  private final long startTick;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean isAccepting = true;
  private @Nullable FollowerReplicator successor;
  private long transferTick;
  private boolean isCampaignRequested;

  // Guarded by Ratis's append lock.
  private Cursor appendedCursor;
  private int nextFragmentIndex;

  Leadership(VoterContext context, Replication replication, long term, Cursor endCursor) {
    this.context = context;
    this.replication = replication;
    this.term = term;
    node = context.node();
    startTick = context.getTick();
    appendedCursor = endCursor;
  }

  static IllegalStateException createNotLeaderException() {
    return new IllegalStateException("this node is not the leader of the requested term");
  }

  long getTerm() {
    return term;
  }

  /** Returns false once the listener has been told that the term is lost. */
  boolean isAccepting() {
    return isAccepting;
  }

  /** Appends a batch of this term. Runs on the proposer's thread. */
  void propose(Batch batch) {
    List<ByteString> fragments = LogEntries.splitBatch(batch);
    for (int i = 0; i < fragments.size() && isAccepting; i++) {
      int fragmentIndex = i;
      var proposal =
          new RatisStateMachine.Proposal(
              fragments.get(i), () -> tryAdvance(batch, fragmentIndex, fragments.size()));
      var _ =
          node.submitProposal(proposal)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      context.loop().execute(() -> handleProposalFailure(failure));
                    }
                  });
    }
  }

  /** Commits an empty entry, which is therefore newer than this call. */
  CompletableFuture<EntryId> commitFence() {
    var proposal =
        new RatisStateMachine.Proposal(
            ByteString.EMPTY, () -> isAccepting && node.getTerm() == term);
    return node.submitProposal(proposal).thenApply(index -> new EntryId(term, index));
  }

  /** Completes when this node no longer leads, or at once if no voter can succeed it. */
  CompletableFuture<Void> transferLeadership(IntPredicate isEligible) {
    if (isAccepting) {
      Optional<FollowerReplicator> candidate = findSuccessor(isEligible);
      if (candidate.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      logger.info(
          "Transferring leadership of term={} to nodeId={}",
          term,
          candidate.get().getPeer().nodeId());
      successor = candidate.get();
      transferTick = context.getTick();
      stopAccepting();
      continueTransfer();
    }
    return ended;
  }

  /** Asks the successor to stand once it has the whole log. */
  void continueTransfer() {
    if (successor != null
        && !isCampaignRequested
        && successor.getMatchIndex() >= node.getLastEntry().index()) {
      isCampaignRequested = true;
      var request = new CampaignRequest(successor.getPeer().nodeId(), term);
      var _ =
          context
              .consensus()
              .call(
                  successor.getPeer(), ConsensusProtocol.CAMPAIGN, request, ConsensusTimeouts.RPC);
    }
  }

  void onTick() {
    int stallPercent = context.stallMonitor().getStallPercent();
    if (successor != null && context.hasElapsed(transferTick, TRANSFER_TIMEOUT)) {
      node.stepDown(term, "transfer timeout");
    } else if (isAccepting
        && stallPercent >= SLOW_STALL_PERCENT
        && context.hasElapsed(startTick, MIN_TENURE)) {
      // A successor helps only if it and a majority are healthy.
      if (node.getVoters().hasMajority(this::isHealthyFollower)) {
        logger.warn(
            "Leaving term={} because this node is slow: stallPercent={}", term, stallPercent);
        var _ = transferLeadership(this::isHealthyFollower);
      }
    }
  }

  boolean isHealthyFollower(int nodeId) {
    return nodeId != context.getNodeId()
        && replication.isSelfOrMatches(
            nodeId,
            replicator ->
                replicator.hasProgressedWithin(SUCCESSOR_MAX_SILENCE)
                    && replicator.getStallPercent() <= HEALTHY_STALL_PERCENT);
  }

  /** Ends the term after Ratis has left it, or has stopped. */
  void end() {
    stopAccepting();
    ended.complete(null);
  }

  private Optional<FollowerReplicator> findSuccessor(IntPredicate isEligible) {
    VoterSet voters = node.getVoters();
    return replication.getReplicators().stream()
        .filter(replicator -> voters.isEligible(replicator.getPeer().nodeId()))
        .filter(replicator -> isEligible.test(replicator.getPeer().nodeId()))
        .filter(
            replicator ->
                replicator.getMatchIndex() > 0
                    && replicator.hasProgressedWithin(SUCCESSOR_MAX_SILENCE))
        .max(Comparator.comparingLong(FollowerReplicator::getMatchIndex));
  }

  /** Runs under the append lock. After one refusal, no later fragment or batch chains. */
  private boolean tryAdvance(Batch batch, int fragmentIndex, int fragmentCount) {
    if (!isAccepting
        || node.getTerm() != term
        || fragmentIndex != nextFragmentIndex
        || !batch.getPreviousCursor().equals(appendedCursor)) {
      return false;
    }
    nextFragmentIndex = (fragmentIndex + 1) % fragmentCount;
    if (nextFragmentIndex == 0) {
      appendedCursor = batch.getEndCursor();
    }
    return true;
  }

  private void handleProposalFailure(Throwable failure) {
    if (isAccepting) {
      logger.warn(
          "Leaving term={} because a proposal failed: {}",
          term,
          Futures.unwrapFailure(failure).toString());
      stopAccepting();
      node.stepDown(term, "proposal failure");
    }
  }

  private void stopAccepting() {
    if (isAccepting) {
      isAccepting = false;
      context.consensus().listener().onLeadershipLost(term);
    }
  }
}
