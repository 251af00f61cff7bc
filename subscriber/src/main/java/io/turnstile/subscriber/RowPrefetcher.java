package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.Publication.Operation;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.subscriber.source.Change;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Reads the rows that queued changes will update or delete, so that the one applying thread finds
 * them in the caches instead of waiting for the disk once for each. It affects no result.
 */
final class RowPrefetcher implements AutoCloseable {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
  private static final int CHANGES_PER_TASK = 256;

  /** About as many as the receiver queues. An older one has been applied already. */
  private static final int MAX_TASK_COUNT = 64;

  /** A task retains its changes, perhaps after they were applied. */
  private static final int MAX_CHANGE_BYTES = 4 << 10;

  private final WorkerContext worker;
  private final Map<Long, SubscribedTable> tablesByOid;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_TASK_COUNT),
          Thread.ofPlatform().name("subscription-prefetch-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  // Confined to the receiver's thread.
  private List<Change> changes = new ArrayList<>();

  RowPrefetcher(WorkerContext worker, Map<Long, SubscribedTable> tablesByOid) {
    this.worker = worker;
    this.tablesByOid = tablesByOid;
    executor.allowCoreThreadTimeOut(true);
  }

  /** Does not block. */
  void addChange(Change change, int sizeBytes) {
    if ((change.operation() == Operation.UPDATE || change.operation() == Operation.DELETE)
        && sizeBytes <= MAX_CHANGE_BYTES) {
      changes.add(change);
    }
    if (changes.size() == CHANGES_PER_TASK) {
      List<Change> task = changes;
      changes = new ArrayList<>();
      executor.execute(() -> tryReadRows(task));
    }
  }

  private void tryReadRows(List<Change> task) {
    try {
      worker.readLocally(replica -> readRows(replica, task));
    } catch (SqlException | TransactionException _) {
      // The applying thread meets the same error, unless it was transient.
    }
  }

  private void readRows(ReplicaTransaction replica, List<Change> task) {
    var writers = new IdentityHashMap<Change.Relation, ReplicaWriter>();
    for (Change change : task) {
      SubscribedTable table = tablesByOid.get(change.relation().oid());
      if (table != null && table.state() != SubscribedTable.State.PENDING) {
        worker.requireRunning();
        writers
            .computeIfAbsent(
                change.relation(),
                relation ->
                    replica.createWriter(
                        table, relation.columnNames(), relation.identityColumnNames()))
            .prefetchRow(change.getKeyFields());
      }
    }
  }

  /** Waits for the running tasks, which must not be interrupted in a read. */
  @Override
  public void close() {
    executor.getQueue().clear();
    executor.close();
  }
}
