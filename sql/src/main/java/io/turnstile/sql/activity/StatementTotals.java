package io.turnstile.sql.activity;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The executions of one statement by one user; a row of {@code pg_stat_statements}.
 *
 * @param callCount includes the failed executions, and each retry
 * @param conflictCount the conflicts and deadlocks that are attributed to the statement
 * @param retryCount those of them after which the node repeated the transaction by itself
 */
public record StatementTotals(
    String userName,
    long queryId,
    String query,
    long callCount,
    long errorCount,
    long rowCount,
    long totalNanos,
    long minNanos,
    long maxNanos,
    long conflictCount,
    long retryCount,
    long temporaryBytes) {
  private record Key(String userName, long queryId) {}

  /** Adds up the totals of several nodes, and returns the {@code maxCount} with the most time. */
  public static List<StatementTotals> mergeAll(Stream<StatementTotals> totals, int maxCount) {
    return totals
        .collect(
            Collectors.toMap(
                each -> new Key(each.userName, each.queryId), each -> each, StatementTotals::add))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(StatementTotals::totalNanos).reversed())
        .limit(maxCount)
        .toList();
  }

  private StatementTotals add(StatementTotals other) {
    return new StatementTotals(
        userName,
        queryId,
        query,
        callCount + other.callCount,
        errorCount + other.errorCount,
        rowCount + other.rowCount,
        totalNanos + other.totalNanos,
        Math.min(minNanos, other.minNanos),
        Math.max(maxNanos, other.maxNanos),
        conflictCount + other.conflictCount,
        retryCount + other.retryCount,
        temporaryBytes + other.temporaryBytes);
  }
}
