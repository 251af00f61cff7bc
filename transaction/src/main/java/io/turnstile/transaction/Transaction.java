package io.turnstile.transaction;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.storage.KeyValueIterator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A strictly serializable transaction over keys in {@link KeyLayout}. Reads see a snapshot and the
 * transaction's own writes, and are recorded for validation. Writes are buffered until commit. One
 * thread uses it at a time, and waits for each future before the next call.
 */
public interface Transaction extends AutoCloseable {
  /** A point in the transaction's reads and writes. */
  interface Savepoint {}

  /** The result of {@link #watchWrites}. */
  interface WriteWatch extends AutoCloseable {
    /** Returns whether {@code key} has a write after the savepoint. No writes may be hidden. */
    boolean hasLaterWrite(byte[] key);

    @Override
    default void close() {}
  }

  /**
   * The result of {@link #lockAvailable}, as ascending indexes of candidates.
   *
   * @param changedIndexes if too few were locked, the first candidates that nobody has locked but
   *     that were written after the snapshot
   */
  record Selection(List<Integer> lockedIndexes, List<Integer> changedIndexes) {}

  LogKey getLogKey();

  byte @Nullable [] get(byte[] key);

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

  /**
   * Scans a range, including the writes made before this call. Only the part that the iterator has
   * passed is recorded as read.
   */
  KeyValueIterator scan(KeyRange range, boolean isReverse);

  /**
   * Like a forward {@link #scan}, for one of very many small ranges within one relation that cannot
   * be staged. After 20,000 of them, one read of the whole relation is recorded instead.
   *
   * @param cancellationCheck runs periodically during that read, and may throw
   */
  default KeyValueIterator probeRange(KeyRange range, Runnable cancellationCheck) {
    return scan(range, false);
  }

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  void deleteRange(KeyRange range);

  /**
   * Bounds memory during a large statement, and should follow every row written. If the writes
   * since the last savepoint are large, it moves them into the replicated store, where they stay
   * invisible until commit. The future is usually complete. If it fails, so does {@link #commit}.
   */
  CompletableFuture<Void> stageWritesIfNeeded();

  /**
   * Excludes the first 4,096 keys that {@link #get} reads in {@code relationId} from staging. The
   * commit validates them, so they conflict with committed writes only, and not with open stages.
   * Replaces the argument of an earlier call.
   */
  default void retainPointReads(long relationId) {}

  Savepoint createSavepoint();

  /**
   * Declares that no rollback to {@code savepoint} will follow. Once no newer one is live, the
   * writes before and after it can then be staged together.
   */
  void releaseSavepoint(Savepoint savepoint);

  /**
   * Returns whether the buffered writes approach a memory limit, and {@code savepoint} keeps enough
   * of them from being staged.
   */
  default boolean shouldReleaseSavepoint(Savepoint savepoint) {
    return false;
  }

  /**
   * Discards the later writes, and releases the later locks on keys. The later reads stay recorded,
   * because the client saw them, except those of {@link #getRevocably}.
   */
  void rollbackTo(Savepoint savepoint);

  /**
   * Releases the locks that {@link #rollbackTo} would, once {@link #getLastCall} has completed. It
   * becomes the last call.
   */
  void unlockKeysAfter(Savepoint savepoint);

  /**
   * Declares that the client can continue from this point after an error. The first lock request
   * that fails with {@code DEADLOCK} then keeps the locks on keys, until {@link #unlockKeysAfter},
   * {@link #rollbackTo} or {@link #close}. It has no effect beside the locks of {@link
   * #lockRelations} or {@link #lockContendedReads}.
   */
  default void keepLocksAtDeadlock() {}

  /**
   * Makes reads ignore the writes after {@code savepoint}, or none if it is null. The savepoint is
   * not released, and no write before it was rolled back. A scan keeps the value at its start.
   *
   * @return the previous argument
   */
  @Nullable Savepoint hideWritesAfter(@Nullable Savepoint savepoint);

  /** Returns whether {@link #hideWritesAfter} hides a write of {@code key}, of any value. */
  boolean hasHiddenChange(byte[] key);

  /**
   * Detects the writes after {@code savepoint}, also once that has been released.
   *
   * @param writtenKeys those of the keys to be tested that have a write before {@code savepoint}
   */
  WriteWatch watchWrites(Savepoint savepoint, List<byte[]> writtenKeys);

  /** Returns whether a read of {@code key} sees a write or deletion of this transaction. */
  boolean hasWritten(byte[] key);

  /** Like {@link #rollbackTo}, but keeps all locks. */
  void rollbackWritesTo(Savepoint savepoint);

  /**
   * Declares that nothing but later writes depends on the reads since {@code statementStart}. The
   * next rollback, which must undo those writes, discards these reads unless another precedes it.
   * Does not wait for {@link #getLastCall}.
   */
  void discardReadsAtRollback(Savepoint statementStart);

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
  void startStatement(long statementId);

  /**
   * Locks keys until the transaction ends or rolls back to an earlier savepoint. A fault can drop
   * them. {@link #commit} then fails with {@code CONFLICT} if the snapshot is strict, even without
   * writes.
   *
   * @param shouldWait whether to queue; otherwise a held lock fails with {@code LOCK_NOT_AVAILABLE}
   * @return true if no key was written after the snapshot; otherwise the caller repeats its
   *     statement after {@link #restartFrom}
   */
  CompletableFuture<Boolean> lock(List<byte[]> keys, boolean shouldWait);

  /**
   * Like {@link #lock}, for rows that a statement of a transaction block is about to change. While
   * the commit may still precede any output, the locks are postponed until the snapshot becomes
   * strict or another lock is awaited. A bulk change is not locked.
   */
  CompletableFuture<Boolean> lockForWrite(List<byte[]> keys);

  /**
   * Like {@link #lockForWrite}, outside a block. All but the first few locks are omitted, without
   * an error, if they would use the capacity that the sequencer leaves to blocks and to {@link
   * #lock}.
   */
  CompletableFuture<Boolean> lockForImplicitWrite(List<byte[]> keys);

  /**
   * Replaces {@link #lockForWrite} in a statement that only the commit follows. It takes no lock,
   * but a commit that needs one takes these in the order of the calls.
   */
  void recordLockOrder(List<byte[]> keys);

  /**
   * Locks the first {@code count} candidates that are neither locked by another transaction nor
   * written after the snapshot; fewer if the list ends first. They are held as by {@link #lock}.
   */
  CompletableFuture<Selection> lockAvailable(List<byte[]> candidateKeys, int count);

  /**
   * Makes all writers wait, in {@code relationIds} and in the relations where the client's large
   * transactions keep losing. Then moves to a snapshot with their last writes, or fails with {@code
   * CONFLICT}.
   */
  CompletableFuture<Void> lockRelations(Set<Long> relationIds);

  /** Returns whether the transaction has written, or has requested any lock. */
  boolean hasWritesOrLocks();

  /** Returns whether the statement should finish its reads and call {@link #lockContendedReads}. */
  boolean shouldLockReads();

  /** Returns whether its client has lost so often that {@link #lockContendedReads} locks all. */
  boolean isStarving();

  /**
   * Locks those reads since {@code statementStart} that {@link ContentionPolicy} expects to
   * conflict. The result is that of {@link #lock}.
   */
  CompletableFuture<Boolean> lockContendedReads(Savepoint statementStart);

  /**
   * Makes later requests fail with {@code LOCK_NOT_AVAILABLE} if they still wait for a lock after
   * {@code timeout}.
   */
  void setLockTimeout(Optional<Duration> timeout);

  /**
   * Makes {@link #commit} wait only for locks on the keys that it writes. A transaction that has
   * protected a read of such a key then fails with {@code CONFLICT}. A retry does not inherit this.
   */
  void ignoreReadProtections();

  /**
   * Declares that the transaction waits for its client. After {@code lockRetention}, a waiter for
   * one of its locks takes them all away.
   */
  void setIdle(Optional<Duration> lockRetention);

  /** Ends {@link #setIdle}. */
  void setActive();

  /**
   * Follows {@link #setActive}. Fails with {@code CONFLICT}, now and in every later call, if a
   * waiter has taken away the locks of {@link #lock} or {@link #lockAvailable}. The future is
   * complete unless the transaction was idle for its whole lock retention.
   */
  CompletableFuture<Void> confirmLocks();

  /**
   * Fails the call that is waiting for a lock or a newer snapshot, or repeating many reads, if any,
   * with {@code LOCK_NOT_AVAILABLE}. Any thread may call this.
   */
  void cancelLockWait();

  /**
   * Returns the future of the last call. A caller that has stopped waiting for it must wait for
   * this before it uses the transaction for anything but {@link #cancelLockWait} and {@link
   * #close}.
   */
  CompletableFuture<?> getLastCall();

  /** Returns whether results can reach the client before the commit. */
  boolean isSnapshotStrict();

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
   * Returns whether a commit that precedes this call has changed a read made since {@code
   * savepoint}, or any read of {@code relationId}; {@link #restartFrom} then includes that commit.
   * Returns false if the snapshot is not strict or the reads are no longer in memory.
   */
  CompletableFuture<Boolean> hasChangedReads(Savepoint savepoint, long relationId);

  /**
   * Like {@link #get}, but not validated, for the candidates of {@code SKIP LOCKED}. Follows {@link
   * #moveToCurrentSnapshot}: any later change to a candidate then comes from a transaction that is
   * concurrent with the statement, which is the reason to skip it.
   */
  byte @Nullable [] getUntracked(byte[] key);

  /** Like {@link #scan}, but not validated; see {@link #getUntracked}. */
  KeyValueIterator scanUntracked(KeyRange range, boolean isReverse);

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

  /**
   * Completes once other nodes can take the locks that {@link #rollbackTo}, {@link #commit} or
   * {@link #close} has released, or after a few seconds without a sequencer. Never fails. It is
   * complete if no lock was released, or a commit with writes has succeeded.
   */
  default CompletableFuture<Void> confirmRelease() {
    return CompletableFuture.completedFuture(null);
  }

  /** Rolls back, unless {@link #commit} was called, and releases snapshot and locks. Idempotent. */
  @Override
  void close();
}
