package io.turnstile.sql.session;

import io.turnstile.sql.FixedResult;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementResult;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The result of a started statement. It is closed at the latest when its transaction ends. */
public final class Portal implements AutoCloseable {
  private StatementResult result;
  private final StatementContext context;
  private final Set<Portal> openPortals;

  private long bindSavepointNumber = Long.MAX_VALUE;

  Portal(StatementResult result, StatementContext context, Set<Portal> openPortals) {
    this.result = result;
    this.context = context;
    this.openPortals = openPortals;
    openPortals.add(this);
  }

  public List<ResultColumn> getColumns() {
    return result.getColumns();
  }

  /**
   * Returns the next row, or null after the last. Only a row can be canceled: a statement without
   * rows, such as {@code COMMIT}, has already taken effect.
   */
  public @Nullable Object @Nullable [] nextRow() {
    if (!openPortals.contains(this)) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run");
    }
    try {
      @Nullable Object[] row = result.nextRow();
      if (row != null) {
        context.checkCancellation();
      }
      return row;
    } catch (RuntimeException exception) {
      // After a rollback to a savepoint, the portal would continue without the rows of this call.
      close();
      throw exception;
    }
  }

  /** See {@link StatementResult#prepareFetch}. */
  public void prepareFetch(long rowCount) {
    try {
      context.runForPortal(
          bindSavepointNumber,
          () -> {
            result.prepareFetch(rowCount);
            return true;
          });
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  public String getCommandTag() {
    return result.getCommandTag();
  }

  /** Prepares to stay open between statements. Only a session's single portal has an allowance. */
  public void suspend() {
    try {
      result.moveToCursorShare();
      if (openPortals.size() > 1) {
        result.endMemoryAllowance();
      }
    } catch (SqlException exception) {
      close();
      throw exception;
    }
  }

  /** Declares that a rollback to savepoint {@code number}, or an earlier one, closes the portal. */
  public void setBindSavepointNumber(long number) {
    bindSavepointNumber = number;
  }

  boolean releaseRetainedWrites() {
    return result.releaseRetainedWrites();
  }

  void detachFromTransaction() {
    result.detachFromTransaction();
  }

  @Override
  public void close() {
    if (openPortals.remove(this)) {
      result.close();
      // A finished portal stays reachable until its transaction ends, and must not retain its plan.
      result = new FixedResult(result.getCommandTag());
    }
  }
}
