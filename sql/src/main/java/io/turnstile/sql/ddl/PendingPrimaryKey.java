package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.planner.TablePlanner;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary key for a table with a hidden key. Rows and index entries contain the key, so all are
 * copied to {@link TableDefinition#pendingIndexes}.
 */
record PendingPrimaryKey(List<IndexDefinition> indexes) implements PendingChange.OfRows {
  static PendingPrimaryKey declareKey(
      SchemaEditor editor, ObjectName tableName, SchemaStatement.AddUnique add) {
    Catalog catalog = editor.getCatalog();
    TableDefinition oldTable = catalog.getTable(tableName);
    if (oldTable
        .findPendingPrimaryKey()
        .filter(
            key ->
                add.name() == null
                    ? key.name().equals(editor.chooseName(oldTable, List.of(), "pkey"))
                    : key.name().equals(add.name()))
        .filter(key -> ConstraintChanges.isEqualKey(oldTable, key, add))
        .isPresent()) {
      // The equal statement that declared it may still be running.
      return new PendingPrimaryKey(oldTable.pendingIndexes());
    }
    new IndexChanges(editor).dropUnfinishedIndexes(tableName);
    TableDefinition table = catalog.getTable(tableName);
    List<IndexDefinition> indexes =
        new ConstraintChanges(editor)
            .setPrimaryKey(table, add).indexes().stream()
                .map(index -> index.withStorage(editor.allocateId(), chooseLayout(index)))
                .toList();
    // The name is reserved on publication, so that an abandoned key leaves no entry.
    catalog.deleteEntry(table.getIndexName(indexes.getFirst()));
    catalog.putEntry(table.withPendingIndexes(indexes));
    return new PendingPrimaryKey(indexes);
  }

  /** The copies are not checked, so an index that can have duplicates must keep them apart. */
  private static IndexLayout chooseLayout(IndexDefinition index) {
    return index.layout().isCurrent() ? index.layout() : IndexLayout.NON_UNIQUE_KEYS;
  }

  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return table.pendingIndexes().equals(indexes);
  }

  @Override
  public boolean isPublishedIn(TableDefinition table) {
    return table.getPrimaryIndex().relationId() == indexes.getFirst().relationId();
  }

  @Override
  public TableDefinition getWrittenTable(TableDefinition table) {
    return table.getPendingTable().retainConstraints(_ -> false);
  }

  @Override
  public void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    writer.copyRow(frame, row);
  }

  /**
   * Every copy is that of a current row, so equal counts prove that no row has replaced another's
   * copy.
   */
  @Override
  public void verifyRows(SchemaEditor editor, TableDefinition table) {
    if (editor.countEntries(indexes.getFirst()) == editor.countEntries(table.getPrimaryIndex())) {
      return;
    }
    editor.visitRowsWithoutLocks(
        table,
        getWrittenTable(table),
        new TablePlanner(editor.getCatalog()),
        (writer, frame, _, row) -> {
          RowCodec codec = writer.getCodec();
          // A copy includes the hidden key, which distinguishes equal rows.
          if (!Arrays.equals(
              editor.getTransaction().getUntracked(codec.getPrimaryIndex().encodeKey(row)),
              codec.encodeValue(row))) {
            throw writer.getIndexes().getFirst().createUniqueViolation(frame, row);
          }
        });
    throw new IllegalStateException(
        "the pending key of table=" + table.name() + " has an entry without a row");
  }

  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    Catalog catalog = editor.getCatalog();
    new IndexChanges(editor).reserveName(table, indexes.getFirst().name());
    catalog.putEntry(table.getPendingTable());
    table.indexes().forEach(catalog::deleteIndexEntries);
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    editor.getCatalog().putEntry(table.withPendingIndexes(List.of()));
  }
}
