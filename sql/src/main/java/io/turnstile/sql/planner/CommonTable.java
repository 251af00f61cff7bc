package io.turnstile.sql.planner;

import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.ResultCache;
import java.util.concurrent.atomic.AtomicInteger;

/** What the name of a {@code WITH} query stands for. */
sealed interface CommonTable {
  /** A finished plan; a modification without {@code RETURNING} is not readable. */
  record Planned(
      QueryPlan query,
      ResultCache cache,
      boolean isModification,
      AtomicInteger scanCount,
      int height)
      implements CommonTable {
    boolean isReadable() {
      return !isModification || !query.outputs().isEmpty();
    }

    /** Returns whether each execution of the query that defines the table computes other rows. */
    boolean isRecomputed() {
      return query.isVolatile() && !query.outerSlots().isEmpty();
    }

    /** Returns whether a row that no scan reads must not be computed, because that has effects. */
    boolean isLazy() {
      return !isModification && (query.isVolatile() || readsLazyTable(query.root()));
    }

    private static boolean readsLazyTable(PlanNode node) {
      return node instanceof CommonTableScan scan
          ? scan.isLazy()
          : node.getInputs().stream().anyMatch(Planned::readsLazyTable);
    }

    /** Returns whether the only scan can run the query itself, as often as it is opened. */
    boolean isStreamed() {
      return scanCount.get() == 1 && !isModification && !query.isVolatile();
    }
  }

  /**
   * The rows of the previous iteration, within the recursive term of a recursive query.
   *
   * @param initialQuery the non-recursive term, which gives the names and types
   */
  record WorkingTable(QueryPlan initialQuery, int slot, AtomicInteger scanCount)
      implements CommonTable {}

  /** A name of {@code WITH RECURSIVE} that cannot be read at this point. */
  record Unavailable(SqlState state, String message) implements CommonTable {}
}
