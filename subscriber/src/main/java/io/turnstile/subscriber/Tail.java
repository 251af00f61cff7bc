package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.subscription.SourcePosition;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.subscriber.source.ChangeReceiver;
import io.turnstile.subscriber.source.ChangeReceiver.Batch;
import io.turnstile.subscriber.source.SourceSlot;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Follows the slot. A transaction here has one or more whole transactions of the source, and the
 * position after them, so every snapshot of the tables is one of the source. Used by one thread.
 */
final class Tail {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** After this long without progress, the source is asked whether the stream still exists. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private final WorkerContext worker;
  private final SubscriptionStore store;
  private final SourceSlot slot;
  private final Map<Long, SubscribedTable> tablesByOid;
  private SourcePosition position;
  private long progressNanos = System.nanoTime();

  Tail(WorkerContext worker, SourceSlot slot) {
    this.worker = worker;
    this.slot = slot;
    store = worker.getStore();
    position = worker.runTransaction(replica -> store.getPosition(replica.getTransaction()));
    tablesByOid =
        worker.runTransaction(replica -> store.listTables(replica.getTransaction())).stream()
            .collect(Collectors.toMap(table -> table.source().oid(), Function.identity()));
  }

  /** Applies the transactions that commit below {@code stopLsn}, and returns the position then. */
  long applyUntil(long stopLsn, Runnable progressListener) {
    SourceSlot.Stream stream =
        slot.startStream(worker.getSubscription().publicationNames(), position);
    try (var readAhead = new ReadAheadPool();
        var receiver = new ChangeReceiver(stream, stopLsn, worker.getSubscription().skipLsn())) {
      storePosition(stream.start());
      while (position.lsn() < stopLsn) {
        Batch first = takeBatch(receiver);
        Batch last = first;
        boolean isEmpty = first.isComplete() && first.changes().isEmpty();
        if (isEmpty) {
          storePosition(position.withLsn(first.endLsn()));
        } else {
          last = applyTransactions(first, receiver, readAhead);
          position = position.withLsn(last.endLsn());
        }
        receiver.confirmLsn(position.lsn());
        // Before the end of the backlog, a silent source may only be rereading its log.
        if (last.timestamp() != 0 && (!isEmpty || position.lsn() >= stream.serverLsn())) {
          worker.setAppliedTimestamp(last.timestamp());
          progressListener.run();
        }
      }
    }
    return position.lsn();
  }

  private void storePosition(SourcePosition newPosition) {
    if (!newPosition.equals(position)) {
      worker.commitChange(replica -> store.putPosition(replica.getTransaction(), newPosition));
      position = newPosition;
    }
  }

  /** Returns the last batch. The pieces of a large transaction are staged, and not retained. */
  private Batch applyTransactions(Batch first, ChangeReceiver receiver, ReadAheadPool readAhead) {
    var hasDiscardedPieces = new AtomicBoolean();
    return worker.runTransaction(
        replica -> {
          if (hasDiscardedPieces.get()) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a large transaction has conflicted with a local one, and will be read again");
          }
          var applier = new ChangeApplier(readAhead, replica, store, tablesByOid);
          Batch batch = first;
          applier.applyChanges(batch.changes());
          while (!batch.isComplete()) {
            hasDiscardedPieces.set(true);
            batch = takeBatch(receiver);
            applier.applyChanges(batch.changes());
          }
          store.putPosition(replica.getTransaction(), position.withLsn(batch.endLsn()));
          return batch;
        });
  }

  private Batch takeBatch(ChangeReceiver receiver) {
    while (true) {
      worker.requireRunning();
      Batch batch = receiver.pollBatch(POLL_TIMEOUT);
      if (batch != null && batch.endLsn() != position.lsn()) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos >= SILENCE_TIMEOUT.toNanos()) {
        requireActiveSlot();
      }
      if (batch != null) {
        return batch;
      }
    }
  }

  /** The source ends a stream whose packets are lost, but this side would wait for many minutes. */
  private void requireActiveSlot() {
    if (!slot.isActive()) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the source has ended the stream");
    }
    progressNanos = System.nanoTime();
  }
}
