package io.turnstile.sql.session;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows of one {@code FETCH} or {@code MOVE}, which are read as the client asks for them. */
final class CursorFetch implements StatementResult {
  private final StatementResult source;
  private final long maxRowCount;
  private final String commandName;
  private final PoolAccount memory;
  private final Runnable onEnd;
  private final Queue<@Nullable Object[]> bufferedRows = new ArrayDeque<>(0);
  private long rowCount;
  private boolean isClosed;

  /** The error of {@link #finishReading}, which is thrown again after {@code bufferedRows}. */
  private @Nullable RuntimeException failure;

  CursorFetch(
      StatementResult source,
      long maxRowCount,
      String commandName,
      MemoryPool pool,
      Runnable onEnd) {
    this.source = source;
    this.maxRowCount = maxRowCount;
    this.commandName = commandName;
    this.onEnd = onEnd;
    memory = new PoolAccount(pool, 0);
    source.prepareFetch(maxRowCount);
  }

  /** Moves the cursor past the rows that a suspended or closed portal has not asked for. */
  void finishReading() {
    try {
      for (@Nullable Object[] row = readRow(); row != null; row = readRow()) {
        if (!isClosed) {
          memory.reserve(MemoryPool.estimateSizeBytes(row));
          bufferedRows.add(row);
        }
      }
    } catch (RuntimeException exception) {
      failure = exception;
      throw exception;
    }
  }

  @Override
  public List<ResultColumn> getColumns() {
    return source.getColumns();
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    return bufferedRows.isEmpty() ? readRow() : bufferedRows.poll();
  }

  @Override
  public String getCommandTag() {
    return commandName + " " + rowCount;
  }

  @Override
  public void materialize() {
    source.materialize();
  }

  @Override
  public void detachFromTransaction() {
    source.detachFromTransaction();
  }

  @Override
  public void close() {
    isClosed = true;
    bufferedRows.clear();
    memory.close();
  }

  private @Nullable Object @Nullable [] readRow() {
    if (failure != null) {
      throw failure;
    }
    @Nullable Object[] row = rowCount < maxRowCount ? source.nextRow() : null;
    if (row == null) {
      onEnd.run();
    } else {
      rowCount++;
    }
    return row;
  }
}
