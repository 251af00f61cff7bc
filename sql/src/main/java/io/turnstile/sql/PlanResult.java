package io.turnstile.sql;

import io.turnstile.sql.executor.LockedRowTracker;
import io.turnstile.sql.executor.RowCursor;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The rows of a plan, computed as they are fetched unless {@link #materialize} buffers them. */
final class PlanResult implements StatementResult {
  /**
   * This much of a plan is not charged to a running statement, because the cache usually has it.
   */
  static final long SHARED_PLAN_BYTES = 256 << 10;

  private final StatementPlan plan;
  private final Frame frame;
  private final Parser.Properties properties;
  private final Queue<@Nullable Object[]> bufferedRows = new ArrayDeque<>(2);
  private @Nullable RowCursor cursor;

  /** What ended the rows early. It is thrown again after the buffered rows. */
  private @Nullable RuntimeException failure;

  /** Set by {@link #hideLaterWrites}. */
  private @Nullable WriteBoundary visibleEnd;

  private boolean isExhausted;
  private long rowCount;
  private long replayedRowCount;
  private long bufferedBytes;

  PlanResult(StatementPlan plan, Frame frame, Parser.Properties properties) {
    this.plan = plan;
    this.frame = frame;
    this.properties = properties;
  }

  @Override
  public List<ResultColumn> getColumns() {
    return plan.description().columns();
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    try {
      return bufferedRows.isEmpty() ? computeRow() : bufferedRows.poll();
    } catch (RuntimeException e) {
      throw recordFailure(e);
    }
  }

  private @Nullable Object @Nullable [] computeRow() {
    if (failure != null) {
      throw failure;
    }
    if (isExhausted) {
      return null;
    }
    if (visibleEnd == null) {
      return advanceCursor();
    }
    frame.getTransaction().hideWritesAfter(visibleEnd.getSavepoint());
    try {
      return advanceCursor();
    } finally {
      frame.getTransaction().hideWritesAfter(null);
    }
  }

  private @Nullable Object @Nullable [] advanceCursor() {
    LockedRowTracker tracker = findRowTracker();
    if (!(tracker == null ? advanceRoot() : tracker.runPlanStep(this::advanceRoot))) {
      closeCursor();
      return null;
    }
    rowCount++;
    if (tracker == null) {
      return frame.evaluateAll(plan.query().outputs());
    }
    @Nullable Object[] row = tracker.evaluateOutputs(frame, plan.query());
    tracker.recordOutputRow(frame, row);
    return row;
  }

  private boolean advanceRoot() {
    if (cursor == null) {
      cursor = plan.query().root().open(frame);
    }
    for (; replayedRowCount > 0; replayedRowCount--) {
      if (!cursor.advance()) {
        return false;
      }
      Objects.requireNonNull(findRowTracker()).replayOutputs(frame, plan.query());
    }
    return cursor.advance();
  }

  @Nullable LockedRowTracker findRowTracker() {
    return frame.findRowTracker();
  }

  @Override
  public String getCommandTag() {
    return properties.command().equals("EXPLAIN")
        ? "EXPLAIN"
        : properties.command() + " " + rowCount;
  }

  @Override
  public void materialize() {
    bufferRowsWhile(() -> true);
  }

  /** Like {@link #materialize}, but a data error after the first row is raised at its fetch. */
  void materializeDeferringError() {
    detachFromTransaction();
    if (failure != null && bufferedRows.isEmpty()) {
      throw failure;
    }
  }

  private void bufferRowsWhile(BooleanSupplier condition) {
    try {
      while (condition.getAsBoolean()) {
        @Nullable Object[] row = computeRow();
        if (row == null) {
          return;
        }
        if (properties.returnsRows()) {
          long sizeBytes = MemoryPool.estimateSizeBytes(row);
          frame.reserveMemory(sizeBytes);
          bufferedBytes += sizeBytes;
          bufferedRows.add(row);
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
    if (visibleEnd == null
        || !frame.getTransaction().shouldReleaseSavepoint(visibleEnd.getSavepoint())) {
      return false;
    }
    detachWhile(() -> !frame.isMemoryUnderPressure());
    return isExhausted;
  }

  private void detachWhile(BooleanSupplier condition) {
    try {
      if (failure == null) {
        bufferRowsWhile(condition);
      }
    } catch (SqlException e) {
      // A timeout, for one, belongs to the caller.
      if (!Leaves.DeferredError.isDeferrable(e)) {
        throw e;
      }
    }
  }

  @Override
  public void hideLaterWrites() {
    if (!isExhausted && visibleEnd == null) {
      Transaction transaction = frame.getTransaction();
      visibleEnd = new WriteBoundary(transaction, transaction.createSavepoint());
    }
  }

  /**
   * Discards the buffered rows, and returns another result of the same plan, which runs in {@code
   * newFrame} and omits its first {@code fetchedCount} rows.
   */
  PlanResult replaceRun(Frame newFrame, long fetchedCount) {
    bufferedRows.clear();
    if (!Objects.requireNonNull(findRowTracker()).retainsOutputRows()) {
      frame.releaseMemory(bufferedBytes);
    }
    var run = new PlanResult(plan, newFrame, properties);
    run.replayedRowCount = fetchedCount;
    frame.returnUnusedMemory();
    return run;
  }

  Frame getFrame() {
    return frame;
  }

  StatementPlan getPlan() {
    return plan;
  }

  boolean usesSequences() {
    return properties.effects().contains(Parser.Effect.SEQUENCE);
  }

  private RuntimeException recordFailure(RuntimeException exception) {
    failure = exception;
    closeCursor();
    return exception;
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
    if (visibleEnd != null) {
      visibleEnd.release();
      visibleEnd = null;
    }
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    // A data-modifying WITH query runs after the rows, and can still read another WITH query.
    if (plan.modifications().isEmpty()) {
      frame.closeSharedCursors();
    }
  }

  @Override
  public void close() {
    closeCursor();
    bufferedRows.clear();
    frame.close();
  }
}
