package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The errors of violated constraints, in PostgreSQL's wording. */
public final class ConstraintErrors {
  private static final int MAX_VALUE_BYTES = 64;

  private ConstraintErrors() {}

  static void requireSizeWithin(
      TableDefinition table, int sizeBytes, int maxBytes, String description) {
    if (sizeBytes > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s of table \"%s\" has sizeBytes=%d, above the limit of %d"
              .formatted(description, table.name(), sizeBytes, maxBytes));
    }
  }

  static SqlException createNotNullViolation(
      Frame frame, TableDefinition table, int columnIndex, @Nullable Object[] row) {
    String columnName = table.columns().get(columnIndex).name();
    return new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(columnName, table.name()))
        .withDetail(formatFailingRow(frame, table, row))
        .withTable(table.fullName().schemaName(), table.name())
        .withColumn(columnName);
  }

  static SqlException createCheckViolation(
      Frame frame, TableDefinition table, String name, @Nullable Object[] row) {
    return new SqlException(
            SqlState.CHECK_VIOLATION,
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(table.name(), name))
        .withDetail(formatFailingRow(frame, table, row))
        .withTable(table.fullName().schemaName(), table.name())
        .withConstraint(name);
  }

  public static SqlException createUniqueViolation(
      Frame frame, TableDefinition table, IndexDefinition index, @Nullable Object[] row) {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"" + index.name() + "\"")
        .withDetail(
            canRead(frame, table, index.columnIndexes())
                ? formatKey(frame, table, index.columnIndexes(), row) + " already exists."
                : null)
        .withTable(table.fullName().schemaName(), table.name())
        .withConstraint(index.name());
  }

  static SqlException createMissingReference(
      Frame frame,
      TableDefinition table,
      TableDefinition.ForeignKey foreignKey,
      @Nullable Object[] row) {
    return new SqlException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                .formatted(table.name(), foreignKey.name()))
        .withDetail(
            "%s is not present in table \"%s\"."
                .formatted(
                    formatKey(frame, table, foreignKey.columnIndexes(), row),
                    foreignKey.referencedTableName().name()))
        .withTable(table.fullName().schemaName(), table.name())
        .withConstraint(foreignKey.name());
  }

  static SqlException createRemainingReference(
      Frame frame,
      TableDefinition table,
      ObjectName referencingTableName,
      TableDefinition.ForeignKey foreignKey,
      @Nullable Object[] row) {
    return new SqlException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(table.name(), foreignKey.name(), referencingTableName.name()))
        .withDetail(
            "%s is still referenced from table \"%s\"."
                .formatted(
                    formatKey(frame, table, foreignKey.referencedColumnIndexes(), row),
                    referencingTableName.name()))
        .withTable(referencingTableName.schemaName(), referencingTableName.name())
        .withConstraint(foreignKey.name());
  }

  /** As in PostgreSQL, an error shows only the values that the user can read. */
  private static boolean canRead(Frame frame, TableDefinition table, List<Integer> columnIndexes) {
    return frame
        .createAuthorizer()
        .isAllowed(Requirement.ofColumns(Securable.of(table), Privilege.SELECT, columnIndexes));
  }

  private static @Nullable String formatFailingRow(
      Frame frame, TableDefinition table, @Nullable Object[] row) {
    List<Integer> columnIndexes = table.getVisibleColumnIndexes();
    if (canRead(frame, table, columnIndexes)) {
      return "Failing row contains (" + formatValues(frame, table, columnIndexes, row) + ").";
    }
    List<Integer> readableIndexes =
        columnIndexes.stream().filter(index -> canRead(frame, table, List.of(index))).toList();
    return readableIndexes.isEmpty()
        ? null
        : "Failing row contains (%s) = (%s)."
            .formatted(
                String.join(", ", table.getColumnNames(readableIndexes)),
                formatValues(frame, table, readableIndexes, row));
  }

  private static String formatKey(
      Frame frame, TableDefinition table, List<Integer> columnIndexes, @Nullable Object[] row) {
    if (!canRead(frame, table, columnIndexes)) {
      return "Key";
    }
    return "Key (%s)=(%s)"
        .formatted(
            String.join(", ", table.getColumnNames(columnIndexes)),
            formatValues(frame, table, columnIndexes, row));
  }

  private static String formatValues(
      Frame frame, TableDefinition table, List<Integer> columnIndexes, @Nullable Object[] row) {
    List<String> texts = new ArrayList<>();
    for (int columnIndex : columnIndexes) {
      Object value = row[columnIndex];
      String text =
          value == null
              ? "null"
              : table
                  .columns()
                  .get(columnIndex)
                  .getType()
                  .formatText(value, frame.getContext().getOutputStyle());
      String prefix = Strings.truncate(text, MAX_VALUE_BYTES);
      texts.add(prefix.length() < text.length() ? prefix + "..." : text);
    }
    return String.join(", ", texts);
  }
}
