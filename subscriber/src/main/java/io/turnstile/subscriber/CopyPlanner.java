package io.turnstile.subscriber;

import io.turnstile.sql.subscription.CopyPart;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.subscriber.source.SqlConnection;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides a table into key ranges of about equal size, from a sample of its pages. */
final class CopyPlanner {
  record Plan(long sizeBytes, long estimatedRowCount, List<CopyPart> parts) {}

  private static final long MIN_PART_BYTES = 4 << 20;
  private static final int MAX_PART_COUNT = 256;
  private static final double SAMPLE_BYTES = 16 << 20;

  private CopyPlanner() {}

  /** A table of Turnstile, which has no sampling, or one without a key, is one part. */
  static Plan planCopy(SqlConnection connection, SourceTable table, List<String> keyColumnNames) {
    if (connection.isTurnstile()) {
      return new Plan(0, 0, createParts(table, List.of()));
    }
    List<String> sizes =
        connection
            .queryRows(
                "SELECT coalesce(sum(pg_relation_size(oid)), 0), coalesce(sum(pg_table_size(oid)), 0)"
                    + " FROM pg_class WHERE "
                    + table.formatStorageCondition())
            .getFirst();
    long sizeBytes = Long.parseLong(sizes.get(1));
    double fraction = Math.min(1, SAMPLE_BYTES / Math.max(1, Long.parseLong(sizes.get(0))));
    String sample =
        "FROM %s TABLESAMPLE SYSTEM (%s) REPEATABLE (0) WHERE %s"
            .formatted(
                table.formatRelation(),
                BigDecimal.valueOf(100 * fraction).toPlainString(),
                table.rowFilter());
    long sampledRowCount = Long.parseLong(connection.queryValue("SELECT count(*) " + sample));
    long partCount = Math.min(MAX_PART_COUNT, sizeBytes / MIN_PART_BYTES);
    List<List<String>> splitKeys =
        keyColumnNames.isEmpty() || partCount < 2
            ? List.of()
            : querySplitKeys(connection, sample, keyColumnNames, sampledRowCount / partCount + 1);
    return new Plan(
        sizeBytes, Math.round(sampledRowCount / fraction), createParts(table, splitKeys));
  }

  private static List<List<String>> querySplitKeys(
      SqlConnection connection, String sample, List<String> keyColumnNames, long rowsPerPart) {
    String key = SourceTable.formatColumns(keyColumnNames);
    String aliases =
        IntStream.range(0, keyColumnNames.size())
            .mapToObj(i -> "k" + i)
            .collect(Collectors.joining(", "));
    return connection.queryRows(
        "SELECT %s FROM (SELECT row_number() OVER (ORDER BY %s), %s %s) s (n, %s) WHERE n %% %d = 0 ORDER BY n"
            .formatted(aliases, key, key, sample, aliases, rowsPerPart));
  }

  private static List<CopyPart> createParts(SourceTable table, List<List<String>> splitKeys) {
    List<CopyPart> parts = new ArrayList<>();
    for (int i = 0; i <= splitKeys.size(); i++) {
      parts.add(
          new CopyPart(
              table.source().oid(),
              i,
              i == 0 ? List.of() : splitKeys.get(i - 1),
              i == splitKeys.size() ? List.of() : splitKeys.get(i),
              0,
              false));
    }
    return parts;
  }
}
