package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import java.util.Optional;

/**
 * A declared change of the table {@code tableId}, whose rows are those of {@code primaryIndex}.
 *
 * @param tableName the name at the declaration
 */
record Declaration(
    long tableId, ObjectName tableName, IndexDefinition primaryIndex, PendingChange change) {
  /** What {@link #removeUnlessPublished} has found. */
  enum Removal {
    REMOVED,
    /** Another node has continued and published the build, and no statement has reported that. */
    PUBLISHED,
    PUBLISHED_BY_EQUAL_STATEMENT
  }

  Declaration(TableDefinition table, PendingChange change) {
    this(table.id(), table.fullName(), table.getPrimaryIndex(), change);
  }

  /** Follows a rename of the table that had {@code tableName}. */
  static Optional<TableDefinition> findTable(Catalog catalog, long tableId, ObjectName tableName) {
    return catalog.findById(TableDefinition.class, tableId, tableName);
  }

  Optional<TableDefinition> findTable(SchemaEditor editor) {
    return findTable(editor.getCatalog(), tableId, tableName);
  }

  /** Fails with {@code 40001} unless the change is still declared. */
  TableDefinition getTable(SchemaEditor editor) {
    return findTable(editor)
        .filter(change::isDeclaredIn)
        .filter(table -> table.getPrimaryIndex().relationId() == primaryIndex.relationId())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "a concurrent schema change ended the change of table \"" + tableName + "\""));
  }

  Removal removeUnlessPublished(SchemaEditor editor) {
    Optional<TableDefinition> table = findTable(editor);
    table.filter(change::isDeclaredIn).ifPresent(found -> change.removeDeclaration(editor, found));
    Removal removal = Removal.REMOVED;
    if (table.filter(change::isPublishedIn).isPresent()) {
      boolean isUnreported =
          change instanceof PendingIndex index
              && BuildProgress.read(editor.getTransaction(), index.relationId()).isPresent();
      removal = isUnreported ? Removal.PUBLISHED : Removal.PUBLISHED_BY_EQUAL_STATEMENT;
    }
    deleteProgress(editor);
    return removal;
  }

  void deleteProgress(SchemaEditor editor) {
    if (change instanceof PendingIndex index) {
      BuildProgress.delete(editor.getTransaction(), index.relationId());
    }
  }
}
