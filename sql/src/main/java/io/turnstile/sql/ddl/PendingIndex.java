package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import java.util.Collections;
import java.util.Optional;

/**
 * The {@link IndexDefinition.Build} that fills {@code relationId}: of a new index, or of the
 * entries that replace those of a published one. A rename can change the index's name and text, but
 * not this ID.
 */
record PendingIndex(long relationId) implements PendingChange {
  /**
   * Declares the build of the unpublished {@code index}, unless an equal statement has. That of a
   * session with advisory locks has no {@link BuildProgress}, because another node could publish it
   * after the locks' revocation.
   */
  static PendingIndex declareNewIndex(
      SchemaEditor editor, ObjectName tableName, IndexDefinition index) {
    var change = new PendingIndex(index.relationId());
    if (index.build().isEmpty()) {
      change.declareBuild(editor, tableName, index, index.layout());
      if (!editor.getContext().getAdvisoryLocks().hasStoredLocks()) {
        change.allowTakeover(editor, tableName);
      }
    }
    return change;
  }

  /** Declares new entries in {@code layout} for the published {@code index}. */
  static PendingIndex declareRebuild(
      SchemaEditor editor, ObjectName tableName, IndexDefinition index, IndexLayout layout) {
    var change = new PendingIndex(editor.allocateId());
    change.declareBuild(editor, tableName, index, layout);
    change.allowTakeover(editor, tableName);
    return change;
  }

  private void declareBuild(
      SchemaEditor editor, ObjectName tableName, IndexDefinition index, IndexLayout layout) {
    TableDefinition table = editor.getCatalog().getTable(tableName);
    var build = new IndexDefinition.Build(relationId, layout, editor.allocateId());
    replaceIndex(editor, table, index, index.withBuild(Optional.of(build)));
  }

  private void allowTakeover(SchemaEditor editor, ObjectName tableName) {
    long tableId = editor.getCatalog().getTable(tableName).id();
    new BuildProgress(relationId, tableId, tableName, editor.getUserName(), 0, new byte[0])
        .write(editor.getTransaction());
  }

  /** A change of one index's entries does not end the addition of a primary key. */
  private static void replaceIndex(
      SchemaEditor editor,
      TableDefinition table,
      IndexDefinition oldIndex,
      IndexDefinition newIndex) {
    editor
        .getCatalog()
        .putEntry(
            TableBuilder.modify(
                    table, builder -> Collections.replaceAll(builder.indexes(), oldIndex, newIndex))
                .withPendingIndexes(table.pendingIndexes()));
  }

  Optional<IndexDefinition> findIndex(TableDefinition table) {
    return table.indexes().stream()
        .filter(
            index -> index.build().filter(build -> build.relationId() == relationId).isPresent())
        .findAny();
  }

  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return findIndex(table).isPresent();
  }

  @Override
  public boolean isPublishedIn(TableDefinition table) {
    return table.indexes().stream()
        .anyMatch(index -> index.relationId() == relationId && index.isPublished());
  }

  /** Leaves the {@link BuildProgress}, which the statement that gets the result deletes. */
  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    IndexDefinition index = findIndex(table).orElseThrow();
    editor.getCatalog().deleteReplacedEntries(index);
    replaceIndex(editor, table, index, index.toBuilt());
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    IndexDefinition index = findIndex(table).orElseThrow();
    if (index.isPublished()) {
      editor.getCatalog().deleteBuildEntries(index);
      replaceIndex(editor, table, index, index.withBuild(Optional.empty()));
    } else {
      new IndexChanges(editor).dropIndex(table.fullName(), index, false);
    }
  }
}
