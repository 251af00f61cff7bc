package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Comment;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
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

  void setSchema(SchemaStatement.SetSchema set) {
    CatalogEntry entry = editor.findAlteredObject(set.objectType(), set.name(), set.isIfExists());
    if (entry == null) {
      return;
    }
    if (entry instanceof CatalogEntry.IndexName) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "cannot change schema of index \"" + entry.name() + "\"")
          .withHint("Change the schema of the table instead.");
    }
    if (entry instanceof SequenceDefinition sequence && sequence.ownerTableName().isPresent()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema");
    }
    if (!editor
        .resolveNewName(new QualifiedName(set.schemaName(), entry.name()))
        .equals(entry.fullName())) {
      moveEntry(entry, set.schemaName());
    }
  }

  /** Moves {@code entry} to another schema, and a table's indexes and sequences with it. */
  void moveEntry(CatalogEntry entry, String schemaName) {
    var newName = new ObjectName(schemaName, entry.name());
    replaceName(entry, newName);
    if (entry instanceof TableDefinition table) {
      table.columns().stream()
          .flatMap(column -> column.ownedSequenceNames().stream())
          .forEach(sequenceName -> moveEntry(catalog.getSequence(sequenceName), schemaName));
    }
  }

  private void renameEntry(CatalogEntry entry, String newName) {
    ObjectName newFullName = entry.fullName().withName(newName);
    editor.authorizeCreation(newFullName);
    requireFreeName(entry, newFullName);
    new ViewChanges(editor).requireNoReaders(entry.fullName());
    replaceName(entry, newFullName);
  }

  private void requireFreeName(CatalogEntry entry, ObjectName newName) {
    if (entry instanceof EnumDefinition) {
      new EnumChanges(editor).requireFreeTypeName(newName);
    }
    editor.checkNameIsFree(newName, false);
  }

  private void replaceName(CatalogEntry entry, ObjectName newName) {
    ObjectName name = entry.fullName();
    requireFreeName(entry, newName);
    switch (entry) {
      case TableDefinition _ -> renameTable(name, newName);
      case CatalogEntry.IndexName index -> renameIndex(index, newName.name());
      case ViewDefinition view -> catalog.putEntry(view.withName(newName));
      case SequenceDefinition sequence -> {
        catalog.putEntry(sequence.withName(newName));
        new SequenceChanges(editor).replaceInOwner(sequence, Optional.of(newName));
      }
      case EnumDefinition type ->
          new EnumChanges(editor)
              .replaceEnum(
                  name, new EnumDefinition(newName, type.id(), type.labels(), type.comments()));
    }
    catalog.deleteEntry(name);
    editor.replaceExpressions(
        name, text -> StoredText.ofExpression(text).renameObject(name, newName));
    new ViewChanges(editor).followMove(name, newName);
  }

  private void renameTable(ObjectName name, ObjectName newName) {
    editor.renameTableOfPendingChecks(name, newName);
    new IndexChanges(editor).dropUnfinishedIndexes(name);
    TableDefinition table =
        editor.modifyTable(
            name,
            builder ->
                builder.replaceExpressions(
                    text -> StoredText.ofExpression(text).removeColumnQualifiers()));
    Set<ObjectName> relatedNames = new LinkedHashSet<>(table.referencingTableNames());
    table.foreignKeys().forEach(foreignKey -> relatedNames.add(foreignKey.referencedTableName()));
    UnaryOperator<ObjectName> substitution = other -> other.equals(name) ? newName : other;
    for (ObjectName relatedName : relatedNames) {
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
        .forEach(index -> moveIndexName(table.getIndexName(index), newName));
    table.columns().stream()
        .flatMap(column -> column.ownedSequenceNames().stream())
        .forEach(
            sequenceName ->
                catalog.putEntry(
                    catalog.getSequence(sequenceName).withOwner(Optional.of(newName))));
  }

  private void moveIndexName(ObjectName name, ObjectName tableName) {
    ObjectName newName = tableName.withName(name.name());
    if (!newName.equals(name)) {
      editor.checkNameIsFree(newName, false);
      catalog.deleteEntry(name);
      new ViewChanges(editor).followMove(name, newName);
    }
    catalog.putEntry(new CatalogEntry.IndexName(newName, tableName));
  }

  private void renameIndex(CatalogEntry.IndexName entry, String newName) {
    TableDefinition table = catalog.getTable(entry.tableName());
    IndexDefinition index = table.findIndex(entry.name()).orElseThrow();
    if (index.isConstraint()) {
      ConstraintChanges.requireFreeName(table, newName);
    }
    catalog.putEntry(
        new CatalogEntry.IndexName(table.fullName().withName(newName), table.fullName()));
    if (table.replication().identityIndexName().equals(index.name())) {
      catalog.putEntry(
          table.withReplication(
              table.replication().withIdentity(TableReplication.Identity.INDEX, newName)));
    }
    editor.modifyTable(
        table.fullName(),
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
    new IndexChanges(editor).dropUnfinishedIndexes(table.fullName());
    editor.modifyTable(
        table.fullName(),
        builder -> {
          builder
              .columns()
              .set(columnIndex, table.columns().get(columnIndex).withName(rename.newName()));
          builder.renameCommentTarget(Comment.Target.COLUMN, rename.name(), rename.newName());
          builder.replaceExpressions(
              text -> StoredText.ofExpression(text).renameColumn(rename.name(), rename.newName()));
        });
  }

  void renameConstraint(TableDefinition table, RenameConstraint rename) {
    String name = rename.name();
    String newName = rename.newName();
    ConstraintChanges.requireConstraint(table, name);
    if (table.findIndex(name).filter(IndexDefinition::isConstraint).isPresent()) {
      renameEntry(catalog.getRelation(table.fullName().withName(name)), newName);
      return;
    }
    ConstraintChanges.requireFreeName(table, newName);
    editor.renameConstraintOfPendingChecks(table.fullName(), name, newName);
    editor.modifyTable(
        table.fullName(),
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
