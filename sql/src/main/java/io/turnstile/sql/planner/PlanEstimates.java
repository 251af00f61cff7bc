package io.turnstile.sql.planner;

import io.turnstile.sql.planner.ScanEstimator.Estimate;
import io.turnstile.sql.statistics.StatisticsService;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the estimates for one plan, and records those that the plan depends on. */
public final class PlanEstimates {
  /** A plan serves the executions whose estimates are within this factor of its own. */
  private static final double MAX_RATIO = 4;

  /** Bounds the work for each execution. */
  private static final int MAX_ASSUMPTION_COUNT = 32;

  /**
   * An estimate that a plan was chosen by; {@code estimate} is null if there were no statistics.
   */
  public static final class Assumption {
    private final ScanEstimator estimator;
    private final @Nullable Estimate estimate;

    private Assumption(ScanEstimator estimator, @Nullable Estimate estimate) {
      this.estimator = estimator;
      this.estimate = estimate;
    }

    /** Returns whether the present statistics and {@code values} give a similar estimate. */
    boolean isValid(StatisticsService statistics, StatementValues values) {
      Estimate current = estimator.estimateRows(statistics, values);
      if (current == null || estimate == null) {
        return current == null && estimate == null;
      }
      double ratio = (1 + current.paddedRowCount()) / (1 + estimate.paddedRowCount());
      return ratio < MAX_RATIO && ratio > 1 / MAX_RATIO;
    }

    private boolean isFor(ScanEstimator other) {
      return estimator.index().getDefinition().relationId()
              == other.index().getDefinition().relationId()
          && estimator.components().equals(other.components())
          && estimator.bounds().equals(other.bounds());
    }
  }

  private final StatisticsService statistics;
  private final StatementValues values;
  private final boolean isPrinted;
  private final List<Assumption> assumptions = new ArrayList<>();

  /** {@code isPrinted}: the plan is for an {@code EXPLAIN} that shows estimates. */
  PlanEstimates(StatisticsService statistics, StatementValues values, boolean isPrinted) {
    this.statistics = statistics;
    this.values = values;
    this.isPrinted = isPrinted;
  }

  /** Returns an estimate on which the plan then depends, or null if there are no statistics. */
  @Nullable Estimate assumeEstimate(ScanEstimator estimator) {
    Estimate estimate = estimator.estimateRows(statistics, values);
    if (assumptions.size() < MAX_ASSUMPTION_COUNT
        && assumptions.stream().noneMatch(assumption -> assumption.isFor(estimator))) {
      assumptions.add(new Assumption(estimator, estimate));
    }
    return estimate;
  }

  /** Returns the suffix of a scan's line in {@code EXPLAIN}. */
  String formatEstimate(ScanEstimator estimator, boolean isUnique) {
    if (!isPrinted) {
      return "";
    }
    Estimate estimate = estimator.estimateRows(statistics, values);
    return estimate == null
        ? "  (no statistics)"
        : "  (rows="
            + Math.max(1, Math.round(isUnique ? estimate.rangeCount() : estimate.rowCount()))
            + ")";
  }

  List<Assumption> getAssumptions() {
    return List.copyOf(assumptions);
  }
}
