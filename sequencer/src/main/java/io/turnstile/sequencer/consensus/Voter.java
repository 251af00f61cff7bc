package io.turnstile.sequencer.consensus;

import io.turnstile.log.Batch;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendStatus;
import io.turnstile.sequencer.consensus.ConsensusProtocol.CampaignRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.FenceRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.FenceResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PollRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoteRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoteResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoterState;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A node's role as a voter, from one start of Ratis to its stop. Connects the parts and delivers
 * committed batches. Methods run on the consensus loop unless they state otherwise.
 */
final class Voter {
  /** Bounds one delivery task, so that a long replay does not delay heartbeats. */
  private static final long MAX_DELIVERY_BYTES = 4 << 20;

  private final VoterContext context;
  private final RaftNode node;
  private final RecoveryGate gate;
  private final BatchReader commitReader;
  private final Replication replication;
  private final AppendHandler appendHandler;
  private final LogRetention retention;
  private final ElectionTimer electionTimer;
  private final GateOpener gateOpener;
  private final LatencyProber latencyProber;
  private final AtomicBoolean isUpdateScheduled = new AtomicBoolean();
  private final VoterLoop loop;

  /** The parts that exist while this node is the ready leader. */
  private record Term(Leadership leadership, VoterManager voterManager) {}

  private volatile @Nullable Term leaderTerm;

  /** Starts Ratis. Blocks, on the disk loop. Nothing else happens until {@link #activate}. */
  Voter(
      ConsensusContext consensus,
      LogBase base,
      RecoveryGate gate,
      Consumer<Throwable> onFailure,
      Runnable onRemoved) {
    this.gate = gate;
    loop = new VoterLoop(consensus.loop(), onFailure);
    node =
        RaftNode.start(
            consensus,
            base,
            (division, state, follower) -> new FollowerAppender(this, division, state, follower),
            this::notifyLogChanged);
    context = new VoterContext(consensus, node, loop, new StallMonitor());
    commitReader = new BatchReader(node, base);
    replication = new Replication(context, this::notifyLogChanged);
    appendHandler = new AppendHandler(context);
    retention = new LogRetention(context, commitReader, replication);
    electionTimer = new ElectionTimer(context, gate, retention::hasDiskSpace);
    gateOpener = new GateOpener(context, gate, electionTimer, onRemoved);
    latencyProber = new LatencyProber(context);
  }

  void activate() {
    loop.scheduleRepeatedly(ConsensusTimeouts.TICK, this::onTick);
  }

  /** Ends all activity on the consensus loop. {@link #close} must follow. */
  void deactivate() {
    loop.stop();
    endLeadership();
    replication.failConfirmations();
  }

  /** Stops Ratis. Blocks, on the disk loop. */
  void close() {
    node.close();
  }

  /** Schedules sending and delivery. Runs on any thread. */
  void notifyLogChanged() {
    if (isUpdateScheduled.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            isUpdateScheduled.set(false);
            processLogChanges();
          });
    }
  }

  /** Runs on any thread. */
  void addAppender(FollowerAppender appender) {
    loop.execute(
        () -> {
          replication.addAppender(appender);
          notifyLogChanged();
        });
  }

  /** Runs on the proposer's thread. The listener has been told if the batch's term has ended. */
  void propose(Batch batch) {
    Term term = leaderTerm;
    if (term != null && term.leadership().getTerm() == batch.getTerm()) {
      term.leadership().propose(batch);
      notifyLogChanged();
    }
  }

  CompletableFuture<Void> confirmLeadership(long term) {
    var result = new CompletableFuture<Void>();
    replication.confirmLeadership(term, result);
    notifyLogChanged();
    return result;
  }

  CompletableFuture<Void> demoteVoter(int nodeId) {
    Term term = leaderTerm;
    return term == null
        ? CompletableFuture.failedFuture(Leadership.createNotLeaderException())
        : term.voterManager().demoteVoter(nodeId);
  }

  CompletableFuture<Void> transferLeadership() {
    Term term = leaderTerm;
    return term == null
        ? CompletableFuture.completedFuture(null)
        : term.leadership().transferLeadership(term.voterManager()::canLead);
  }

  CompletableFuture<AppendResponse> handleAppend(AppendRequest request) {
    if (request.term() < node.getTerm()) {
      return CompletableFuture.completedFuture(
          new AppendResponse(AppendStatus.STALE_TERM, node.getTerm(), 0, 0));
    }
    electionTimer.recordLeaderContact(request.leaderNodeId());
    notifyLogChanged();
    return gate.isClosed() || !retention.hasDiskSpace()
        ? CompletableFuture.completedFuture(AppendResponse.createRefusal(AppendStatus.UNAVAILABLE))
        : appendHandler.handleAppend(request);
  }

  ConsensusProtocol.PingResponse handlePing() {
    return latencyProber.handlePing();
  }

  VoteResponse handleVote(VoteRequest request) {
    return electionTimer.handleVote(request);
  }

  void handleCampaign(CampaignRequest request) {
    electionTimer.handleCampaign(request);
  }

  VoterState handlePoll(PollRequest request) {
    node.raiseTerm(request.minimumTerm());
    EntryId lastEntry = node.getLastEntry();
    return new VoterState(
        node.getTerm(),
        lastEntry,
        findEndPosition(lastEntry.index()),
        node.getVoters(),
        node.isLeader(),
        gate.allowsCandidate(lastEntry));
  }

  CompletableFuture<FenceResponse> handleFence(FenceRequest request) {
    Term term = leaderTerm;
    if (term == null) {
      return CompletableFuture.failedFuture(Leadership.createNotLeaderException());
    }
    return term.leadership()
        .commitFence()
        .thenApplyAsync(
            fence ->
                new FenceResponse(
                    fence,
                    term.voterManager()
                            .isRemoved(request.requesterNodeId(), commitReader.getVoters())
                        && node.isReadyLeader(fence.term())),
            loop);
  }

  /** Returns whether the Raft log already continues from {@code base}, or from a later one. */
  boolean containsBase(LogBase base) {
    return base.entry().index() <= node.getBase().entry().index()
        || node.containsEntry(base.entry());
  }

  /** Appends the whole Raft log, committed or not, to the change log. Blocks, on the disk loop. */
  void copyLogToChangeLog() {
    retention.refillChangeLog(node.getBase(), node.getLastEntry().index());
  }

  boolean isInConfiguration() {
    return node.getVoters().contains(context.getNodeId());
  }

  Optional<String> getWaitReason() {
    if (!retention.hasDiskSpace()) {
      return Optional.of(retention.describeDiskSpace());
    }
    if (!gate.allowsCandidate(node.getLastEntry())) {
      return Optional.of("recovery gate: " + gateOpener.getWaitReason());
    }
    return electionTimer.hasLeaderContactWithin(context.consensus().timeouts().election())
        ? Optional.empty()
        : Optional.of(
            "no leader: an election needs a majority of voters="
                + node.getVoters().getAllNodeIds());
  }

  private void onTick() {
    node.checkHealth();
    long nowNanos = context.consensus().environment().getClock().getMonotonicNanos();
    context.stallMonitor().recordTick(nowNanos, node.getLastEntry().index(), node.getSyncedIndex());
    processLogChanges();
    replication.onTick();
    electionTimer.onTick();
    gateOpener.onTick();
    retention.onTick();
    Term term = leaderTerm;
    if (term != null && !retention.hasDiskSpace()) {
      node.stepDown(term.leadership().getTerm(), "no disk space");
    } else if (term != null) {
      term.leadership().onTick();
      term.voterManager().onTick(commitReader.getVoters());
    }
    moveToFasterLeader();
  }

  private void moveToFasterLeader() {
    Term term = leaderTerm;
    OptionalInt successor =
        latencyProber.onTick(
            nodeId ->
                term != null
                    && term.voterManager().canLead(nodeId)
                    && term.leadership().isHealthyFollower(nodeId));
    if (term != null && successor.isPresent()) {
      var _ = term.leadership().transferLeadership(nodeId -> nodeId == successor.getAsInt());
    }
  }

  private void processLogChanges() {
    replication.sendRequests();
    long term = node.getTerm();
    // Read before the commit index, which then covers all earlier terms.
    boolean isReadyLeader = node.isReadyLeader(term);
    Term current = leaderTerm;
    if (current != null && (!isReadyLeader || current.leadership().getTerm() != term)) {
      endLeadership();
    }
    boolean isDelivered = deliverCommittedBatches();
    current = leaderTerm;
    if (current != null) {
      current.leadership().continueTransfer();
    } else if (isReadyLeader && isDelivered) {
      var leadership = new Leadership(context, replication, term, commitReader.getCursor());
      var voterManager = new VoterManager(context, replication, leadership);
      leaderTerm = new Term(leadership, voterManager);
      context.consensus().listener().onLeadershipAcquired(term, commitReader.getCursor());
      voterManager.reportVoters(commitReader.getVoters());
    }
  }

  /** Returns whether delivery has reached the commit index. */
  private boolean deliverCommittedBatches() {
    long commitIndex = node.getCommitIndex();
    long limitBytes = commitReader.getReadBytes() + MAX_DELIVERY_BYTES;
    while (commitReader.getLastIndex() < commitIndex) {
      if (commitReader.getReadBytes() >= limitBytes) {
        notifyLogChanged();
        return false;
      }
      commitReader.readNextEntry().ifPresent(context.consensus().listener()::onCommitted);
      retention.recordCheckpoint();
    }
    return true;
  }

  private void endLeadership() {
    Term term = leaderTerm;
    leaderTerm = null;
    if (term != null) {
      term.leadership().end();
      term.voterManager().failDemotions();
    }
  }

  private LogPosition findEndPosition(long lastIndex) {
    for (long index = lastIndex; index > commitReader.getLastIndex(); index--) {
      ByteString payload = LogEntries.getPayload(node.readEntry(index));
      if (LogEntries.isLastFragment(payload)) {
        return LogEntries.getEndPosition(payload);
      }
    }
    return commitReader.getCursor().position();
  }
}
