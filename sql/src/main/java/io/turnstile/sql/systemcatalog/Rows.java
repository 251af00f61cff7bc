package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.ZeroBasedList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one system table. */
final class Rows {
  /** A row, whose columns start as null or, if they are not nullable, as false, zero or empty. */
  final class Row {
    private final @Nullable Object[] values = defaultValues.clone();

    /** Sets a column. Numbers, names of functions and lists are converted to the column's type. */
    Row set(String columnName, @Nullable Object value) {
      int index = Objects.requireNonNull(indexesByName.get(columnName), columnName);
      values[index] = value == null ? null : convert(columns.get(index).type(), value);
      return this;
    }
  }

  private final Frame frame;
  private final List<SystemRelation.Column> columns;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final @Nullable Object[] defaultValues;
  private final List<@Nullable Object[]> rows = new ArrayList<>();

  Rows(SystemRelation.Table table, Frame frame) {
    this.frame = frame;
    columns = table.columns();
    defaultValues = new Object[columns.size()];
    for (SystemRelation.Column column : columns) {
      defaultValues[indexesByName.size()] =
          column.isNullable() ? null : getZeroValue(column.type());
      indexesByName.put(column.name(), indexesByName.size());
    }
  }

  Row addRow() {
    frame.countRow();
    frame.reserveMemory((long) Long.BYTES * columns.size());
    var row = new Row();
    rows.add(row.values);
    return row;
  }

  List<@Nullable Object[]> toList() {
    return rows;
  }

  private static Object getZeroValue(SqlType type) {
    return switch (type.getCategory()) {
      case BOOLEAN -> false;
      case NUMERIC -> type == SqlType.REGPROC ? ObjectReference.ofUnknown(0) : convert(type, 0);
      case ARRAY -> List.of();
      default -> "";
    };
  }

  private static Object convert(SqlType type, Object value) {
    return switch (value) {
      case Number number when type == SqlType.FLOAT4 || type == SqlType.FLOAT8 ->
          number.doubleValue();
      case Number number -> number.longValue();
      case String name when type == SqlType.REGPROC -> TypeRows.referToFunction(name);
      case List<?> list -> {
        List<Object> elements =
            list.stream().map(element -> convert(type.getElementType(), element)).toList();
        yield type.isVector() ? new ZeroBasedList(elements) : elements;
      }
      default -> value;
    };
  }
}
