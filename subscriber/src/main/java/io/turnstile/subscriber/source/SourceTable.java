package io.turnstile.subscriber.source;

import static io.turnstile.sql.parser.Identifiers.quote;
import static io.turnstile.sql.parser.Identifiers.quoteLiteral;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.subscription.SubscribedTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A published table, as one snapshot of the source's catalog has it.
 *
 * @param keyColumnNames those of the replica identity's index, or else of the primary key
 * @param rowFilter a condition, which is {@code true} if all rows are published
 */
public record SourceTable(
    SubscribedTable.Source source,
    boolean isPartitioned,
    List<String> columnNames,
    List<String> keyColumnNames,
    String rowFilter) {
  private static final String NO_FILTER = "true";
  private static final int FIRST_VERSION_WITH_FILTERS = 15;
  private static final int ROWS_PER_COUNT_STEP = 20_000;

  /** Returns the tables of the publications by OID. Fails if a publication does not exist. */
  public static Map<Long, SourceTable> readTables(
      SqlConnection connection, List<String> publicationNames) {
    String nameList =
        publicationNames.stream().map(Identifiers::quoteLiteral).collect(Collectors.joining(", "));
    List<String> missingNames = new ArrayList<>(publicationNames);
    missingNames.removeAll(connection.queryColumn("SELECT pubname FROM pg_publication"));
    if (!missingNames.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "publication \"" + missingNames.getFirst() + "\" does not exist on the source");
    }
    int version = connection.getMajorVersion();
    boolean hasFilters = version >= FIRST_VERSION_WITH_FILTERS;
    // Before version 16, attnames has the generated columns, which the stream omits.
    String query =
        """
        SELECT c.oid, t.schemaname, t.tablename, c.relkind, %s, a.attname,
          (SELECT k.n FROM pg_index i, unnest(i.indkey) WITH ORDINALITY k (attnum, n)
           WHERE i.indrelid = c.oid AND k.attnum = a.attnum AND k.n <= i.indnkeyatts
             AND CASE WHEN c.relreplident = 'i' THEN i.indisreplident ELSE i.indisprimary END),
          (SELECT i.indnkeyatts FROM pg_index i WHERE i.indrelid = c.oid
             AND CASE WHEN c.relreplident = 'i' THEN i.indisreplident ELSE i.indisprimary END)
        FROM pg_publication_tables t
        JOIN pg_namespace n ON n.nspname = t.schemaname
        JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
        LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
          AND %s AND %s
        WHERE t.pubname IN (%s) ORDER BY t.schemaname, t.tablename, a.attnum"""
            .formatted(
                hasFilters ? "t.rowfilter" : "NULL",
                hasFilters ? "a.attname = ANY (t.attnames)" : "true",
                version > FIRST_VERSION_WITH_FILTERS ? "true" : "a.attgenerated = ''",
                nameList);
    Map<Long, SourceTable> tables = new LinkedHashMap<>();
    connection.queryRows(query).stream()
        .collect(Collectors.groupingBy(List::getFirst, LinkedHashMap::new, Collectors.toList()))
        .forEach((oid, rows) -> tables.put(Long.parseLong(oid), parseTable(rows)));
    return tables;
  }

  /** Returns whether the stream has each change, so that a copied row stays equal to its source. */
  public static boolean areAllOperationsPublished(
      SqlConnection connection, List<String> publicationNames) {
    return connection
        .queryColumn(
            "SELECT pubname FROM pg_publication WHERE pubinsert AND pubupdate AND pubdelete AND pubtruncate")
        .containsAll(publicationNames);
  }

  /** {@code rows} has one row for each column in each publication. */
  private static SourceTable parseTable(List<List<String>> rows) {
    List<String> first = rows.getFirst();
    List<String> filters = rows.stream().map(row -> row.get(4)).distinct().toList();
    List<String> keyColumnNames =
        rows.stream()
            .filter(row -> !row.get(6).isEmpty())
            .sorted(Comparator.comparingInt(row -> Integer.parseInt(row.get(6))))
            .map(row -> row.get(5))
            .distinct()
            .toList();
    return new SourceTable(
        new SubscribedTable.Source(Long.parseLong(first.get(0)), first.get(1), first.get(2)),
        first.get(3).equals("p"),
        rows.stream().map(row -> row.get(5)).filter(name -> !name.isEmpty()).distinct().toList(),
        first.get(7).equals(Integer.toString(keyColumnNames.size())) ? keyColumnNames : List.of(),
        filters.contains("") ? NO_FILTER : "(" + String.join(") OR (", filters) + ")");
  }

  public String formatName() {
    return quote(source.schemaName()) + "." + quote(source.name());
  }

  /** Returns the table as an item of {@code FROM}, without the tables that inherit from it. */
  public String formatRelation() {
    return (isPartitioned ? "" : "ONLY ") + formatName();
  }

  /** Returns a query for the published rows, which a caller can continue with {@code AND}. */
  public String formatQuery() {
    return "SELECT %s FROM %s WHERE (%s)"
        .formatted(formatColumns(columnNames), formatRelation(), rowFilter);
  }

  /** Counts the published rows in steps, each of which ends within the read timeout. */
  public long countRows(SqlConnection connection) {
    connection.execute("SAVEPOINT counting");
    lockAndRequireUnchanged(connection);
    connection.execute(
        "DECLARE counted NO SCROLL CURSOR FOR SELECT FROM %s WHERE (%s)"
            .formatted(formatRelation(), rowFilter));
    long rowCount = 0;
    long stepRowCount;
    do {
      stepRowCount = connection.executeCounted("MOVE " + ROWS_PER_COUNT_STEP + " IN counted");
      rowCount += stepRowCount;
    } while (stepRowCount == ROWS_PER_COUNT_STEP);
    connection.execute("CLOSE counted; ROLLBACK TO counting; RELEASE counting");
    return rowCount;
  }

  public static String formatColumns(List<String> names) {
    return names.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
  }

  /** Returns a condition on the {@code pg_class} rows that store this table's rows. */
  public String formatStorageCondition() {
    return isPartitioned
        ? "oid IN (SELECT relid FROM pg_partition_tree(%d) WHERE isleaf)".formatted(source.oid())
        : "oid = " + source.oid();
  }

  /**
   * Locks the table until the transaction or its savepoint ends. Fails if it was rewritten,
   * truncated or replaced after the snapshot, which PostgreSQL would show as an empty table.
   */
  public void lockAndRequireUnchanged(SqlConnection connection) {
    if (connection.isTurnstile()) {
      return;
    }
    String changedOid =
        connection.queryValue(
            """
            LOCK TABLE %s IN ACCESS SHARE MODE;
            SELECT oid FROM pg_class WHERE %s AND (relfilenode <> pg_relation_filenode(oid)
              OR to_regclass(%s)::oid <> %d)"""
                .formatted(
                    formatRelation(),
                    formatStorageCondition(),
                    quoteLiteral(formatName()),
                    source.oid()));
    if (!changedOid.isEmpty()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "table \"" + source + "\" was rewritten on the source after the snapshot");
    }
  }
}
