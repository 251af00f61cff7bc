package io.turnstile.server;

import io.turnstile.join.JoinStatus;
import io.turnstile.log.Member;
import io.turnstile.log.Member.Liveness;
import io.turnstile.log.Membership;
import io.turnstile.log.VoterEligibility;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.LagTracker;
import io.turnstile.runtime.Release;
import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.server.warmup.WarmUpGate;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.RpcException;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Reports this node's status, and collects the other members' over the peer network. */
public final class StatusService {
  private record StatusJson(String text) {}

  private static final RpcMethod<RpcMethod.Empty, StatusJson> GET_STATUS =
      RpcMethod.of(
          "server.getStatus", TrafficClass.CONTROL, RpcMethod.Empty.class, StatusJson.class);
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(500);
  private static final Duration MAX_READY_LAG = Duration.ofSeconds(5);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final NettyNetwork network;
  private final NodeCore core;
  private final WriteStatistics writeStatistics;
  private final VerifyService verifyService;
  private final WarmUpGate warmUpGate;
  private final SharingService sharing;
  private final BooleanSupplier isShuttingDown;
  private final Clock clock;
  private final LagTracker lagTracker;
  private final CommitPathMonitor commitPathMonitor;
  private final CopyTimeEstimator copyTimeEstimator = new CopyTimeEstimator();
  private final JoinStallDetector stallDetector = new JoinStallDetector();
  private final PromotionMonitor promotionMonitor = new PromotionMonitor();
  private final EventLoop eventLoop;

  StatusService(
      Environment environment,
      NettyNetwork network,
      NodeCore core,
      WriteStatistics writeStatistics,
      VerifyService verifyService,
      WarmUpGate warmUpGate,
      SharingService sharing,
      BooleanSupplier isShuttingDown) {
    this.warmUpGate = warmUpGate;
    this.sharing = sharing;
    this.isShuttingDown = isShuttingDown;
    this.network = network;
    this.core = core;
    this.writeStatistics = writeStatistics;
    this.verifyService = verifyService;
    clock = environment.getClock();
    lagTracker = new LagTracker(clock);
    commitPathMonitor = new CommitPathMonitor(clock, core.getOrigin());
    eventLoop = environment.createEventLoop("status");
  }

  void start() {
    eventLoop.scheduleRepeatedly(SAMPLE_PERIOD, this::takeSample);
    network.register(
        GET_STATUS,
        eventLoop,
        _ ->
            CompletableFuture.completedFuture(
                new StatusJson(
                    JsonMapper.shared()
                        .writeValueAsString(getStatus(/* includesMembers= */ false)))));
  }

  /**
   * Returns why clients should avoid this node, or a rolling restart should wait for it: a voter
   * behind its recovery gate answers queries, but does not count toward a majority yet.
   */
  public Optional<String> findNotReadyReason() {
    if (isShuttingDown.getAsBoolean()) {
      return Optional.of("shutting down");
    }
    Optional<String> reason =
        sharing
            .findAdmissionWait()
            .or(core.getConsensus()::getWaitReason)
            .or(this::findSequencerSilence)
            .or(core.getOrigin()::getNotServingReason)
            .or(verifyService::findRefusalReason);
    if (reason.isPresent()) {
      return reason;
    }
    if (core.getLiveness().isSequencerBlocked()) {
      return Optional.of(
          "the sequencer has been unable to commit for 5 s; check the voters' disks");
    }
    long lagMillis = updateLagMillis();
    return lagMillis > MAX_READY_LAG.toMillis()
        ? Optional.of(
            "lagMillis="
                + lagMillis
                + " exceeds "
                + MAX_READY_LAG.toMillis()
                + "; check this node's disk space and load")
        : commitPathMonitor
            .findProblem()
            .or(this::updatePromotionWait)
            .or(warmUpGate::findNotReadyReason);
  }

  private String appendConfinement(String waitReason) {
    return waitReason + sharing.findWaitReason().map(reason -> "; " + reason).orElse("");
  }

  /** A replica has no gate, so the voters' status names the remedy. */
  private Optional<String> findSequencerSilence() {
    return core.getLiveness().hasSequencerContact()
        ? Optional.empty()
        : Optional.of(
            core.getOrigin().getNotServingReason().map(reason -> reason + "; ").orElse("")
                + "no sequencer answers this node; check its network, and follow the voters' waitReason in `turnstile node list`");
  }

  private Optional<String> updatePromotionWait() {
    if (core.getOrigin().getNotServingReason().isPresent()) {
      promotionMonitor.recordNotServing();
      return Optional.empty();
    }
    int nodeId = core.getLifecycle().getStatus().nodeId();
    return core.getMembershipView()
        .getMembership()
        .flatMap(view -> promotionMonitor.findWaitReason(nodeId, view, clock.getMonotonicNanos()));
  }

  public NodeStatus getStatus(boolean includesMembers) {
    JoinStatus join = core.getLifecycle().getStatus();
    Optional<Membership> membership = core.getMembershipView().getMembership();
    long appliedPosition = core.getStore().getAppliedPosition().value();
    long committedPosition =
        Math.max(appliedPosition, core.getTail().getKnownCommittedPosition().value());
    WriteStatistics.Summary writes = writeStatistics.getSummary();
    return new NodeStatus(
        join.nodeId(),
        membership.map(view -> view.clusterId().toString()).orElse(""),
        Release.CURRENT.name(),
        getClusterVersion(membership),
        Release.CURRENT.minVersion().number(),
        Release.CURRENT.maxVersion().number(),
        join.state(),
        join.phase(),
        membership
            .flatMap(view -> view.findMember(join.nodeId()))
            .map(Member::isVoter)
            .orElse(false),
        core.getSequencer().isLeading(),
        membership.map(Membership::term).orElse(0L),
        appliedPosition,
        committedPosition,
        committedPosition - appliedPosition,
        lagTracker.updateLagMillis(committedPosition, appliedPosition),
        writes.totalCount(),
        writes.perSecond(),
        writes.p99Millis(),
        Optional.of(join.copyWaitReason())
            .filter(reason -> !reason.isEmpty())
            .or(network::findJoinerRefusal)
            .or(sharing::findAdmissionWait)
            .or(
                () ->
                    core.getChangeLog()
                        .findAppendPause()
                        .or(this::findNotReadyReason)
                        .map(stallDetector::explainWait)
                        .map(this::appendConfinement))
            .orElse(""),
        join.installedShardCount(),
        join.shardCount(),
        join.copiedBytes(),
        join.reusedBytes(),
        join.totalBytes(),
        join.unsyncedBytes(),
        copyTimeEstimator.estimateBytesPerSecond(join),
        join.copyLimit(),
        copyTimeEstimator.estimateRemainingMillis(join),
        join.sourceNodeIds(),
        join.barrierPosition(),
        join.snapshotBytesSent(),
        join.snapshotBytesReceived(),
        join.copyRestartCount(),
        join.lastRestartReason(),
        join.phaseMillis(),
        core.getStore().getDiskBytes(),
        core.getTail().getStatistics().appendedBytes(),
        readResidentBytes(),
        verifyService.hasMismatch(),
        includesMembers ? membership.map(this::describeMembers).orElse(List.of()) : List.of());
  }

  public CompletableFuture<ClusterStatus> collectClusterStatus() {
    Optional<Membership> membership = core.getMembershipView().getMembership();
    List<CompletableFuture<ClusterStatus.Entry>> entries =
        membership.map(this::describeMembers).orElse(List.of()).stream()
            .map(this::fetchEntry)
            .toList();
    return Futures.collectAll(entries)
        .thenApply(
            nodes ->
                new ClusterStatus(
                    membership.map(view -> view.clusterId().toString()).orElse(""),
                    getClusterVersion(membership),
                    ClusterHealth.listProblems(nodes),
                    nodes));
  }

  private static int getClusterVersion(Optional<Membership> membership) {
    return membership.map(view -> view.clusterVersion().number()).orElse(0);
  }

  private CompletableFuture<ClusterStatus.Entry> fetchEntry(MemberStatus member) {
    // The view's liveness is current only while there is a sequencer.
    // A joiner can answer before the sequencer hears from it.
    if (member.liveness() != Liveness.LIVE
        && !member.joining()
        && core.getLiveness().hasSequencerContact()
        && member.nodeId() != core.getLifecycle().getStatus().nodeId()) {
      return CompletableFuture.completedFuture(new ClusterStatus.Entry(member, null, false));
    }
    return network
        .call(Address.parse(member.peerAddress()), GET_STATUS, new RpcMethod.Empty(), PEER_TIMEOUT)
        .thenApplyAsync(
            json ->
                createEntry(member, JsonMapper.shared().readValue(json.text(), NodeStatus.class)),
            eventLoop)
        .exceptionally(
            failure ->
                new ClusterStatus.Entry(
                    member,
                    null,
                    Futures.unwrapFailure(failure) instanceof RpcException e
                        && isRunning(
                            member, e.getReason(), core.getLiveness().hasSequencerContact())));
  }

  static ClusterStatus.Entry createEntry(MemberStatus member, NodeStatus status) {
    // Another process can answer at the address of a member that is down.
    boolean isMember = status.nodeId() == member.nodeId();
    boolean isRegistering = member.joining() && status.nodeId() == 0;
    return new ClusterStatus.Entry(member, isMember ? status : null, isMember || isRegistering);
  }

  static boolean isRunning(
      MemberStatus member, RpcException.Reason reason, boolean hasSequencerContact) {
    return switch (reason) {
      case TIMEOUT -> member.liveness() == Liveness.LIVE && hasSequencerContact;
      // A joiner refuses calls until the reply to its registration arrives.
      case HANDLER_FAILED, UNKNOWN_METHOD, WRONG_CLUSTER -> member.joining();
      case UNREACHABLE, CONNECTION_LOST -> false;
    };
  }

  private void takeSample() {
    var _ = updatePromotionWait();
    commitPathMonitor.startProbe();
    writeStatistics.takeSample();
    stallDetector.takeSample(
        clock.getMonotonicNanos(),
        core.getLifecycle().getStatus(),
        core.getStore().getAppliedPosition().value());
    copyTimeEstimator.takeSample(clock.getMonotonicNanos(), core.getLifecycle().getStatus());
    updateLagMillis();
  }

  private long updateLagMillis() {
    return lagTracker.updateLagMillis(
        core.getTail().getKnownCommittedPosition().value(),
        core.getStore().getAppliedPosition().value());
  }

  private List<MemberStatus> describeMembers(Membership view) {
    return view.members().stream()
        .map(
            member ->
                new MemberStatus(
                    member.nodeId(),
                    member.descriptor().zone(),
                    member.liveness(),
                    member.isLeaving(),
                    member.hasUnfinishedJoin() && !member.isLeaving(),
                    member.isServing(),
                    member.isVoter(),
                    member.nodeId() == view.sequencerNodeId()
                        && core.getLiveness().hasSequencerContact(),
                    VoterEligibility.findRestriction(view, member).orElse(""),
                    member.getPeerAddress().toString(),
                    member.descriptor().sqlAddress().toString(),
                    member.descriptor().httpAddress().toString(),
                    member.descriptor().release().name(),
                    member.descriptor().release().minVersion().number(),
                    member.descriptor().release().maxVersion().number()))
        .toList();
  }

  /** Returns the resident set size, or zero on a system without {@code /proc}. */
  private static long readResidentBytes() {
    try (Stream<String> lines =
        Files.lines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
