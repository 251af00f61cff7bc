package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@code WITH} query. It is {@code streamingScan} if {@code isStreamed}, which is known
 * when planning ends; otherwise it runs once however many scans read it.
 *
 * @param isLazy whether each row is computed only when the first scan reads it
 */
public record CommonTableScan(
    String name,
    QueryPlan query,
    ResultCache cache,
    int[] slots,
    BooleanSupplier isStreamed,
    boolean isLazy,
    PlanNode streamingScan)
    implements PlanNode {
  private interface CachedRows {
    /** Returns null after the last row; {@code index} is at most the number of rows read so far. */
    @Nullable Object @Nullable [] findRow(int index, long demand);
  }

  /** The rows that any scan has read so far. */
  private static final class LazyRows implements CachedRows, ResultCache.Partial {
    private final Frame frame;
    private final QueryPlan query;
    private final RowList rows;
    private final Runnable closer = this::close;
    private @Nullable RowCursor cursor;
    private @Nullable SqlException error;

    LazyRows(Frame frame, QueryPlan query, MemoryReservation memory) {
      this.frame = frame;
      this.query = query;
      rows = new RowList(memory);
      cursor = query.root().openCursor(frame);
      frame.addCursorCloser(closer);
    }

    @Override
    public @Nullable Object @Nullable [] findRow(int index, long demand) {
      if (index == rows.size() && cursor != null) {
        // If the error was deferred, the cursor would continue after the row that failed.
        if (error != null) {
          throw error;
        }
        try {
          if (cursor.advance(demand)) {
            rows.add(frame.evaluateAll(query.outputs()));

          } else {
            close();
          }
        } catch (SqlException e) {
          error = e;
          throw e;
        }
      }
      return index < rows.size() ? rows.get(index) : null;
    }

    @Override
    public void close() {
      if (cursor != null) {
        frame.removeCursorCloser(closer);
        cursor.close();
        cursor = null;
      }
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    if (isStreamed.getAsBoolean()) {
      return streamingScan.openCursor(frame);
    }
    CachedRows rows =
        cache.<CachedRows>getResult(
            frame,
            memory -> {
              if (isLazy) {
                return new LazyRows(frame, query, memory);
              }
              List<@Nullable Object[]> allRows = query.collectRows(frame, memory);
              return (index, _) -> index < allRows.size() ? allRows.get(index) : null;
            });
    int[] rowIndex = {0};
    return demand -> {
      @Nullable Object[] row = rows.findRow(rowIndex[0]++, demand);
      if (row != null) {
        frame.countRow();
        frame.restoreSlots(slots, row);
      }
      return row != null;
    };
  }

  public CommonTableScan withStreamingScan(PlanNode scan) {
    return new CommonTableScan(name, query, cache, slots, isStreamed, isLazy, scan);
  }

  @Override
  public PlanNode pruneOutputs(IntPredicate isSlotUsed) {
    return new CommonTableScan(
        name, query, cache, slots, isStreamed, isLazy, streamingScan.pruneOutputs(isSlotUsed));
  }

  @Override
  public @Nullable PlanNode tryFilterEarly(List<Expression> conditions) {
    PlanNode filteredScan = streamingScan.tryFilterEarly(conditions);
    // Planning has not ended, so the rows may yet come from the cache.
    return filteredScan == null
        ? null
        : StreamingOperators.Filter.of(
            new CommonTableScan(name, query, cache, slots, isStreamed, isLazy, filteredScan),
            conditions);
  }

  @Override
  public String describe() {
    return "CTE Scan on " + name;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(query.root());
  }

  @Override
  public List<PlanNode> listExecutedInputs(Predicate<PlanNode> hasRun) {
    return isStreamed.getAsBoolean() ? List.of(streamingScan) : getInputs();
  }
}
