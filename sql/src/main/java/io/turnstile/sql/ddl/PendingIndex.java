package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write-only secondary index. */
record PendingIndex(IndexDefinition index) implements PendingChange {
  @Override
  public boolean isDeclaredIn(TableDefinition table) {
    return table.indexes().contains(index);
  }

  @Override
  public TableDefinition getWrittenTable(TableDefinition table) {
    return TableBuilder.modify(
        table, builder -> builder.indexes().retainAll(List.of(table.getPrimaryIndex(), index)));
  }

  @Override
  public void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    writer.putIndexEntry(frame, writer.getIndexes().getLast(), row);
  }

  @Override
  public void verifyRows(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).requireNoDuplicates(table, index);
  }

  @Override
  public void publishChange(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).publishIndex(table.name(), index);
  }

  @Override
  public void removeDeclaration(SchemaEditor editor, TableDefinition table) {
    new IndexChanges(editor).dropIndex(table.name(), index, false);
  }
}
