package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
  private record HashTable(
      Map<Object, List<@Nullable Object[]>> rowsByKey, List<@Nullable Object[]> failedRows) {}

  @Override
  public RowCursor open(Frame frame) {
    if (firstProbeSlot >= 0 && frame.getSlots()[firstProbeSlot] == null) {
      frame.getSlots()[firstProbeSlot] = true;
      return input.open(frame);
    }
    HashTable table = cache.getResult(frame, memory -> buildTable(frame, memory));
    @Nullable Object[] values = tryEvaluate(frame, probes);
    Stream<@Nullable Object[]> candidates;
    if (values != null) {
      List<@Nullable Object[]> rows =
          table.rowsByKey.getOrDefault(HashKeys.createKey(probes, values), List.of());
      if (table.failedRows.isEmpty()) {
        return RowCursor.ofRows(frame, slots, rows);
      }
      candidates = rows.stream();
    } else {
      candidates = table.rowsByKey.values().stream().flatMap(List::stream);
    }
    return guards.excludesAllRows(frame)
        ? _ -> false
        : RowCursor.ofRows(
            frame, slots, Stream.concat(candidates, table.failedRows.stream()).toList());
  }

  private HashTable buildTable(Frame frame, MemoryReservation memory) {
    var table = new HashTable(new HashMap<>(), new ArrayList<>());
    try (RowCursor cursor = input.open(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        @Nullable Object[] values = tryEvaluate(frame, keys);
        if (values == null || !HashKeys.hasNull(values)) {
          @Nullable Object[] row = frame.saveSlots(slots);
          List<@Nullable Object[]> rows =
              values == null
                  ? table.failedRows
                  : table.rowsByKey.computeIfAbsent(
                      HashKeys.createKey(keys, values), _ -> new ArrayList<>(1));
          memory.add(row, rows.isEmpty() ? 2 * MemoryReservation.HASH_ENTRY_BYTES : Integer.BYTES);
          rows.add(row);
        }
      }
    }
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
