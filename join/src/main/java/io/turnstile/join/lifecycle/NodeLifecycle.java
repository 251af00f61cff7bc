package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.StepRunner;
import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.ShardVerification;
import io.turnstile.join.copy.SnapshotCopier;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.PeerPositions;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.Identity;
import io.turnstile.membership.identity.IdentityResolver;
import io.turnstile.membership.identity.RefusalFile;
import io.turnstile.membership.liveness.LivenessMonitor;
import io.turnstile.replication.Tail;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.StateFile;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node from process start to serving, and back when it loses a shard or the tail. {@link
 * StateMachine} chooses each {@link State}; this class does its work, in steps that are repeated
 * until they succeed or the state is left. All state belongs to one event loop.
 */
public final class NodeLifecycle {
  /** Callbacks with which the node starts and stops its other parts. */
  public interface Listener extends IdentityResolver.Listener, LogSkipper.VoterLog {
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

  private record Step(String description, Supplier<CompletableFuture<?>> action) {}

  private static final Logger logger = LoggerFactory.getLogger(NodeLifecycle.class);
  private static final Duration MAX_READY_LAG = Duration.ofMillis(500);
  private static final Duration DEMOTION_RETRY_INTERVAL = Duration.ofSeconds(10);

  /** A copy is preferred to a lost shard's old files, unless it cannot start for this long. */
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(5);

  private final JoinDependencies node;
  private final Listener listener;
  private final EventLoop loop;
  private final Executor identityWorker;
  private final StepRunner steps;
  private final IdentityResolver resolver;
  private final ShardVerification verification;
  private final PeerShards peerShards;
  private final ReadyBarrier readyBarrier;
  private final JoinProgress progress;
  private final SnapshotCopier copier;
  private final LogSkipper logSkipper;
  private final DiscardCheck discardCheck;
  private final RejoinPlanner rejoinPlanner;
  private final StepRunner planningSteps;
  private final StateMachine machine = new StateMachine();
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  private @Nullable ServiceAnnouncer announcer;
  private CompletableFuture<Void> copiesStopped = CompletableFuture.allOf();

  /** Keeps the whole log while this node is a voter and lacks a shard. */
  private ChangeLog.@Nullable Pin voterLogPin;

  private boolean isLeaving;

  /** Whether this process has started a new change log since it last served. */
  private boolean hasStartedLog;

  /** From the loss of the tail until the first installation, a shard's loss is only its result. */
  private boolean areAllShardsObsolete;

  /** The log's recovery count, if the tail was last lost because it contradicts the sequencer's. */
  private OptionalLong divergedRecoveryCount = OptionalLong.empty();

  /** The view's recovery count when the tail was lost; empty once the discard has begun. */
  private OptionalLong pendingLossRecoveryCount = OptionalLong.empty();

  private Tail.@Nullable Loss lastLoss;

  private int canceledLossCount;

  private volatile boolean isRemoved;

  public NodeLifecycle(
      JoinDependencies node,
      JoinConfiguration configuration,
      CopyLimits limits,
      List<Address> seeds,
      LivenessMonitor liveness,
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
    logSkipper = new LogSkipper(loop, listener, this::prepareSkip);
    discardCheck =
        new DiscardCheck(
            node.changeLog(),
            new RefusalFile(
                environment.getDisk(), configuration.dataDirectory().resolve("diverged")));
    rejoinPlanner = new RejoinPlanner(node, limits, progress);
    planningSteps = new StepRunner(loop, _ -> false);
    verification =
        new ShardVerification(
            environment.getDisk(),
            configuration.dataDirectory(),
            resolver.getStore(),
            loop,
            identityWorker);
    peerShards = new PeerShards(node, loop, new LocalShardStates(), verification);
    readyBarrier = new ReadyBarrier(node, loop, identityWorker, progress, peerShards);
    copier =
        new SnapshotCopier(
            node,
            configuration,
            limits,
            loop,
            progress,
            listener::isReady,
            peerShards,
            this::handleShardLost);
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
    copier.setMaxBytesPerSecond(bytesPerSecond);
  }

  /** Leaves the node's link to its commits for a few seconds. Callable on any thread. */
  public void pauseUploads() {
    copier.pauseUploads();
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
  public CompletableFuture<Optional<PeerPositions>> findPeerPosition(Cursor cursor) {
    return CompletableFuture.completedFuture(cursor)
        .thenComposeAsync(peerShards::findPeerPosition, loop);
  }

  /** See {@link IdentityResolver#confirmMove}. Callable on any thread. */
  public CompletableFuture<Integer> confirmMove(List<Integer> excludedNodeIds) {
    return CompletableFuture.completedFuture(excludedNodeIds)
        .thenComposeAsync(resolver::confirmMove, loop);
  }

  /**
   * Stops serving, and copies shards again without reusing their files. Callable on any thread.
   * Completes when they are deleted, so that a restart cannot serve them either.
   */
  public CompletableFuture<?> replaceShards(List<Integer> shardIndexes, String reason) {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> {
              List<CompletableFuture<Void>> deletions = new ArrayList<>();
              for (int shardIndex : shardIndexes) {
                handleShardLost(shardIndex, reason);
                deletions.add(node.store().deleteShard(shardIndex));
              }
              return Futures.collectAll(deletions);
            },
            loop);
  }

  /**
   * Lists the shards on disk that need no comparison with a peer's before they serve. Callable on
   * any thread, once the node has an ID.
   */
  public CompletableFuture<List<Integer>> listVerifiedShards() {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> {
              int shardCount = getMembership().shardCount();
              List<Integer> lostIndexes =
                  machine.getState() instanceof State.Copying
                      ? machine.listMissingShardIndexes()
                      : List.of();
              return node.store()
                  .listStoredShards(shardCount)
                  .thenCombine(
                      verification.listStatuses(shardCount),
                      (storedIndexes, statuses) ->
                          storedIndexes.stream()
                              .filter(
                                  index ->
                                      statuses.get(index) == ShardVerification.Status.VERIFIED
                                          && !lostIndexes.contains(index))
                              .toList());
            },
            loop);
  }

  private void handleEvent(Event event) {
    Phase previousPhase = machine.getState().getPhase();
    Optional<State> next = machine.applyEvent(event);
    updateVoterLogPin();
    progress.setShardCounts(machine.getShardCount(), machine.getInstalledShardCount());
    if (next.isPresent() && next.get().getPhase() != previousPhase) {
      logger.info(
          "phase={} appliedPosition={}", next.get().getPhase(), node.store().getAppliedPosition());
    }
    next.ifPresent(this::enterState);
  }

  /**
   * A voter's acknowledgment counts as a copy of the commit. For a missing shard that copy is the
   * log alone, and an absent voter needs it if the leader's disk is lost. A shard copy pins only
   * the log after its own snapshot, which may never be installed.
   */
  private void updateVoterLogPin() {
    boolean isPinRequired =
        !machine.listMissingShardIndexes().isEmpty()
            && node.membershipView()
                .getMembership()
                .flatMap(view -> view.findMember(progress.getNodeId()))
                .filter(Member::isVoter)
                .isPresent();
    if (isPinRequired && voterLogPin == null) {
      voterLogPin = node.changeLog().createPin(LogPosition.ZERO);
    } else if (!isPinRequired && voterLogPin != null) {
      voterLogPin.cancel();
      voterLogPin = null;
    }
  }

  /** The pinned log can fill the space that the copy needs, and only a demotion releases it. */
  private void retryDemotionIfPinned() {
    if (voterLogPin != null && !getAnnouncer().hasPendingRequest()) {
      var _ = getAnnouncer().withdrawForRepair();
    }
  }

  private void enterState(State state) {
    steps.cancelSteps();
    publishPhase(state.getPhase());
    switch (state) {
      case State.ResolvingIdentity _ -> resolver.start();
      case State.Registering _ -> register();
      case State.StartingLog starting -> startLog(starting);
      case State.OpeningStore _ -> openStore();
      case State.Copying _ -> copyShards();
      case State.CatchingUp _ -> catchUp();
      case State.CheckingDigests _ -> checkDigests();
      case State.Announcing _ -> announceServing();
      case State.Serving _ -> {
        hasStartedLog = false;
        // The log has continued to a barrier of the sequencer, so an earlier refusal is obsolete.
        var _ = CompletableFuture.runAsync(discardCheck.refusalFile()::delete, identityWorker);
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
    steps.runStep(
        "register",
        () -> node.sequencerClient().startNode(resolver.createDescriptor(), expectedNodeId),
        start ->
            runSteps(
                () -> finishRegistration(start, expectedNodeId.isEmpty()),
                createIdentityStep(getIdentity().withNodeId(start.nodeId()))));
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
    var _ = node.membershipView().addListener(_ -> loop.execute(this::leaveIfRequested));
    var _ = node.membershipView().addListener(_ -> loop.execute(this::updateVoterLogPin));
    var _ = node.membershipView().addListener(_ -> loop.execute(this::cancelTailLossIfRecovered));
    leaveIfRequested();
    cancelTailLossIfRecovered();
    handleEvent(new Event.Registered());
  }

  /** A restarted voter follows the log before it registers, because it may have to sequence. */
  private void startWithNodeId() {
    progress.setNodeId(getIdentity().nodeId());
    if (hasLog()) {
      planningSteps.runStep(
          "choose between the log and the files",
          () -> rejoinPlanner.findReasonToCopy(getIdentity().nodeId()),
          reason ->
              reason
                  .map(text -> createLoss(text, /* hasDiverged= */ false))
                  .ifPresentOrElse(this::handleTailLost, this::startTail));
    }
    listener.onIdentityKnown(getIdentity().nodeId());
  }

  private void startTail() {
    node.tail().start(getIdentity().nodeId(), loss -> loop.execute(() -> handleTailLost(loss)));
  }

  private void startLog(State.StartingLog state) {
    copiesStopped = copier.cancelCopies();
    runSteps(
        () -> {
          hasStartedLog = true;
          if (machine.getShardCount() > 0) {
            verification.markUnverified(machine.listMissingShardIndexes());
          }
          startTail();
          handleEvent(new Event.LogStarted());
        },
        new Step("withdraw from service", getAnnouncer()::withdrawIfInService),
        new Step("stop skipping the log", logSkipper::stop),
        new Step("check that the log may be discarded", this::checkLogMayBeDiscarded),
        new Step("find a current copy of every shard", this::checkCurrentCopiesExist),
        new Step("stop the tail and discard the shards", this::prepareReset),
        new Step("start the change log", () -> resetLogUnlessVoter(state.isTailLost())));
  }

  private CompletableFuture<?> checkLogMayBeDiscarded() {
    if (!hasLog()) {
      return CompletableFuture.allOf();
    }
    OptionalLong recoveryCount = divergedRecoveryCount;
    return getAnnouncer()
        .withdraw()
        .thenAcceptAsync(
            view ->
                discardCheck.checkLogMayBeDiscarded(
                    view,
                    recoveryCount.equals(OptionalLong.of(Terms.getRecoveryCount(view.term())))),
            identityWorker);
  }

  /**
   * Fails unless other members have every shard at a new barrier. The view is no evidence: it lists
   * a member as serving until its failure is detected or its withdrawal commits.
   */
  private CompletableFuture<?> checkCurrentCopiesExist() {
    if (pendingLossRecoveryCount.isEmpty()) {
      return CompletableFuture.allOf();
    }
    List<Integer> shardIndexes = IntStream.range(0, getMembership().shardCount()).boxed().toList();
    return node.sequencerClient()
        .appendBarrier(getIdentity().nodeId(), false)
        .thenComposeAsync(
            barrier -> peerShards.checkTrustedCopiesExist(shardIndexes, barrier), loop);
  }

  /**
   * If all voters serve, each acknowledgment stands for a complete copy, so no commit depends on
   * this node's shards. The view is current, because it came with the answer to the withdrawal.
   */
  private CompletableFuture<Void> prepareReset() {
    if (pendingLossRecoveryCount.isEmpty()
        || getMembership().members().stream()
            .filter(Member::isVoter)
            .allMatch(voter -> voter.servingSince().isPresent())) {
      return stopLogReaders();
    }
    int expectedCanceledLossCount = canceledLossCount;
    // The probe can fail for hours, so each attempt needs a new view and a new check of the copies.
    return checkLogMayBeDiscarded()
        .thenComposeAsync(_ -> checkCurrentCopiesExist(), loop)
        .thenComposeAsync(
            _ -> stopLogReadersUnlessContinued(getMembership(), expectedCanceledLossCount), loop);
  }

  /**
   * Makes the same checks as a reset of the log: a refusal ends the process, and the skip fails
   * unless other members have every shard.
   */
  private CompletableFuture<Void> prepareSkip(CommitPoint point) {
    int expectedCanceledLossCount = canceledLossCount;
    return CompletableFuture.runAsync(
            () ->
                point
                    .membership()
                    .ifPresent(
                        view ->
                            discardCheck.checkLogMayBeDiscarded(view, /* isContradicted= */ false)),
            identityWorker)
        .whenCompleteAsync(
            (_, cause) -> {
              if (cause != null) {
                var _ = handleFatalFailure(Futures.unwrapFailure(cause));
              }
            },
            loop)
        .thenCompose(_ -> checkCopiesExistForSkip(point))
        .thenComposeAsync(
            _ ->
                stopLogReadersUnlessContinued(
                    point.membership().orElseGet(this::getMembership), expectedCanceledLossCount),
            loop);
  }

  private CompletableFuture<Void> stopLogReadersUnlessContinued(
      Membership view, int expectedCanceledLossCount) {
    return cancelTailLossIfContinued(view)
        .thenComposeAsync(
            _ ->
                canceledLossCount == expectedCanceledLossCount
                    ? stopLogReaders()
                    : CompletableFuture.failedFuture(
                        new IllegalStateException("the loss of the tail has been canceled")),
            loop);
  }

  /**
   * A restarted leader opens its shards only after a commit, which needs the skip. Its log
   * continues the shards on its disk, so those count as copies too.
   */
  private CompletableFuture<Void> checkCopiesExistForSkip(CommitPoint point) {
    List<Integer> shardIndexes = IntStream.range(0, getMembership().shardCount()).boxed().toList();
    return CompletableFuture.allOf(peerShards.checkTrustedCopiesExist(shardIndexes, point.cursor()))
        .exceptionallyCompose(
            cause ->
                listener
                    .listLeaderShards()
                    .thenCompose(
                        leaderIndexes ->
                            leaderIndexes.containsAll(shardIndexes)
                                ? CompletableFuture.allOf()
                                : CompletableFuture.failedFuture(cause)));
  }

  /**
   * One of two voters keeps its vote. It has acknowledged its own withdrawal, so its log is
   * current.
   */
  private CompletableFuture<?> resetLogUnlessVoter(boolean isTailLost) {
    return chooseLogStart(isTailLost)
        .thenAcceptAsync(
            start -> {
              if (!hasLog()
                  || getMembership()
                      .findMember(progress.getNodeId())
                      .filter(Member::isVoter)
                      .isEmpty()) {
                node.changeLog().reset(start);
              }
            },
            identityWorker);
  }

  /** Shards that are not open yet cannot cross the gap either. */
  private CompletableFuture<Void> stopLogReaders() {
    pendingLossRecoveryCount = OptionalLong.empty();
    List<Integer> shardIndexes =
        machine.isTailLost()
            ? IntStream.range(0, getMembership().shardCount()).boxed().toList()
            : machine.getState() instanceof State.StartingLog state
                ? state.discardedShardIndexes()
                : List.of();
    return copiesStopped
        .thenCompose(_ -> node.tail().stop())
        .thenComposeAsync(
            _ ->
                CompletableFuture.allOf(
                    shardIndexes.stream()
                        .map(node.store()::discardShard)
                        .toArray(CompletableFuture<?>[]::new)),
            loop);
  }

  /**
   * Only the first log of a join starts early enough to share other joiners' snapshots, because the
   * cursor of one could be lost again and again.
   */
  private CompletableFuture<Cursor> chooseLogStart(boolean isTailLost) {
    CompletableFuture<Cursor> barrier =
        isTailLost
            ? appendBarrierAndUpdateView()
            : CompletableFuture.completedFuture(getAnnouncer().getStart().barrier());
    return hasStartedLog ? barrier : barrier.thenComposeAsync(copier::chooseLogStart, loop);
  }

  /**
   * A new log skips the membership changes before its start, so the view must have them first: the
   * sequencer's answer to a start record or to a withdrawal carries its current view.
   */
  private CompletableFuture<Cursor> appendBarrierAndUpdateView() {
    return node.sequencerClient()
        .appendBarrier(getIdentity().nodeId(), false)
        .thenComposeAsync(barrier -> getAnnouncer().withdraw().thenApply(_ -> barrier), loop);
  }

  private void openStore() {
    int shardCount = getMembership().shardCount();
    Store.Listener storeListener =
        (shardIndex, reason) -> loop.execute(() -> handleShardLost(shardIndex, reason));
    runSteps(
        () ->
            steps.runStep(
                "open the shards",
                () ->
                    node.store()
                        .open(shardCount, getIdentity().hasUnverifiedShards(), storeListener),
                absentShardIndexes -> {
                  verification.markUnverified(absentShardIndexes);
                  handleEvent(new Event.StoreOpened(shardCount, absentShardIndexes));
                }),
        new Step("read which shards are verified", () -> verification.loadStatuses(shardCount)));
  }

  /** Shards that are being copied already continue. */
  private void copyShards() {
    runSteps(
        () -> copier.copyShards(machine.listMissingShardIndexes(), this::handleShardInstalled),
        new Step("withdraw from service", getAnnouncer()::withdrawForRepair),
        new Step("record the unverified shards", verification::saveStatuses),
        new Step("disable reads", () -> node.store().setServing(false)),
        new Step(
            "receive the tail",
            () -> CompletableFuture.allOf(copiesStopped, waitUntilTailContinues())));
    var delay = new CompletableFuture<Boolean>();
    loop.schedule(REOPEN_DELAY, () -> delay.complete(true));
    steps.runStep(
        "wait for the start of the copy",
        () -> delay,
        _ -> machine.listMissingShardIndexes().forEach(this::reopenUnlessCopied));
  }

  /**
   * The steps before a copy need a sequencer, and a forced recovery counts no missing shard.
   * Serving still needs a barrier, and an announcement that follows the pending withdrawal.
   */
  private void reopenUnlessCopied(int shardIndex) {
    steps.runStep(
        "reopen shardIndex=" + shardIndex,
        () ->
            machine.listMissingShardIndexes().contains(shardIndex)
                ? copier.reopenUnofferedShard(shardIndex)
                : CompletableFuture.completedFuture(false),
        isOpen -> {
          if (isOpen
              && copier.canReopen(shardIndex)
              && machine.listMissingShardIndexes().contains(shardIndex)) {
            logger.info(
                "Using the old files of shardIndex={} again, because its copy cannot start",
                shardIndex);
            handleShardInstalled(shardIndex);
          }
        });
  }

  /** If no node can continue an old log, the shards that were copied meanwhile are discarded. */
  private CompletableFuture<?> waitUntilTailContinues() {
    var continuation = new CompletableFuture<Boolean>();
    Registration registration = node.changeLog().addListener(_ -> continuation.complete(true));
    LogPosition endPosition = node.changeLog().getLastBounds().end().position();
    // Appends pause only after the tail has continued, and resume only after the copy has begun.
    if (hasStartedLog
        || node.changeLog().findAppendPause().isPresent()
        || !endPosition.isBefore(getAnnouncer().getStart().barrier().position())) {
      continuation.complete(true);
    }
    return continuation.thenRunAsync(registration::cancel, loop);
  }

  private void catchUp() {
    // With nothing to copy, this deletes the partial snapshots of an earlier process.
    copier.copyShards(List.of(), this::handleShardInstalled);
    waitUntilLagIsLow(() -> handleEvent(new Event.CaughtUp()));
  }

  private void checkDigests() {
    steps.runStep(
        "compare digests",
        () -> failAtRecovery(readyBarrier.findMismatchedShards(getIdentity().nodeId())),
        mismatchedShardIndexes -> {
          verification.markUnverified(mismatchedShardIndexes);
          if (mismatchedShardIndexes.isEmpty()) {
            verification.markAllVerified();
            handleEvent(new Event.DigestsMatched());
          }
          mismatchedShardIndexes.forEach(copier::handleDigestMismatch);
          mismatchedShardIndexes.forEach(
              shardIndex ->
                  handleShardLost(shardIndex, "its digest differs from a serving peer's"));
        });
  }

  private void announceServing() {
    Step announcement = new Step("announce serving", getAnnouncer()::announceServing);
    runSteps(
        () ->
            waitUntilLagIsLow(
                () -> runSteps(() -> handleEvent(new Event.Announced()), announcement)),
        new Step("enable reads", () -> node.store().setServing(true)),
        createIdentityStep(getIdentity().withUnverifiedShards(false)));
  }

  /** Drains only after the demotion, so that a removal that cannot proceed costs no capacity. */
  private void leaveIfRequested() {
    int nodeId = getIdentity().nodeId();
    if (!isLeaving
        && getMembership()
            .findMember(nodeId)
            .filter(member -> member.isLeaving() && !member.isVoter())
            .isPresent()) {
      isLeaving = true;
      logger.info("nodeId={} is being removed; draining its clients", nodeId);
      CompletableFuture<Void> drained = listener.drainClients();
      // A rejection means that the cluster still needs this node's vote or data.
      new StepRunner(loop, _ -> false)
          .runStep(
              "leave the cluster",
              () -> drained.thenCompose(_ -> node.sequencerClient().leaveCluster(nodeId)),
              _ -> {});
    }
  }

  private void handleShardInstalled(int shardIndex) {
    areAllShardsObsolete = false;
    handleEvent(new Event.ShardInstalled(shardIndex));
  }

  private void handleShardLost(int shardIndex, String reason) {
    copier.handleShardLost(shardIndex);
    if (!machine.isTailLost() && !areAllShardsObsolete) {
      progress.recordRestart("shardIndex=" + shardIndex + ": " + reason);
    }
    handleEvent(new Event.ShardLost(shardIndex));
  }

  private Tail.Loss createLoss(String reason, boolean hasDiverged) {
    return new Tail.Loss(
        reason, hasDiverged, node.changeLog().getLastBounds().end().position(), Set.of());
  }

  private void handleTailLost(Tail.Loss loss) {
    if (!machine.isTailLost()) {
      planningSteps.cancelSteps();
      areAllShardsObsolete = true;
      pendingLossRecoveryCount = OptionalLong.of(Terms.getRecoveryCount(getMembership().term()));
      lastLoss = loss;
      divergedRecoveryCount =
          loss.hasDiverged()
              ? OptionalLong.of(Terms.getRecoveryCount(node.changeLog().getCommitPoint().term()))
              : OptionalLong.empty();
      progress.recordRestart("every shard: " + loss.reason());
      logSkipper.start();
      handleEvent(new Event.TailLost());
    }
  }

  /**
   * A forced recovery can continue this node's log, and depend on its shards. If it does not, the
   * tail is lost again.
   */
  private void cancelTailLossIfRecovered() {
    long term = getMembership().term();
    if (pendingLossRecoveryCount.isPresent()
        && Terms.getRecoveryCount(term) > pendingLossRecoveryCount.getAsLong()) {
      logger.info(
          "Keeping the log and the shards, because a forced recovery precedes term={}", term);
      cancelTailLoss();
    }
  }

  /**
   * The last check before a discard. A node that was unreachable when the tail was lost may have a
   * log that, with this node's shards, is the second copy of the data. No log of the cluster's
   * history continues one that the sequencer contradicts.
   */
  private CompletableFuture<Void> cancelTailLossIfContinued(Membership view) {
    Tail.Loss loss = lastLoss;
    if (pendingLossRecoveryCount.isEmpty() || loss == null || loss.hasDiverged()) {
      return CompletableFuture.allOf();
    }
    int expectedCanceledLossCount = canceledLossCount;
    return node.tail()
        .probeContinuation(getIdentity().nodeId(), view, loss)
        .thenAcceptAsync(
            canContinue -> {
              if (canContinue
                  && pendingLossRecoveryCount.isPresent()
                  && canceledLossCount == expectedCanceledLossCount) {
                logger.info(
                    "Keeping the log and the shards, because a node continues the log after position={}",
                    loss.position());
                cancelTailLoss();
              }
            },
            loop);
  }

  private void cancelTailLoss() {
    // The withdrawal may wait for a demotion indefinitely, and an announcement would wait for it.
    if (announcer != null) {
      announcer.cancelRequests();
    }
    pendingLossRecoveryCount = OptionalLong.empty();
    canceledLossCount++;
    areAllShardsObsolete = false;
    var _ = logSkipper.stop();
    startTail();
    handleEvent(new Event.TailLossCanceled());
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

  /** Runs {@code sequence} in order, and then {@code onDone}, unless the state is left first. */
  private void runSteps(Runnable onDone, Step... sequence) {
    Runnable rest = onDone;
    for (Step step : List.of(sequence).reversed()) {
      Runnable next = rest;
      rest =
          () ->
              steps.runStep(
                  step.description(),
                  () -> CompletableFuture.allOf(step.action().get()),
                  _ -> next.run());
    }
    rest.run();
  }

  private Step createIdentityStep(Identity identity) {
    return new Step("write the identity", () -> resolver.getStore().write(identity));
  }

  private void waitUntilLagIsLow(Runnable onDone) {
    steps.runStep(
        "apply through a barrier",
        () -> failAtRecovery(readyBarrier.applyThroughNewBarrier(getIdentity().nodeId())),
        lag -> {
          if (lag.isEmpty()) {
            handleTailLost(
                createLoss(
                    "its log has commits that the sequencer lacks", /* hasDiverged= */ true));
          } else if (lag.get().compareTo(MAX_READY_LAG) <= 0) {
            onDone.run();
          } else {
            waitUntilLagIsLow(onDone);
          }
        });
  }

  /** A forced recovery can discard the barrier that {@code step} waits for, so it is repeated. */
  private <T> CompletableFuture<T> failAtRecovery(CompletableFuture<T> step) {
    long recoveryCount = Terms.getRecoveryCount(getMembership().term());
    Registration registration =
        node.changeLog()
            .addListener(
                batch -> {
                  if (Terms.getRecoveryCount(batch.getTerm()) > recoveryCount) {
                    step.completeExceptionally(
                        new IllegalStateException(
                            "a forced recovery has begun term=" + batch.getTerm()));
                  }
                });
    var _ = step.whenComplete((_, _) -> registration.cancel());
    return step;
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

  private final class LocalShardStates implements PeerShards.LocalShards {
    @Override
    public int getNodeId() {
      return progress.getNodeId();
    }

    @Override
    public boolean isFollowingLog() {
      return machine.getState().getPhase().compareTo(Phase.COPYING) >= 0;
    }

    @Override
    public boolean isMissing(int shardIndex) {
      return machine.listMissingShardIndexes().contains(shardIndex);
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
    }

    @Override
    public void onRefused(String reason, boolean wasRemoved) {
      isRemoved = wasRemoved;
      failure.complete(reason);
    }
  }
}
