package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.StoredText;
import java.util.Optional;
import java.util.function.Predicate;

/** Drops what names a sequence or a type that is being dropped. */
final class Dependents {
  private final SchemaEditor editor;

  Dependents(SchemaEditor editor) {
    this.editor = editor;
  }

  /**
   * Drops the views, defaults, checks and indexes that use {@code name}, which requires {@code
   * isCascade}.
   *
   * @param description names the dropped object in messages
   */
  void dropDependents(ObjectName name, String description, boolean isCascade) {
    new ViewChanges(editor).dropReaders(name, description, isCascade);
    Predicate<String> usesName =
        text -> StoredText.ofExpression(text).listObjectNames().contains(name);
    for (TableDefinition table : editor.getCatalog().listReferrers(name, TableDefinition.class)) {
      for (ColumnDefinition column : table.columns()) {
        if (column.isGenerated() && column.expression().filter(usesName).isPresent()) {
          editor.requireCascade(
              isCascade, description, "column " + column.name() + " of table " + table.fullName());
          new ColumnChanges(editor)
              .dropColumn(
                  editor.getCatalog().getTable(table.fullName()),
                  new SchemaStatement.DropColumn(column.name(), false, true));
        }
      }
    }
    for (TableDefinition table : editor.getCatalog().listReferrers(name, TableDefinition.class)) {
      for (int columnIndex : table.getVisibleColumnIndexes()) {
        ColumnDefinition column = table.columns().get(columnIndex);
        if (column.expression().filter(usesName).isPresent()) {
          editor.requireCascade(
              isCascade,
              description,
              "default value for column " + column.name() + " of table " + table.fullName());
          editor.modifyTable(
              table.fullName(),
              builder ->
                  builder.columns().set(columnIndex, column.withExpression(Optional.empty())));
        }
      }
      for (TableDefinition.Check check : table.checks()) {
        if (usesName.test(check.expression())) {
          editor.requireCascade(
              isCascade,
              description,
              "constraint " + check.name() + " on table " + table.fullName());
          editor.modifyTable(table.fullName(), builder -> builder.checks().remove(check));
        }
      }
      for (IndexDefinition index : table.indexes()) {
        if (table.listExpressions(index).anyMatch(usesName)) {
          editor.requireCascade(isCascade, description, "index " + index.name());
          new IndexChanges(editor).dropIndex(table.fullName(), index, true);
        }
      }
    }
  }
}
