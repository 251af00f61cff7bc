package io.turnstile.sql;

import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The result of a statement in text form; {@code sqlState} is empty if it succeeded. */
record Outcome(String sqlState, List<String> columns, List<List<String>> rows, long rowCount) {
  static Outcome ofError(String sqlState) {
    return new Outcome(sqlState, List.of(), List.of(), 0);
  }

  /** Reads a result until {@code rowReader} returns null. */
  static Outcome read(
      List<ResultColumn> columns,
      Supplier<Object[]> rowReader,
      Supplier<String> commandTag,
      OutputStyle style) {
    List<List<String>> rows = new ArrayList<>();
    for (Object[] row = rowReader.get(); row != null; row = rowReader.get()) {
      List<String> texts = new ArrayList<>();
      for (Object value : row) {
        texts.add(
            value == null ? "NULL" : columns.get(texts.size()).type().formatText(value, style));
      }
      rows.add(texts);
    }
    String rowCount = commandTag.get().replaceAll(".*\\D", "");
    return new Outcome(
        "",
        columns.stream()
            .map(column -> formatColumn(column.name(), column.type().getOid()))
            .toList(),
        rows,
        rowCount.isEmpty() ? rows.size() : Long.parseLong(rowCount));
  }

  /** The OIDs of user-defined types differ between servers. */
  static String formatColumn(String name, int typeOid) {
    return name + ":" + Math.min(typeOid, SqlType.FIRST_USER_OID);
  }

  Outcome sortRows() {
    return new Outcome(
        sqlState,
        columns,
        rows.stream().sorted(Comparator.comparing(List::toString)).toList(),
        rowCount);
  }

  /** Returns the rows separated by semicolons, with their values separated by commas. */
  String formatRows() {
    return rows.stream().map(row -> String.join(",", row)).collect(Collectors.joining(";"));
  }
}
