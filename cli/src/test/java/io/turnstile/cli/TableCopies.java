package io.turnstile.cli;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rows of some tables by their primary keys, as text and without nulls. */
final class TableCopies {
  private static final Pattern TIMESTAMP =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d[ T][\\d:.]+(Z|[-+][\\d:]+)");

  private final Map<String, List<String>> keyColumnsByTable;
  private final Map<String, Map<List<String>, Map<String, String>>> rowsByTable = new TreeMap<>();

  TableCopies(Map<String, List<String>> keyColumnsByTable) {
    this.keyColumnsByTable = keyColumnsByTable;
    keyColumnsByTable.keySet().forEach(name -> rowsByTable.put(name, new HashMap<>()));
  }

  TableCopies readTables(Connection connection) throws SQLException {
    for (String name : rowsByTable.keySet()) {
      try (Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery("SELECT * FROM " + name)) {
        while (result.next()) {
          Map<String, String> row = new HashMap<>();
          for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
            if (result.getString(i) != null) {
              row.put(result.getMetaData().getColumnName(i), result.getString(i));
            }
          }
          putRow(name, row);
        }
      }
    }
    return this;
  }

  /** Returns whether the row is new. */
  boolean putRow(String tableName, Map<String, String> row) {
    Map<String, String> normalized = new TreeMap<>(row);
    normalized.replaceAll((_, value) -> normalizeTimestamp(value));
    return getRows(tableName).put(getKey(tableName, row), normalized) == null;
  }

  /** Returns whether the row existed. */
  boolean deleteRow(String tableName, Map<String, String> row) {
    return getRows(tableName).remove(getKey(tableName, row)) != null;
  }

  void truncateTable(String tableName) {
    getRows(tableName).clear();
  }

  /** Returns the first differences. */
  List<String> listDifferences(TableCopies expected) {
    List<String> differences = new ArrayList<>();
    rowsByTable.forEach(
        (name, rows) ->
            Stream.concat(rows.keySet().stream(), expected.getRows(name).keySet().stream())
                .filter(key -> !Objects.equals(rows.get(key), expected.getRows(name).get(key)))
                .limit(3)
                .forEach(
                    key ->
                        differences.add(
                            name
                                + " has "
                                + rows.get(key)
                                + "; expected "
                                + expected.getRows(name).get(key))));
    return differences;
  }

  private Map<List<String>, Map<String, String>> getRows(String tableName) {
    return Objects.requireNonNull(rowsByTable.get(tableName), tableName);
  }

  private List<String> getKey(String tableName, Map<String, String> row) {
    return Objects.requireNonNull(keyColumnsByTable.get(tableName)).stream().map(row::get).toList();
  }

  private static String normalizeTimestamp(String value) {
    return TIMESTAMP.matcher(value).matches()
        ? OffsetDateTime.parse(value.replace(' ', 'T')).toInstant().toString()
        : value;
  }
}
