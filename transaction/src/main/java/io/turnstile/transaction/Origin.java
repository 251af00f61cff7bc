package io.turnstile.transaction;

import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.storage.Store;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.attempt.OriginServices;
import io.turnstile.transaction.attempt.OriginTransaction;
import io.turnstile.transaction.attempt.ReadSet;
import io.turnstile.transaction.attempt.RemoteTransaction;
import io.turnstile.transaction.client.CommitClient;
import io.turnstile.transaction.contention.ContendedStatements;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import io.turnstile.transaction.snapshot.OwnCommits;
import io.turnstile.transaction.snapshot.ReadGate;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageService;
import io.turnstile.transaction.staging.SystemCommits;
import io.turnstile.transport.Network;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts transactions on this node, and commits them through the sequencer. Thread-safe. */
public final class Origin implements TransactionManager {
  /** Counted from a transaction's first write or lock, or from its last staged chunk. */
  public static final Duration MAX_TRANSACTION_DURATION = Duration.ofMinutes(5);

  /** A reader costs only the disk space of the row versions that its snapshot keeps. */
  public static final Duration MAX_READER_DURATION = Duration.ofHours(24);

  /**
   * After the apply or a worker has stalled this long, as with a full or hung disk, this node's
   * locks no longer block other nodes' writers.
   */
  private static final Duration MAX_STALL = Duration.ofSeconds(5);

  /** After the apply has stalled this long, its waiters fail, so that they can use another node. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final int WORKER_THREAD_COUNT = 4;
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** {@link #MAX_STALL} as a number of calls of {@link OriginTransaction#checkTimeouts}. */
  public static final long MAX_STALLED_CHECK_COUNT = MAX_STALL.dividedBy(TIMEOUT_CHECK_INTERVAL);

  private static final Duration HISTORY_POLL_INTERVAL = Duration.ofMillis(10);

  private record ReadIndex(long position, long recoveryCount, long requestNanos) {}

  private final Environment environment;
  private final Store store;
  private final OriginContext context;
  private final ReadGate gate;
  private final MonitoredExecutor workers;
  private final ContendedStatements contendedStatements;
  private final long digestSeed;
  private final AtomicLong lastHybridMicros = new AtomicLong();
  private final Map<Long, OriginTransaction> openTransactions = new ConcurrentHashMap<>();
  private final Map<Long, RemoteTransaction> startingRetries = new ConcurrentHashMap<>();
  private volatile Set<Integer> formerNodeIds = Set.of();
  private volatile @Nullable OriginServices services;
  private volatile @Nullable ReadIndex lastReadIndex;
  private volatile Runnable congestionListener = () -> {};
  private volatile ReadIndexRouting readIndexRouting = ReadIndexRouting.DIRECT;
  private volatile LongSupplier fragmentCounter = () -> 0;

  // Confined to the event loop.
  private long lastFragmentCount;
  private Duration stallAtLastFragment = Duration.ZERO;

  /**
   * Creates an origin whose read gate is closed.
   *
   * @param ownTerm supplies this node's term, on any thread
   * @param onQuorumCommit receives each end of the log for which this node, as a follower, has
   *     counted a majority
   * @param commitLatencyNanos receives the duration of each successful commit with writes
   * @param memoryBudget holds the reads and writes of all open transactions
   */
  public Origin(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      Store store,
      MembershipView membershipView,
      Supplier<TermResponse> ownTerm,
      Consumer<EntryId> onQuorumCommit,
      LongConsumer commitLatencyNanos,
      TransactionLimits limits,
      MemoryBudget memoryBudget) {
    this.environment = environment;
    this.store = store;
    workers =
        new MonitoredExecutor(
            environment.createWorkerPool("origin-worker", WORKER_THREAD_COUNT),
            environment.getClock());
    context =
        new OriginContext(
            environment.getClock(),
            network.createEventLoop(environment, "origin", TrafficClass.COMMIT),
            workers,
            network,
            changeLog,
            membershipView,
            ownTerm,
            () -> readIndexRouting,
            onQuorumCommit,
            limits,
            memoryBudget,
            commitLatencyNanos,
            new OriginStatistics());
    gate = new ReadGate(store, context.statistics());
    contendedStatements =
        new ContendedStatements(context.clock(), context.memoryBudget().getLimitBytes() / 8);
    digestSeed = environment.getRandom().nextLong();
  }

  /**
   * Makes the node refuse reads while {@code verify} lists one of {@code nodeIds} as uncompared.
   */
  public void setFormerNodeIds(Set<Integer> nodeIds) {
    formerNodeIds = nodeIds;
  }

  public Set<Integer> getFormerNodeIds() {
    return formerNodeIds;
  }

  private IntPredicate createOwnIdTest(Stage.Owner owner) {
    return nodeId -> nodeId == owner.nodeId() || formerNodeIds.contains(nodeId);
  }

  /** Connects to the sequencer as this incarnation. Called once, before the gate opens. */
  public void start(SequencerClient.NodeStart nodeStart) {
    var owner = new Stage.Owner(nodeStart.nodeId(), nodeStart.incarnation());
    var client =
        new CommitClient(context, nodeStart, gate, count -> handleRecoveryCount(count, owner));
    long term = context.membershipView().getMembership().orElseThrow().term();
    startServices(
        client,
        new SnapshotProvider(
            gate,
            createOwnIdTest(owner),
            Terms.getRecoveryCount(term),
            CompletableFuture.completedFuture(null)),
        owner);
    client.start();
    context.eventLoop().scheduleRepeatedly(TIMEOUT_CHECK_INTERVAL, this::checkTimeouts);
    context
        .eventLoop()
        .scheduleRepeatedly(Duration.ofSeconds(5), contendedStatements::removeExpiredRows);
  }

  /** Opens the read gate, or closes it with a reason. Closing also fails open transactions. */
  public void setNotServingReason(Optional<String> reason) {
    gate.setNotServingReason(reason);
  }

  /**
   * {@code listener} runs every 100 ms while requests take over a second to reach the sequencer.
   */
  public void setCongestionListener(Runnable listener) {
    congestionListener = listener;
  }

  /** {@code counter} grows while the log's next batch arrives in fragments. */
  public void setFragmentCounter(LongSupplier counter) {
    fragmentCounter = counter;
  }

  public void setReadIndexRouting(ReadIndexRouting routing) {
    readIndexRouting = routing;
  }

  public OriginStatistics getStatistics() {
    return context.statistics();
  }

  @Override
  public Optional<String> getNotServingReason() {
    return gate.getNotServingReason();
  }

  @Override
  public Duration getConnectedDuration() {
    return getServices().client().getConnectedDuration();
  }

  @Override
  public long estimateDiskBytes(KeyRange range) {
    return store.estimateDiskBytes(range);
  }

  @Override
  public VersionGate getVersionGate() {
    return environment.getVersionGate();
  }

  @Override
  public long getSessionTerm() {
    return getServices().client().getSessionTerm();
  }

  @Override
  public long getRecoveryCount() {
    return getServices().snapshots().getRecoveryCount();
  }

  @Override
  public boolean hasHotRows(long statementId) {
    return contendedStatements.hasHotRows(statementId);
  }

  @Override
  public CompletableFuture<Transaction> begin(Freshness freshness, ClientHistory history) {
    Optional<String> reason = getNotServingReason();
    if (reason.isPresent()) {
      if (freshness instanceof Freshness.Fixed fixed) {
        fixed.view().close();
      }
      return CompletableFuture.failedFuture(
          new TransactionException(Reason.NOT_SERVING, reason.get()));
    }
    getStatistics().transactionCount.increment();
    OriginServices current = getServices();
    RemoteTransaction remote = createRemoteTransaction(current.snapshots(), history.userName());
    if (!(freshness instanceof Freshness.Validated(LogPosition minimumPosition))) {
      return startAttempt(current, remote, history, freshness, List.of());
    }
    OwnCommits.State own = history.commits().getState(current.snapshots().getRecoveryCount());
    var position = new LogPosition(Math.max(minimumPosition.value(), own.requiredPosition()));
    return startAttempt(current, remote, history, new Freshness.Validated(position), own.commits());
  }

  /** Starts another attempt of a transaction, which keeps its locks unless that fails. */
  public CompletableFuture<Transaction> startRetry(
      OriginServices current,
      RemoteTransaction remote,
      ClientHistory history,
      Freshness freshness) {
    startingRetries.put(remote.getId(), remote);
    return startAttempt(current, remote, history, freshness, List.of())
        .whenComplete(
            (_, failure) -> {
              startingRetries.remove(remote.getId());
              if (failure != null) {
                remote.release();
              }
            });
  }

  private CompletableFuture<Transaction> startAttempt(
      OriginServices current,
      RemoteTransaction remote,
      ClientHistory history,
      Freshness freshness,
      List<OwnCommits.Commit> ownCommits) {
    SnapshotProvider snapshots = current.snapshots();
    CompletableFuture<Snapshot> view =
        switch (freshness) {
          case Freshness.Fixed fixed ->
              CompletableFuture.completedFuture(snapshots.createSnapshot(fixed.view()));
          case Freshness.Strict _ -> requestReadIndex().thenCompose(snapshots::acquireSnapshot);
          case Freshness.Validated validated ->
              snapshots.acquireSnapshot(validated.minimumPosition().value());
          case Freshness.Bounded bounded ->
              getRecentReadIndex(bounded.maxStaleness()).thenCompose(snapshots::acquireSnapshot);
        };
    return view.thenApply(
        snapshot -> {
          snapshot.setOwnCommits(ownCommits);
          var transaction =
              new OriginTransaction(
                  this, current, remote, history, freshness, snapshot, new ReadSet(digestSeed));
          openTransactions.put(remote.getId(), transaction);
          return transaction;
        });
  }

  public CompletableFuture<Long> requestReadIndex() {
    context.statistics().readIndexCount.increment();
    long requestNanos = context.getNowNanos();
    return getServices()
        .client()
        .requestReadIndex()
        .thenApply(
            position -> {
              lastReadIndex = new ReadIndex(position, getRecoveryCount(), requestNanos);
              return position;
            });
  }

  /**
   * Completes after a round trip through the session, the sequencer and its majority, the tail and
   * the apply. It writes nothing. Call it only once the node has served.
   */
  public CompletableFuture<Void> probeCommitPath() {
    return getServices()
        .client()
        .requestSequencerReadIndex()
        .thenCompose(outcome -> gate.waitUntilApplied(((Outcome.Success) outcome).position()));
  }

  /** Call it only once the node has served. */
  public SystemCommits getSystemCommits() {
    return getServices().commits();
  }

  private OriginServices getServices() {
    return Objects.requireNonNull(services, "the read gate opened before start()");
  }

  public void removeTransaction(long transactionId, OriginTransaction transaction) {
    openTransactions.remove(transactionId, transaction);
  }

  private CompletableFuture<Long> getRecentReadIndex(Duration maxStaleness) {
    ReadIndex cached = lastReadIndex;
    return cached != null
            && cached.recoveryCount() == getRecoveryCount()
            && Duration.ofNanos(context.getNowNanos() - cached.requestNanos())
                    .compareTo(maxStaleness)
                < 0
        ? CompletableFuture.completedFuture(cached.position())
        : requestReadIndex();
  }

  private void startServices(CommitClient client, SnapshotProvider snapshots, Stage.Owner owner) {
    var commits =
        new SystemCommits(
            snapshots,
            context.workers(),
            this::requestReadIndex,
            () -> createRemoteTransaction(snapshots, ""));
    var stages =
        new StageService(
            context,
            snapshots,
            commits,
            environment.getRandom(),
            owner,
            client::getConnectedDuration);
    services = new OriginServices(context, snapshots, client, commits, stages, contendedStatements);
    stages.start();
  }

  /** After a forced recovery, drops everything that may stem from the discarded records. */
  private void handleRecoveryCount(long recoveryCount, Stage.Owner owner) {
    OriginServices previous = getServices();
    if (recoveryCount != previous.snapshots().getRecoveryCount()) {
      previous.snapshots().end();
      var historyReached = new CompletableFuture<Void>();
      startServices(
          previous.client(),
          new SnapshotProvider(gate, createOwnIdTest(owner), recoveryCount, historyReached),
          owner);
      waitForHistory(recoveryCount, historyReached);
    }
  }

  /** A change log that has the discarded records never receives a view of the recovered history. */
  private void waitForHistory(long recoveryCount, CompletableFuture<Void> historyReached) {
    if (context
        .changeLog()
        .getLatestMembership()
        .filter(view -> Terms.getRecoveryCount(view.term()) >= recoveryCount)
        .isPresent()) {
      historyReached.complete(null);
    } else {
      var _ =
          context
              .eventLoop()
              .schedule(HISTORY_POLL_INTERVAL, () -> waitForHistory(recoveryCount, historyReached));
    }
  }

  private RemoteTransaction createRemoteTransaction(SnapshotProvider snapshots, String userName) {
    long transactionId =
        lastHybridMicros.accumulateAndGet(
            environment.getClock().getEpochMicros(), (last, now) -> Math.max(last + 1, now));
    return new RemoteTransaction(
        getServices().client(), context, transactionId, userName, snapshots.getRecoveryCount());
  }

  /** Returns the part of {@code applyStall} after the last fragment that the apply waited for. */
  private Duration subtractTransferTime(Duration applyStall) {
    long fragmentCount = fragmentCounter.getAsLong();
    boolean isAwaitingTransfer =
        fragmentCount != lastFragmentCount
            && context
                .changeLog()
                .getBounds()
                .filter(bounds -> bounds.end().position().value() <= gate.getServedPosition())
                .isPresent();
    lastFragmentCount = fragmentCount;
    if (isAwaitingTransfer || applyStall.compareTo(stallAtLastFragment) < 0) {
      stallAtLastFragment = applyStall;
    }
    return applyStall.minus(stallAtLastFragment);
  }

  private void checkTimeouts() {
    long nowNanos = context.getNowNanos();
    openTransactions.values().forEach(open -> open.checkTimeouts(nowNanos));
    getServices().snapshots().releaseAppliedCommits();
    if (getServices().client().isLinkCongested()) {
      congestionListener.run();
    }
    Duration applyStall = gate.measureStall(nowNanos);
    if (subtractTransferTime(applyStall).compareTo(APPLY_TIMEOUT) >= 0) {
      gate.failStalledWaiters();
    }
    if (applyStall.compareTo(MAX_STALL) >= 0
        || workers.getOldestTaskAge().compareTo(MAX_STALL) >= 0) {
      openTransactions.values().forEach(OriginTransaction::yieldLocks);
      startingRetries.values().forEach(RemoteTransaction::yieldLocksUnlessRequestIsPending);
    }
  }
}
