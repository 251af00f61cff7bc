package io.turnstile.sql.planner;

import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SubqueryExpressions;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.systemcatalog.SystemKeys;
import io.turnstile.sql.systemcatalog.SystemTableScan;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the condition by which a scan of a system table can look its objects up. */
final class SystemScanPlanner {
  private SystemScanPlanner() {}

  /**
   * Returns null unless {@code relation} is a system table that one of {@code conditions} narrows.
   */
  static @Nullable SystemTableScan findLookup(
      Relation.Derived relation, List<Expression> conditions) {
    if (!(relation.node() instanceof SystemTableScan scan)) {
      return null;
    }
    BitSet slots = relation.getSlots();
    for (SystemKeys.Key key : SystemKeys.listKeys(scan.table())) {
      int slot =
          relation.columns().stream()
              .filter(column -> column.name().equals(key.columnName()))
              .findAny()
              .orElseThrow()
              .slot();
      Optional<RowSource.OfValues> values =
          conditions.stream()
              .flatMap(condition -> listValueSources(condition, slot))
              .filter(
                  source ->
                      source.getOperands().stream()
                          .allMatch(
                              value ->
                                  !value.isVolatile()
                                      && (key.canSelectManyObjects()
                                          ? value.getSlots().isEmpty()
                                          : !value.getSlots().intersects(slots))))
              .findFirst();
      if (values.isPresent()) {
        return scan.withLookup(new SystemTableScan.Lookup(key, values.get()));
      }
    }
    return null;
  }

  /** Returns whether a scan of {@code relation} without a lookup reads the whole catalog. */
  static boolean readsAllObjects(Relation.Derived relation) {
    return relation.node() instanceof SystemTableScan scan
        && !SystemKeys.listKeys(scan.table()).isEmpty();
  }

  private static Stream<RowSource.OfValues> listValueSources(Expression condition, int slot) {
    return switch (condition) {
      case Predicates.Comparison comparison
          when comparison.operator() == Predicates.ComparisonOperator.EQUAL ->
          Stream.of(comparison, comparison.commute())
              .filter(oriented -> isKeyColumn(oriented.left(), slot))
              .map(oriented -> new RowSource.OfList(List.of(oriented.right())));
      // The rows of a subquery are cached by the condition, and would be computed for each lookup.
      case SubqueryExpressions.Membership membership
          when isKeyColumn(membership.left(), slot)
              && membership.right().source() instanceof RowSource.OfValues values ->
          Stream.of(values);
      default -> Stream.empty();
    };
  }

  /** Accepts the conversions under which equal values are the same OID or name. */
  private static boolean isKeyColumn(List<Expression> operands, int slot) {
    if (operands.size() != 1) {
      return false;
    }
    Expression operand = operands.getFirst().stripRelabeling();
    Expression input =
        operand instanceof Operations.Conversion conversion
                && conversion.typeModifier() == TypeModifiers.NONE
            ? conversion.operand()
            : operand;
    SqlType type = operands.getFirst().type();
    return input instanceof Leaves.Column column
        && column.slot() == slot
        && (column.type() == SqlType.NAME
            ? type == SqlType.NAME || type == SqlType.TEXT
            : type == SqlType.OID || type.isInteger());
  }
}
