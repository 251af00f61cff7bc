package io.turnstile.simulator;

import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.simulator.StatementTimeouts.StatementTimeoutException;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.TransactionManager;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client of one node's process: runs {@link WritePrograms} and reads seat maps. */
final class SimulatedClient {
  /** What all clients of a simulation share. */
  static final class Sale {
    private final int eventCount;
    private final double maxThinkMillis;

    /** The highest acknowledged version, by the simulated time in nanoseconds. */
    private final NavigableMap<Long, LogPosition> acknowledgedVersions =
        new TreeMap<>(Map.of(Long.MIN_VALUE, LogPosition.ZERO));

    private final Runnable onAcknowledgment;
    private boolean isOpen = true;
    private double timeoutProbability;

    Sale(int eventCount, double maxThinkMillis, Runnable onAcknowledgment) {
      this.onAcknowledgment = onAcknowledgment;
      this.eventCount = eventCount;
      this.maxThinkMillis = maxThinkMillis;
    }

    void close() {
      isOpen = false;
    }

    /** Sets the probability with which a client's wait has a timeout. */
    void setTimeoutProbability(double probability) {
      timeoutProbability = probability;
    }

    LogPosition getAcknowledgedVersion(long timeNanos) {
      return Objects.requireNonNull(acknowledgedVersions.floorEntry(timeNanos)).getValue();
    }

    private void recordAcknowledgment(long timeNanos, LogPosition version) {
      if (version.isAfter(getAcknowledgedVersion(timeNanos))) {
        acknowledgedVersions.put(timeNanos, version);
        onAcknowledgment.run();
      }
    }
  }

  private static final Set<Reason> CONTENTION_REASONS =
      EnumSet.of(Reason.CONFLICT, Reason.DEADLOCK, Reason.LOCK_NOT_AVAILABLE);
  private static final double INCREMENT_BURST_PROBABILITY = 0.02;
  private static final double READ_THEN_UPDATE_BURST_PROBABILITY = 0.01;
  private static final double IMMEDIATE_SUCCESSOR_PROBABILITY = 0.2;
  private static final double LOAD_BURST_PROBABILITY = 0.005;

  private final Simulation simulation;
  private final ReferenceModel model;
  private final RaftChecker raftChecker;
  private final Sale sale;
  private final TransactionManager transactions;
  private final EventLoop loop;
  private final Consumer<TransactionException> onRefusal;
  private final WritePrograms programs;
  private final StatementTimeouts timeouts;
  private final ClientHistory history = createHistory();
  private int runningCount;
  private long lastCommitNanos;
  private boolean isScheduled;
  private boolean isStopped;

  /** Creates a client; {@code onRefusal} receives each failure that is not due to contention. */
  SimulatedClient(
      Simulation simulation,
      ReferenceModel model,
      RaftChecker raftChecker,
      Sale sale,
      TransactionManager transactions,
      EventLoop loop,
      Consumer<TransactionException> onRefusal) {
    this.simulation = simulation;
    this.model = model;
    this.raftChecker = raftChecker;
    this.sale = sale;
    this.transactions = transactions;
    this.loop = loop;
    this.onRefusal = onRefusal;
    programs = new WritePrograms(simulation, loop, sale.eventCount);
    timeouts = new StatementTimeouts(simulation, loop, () -> sale.timeoutProbability);
  }

  boolean isBusy() {
    return runningCount > 0;
  }

  void stop() {
    isStopped = true;
  }

  long getLastCommitNanos() {
    return lastCommitNanos;
  }

  void startStrictRead() {
    startRead(new Freshness.Strict());
  }

  void scheduleNextTransaction() {
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    loop.schedule(
        simulation.drawDuration(sale.maxThinkMillis / 60, sale.maxThinkMillis),
        () -> {
          isScheduled = false;
          if (isActive() && transactions.getNotServingReason().isEmpty()) {
            startTransactions();
          } else if (isActive()) {
            scheduleNextTransaction();
          }
        });
  }

  private boolean isActive() {
    return sale.isOpen && !isStopped;
  }

  private void startTransactions() {
    Freshness validated = new Freshness.Validated(LogPosition.ZERO);
    Freshness freshness = simulation.drawChance(0.5) ? new Freshness.Strict() : validated;
    if (simulation.drawChance(INCREMENT_BURST_PROBABILITY)) {
      // A lock chain needs several concurrent autocommit writers of one key on one node.
      for (int i = simulation.getRandom().nextInt(3, 9); i > 0; i--) {
        startWrite(validated, programs.createIncrement(), createHistory());
      }
    } else if (simulation.drawChance(READ_THEN_UPDATE_BURST_PROBABILITY)) {
      // Their conflicts make the counter a hot row, which the later ones lock when they read it.
      for (int i = 0; i < 4; i++) {
        startWrite(new Freshness.Strict(), programs.createReadThenUpdate(), createHistory());
      }
    } else if (simulation.drawChance(LOAD_BURST_PROBABILITY)) {
      // Loads of the same rows abort each other until one escalates its locks.
      for (int i = 0; i < 4; i++) {
        startWrite(freshness, programs.createLoad(0), createHistory());
      }
    } else if (simulation.drawChance(0.8)) {
      startWrite(freshness, programs.drawProgram(), history);
    } else {
      startRead(
          simulation.drawChance(0.2)
              ? new Freshness.Bounded(simulation.drawDuration(10, 2000))
              : freshness);
    }
  }

  private void startRead(Freshness freshness) {
    long stalenessNanos =
        freshness instanceof Freshness.Bounded bounded ? bounded.maxStaleness().toNanos() : 0;
    LogPosition requiredVersion =
        sale.getAcknowledgedVersion(simulation.getNowNanos() - stalenessNanos);
    runningCount++;
    loop.onCompletion(
        timeouts.limitBegin(transactions.begin(freshness, history)),
        transaction ->
            loop.onCompletion(
                CompletableFuture.supplyAsync(() -> hashSeatMap(transaction), loop)
                    .thenCompose(hash -> transaction.commit().thenApply(_ -> hash)),
                hash -> {
                  simulation.countEvent("reads." + freshness.getClass().getSimpleName());
                  simulation.checkInvariant(
                      model.wasObservableFrom(hash, requiredVersion),
                      () -> "P5: a read saw no state at or after version=" + requiredVersion);
                  finishTransaction(transaction);
                },
                failure -> handleFailure(transaction, failure)),
        failure -> handleFailure(null, failure));
  }

  private long hashSeatMap(Transaction transaction) {
    return ReferenceModel.hashEntries(
        transaction.scan(WritePrograms.SEAT_RANGE, simulation.drawChance(0.5)));
  }

  private void startWrite(
      Freshness freshness, WritePrograms.Program program, ClientHistory writerHistory) {
    runningCount++;
    runAttempt(transactions.begin(freshness, writerHistory), program);
  }

  private void runAttempt(CompletableFuture<Transaction> begin, WritePrograms.Program program) {
    loop.onCompletion(
        timeouts.limitBegin(begin),
        transaction -> {
          var recorded = new RecordedTransaction(timeouts.createProxy(transaction));
          CompletableFuture<Void> retryLocks = recorded.getDelegate().lockLostAccesses();
          if (!retryLocks.isDone()) {
            simulation.countEvent("retryLocks");
          }
          loop.onCompletion(
              retryLocks.thenComposeAsync(_ -> program.body().run(recorded), loop),
              _ -> {
                if (simulation.drawChance(sale.timeoutProbability)) {
                  runUnderSavepoint(transaction, recorded, program);
                } else {
                  commitWrites(transaction, recorded, program);
                }
              },
              failure -> retryOrFail(transaction, program, failure));
        },
        failure -> handleFailure(null, failure));
  }

  /** Runs a further statement, which a timeout rolls back, and then commits. */
  private void runUnderSavepoint(
      Transaction transaction, RecordedTransaction recorded, WritePrograms.Program program) {
    loop.onCompletion(
        recorded
            .getDelegate()
            .ensureStrictSnapshot()
            .thenComposeAsync(
                _ -> {
                  RecordedTransaction.Savepoint savepoint = recorded.createSavepoint();
                  return programs
                      .drawProgram()
                      .body()
                      .run(recorded)
                      .exceptionallyComposeAsync(
                          failure ->
                              Futures.unwrapFailure(failure) instanceof StatementTimeoutException
                                  ? rollBackStatement(transaction, recorded, savepoint)
                                  : CompletableFuture.failedFuture(failure),
                          loop);
                },
                loop),
        _ -> commitWrites(transaction, recorded, program),
        failure -> retryOrFail(transaction, program, failure));
  }

  private CompletableFuture<Void> rollBackStatement(
      Transaction transaction,
      RecordedTransaction recorded,
      RecordedTransaction.Savepoint savepoint) {
    transaction.cancelLockWait();
    return transaction
        .getLastCall()
        .handle((_, _) -> true)
        .thenRunAsync(
            () -> {
              simulation.countEvent("rollbacksAfterTimeout");
              recorded.rollbackTo(savepoint);
            },
            loop);
  }

  private void commitWrites(
      Transaction transaction, RecordedTransaction recorded, WritePrograms.Program program) {
    LogKey logKey = transaction.getLogKey();
    model.recordSubmission(logKey, recorded.getAccesses());
    List<RecordedTransaction.Grant> grants = recorded.getVisibleGrants();
    long requestNanos = simulation.getNowNanos();
    CompletableFuture<LogPosition> commit = transaction.commit();
    timeouts.limitCommit(transaction, commit);
    loop.onCompletion(
        commit,
        position -> {
          simulation.countEvent("acknowledgedWrites");
          lastCommitNanos = simulation.getNowNanos();
          simulation.countEvent("committed." + program.name());
          raftChecker.commitAcknowledged(logKey, position);
          grants.forEach(
              grant ->
                  model
                      .getLockChecker()
                      .recordCommittedHold(grant.key(), grant.timeNanos(), requestNanos));
          sale.recordAcknowledgment(simulation.getNowNanos(), model.recordAcknowledgment(logKey));
          finishTransaction(transaction);
        },
        failure -> {
          if (!hasReason(failure, Reason.OUTCOME_UNKNOWN)) {
            model.recordAbort(logKey);
          }
          retryOrFail(transaction, program, failure);
        });
  }

  private void retryOrFail(
      Transaction transaction, WritePrograms.Program program, Throwable failure) {
    if (hasReason(failure, Reason.CONFLICT) && simulation.drawChance(0.8)) {

      runAttempt(transaction.retry(), program);
      transaction.close();
    } else {
      handleFailure(transaction, failure);
    }
  }

  private void handleFailure(@Nullable Transaction transaction, Throwable failure) {
    if (failure instanceof TransactionException exception) {
      simulation.countEvent("failed." + exception.getReason());
      if (!CONTENTION_REASONS.contains(exception.getReason())) {
        onRefusal.accept(exception);
      }
    } else if (failure instanceof StatementTimeoutException) {
      if (transaction != null) {
        transaction.cancelLockWait();
      }
    } else {
      simulation.reportViolation("a transaction failed unexpectedly", failure);
    }
    finishTransaction(transaction);
  }

  private void finishTransaction(@Nullable Transaction transaction) {
    if (transaction != null) {
      transaction.close();
    }
    if (--runningCount > 0) {
      return;
    }
    isScheduled = false;
    if (isActive()
        && transactions.getNotServingReason().isEmpty()
        && simulation.drawChance(IMMEDIATE_SUCCESSOR_PROBABILITY)) {
      // The node has usually not applied the previous commit yet.
      startTransactions();
    } else {
      scheduleNextTransaction();
    }
  }

  private static ClientHistory createHistory() {
    return ClientHistory.create(_ -> true);
  }

  private static boolean hasReason(Throwable failure, Reason reason) {
    return failure instanceof TransactionException exception && exception.getReason() == reason;
  }
}
