package io.turnstile.transaction;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A transaction's locks, which the sequencer holds. */
public interface TransactionLocks {
  /** {@link #lockForWrite} locks none of a longer list of keys. */
  int MAX_WRITE_LOCK_KEY_COUNT = 1024;

  /**
   * Locks keys until the transaction ends or rolls back to an earlier savepoint. A fault can drop
   * them. {@link Transaction#commit} then fails with {@code CONFLICT} if the snapshot is strict,
   * even without writes, as it does if another transaction has changed a key despite its lock.
   *
   * @param shouldWait whether to queue; otherwise a held lock fails with {@code LOCK_NOT_AVAILABLE}
   * @return true if no key was written after the snapshot; otherwise the caller repeats its
   *     statement after {@link Transaction#restartFrom}
   */
  CompletableFuture<Boolean> lock(List<byte[]> keys, boolean shouldWait);

  /**
   * Like {@link #lock}, for rows that a statement before the last is about to change. While the
   * commit may still precede any output, the locks are postponed until the snapshot becomes strict
   * or another lock is awaited. A bulk change is not locked, and a full lock table omits keys
   * without an error. After the first lock, it does not wait for rows that an earlier statement has
   * read.
   */
  CompletableFuture<Boolean> lockForWrite(List<byte[]> keys);

  /**
   * Replaces {@link #lockForWrite} in a statement that only the commit follows. It takes no lock,
   * but a commit that needs one takes these in the order of the calls.
   */
  void recordLockOrder(List<byte[]> keys);

  /**
   * Locks the first {@code count} candidates that are neither locked by another transaction nor
   * written after the snapshot; fewer if the list ends first. They are held as by {@link #lock}.
   * The transaction moves to a snapshot that has the last write to each locked or changed
   * candidate.
   */
  CompletableFuture<Transaction.Selection> lockAvailable(List<byte[]> candidateKeys, int count);

  /**
   * Waits for the explicit row locks in {@code relationIds}, and makes later ones and all writers
   * there wait. Then moves to a snapshot with their last writes, or fails with {@code CONFLICT}. A
   * rollback to an earlier savepoint releases the relations.
   */
  CompletableFuture<Void> lockRelations(Set<Long> relationIds);

  /** Returns whether the transaction has written, or has requested any lock. */
  boolean hasWritesOrLocks();

  /**
   * Follows {@link Transaction#startStatement}, if the transaction may write. If the client's last
   * attempts ran that statement and lost, locks what they accessed, and moves to a newer snapshot.
   */
  CompletableFuture<Void> lockLostAccesses();

  /**
   * Precedes a statement that must not wait for a row lock. {@link #lockLostAccesses} then takes
   * only the locks that are free, in this attempt and in the client's retries of it.
   */
  void disableRetryLockWaits();

  /** Returns whether {@link #lockLostAccesses} has found lost attempts. */
  boolean isRetry();

  /** Returns whether the statement should finish its reads and call {@link #lockHotRows}. */
  boolean hasHotRows();

  /**
   * Locks those rows read since {@code statementStart} that {@link ContentionPolicy} expects to
   * conflict. The result is that of {@link #lock}.
   */
  CompletableFuture<Boolean> lockHotRows(Transaction.Savepoint statementStart);

  /**
   * Releases the locks that {@link Transaction#rollbackTo} would, once {@link
   * Transaction#getLastCall} has completed. It becomes the last call.
   */
  void unlockKeysAfter(Transaction.Savepoint savepoint);

  /**
   * Makes later requests fail with {@code LOCK_NOT_AVAILABLE} if they still wait for a lock after
   * {@code timeout}.
   */
  void setLockTimeout(Optional<Duration> timeout);

  /**
   * Makes {@link Transaction#commit} wait only for locks on the keys that it writes. A transaction
   * that has protected a read of such a key then fails with {@code CONFLICT}. A retry does not
   * inherit this.
   */
  void ignoreReadProtections();

  /**
   * Like {@link #ignoreReadProtections}, and the commit waits for no row lock either. For an
   * internal transaction whose caller may be what the lock's holder waits for.
   */
  void ignoreAllLocks();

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
   * Completes once other nodes can take the locks that {@link Transaction#rollbackTo}, {@link
   * Transaction#commit} or {@link Transaction#close} has released, or after a few seconds without a
   * sequencer. Never fails. It is complete if no lock was released, or a commit with writes has
   * succeeded.
   */
  default CompletableFuture<Void> confirmRelease() {
    return CompletableFuture.completedFuture(null);
  }
}
