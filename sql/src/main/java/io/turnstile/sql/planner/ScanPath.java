package io.turnstile.sql.planner;

import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.expression.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A way to read a table. A cost is in units of one sequentially read row. */
sealed interface ScanPath permits AccessPath, DisjunctionPath {
  /** The rows that a {@code LIMIT} is assumed to need, with a margin for correlated columns. */
  double LIMITED_ROW_COUNT = 100;

  /** The share of the cost that remains if a scan saves a sort. */
  double ORDERED_FRACTION = 0.6;

  /** Returns the cheapest path; {@code conjuncts} read only the table and slots that are set. */
  static ScanPath choose(
      PlanningState state,
      TableSource source,
      List<Expression> conjuncts,
      List<Sort.Key> order,
      boolean hasLimit) {
    List<AccessPath> indexPaths = AccessPath.listPaths(state, source, conjuncts, order);
    List<ScanPath> paths = new ArrayList<>(indexPaths);
    paths.removeIf(path -> indexPaths.stream().anyMatch(other -> other.supersedes(path, hasLimit)));
    if (indexPaths.stream().allMatch(path -> path.getRowCount() > 1)) {
      for (Expression conjunct : conjuncts) {
        DisjunctionPath path =
            DisjunctionPath.create(state, source, conjuncts, conjunct, indexPaths.getFirst());
        if (path != null) {
          paths.add(path);
        }
      }
    }
    // The fewer rows match, the more of an ordered scan precedes the end of a LIMIT.
    double matchCount = paths.stream().mapToDouble(ScanPath::getRowCount).min().orElseThrow();
    double limitedFraction =
        indexPaths.getFirst().hasStatistics()
            ? Math.min(ORDERED_FRACTION, LIMITED_ROW_COUNT / matchCount)
            : AccessPath.LIMITED_FRACTION;
    double orderedFraction = hasLimit ? limitedFraction : ORDERED_FRACTION;
    return Collections.min(
        paths,
        Comparator.comparingDouble(
            path -> path.getCost() * (path.isOrdered() ? orderedFraction : 1)));
  }

  double getRowCount();

  double getCost();

  /** Returns whether the estimates come from statistics. */
  default boolean hasStatistics() {
    return false;
  }

  /** Returns whether the scan's ranges depend on the rows of other relations. */
  default boolean isProbe() {
    return false;
  }

  /** Returns whether an index serves {@code condition}. */
  boolean isServed(Expression condition);

  /** Returns whether the scan yields the order that was asked for. */
  boolean isOrdered();

  PlanNode createScan();
}
