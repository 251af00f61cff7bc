package io.turnstile.sql;

import io.turnstile.sql.executor.LockedRowTracker;
import io.turnstile.sql.expression.Frame;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a locking query under a cursor or a portal's row limit, which were locked at its
 * start. As in PostgreSQL, a row that the transaction has changed before its fetch is skipped, and
 * counts for neither {@code LIMIT} nor {@code OFFSET}.
 */
final class RecheckedResult implements StatementResult {
  /** Stays open after its last row, because it holds the memory reservations of the cursor. */
  private final PlanResult firstRun;

  private final Transaction transaction;
  private final ExecutionContext context;
  private final Supplier<Frame> frameFactory;
  private @Nullable PlanResult replacementRun;
  private LockedRowTracker tracker;

  /** The end of the writes that {@code replacementRun} sees. */
  private @Nullable WriteBoundary visibleEnd;

  /** Whether {@code visibleEnd} was released so that the later writes can be staged. */
  private boolean isBoundaryLost;

  /** The number of skipped rows that no run has replaced yet. */
  private long missingCount;

  /** The number of unchanged rows to skip instead of the changed rows of an {@code OFFSET}. */
  private long offsetCount;

  private long requestedCount = Long.MAX_VALUE;
  private long rowCount;

  RecheckedResult(
      PlanResult firstRun,
      LockedRowTracker tracker,
      Transaction transaction,
      ExecutionContext context,
      Supplier<Frame> frameFactory) {
    this.firstRun = firstRun;
    this.tracker = tracker;
    this.transaction = transaction;
    this.context = context;
    this.frameFactory = frameFactory;
    WriteBoundary boundary = context.findWriteBoundary();
    if (tracker.canReplaceRows()
        && boundary != null
        && boundary.getTransaction().equals(transaction)) {
      boundary.retain();
      visibleEnd = boundary;
    }
  }

  @Override
  public List<ResultColumn> getColumns() {
    return firstRun.getColumns();
  }

  @Override
  public void prepareFetch(long count) {
    requestedCount = count;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    while (true) {
      @Nullable Object[] row = (replacementRun == null ? firstRun : replacementRun).nextRow();
      if (row == null) {
        if (missingCount > 0 && isBoundaryLost) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a locking cursor with LIMIT cannot replace rowCount=%d changed rows, because its transaction has written too much since it was opened"
                  .formatted(missingCount));
        }
        if (missingCount == 0 || visibleEnd == null) {
          releaseBoundary();
          return null;
        }
        readReplacements(visibleEnd);
        continue;
      }
      offsetCount += tracker.removeOffsetRows(transaction);
      if (!tracker.removeOutputRow(transaction)) {
        if (offsetCount == 0) {
          requestedCount--;
          rowCount++;
          return row;
        }
        offsetCount--;
      }
      missingCount++;
    }
  }

  /**
   * Locks only the rows of this fetch, because a later {@code ROLLBACK TO} can release the locks.
   */
  private void readReplacements(WriteBoundary boundary) {
    long count = Math.clamp(requestedCount, 1, missingCount);
    if (replacementRun != null) {
      replacementRun.close();
    }
    context.await(transaction.confirmLocks().thenApply(_ -> true));
    transaction.setLockTimeout(context.getLockTimeout());
    PlanResult run =
        StatementRepeater.runStep(
            transaction, context, () -> boundary.runWithin(() -> continueQuery(count)));
    replacementRun = run;
    tracker = Objects.requireNonNull(run.findRowTracker());
    missingCount = tracker.hasOutputRows() ? missingCount - count : 0;
  }

  private PlanResult continueQuery(long count) {
    Frame frame = frameFactory.get();
    tracker.prepareContinuation(frame, count);
    PlanResult run = firstRun.createRun(frame);
    try {
      run.materialize();
      run.endMemoryAllowance();
      return run;
    } catch (RuntimeException e) {
      run.close();
      throw e;
    }
  }

  @Override
  public String getCommandTag() {
    return "SELECT " + rowCount;
  }

  @Override
  public void materialize() {
    firstRun.materialize();
  }

  @Override
  public void detachFromTransaction() {
    firstRun.detachFromTransaction();
  }

  @Override
  public void hideLaterWrites() {
    if (visibleEnd == null
        && !isBoundaryLost
        && tracker.canReplaceRows()
        && tracker.hasOutputRows()) {
      visibleEnd = new WriteBoundary(transaction, transaction.createSavepoint());
    }
  }

  @Override
  public boolean releaseRetainedWrites() {
    boolean hasReleased = firstRun.releaseRetainedWrites();
    if (visibleEnd == null || !transaction.shouldReleaseSavepoint(visibleEnd.getSavepoint())) {
      return hasReleased;
    }
    visibleEnd.release();
    visibleEnd = null;
    isBoundaryLost = true;
    return true;
  }

  @Override
  public void endMemoryAllowance() {
    firstRun.endMemoryAllowance();
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    firstRun.reserveForParameters(sizeBytes);
  }

  private void releaseBoundary() {
    missingCount = 0;
    if (visibleEnd != null) {
      visibleEnd.release();
      visibleEnd = null;
    }
  }

  @Override
  public void close() {
    releaseBoundary();
    firstRun.close();
    if (replacementRun != null) {
      replacementRun.close();
    }
  }
}
