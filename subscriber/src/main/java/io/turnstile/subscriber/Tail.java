package io.turnstile.subscriber;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SourceCommit;
import io.turnstile.sql.subscription.SourceMarker;
import io.turnstile.sql.subscription.SourcePosition;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.subscriber.source.ChangeReceiver;
import io.turnstile.subscriber.source.ChangeReceiver.Batch;
import io.turnstile.subscriber.source.MarkerCheck;
import io.turnstile.subscriber.source.SourceSlot;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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

  /** A large transaction has lost a conflict, and only a new stream can repeat it. */
  private static final class DiscardedPiecesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Set<Long> writtenOids;

    DiscardedPiecesException(Set<Long> writtenOids) {
      this.writtenOids = writtenOids;
    }
  }

  private final WorkerContext worker;
  private final SubscriptionStore store;
  private final SourceSlot slot;
  private final Map<Long, SubscribedTable> tablesByOid;

  /** The tables that the next transaction locks, so that local writers cannot starve it. */
  private final Set<Long> contendedOids = new HashSet<>();

  private SourcePosition position;
  private boolean hasStoredCommit;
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
    while (true) {
      try {
        followStream(stopLsn, progressListener);
        return position.lsn();
      } catch (DiscardedPiecesException e) {
        if (!contendedOids.addAll(e.writtenOids)) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "a large transaction has conflicted with a local one, and will be read again");
        }
      }
    }
  }

  private void followStream(long stopLsn, Runnable progressListener) {
    Optional<SourceCommit> lastCommit =
        worker.runTransaction(replica -> store.findLastCommit(replica.getTransaction()));
    Optional<SourceMarker> marker =
        worker.runTransaction(replica -> store.findMarker(replica.getTransaction()));
    hasStoredCommit = lastCommit.isPresent();
    try (SourceSlot.Stream stream =
            slot.startStream(
                worker.getSubscription().publicationNames(), position, lastCommit, marker);
        var readAhead = new ReadAheadPool()) {
      SourceCommit startCommit =
          lastCommit.orElse(new SourceCommit(stream.start().lsn(), Optional.empty()));
      var receiver =
          new ChangeReceiver(stream, startCommit, stopLsn, worker.getSubscription().skipLsn());
      storePosition(stream, stream.start(), startCommit);
      while (position.lsn() < stopLsn) {
        Batch first = takeBatch(receiver);
        Batch last = first;
        boolean isEmpty = first.isComplete() && first.changes().isEmpty();
        if (isEmpty) {
          storePosition(stream, position.withLsn(first.endLsn()), first.lastCommit());
        } else {
          last = applyTransactions(first, stream, receiver, readAhead);
          position = position.withLsn(last.endLsn());
          contendedOids.clear();
        }
        receiver.confirmLsn(position.lsn());
        // Before the end of the backlog, a silent source may only be rereading its log.
        if (last.timestamp() != 0 && (!isEmpty || position.lsn() >= stream.serverLsn())) {
          worker.setAppliedTimestamp(last.timestamp());
          progressListener.run();
        }
      }
    }
  }

  private void storePosition(
      SourceSlot.Stream stream, SourcePosition newPosition, SourceCommit lastCommit) {
    boolean isFirstCommit = !hasStoredCommit && canStoreCommit();
    boolean needsMarker =
        isFirstCommit
            && lastCommit.timestamp().isEmpty()
            && !position.equals(SourcePosition.UNKNOWN)
            && !stream.connection().isTurnstile();
    Optional<SourceMarker> marker =
        needsMarker ? new MarkerCheck(slot, lastCommit.lsn()).createMarker() : Optional.empty();
    boolean shouldStoreCommit =
        hasStoredCommit || (needsMarker ? marker.isPresent() : isFirstCommit);
    if (!newPosition.equals(position) || shouldStoreCommit != hasStoredCommit) {
      worker.commitChange(
          replica -> {
            putPosition(
                replica,
                stream,
                newPosition,
                Optional.of(lastCommit).filter(_ -> shouldStoreCommit));
            marker.ifPresent(created -> store.putMarker(replica.getTransaction(), created));
          });
      position = newPosition;
    }
  }

  private void putPosition(
      ReplicaTransaction replica,
      SourceSlot.Stream stream,
      SourcePosition newPosition,
      Optional<SourceCommit> lastCommit) {
    stream.requireSameTimeline();
    store.putPosition(replica.getTransaction(), newPosition);
    if (lastCommit.isPresent()) {
      store.putLastCommit(replica.getTransaction(), lastCommit.get());
      hasStoredCommit = true;
    }
  }

  /** Another node can have learned of cluster version 2 before this one. */
  private boolean canStoreCommit() {
    return hasStoredCommit || worker.getVersionGate().isActive(ClusterVersion.SECOND);
  }

  /** Returns the last batch. The pieces of a large transaction are staged, and not retained. */
  private Batch applyTransactions(
      Batch first, SourceSlot.Stream stream, ChangeReceiver receiver, ReadAheadPool readAhead) {
    var hasDiscardedPieces = new AtomicBoolean();
    Set<Long> writtenOids = new HashSet<>();
    return worker.runTransaction(
        replica -> {
          if (hasDiscardedPieces.get()) {
            throw new DiscardedPiecesException(writtenOids);
          }
          if (!contendedOids.isEmpty()) {
            replica.lockTables(
                contendedOids.stream().map(tablesByOid::get).filter(Objects::nonNull).toList());
          }
          var applier = new ChangeApplier(readAhead, replica, store, tablesByOid);
          Batch batch = first;
          while (true) {
            if (!first.isComplete()) {
              batch.changes().forEach(change -> writtenOids.add(change.relation().oid()));
            }
            applier.applyChanges(batch.changes());
            if (batch.isComplete()) {
              break;
            }
            hasDiscardedPieces.set(true);
            batch = takeBatch(receiver);
          }
          putPosition(
              replica,
              stream,
              position.withLsn(batch.endLsn()),
              Optional.of(batch.lastCommit()).filter(_ -> canStoreCommit()));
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
    slot.requireActive();
    progressNanos = System.nanoTime();
  }
}
