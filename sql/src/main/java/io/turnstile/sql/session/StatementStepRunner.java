package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.advisory.SessionLocks;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs each part of a statement that can have effects: its start, and each later Execute or {@code
 * FETCH}. After a step, the holder of a new advisory lock sees what the previous holder committed,
 * and an unlock has taken effect.
 */
final class StatementStepRunner {
  private final StatementContext context;
  private final TransactionBlock block;
  private final SessionConnection client;

  StatementStepRunner(StatementContext context, TransactionBlock block, SessionConnection client) {
    this.context = context;
    this.block = block;
    this.client = client;
  }

  Transaction getTransaction(SqlStatement statement, boolean isPipelined) {
    return block.getStorage().getTransaction(chooseValidation(statement, isPipelined));
  }

  /**
   * {@code isPipelined}: the client sends more before it reads a result, perhaps its {@code
   * COMMIT}.
   */
  StorageTransaction.Validation chooseValidation(SqlStatement statement, boolean isPipelined) {
    if (statement.isReadOnly()) {
      return block.chooseReadValidation();
    }
    boolean canCommitBeforeOutput = block.getStatus() == TransactionStatus.IMPLICIT || isPipelined;
    return block.chooseWriteValidation(
        canCommitBeforeOutput && !statement.isSchemaChange() && client.canRetry());
  }

  /** Calls {@code step}, and passes its result to {@code discardResult} if the step then fails. */
  <T> T runStep(
      SqlStatement statement,
      boolean isLastStatement,
      Supplier<T> step,
      Consumer<T> discardResult) {
    if (!statement.changesSession()) {
      return step.get();
    }
    SessionLocks locks = context.getAdvisoryLocks();
    long grantCount = locks.getGrantCount();
    // A client repeats a call that has failed with a conflict or timeout, and then unlocks only
    // once.
    Runnable undoLocks = locks.startStep();
    T result;
    try {
      result = step.get();
    } catch (TransactionException e) {
      undoLocks.run();
      throw e;
    } catch (SqlException e) {
      if (e.getState() == SqlState.QUERY_CANCELED) {
        undoLocks.run();
      }
      throw e;
    }
    try {
      if (locks.getGrantCount() > grantCount
          && !(isLastStatement && block.getStatus() == TransactionStatus.IMPLICIT)) {
        block.materializePortals();
        Transaction transaction = block.getReadTransaction();
        if (!transaction.isSnapshotRetained()) {
          context.await(transaction.moveToCurrentSnapshot().thenApply(_ -> true));
        }
      }
      releaseUnusedAdvisoryLocks(isLastStatement);
    } catch (RuntimeException e) {
      undoLocks.run();
      discardResult.accept(result);
      throw e;
    }
    if (locks.getGrantCount() > grantCount) {
      context.suspendCancellationChecks();
    }
    return result;
  }

  /** Continues {@code statement} under the session's present timeouts. */
  void runLaterStep(SqlStatement statement, Runnable step) {
    runStep(
        statement,
        false,
        () -> {
          getTransaction(statement, true).startStatement(statement.getStatementId());
          step.run();
          return true;
        },
        _ -> {});
  }

  /** Unless the transaction has written, or its end follows at once. */
  void releaseUnusedAdvisoryLocks(boolean isLastStatement) {
    SessionLocks locks = context.getAdvisoryLocks();
    if (!context.hasModifiedData()
        && (block.getStatus() == TransactionStatus.EXPLICIT || !isLastStatement)
        && !locks.findUnusedLocks().isEmpty()) {
      block.getStorage().validateReads();
      locks.releaseUnused();
    }
  }
}
