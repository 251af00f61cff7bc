package io.turnstile.subscriber;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.subscription.SourcePosition;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.Subscriber;
import io.turnstile.sql.subscription.Subscription;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.subscription.SubscriptionStore.Fence;
import io.turnstile.sql.subscription.WorkerStatus;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.Connector;
import io.turnstile.subscriber.source.SourceSlot;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the subscriptions that this node has claimed, and claims those that have no worker or whose
 * heartbeat has stopped. Only the worker with the stored fence can commit, so the timeout affects
 * no result.
 */
public final class SubscriptionService implements Subscriber, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionService.class);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_RETRY_DELAY_SECONDS = 10;

  /** A subscription as this node's store has it. */
  public record State(Subscription subscription, boolean hasWorker, WorkerStatus status) {
    /** Returns the age of the source's last applied commit; 0 before the first worker. */
    public double getLagSeconds() {
      long timestamp = status.appliedTimestamp();
      return timestamp == 0 ? 0 : Math.max(0, readClock() - timestamp) / 1e6;
    }
  }

  /** A stored heartbeat, and the time at which this node first saw it. */
  private record Observation(long heartbeatCount, long sinceNanos) {}

  private final SqlEngine engine;
  private final TransactionManager transactions;
  private final IntSupplier ownNodeId;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("subscriptions").daemon().factory());
  private final Map<Long, SubscriptionWorker> workersById = new ConcurrentHashMap<>();
  private volatile List<State> states = List.of();

  // Confined to the executor's thread.
  private final Map<Long, Observation> observationsById = new HashMap<>();

  public SubscriptionService(
      SqlEngine engine, TransactionManager transactions, IntSupplier ownNodeId) {
    this.engine = engine;
    this.transactions = transactions;
    this.ownNodeId = ownNodeId;
  }

  public void start() {
    engine.setSubscriber(this);
    long periodMillis = POLL_PERIOD.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            this::maintainSubscriptions, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns the result of the last poll. */
  public List<State> getStates() {
    return states;
  }

  @Override
  public void close() {
    executor.shutdown();
    workersById.values().forEach(SubscriptionWorker::stop);
    workersById.values().forEach(worker -> worker.waitUntilStopped(STOP_TIMEOUT));
  }

  private void maintainSubscriptions() {
    try {
      if (transactions.getNotServingReason().isPresent()) {
        // The slot must be free for the node that takes over.
        List.copyOf(workersById.keySet()).forEach(this::stopWorker);
        return;
      }
      Map.copyOf(workersById).forEach(this::maintainWorker);
      states = readStates();
      observationsById
          .keySet()
          .retainAll(states.stream().map(state -> state.subscription.id()).toList());
      states.stream().filter(this::isClaimable).forEach(this::claimSubscription);
    } catch (TransactionException e) {
      LOGGER.debug("The poll of subscriptions will be repeated: {}", e.getMessage());
    } catch (RuntimeException e) {
      if (!executor.isShutdown()) {
        LOGGER.warn("The poll of subscriptions has failed, and will be repeated: {}", e.toString());
      }
    }
  }

  /** Needs no sequencer. */
  private List<State> readStates() {
    try (Transaction transaction =
        InternalTransactions.await(transactions.begin(new Freshness.Validated(LogPosition.ZERO)))) {
      return SubscriptionStore.listSubscriptions(transaction).stream()
          .map(subscription -> readState(transaction, subscription))
          .toList();
    }
  }

  private static State readState(Transaction transaction, Subscription subscription) {
    var store = new SubscriptionStore(subscription.id());
    return new State(
        subscription, store.findFence(transaction).isPresent(), store.getStatus(transaction));
  }

  /** After a failure, all nodes wait for a time that grows with the count, and any may then try. */
  private boolean isClaimable(State state) {
    long nowNanos = System.nanoTime();
    long id = state.subscription.id();
    Observation observation =
        observationsById.merge(
            id,
            new Observation(state.status.heartbeatCount(), nowNanos),
            (earlier, later) -> earlier.heartbeatCount == later.heartbeatCount ? earlier : later);
    int failureCount = state.status.failureCount();
    Duration delay =
        state.hasWorker
            ? TAKEOVER_TIMEOUT
            : Duration.ofSeconds(Math.clamp(failureCount - 1L, 0, MAX_RETRY_DELAY_SECONDS));
    return state.subscription.isEnabled()
        && !workersById.containsKey(id)
        && nowNanos - observation.sinceNanos >= delay.toNanos();
  }

  private void claimSubscription(State observed) {
    Subscription subscription = observed.subscription;
    var store = new SubscriptionStore(subscription.id());
    var fence = new Fence(UUID.randomUUID());
    boolean isClaimed =
        InternalTransactions.run(
            transactions,
            transaction -> {
              if (SubscriptionStore.findSubscription(transaction, subscription.name())
                  .map(current -> readState(transaction, current))
                  .filter(observed::equals)
                  .isEmpty()) {
                return false;
              }
              WorkerStatus old = observed.status;
              store.putFence(transaction, fence);
              store.putStatus(
                  transaction,
                  createStatus(
                      old,
                      old.appliedTimestamp() == 0 ? readClock() : old.appliedTimestamp(),
                      old.failureCount(),
                      old.error()));
              return true;
            });
    if (isClaimed && !executor.isShutdown()) {
      if (observed.status.failureCount() == 0) {
        LOGGER.info("Running subscription={}", subscription.name());
      }
      workersById.put(
          subscription.id(),
          new SubscriptionWorker(
              new WorkerContext(engine, transactions, subscription, fence), this::notifyChange));
    }
  }

  /** Stores a heartbeat, or the worker's failure. A worker that cannot do either is stopped. */
  private void maintainWorker(long id, SubscriptionWorker worker) {
    Optional<String> error = worker.findError();
    Optional<WorkerStatus> previous = Optional.empty();
    try {
      previous =
          InternalTransactions.run(
              transactions, transaction -> storeStatus(transaction, worker.getContext(), error));
    } finally {
      if (previous.isEmpty() || error.isPresent()) {
        stopWorker(id);
      }
    }
    if (error.isPresent() && !error.equals(previous.map(WorkerStatus::error))) {
      LOGGER.warn(
          "Subscription={} has failed, and will be repeated: {}",
          worker.getContext().getSubscription().name(),
          error.get());
    }
  }

  /** Returns the previous status, or empty if the worker has lost its fence. */
  private Optional<WorkerStatus> storeStatus(
      Transaction transaction, WorkerContext worker, Optional<String> error) {
    SubscriptionStore store = worker.getStore();
    if (!store.findFence(transaction).equals(Optional.of(worker.getFence()))) {
      return Optional.empty();
    }
    WorkerStatus old = store.getStatus(transaction);
    boolean hasProgressed = worker.hasProgressed();
    store.putStatus(
        transaction,
        createStatus(
            old,
            worker.getAppliedTimestamp() == 0
                ? old.appliedTimestamp()
                : worker.getAppliedTimestamp(),
            (hasProgressed ? 0 : old.failureCount()) + (error.isPresent() ? 1 : 0),
            error.orElse(hasProgressed ? "" : old.error())));
    if (error.isPresent()) {
      store.deleteFence(transaction);
    }
    return Optional.of(old);
  }

  private WorkerStatus createStatus(
      WorkerStatus old, long appliedTimestamp, int failureCount, String error) {
    return new WorkerStatus(
        old.heartbeatCount() + 1, ownNodeId.getAsInt(), appliedTimestamp, failureCount, error);
  }

  private static long readClock() {
    return DateTimes.fromInstant(Instant.now());
  }

  private void stopWorker(long id) {
    Optional.ofNullable(workersById.remove(id)).ifPresent(SubscriptionWorker::stop);
  }

  @Override
  public void notifyChange() {
    try {
      executor.execute(this::maintainSubscriptions);
    } catch (RejectedExecutionException _) {
      // The node is stopping, and the others poll.
    }
  }

  @Override
  public Subscription.Connection parseConnection(String text) {
    ConnectionString parsed = ConnectionString.parse(text);
    return new Subscription.Connection(parsed.formatWithSecrets(), parsed.toString());
  }

  @Override
  public List<SubscribedTable.Source> listTables(
      Subscription subscription, ExecutionContext context) {
    return callSource(
        subscription,
        context,
        connector ->
            SourceTable.readTables(
                    connector.connect(Connector.LONG_TIMEOUT), subscription.publicationNames())
                .values()
                .stream()
                .map(SourceTable::source)
                .toList());
  }

  @Override
  public SourcePosition createSlot(Subscription subscription, ExecutionContext context) {
    return callSource(
        subscription,
        context,
        connector -> new SourceSlot(connector, subscription.slotName().orElseThrow()).create());
  }

  @Override
  public void dropSlot(Subscription subscription, ExecutionContext context) {
    callSource(
        subscription,
        context,
        connector -> {
          new SourceSlot(connector, subscription.slotName().orElseThrow()).drop();
          return true;
        });
  }

  /** Runs {@code call} on another thread, so that the statement can be canceled. */
  private static <T> T callSource(
      Subscription subscription, ExecutionContext context, Function<Connector, T> call) {
    Connector connector = SubscriptionWorker.createConnector(subscription);
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(() -> call.apply(connector), Thread::startVirtualThread);
    try {
      return context.await(result);
    } finally {
      Thread.startVirtualThread(
          () -> {
            if (!result.isDone()) {
              connector.cancelStatements();
            }
            connector.close();
          });
    }
  }
}
