package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Comment;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.NameUse;
import io.turnstile.sql.parser.SchemaStatement.Rename;
import io.turnstile.sql.parser.SchemaStatement.RenameColumn;
import io.turnstile.sql.parser.SchemaStatement.RenameConstraint;
import io.turnstile.sql.parser.StoredText;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Renames an object or a part of a table, and every reference to it in the catalog. */
final class Renaming {
  private final SchemaEditor editor;
  private final Catalog catalog;

  Renaming(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  void renameObject(Rename rename) {
    CatalogEntry entry =
        editor.findAlteredObject(rename.objectType(), rename.name(), rename.isIfExists());
    if (entry != null) {
      renameEntry(entry, rename.newName());
    }
  }

  private void renameEntry(CatalogEntry entry, String newName) {
    if (entry instanceof EnumDefinition) {
      new EnumChanges(editor).requireFreeTypeName(newName);
    }
    editor.checkNameIsFree(newName, false);
    new ViewChanges(editor).requireNoReaders(entry.name());
    switch (entry) {
      case TableDefinition table -> renameTable(table.name(), newName);
      case CatalogEntry.IndexName index -> renameIndex(index, newName);
      case ViewDefinition view -> catalog.putEntry(view.withName(newName));
      case SequenceDefinition sequence -> {
        catalog.putEntry(sequence.withName(newName));
        new SequenceChanges(editor).replaceInOwner(sequence, Optional.of(newName));
      }
      case EnumDefinition type ->
          new EnumChanges(editor)
              .putEnum(new EnumDefinition(newName, type.id(), type.labels(), type.comments()));
    }
    catalog.deleteEntry(entry.name());
    NameUse.Kind kind =
        entry instanceof EnumDefinition ? NameUse.Kind.TYPE : NameUse.Kind.RELATION_LITERAL;
    editor.replaceExpressions(
        entry.name(), text -> StoredText.ofExpression(text).rename(kind, entry.name(), newName));
  }

  private void renameTable(String name, String newName) {
    editor.renameTableOfPendingChecks(name, newName);
    new IndexChanges(editor).dropUnfinishedIndexes(name);
    TableDefinition table =
        editor.modifyTable(
            name,
            builder ->
                builder.replaceExpressions(
                    text -> StoredText.ofExpression(text).removeColumnQualifiers()));
    Set<String> relatedNames = new LinkedHashSet<>(table.referencingTableNames());
    table.foreignKeys().forEach(foreignKey -> relatedNames.add(foreignKey.referencedTableName()));
    UnaryOperator<String> substitution = other -> other.equals(name) ? newName : other;
    for (String relatedName : relatedNames) {
      editor.modifyTable(
          relatedName,
          builder -> {
            builder.referencingTableNames().replaceAll(substitution);
            builder
                .foreignKeys()
                .replaceAll(
                    key ->
                        key.withNames(key.name(), substitution.apply(key.referencedTableName())));
          });
    }
    catalog.putEntry(catalog.getTable(name).withName(newName));
    table.indexes().stream()
        .filter(index -> index.kind() != IndexDefinition.Kind.ROW_ID)
        .forEach(index -> catalog.putEntry(new CatalogEntry.IndexName(index.name(), newName)));
    table.columns().stream()
        .flatMap(column -> column.ownedSequenceNames().stream())
        .forEach(
            sequenceName ->
                catalog.putEntry(
                    catalog.getSequence(sequenceName).withOwner(Optional.of(newName))));
  }

  private void renameIndex(CatalogEntry.IndexName entry, String newName) {
    TableDefinition table = catalog.getTable(entry.tableName());
    IndexDefinition index = table.findIndex(entry.name()).orElseThrow();
    if (index.isConstraint()) {
      ConstraintChanges.requireFreeName(table, newName);
    }
    catalog.putEntry(new CatalogEntry.IndexName(newName, table.name()));
    if (table.replication().identityIndexName().equals(index.name())) {
      catalog.putEntry(
          table.withReplication(
              table.replication().withIdentity(TableReplication.Identity.INDEX, newName)));
    }
    editor.modifyTable(
        table.name(),
        builder -> {
          builder.indexes().set(table.indexes().indexOf(index), index.withName(newName));
          builder.renameKeyUse(index.name(), newName, false);
          builder.renameCommentTarget(Comment.Target.INDEX, index.name(), newName);
          if (index.isConstraint()) {
            builder.renameCommentTarget(Comment.Target.CONSTRAINT, index.name(), newName);
          }
        });
  }

  void renameColumn(TableDefinition table, RenameColumn rename) {
    int columnIndex = table.getColumnIndex(rename.name());
    ColumnChanges.requireValidName(rename.newName());
    if (table.findColumnIndex(rename.newName()) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists"
              .formatted(rename.newName(), table.name()));
    }
    new ViewChanges(editor).requireNoReadersOfColumn(table, columnIndex, "renaming");
    new IndexChanges(editor).dropUnfinishedIndexes(table.name());
    editor.modifyTable(
        table.name(),
        builder -> {
          builder
              .columns()
              .set(columnIndex, table.columns().get(columnIndex).withName(rename.newName()));
          builder.renameCommentTarget(Comment.Target.COLUMN, rename.name(), rename.newName());
          builder.replaceExpressions(
              text ->
                  StoredText.ofExpression(text)
                      .rename(NameUse.Kind.COLUMN, rename.name(), rename.newName()));
        });
  }

  void renameConstraint(TableDefinition table, RenameConstraint rename) {
    String name = rename.name();
    String newName = rename.newName();
    ConstraintChanges.requireConstraint(table, name);
    if (table.findIndex(name).filter(IndexDefinition::isConstraint).isPresent()) {
      renameEntry(catalog.getRelation(name), newName);
      return;
    }
    ConstraintChanges.requireFreeName(table, newName);
    editor.renameConstraintOfPendingChecks(table.name(), name, newName);
    editor.modifyTable(
        table.name(),
        builder -> {
          builder
              .checks()
              .replaceAll(
                  check ->
                      check.name().equals(name)
                          ? new TableDefinition.Check(newName, check.expression())
                          : check);
          builder
              .foreignKeys()
              .replaceAll(
                  key ->
                      key.name().equals(name)
                          ? key.withNames(newName, key.referencedTableName())
                          : key);
          builder
              .unvalidatedConstraints()
              .replaceAll(
                  constraint ->
                      constraint.name().equals(name)
                          ? new TableDefinition.UnvalidatedConstraint(newName, constraint.id())
                          : constraint);
          builder.renameKeyUse(name, newName, true);
          builder.renameCommentTarget(Comment.Target.CONSTRAINT, name, newName);
        });
  }
}
