package io.turnstile.consensus.core;

import io.turnstile.consensus.Consensus;
import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.AppendResponse;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.LogReport;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's Raft state: its term, vote, recovery gate and role. Every node has one, voter or not.
 * {@link Follower}, {@link Election} and {@link Leader} implement the roles.
 *
 * <p>One thread owns the whole core. Its caller must hold back each response until {@link #getVote}
 * is on disk. Other threads may append committed batches to the log, or reset it; {@link #checkLog}
 * accounts for that.
 */
public final class RaftNode {
  private static final Logger logger = LoggerFactory.getLogger(RaftNode.class);

  private final int nodeId;
  private final ConsensusLog log;
  private final RaftIo io;
  private final ConsensusTuning tuning;
  private final Consensus.Listener listener;
  private final Follower follower = new Follower(this);
  private final Election election = new Election(this);
  private final DiskMonitor diskMonitor = new DiskMonitor(this);
  private final FollowerSilences followerSilences = new FollowerSilences(this);
  private final LeaderMonitor leaderMonitor;
  private final MarkRecorder markRecorder;
  private final Optional<VoterMark> markAtStart;
  private final StopTokens stopTokens = new StopTokens();
  private volatile Vote vote;
  private RecoveryGate gate = new RecoveryGate();
  private volatile @Nullable Leader leader;
  private long tick;
  private int logResetCount;

  /** Whether a gate of this process has been open, so that the mark at its start is outdated. */
  private boolean hasGateOpened;

  /** Whether the mark has a {@link VoterMark.Stop}, after which the node promises nothing. */
  private boolean isStopped;

  /** The last argument of {@link #commitAcknowledged}, until the log has reached it. */
  private @Nullable EntryId acknowledgedEntry;

  /** The gate at the last tick at which it was open. Only a reset of the log closes it. */
  private volatile @Nullable OpenGate openGate;

  private record OpenGate(int logResetCount, EntryId floor) {}

  /** Starts as a follower behind a closed gate, with the latest stored {@code vote}. Blocks. */
  public RaftNode(
      int nodeId,
      Vote vote,
      VoterMarkStore markStore,
      ConsensusLog log,
      RaftIo io,
      ConsensusTuning tuning,
      Consensus.Listener listener) {
    this.nodeId = nodeId;
    this.vote = vote;
    markRecorder = new MarkRecorder(markStore, markStore.readExactMark());
    markAtStart = markStore.readLowerBound();
    this.log = log;
    this.io = io;
    this.tuning = tuning;
    this.listener = listener;
    leaderMonitor = new LeaderMonitor(this);
    logResetCount = log.getState().resetCount();
  }

  public int getNodeId() {
    return nodeId;
  }

  public ConsensusLog getLog() {
    return log;
  }

  public RaftIo getIo() {
    return io;
  }

  public ConsensusTuning getTuning() {
    return tuning;
  }

  public Vote getVote() {
    return vote;
  }

  public long getTerm() {
    return vote.term();
  }

  /** Returns the present gate. A reset of the log replaces it with a closed one. */
  public RecoveryGate getGate() {
    return gate;
  }

  public boolean hasGateOpened() {
    return hasGateOpened || !gate.isClosed();
  }

  /** Returns whether this node is known to remember every term and entry that it has promised. */
  public boolean isCurrent() {
    return isCurrent(EntryId.getLast(checkLog()));
  }

  /** Returns the mark that the start has found, exact or not. */
  public Optional<VoterMark> findMarkAtStart() {
    return markAtStart;
  }

  public StopTokens getStopTokens() {
    return stopTokens;
  }

  public Election getElection() {
    return election;
  }

  public LeaderMonitor getLeaderMonitor() {
    return leaderMonitor;
  }

  public DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  public Optional<Leader> getLeader() {
    return Optional.ofNullable(leader);
  }

  public long getTick() {
    return tick;
  }

  public boolean hasElapsed(long startTick, Duration duration) {
    return tick - startTick >= ConsensusTuning.toTicks(duration);
  }

  /** Returns whether this node's own log lists it as a voter. */
  public boolean isVoter() {
    return Quorums.contains(log.getState().voters(), nodeId);
  }

  /** Returns why this node takes no entries and does not lead. */
  public Optional<String> findDiskProblem() {
    if (isStopped) {
      return Optional.of("shutting down");
    }
    if (io.getPauseGuard().isSuspended()) {
      return Optional.of("checking after a pause that --advertise still leads to this process");
    }
    return diskMonitor.findProblem();
  }

  /** Advances all timers by {@link ConsensusTuning#TICK}. */
  public void onTick() {
    tick++;
    io.getPauseGuard().onTick();
    LogState state = checkLog();
    gate.findFloor().ifPresent(floor -> openGate = new OpenGate(logResetCount, floor));
    diskMonitor.onTick(state);
    follower.sendAcknowledgments();
    if (leader != null) {
      leader.onTick();
    }
    leaderMonitor.onTick();
    election.onTick();
  }

  public void onLogFlushed() {
    var _ = checkLog();
    follower.sendAcknowledgments();
    if (leader != null) {
      leader.onLogFlushed();
    }
  }

  /** Calls {@code respond} once, for a request with batches only when they are on disk. */
  public void handleAppend(AppendRequest request, Consumer<AppendResponse> respond) {
    var _ = checkLog();
    if (request.term() < getTerm()) {
      respond.accept(new AppendResponse.StaleTerm(getTerm()));
      return;
    }
    raiseTerm(request.term());
    if (leader != null) {
      throw new IllegalStateException(
          "nodeId=%d and nodeId=%d both lead term=%d"
              .formatted(nodeId, request.leaderNodeId(), request.term()));
    }
    recordLeaderContact(
        request.leaderNodeId(), request.quorumSilenceTicks(), request.isLeaderNew());
    follower.handleAppend(request, respond);
    if (acknowledgedEntry != null) {
      commitAcknowledged(acknowledgedEntry);
    }
  }

  /**
   * Commits what a majority has acknowledged in {@code entry}'s term, before its leader says so. A
   * log that ends in that term is a prefix of that leader's.
   */
  public void commitAcknowledged(EntryId entry) {
    LogState state = checkLog();
    acknowledgedEntry = EntryId.getLast(state).isBefore(entry) ? entry : null;
    if (leader == null && state.lastTerm() == entry.term()) {
      log.commit(LogPosition.min(entry.position(), state.last().position()));
    }
  }

  /**
   * Returns the current term, unless a restored disk may have made the node forget a later one. Any
   * thread may call it. The position comes from the log, because readers can see a commit there
   * before the sequencer hears of it.
   */
  public TermResponse reportTerm() {
    // The order of these reads matters: each later value is at least as new as the earlier ones.
    OpenGate trustedGate = openGate;
    Optional<Leader> acceptingLeader = getLeader().filter(Leader::isAccepting);
    LogState state = log.getState();
    long term = Math.max(getTerm(), state.lastTerm());
    if (trustedGate == null
        || state.resetCount() != trustedGate.logResetCount()
        || io.getPauseGuard().isSuspended()) {
      return TermResponse.UNKNOWN;
    }
    List<Integer> voterNodeIds = Quorums.getNodeIds(state.committedVoters());
    boolean canReportLog =
        !EntryId.getSynced(state).isBefore(trustedGate.floor())
            && state.syncedTerm() == term
            && state.voters().equals(state.committedVoters());
    return new TermResponse(
        Optional.of(term),
        acceptingLeader
            .filter(current -> current.getTerm() == term)
            .map(
                current ->
                    new LeaderReport(
                        state.committed().position().value(),
                        current.getEarlyPosition(),
                        voterNodeIds)),
        canReportLog
            ? Optional.of(
                new LogReport(
                    // The committed voters can stem from batches that this node has not synced.
                    Math.max(state.syncedPosition().value(), state.committed().position().value()),
                    voterNodeIds))
            : Optional.empty());
  }

  /** Returns the state after a raise to {@code minimumTerm}, or empty if there is no log. */
  public Optional<RaftState> handlePoll(long minimumTerm) {
    raiseTerm(minimumTerm);
    LogState state = checkLog();
    EntryId lastEntry = EntryId.getLast(state);
    return state.hasLog()
        ? Optional.of(
            new RaftState(
                getTerm(),
                lastEntry,
                log.getBounds().map(ChangeLog.Bounds::start).orElse(state.committed()).position(),
                state.committed().position(),
                state.voters(),
                findPreviousVoters(state),
                leader != null && (leader.isStalled() || !leader.isMajoritySilent()),
                leader != null && leader.isStalled(),
                gate.allowsCandidate(lastEntry) && findDiskProblem().isEmpty(),
                isCurrent(lastEntry),
                markAtStart
                    .map(VoterMark::syncedEntry)
                    .filter(entry -> lastEntry.isBefore(entry) && !gate.isCurrent(lastEntry)),
                leader == null && !leaderMonitor.hasLostLeader()))
        : Optional.empty();
  }

  /**
   * Raft's InstallSnapshot. Runs {@code replaceLog}, unless the log no longer ends at {@code
   * expectedEnd}, and returns whether it did. The new log ends at a committed entry that the old
   * one lacks, and the shards have applied it. So each discarded entry precedes that one or can
   * never commit, and the term, the vote and the gate stay as they are. Blocks, so that the node
   * answers no request while it has no log.
   */
  public boolean installLog(Cursor expectedEnd, Runnable replaceLog) {
    if (!checkLog().last().equals(expectedEnd)) {
      return false;
    }
    stepDown("the change log is being replaced");
    election.cancelAttempt();
    follower.refusePendingAppends(new AppendResponse.Unavailable());
    replaceLog.run();
    logResetCount = log.getState().resetCount();
    return true;
  }

  /**
   * Appends consecutive batches of another node's log, if that ends at a later entry than this one.
   * A batch that conflicts with such a log is not committed. Returns whether all were appended.
   */
  public boolean appendFetched(EntryId sourceLastEntry, List<Batch> batches) {
    if (!leaderMonitor.hasLostLeader()
        || findDiskProblem().isPresent()
        || !EntryId.getLast(checkLog()).isBefore(sourceLastEntry)) {
      return false;
    }
    follower.refusePendingAppends(new AppendResponse.Unavailable());
    election.cancelAttempt();
    boolean isAppended = batches.stream().allMatch(log::appendUncommitted);
    io.flushLog();
    return isAppended;
  }

  /** Moves to {@code term} as a follower, if it is later than the current one. */
  public void raiseTerm(long term) {
    if (term > getTerm()) {
      setVote(new Vote(term, 0));
      stepDown("term=" + term + " has begun");
      follower.refusePendingAppends(new AppendResponse.StaleTerm(term));
      election.cancelAttempt();
    }
  }

  /**
   * Returns the state of the log, after accounting for changes from other threads: the tail can
   * bring batches of a later term, and a reset forgets acknowledged entries. The mark covers the
   * result's synced position.
   */
  public LogState checkLog() {
    LogState state = log.getState();
    if (state.resetCount() != logResetCount) {
      logResetCount = state.resetCount();
      hasGateOpened = hasGateOpened();
      gate = new RecoveryGate();
      stepDown("the change log was reset");
      election.cancelAttempt();
    }
    if (leader != null && io.getPauseGuard().isSuspended()) {
      stepDown("the process was paused");
    }
    raiseTerm(state.lastTerm());
    updateMark(state);
    return state;
  }

  /**
   * Ends this node's votes and acknowledgments for good, and returns its final mark. Returns empty,
   * and changes nothing, behind a closed gate.
   */
  public Optional<VoterMark> stopVoting(VoterMark.Stop stop) {
    EntryId syncedEntry = EntryId.getSynced(checkLog());
    Optional<VoterMark> finalMark =
        gate.findFloor().map(floor -> new VoterMark(vote, floor, syncedEntry, Optional.of(stop)));
    if (finalMark.isPresent()) {
      isStopped = true;
      stepDown("the node is shutting down");
      markRecorder.recordMark(finalMark.get());
    }
    return finalMark;
  }

  /** Returns how far this node may acknowledge its log: what is on disk, and in the mark. */
  LogPosition markSyncedPosition() {
    LogState state = log.getState();
    updateMark(state);
    return state.syncedPosition();
  }

  /** A change to one voter needs none: it is a forced recovery, or both of two voters commit. */
  List<Voter> findPreviousVoters(LogState state) {
    List<Voter> previous = List.of();
    if (state.voters().size() > 1
        && log.readCachedWithSuffix(state.committed(), Integer.MAX_VALUE).orElse(null)
            instanceof ChangeLog.ReadResult.Batches(List<Batch> suffix)) {
      List<Voter> current = state.committedVoters();
      long previousTerm = 0;
      for (Batch batch : suffix) {
        List<Voter> next = batch.findLastVoters().orElse(null);
        if (next != null && !next.equals(current)) {
          previous = current;
          current = next;
        } else if (next != null && batch.getTerm() == previousTerm) {
          // Except in a term's first batch, a leader repeats only voters that are committed.
          previous = List.of();
        }
        previousTerm = batch.getTerm();
      }
    }
    return previous;
  }

  FollowerSilences getFollowerSilences() {
    return followerSilences;
  }

  Consensus.Listener getListener() {
    return listener;
  }

  /** Returns whether the vote of this term was still free, or already went to that candidate. */
  boolean tryVoteFor(int candidateNodeId) {
    if (vote.candidateNodeId() == 0) {
      setVote(new Vote(getTerm(), candidateNodeId));
    }
    return vote.candidateNodeId() == candidateNodeId;
  }

  void becomeLeader(LogState state) {
    logger.info("Elected in term={} by voters={}", getTerm(), Quorums.getNodeIds(state.voters()));
    int predecessorNodeId = follower.findProposerOf(state.last());
    var elected = new Leader(this, state, predecessorNodeId);
    // A term's first batch changes no voters, so the predecessor also counts after a re-election.
    follower.recordProposal(elected.getFirstBatchEnd(), predecessorNodeId);
    leader = elected;
    recordLeaderContact(nodeId, 0, /* isLeaderNew= */ true);
    elected.start();
  }

  void stepDown(String reason) {
    Leader previous = leader;
    if (previous != null) {
      logger.info("No longer the leader of term={}: {}", previous.getTerm(), reason);
      leader = null;
      leaderMonitor.recordOwnStepDown();
      election.recordOwnStepDown();
      previous.close();
    }
  }

  /** During a pause, another process can have made promises under this node's ID. */
  private boolean isCurrent(EntryId lastEntry) {
    return gate.isCurrent(lastEntry) && !isStopped && !io.getPauseGuard().isSuspended();
  }

  private void setVote(Vote next) {
    vote = next;
    markRecorder.recordVote(next);
  }

  /** Behind a closed gate, the log is no evidence of what the node has acknowledged. */
  private void updateMark(LogState state) {
    EntryId floor = gate.findFloor().orElse(null);
    if (floor != null && !isStopped && state.resetCount() == logResetCount) {
      markRecorder.recordMark(
          new VoterMark(vote, floor, EntryId.getSynced(state), Optional.empty()));
    }
  }

  private void recordLeaderContact(int leaderNodeId, long quorumSilenceTicks, boolean isLeaderNew) {
    leaderMonitor.recordContact(leaderNodeId, quorumSilenceTicks, isLeaderNew);
    if (!leaderMonitor.hasLostLeader()) {
      election.recordLeaderContact();
    }
  }
}
