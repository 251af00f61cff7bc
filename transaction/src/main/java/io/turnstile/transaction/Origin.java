package io.turnstile.transaction;

import io.turnstile.log.ChangeLog;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.storage.Store;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transport.Network;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Starts transactions on this node, and commits them through the sequencer. Thread-safe. */
public final class Origin implements TransactionManager {
  /** A transaction that stays open for longer, without staging, loses its snapshot and locks. */
  public static final Duration MAX_TRANSACTION_DURATION = Duration.ofMinutes(5);

  private static final int WORKER_THREAD_COUNT = 4;

  private record ReadIndex(long position, long requestNanos) {}

  private final Environment environment;
  private final OriginContext context;
  private final SnapshotSource snapshots;
  private final long digestSeed;
  private final AtomicLong lastHybridMicros = new AtomicLong();
  private final Map<Long, OriginTransaction> openTransactions = new ConcurrentHashMap<>();
  private volatile @Nullable OriginServices services;
  private volatile @Nullable ReadIndex lastReadIndex;

  /**
   * Creates an origin whose read gate is closed.
   *
   * @param commitLatencyNanos receives the duration of each successful commit with writes
   * @param memoryBudget holds the reads and writes of all open transactions
   */
  public Origin(
      Environment environment,
      Network network,
      ChangeLog changeLog,
      Store store,
      MembershipView membershipView,
      LongConsumer commitLatencyNanos,
      TransactionLimits limits,
      MemoryBudget memoryBudget) {
    this.environment = environment;
    context =
        new OriginContext(
            environment.getClock(),
            network.createEventLoop(environment, "origin", TrafficClass.COMMIT),
            environment.createWorkerPool("origin-worker", WORKER_THREAD_COUNT),
            network,
            changeLog,
            membershipView,
            limits,
            memoryBudget,
            commitLatencyNanos,
            new OriginStatistics());
    snapshots = new SnapshotSource(store);
    digestSeed = environment.getRandom().nextLong();
  }

  /** Connects to the sequencer as this incarnation. Called once, before the gate opens. */
  public void start(SequencerClient.NodeStart nodeStart) {
    var client = new CommitClient(context, nodeStart, snapshots);
    var commits = new SystemCommits(snapshots, context.workers(), this::createRemoteTransaction);
    var stages =
        new StageService(
            context,
            snapshots,
            commits,
            environment.getRandom(),
            new Stage.Owner(nodeStart.nodeId(), nodeStart.incarnation()));
    services =
        new OriginServices(
            context, snapshots, client, commits, stages, new ContendedKeys(context.clock()));
    client.start();
    stages.start();
    context.eventLoop().scheduleRepeatedly(Duration.ofSeconds(1), this::expireTransactions);
  }

  /** Opens the read gate, or closes it with a reason. Closing also fails open transactions. */
  public void setNotServingReason(Optional<String> reason) {
    snapshots.setNotServingReason(reason);
  }

  public OriginStatistics getStatistics() {
    return context.statistics();
  }

  @Override
  public Optional<String> getNotServingReason() {
    return snapshots.getNotServingReason();
  }

  @Override
  public CompletableFuture<Transaction> begin(Freshness freshness) {
    Optional<String> reason = getNotServingReason();
    if (reason.isPresent()) {
      return CompletableFuture.failedFuture(
          new TransactionException(Reason.NOT_SERVING, reason.get()));
    }
    return startAttempt(createRemoteTransaction(), freshness);
  }

  /** Starts the first attempt of a transaction, or a retry. */
  CompletableFuture<Transaction> startAttempt(RemoteTransaction remote, Freshness freshness) {
    CompletableFuture<Snapshot> view =
        switch (freshness) {
          case Freshness.Strict _ -> requestReadIndex().thenCompose(snapshots::acquireSnapshot);
          case Freshness.Validated validated ->
              snapshots.acquireSnapshot(validated.minimumPosition().value());
          case Freshness.Bounded bounded ->
              getRecentReadIndex(bounded.maxStaleness()).thenCompose(snapshots::acquireSnapshot);
        };
    return view.thenApply(
        snapshot -> {
          var transaction =
              new OriginTransaction(this, remote, freshness, snapshot, new ReadSet(digestSeed));
          openTransactions.put(remote.getId(), transaction);
          return transaction;
        });
  }

  CompletableFuture<Long> requestReadIndex() {
    long requestNanos = context.getNowNanos();
    return getServices()
        .client()
        .requestReadIndex()
        .thenApply(
            position -> {
              lastReadIndex = new ReadIndex(position, requestNanos);
              return position;
            });
  }

  OriginServices getServices() {
    return Objects.requireNonNull(services, "the read gate opened before start()");
  }

  void removeTransaction(long transactionId, OriginTransaction transaction) {
    openTransactions.remove(transactionId, transaction);
  }

  private CompletableFuture<Long> getRecentReadIndex(Duration maxStaleness) {
    ReadIndex cached = lastReadIndex;
    return cached != null
            && Duration.ofNanos(context.getNowNanos() - cached.requestNanos())
                    .compareTo(maxStaleness)
                < 0
        ? CompletableFuture.completedFuture(cached.position())
        : requestReadIndex();
  }

  private RemoteTransaction createRemoteTransaction() {
    long transactionId =
        lastHybridMicros.accumulateAndGet(
            environment.getClock().getEpochMicros(), (last, now) -> Math.max(last + 1, now));
    return new RemoteTransaction(getServices().client(), transactionId);
  }

  private void expireTransactions() {
    long oldestStartNanos = context.getNowNanos() - MAX_TRANSACTION_DURATION.toNanos();
    openTransactions.values().forEach(open -> open.expireIfStartedBefore(oldestStartNanos));
  }
}
