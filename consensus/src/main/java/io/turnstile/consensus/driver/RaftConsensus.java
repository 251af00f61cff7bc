package io.turnstile.consensus.driver;

import io.turnstile.consensus.Consensus;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.PingRequest;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Leader;
import io.turnstile.consensus.core.PauseGuard;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.core.Vote;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.consensus.recovery.DiskConfirmation;
import io.turnstile.consensus.recovery.ForcedRecovery;
import io.turnstile.consensus.recovery.GateOpener;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.MarkVerifier;
import io.turnstile.consensus.recovery.RecoveryClaims;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.consensus.recovery.StopDeposit;
import io.turnstile.consensus.voters.LatencyProber;
import io.turnstile.consensus.voters.LeaderSelector;
import io.turnstile.consensus.voters.VoterManager;
import io.turnstile.log.Batch;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the Raft core on an event loop: it registers the {@link PeerHandlers}, supplies the ticks,
 * and calls the policies for the gate, the voters and the leader's placement. Every node has one;
 * it does almost nothing unless the node is, or is becoming, a voter.
 *
 * <p>The methods of {@link Consensus} run on the event loop; all others on any thread.
 */
public final class RaftConsensus implements Consensus {
  private static final Duration INACTIVE_TICK = Duration.ofMillis(100);

  /** A node that is no voter by its own log acts as one for this long after a leader calls. */
  private static final Duration ACTIVITY_TIMEOUT = Duration.ofSeconds(3);

  /** With the interval of the pings that report it, this is the 5 s that readiness promises. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(4500);

  /** Within this time after a start, each running member that this node does not know pings it. */
  private static final Duration MEMBER_DISCOVERY_TIME = Duration.ofSeconds(4);

  /** The parts that exist once the node has an ID. */
  private record Parts(
      RaftNode node,
      GateOpener gateOpener,
      Optional<MarkVerifier> markVerifier,
      RecoveryClaims recoveryClaims) {}

  private final Environment environment;
  private final Network network;
  private final EventLoop loop;
  private final ConsensusLog log;
  private final MembershipView membershipView;
  private final Path directory;
  private final ConsensusTuning tuning;
  private volatile long startNanos;
  private volatile Supplier<CompletableFuture<?>> addressCheck = CompletableFuture::allOf;
  private volatile VoterMarkStore markStore = VoterMarkStore.NONE;
  private volatile boolean isBootstrapped;
  private volatile boolean isCommitOverdue;
  private volatile LogPosition requiredPosition = LogPosition.ZERO;
  private volatile @Nullable Parts parts;
  private volatile ConsensusStatus status = ConsensusStatus.INITIAL;

  /** Exists while this node is the accepting leader, and until the next tick after that. */
  private @Nullable VoterManager voterManager;

  /** The {@code directory} holds the term and vote. */
  public RaftConsensus(
      Environment environment,
      Network network,
      EventLoop loop,
      ConsensusLog log,
      MembershipView membershipView,
      Path directory,
      ConsensusTuning tuning) {
    this.environment = environment;
    this.network = network;
    this.loop = loop;
    this.log = log;
    this.membershipView = membershipView;
    this.directory = directory;
    this.tuning = tuning;
  }

  /**
   * Durably makes this node the only voter of a new cluster, whose change log and view exist.
   * Blocks, and precedes {@link #start}.
   */
  public void bootstrap(int nodeId) {
    discardVoterState();
    log.initializeVoters(
        log.getState().last(), List.of(Voter.of(findMember(nodeId).orElseThrow())));
    isBootstrapped = true;
  }

  /**
   * Forgets the term and vote of a directory that is about to get a new node ID. Blocks, and
   * precedes {@link #start}. The log stays valid, since none of it belongs to a node ID.
   */
  public void discardVoterState() {
    new VoteFile(environment.getDisk(), directory).delete();
    new StopFile(environment.getDisk(), directory).delete();
  }

  /**
   * Lets no poll open the recovery gate until a voter's log reaches {@code committedPosition}.
   * Precedes {@link #start}.
   */
  public void requirePosition(LogPosition committedPosition) {
    requiredPosition = committedPosition;
  }

  /**
   * Sets what must succeed after a pause of this process: a check that no other process has taken
   * its address and node ID meanwhile. Precedes {@link #start}.
   */
  public void setAddressCheck(Supplier<CompletableFuture<?>> check) {
    addressCheck = check;
  }

  /** Sets where this node's {@link VoterMark} is kept. Precedes {@link #start}. */
  public void setMarkStore(VoterMarkStore store) {
    markStore = store;
  }

  /** Reads the vote, and begins to answer the peers from behind a closed recovery gate. */
  public void start(int nodeId, Listener listener) {
    var io =
        new EventLoopIo(
            environment,
            network,
            loop,
            log,
            membershipView,
            directory,
            new PauseGuard(environment.getClock(), loop, addressCheck),
            () -> getParts().node().onLogFlushed());
    Optional<VoterMark> exactMark = markStore.readExactMark();
    Optional<VoterMark> stopMark = new StopFile(environment.getDisk(), directory).read();
    Optional<VoterMark> lastMark = exactMark.or(() -> stopMark);
    Vote storedVote = new VoteFile(environment.getDisk(), directory).read();
    Vote vote =
        Collections.max(List.of(storedVote, lastMark.map(VoterMark::vote).orElse(Vote.NONE)));
    var node = new RaftNode(nodeId, vote, markStore, log, io, tuning, listener);
    if (isBootstrapped) {
      node.getGate().openAtCommittedEntry(EntryId.getLast(log.getState()));
    }
    var selector = new LeaderSelector(nodeId);
    var prober =
        new LatencyProber(
            node,
            environment.getClock(),
            loop,
            peer ->
                io.call(
                    peer,
                    ConsensusProtocol.PING,
                    new PingRequest(peer.nodeId()),
                    ConsensusTuning.RPC),
            io::getLastFlushNanos,
            window -> handleLatencyWindow(selector, window));
    var started =
        new Parts(
            node,
            new GateOpener(node, membershipView, requiredPosition),
            lastMark.map(
                mark -> new MarkVerifier(node, membershipView, mark, exactMark.isPresent())),
            new RecoveryClaims(io, loop));
    publishStatus(started);
    startNanos = environment.getClock().getMonotonicNanos();
    parts = started;
    new PeerHandlers(environment, network, loop, membershipView, node, started.recoveryClaims())
        .registerHandlers();
    network.register(
        ConsensusProtocol.PING,
        Runnable::run,
        _ -> CompletableFuture.completedFuture(prober.getReport()));
    loop.execute(() -> runTick(started));
    loop.execute(prober::start);
  }

  public ConsensusStatus getStatus() {
    return status;
  }

  /** See {@link RaftNode#commitAcknowledged}. The leader's read index must cover {@code entry}. */
  public void commitAcknowledged(EntryId entry) {
    loop.execute(() -> getParts().node().commitAcknowledged(entry));
  }

  /** Returns this node's own response to {@link ConsensusProtocol#GET_TERM}. */
  public TermResponse reportTerm() {
    Parts current = parts;
    return current == null ? TermResponse.UNKNOWN : current.node().reportTerm();
  }

  /** Returns whether this node leads, and its next batch has long been uncommitted. */
  public boolean isCommitOverdue() {
    return isCommitOverdue;
  }

  @Override
  public boolean isCommitStalled() {
    return isCommitOverdue && getParts().node().getLeader().filter(Leader::isStalled).isPresent();
  }

  /** Returns why this node is waiting, such as a closed recovery gate, for operators. */
  public Optional<String> getWaitReason() {
    return status.waitReason();
  }

  @Override
  public void propose(Batch batch) {
    getParts().node().getLeader().ifPresent(leader -> leader.propose(batch));
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    return getParts()
        .node()
        .getLeader()
        .filter(leader -> leader.getTerm() == term)
        .map(Leader::confirmLeadership)
        .orElseGet(RaftConsensus::failAsFollower);
  }

  @Override
  public CompletableFuture<Void> demoteVoter(int nodeId) {
    return findVoterManager()
        .map(manager -> manager.demoteVoter(nodeId))
        .orElseGet(RaftConsensus::failAsFollower);
  }

  @Override
  public CompletableFuture<Void> demoteVoterIfPossible(int nodeId) {
    return findVoterManager()
        .map(manager -> manager.demoteVoterIfPossible(nodeId))
        .orElseGet(RaftConsensus::failAsFollower);
  }

  /** Hands the leadership to another serving voter, if this node leads and one is available. */
  public CompletableFuture<Void> transferLeadership() {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    return parts == null
        ? done
        : done.thenComposeAsync(
            _ ->
                getParts()
                    .node()
                    .getLeader()
                    .map(leader -> leader.transferLeadership(this::canLead))
                    .orElse(done),
            loop);
  }

  /** See {@link RaftNode#installLog}. Requires that no tail and no shard follows the log. */
  public CompletableFuture<Boolean> installLog(Cursor expectedEnd, Runnable replaceLog) {
    return CompletableFuture.supplyAsync(
        () -> getParts().node().installLog(expectedEnd, replaceLog), loop);
  }

  /** Completes with whether this node leads, even if it cannot commit. */
  public CompletableFuture<Boolean> isElected() {
    return CompletableFuture.supplyAsync(
        () -> parts != null && getParts().node().getLeader().isPresent(), loop);
  }

  /**
   * Polls all members and describes what {@link #executeRecovery} would do. Fails with {@link
   * RefusedException} if the voters can continue without it.
   */
  public CompletableFuture<RecoveryPlan> planRecovery() {
    return planRecovery(/* shouldVerifyTables= */ true);
  }

  /** Without {@code shouldVerifyTables}, a shard with a damaged table file counts as a copy. */
  public CompletableFuture<RecoveryPlan> planRecovery(boolean shouldVerifyTables) {
    return runWithCurrentView(
        view -> ForcedRecovery.planRecovery(getParts().node(), view, shouldVerifyTables));
  }

  /** Forces a recovery, unless it would keep another position, or any transaction in doubt. */
  public CompletableFuture<RecoveryPlan> executeRecovery(long expectedKeptPosition) {
    return executeRecovery(expectedKeptPosition, Optional.empty(), /* shouldVerifyTables= */ true);
  }

  /** {@code shouldVerifyTables} is as in {@link #planRecovery(boolean)}. */
  public CompletableFuture<RecoveryPlan> executeRecovery(
      long expectedKeptPosition,
      Optional<InDoubtAction> inDoubtAction,
      boolean shouldVerifyTables) {
    return runWithCurrentView(
        view ->
            ForcedRecovery.executeRecovery(
                getParts().node(),
                getParts().recoveryClaims(),
                view,
                expectedKeptPosition,
                inDoubtAction,
                shouldVerifyTables,
                environment.getClock()));
  }

  /**
   * See {@link DiskConfirmation#confirmDisks}. Completes before the confirmed voters have elected a
   * leader.
   */
  public CompletableFuture<List<Integer>> confirmDisks() {
    return runWithCurrentView(view -> DiskConfirmation.confirmDisks(getParts().node(), view));
  }

  /**
   * Ends this node's work as a voter, and leaves the evidence with which its gate opens after a
   * reboot. Completes with false if the other voters do not witness that; the node then votes on.
   */
  public CompletableFuture<Boolean> stopVoting() {
    Parts current = parts;
    if (current == null) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.completedFuture(current.node())
        .thenComposeAsync(
            node -> StopDeposit.depositToken(node, loop, this::transferLeadership), loop)
        .thenApplyAsync(stop -> stop.flatMap(current.node()::stopVoting), loop)
        .thenApplyAsync(
            mark -> {
              mark.ifPresent(new StopFile(environment.getDisk(), directory)::write);
              return mark.isPresent();
            },
            environment.createWorkerPool("consensus-stop-writer", 1));
  }

  private void runTick(Parts current) {
    RaftNode node = current.node();

    node.onTick();
    boolean isActive =
        isVoter(node)
            || node.getLeaderMonitor().hasContactWithin(ACTIVITY_TIMEOUT)
            || !node.getElection().getRecentCandidateIds().isEmpty();
    if (isActive) {
      current.markVerifier().ifPresent(MarkVerifier::onTick);
      current.gateOpener().onTick();
      findVoterManager()
          .ifPresent(manager -> membershipView.getCommittedMembership().ifPresent(manager::onTick));
    } else {
      current.gateOpener().restartTimers();
    }
    publishStatus(current);
    var _ = loop.schedule(isActive ? ConsensusTuning.TICK : INACTIVE_TICK, () -> runTick(current));
  }

  private void handleLatencyWindow(LeaderSelector selector, Map<Integer, Long> microsByNodeId) {
    RaftNode node = getParts().node();
    selector.startWindow(log.getState().lastTerm());
    Leader leader = node.getLeader().filter(Leader::isAccepting).orElse(null);
    Membership view = membershipView.getCommittedMembership().orElse(null);
    if (leader != null && view != null) {
      selector
          .findSuccessor(
              microsByNodeId, view, nodeId -> leader.canSucceed(nodeId) && canLead(nodeId))
          .ifPresent(
              successorNodeId -> {
                var _ = leader.transferLeadership(successorNodeId::equals);
              });
    }
  }

  /** Returns the manager of the present term, if this node is its accepting leader. */
  private Optional<VoterManager> findVoterManager() {
    RaftNode node = getParts().node();
    if (voterManager != null && !voterManager.getLeader().isAccepting()) {
      VoterManager ended = voterManager;
      voterManager = null;
      ended.failDemotions();
    }
    Leader leader = node.getLeader().orElse(null);
    if (voterManager == null && leader != null && leader.isAccepting()) {
      voterManager = new VoterManager(node, leader, environment.getClock());
    }
    return Optional.ofNullable(voterManager);
  }

  private boolean canLead(int nodeId) {
    return findMember(nodeId).filter(Member::isServing).isPresent()
        && findVoterManager().filter(manager -> manager.isDemoting(nodeId)).isEmpty();
  }

  /** Either source can be the older one. */
  private boolean isVoter(RaftNode node) {
    return node.isVoter() || findMember(node.getNodeId()).filter(Member::isVoter).isPresent();
  }

  private void publishStatus(Parts current) {
    RaftNode node = current.node();
    LogState state = log.getState();
    List<Integer> voterNodeIds = Quorums.getNodeIds(state.voters());
    Optional<String> waitReason = node.findDiskProblem();
    if (waitReason.isEmpty() && isVoter(node)) {
      if (!node.getGate().allowsCandidate(EntryId.getLast(state))) {
        waitReason =
            Optional.of(
                "recovery gate: "
                    + current.gateOpener().getWaitReason()
                    + current
                        .markVerifier()
                        .flatMap(MarkVerifier::findObstacle)
                        .map(" (%s)"::formatted)
                        .orElse(""));
      } else if (node.getLeader().filter(Leader::isStalled).isPresent()) {
        waitReason =
            Optional.of(
                "no majority of voters=%s can continue this leader's log; writes resume when a voter that is behind the log retention has copied the data. Otherwise restart the missing voters, or run `turnstile recover` if they are lost"
                    .formatted(voterNodeIds));
      } else if (!node.getLeaderMonitor().hasContactWithin(tuning.election())) {
        waitReason =
            Optional.of(
                "no leader: an election needs a majority of voters=%s; if this lasts, start or reconnect the missing voters, or follow the waitReason of a restarted one, or run `turnstile recover` if a majority is lost"
                    .formatted(voterNodeIds));
      }
    }
    isCommitOverdue =
        node.getLeader().filter(leader -> leader.hasAwaitedCommitFor(COMMIT_TIMEOUT)).isPresent();
    status =
        new ConsensusStatus(node.getTerm(), node.getLeader().isPresent(), voterNodeIds, waitReason);
  }

  private Optional<Member> findMember(int nodeId) {
    return membershipView.getMembership().flatMap(membership -> membership.findMember(nodeId));
  }

  private <T> CompletableFuture<T> runWithCurrentView(
      Function<Membership, CompletableFuture<T>> operation) {
    var listened = new CompletableFuture<Boolean>();
    long remainingNanos =
        startNanos + MEMBER_DISCOVERY_TIME.toNanos() - environment.getClock().getMonotonicNanos();
    var _ =
        loop.schedule(
            Duration.ofNanos(parts == null ? 0 : Math.max(0, remainingNanos)),
            () -> listened.complete(true));
    return listened
        .thenCompose(_ -> membershipView.refresh())
        .thenComposeAsync(_ -> operation.apply(membershipView.getMembership().orElseThrow()), loop);
  }

  private static <T extends @Nullable Object> CompletableFuture<T> failAsFollower() {
    return CompletableFuture.failedFuture(new NotLeaderException());
  }

  private Parts getParts() {
    Parts current = parts;
    if (current == null) {
      throw new RefusedException("consensus has not started, because this node has no node ID yet");
    }
    return current;
  }
}
