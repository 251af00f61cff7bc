package io.turnstile.sql.executor;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the result of a lookup by unique key for each value of the outer row's key. When its
 * memory is full it adds no more entries.
 *
 * @param keySlots every slot that {@code input} reads
 * @param slots the slots of {@code input} that are read later
 */
public record Memoize(PlanNode input, int[] keySlots, int[] slots, ResultCache cache)
    implements PlanNode {
  /** The share of the node's query memory that one operator can fill. */
  private static final int MEMORY_DIVISOR = 32;

  private static final class Results {
    private final Map<Object, List<@Nullable Object[]>> rowsByKey = new HashMap<>();
    private final MemoryReservation memory;

    Results(MemoryReservation memory) {
      this.memory = memory;
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    Results results = cache.getResult(frame, Results::new);
    @Nullable Object[] keyValues = frame.saveSlots(keySlots);
    Object key = HashKeys.createExactKey(keyValues);
    List<@Nullable Object[]> rows = results.rowsByKey.get(key);
    if (rows == null) {
      MemoryBudget budget = frame.getServices().memoryPool().getBudget();
      if (results.memory.getSizeBytes() > budget.getLimitBytes() / MEMORY_DIVISOR
          || budget.isUnderPressure()) {
        return input.openCursor(frame);
      }
      rows = new ArrayList<>(1);
      try (RowCursor cursor = input.openCursor(frame)) {
        while (cursor.advance(RowCursor.ALL_ROWS)) {
          rows.add(frame.saveSlots(slots));
        }
      }
      results.memory.add(keyValues, MemoryReservation.HASH_ENTRY_BYTES);
      results.memory.add(rows, 0);
      results.rowsByKey.put(key, rows);
    }
    return RowCursor.ofRows(frame, slots, rows);
  }

  @Override
  public String describe() {
    return "Memoize";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
