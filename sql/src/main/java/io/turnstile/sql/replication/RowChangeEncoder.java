package io.turnstile.sql.replication;

import io.turnstile.log.RowChanges;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the changes of one published table for the log. Immutable. */
public final class RowChangeEncoder {
  private final PublishedTable table;
  private final RowChanges.Table encodedTable;
  private final Set<Publication.Operation> operations = EnumSet.noneOf(Publication.Operation.class);

  /** For each column of {@link #table}, its index in a stored row. */
  private final int[] columnIndexes;

  /** For each column of {@link #table}, its type if that is logged as text. */
  private final @Nullable SqlType[] enumTypes;

  private final boolean hasIdentity;

  private RowChangeEncoder(TableDefinition definition) {
    table = PublishedTable.describeTable(definition);
    encodedTable = table.encode();
    table.publications().forEach(publication -> operations.addAll(publication.operations()));
    columnIndexes =
        PublishedTable.listColumnIndexes(definition).stream().mapToInt(Integer::intValue).toArray();
    enumTypes = new SqlType[columnIndexes.length];
    for (int i = 0; i < enumTypes.length; i++) {
      if (!table.columns().get(i).enumTypeName().isEmpty()) {
        enumTypes[i] = definition.columns().get(columnIndexes[i]).getType();
      }
    }
    hasIdentity = table.columns().stream().anyMatch(PublishedTable.Column::isKey);
  }

  /** Returns null if no publication has the table. */
  public static @Nullable RowChangeEncoder createIfPublished(TableDefinition table) {
    return table.replication().publications().isEmpty() ? null : new RowChangeEncoder(table);
  }

  /**
   * Returns the change between two stored rows, or null if its operation is not published. An
   * insertion has no {@code oldRow}, and a deletion no {@code newRow}.
   */
  public RowChanges.@Nullable Change encodeRowChange(
      @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    Publication.Operation operation =
        oldRow == null
            ? Publication.Operation.INSERT
            : newRow == null ? Publication.Operation.DELETE : Publication.Operation.UPDATE;
    if (!operations.contains(operation)) {
      return null;
    }
    if (oldRow != null && !hasIdentity) {
      throw createIdentityError(operation);
    }
    return encodeChange(
        new RowChange(
            operation,
            oldRow != null && (newRow == null || needsOldRow(oldRow, newRow))
                ? selectColumns(oldRow, true)
                : null,
            newRow == null ? null : selectColumns(newRow, false),
            0));
  }

  /** Returns null if truncations are not published. */
  public RowChanges.@Nullable Change encodeTruncation(int options) {
    return operations.contains(Publication.Operation.TRUNCATE)
        ? encodeChange(new RowChange(Publication.Operation.TRUNCATE, null, null, options))
        : null;
  }

  private RowChanges.Change encodeChange(RowChange change) {
    return new RowChanges.Change(encodedTable, change.encode());
  }

  private boolean needsOldRow(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
    if (table.identity() == TableReplication.Identity.FULL) {
      return true;
    }
    for (int i = 0; i < columnIndexes.length; i++) {
      if (table.columns().get(i).isKey()
          && !Objects.deepEquals(oldRow[columnIndexes[i]], newRow[columnIndexes[i]])) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Object[] selectColumns(@Nullable Object[] storedRow, boolean isKeyOnly) {
    @Nullable Object[] row = new Object[columnIndexes.length];
    for (int i = 0; i < row.length; i++) {
      Object value = storedRow[columnIndexes[i]];
      SqlType enumType = enumTypes[i];
      if (value != null && (!isKeyOnly || table.columns().get(i).isKey())) {
        row[i] = enumType == null ? value : enumType.formatText(value, OutputStyle.CANONICAL);
      }
    }
    return row;
  }

  private SqlException createIdentityError(Publication.Operation operation) {
    boolean isUpdate = operation == Publication.Operation.UPDATE;
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot %s table \"%s\" because it does not have a replica identity and publishes %s"
                .formatted(
                    isUpdate ? "update" : "delete from",
                    table.name(),
                    isUpdate ? "updates" : "deletes"))
        .withHint("Add a primary key, or set REPLICA IDENTITY using ALTER TABLE.");
  }
}
