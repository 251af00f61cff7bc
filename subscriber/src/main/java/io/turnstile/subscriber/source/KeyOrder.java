package io.turnstile.subscriber.source;

import static io.turnstile.sql.parser.Identifiers.quote;
import static io.turnstile.sql.parser.Identifiers.quoteLiteral;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Formats the bounds of a key range with the operators that {@code ORDER BY} uses: those of each
 * type's default operator class. The session's search path is empty, so a plain {@code >} would
 * compare a {@code citext} as {@code text}.
 */
public final class KeyOrder {
  /** In the order of the strategy numbers of a B-tree. */
  private enum Strategy {
    LESS,
    LESS_OR_EQUAL,
    EQUAL,
    GREATER_OR_EQUAL,
    GREATER
  }

  private static final List<String> BUILT_IN_OPERATORS = List.of("<", "<=", "=", ">=", ">");

  /** {@code cast} is empty, or the suffix that gives the column and a literal the base type. */
  private record Column(String name, String cast, List<String> operators) {
    String formatName() {
      return quote(name) + cast;
    }

    String formatValue(String value) {
      return quoteLiteral(value) + cast;
    }

    String formatComparison(Strategy strategy, String value) {
      return formatName() + " " + operators.get(strategy.ordinal()) + " " + formatValue(value);
    }
  }

  private final List<Column> columns;

  private KeyOrder(List<Column> columns) {
    this.columns = columns;
  }

  public static KeyOrder read(
      SqlConnection connection, SourceTable table, List<String> keyColumnNames) {
    if (connection.isTurnstile() || keyColumnNames.isEmpty()) {
      return new KeyOrder(
          keyColumnNames.stream().map(name -> new Column(name, "", BUILT_IN_OPERATORS)).toList());
    }
    Map<String, List<List<String>>> rowsByName =
        connection.queryRows(formatColumnQuery(table.source().oid())).stream()
            .collect(Collectors.groupingBy(List::getFirst));
    return new KeyOrder(
        keyColumnNames.stream()
            .map(name -> parseColumn(rowsByName.getOrDefault(name, List.of())))
            .toList());
  }

  /**
   * Selects for each column its name, its base type if the user may name that, and the operators if
   * they are not built in.
   */
  private static String formatColumnQuery(long tableOid) {
    return """
      WITH RECURSIVE types (name, oid) AS (
        SELECT attname, atttypid FROM pg_attribute WHERE attrelid = %d AND attnum > 0
        UNION ALL
        SELECT name, typbasetype FROM types JOIN pg_type USING (oid) WHERE typtype = 'd')
      SELECT name,
        CASE WHEN has_schema_privilege(typnamespace, 'USAGE') THEN format_type(t.oid, -1) END,
        operator
      FROM types t JOIN pg_type p ON p.oid = t.oid AND typtype <> 'd'
      LEFT JOIN LATERAL (
        SELECT amopstrategy, format('OPERATOR(%%s.%%s)', oprnamespace::regnamespace, oprname)
        FROM pg_opclass JOIN pg_am m ON m.oid = opcmethod AND amname = 'btree'
        JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, t.oid, t.oid)
        JOIN pg_operator o ON o.oid = amopopr
        WHERE opcdefault AND opcintype = t.oid AND opcnamespace <> 'pg_catalog'::regnamespace
      ) s (strategy, operator) ON true
      ORDER BY strategy"""
        .formatted(tableOid);
  }

  private static Column parseColumn(List<List<String>> rows) {
    List<String> first = rows.getFirst();
    return new Column(
        first.get(0),
        first.get(1).isEmpty() ? "" : "::" + first.get(1),
        first.get(2).isEmpty()
            ? BUILT_IN_OPERATORS
            : rows.stream().map(row -> row.get(2)).toList());
  }

  /**
   * Returns the continuation of a {@code WHERE} clause for the keys above {@code afterKey} and up
   * to {@code lastKey}, in their order. An empty key is no bound.
   */
  public String formatRange(List<String> afterKey, List<String> lastKey) {
    if (columns.isEmpty()) {
      return "";
    }
    var text = new StringBuilder();
    // An equality lets the index apply the bounds of the next column.
    int start = 0;
    while (start < Math.min(afterKey.size(), lastKey.size()) - 1
        && afterKey.get(start).equals(lastKey.get(start))) {
      text.append(" AND ")
          .append(columns.get(start).formatComparison(Strategy.EQUAL, afterKey.get(start)));
      start++;
    }
    if (!afterKey.isEmpty()) {
      text.append(" AND ").append(formatBound(start, afterKey, true));
    }
    if (!lastKey.isEmpty()) {
      text.append(" AND ").append(formatBound(start, lastKey, false));
    }
    return text
        + " ORDER BY "
        + SourceTable.formatColumns(columns.stream().map(Column::name).toList());
  }

  /** A row comparison has one operator name for all columns, so other keys need nested ones. */
  private String formatBound(int start, List<String> key, boolean isLower) {
    Strategy strategy = isLower ? Strategy.GREATER : Strategy.LESS_OR_EQUAL;
    List<Column> compared = columns.subList(start, columns.size());
    Column first = compared.getFirst();
    if (compared.stream().allMatch(column -> column.operators.equals(first.operators))) {
      return "(%s) %s (%s)"
          .formatted(
              compared.stream().map(Column::formatName).collect(Collectors.joining(", ")),
              first.operators.get(strategy.ordinal()),
              IntStream.range(start, columns.size())
                  .mapToObj(i -> columns.get(i).formatValue(key.get(i)))
                  .collect(Collectors.joining(", ")));
    }
    return "%s AND (%s OR %s)"
        .formatted(
            first.formatComparison(
                isLower ? Strategy.GREATER_OR_EQUAL : Strategy.LESS_OR_EQUAL, key.get(start)),
            first.formatComparison(isLower ? Strategy.GREATER : Strategy.LESS, key.get(start)),
            formatBound(start + 1, key, isLower));
  }
}
