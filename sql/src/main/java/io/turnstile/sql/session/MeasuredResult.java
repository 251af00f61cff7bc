package io.turnstile.sql.session;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.activity.StatementStatistics.Counters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts a statement's call when its rows end, fail or are closed. */
final class MeasuredResult implements StatementResult {
  private final StatementResult result;
  private final Counters counters;

  /**
   * If set, only the time inside this object's methods counts, which costs two clock reads a row.
   */
  private final boolean isSuspendable;

  private final long startNanos;
  private long activeNanos;
  private boolean isCounted;

  MeasuredResult(
      StatementResult result, Counters counters, long startNanos, boolean isSuspendable) {
    this.result = result;
    this.counters = counters;
    this.startNanos = startNanos;
    this.isSuspendable = isSuspendable;
    activeNanos = readClock() - startNanos;
  }

  private long readClock() {
    return isSuspendable ? System.nanoTime() : 0;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    long callNanos = readClock();
    @Nullable Object[] row;
    try {
      row = result.nextRow();
    } catch (RuntimeException e) {
      countFailure(callNanos);
      throw e;
    }
    activeNanos += readClock() - callNanos;
    if (row == null) {
      countCall();
    }
    return row;
  }

  @Override
  public void prepareFetch(long rowCount) {
    long callNanos = readClock();
    try {
      result.prepareFetch(rowCount);
    } catch (RuntimeException e) {
      countFailure(callNanos);
      throw e;
    }
    activeNanos += readClock() - callNanos;
  }

  @Override
  public void materialize() {
    long callNanos = readClock();
    result.materialize();
    activeNanos += readClock() - callNanos;
  }

  private void countFailure(long callNanos) {
    activeNanos += readClock() - callNanos;
    if (!isCounted) {
      counters.addError();
    }
    countCall();
  }

  private void countCall() {
    if (!isCounted) {
      isCounted = true;
      counters.addCall(
          isSuspendable ? activeNanos : System.nanoTime() - startNanos,
          result.getRowCount(),
          result.getTemporaryBytes());
    }
  }

  @Override
  public void close() {
    countCall();
    result.close();
  }

  @Override
  public List<ResultColumn> getColumns() {
    return result.getColumns();
  }

  @Override
  public String getCommandTag() {
    return result.getCommandTag();
  }

  @Override
  public void detachFromTransaction() {
    result.detachFromTransaction();
  }

  @Override
  public boolean releaseRetainedWrites() {
    return result.releaseRetainedWrites();
  }

  @Override
  public void moveToCursorShare() {
    result.moveToCursorShare();
  }

  @Override
  public void endMemoryAllowance() {
    result.endMemoryAllowance();
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    result.reserveForParameters(sizeBytes);
  }
}
