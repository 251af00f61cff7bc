package io.turnstile.sql.session;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The remaining rows of a holdable cursor. Unlike its original result, it does not retain the
 * transaction, whose reads and writes no budget counts after the commit.
 */
final class HeldResult implements StatementResult {
  /** The cursor's entry, and any exception with its stack trace. */
  private static final long FIXED_BYTES = 4 << 10;

  private final List<ResultColumn> columns;
  private final Queue<@Nullable Object[]> rows = new ArrayDeque<>();
  private final String commandTag;
  private final PoolAccount memory;

  /** Thrown after {@link #rows}. */
  private @Nullable SqlException failure;

  /**
   * Takes the rows that {@link StatementResult#materialize} has buffered, and closes the source.
   */
  HeldResult(StatementResult source, MemoryPool pool) {
    columns = source.getColumns();
    long sizeBytes = FIXED_BYTES + new StatementDescription(List.of(), columns).estimateHeapBytes();
    try {
      for (@Nullable Object[] row = source.nextRow(); row != null; row = source.nextRow()) {
        sizeBytes += MemoryPool.estimateSizeBytes(row);
        rows.add(row);
      }
    } catch (SqlException exception) {
      failure = exception;
    }
    commandTag = source.getCommandTag();
    source.close();
    memory = new PoolAccount(pool, 0);
    memory.reserve(sizeBytes);
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    if (rows.isEmpty() && failure != null) {
      throw failure;
    }
    return rows.poll();
  }

  @Override
  public String getCommandTag() {
    return commandTag;
  }

  @Override
  public void materialize() {}

  @Override
  public void close() {
    rows.clear();
    memory.close();
  }
}
