package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Creates, renames and drops schemas. */
final class NamespaceChanges {
  /** Dropping or moving an object of an earlier type can drop or move those of a later one. */
  static final List<ObjectType> MEMBER_TYPES =
      List.of(ObjectType.VIEW, ObjectType.TABLE, ObjectType.SEQUENCE, ObjectType.TYPE);

  private final SchemaEditor editor;
  private final Catalog catalog;
  private final Transaction transaction;

  NamespaceChanges(SchemaEditor editor) {
    this.editor = editor;
    catalog = editor.getCatalog();
    transaction = editor.getTransaction();
  }

  void executeStatement(SchemaStatement.NamespaceStatement statement) {
    switch (statement) {
      case SchemaStatement.CreateSchema create -> createSchema(create);
      case SchemaStatement.RenameSchema rename ->
          renameSchema(getSchema(rename.name()), rename.newName());
      case SchemaStatement.ChangeSchemaOwner change ->
          new OwnerChanges(editor).changeSchemaOwner(getSchema(change.name()), change.owner());
      case SchemaStatement.CommentOnSchema comment ->
          Schemas.putSchema(
              transaction,
              new Schema(
                  comment.name(),
                  getSchema(comment.name()).id(),
                  Optional.ofNullable(comment.text())));
      case SchemaStatement.DropSchemas drop -> dropSchemas(drop);
    }
  }

  private void createSchema(SchemaStatement.CreateSchema create) {
    String name =
        create.name() != null
            ? create.name()
            : new RoleChanges(editor).resolveName(Objects.requireNonNull(create.owner()));
    if (checkNameIsFree(name, create.isIfNotExists())) {
      var schema = new Schema(name, editor.allocateId(), Optional.empty());
      Schemas.putSchema(transaction, schema);
      new OwnerChanges(editor).addSchema(schema, create.owner());
    }
  }

  private Schema getSchema(String name) {
    if (QualifiedName.isSystemSchema(name)) {
      throw SqlException.createUnsupported("a change to the system schema \"" + name + "\"");
    }
    return Schemas.getSchema(transaction, name);
  }

  private boolean checkNameIsFree(String name, boolean isIfNotExists) {
    if (name.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
          .withDetail("The prefix \"pg_\" is reserved for system schemas.");
    }
    boolean isFree =
        !QualifiedName.isSystemSchema(name) && Schemas.findSchema(transaction, name).isEmpty();
    if (!isFree) {
      editor.failUnless(
          isIfNotExists, SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
    }
    return isFree;
  }

  private void renameSchema(Schema schema, String newName) {
    checkNameIsFree(newName, false);
    removeSchemaName(schema.name());
    Schemas.putSchema(transaction, new Schema(newName, schema.id(), schema.comment()));
    for (ObjectType type : MEMBER_TYPES) {
      for (CatalogEntry entry : listMembers(List.of(schema.name()), type)) {
        // An earlier move can have changed the entry.
        new Renaming(editor)
            .moveEntry(Objects.requireNonNull(catalog.findEntry(entry.fullName())), newName);
      }
    }
  }

  private void dropSchemas(SchemaStatement.DropSchemas drop) {
    List<String> names = new ArrayList<>();
    for (String name : new LinkedHashSet<>(drop.names())) {
      if (QualifiedName.isSystemSchema(name) || Schemas.findSchema(transaction, name).isPresent()) {
        names.add(getSchema(name).name());
      } else {
        editor.failUnless(
            drop.isIfExists(),
            SqlState.INVALID_SCHEMA_NAME,
            "schema \"" + name + "\" does not exist");
      }
    }
    for (ObjectType type : MEMBER_TYPES) {
      List<CatalogEntry> entries = listMembers(names, type);
      for (CatalogEntry entry : entries) {
        editor.requireCascade(
            drop.isCascade(),
            "schema " + entry.fullName().schemaName(),
            type.getKeyword() + " " + entry.fullName());
      }
      SchemaChanges.dropEntries(editor, type, entries, true);
    }
    for (String name : names) {
      new OwnerChanges(editor).deleteSchema(getSchema(name));
      removeSchemaName(name);
    }
  }

  /** Another schema can take {@code name}, and must not inherit its passed checks. */
  private void removeSchemaName(String name) {
    Schemas.deleteSchema(transaction, name);
    AccessControl.recordRevocation(transaction);
  }

  private List<CatalogEntry> listMembers(List<String> schemaNames, ObjectType type) {
    return schemaNames.stream()
        .flatMap(schemaName -> catalog.listMemberNames(schemaName).stream())
        .flatMap(name -> Stream.ofNullable(catalog.findEntry(name)))
        .filter(entry -> SchemaEditor.getObjectType(entry) == type)
        .toList();
  }
}
