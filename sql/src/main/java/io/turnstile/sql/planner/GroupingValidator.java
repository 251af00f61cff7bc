package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that an expression after {@code GROUP BY} has one value in each group. */
final class GroupingValidator {
  private final PlanningState state;
  private final List<Expression> keys;

  /** The columns of {@code FROM} that can differ within a group. */
  private final BitSet varyingSlots;

  /** The columns that are constant within a group only because of a primary key, by its name. */
  private final Map<ObjectName, BitSet> determinedSlotsByKeyName = new HashMap<>();

  GroupingValidator(PlanningState state, Relation.JoinTree tree, List<Expression> keys) {
    this.state = state;
    this.keys = keys;
    varyingSlots = tree.getSlots();
    for (Expression key : keys) {
      if (key instanceof Leaves.Column column) {
        varyingSlots.clear(column.slot());
      }
    }
    for (TableSource table : tree.getTables(true)) {
      if (table.getTable().getPrimaryIndex().columnIndexes().stream()
          .noneMatch(i -> varyingSlots.get(table.getFirstSlot() + i))) {
        BitSet slots = table.getSlots();
        slots.and(varyingSlots);
        determinedSlotsByKeyName.merge(
            table.getTable().getIndexName(table.getTable().getPrimaryIndex()),
            slots,
            GroupingValidator::unite);
        varyingSlots.andNot(table.getSlots());
      }
    }
  }

  private static BitSet unite(BitSet first, BitSet second) {
    first.or(second);
    return first;
  }

  void validate(Expression expression) {
    determinedSlotsByKeyName.forEach(
        (keyName, slots) -> {
          if (slots.intersects(expression.getSlots())) {
            state.getViewAnalyzer().ifPresent(analyzer -> analyzer.recordEntry(keyName));
          }
        });
    if (!expression.getSlots().intersects(varyingSlots)
        || keys.stream().anyMatch(key -> state.getEquivalence().isEquivalent(key, expression))) {
      return;
    }
    if (expression.operands().isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          expression instanceof Leaves.Column column
              ? "column \""
                  + column.name()
                  + "\" must appear in the GROUP BY clause or be used in an aggregate function"
              : "subquery uses ungrouped column from outer query");
    }
    expression.operands().forEach(this::validate);
  }
}
