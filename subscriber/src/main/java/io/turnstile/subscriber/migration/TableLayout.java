package io.turnstile.subscriber.migration;

import io.turnstile.sql.parser.Identifiers;
import io.turnstile.subscriber.source.SqlConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A table with its partitions, as one snapshot of a server's catalog has it.
 *
 * @param columns also the generated ones
 * @param fingerprint differs after each schema change that can alter rows without a change in the
 *     stream, or keep a change out of the stream
 */
record TableLayout(boolean isPartitioned, List<Column> columns, List<String> fingerprint) {
  /** {@code name} is quoted. {@code hasJsonb} also for an array. */
  record Column(String name, boolean hasJsonb) {}

  private static final String COLUMN_QUERY =
      """
      SELECT n.nspname, c.relname, c.relkind, a.attname, a.atttypid IN ('jsonb'::regtype, 'jsonb[]'::regtype) FROM %s
      LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
      WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition ORDER BY 1, 2, a.attnum"""
          .formatted(Server.USER_RELATIONS);

  /**
   * Returns the application's tables by quoted name. Each row of {@code fingerprintQuery} has a
   * table's schema, its name, and a part of its fingerprint.
   */
  static Map<String, TableLayout> readLayouts(SqlConnection connection, String fingerprintQuery) {
    Map<String, List<List<String>>> columnRows = groupByTable(connection, COLUMN_QUERY);
    Map<String, TableLayout> layouts = new LinkedHashMap<>();
    groupByTable(connection, fingerprintQuery)
        .forEach(
            (name, fingerprintRows) -> {
              List<List<String>> rows = columnRows.getOrDefault(name, List.of());
              layouts.put(
                  name,
                  new TableLayout(
                      rows.stream().anyMatch(row -> row.get(2).equals("p")),
                      rows.stream()
                          .filter(row -> !row.get(3).isEmpty())
                          .map(
                              row ->
                                  new Column(Identifiers.quote(row.get(3)), row.get(4).equals("t")))
                          .toList(),
                      fingerprintRows.stream().map(row -> row.get(2)).toList()));
            });
    return layouts;
  }

  private static Map<String, List<List<String>>> groupByTable(
      SqlConnection connection, String query) {
    return connection.queryRows(query).stream()
        .collect(
            Collectors.groupingBy(Server::formatName, LinkedHashMap::new, Collectors.toList()));
  }
}
