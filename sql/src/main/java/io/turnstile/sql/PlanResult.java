package io.turnstile.sql;

import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.RowCursor;
import io.turnstile.sql.executor.SkipLockedQueue;
import io.turnstile.sql.executor.StaleSnapshotException;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.sql.sort.RowQueue;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.TransactionException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a plan. Without effects, its rows are computed as they are read. With effects, {@link
 * #computeRows} computes them in steps.
 */
final class PlanResult implements StatementResult {
  /**
   * This much of a plan is not charged to a running statement, because the cache usually has it.
   */
  static final long SHARED_PLAN_BYTES = 256 << 10;

  private final StatementPlan plan;
  private final Frame frame;
  private final Parser.Properties properties;
  private final RowQueue bufferedRows;
  private @Nullable RowCursor cursor;

  /** What ended the rows early. It is thrown again after the buffered rows. */
  private @Nullable RuntimeException failure;

  /** The view of {@code frame}, if this result must close it after its last read. */
  private final @Nullable CommandView ownedView;

  private boolean isExhausted;
  private long rowCount;

  PlanResult(
      StatementPlan plan,
      Frame frame,
      Parser.Properties properties,
      @Nullable CommandView ownedView) {
    this.ownedView = ownedView;
    this.plan = plan;
    this.frame = frame;
    bufferedRows = new RowQueue(frame);
    this.properties = properties;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return plan.description().columns();
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    try {
      @Nullable Object[] row = bufferedRows.pollRow();
      return row == null ? computeRow(1) : row;
    } catch (RuntimeException e) {
      throw recordFailure(e);
    }
  }

  private @Nullable Object @Nullable [] computeRow(long demand) {
    if (failure != null) {
      throw failure;
    }
    if (isExhausted) {
      return null;
    }
    if (cursor == null) {
      cursor = plan.query().root().openCursor(frame);
    }
    if (!cursor.advance(demand)) {
      closeCursor();
      return null;
    }
    rowCount++;
    return frame.evaluateAll(plan.query().outputs());
  }

  /** Runs one step, after which {@code count} rows are buffered unless the statement has ended. */
  void computeRows(long count) {
    frame.startStep();

    Set<Parser.Effect> effects = properties.effects();
    if (effects.contains(Parser.Effect.SET_SEQUENCE_VALUE)) {
      frame.getSequences().followOtherNodes();
    }
    bufferRows(count, () -> true);
    if (isExhausted) {
      for (CommonTableScan modification : plan.modifications().reversed()) {
        modification.openCursor(frame).close();
      }
      finishReads();
      frame.runDeferredActions();
    }
    if (effects.contains(Parser.Effect.SEQUENCE) && !effects.contains(Parser.Effect.WRITE)) {
      // No commit may follow to show that another session's setval has replaced the counter.
      StatementRetryLoop.checkCatalogIsCurrent(frame.getTransaction(), frame.getContext());
    }
  }

  /** Like {@link #computeRows}, once the client has rows that a restart could not take back. */
  void computeLaterRows(long count) {
    try {
      computeRows(count);
    } catch (StaleSnapshotException _) {
      throw recordFailure(
          new TransactionException(
              TransactionException.Reason.CONFLICT, "a definition changed between two fetches"));
    }
  }

  /** Returns whether {@code count} calls of {@link #nextRow} need no further step. */
  boolean hasComputedRows(long count) {
    return isExhausted || bufferedRows.getRowCount() >= count;
  }

  boolean isExhausted() {
    return isExhausted;
  }

  void setTicket(Optional<SkipLockedQueue.Ticket> ticket) {
    frame.setTicket(ticket);
  }

  /** Runs a statement of a referential action, and returns whether it is a query with a row. */
  boolean runNested() {
    if (!properties.effects().isEmpty()) {
      bufferRows(ALL_ROWS, () -> true);
    }
    return nextRow() != null;
  }

  @Override
  public String getCommandTag() {
    return properties.command().equals("EXPLAIN")
        ? "EXPLAIN"
        : properties.command() + " " + rowCount;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public long getTemporaryBytes() {
    return frame.getTemporaryBytes();
  }

  @Override
  public void materialize() {
    if (properties.effects().isEmpty()) {
      bufferRows(ALL_ROWS, () -> true);
    }
  }

  private void bufferRows(long count, BooleanSupplier condition) {
    try {
      while (bufferedRows.getRowCount() < count && condition.getAsBoolean()) {
        @Nullable Object[] row =
            computeRow(RowCursor.reduceDemand(count, bufferedRows.getRowCount()));
        if (row == null) {
          return;
        }
        if (properties.returnsRows()) {
          bufferedRows.addRow(row);
        }
      }
    } catch (RuntimeException e) {
      throw recordFailure(e);
    }
  }

  @Override
  public void detachFromTransaction() {
    detachWhile(() -> true);
  }

  @Override
  public boolean releaseRetainedWrites() {
    if (ownedView == null || isExhausted || !ownedView.shouldRelease()) {
      return false;
    }
    detachWhile(() -> !frame.isMemoryUnderPressure());
    return isExhausted;
  }

  private void detachWhile(BooleanSupplier condition) {
    try {
      if (failure == null) {
        bufferRows(ALL_ROWS, condition);
      }
    } catch (SqlException e) {
      // A timeout, for one, belongs to the caller.
      if (!Leaves.DeferredError.isDeferrable(e)) {
        throw e;
      }
    }
  }

  private RuntimeException recordFailure(RuntimeException exception) {
    failure = exception;
    closeCursor();
    return exception;
  }

  @Override
  public void moveToCursorShare() {
    frame.moveToCursorShare();
  }

  @Override
  public void endMemoryAllowance() {
    frame.endMemoryAllowance(Math.min(plan.heapBytes(), SHARED_PLAN_BYTES));
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    frame.reserveMemory(sizeBytes);
  }

  private void closeCursor() {
    isExhausted = true;
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    // A data-modifying WITH query runs after the rows, and can still read another WITH query.
    if (plan.modifications().isEmpty()) {
      finishReads();
    }
  }

  private void finishReads() {
    frame.closeSharedCursors();
    if (ownedView != null) {
      ownedView.close();
    }
  }

  @Override
  public void close() {
    closeCursor();
    finishReads();
    bufferedRows.close();
    frame.close();
  }
}
