package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.math.BigDecimal;
import java.util.IdentityHashMap;

/** Counts the executions, the rows and the time of each operator, its inputs included. */
final class PlanProfile implements Frame.Profile {
  private static final class Counters {
    long loopCount;
    long rowCount;
    long startupNanos;
    long totalNanos;
  }

  private final IdentityHashMap<PlanNode, Counters> countersByNode = new IdentityHashMap<>();
  private final boolean hasTiming;

  PlanProfile(boolean hasTiming) {
    this.hasTiming = hasTiming;
  }

  RowCursor openCursor(PlanNode node, Frame frame) {
    Counters counters = countersByNode.computeIfAbsent(node, _ -> new Counters());
    counters.loopCount++;
    long startNanos = readClock();
    RowCursor cursor = node.open(frame);
    addTime(counters, startNanos, true);
    boolean[] isFirstRow = {true};
    return RowCursor.wrap(
        cursor,
        demand -> {
          long callNanos = readClock();
          boolean hasRow = cursor.advance(demand);
          addTime(counters, callNanos, isFirstRow[0]);
          isFirstRow[0] = false;
          counters.rowCount += hasRow ? 1 : 0;
          return hasRow;
        });
  }

  private long readClock() {
    return hasTiming ? System.nanoTime() : 0;
  }

  private void addTime(Counters counters, long startNanos, boolean isStartup) {
    long nanos = readClock() - startNanos;
    counters.totalNanos += nanos;
    counters.startupNanos += isStartup ? nanos : 0;
  }

  boolean hasRun(PlanNode node) {
    return countersByNode.containsKey(node);
  }

  /**
   * Returns the suffix of the line of {@code node}. As in PostgreSQL, its figures are means of the
   * loops.
   */
  String formatCounters(PlanNode node) {
    Counters counters = countersByNode.get(node);
    if (counters == null) {
      return " (never executed)";
    }
    String timing =
        hasTiming
            ? "time=%s..%s "
                .formatted(
                    formatMillis(counters.startupNanos / counters.loopCount),
                    formatMillis(counters.totalNanos / counters.loopCount))
            : "";
    return " (actual "
        + timing
        + "rows="
        + Math.round((double) counters.rowCount / (double) counters.loopCount)
        + " loops="
        + counters.loopCount
        + ")";
  }

  static String formatMillis(long nanos) {
    return BigDecimal.valueOf(nanos / 1000, 3).toPlainString();
  }
}
