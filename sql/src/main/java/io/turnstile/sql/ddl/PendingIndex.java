package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A write-only secondary index. A rename can change its name and text, but not its ID. */
record PendingIndex(long relationId) implements PendingChange {
  PendingIndex(IndexDefinition index) {
    this(index.relationId());
  }

  private Optional<IndexDefinition> findIndex(TableDefinition table) {
    return table.indexes().stream().filter(index -> index.relationId() == relationId).findAny();
  }

  private IndexDefinition getIndex(TableDefinition table) {
    return findIndex(table).orElseThrow();
  }

  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return findIndex(table).filter(index -> !index.isPublished()).isPresent();
  }

  @Override
  public boolean isPublishedIn(TableDefinition table) {
    return findIndex(table).filter(IndexDefinition::isPublished).isPresent();
  }

  @Override
  public TableDefinition getWrittenTable(TableDefinition table) {
    return TableBuilder.modify(
        table,
        builder -> builder.indexes().retainAll(List.of(table.getPrimaryIndex(), getIndex(table))));
  }

  @Override
  public void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    writer.putIndexEntry(frame, writer.getIndexes().getLast(), row);
  }

  @Override
  public void verifyRows(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).requireNoDuplicates(table, getIndex(table));
  }

  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).publishIndex(table.name(), getIndex(table));
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).dropIndex(table.name(), getIndex(table), false);
  }
}
