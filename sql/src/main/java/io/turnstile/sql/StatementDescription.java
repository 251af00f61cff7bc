package io.turnstile.sql;

import io.turnstile.sql.type.SqlType;
import java.util.List;

/** The types of a statement; {@code columns} is empty unless it returns rows. */
public record StatementDescription(List<SqlType> parameterTypes, List<ResultColumn> columns) {
  /** A column and its name. */
  private static final long COLUMN_BYTES = 96;

  public long estimateHeapBytes() {
    return COLUMN_BYTES * columns.size() + (long) Long.BYTES * parameterTypes.size();
  }
}
