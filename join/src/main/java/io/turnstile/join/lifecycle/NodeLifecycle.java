package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.StepRunner;
import io.turnstile.join.StepRunner.Step;
import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.RowDoubt;
import io.turnstile.join.copy.ShardTransfers;
import io.turnstile.join.copy.ShardVerification;
import io.turnstile.join.copy.ShardVerification.Status;
import io.turnstile.join.copy.SnapshotCopier;
import io.turnstile.join.generation.GenerationHost;
import io.turnstile.join.generation.GenerationReplacer;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.Identity;
import io.turnstile.membership.identity.IdentityResolver;
import io.turnstile.membership.identity.RefusalFile;
import io.turnstile.membership.liveness.LivenessMonitor;
import io.turnstile.replication.Tail;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.StateFile;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from process start to serving, and back when it loses a shard or the tail. {@link
 * StateMachine} chooses each {@link State}; this class and {@link ReadinessSteps} do its work, in
 * steps that are repeated until they succeed or the state is left. All state belongs to one event
 * loop.
 */
public final class NodeLifecycle {
  /** Callbacks with which the node starts and stops its other parts. */
  public interface Listener extends IdentityResolver.Listener {
    /** Called once. On a restart this precedes registration, which may need this node's vote. */
    void onIdentityKnown(int nodeId);

    /** Called once, when the start record has committed. */
    void onStarted(NodeStart start);

    /** Opens the read gate if {@code notServingReason} is empty, and closes it otherwise. */
    void onServingChanged(Optional<String> notServingReason);

    /** Called once, if the node is being removed. Completes when its clients have finished. */
    CompletableFuture<Void> drainClients();

    /** Returns whether the node passes its readiness check, which makes it a preferred source. */
    boolean isReady();
  }

  private static final Logger logger = LoggerFactory.getLogger(NodeLifecycle.class);
  private static final Duration DEMOTION_RETRY_INTERVAL = Duration.ofSeconds(10);

  private final JoinDependencies node;
  private final Listener listener;
  private final EventLoop loop;
  private final Executor identityWorker;

  /** Runs the work of the current state, which each change of state cancels. */
  private final StepRunner steps;

  private final IdentityResolver resolver;
  private final ShardVerification verification;
  private final StoredShards storedShards;
  private final PeerShards peerShards;
  private final ReadinessSteps readiness;
  private final JoinProgress progress;
  private final ShardTransfers transfers;
  private final SnapshotCopier copier;
  private final GenerationReplacer replacer;
  private final RejoinPlanner rejoinPlanner;
  private final VoterLogPin voterLogPin;
  private final ShardCommands commands;

  /** Runs the registration and the opening of the store, which no change of state cancels. */
  private final StepRunner startupSteps;

  private final StateMachine machine = new StateMachine();
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  /** Non-null once the start record has committed and the node ID is stored. */
  private @Nullable ServiceAnnouncer announcer;

  /** Completes when the cancelled copies no longer touch the store. No copy starts before that. */
  private CompletableFuture<Void> copiesStopped = CompletableFuture.allOf();

  /** Never reset: the store is opened once in a process. */
  private boolean hasBegunOpeningStore;

  /** Set if the resolver has refused this directory because its node was removed. */
  private volatile boolean isRemoved;

  public NodeLifecycle(
      JoinDependencies node,
      JoinConfiguration configuration,
      CopyLimits limits,
      List<Address> seeds,
      LivenessMonitor liveness,
      GenerationHost generationHost,
      Listener listener) {
    this.node = node;
    this.listener = listener;
    Environment environment = node.environment();
    loop = environment.createEventLoop("join");
    identityWorker = environment.createWorkerPool("join-identity", 1);
    steps = new StepRunner(loop, this::handleFatalFailure);
    resolver =
        new IdentityResolver(
            node,
            configuration,
            seeds,
            liveness,
            loop,
            identityWorker,
            listener,
            new IdentityObserver());
    progress = new JoinProgress(environment.getClock());
    rejoinPlanner = new RejoinPlanner(node, configuration.dataDirectory(), limits, progress);
    startupSteps = new StepRunner(loop, this::handleFatalFailure);
    voterLogPin = new VoterLogPin(node, progress, machine);
    verification =
        new ShardVerification(
            environment.getDisk(),
            configuration.dataDirectory(),
            resolver.getStore(),
            loop,
            identityWorker);
    storedShards = new StoredShards(node.store(), verification, machine, this::markShardMissing);
    peerShards = new PeerShards(node, loop, new LocalShardStates(progress, machine), verification);
    readiness =
        new ReadinessSteps(
            steps,
            new ReadyBarrier(node, loop, identityWorker, progress),
            new DigestComparison(node, loop, peerShards),
            node.store(),
            resolver.getStore(),
            verification,
            new ReadinessObserver());
    transfers =
        new ShardTransfers(
            node,
            configuration,
            limits,
            loop,
            progress,
            listener::isReady,
            peerShards,
            this::handleShardLost);
    copier = transfers.getLiveCopier();
    copier.setInstallationListener(shardIndex -> handleEvent(new Event.ShardInstalled(shardIndex)));
    replacer =
        new GenerationReplacer(
            node,
            generationHost,
            new RefusalFile(
                environment.getDisk(), configuration.dataDirectory().resolve("diverged")),
            loop,
            progress,
            peerShards,
            transfers,
            new ReplacementObserver());
    commands = new ShardCommands(loop, storedShards, replacer, progress);
  }

  public void start() {
    loop.execute(() -> enterState(machine.getState()));
  }

  /** Returns the current progress, on any thread. */
  public JoinStatus getStatus() {
    return progress.getStatus();
  }

  /**
   * A restarted node prefers replay to a faster copy if the thread-safe {@code unarchivedLogCheck},
   * given the addresses of the serving peers, completes with true or fails. Precedes {@link
   * #start}.
   */
  public void setUnarchivedLogCheck(
      Function<List<Address>, CompletableFuture<Boolean>> unarchivedLogCheck) {
    rejoinPlanner.setUnarchivedLogCheck(unarchivedLogCheck);
  }

  /** Replaces {@code --max-copy-rate}; empty means no limit. Callable on any thread. */
  public void setMaxCopyRate(OptionalLong bytesPerSecond) {
    logger.info(
        "Setting maxCopyBytesPerSecond={}",
        bytesPerSecond.isPresent() ? bytesPerSecond.getAsLong() : "unlimited");
    transfers.setMaxBytesPerSecond(bytesPerSecond);
  }

  public RowDoubt getRowDoubt() {
    return peerShards.getRowDoubt();
  }

  /** Leaves the node's link to its commits for a few seconds. Callable on any thread. */
  public void pauseUploads() {
    transfers.pauseUploads();
  }

  /** Completes with a message for the operator if the node can never serve from this directory. */
  public CompletableFuture<String> getFailure() {
    return failure;
  }

  /** Returns whether the cluster has permanently removed this node, on any thread. */
  public boolean isRemoved() {
    int nodeId = progress.getNodeId();
    return isRemoved
        || node.membershipView()
            .getMembership()
            .filter(view -> view.wasRemoved(nodeId))
            .isPresent();
  }

  /** See {@link IdentityResolver#recheckAddress}. Callable on any thread. */
  public CompletableFuture<Boolean> recheckAddress() {
    return CompletableFuture.allOf().thenComposeAsync(_ -> resolver.recheckAddress(), loop);
  }

  /** See {@link PeerShards#findPeerPosition}. Callable on any thread. */
  public CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor) {
    return CompletableFuture.completedFuture(cursor)
        .thenComposeAsync(peerShards::findPeerPosition, loop);
  }

  /** See {@link GenerationReplacer#handleUnrepairableDamage}. Callable on any thread. */
  public void handleUnrepairableDamage(LogPosition damageEnd) {
    loop.execute(() -> replacer.handleUnrepairableDamage(damageEnd));
  }

  /** See {@link IdentityResolver#confirmMove}. Callable on any thread. */
  public CompletableFuture<Integer> confirmMove(List<Integer> excludedNodeIds) {
    return CompletableFuture.completedFuture(excludedNodeIds)
        .thenComposeAsync(resolver::confirmMove, loop);
  }

  /** See {@link ShardCommands#replaceShards}. Callable on any thread. */
  public CompletableFuture<?> replaceShards(List<Integer> shardIndexes, String reason) {
    return commands.replaceShards(shardIndexes, reason);
  }

  /** See {@link ShardCommands#discardOldData}. Callable on any thread. */
  public CompletableFuture<List<Integer>> discardOldData() {
    return commands.discardOldData();
  }

  /**
   * Lists the shards on disk that need no comparison with a peer's before they serve. Callable on
   * any thread, once the node has an ID.
   */
  public CompletableFuture<List<Integer>> listVerifiedShards() {
    return CompletableFuture.allOf()
        .thenComposeAsync(_ -> storedShards.listVerifiedShards(getMembership().shardCount()), loop);
  }

  private void handleEvent(Event event) {
    Phase previousPhase = machine.getState().getPhase();
    Optional<State> next = machine.applyEvent(event);
    voterLogPin.updatePin();
    if (!(machine.getState() instanceof State.ReplacingGeneration)) {
      progress.setShardCounts(machine.getShardCount(), machine.getInstalledShardCount());
    }
    if (next.isPresent() && next.get().getPhase() != previousPhase) {
      logger.info(
          "phase={} appliedPosition={}", next.get().getPhase(), node.store().getAppliedPosition());
    }
    next.ifPresent(this::enterState);
  }

  /** The pinned log can fill the space that the copy needs, and only a demotion releases it. */
  private void retryDemotionIfPinned() {
    if (voterLogPin.isHeld() && !getAnnouncer().hasPendingRequest()) {
      var _ = getAnnouncer().withdrawForRepair();
    }
  }

  private void enterState(State state) {
    steps.cancelSteps();
    publishPhase(state.getPhase());
    switch (state) {
      case State.ResolvingIdentity _ -> resolver.start();
      case State.Registering _ -> {}
      case State.StartingLog _ -> startLog();
      case State.OpeningStore _ -> openStore();
      case State.ReplacingGeneration _ -> replaceGeneration();
      case State.Copying _ -> copyShards();
      case State.CatchingUp _ -> catchUp();
      case State.CheckingDigests _ -> readiness.checkDigests();
      case State.Announcing _ -> readiness.announceServing(getAnnouncer());
      case State.Serving _ -> {
        replacer.deleteRefusal();
        deleteSuccessorAndDownloads();
      }
    }
  }

  private void publishPhase(Phase phase) {
    listener.onServingChanged(
        phase == Phase.SERVING
            ? Optional.empty()
            : Optional.of("the node is not serving yet: phase=" + phase));
    progress.setPhase(
        phase,
        machine.getState() instanceof State.ResolvingIdentity ? !hasLog() : machine.isJoining());
  }

  private void register() {
    int storedNodeId = getIdentity().nodeId();
    if (storedNodeId != 0) {
      startWithNodeId();
    }
    OptionalInt expectedNodeId =
        storedNodeId == 0 ? OptionalInt.empty() : OptionalInt.of(storedNodeId);
    startupSteps.runStep(
        "register",
        () -> node.sequencerClient().startNode(resolver.createDescriptor(), expectedNodeId),
        start ->
            startupSteps.runStep(
                "write the identity",
                () -> resolver.getStore().write(getIdentity().withNodeId(start.nodeId())),
                _ -> finishRegistration(start, expectedNodeId.isEmpty())));
  }

  private void finishRegistration(NodeStart start, boolean isFirstRegistration) {
    resolver.markDirectoryCurrent();
    resolver.setIncarnation(start.incarnation());
    announcer = new ServiceAnnouncer(node, start);
    progress.setBarrier(start.barrier().position());
    if (isFirstRegistration) {
      startWithNodeId();
    }
    loop.scheduleRepeatedly(DEMOTION_RETRY_INTERVAL, this::retryDemotionIfPinned);
    listener.onStarted(start);
    var _ = node.membershipView().addListener(_ -> loop.execute(voterLogPin::updatePin));
    new NodeDeparture(node, loop, start.nodeId(), listener::drainClients).start();
    if (machine.getState() instanceof State.ReplacingGeneration) {
      withdrawForReplacement();
    }
    handleEvent(new Event.Registered());
  }

  /**
   * A restarted voter follows the log and opens its shards before it registers. The registration is
   * a commit, which can need this node as its leader, or as the source of a lagging voter.
   */
  private void startWithNodeId() {
    progress.setNodeId(getIdentity().nodeId());
    if (hasLog()) {
      startupSteps.runStep(
          "choose between the log and the files",
          () -> rejoinPlanner.findReasonToCopy(getIdentity().nodeId(), replacer.mayHaveSuccessor()),
          reason ->
              reason
                  .map(text -> new Tail.Loss(text, /* hasDiverged= */ false))
                  .ifPresentOrElse(replacer::handleTailLost, replacer::startTail));
      if (node.membershipView().getMembership().isPresent()) {
        openStore();
      }
    }
    listener.onIdentityKnown(getIdentity().nodeId());
  }

  private void startLog() {
    steps.runSteps(
        () -> {
          replacer.startTail();
          handleEvent(new Event.LogStarted());
        },
        new Step("withdraw from service", getAnnouncer()::withdrawIfInService),
        new Step(
            "start the change log",
            () ->
                copier
                    .chooseLogStart(getAnnouncer().getStart().barrier())
                    .thenAcceptAsync(node.changeLog()::reset, identityWorker)));
  }

  private void openStore() {
    if (hasBegunOpeningStore) {
      return;
    }
    hasBegunOpeningStore = true;
    int shardCount = getMembership().shardCount();
    startupSteps.runStep(
        "read which shards are verified",
        () -> verification.loadStatuses(shardCount),
        _ ->
            startupSteps.runStep(
                "open the shards",
                () ->
                    node.store()
                        .open(shardCount, getIdentity().hasUnverifiedShards(), new StoreListener()),
                absentShardIndexes -> {
                  verification.markUnverified(absentShardIndexes);
                  handleEvent(new Event.StoreOpened(shardCount, absentShardIndexes));
                  // The registration can need a voter that waits while damaged log is pinned.
                  if (machine.listMissingShardIndexes().isEmpty()) {
                    startupSteps.runStep(
                        "unpin the log", copier::unpinLogWithoutDownloads, _ -> {});
                  }
                }));
  }

  /** An unverified shard is unusable without a peer, so only its files are kept, for reuse. */
  private void replaceGeneration() {
    withdrawForReplacement();
    copiesStopped = copier.cancelCopies();
    steps.runSteps(
        replacer::startReplacement,
        new Step("disable reads", () -> node.store().setServing(false)),
        new Step("stop the copies", () -> copiesStopped),
        new Step(
            "discard the unverified shards",
            () -> storedShards.discardShards(Set.of(Status.UNVERIFIED))));
  }

  /** Nothing waits for the withdrawal, because its commit can need the successor. */
  private void withdrawForReplacement() {
    if (announcer != null) {
      steps.runStep("withdraw from service", announcer::withdrawForRepair, _ -> {});
    }
  }

  /** Shards that are being copied already continue. */
  private void copyShards() {
    copier.enableReopening(machine.listMissingShardIndexes());
    steps.runSteps(
        () -> {
          replacer.deleteSuccessor();
          copier.copyShards(machine.listMissingShardIndexes());
        },
        new Step("withdraw from service", getAnnouncer()::withdrawForRepair),
        new Step("record the unverified shards", verification::saveStatuses),
        new Step("disable reads", () -> node.store().setServing(false)),
        new Step(
            "receive the tail",
            () -> CompletableFuture.allOf(copiesStopped, waitUntilTailContinues())));
  }

  /** If no node can continue an old log, the shards that were copied meanwhile are discarded. */
  private CompletableFuture<?> waitUntilTailContinues() {
    var continuation = new CompletableFuture<Boolean>();
    Registration registration = node.changeLog().addListener(_ -> continuation.complete(true));
    LogPosition endPosition = node.changeLog().getLastBounds().end().position();
    // Appends pause only after the tail has continued, and resume only after the copy has begun.
    if (machine.hasStartedLog()
        || node.changeLog().findAppendPause().isPresent()
        || !endPosition.isBefore(getAnnouncer().getStart().barrier().position())) {
      continuation.complete(true);
    }
    return continuation.thenRunAsync(registration::cancel, loop);
  }

  /** With nothing to copy, the copier deletes the downloads of an earlier process. */
  private void deleteEarlierDownloads() {
    if (!replacer.mayHaveSuccessor()) {
      copier.copyShards(List.of());
    }
  }

  private void deleteSuccessorAndDownloads() {
    replacer.deleteSuccessor();
    deleteEarlierDownloads();
  }

  private void catchUp() {
    deleteEarlierDownloads();
    if (replacer.mayHaveSuccessor()) {
      // The successor takes disk space, and its downloads pin the whole log until they are deleted.
      steps.runSteps(
          this::deleteSuccessorAndDownloads,
          new Step("continue the live log", replacer::waitUntilLiveGenerationAdvances));
    }
    readiness.catchUp();
  }

  private void handleShardLost(int shardIndex, String reason) {
    if (!(machine.getState() instanceof State.ReplacingGeneration)) {
      progress.recordRestart("shardIndex=" + shardIndex + ": " + reason);
    }
    markShardMissing(shardIndex);
  }

  private void markShardMissing(int shardIndex) {
    transfers.handleShardLost(shardIndex);
    handleEvent(new Event.ShardLost(shardIndex));
  }

  private boolean handleFatalFailure(Throwable cause) {
    boolean isFatal =
        cause instanceof SequencerClient.RejectedException
            || cause instanceof StateFile.UnsupportedVersionException;
    // The resolver reports a removal, after it has recorded it.
    if (isFatal && !isRemoved()) {
      failure.complete(String.valueOf(cause.getMessage()));
    }
    return isFatal;
  }

  private boolean hasLog() {
    return node.changeLog().getBounds().isPresent();
  }

  private Identity getIdentity() {
    return resolver.getStore().get();
  }

  private ServiceAnnouncer getAnnouncer() {
    return Objects.requireNonNull(announcer);
  }

  private Membership getMembership() {
    return node.membershipView().getMembership().orElseThrow();
  }

  private final class ReadinessObserver implements ReadinessSteps.Observer {
    @Override
    public void onEvent(Event event) {
      handleEvent(event);
    }

    @Override
    public void onDigestMismatch(List<Integer> shardIndexes) {
      shardIndexes.forEach(copier::handleDigestMismatch);
      shardIndexes.forEach(
          shardIndex -> handleShardLost(shardIndex, "its digest differs from a serving peer's"));
    }

    @Override
    public void onLogDiverged() {
      replacer.handleTailLost(
          new Tail.Loss("its log has commits that the sequencer lacks", /* hasDiverged= */ true));
    }
  }

  private final class StoreListener implements Store.Listener {
    @Override
    public void onShardLost(int shardIndex, String reason) {
      loop.execute(() -> handleShardLost(shardIndex, reason));
    }

    @Override
    public void onReadFailure(int shardIndex, String reason) {
      loop.execute(() -> transfers.handleReadFailure(shardIndex, reason));
    }
  }

  private final class ReplacementObserver implements GenerationReplacer.Observer {
    @Override
    public void onReplacementRequired() {
      handleEvent(new Event.ReplacementRequired());
    }

    @Override
    public void onPhaseChanged(Phase phase) {
      if (phase != getStatus().phase()) {
        logger.info("phase={} of the successor generation", phase);
        publishPhase(phase);
      }
    }

    @Override
    public CompletableFuture<Boolean> hasUnarchivedLog() {
      return rejoinPlanner.hasUnarchivedLog(getIdentity().nodeId());
    }

    @Override
    public CompletableFuture<?> discardUnverifiedShards() {
      return storedShards
          .discardShards(Set.of(Status.UNVERIFIED, Status.UNKNOWN))
          .thenComposeAsync(
              _ -> {
                verification.markAllVerified();
                return resolver.getStore().write(getIdentity().withUnverifiedShards(false));
              },
              loop);
    }

    @Override
    public void onReplacementEnded(boolean isInstalled) {
      // The withdrawal can wait for a demotion indefinitely, and an announcement would wait for it.
      if (announcer != null) {
        announcer.cancelRequests();
      }
      handleEvent(
          isInstalled
              ? new Event.GenerationInstalled(storedShards.listClosedShards())
              : new Event.ReplacementCanceled());
    }

    @Override
    public boolean handleFatalFailure(Throwable cause) {
      return NodeLifecycle.this.handleFatalFailure(cause);
    }
  }

  private final class IdentityObserver implements IdentityResolver.Observer {
    @Override
    public void onWaiting(String reason) {
      listener.onServingChanged(Optional.of("the node is not serving yet: " + reason));
    }

    @Override
    public void onResolved() {
      handleEvent(new Event.IdentityResolved(hasLog(), getIdentity().hasUnverifiedShards()));
      register();
    }

    @Override
    public void onRefused(String reason, boolean wasRemoved) {
      isRemoved = wasRemoved;
      failure.complete(reason);
    }
  }
}
