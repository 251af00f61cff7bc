package io.turnstile.transaction;

import io.turnstile.log.KeyRange;
import io.turnstile.log.RowChanges;
import java.util.concurrent.CompletableFuture;

/** A transaction's writes, which are buffered until its commit, and its savepoints. */
public interface TransactionWrites {

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  void deleteRange(KeyRange range);

  /**
   * Logs {@code change} with the commit, after the earlier ones. A rollback discards it like a
   * write.
   */
  void addRowChange(RowChanges.Change change);

  /**
   * Counts a change that was just written. The commit logs the counts, and a rollback undoes them.
   */
  void countRowChange(RowChanges.Table table, RowChanges.CountKind kind);

  /** Returns the number of counted insertions, updates and deletions. No rollback lowers it. */
  long getChangeCount();

  /** Corrects {@link #getChangeCount} for a consumer, which gets truncations but no rewrites. */
  void setChangeCount(long changeCount);

  /** Returns whether row changes are in the log already, ahead of the commit. */
  boolean hasStagedRowChanges();

  /**
   * Bounds memory during a large statement, and should follow every row written. If the writes
   * since the last savepoint are large, it moves them into the replicated store, where they stay
   * invisible until commit. The future is usually complete. If it fails, so does {@link
   * Transaction#commit}.
   */
  CompletableFuture<Void> stageWritesIfNeeded();

  /**
   * Excludes the first 4,096 keys that {@link Transaction#get} reads in {@code relationId} from
   * staging. The commit validates them, so they conflict with committed writes only, and not with
   * open stages. Its writes there are locked before anything is staged. Replaces the argument of an
   * earlier call.
   */
  default void retainPointReads(long relationId) {}

  /**
   * Makes the commit fail with {@code LOCK_NOT_AVAILABLE} where it would abort a transaction that
   * has staged a conflicting access. For writes that can be recomputed.
   */
  void yieldToStages();

  /** Returns a view of the writes so far. Like a savepoint, it keeps them from being staged. */
  CommandView openView();

  Transaction.Savepoint createSavepoint();

  /**
   * Declares that no rollback to {@code savepoint} will follow. Once no newer one is live, the
   * writes before and after it can then be staged together.
   */
  void releaseSavepoint(Transaction.Savepoint savepoint);

  /**
   * Discards the later writes, and releases the later locks on keys. The later reads stay recorded,
   * because the client saw them, except those of {@link Transaction#getRevocably}.
   */
  void rollbackTo(Transaction.Savepoint savepoint);

  /**
   * Declares that nothing but later writes depends on the reads since {@code statementStart}. The
   * next rollback, which must undo those writes, discards these reads unless another precedes it.
   * Does not wait for {@link Transaction#getLastCall}.
   */
  void discardReadsAtRollback(Transaction.Savepoint statementStart);
}
