package io.turnstile.pgwire;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.session.Session;
import io.turnstile.sql.session.SqlErrors;
import io.turnstile.sql.session.TransactionStatus;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a transaction, and repeats all of them after a conflict if none of their output
 * has been sent. It is also the only path by which a session's output reaches the client, so it
 * enforces that nothing read from an unvalidated snapshot does. See journal/session-retry.md.
 */
final class RetryingExecutor {
  /** Output is sent in pieces of this size. */
  private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;

  /** A transaction that may write retains this much input and output, if the budget allows. */
  private static final int MAX_RETAINED_BYTES = 8 << 20;

  private final Session session;
  private final MessageWriter writer;
  private final MemoryBudget budget;
  private List<Step> steps = new ArrayList<>();

  /** The remainder of the step that is suspended. */
  private @Nullable Step remainder;

  /** The steps that a retry has yet to repeat. */
  private Iterator<Step> pendingSteps = Collections.emptyIterator();

  private List<Runnable> undoActions = new ArrayList<>();
  private Set<String> restoredNames = new HashSet<>();

  /** The heap that only {@link #undoActions} retain, and the part of it that is reserved. */
  private long restoredBytes;

  private long reservedRestoredBytes;
  private boolean isRetryable;
  private boolean canWriteFollow;
  private int initialOutputBytes;
  private long retainedInputBytes;
  private long reservedBytes;

  RetryingExecutor(Session session, MessageWriter writer, MemoryBudget budget) {
    this.session = session;
    this.writer = writer;
    this.budget = budget;
  }

  /**
   * Runs {@code action} as a step, until it ends or {@link #isSuspended}. After an exception the
   * caller invokes {@link #reportFailure}.
   *
   * @param inputBytes the heap that {@code action} retains
   * @param canWriteFollow whether a later step of the transaction may write before the client reads
   */
  void runStep(long inputBytes, boolean canWriteFollow, Step action) {
    Step step =
        () -> {
          this.canWriteFollow = canWriteFollow;
          return action.run();
        };
    Runnable chainedBegin = session.pollChainedBegin();
    if (session.getTransactionStatus() == TransactionStatus.IDLE || chainedBegin != null) {
      stopRecording();
      if (chainedBegin != null) {
        steps.add(Step.createFinal(chainedBegin));
      }
      isRetryable = true;
      initialOutputBytes = writer.getSizeBytes();
    }
    if (isRetryable) {
      steps.add(step);
      retainedInputBytes += inputBytes;
    }
    session.startStatement();
    remainder = step;
    runAttempts();
  }

  /** Returns whether a step waits for {@link Session#findAwaitedResult}. */
  boolean isSuspended() {
    return remainder != null;
  }

  /** Continues the suspended step, which blocks if its result is still missing. */
  void resumeStep() {
    session.resumeStatement();
    runAttempts();
  }

  private void runAttempts() {
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        if (isRetry) {
          // The restart can request table locks, and so become the victim of a deadlock.
          session.restartTransaction();
        }
        runAttempt();
        return;
      } catch (TransactionException exception) {
        if (!SqlErrors.isRetryable(exception)) {
          throw exception;
        }
        session.recordConflict(exception, isRetryable);
        if (!isRetryable) {
          throw exception;
        }
        undoSteps();
        pendingSteps = List.copyOf(steps).iterator();
      }
    }
  }

  /** Registers how to undo an effect of the current step that the session does not know about. */
  void addUndoAction(Runnable action) {
    if (isRetryable) {
      undoActions.add(action);
    }
  }

  /**
   * Like {@link #addUndoAction}, for an action that retains {@code heapBytes} to give the statement
   * {@code name} its former value. Only the first one for a name is kept, because it would run
   * last.
   */
  void addRestoreAction(String name, long heapBytes, Runnable action) {
    if (isRetryable && restoredNames.add(name)) {
      undoActions.add(action);
      restoredBytes += heapBytes;
    }
  }

  /** Declares that the steps so far must not be repeated. */
  void preventRetry() {
    session.validateReads();
    stopRecording();
  }

  boolean canRetry() {
    return isRetryable;
  }

  /** Sends the output. Called within a step, because validation can conflict. */
  void flush() {
    preventRetry();
    session.setIdle(true);
    writer.flush();
    session.setIdle(false);
  }

  void flushIfFull() {
    if (restoredBytes > FLUSH_THRESHOLD_BYTES + reservedRestoredBytes) {
      if (budget.tryReserve(restoredBytes - reservedRestoredBytes)) {
        reservedRestoredBytes = restoredBytes;
      } else {
        flush();
      }
    }
    long sizeBytes = writer.getSizeBytes() + retainedInputBytes;
    if (sizeBytes <= FLUSH_THRESHOLD_BYTES + reservedBytes) {
      return;
    }
    if (isRetryable
        && (session.hasWritten() || (canWriteFollow && !budget.isUnderPressure()))
        && sizeBytes <= MAX_RETAINED_BYTES
        && budget.tryReserve(sizeBytes)) {
      reservedBytes += sizeBytes;
    } else {
      flush();
    }
  }

  /** Fails the transaction and writes the error. */
  void reportFailure(Throwable failure) {
    failTransaction();
    session.clearCancellation();
    writer.writeError(MessageWriter.Severity.ERROR, session.translateFailure(failure));
  }

  /** Fails the transaction, and discards the output that must not reach the client. */
  void failTransaction() {
    pendingSteps = Collections.emptyIterator();
    if (session.hasUnvalidatedReads()) {
      undoSteps();
    }
    stopRecording();
    session.failTransaction();
  }

  /** Discards the output that must not reach the client. Precedes {@link Session#close}. */
  void close() {
    if (session.hasUnvalidatedReads()) {
      writer.truncate(initialOutputBytes);
    }
    stopRecording();
  }

  private void runPendingSteps() {
    do {
      Step step = remainder != null ? remainder : pendingSteps.next();
      // An exception leaves no remainder.
      remainder = null;
      remainder = step.run();
    } while (remainder != null ? session.findAwaitedResult() == null : pendingSteps.hasNext());
  }

  private void runAttempt() {
    try {
      session.runCancellably(this::runPendingSteps);
      if (!isSuspended()) {
        pendingSteps = Collections.emptyIterator();
        flushIfFull();
      }
    } catch (SqlException exception) {
      // An error such as a duplicate key is a result too, and a current snapshot may not have it.
      if (exception.getState() != SqlState.QUERY_CANCELED) {
        session.validateReads();
      }
      throw exception;
    } catch (TransactionException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      // A provisional snapshot can break an invariant, such as that each index entry has a row.
      session.validateReads();
      throw exception;
    }
  }

  private void undoSteps() {
    writer.truncate(initialOutputBytes);
    // The actions charge what they restore.
    takeUndoActions().reversed().forEach(Runnable::run);
  }

  /** Replaces the collections, which would keep their capacity if they were cleared. */
  private List<Runnable> takeUndoActions() {
    if (undoActions.isEmpty()) {
      return List.of();
    }
    List<Runnable> actions = undoActions;
    undoActions = new ArrayList<>();
    restoredNames = new HashSet<>();
    budget.release(reservedRestoredBytes);
    reservedRestoredBytes = 0;
    restoredBytes = 0;
    return actions;
  }

  private void stopRecording() {
    isRetryable = false;
    if (!steps.isEmpty()) {
      steps = new ArrayList<>();
    }
    var _ = takeUndoActions();
    retainedInputBytes = 0;
    // The output stays in memory for as long as the client does not read it.
    writer.adoptReservation(reservedBytes);
    reservedBytes = 0;
  }
}
