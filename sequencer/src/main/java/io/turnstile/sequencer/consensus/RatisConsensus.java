package io.turnstile.sequencer.consensus;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendStatus;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PollRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PollResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.Request;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoterState;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.RpcMethod.Empty;
import io.turnstile.transport.TrafficClass;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@link Consensus} on Apache Ratis, whose messages travel over the peer {@link Network}. */
public final class RatisConsensus implements Consensus, AutoCloseable {
  private static final EntryId BOOTSTRAP_ENTRY = new EntryId(1, 0);

  private record Started(ConsensusContext context, VoterLifecycle lifecycle) {}

  private final Environment environment;
  private final Network network;
  private final ChangeLog changeLog;
  private final MembershipView membershipView;
  private final Path directory;
  private final ConsensusTimeouts timeouts;
  private volatile boolean isBootstrapped;
  private volatile @Nullable Started started;

  // Copies of the consensus loop's state, for status requests that must not wait for it.
  private volatile Optional<String> waitReason = Optional.empty();
  private volatile boolean isVoter;

  public RatisConsensus(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      MembershipView membershipView,
      Path directory) {
    this(environment, network, changeLog, membershipView, directory, ConsensusTimeouts.DEFAULT);
  }

  RatisConsensus(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      MembershipView membershipView,
      Path directory,
      ConsensusTimeouts timeouts) {
    this.environment = environment;
    this.network = network;
    this.changeLog = changeLog;
    this.membershipView = membershipView;
    this.directory = directory;
    this.timeouts = timeouts;
  }

  @Override
  public void bootstrap(int nodeId, Cursor initialCursor) {
    Member self =
        membershipView
            .getMembership()
            .flatMap(membership -> membership.findMember(nodeId))
            .orElseThrow();
    environment.getDisk().deleteRecursively(directory);
    VoterLifecycle.writeBase(
        environment.getDisk(),
        directory,
        LogBase.createSingleVoter(BOOTSTRAP_ENTRY, initialCursor, ConsensusContext.toPeer(self)));
    isBootstrapped = true;
  }

  @Override
  public void start(int nodeId, Listener listener) {
    var context =
        new ConsensusContext(
            nodeId,
            environment,
            network,
            changeLog,
            membershipView,
            directory,
            timeouts,
            network.createEventLoop(environment, "consensus", TrafficClass.LOG),
            environment.createEventLoop("consensus-disk"),
            listener);
    var lifecycle = new VoterLifecycle(context);
    context.loop().execute(() -> lifecycle.start(isBootstrapped));
    context.loop().scheduleRepeatedly(Duration.ofMillis(200), () -> publishStatus(lifecycle));
    started = new Started(context, lifecycle);
    registerHandlers(context, lifecycle);
  }

  @Override
  public void propose(Batch batch) {
    getStarted().lifecycle().getVoter().ifPresent(voter -> voter.propose(batch));
  }

  @Override
  public CompletableFuture<Void> confirmLeadership(long term) {
    return callOnLoop(lifecycle -> lifecycle.callVoter(voter -> voter.confirmLeadership(term)));
  }

  @Override
  public CompletableFuture<Void> demoteVoter(int nodeId) {
    return callOnLoop(lifecycle -> lifecycle.callVoter(voter -> voter.demoteVoter(nodeId)));
  }

  @Override
  public CompletableFuture<Void> transferLeadership() {
    Started current = started;
    return current == null || current.lifecycle().getVoter().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : callOnLoop(lifecycle -> lifecycle.callVoter(Voter::transferLeadership));
  }

  @Override
  public Optional<String> getWaitReason() {
    return waitReason;
  }

  /** Returns whether this node's own Raft log lists it as a voter. */
  public boolean isVoter() {
    return isVoter;
  }

  /**
   * Polls all members and describes what {@link #executeRecovery} would do. Fails with {@link
   * SequencerClient.RejectedException} if the voters can continue without it.
   */
  public CompletableFuture<RecoveryPlan> planRecovery() {
    return ForcedRecovery.planRecovery(getStarted().context());
  }

  /** Forces a recovery, unless it would keep another position than the plan that was accepted. */
  public CompletableFuture<RecoveryPlan> executeRecovery(long expectedKeptPosition) {
    return ForcedRecovery.executeRecovery(getStarted().context(), expectedKeptPosition);
  }

  /** Stops Ratis. Blocks, and must precede the closing of the environment. */
  @Override
  public void close() {
    if (started != null) {
      callOnLoop(VoterLifecycle::close).join();
    }
  }

  private void registerHandlers(ConsensusContext context, VoterLifecycle lifecycle) {
    registerHandler(
        context,
        ConsensusProtocol.APPEND,
        request ->
            lifecycle.getVoter().isPresent()
                ? lifecycle.callVoter(voter -> voter.handleAppend(request))
                : CompletableFuture.completedFuture(
                    AppendResponse.createRefusal(
                        lifecycle.hasNoState()
                            ? AppendStatus.NO_STATE
                            : AppendStatus.UNAVAILABLE)));
    registerHandler(
        context, ConsensusProtocol.INSTALL, request -> lifecycle.installBase(request.base()));
    registerHandler(
        context,
        ConsensusProtocol.PING,
        _ -> lifecycle.callVoter(voter -> CompletableFuture.completedFuture(voter.handlePing())));
    registerHandler(context, ConsensusProtocol.RECOVER, lifecycle::forceSingleVoter);
    registerHandler(
        context,
        ConsensusProtocol.FENCE,
        request -> lifecycle.callVoter(voter -> voter.handleFence(request)));
    registerHandler(
        context,
        ConsensusProtocol.VOTE,
        request ->
            lifecycle.callVoter(
                voter -> CompletableFuture.completedFuture(voter.handleVote(request))));
    registerHandler(
        context,
        ConsensusProtocol.CAMPAIGN,
        request ->
            lifecycle.callVoter(
                voter -> {
                  voter.handleCampaign(request);
                  return CompletableFuture.completedFuture(new Empty());
                }));
    registerHandler(
        context, ConsensusProtocol.POLL, request -> handlePoll(context, lifecycle, request));
  }

  private <RequestT extends Request, ResponseT> void registerHandler(
      ConsensusContext context,
      RpcMethod<RequestT, ResponseT> method,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    network.register(
        method,
        context.loop(),
        request ->
            request.targetNodeId() == context.nodeId()
                ? handler.apply(request)
                : CompletableFuture.failedFuture(
                    new IllegalArgumentException(
                        "targetNodeId="
                            + request.targetNodeId()
                            + " reached nodeId="
                            + context.nodeId())));
  }

  private static CompletableFuture<PollResponse> handlePoll(
      ConsensusContext context, VoterLifecycle lifecycle, PollRequest request) {
    // Read first, so that a Raft log that is complete is never behind these positions.
    Membership membership = context.getMembership();
    LogPosition changeLogEnd = context.getChangeLogEnd();
    CompletableFuture<Optional<VoterState>> state =
        lifecycle.getVoter().isPresent()
            ? lifecycle.callVoter(
                voter -> CompletableFuture.completedFuture(Optional.of(voter.handlePoll(request))))
            : CompletableFuture.completedFuture(Optional.empty());
    return state.thenApply(
        voterState ->
            new PollResponse(
                context.nodeId(),
                membership.term(),
                membership.position(),
                changeLogEnd,
                voterState));
  }

  private void publishStatus(VoterLifecycle lifecycle) {
    if (lifecycle.getVoter().isEmpty()) {
      isVoter = false;
      waitReason = lifecycle.getFailureReason();
      return;
    }
    var _ =
        lifecycle.callVoter(
            voter -> {
              isVoter = voter.isInConfiguration();
              waitReason = voter.getWaitReason();
              return CompletableFuture.completedFuture(new Empty());
            });
  }

  private <T extends @Nullable Object> CompletableFuture<T> callOnLoop(
      Function<VoterLifecycle, CompletableFuture<T>> operation) {
    Started current = getStarted();
    return CompletableFuture.completedFuture(current.lifecycle())
        .thenComposeAsync(operation, current.context().loop());
  }

  private Started getStarted() {
    Started current = started;
    if (current == null) {
      throw new IllegalStateException(
          "consensus has not started, because this node has no node ID yet");
    }
    return current;
  }
}
