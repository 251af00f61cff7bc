package io.turnstile.subscriber.source;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.subscription.SourceCommit;
import io.turnstile.sql.type.DateTimes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Reads and decodes a stream on a thread of its own, ahead of the one thread that applies it. When
 * its queue is full it stops reading, but keeps sending status updates.
 */
public final class ChangeReceiver {
  /**
   * Whole transactions, or a piece of a large one.
   *
   * @param endLsn the position after these changes, or 0 if their transaction continues
   * @param timestamp the time until which the source's commits are then applied
   * @param lastCommit the last one below {@code endLsn}
   */
  public record Batch(
      List<Change> changes, long sizeBytes, long endLsn, long timestamp, SourceCommit lastCommit) {
    public boolean isComplete() {
      return endLsn != 0;
    }
  }

  /** Of the heap, as the decoder estimates it. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private static final int MAX_QUEUED_BYTES = 2 * MAX_BATCH_BYTES;
  private static final int HEAP_BYTES_PER_BATCH = 128;
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_COMMIT_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(10);

  private final SqlConnection connection;
  private final PGReplicationStream messages;
  private final long stopLsn;
  private final long skipLsn;
  private volatile long storedLsn;

  // Guarded by this.
  private final Queue<Batch> batches = new ArrayDeque<>();
  private long queuedBytes;
  private long polledLsn;
  private @Nullable RuntimeException failure;

  /**
   * Starts to read, until {@code stream} is closed.
   *
   * @param lastCommit the last one before the stream's start
   * @param stopLsn the last batch ends there, before the first transaction that commits at or after
   * @param skipLsn the commit LSN of a transaction to discard, or 0
   */
  public ChangeReceiver(
      SourceSlot.Stream stream, SourceCommit lastCommit, long stopLsn, long skipLsn) {
    connection = stream.connection();
    messages = stream.messages();
    this.stopLsn = stopLsn;
    this.skipLsn = skipLsn;
    storedLsn = stream.confirmedLsn();
    polledLsn = stream.start().lsn();
    Thread.ofPlatform()
        .name("subscription-receiver")
        .daemon()
        .start(new Reader(stream, lastCommit));
  }

  /** Lets the source discard its log before {@code lsn}, which must be durable here. */
  public void confirmLsn(long lsn) {
    storedLsn = lsn;
  }

  /**
   * Returns the next piece of a large transaction, or the queued transactions up to a batch's size;
   * null after {@code timeout}. Throws the stream's failure after the batches before it.
   */
  public synchronized @Nullable Batch pollBatch(Duration timeout) {
    if (batches.isEmpty() && failure == null) {
      waitForChange(timeout);
    }
    Batch last = batches.poll();
    if (last == null) {
      if (failure != null) {
        throw failure;
      }
      return null;
    }
    List<Change> changes = new ArrayList<>(last.changes);
    long sizeBytes = last.sizeBytes;
    while (last.isComplete()
        && sizeBytes < MAX_BATCH_BYTES
        && !passesSkipLsn(last)
        && !batches.isEmpty()
        && batches.element().isComplete()) {
      last = batches.remove();
      changes.addAll(last.changes);
      sizeBytes += last.sizeBytes;
    }
    polledLsn = Math.max(polledLsn, last.endLsn);
    queuedBytes -= sizeBytes;
    notifyAll();
    return new Batch(changes, sizeBytes, last.endLsn, last.timestamp, last.lastCommit);
  }

  /** A skip is committed before later transactions, whose failure needs another {@code skipLsn}. */
  private synchronized boolean passesSkipLsn(Batch batch) {
    return polledLsn <= skipLsn && skipLsn < batch.endLsn;
  }

  /** Returns false if the queue is still full after {@code STATUS_INTERVAL}. */
  private synchronized boolean offerBatch(Batch batch) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      waitForChange(STATUS_INTERVAL);
      return false;
    }
    if (batches.isEmpty()) {
      notifyAll();
    }
    batches.add(batch);
    queuedBytes += batch.sizeBytes;
    return true;
  }

  private synchronized void recordFailure(RuntimeException exception) {
    failure = exception;
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // The callers poll.
  private synchronized void waitForChange(Duration timeout) {
    try {
      wait(timeout.toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the subscription's thread was interrupted");
    }
  }

  /** The state of the reading thread. */
  private final class Reader implements Runnable, PgOutputDecoder.Listener {
    private final PgOutputDecoder decoder;
    private final HistoryCheck history;
    private SourceCommit lastCommit;
    private List<Change> changes = new ArrayList<>();
    private long sizeBytes;
    private boolean isInTransaction;
    private boolean isDiscarding;
    private long queuedLsn;
    private long statusNanos = System.nanoTime() - STATUS_INTERVAL.toNanos();
    private long batchNanos = statusNanos;

    Reader(SourceSlot.Stream stream, SourceCommit lastCommit) {
      decoder = new PgOutputDecoder(this, stream.partitionKeysByRootOid());
      queuedLsn = stream.start().lsn();
      history = new HistoryCheck(stream.confirmedLsn(), queuedLsn, stream.repeatedCommit());
      this.lastCommit = lastCommit;
    }

    @Override
    public void run() {
      try {
        while (queuedLsn < stopLsn) {
          ByteBuffer message = connection.<@Nullable ByteBuffer>call(messages::readPending);
          if (message != null) {
            decoder.decodeMessage(message);
          } else if (!isInTransaction) {
            handleIdleStream();
          }
          sendStatusIfDue();
        }
      } catch (RuntimeException e) {
        recordFailure(e);
      }
    }

    /**
     * Between transactions, a keepalive's LSN follows all earlier commits. It passes the queue and
     * is stored like a commit's, so that the slot is never ahead of the stored position.
     */
    private void handleIdleStream() {
      long receivedLsn = messages.getLastReceiveLSN().asLong();
      history.checkLsn(receivedLsn);
      long lsn = Math.min(stopLsn, receivedLsn);
      long idleNanos = System.nanoTime() - batchNanos;
      if (history.isComplete() && (lsn == stopLsn || idleNanos >= IDLE_COMMIT_INTERVAL.toNanos())) {
        completeBatch(lsn, DateTimes.fromInstant(Instant.now()));
      } else if (idleNanos >= STATUS_INTERVAL.toNanos()) {
        LockSupport.parkNanos(IDLE_POLL_INTERVAL.toNanos());
      }
    }

    /** It also finds a closed socket, which the driver's polling does not. */
    private void sendStatusIfDue() {
      long nowNanos = System.nanoTime();
      if (nowNanos - statusNanos >= STATUS_INTERVAL.toNanos()) {
        statusNanos = nowNanos;
        LogSequenceNumber lsn = LogSequenceNumber.valueOf(storedLsn);
        messages.setFlushedLSN(lsn);
        messages.setAppliedLSN(lsn);
        connection.call(
            () -> {
              messages.forceUpdateStatus();
              return true;
            });
      }
    }

    /** Only the commit LSN decides. A transaction's changes can precede any other's commit. */
    @Override
    public void beginTransaction(SourceCommit commit) {
      history.checkCommit(commit);
      isInTransaction = true;
      isDiscarding = commit.lsn() < queuedLsn || commit.lsn() == skipLsn;
      if (commit.lsn() >= stopLsn) {
        completeBatch(stopLsn, 0);
      } else if (commit.lsn() >= queuedLsn) {
        lastCommit = commit;
      }
    }

    @Override
    public void acceptChange(Change change) {
      if (isDiscarding) {
        return;
      }
      changes.add(change);
      sizeBytes += change.sizeBytes();
      if (sizeBytes >= MAX_BATCH_BYTES) {
        queueBatch(0, 0);
      }
    }

    @Override
    public void commitTransaction(long endLsn, long commitTimestamp) {
      isInTransaction = false;
      history.checkLsn(endLsn);
      if (history.isComplete()) {
        completeBatch(endLsn, commitTimestamp);
      }
    }

    private void completeBatch(long endLsn, long timestamp) {
      // From version 18 on, PostgreSQL omits the changes of a missing publication with a warning.
      // The warning while it waits for synchronized_standby_slots has the same state.
      connection.requireNoWarning(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "StandbySlotsHaveCaughtup",
          SourceSlot.GAP_HINT);
      queuedLsn = Math.max(queuedLsn, endLsn);
      queueBatch(queuedLsn, timestamp);
    }

    private void queueBatch(long endLsn, long timestamp) {
      var batch =
          new Batch(changes, sizeBytes + HEAP_BYTES_PER_BATCH, endLsn, timestamp, lastCommit);
      while (!offerBatch(batch)) {
        sendStatusIfDue();
      }
      changes = new ArrayList<>();
      sizeBytes = 0;
      batchNanos = System.nanoTime();
    }
  }
}
