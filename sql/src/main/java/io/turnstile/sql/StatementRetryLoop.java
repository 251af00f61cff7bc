package io.turnstile.sql;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.RetiredCounterException;
import io.turnstile.sql.executor.StaleSnapshotException;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Repeats a statement on a newer snapshot when the old one gave it a row that cannot be locked as
 * it was read, or an error that the current data would not give. The client sees only the last run.
 */
public final class StatementRetryLoop {
  private StatementRetryLoop() {}

  /** Runs {@code step}, which has no effect outside the transaction and the session's state. */
  public static <T> T runStep(Transaction transaction, ExecutionContext context, Supplier<T> step) {
    return repeatUntilCurrent(transaction, context, _ -> step.get());
  }

  /**
   * Like {@link #runStep}, and takes the locks that keep a contended transaction from failing.
   *
   * @param canDiscardReads whether no value that a failed run has read survives a rollback
   */
  static <T extends StatementResult> T runStatement(
      Transaction transaction,
      ExecutionContext context,
      boolean isReadOnly,
      boolean canDiscardReads,
      Supplier<T> statement) {
    if (!isReadOnly || context.isInWritableBlock() || context.canLaterStatementWrite()) {
      lockLostAccesses(transaction, context);
    }
    // The commit of a statement whose results are still unvalidated queues for its locks by itself.
    boolean shouldLock =
        (context.isInWritableBlock() || (!isReadOnly && transaction.isSnapshotStrict()))
            && context.canComputeRows()
            && transaction.hasHotRows();
    T result =
        repeatUntilCurrent(
            transaction,
            context,
            start -> {
              long sequenceChangeCount = context.getSequenceValues().getChangeCount();
              try {
                return finishRun(transaction, context, start, shouldLock, statement.get());
              } catch (SqlException | TransactionException e) {
                // After the rollback, currval still shows how often the reads led to nextval.
                if (canDiscardReads
                    && canEndLockWait(e)
                    && context.getSequenceValues().getChangeCount() == sequenceChangeCount) {
                  transaction.discardReadsAtRollback(start);
                }
                throw e;
              }
            });
    try {
      context.await(transaction.stageWritesIfNeeded());
    } catch (RuntimeException e) {
      result.close();
      throw e;
    }
    return result;
  }

  /** See {@link Transaction#lockLostAccesses}. */
  public static void lockLostAccesses(Transaction transaction, ExecutionContext context) {
    context.await(transaction.lockLostAccesses().thenApply(_ -> true));
  }

  /** Unlike a constraint violation, such a {@code failure} is no result of the statement. */
  private static boolean canEndLockWait(RuntimeException failure) {
    return switch (failure) {
      case SqlException error -> error.getState() == SqlState.QUERY_CANCELED;
      case TransactionException error ->
          error.getReason() == TransactionException.Reason.LOCK_NOT_AVAILABLE
              || error.getReason() == TransactionException.Reason.DEADLOCK;
      default -> false;
    };
  }

  /** Throws {@link StaleSnapshotException} if a definition that was used is no longer current. */
  static void checkCatalogIsCurrent(Transaction transaction, ExecutionContext context) {
    Transaction.Savepoint end = transaction.createSavepoint();
    transaction.releaseSavepoint(end);
    if (context.await(transaction.hasChangedReads(end, Catalog.RELATION_ID))) {
      throw new StaleSnapshotException();
    }
  }

  private static <T> T repeatUntilCurrent(
      Transaction transaction, ExecutionContext context, Function<Transaction.Savepoint, T> body) {
    Runnable restoreSessionState = context.saveSessionState();
    boolean wasErrorRepeated = false;
    while (true) {
      Transaction.Savepoint start = transaction.createSavepoint();
      try {
        T result = body.apply(start);
        transaction.releaseSavepoint(start);
        return result;
      } catch (StaleSnapshotException _) {
        // The locks are kept, so each repetition can fail only on a row that was not yet locked.
      } catch (RetiredCounterException conflict) {
        if (wasErrorRepeated
            || !context.await(transaction.hasChangedReads(start, Catalog.RELATION_ID))) {
          // This fails too, and so counts as a loss for the contention policy.
          context.await(transaction.moveToCurrentSnapshot().thenApply(_ -> true));
          throw conflict;
        }
        wasErrorRepeated = true;
      } catch (SqlException error) {
        if (wasErrorRepeated
            || error.getState() == SqlState.QUERY_CANCELED
            || !context.await(transaction.hasChangedReads(start, Catalog.RELATION_ID))) {
          throw error;
        }
        wasErrorRepeated = true;
      } catch (TransactionException failure) {
        throw failure;
      } catch (RuntimeException error) {
        // A provisional snapshot can break an invariant, such as that each index entry has a row.
        if (transaction.isSnapshotStrict()
            || context.await(transaction.awaitPrefetchedReadIndex())) {
          throw error;
        }
      }
      restoreSessionState.run();
      context.await(transaction.restartFrom(start));
      transaction.releaseSavepoint(start);
    }
  }

  private static <T extends StatementResult> T finishRun(
      Transaction transaction,
      ExecutionContext context,
      Transaction.Savepoint start,
      boolean shouldLock,
      T result) {
    try {
      if (shouldLock) {
        result.materialize();
      }
      if ((shouldLock && !context.await(transaction.lockHotRows(start)))
          || !context.await(transaction.awaitPrefetchedReadIndex())) {
        throw new StaleSnapshotException();
      }
      return result;
    } catch (RuntimeException e) {
      result.close();
      throw e;
    }
  }
}
