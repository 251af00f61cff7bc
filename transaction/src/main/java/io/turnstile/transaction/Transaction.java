package io.turnstile.transaction;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.transaction.snapshot.Prefetcher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A strictly serializable transaction over keys in {@link KeyLayout}. One thread uses it at a time,
 * and waits for each future before the next call.
 */
public interface Transaction
    extends TransactionView, TransactionWrites, TransactionLocks, AutoCloseable {

  /** A point in the transaction's reads and writes. */
  interface Savepoint {}

  /**
   * The result of {@link #lockAvailable}, as ascending indexes of candidates.
   *
   * @param changedIndexes the passed candidates that nobody has locked but that were written after
   *     the snapshot
   */
  record Selection(List<Integer> lockedIndexes, List<Integer> changedIndexes) {}

  LogKey getLogKey();

  /** Returns the position of the last record that the present snapshot has applied. */
  long getSnapshotPosition();

  /**
   * Like {@link #get}, for a read that only guards the writes that follow it. A rollback to an
   * earlier savepoint discards this read together with those writes.
   */
  default byte @Nullable [] getRevocably(byte[] key) {
    return get(key);
  }

  /**
   * Returns whether {@code key} has a value. A concurrent change of that value need not conflict,
   * as it would after {@link #get}.
   */
  default boolean containsKey(byte[] key) {
    return get(key) != null;
  }

  /** Returns the reader of the present snapshot for other threads. */
  Prefetcher getPrefetcher();

  /**
   * Until the next call, lets reads use these few {@code entries} instead of the store. It changes
   * no result, and ignores an entry of another snapshot.
   */
  void setPrefetchedEntries(List<Prefetcher.Entry> entries);

  /**
   * Discards the later writes and reads, whose results no client has seen, and moves to a snapshot
   * that includes the last write to every locked key. Keeps the locks. Fails with {@code CONFLICT}
   * if an earlier read has a different result there.
   */
  CompletableFuture<Void> restartFrom(Savepoint savepoint);

  /**
   * Attributes the following reads to a statement. Executions that differ only in their parameters
   * share a {@code statementId}.
   */
  default void startStatement(long statementId) {
    startStatement(statementId, () -> 0);
  }

  /**
   * Like {@link #startStatement(long)}. {@code valuesHash} hashes the literals and parameters, by
   * which the retry of a staged statement is recognized on another connection.
   */
  void startStatement(long statementId, IntSupplier valuesHash);

  /**
   * Returns the future of the last call. A caller that has stopped waiting for it must wait for
   * this before it uses the transaction for anything but {@link #cancelLockWait} and {@link
   * #close}.
   */
  CompletableFuture<?> getLastCall();

  /**
   * Requests the read index of a strict snapshot, so that it travels together with the first
   * statement's lock request. That statement ends with {@link #awaitPrefetchedReadIndex}, or gets a
   * strict snapshot from {@link #restartFrom}.
   */
  void prefetchReadIndex();

  /**
   * Moves to a strict snapshot if {@link #prefetchReadIndex} is pending. The result is that of
   * {@link #lock}.
   */
  CompletableFuture<Boolean> awaitPrefetchedReadIndex();

  /**
   * Moves to a snapshot that is as recent as {@link Freshness.Strict} requires, unless it is
   * already. Fails with {@code CONFLICT} if an earlier read has a different result there.
   */
  CompletableFuture<Void> ensureStrictSnapshot();

  /** Like {@link #ensureStrictSnapshot}, but includes every commit that precedes this call. */
  CompletableFuture<Void> moveToCurrentSnapshot();

  /**
   * Moves to this node's newest snapshot that is not provisional, without a round trip. Returns
   * false and changes nothing unless the transaction is {@link Freshness.Validated}, has neither
   * writes nor forwarded values, and has not requested a read index.
   */
  CompletableFuture<Boolean> tryMoveToLocalSnapshot();

  /** Declares that a client relies on the position of the present snapshot, which is strict. */
  void retainSnapshot();

  /**
   * Returns whether {@link #retainSnapshot} was called, and no write or lock needs a later
   * snapshot. {@link #hasChangedReads} is then false, and no implicit lock is taken.
   */
  boolean isSnapshotRetained();

  /**
   * Returns whether a commit that precedes this call has changed a read made since {@code
   * savepoint}, or any read of {@code relationId}; {@link #restartFrom} then includes that commit.
   * Returns false if the snapshot is not strict or the reads are no longer in memory.
   */
  CompletableFuture<Boolean> hasChangedReads(Savepoint savepoint, long relationId);

  /**
   * Commits and ends the transaction, and returns a position that includes it. Without writes, only
   * a {@link Freshness.Validated} transaction or the holder of a {@link #lock} contacts the
   * sequencer.
   */
  CompletableFuture<LogPosition> commit();

  /**
   * After {@link #commit} failed with {@code CONFLICT}, starts a retry whose snapshot includes the
   * conflicting write. The retry inherits locks on the contended keys, so that it cannot starve, if
   * this call precedes {@link #close}.
   */
  CompletableFuture<Transaction> retry();

  /** Rolls back, unless {@link #commit} was called, and releases snapshot and locks. Idempotent. */
  @Override
  void close();
}
