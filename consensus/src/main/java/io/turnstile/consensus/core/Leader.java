package io.turnstile.consensus.core;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.LogState;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term that this node leads. It first commits an entry of its own, and with it the earlier
 * terms; only then does the sequencer learn of the term. From there on the sequencer assigns all
 * positions, so the leader hands it the records that consensus needs.
 */
public final class Leader {
  private static final Logger logger = LoggerFactory.getLogger(Leader.class);
  private static final Duration SUCCESSOR_MAX_SILENCE = Duration.ofMillis(500);

  private enum State {
    /** The term's first entry is not yet committed. */
    STARTING,
    ACCEPTING,
    /** The sequencer has stopped, and the successor receives the rest of the log. */
    TRANSFERRING,
    CLOSED
  }

  /** Completes when a counter that never decreases has reached {@code threshold}. */
  private record Waiter<T extends @Nullable Object>(long threshold, CompletableFuture<T> result) {}

  private final RaftNode node;
  private final long term;
  private final Batch firstBatch;
  private final ReplicatorSet replicators;
  private final QuorumSilence quorumSilence;
  private final Deque<Batch> proposals = new ArrayDeque<>();
  private final Deque<Waiter<Void>> confirmations = new ArrayDeque<>();
  private final Deque<Waiter<EntryId>> fences = new ArrayDeque<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile State state = State.STARTING;
  private Cursor last;
  private LogPosition commitPosition;
  private volatile long earlyPosition;
  private long lastProgressTick;

  /** The last tick with a commit, or with nothing to commit. */
  private long lastCommitTick;

  private long confirmationRound;
  private boolean isCommitUpdateDeferred;
  private boolean hasProposalFailed;

  /** The configuration in effect: that of the log's last voter change, committed or not. */
  private List<Voter> voters;

  /**
   * The voters before a change that may be uncommitted, or none. A commit needs their majority too,
   * so that a recovery gate that polls them learns of the change.
   */
  private List<Voter> previousVoters;

  /** An earlier leader that has the uncommitted change on disk, and so need not answer; or 0. */
  private int changeHolderNodeId;

  /** Since when commits have waited for this node's present fsync alone. */
  private long diskWaitStartTick = Long.MAX_VALUE;

  /** The end of what a majority of {@code voters} has in this term. No later leader can lack it. */
  private long replicatedPosition;

  /** The voters of the last record handed to the sequencer, which it may not have proposed yet. */
  private List<Voter> requestedVoters;

  private List<Voter> committedVoters = List.of();
  private Runnable changeListener = () -> {};
  private int learnerNodeId;

  /** Present exactly in {@link State#TRANSFERRING}. */
  private @Nullable LeadershipTransfer transfer;

  /**
   * {@code predecessorNodeId} has proposed the log's last batch and sent it to this node, or is 0.
   * The first batches of this node's own terms do not count as last.
   */
  Leader(RaftNode node, LogState logState, int predecessorNodeId) {
    this.node = node;
    replicators = new ReplicatorSet(node, this);
    quorumSilence = new QuorumSilence(replicators);
    term = node.getTerm();
    lastProgressTick = node.getTick();
    lastCommitTick = node.getTick();
    last = logState.last();
    commitPosition = logState.committed().position();
    voters = logState.voters();
    previousVoters = node.findPreviousVoters(logState);
    // Without these two, no leader can have been elected that replaced the predecessor's log.
    if (!previousVoters.isEmpty()
        && !Quorums.hasMajority(
            previousVoters, id -> id != predecessorNodeId && id != node.getNodeId())) {
      changeHolderNodeId = predecessorNodeId;
    }
    requestedVoters = voters;
    firstBatch = Batch.create(term, last, List.of(new LogRecord.VoterChange(voters)));
  }

  public long getTerm() {
    return term;
  }

  /** Returns whether the sequencer runs, and has not been told that the term is lost. */
  public boolean isAccepting() {
    return state == State.ACCEPTING;
  }

  /**
   * Returns whether a majority answers, but has long taken no part of the uncommitted batches. Its
   * logs can end before this one starts, and a voter copies the data only after its demotion.
   */
  public boolean isStalled() {
    return node.hasElapsed(lastProgressTick, node.getTuning().voterReplacement());
  }

  /** Returns whether the log has had uncommitted batches, and no commit, for {@code duration}. */
  public boolean hasAwaitedCommitFor(Duration duration) {
    return node.hasElapsed(lastCommitTick, duration);
  }

  public List<Voter> getCommittedVoters() {
    return committedVoters;
  }

  /** Returns whether the node votes, may vote after a change in progress, or is the learner. */
  public boolean isVoterOrLearner(int nodeId) {
    return nodeId == learnerNodeId
        || Quorums.contains(committedVoters, nodeId)
        || Quorums.contains(requestedVoters, nodeId);
  }

  /** Returns whether the node is this one, or has recently synced more of the log or all of it. */
  public boolean hasProgressedWithin(int nodeId, Duration duration) {
    return replicators.isLeaderOrMatches(nodeId, other -> other.hasProgressedWithin(duration));
  }

  /** Negates {@link #hasProgressedWithin}, but also counts this node's recent earlier terms. */
  public boolean hasBeenSilentFor(int nodeId, Duration duration) {
    return !replicators.isLeaderOrMatches(
        nodeId, other -> other.getSilenceTicks() < ConsensusTuning.toTicks(duration));
  }

  /** Returns whether the node is this one, or has acknowledged an entry of this term. */
  public boolean hasAcknowledged(int nodeId) {
    long firstPosition = firstBatch.getEndCursor().position().value();
    return replicators.isLeaderOrMatches(
        nodeId, other -> other.getMatchPosition() >= firstPosition);
  }

  public void recordProbe(int followerNodeId) {
    FollowerReplicator replicator = replicators.findReplicator(followerNodeId);
    if (replicator != null) {
      replicator.recordProbe();
    }
  }

  /** See {@link Consensus#propose}. */
  public void propose(Batch batch) {
    if (isAccepting() && batch.getTerm() == term) {
      proposals.add(batch);
      appendBatch(batch);
    }
  }

  /** See {@link Consensus#confirmLeadership}. */
  public CompletableFuture<Void> confirmLeadership() {
    if (!isAccepting()) {
      return CompletableFuture.failedFuture(new Consensus.NotLeaderException());
    }
    var result = new CompletableFuture<Void>();
    confirmations.add(new Waiter<>(++confirmationRound, result));
    replicators.sendRequests(false);
    if (voters.size() == 1) {
      node.getIo().defer(this::advance);
    }
    return result;
  }

  /** Sends a request to each follower, and returns the round for {@link #hasConfirmedRound}. */
  public long startConfirmationRound() {
    long round = ++confirmationRound;
    replicators.sendRequests(false);
    return round;
  }

  /** Returns whether the node is this one, or has answered a request of {@code round} or later. */
  public boolean hasConfirmedRound(int nodeId, long round) {
    return replicators.isLeaderOrMatches(nodeId, other -> other.getConfirmedRound() >= round);
  }

  /** Completes with a committed entry that is newer than this call. */
  public CompletableFuture<EntryId> commitFence() {
    if (!isAccepting()) {
      return CompletableFuture.failedFuture(new Consensus.NotLeaderException());
    }
    var result = new CompletableFuture<EntryId>();
    fences.add(new Waiter<>(last.position().value() + 1, result));
    // Otherwise the change in progress, or its confirmation, is such an entry.
    if (canChangeVoters()) {
      appendVoterRecord();
    }
    return result;
  }

  /** Sends committed batches to a node that is not a voter, instead of any earlier learner. */
  public void startLearner(Voter learner) {
    learnerNodeId = learner.nodeId();
    replicators.startReplicator(learner);
  }

  /** Returns 0 if there is none. */
  public int getLearnerNodeId() {
    return learnerNodeId;
  }

  public void stopLearner() {
    learnerNodeId = 0;
  }

  /** Returns whether the learner has the log as far as it was committed a round trip ago. */
  public boolean isLearnerCaughtUp() {
    return learnerNodeId != 0
        && Objects.requireNonNull(replicators.findReplicator(learnerNodeId)).isCaughtUp();
  }

  /** A change needs a committed entry of this term, and no other change in progress. */
  public boolean canChangeVoters() {
    return isAccepting() && requestedVoters.equals(committedVoters);
  }

  /** Adds or removes one voter, other than this node. Requires {@link #canChangeVoters}. */
  public void changeVoters(List<Voter> newVoters) {
    checkSingleChange(newVoters);
    requestedVoters = newVoters.stream().sorted(Comparator.comparingInt(Voter::nodeId)).toList();
    appendVoterRecord();
  }

  /**
   * Sets what runs when a change of voters has committed, before the sequencer is told. A change
   * that {@code listener} starts thus commits no later than the view with the completed one.
   */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Returns whether the node is another voter that keeps up with the log. */
  public boolean canSucceed(int nodeId) {
    return nodeId != node.getNodeId()
        && Quorums.contains(voters, nodeId)
        && Quorums.contains(requestedVoters, nodeId)
        && hasAcknowledged(nodeId)
        && hasProgressedWithin(nodeId, SUCCESSOR_MAX_SILENCE);
  }

  /** Completes when this node no longer leads, or at once if no eligible voter can succeed it. */
  public CompletableFuture<Void> transferLeadership(IntPredicate isEligible) {
    if (state == State.STARTING || state == State.ACCEPTING) {
      Optional<FollowerReplicator> candidate =
          replicators.findMostAdvanced(nodeId -> canSucceed(nodeId) && isEligible.test(nodeId));
      if (candidate.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      int nodeId = candidate.get().getNodeId();
      logger.info("Transferring leadership of term={} to nodeId={}", term, nodeId);
      transfer = new LeadershipTransfer(node, term, candidate.get());
      transitionTo(State.TRANSFERRING);
      continueTransfer();
    }
    return closed;
  }

  void start() {
    updateReplicators();
    appendBatch(firstBatch);
  }

  Cursor getFirstBatchEnd() {
    return firstBatch.getEndCursor();
  }

  Cursor getLast() {
    return last;
  }

  LogPosition getCommitPosition() {
    return commitPosition;
  }

  boolean isMajoritySilent() {
    return quorumSilence.isMajoritySilent();
  }

  long getQuorumSilenceTicks() {
    return quorumSilence.getSilenceTicks();
  }

  long getConfirmationRound() {
    return confirmationRound;
  }

  boolean isVoter(int nodeId) {
    return Quorums.contains(voters, nodeId);
  }

  /**
   * Returns the end of what the node may receive. One that cannot stand gets only batches that
   * every later leader has.
   */
  LogPosition getSendLimit(int nodeId) {
    if (isVoter(nodeId)) {
      // A successor counts this node as a holder of any uncommitted change that it has sent.
      LogPosition end = previousVoters.isEmpty() ? last.position() : node.markSyncedPosition();
      return quorumSilence.limitSendPosition(end);
    }
    LogPosition committed = node.getLog().getState().committed().position();
    return Quorums.contains(previousVoters, nodeId) && replicatedPosition > committed.value()
        ? new LogPosition(replicatedPosition)
        : committed;
  }

  /** Returns whether {@code replicator} may still send and process responses. */
  boolean isCurrent(FollowerReplicator replicator) {
    return state != State.CLOSED
        && replicator.equals(replicators.findReplicator(replicator.getNodeId()));
  }

  void onTick() {
    quorumSilence.onTick(node.getTick(), voters, last.position());
    if (commitPosition.equals(last.position())) {
      lastCommitTick = node.getTick();
    }
    Duration maxSilence = node.getTuning().election().multipliedBy(2);
    long responseTick =
        replicators.getMajorityValue(
            voters, node.getTick(), FollowerReplicator::getLastResponseTick);
    IntPredicate hasProgressed = nodeId -> hasProgressedWithin(nodeId, maxSilence);
    if (!isMajoritySilent()
        && Quorums.hasMajority(voters, hasProgressed)
        && (previousVoters.isEmpty() || Quorums.hasMajority(previousVoters, hasProgressed))) {
      lastProgressTick = node.getTick();
    }
    Optional<String> diskProblem = node.findDiskProblem();
    if (diskProblem.isPresent() || node.hasElapsed(diskWaitStartTick, maxSilence)) {
      var _ = transferLeadership(_ -> true);
    }
    if (node.hasElapsed(responseTick, maxSilence)) {
      node.stepDown("no majority has answered for " + maxSilence.toMillis() + " ms");
    } else if (transfer != null && transfer.hasTimedOut()) {
      node.stepDown("the transfer has timed out");
    } else if (state != State.TRANSFERRING && diskProblem.isPresent()) {
      node.stepDown(diskProblem.get());
    } else {
      updateReplicators();
      advance();
      replicators.sendRequests(true);
    }
  }

  /** See {@link ConsensusProtocol.LeaderReport#earlyPosition}. Any thread may call it. */
  long getEarlyPosition() {
    return earlyPosition;
  }

  void onLogFlushed() {
    diskWaitStartTick = Long.MAX_VALUE;
    LogPosition synced = node.markSyncedPosition();
    // This ends the term if the log is no longer this leader's.
    advance();
    if (isAccepting() && node.getListener().onSynced(synced)) {
      earlyPosition = synced.value();
    }
    if (!previousVoters.isEmpty()) {
      replicators.sendRequests(false);
    }
  }

  /** Commits and confirms what the followers' responses and this node's disk now allow. */
  void advance() {
    LogState logState = node.checkLog();
    if (state == State.CLOSED) {
      return;
    }
    if (hasProposalFailed || !logState.last().equals(last)) {
      // In the second case, the tail has brought batches that a later leader committed.
      node.stepDown("a proposal does not continue the log at cursor=" + logState.last());
      return;
    }
    long synced = logState.syncedPosition().value();
    long position =
        replicators.getMajorityValue(voters, synced, FollowerReplicator::getMatchPosition);
    if (!previousVoters.isEmpty()) {
      if (canCommit(position) && position > replicatedPosition) {
        replicatedPosition = position;
        node.getIo().defer(() -> replicators.sendRequests(false));
      }
      position =
          Math.min(
              position,
              replicators.getMajorityValue(
                  previousVoters,
                  synced,
                  other ->
                      other.getNodeId() == changeHolderNodeId
                          ? Long.MAX_VALUE
                          : other.getMatchPosition()));
    }
    if (position > synced && node.getLog().isBacklogged()) {
      diskWaitStartTick = Math.min(diskWaitStartTick, node.getTick());
      // This holds the sequencer back, so that the unwritten batches fit in memory.
      position = Math.min(position, synced);
    }
    if (position > commitPosition.value() && canCommit(position)) {
      commitThrough(new LogPosition(position));
    }
    if (!confirmations.isEmpty()) {
      long round =
          replicators.getMajorityValue(
              voters, confirmationRound, FollowerReplicator::getConfirmedRound);
      while (!confirmations.isEmpty() && confirmations.getFirst().threshold() <= round) {
        confirmations.removeFirst().result().complete(null);
      }
    }
    continueTransfer();
  }

  /** Ends the term, after the node has left it. */
  void close() {
    transfer = null;
    node.getFollowerSilences().recordTermEnd(replicators.getSilenceTicksByNodeId());
    transitionTo(State.CLOSED);
    closed.complete(null);
  }

  /** An earlier term's entry on a majority can still be replaced, until one of this term is. */
  private boolean canCommit(long position) {
    return position >= firstBatch.getEndCursor().position().value();
  }

  /** The majorities of two configurations intersect only if these differ by one voter. */
  private void checkSingleChange(List<Voter> newVoters) {
    if (!canChangeVoters()
        || Math.abs(newVoters.size() - voters.size()) != 1
        || !(newVoters.containsAll(voters) || voters.containsAll(newVoters))
        || !Quorums.contains(newVoters, node.getNodeId())) {
      throw new IllegalStateException(
          "cannot change voters=%s to newVoters=%s with committedVoters=%s in state=%s"
              .formatted(voters, newVoters, committedVoters, state));
    }
  }

  /** Requires that all earlier changes are committed, which a log with this record thus proves. */
  private void appendVoterRecord() {
    node.getListener().appendRecord(new LogRecord.VoterChange(requestedVoters));
  }

  private void appendBatch(Batch batch) {
    if (hasProposalFailed
        || !batch.getPreviousCursor().equals(last)
        || !node.getLog().appendUncommitted(batch)) {
      hasProposalFailed = true;
      node.getIo().defer(this::advance);
      return;
    }
    last = batch.getEndCursor();
    Optional<List<Voter>> newVoters = batch.findLastVoters();
    if (newVoters.isPresent() && !newVoters.get().equals(voters)) {
      previousVoters = node.findPreviousVoters(node.getLog().getState());
      voters = newVoters.get();
      updateReplicators();
    }
    node.getIo().flushLog();
    replicators.sendRequests(false);
  }

  private void commitThrough(LogPosition position) {
    commitPosition = position;
    lastCommitTick = node.getTick();
    node.getLog().commit(position);
    Consensus.Listener listener = node.getListener();
    if (state == State.STARTING) {
      transitionTo(State.ACCEPTING);
    }
    while (isAccepting()
        && !proposals.isEmpty()
        && !proposals.getFirst().getEndCursor().position().isAfter(position)) {
      listener.onCommitted(proposals.removeFirst());
    }
    List<Voter> newVoters = node.getLog().getState().committedVoters();
    if (newVoters.equals(voters)) {
      previousVoters = List.of();
      changeHolderNodeId = 0;
    }
    if (isAccepting() && !newVoters.equals(committedVoters)) {
      committedVoters = newVoters;
      node.getStopTokens().revokeAllTokens();
      // A node's commit position can be lost in a crash, but this confirmation cannot.
      appendVoterRecord();
      changeListener.run();
      listener.onVotersChanged(Quorums.getNodeIds(newVoters));
    }
    while (!fences.isEmpty() && fences.getFirst().threshold() <= position.value()) {
      // The fence opens a gate, after which the mark of that voter's clean stop is outdated.
      node.getStopTokens().revokeAllTokens();
      fences.removeFirst().result().complete(new EntryId(term, position));
    }
    if (!isCommitUpdateDeferred) {
      isCommitUpdateDeferred = true;
      node.getIo().defer(this::sendCommitUpdate);
    }
  }

  /** If the expected proposal does not follow, the next tick sends the commit position. */
  private void sendCommitUpdate() {
    isCommitUpdateDeferred = false;
    replicators.sendRequests(!isAccepting() || !node.getListener().isProposalScheduled());
  }

  private void updateReplicators() {
    replicators.startMissingReplicators(voters);
    replicators.startMissingReplicators(previousVoters);
    replicators.removeUnneededReplicators(
        nodeId ->
            isVoter(nodeId)
                || isVoterOrLearner(nodeId)
                || Quorums.contains(previousVoters, nodeId));
  }

  private void continueTransfer() {
    if (transfer != null) {
      transfer.requestCampaignIfCaughtUp(last.position());
    }
  }

  /** Tells the sequencer when {@link State#ACCEPTING} begins and ends. */
  private void transitionTo(State next) {
    boolean wasAccepting = isAccepting();
    state = next;
    if (isAccepting()) {
      node.getListener().onLeadershipAcquired(term, last);
    } else if (wasAccepting) {
      node.getListener().onLeadershipLost(term);
      proposals.clear();
      failWaiters(confirmations);
      failWaiters(fences);
    }
  }

  private static <T extends @Nullable Object> void failWaiters(Deque<Waiter<T>> waiters) {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().result().completeExceptionally(new Consensus.NotLeaderException());
    }
  }
}
