package io.turnstile.sql;

import io.turnstile.transaction.CommandView;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query with effects, such as locks, under a cursor or a portal's row limit. Each
 * Execute or {@code FETCH} is a step that computes exactly the rows which it returns.
 */
final class SuspendableResult implements StatementResult {
  private final SqlStatement statement;
  private final ExecutionContext context;

  /** Excludes the writes after the Bind or {@code DECLARE}. Open until the last row is computed. */
  private final CommandView view;

  /** Runs the query on {@code view} from its start, for the given number of rows. */
  private final LongFunction<PlanResult> firstStep;

  private PlanResult run;

  /** False while {@code run} is only planned, so that the next step can still restart. */
  private boolean hasStarted;

  private boolean isInCursorShare;
  private boolean hasAllowance = true;
  private long parameterBytes;

  /** Takes ownership of {@code view}, unless this throws. */
  SuspendableResult(
      SqlStatement statement,
      ExecutionContext context,
      CommandView view,
      LongFunction<PlanResult> firstStep,
      long firstRowCount) {
    this.statement = statement;
    this.context = context;
    this.view = view;
    this.firstStep = firstStep;
    run = firstStep.apply(firstRowCount);
    hasStarted = firstRowCount > 0;
    closeViewIfExhausted();
  }

  @Override
  public void prepareFetch(long rowCount) {
    if (!run.hasComputedRows(rowCount)) {
      context.runLaterStep(statement, () -> computeRows(rowCount));
      closeViewIfExhausted();
    }
  }

  private void computeRows(long rowCount) {
    if (hasStarted) {
      run.computeLaterRows(rowCount);
      return;
    }
    run.close();
    run = firstStep.apply(rowCount);
    hasStarted = true;
    if (isInCursorShare) {
      run.moveToCursorShare();
    }
    if (!hasAllowance) {
      run.endMemoryAllowance();
    }
    run.reserveForParameters(parameterBytes);
  }

  private void closeViewIfExhausted() {
    if (run.isExhausted()) {
      view.close();
    }
  }

  @Override
  public List<ResultColumn> getColumns() {
    return run.getColumns();
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    prepareFetch(1);
    return run.nextRow();
  }

  @Override
  public String getCommandTag() {
    return run.getCommandTag();
  }

  @Override
  public long getRowCount() {
    return run.getRowCount();
  }

  @Override
  public long getTemporaryBytes() {
    return run.getTemporaryBytes();
  }

  @Override
  public void materialize() {
    prepareFetch(ALL_ROWS);
  }

  @Override
  public void moveToCursorShare() {
    isInCursorShare = true;
    run.moveToCursorShare();
  }

  @Override
  public void endMemoryAllowance() {
    hasAllowance = false;
    run.endMemoryAllowance();
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    parameterBytes += sizeBytes;
    run.reserveForParameters(sizeBytes);
  }

  @Override
  public void close() {
    run.close();
    view.close();
  }
}
