package io.turnstile.sql.session;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.PoolAccount;
import io.turnstile.sql.sort.RowQueue;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.sort.Workspace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The remaining rows of a holdable cursor. Unlike its original result, it does not retain the
 * transaction, whose reads and writes no budget counts after the commit.
 */
final class HeldResult implements StatementResult, Workspace.Owner {
  /** The cursor's entry, and any exception with its stack trace. */
  private static final long FIXED_BYTES = 4 << 10;

  private final List<ResultColumn> columns;
  private final SpillLimits spillLimits;
  private final RowQueue rows = new RowQueue(this);
  private final String commandTag;
  private final PoolAccount memory;

  /** Thrown after {@link #rows}. */
  private @Nullable SqlException failure;

  /**
   * Takes the rows that {@link StatementResult#materialize} has buffered, and closes the source.
   */
  HeldResult(StatementResult source, SpillLimits spillLimits) {
    this.spillLimits = spillLimits;
    columns = source.getColumns();
    memory = new PoolAccount(spillLimits.pool().getCursorShare(), 0);
    try (source) {
      memory.reserve(
          FIXED_BYTES + new StatementDescription(List.of(), columns).estimateHeapBytes());
      for (@Nullable Object[] row = readRow(source); row != null; row = readRow(source)) {
        rows.addRow(row);
      }
      commandTag = source.getCommandTag();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private @Nullable Object @Nullable [] readRow(StatementResult source) {
    try {
      return source.nextRow();
    } catch (SqlException exception) {
      failure = exception;
      return null;
    }
  }

  @Override
  public SpillLimits getSpillLimits() {
    return spillLimits;
  }

  @Override
  public void reserveMemory(long byteCount) {
    memory.reserve(byteCount);
  }

  @Override
  public void releaseMemory(long byteCount) {
    memory.release(byteCount);
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    if (rows.getRowCount() == 0 && failure != null) {
      throw failure;
    }
    return rows.pollRow();
  }

  @Override
  public String getCommandTag() {
    return commandTag;
  }

  @Override
  public void materialize() {}

  @Override
  public void close() {
    rows.close();
    memory.close();
  }
}
