package io.turnstile.sql.planner;

import io.turnstile.sql.executor.DisjunctionScan;
import io.turnstile.sql.executor.GuardedScan;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Predicates.Junction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a table through one path for each operand of the {@code OR} in {@code condition}. */
record DisjunctionPath(Junction condition, List<ScanPath> branches, BitSet tableSlots, double cost)
    implements ScanPath {
  /** However many branches there are, they conflict with fewer writes than a full scan does. */
  private static final double MAX_FULL_SCAN_FRACTION = 0.5;

  /**
   * Returns null unless {@code condition} is an {@code OR} whose every operand narrows the scan.
   */
  static @Nullable DisjunctionPath create(
      PlanningState state,
      TableSource source,
      List<Expression> conjuncts,
      Expression condition,
      AccessPath primaryPath) {
    if (!isDisjunction(condition)) {
      return null;
    }
    List<Expression> sharedConjuncts =
        conjuncts.stream().filter(conjunct -> !isDisjunction(conjunct)).toList();
    List<ScanPath> branches = new ArrayList<>();
    for (Expression operand : condition.operands()) {
      state.countNodes(1);
      List<Expression> operandConjuncts = Junction.splitConjuncts(operand);
      ScanPath branch =
          ScanPath.choose(
              state,
              source,
              Stream.concat(operandConjuncts.stream(), sharedConjuncts.stream()).toList(),
              List.of(),
              false);
      if (operandConjuncts.stream().noneMatch(branch::isServed)) {
        return null;
      }
      branches.add(branch);
    }
    double cost = branches.stream().mapToDouble(ScanPath::getCost).sum();
    return new DisjunctionPath(
        (Junction) condition,
        branches,
        source.getSlots(),
        Math.min(cost, MAX_FULL_SCAN_FRACTION * primaryPath.getTableRowCount()));
  }

  private static boolean isDisjunction(Expression condition) {
    return condition instanceof Junction junction && !junction.isAnd();
  }

  /**
   * Returns the conditions on one table that an {@code OR} over several implies. From {@code (x.a =
   * 1 AND y.a = 2) OR (x.b = 3 AND y.b = 4)} follows {@code x.a = 1 OR x.b = 3}.
   */
  static List<Expression> deriveRestrictions(Expression condition, List<TableSource> tables) {
    List<Expression> restrictions = new ArrayList<>();
    for (TableSource table : isDisjunction(condition) ? tables : List.<TableSource>of()) {
      List<List<Expression>> localConjuncts =
          condition.operands().stream()
              .map(
                  operand ->
                      Junction.splitConjuncts(operand).stream()
                          .filter(conjunct -> readsOnly(conjunct, table))
                          .toList())
              .toList();
      if (!readsOnly(condition, table) && localConjuncts.stream().noneMatch(List::isEmpty)) {
        restrictions.add(
            Junction.of(
                false,
                localConjuncts.stream().map(conjuncts -> Junction.of(true, conjuncts)).toList()));
      }
    }
    return restrictions;
  }

  private static boolean readsOnly(Expression expression, TableSource table) {
    BitSet otherSlots = expression.getSlots();
    otherSlots.andNot(table.getSlots());
    return otherSlots.isEmpty() && !expression.getSlots().isEmpty();
  }

  @Override
  public double getRowCount() {
    return Math.min(branches.stream().mapToDouble(ScanPath::getRowCount).sum(), cost);
  }

  @Override
  public double getCost() {
    return cost;
  }

  @Override
  public boolean isServed(Expression other) {
    return condition.equals(other);
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public PlanNode createScan() {
    return new DisjunctionScan(
        IntStream.range(0, branches.size())
            .mapToObj(
                i ->
                    GuardedScan.of(
                        branches.get(i).createScan(),
                        Junction.splitConjuncts(condition.operands().get(i)),
                        tableSlots))
            .toList(),
        condition.operands());
  }
}
