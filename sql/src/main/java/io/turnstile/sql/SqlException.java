package io.turnstile.sql;

import java.io.Serial;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error that is reported to the SQL client. It has no stack trace. */
public final class SqlException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  /** The optional fields of an error. */
  public enum Field {
    DETAIL,
    HINT,
    POSITION,
    CONTEXT,
    SCHEMA,
    TABLE,
    COLUMN,
    CONSTRAINT,
    ROUTINE
  }

  private final SqlState state;
  private final EnumMap<Field, String> fields = new EnumMap<>(Field.class);

  public SqlException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  /** Returns a {@code 0A000} error that names {@code feature}. */
  public static SqlException createUnsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  public SqlState getState() {
    return state;
  }

  /**
   * Throws this error if it says nothing about the statement's text: a cancellation, a timeout or a
   * lack of memory. A caller that tolerates invalid text must call it first.
   */
  public void rethrowIfTransient() {
    if (state.getCode().startsWith("53") || state.getCode().startsWith("57")) {
      throw this;
    }
  }

  public Map<Field, String> getFields() {
    return Collections.unmodifiableMap(fields);
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  public SqlException withDetail(@Nullable String detail) {
    return detail == null ? this : withField(Field.DETAIL, detail);
  }

  public SqlException withHint(String hint) {
    return withField(Field.HINT, hint);
  }

  /** Sets the index of the offending character in the statement, counted from 1. */
  public SqlException withPosition(int position) {
    return withField(Field.POSITION, Integer.toString(position));
  }

  public SqlException withContext(String context) {
    return withField(Field.CONTEXT, context);
  }

  public SqlException withTable(String schemaName, String tableName) {
    return withField(Field.SCHEMA, schemaName).withField(Field.TABLE, tableName);
  }

  public SqlException withColumn(String columnName) {
    return withField(Field.COLUMN, columnName);
  }

  public SqlException withConstraint(String constraintName) {
    return withField(Field.CONSTRAINT, constraintName);
  }

  /** Names the PostgreSQL function that raises this error, where a driver depends on that name. */
  public SqlException withRoutine(String routineName) {
    return withField(Field.ROUTINE, routineName);
  }

  private SqlException withField(Field field, String value) {
    fields.put(field, value);
    return this;
  }
}
