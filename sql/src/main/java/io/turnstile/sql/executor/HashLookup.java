package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of {@code input} whose {@code keys} equal {@code probes}, from a hash table that
 * is built once. It is the inner side of a hash join, and also serves correlated subqueries.
 * Without keys it materializes its input.
 *
 * <p>A key or probe with a data error matches every row, unless {@code guards} exclude all. A
 * filter above must repeat the equalities, and so raises that error unless an earlier condition is
 * false.
 *
 * @param firstProbeSlot if not -1, the first probe passes on all input rows and builds nothing, so
 *     that a single probe needs no memory
 */
public record HashLookup(
    PlanNode input,
    List<Expression> keys,
    List<Expression> probes,
    Guards guards,
    int[] slots,
    ResultCache cache,
    int firstProbeSlot)
    implements PlanNode {
  /** The rows of {@code input}; {@code failedRows} are those whose key has a data error. */
  private record HashTable(RowTable rowsByKey, RowList failedRows) {}

  @Override
  public RowCursor open(Frame frame) {
    if (firstProbeSlot >= 0 && frame.getSlots()[firstProbeSlot] == null) {
      frame.getSlots()[firstProbeSlot] = true;
      return input.openCursor(frame);
    }
    HashTable table = cache.getResult(frame, memory -> buildTable(frame, memory));
    @Nullable Object[] values = tryEvaluate(frame, probes);
    RowCursor matches =
        RowCursor.ofRows(
            frame,
            slots,
            values != null
                ? table.rowsByKey.findRows(probes, values)
                : table.rowsByKey.listAllRows());
    if (values != null && table.failedRows.isEmpty()) {
      return matches;
    }
    if (guards.excludesAllRows(frame)) {
      return _ -> false;
    }
    RowCursor failedRows = RowCursor.ofRows(frame, slots, table.failedRows);
    return demand -> matches.advance(demand) || failedRows.advance(demand);
  }

  private HashTable buildTable(Frame frame, MemoryReservation memory) {
    var table = new HashTable(new RowTable(memory, keys), new RowList(memory));
    try (RowCursor cursor = input.openCursor(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        @Nullable Object[] values = tryEvaluate(frame, keys);
        if (values == null) {
          table.failedRows.add(frame.saveSlots(slots));
        } else if (!HashKeys.hasNull(values)) {
          table.rowsByKey.addRow(values, frame.saveSlots(slots));
        }
      }
    }
    table.rowsByKey.finish();
    return table;
  }

  /** Returns null if one of {@code expressions} has a data error. */
  private static @Nullable Object @Nullable [] tryEvaluate(
      Frame frame, List<Expression> expressions) {
    try {
      return frame.evaluateAll(expressions);
    } catch (SqlException e) {
      if (!SubqueryExpressions.canSuppressError(frame, e, expressions)) {
        throw e;
      }
      return null;
    }
  }

  @Override
  public String describe() {
    return keys.isEmpty() ? "Materialize" : "Hash Lookup: " + Expression.formatAll(keys);
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
