package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.subscription.CopyPart;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscribedTable.State;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.source.KeyOrder;
import io.turnstile.subscriber.source.SourceSlot;
import io.turnstile.subscriber.source.SourceSnapshot;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.subscriber.source.SqlConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One round of the initial copy: it takes a snapshot of the source, applies the tail exactly up to
 * it, and copies unfinished parts from it. All rows are therefore from one point of the source's
 * history, however often the copy is interrupted. Rounds are short, so that the source keeps old
 * rows and its log only briefly.
 */
final class CopyRound {
  private static final Duration DURATION =
      Duration.ofMillis(Long.getLong("turnstile.copyRoundMillis", 300_000));
  private static final long HEAP_BYTES_PER_THREAD = 64 << 20;
  private static final int THREAD_COUNT =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors(),
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD),
          2,
          8);

  private final WorkerContext worker;
  private final SubscriptionStore store;
  private final SourceSlot slot;
  private final CopyCompletion completion;

  /** The tables that have all their rows from this round, and so need no verification. */
  private final List<SubscribedTable> startedTables = new ArrayList<>();

  private final Queue<PartCopier.Task> tasks = new ConcurrentLinkedQueue<>();

  /** A part without a key cannot be resumed, so the round lasts until these are complete. */
  private final AtomicInteger keylessPartCount = new AtomicInteger();

  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  CopyRound(WorkerContext worker, SourceSlot slot) {
    this.worker = worker;
    this.slot = slot;
    store = worker.getStore();
    completion = new CopyCompletion(worker);
  }

  /** Returns false, and does nothing, if every table is ready. */
  boolean run() {
    listUnfinishedTables().stream()
        .filter(table -> table.state() == State.COPYING && table.keyColumnNames().isEmpty())
        .forEach(table -> worker.commitChange(replica -> concludeKeylessCopy(replica, table)));
    if (listUnfinishedTables().isEmpty()) {
      return false;
    }
    try (SourceSnapshot snapshot = slot.openSnapshot(THREAD_COUNT)) {
      long lsn = new Tail(worker, slot).applyUntil(snapshot.lsn(), () -> {});
      if (lsn != snapshot.lsn()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the snapshot has lsn=%s, which is before the applied lsn=%s"
                .formatted(
                    UnsignedValues.formatLsn(snapshot.lsn()), UnsignedValues.formatLsn(lsn)));
      }
      planTasks(snapshot.connections().getFirst());
      runTasks(snapshot);
    } catch (CopyMismatchException e) {
      throw completion.resolveMismatch(e);
    }
    startedTables.forEach(
        table -> worker.runTransaction(replica -> completion.tryMarkReady(replica, table)));
    return true;
  }

  private List<SubscribedTable> listUnfinishedTables() {
    return worker.runTransaction(replica -> store.listTables(replica.getTransaction())).stream()
        .filter(table -> table.state() != State.READY)
        .toList();
  }

  private void concludeKeylessCopy(ReplicaTransaction replica, SubscribedTable table) {
    if (!completion.tryMarkReady(replica, table)) {
      completion.restartCopy(replica, table);
    }
  }

  private void planTasks(SqlConnection connection) {
    List<String> publicationNames = worker.getSubscription().publicationNames();
    Map<Long, SourceTable> sources = SourceTable.readTables(connection, publicationNames);
    boolean shouldVerify = SourceTable.areAllOperationsPublished(connection, publicationNames);
    List<PartCopier.Task> planned = new ArrayList<>();
    for (SubscribedTable stored : listUnfinishedTables()) {
      SourceTable source = sources.get(stored.source().oid());
      if (source == null) {
        throw new SqlException(
                SqlState.UNDEFINED_TABLE,
                "table \"" + stored.source() + "\" is no longer published")
            .withHint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
      }
      SubscribedTable table = planTable(connection, source, stored);
      boolean isResumed = stored.state() != State.PENDING && !table.keyColumnNames().isEmpty();
      List<CopyPart> parts =
          worker
              .runTransaction(replica -> store.listParts(replica.getTransaction(), table))
              .stream()
              .filter(part -> !part.isComplete())
              .toList();
      if (!isResumed) {
        startedTables.add(table);
      }
      if (parts.isEmpty()) {
        if (shouldVerify) {
          completion.requireEqualRowCounts(connection, source, table);
        }
        worker.commitChange(replica -> completion.tryMarkReady(replica, table));
      } else {
        KeyOrder order = KeyOrder.read(connection, source, table.keyColumnNames());
        parts.forEach(
            part ->
                planned.add(
                    new PartCopier.Task(source, table, order, part, isResumed, shouldVerify)));
      }
    }
    planned.sort(Comparator.comparing(task -> !isKeyless(task)));
    keylessPartCount.set((int) planned.stream().filter(CopyRound::isKeyless).count());
    tasks.addAll(planned);
  }

  /** Stores the parts of {@code stored}, unless it has some for the source's present key. */
  private SubscribedTable planTable(
      SqlConnection connection, SourceTable source, SubscribedTable stored) {
    List<String> keyColumnNames =
        worker.runTransaction(
            replica ->
                ReplicaWriter.hasKeyWithin(replica.getTarget(stored), source.keyColumnNames())
                    ? source.keyColumnNames()
                    : List.of());
    if (stored.state() == State.COPYING && keyColumnNames.equals(stored.keyColumnNames())) {
      return stored;
    }
    connection.execute("SAVEPOINT plan");
    CopyPlanner.Plan plan = CopyPlanner.planCopy(connection, source, keyColumnNames);
    connection.execute("ROLLBACK TO plan; RELEASE plan");
    var table =
        new SubscribedTable(
            stored.source(),
            stored.targetId(),
            State.COPYING,
            keyColumnNames,
            plan.sizeBytes(),
            plan.estimatedRowCount(),
            0);
    worker.commitChange(
        replica -> {
          if (stored.state() == State.PENDING) {
            replica.getCopyTarget(table).beginCopy(worker.getVersionGate());
          } else if (keyColumnNames.isEmpty()) {
            completion.restartCopy(replica, stored);
          }
          store.putTable(replica.getTransaction(), table, plan.parts());
        });
    return table;
  }

  private static boolean isKeyless(PartCopier.Task task) {
    return task.table().keyColumnNames().isEmpty();
  }

  private void runTasks(SourceSnapshot snapshot) {
    long deadlineNanos = System.nanoTime() + DURATION.toNanos();
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("subscription-copy-", 0).daemon().factory())) {
      for (SqlConnection connection : snapshot.connections()) {
        threads.execute(
            () -> {
              try {
                copyParts(connection, deadlineNanos);
              } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
                snapshot.close();
              }
            });
      }
    }
    RuntimeException firstFailure = failure.get();
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  private void copyParts(SqlConnection connection, long deadlineNanos) {
    try (var copier = new PartCopier(worker, connection)) {
      for (PartCopier.Task task = tasks.poll(); task != null; task = tasks.poll()) {
        if (!copier.copyPart(
            task, () -> keylessPartCount.get() == 0 && System.nanoTime() - deadlineNanos > 0)) {
          return;
        }
        if (isKeyless(task)) {
          keylessPartCount.decrementAndGet();
        }
      }
    }
  }
}
