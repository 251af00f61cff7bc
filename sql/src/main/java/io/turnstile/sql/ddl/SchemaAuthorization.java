package io.turnstile.sql.ddl;

import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;

/**
 * Requires that a schema change comes from the owner of its object. The classes that execute it
 * check the other privileges, such as {@code CREATE} on a schema.
 */
final class SchemaAuthorization {
  private final SchemaEditor editor;
  private final PrivilegeChecker checker;

  SchemaAuthorization(SchemaEditor editor) {
    this.editor = editor;
    checker = editor.getChecker();
  }

  void authorizeStatement(SchemaStatement statement) {
    if (checker.getPrincipal().isSuperuser()) {
      return;
    }
    switch (statement) {
      case SchemaStatement.AlterTable alter -> requireOwner(ObjectType.TABLE, alter.name());
      case SchemaStatement.CreateIndex create -> requireOwner(ObjectType.TABLE, create.tableName());
      case SchemaStatement.AlterSequence alter -> requireOwner(ObjectType.SEQUENCE, alter.name());
      case SchemaStatement.AddEnumLabel add -> requireOwner(ObjectType.TYPE, add.typeName());
      case SchemaStatement.RenameEnumLabel rename ->
          requireOwner(ObjectType.TYPE, rename.typeName());
      case SchemaStatement.Rename rename -> requireOwner(rename.objectType(), rename.name());
      case SchemaStatement.SetSchema set -> requireOwner(set.objectType(), set.name());
      case SchemaStatement.ChangeOwner change -> requireOwner(change.objectType(), change.name());
      case SchemaStatement.CommentOnObject comment ->
          requireOwner(comment.objectType(), comment.name());
      case SchemaStatement.CommentOnPart comment ->
          requireOwner(ObjectType.TABLE, comment.relationName());
      case SchemaStatement.Drop drop ->
          drop.names()
              .forEach(
                  name -> editor.findEntry(drop.objectType(), name).ifPresent(this::authorizeDrop));
      case SchemaStatement.CreateSchema _ ->
          checker.require(Requirement.of(Securable.DATABASE, Privilege.CREATE));
      case SchemaStatement.RenameSchema rename -> {
        requireSchemaOwner(rename.name());
        checker.require(Requirement.of(Securable.DATABASE, Privilege.CREATE));
      }
      case SchemaStatement.ChangeSchemaOwner change -> {
        requireSchemaOwner(change.name());
        checker.require(Requirement.of(Securable.DATABASE, Privilege.CREATE));
      }
      case SchemaStatement.CommentOnSchema comment -> requireSchemaOwner(comment.name());
      case SchemaStatement.DropSchemas drop -> drop.names().forEach(this::requireSchemaOwner);
      case SchemaStatement.CreateTable _,
          SchemaStatement.CreateSequence _,
          SchemaStatement.CreateView _,
          SchemaStatement.CreateEnum _,
          SchemaStatement.Truncate _,
          SchemaStatement.ChangeAccess _ -> {}
      // Publications, subscriptions, and every kind of statement that is added later.
      default -> checker.requireSuperuser("run " + SchemaChanges.getCommandTag(statement));
    }
  }

  private void requireOwner(ObjectType type, QualifiedName name) {
    editor
        .findEntry(type, name)
        .ifPresent(entry -> checker.requireOwner(editor.getSecurable(entry)));
  }

  /** The owner of a schema can drop what others have created in it. */
  private void authorizeDrop(CatalogEntry entry) {
    if (!checker.isOwner(Securable.of(editor.getSchema(entry.fullName())))) {
      checker.requireOwner(editor.getSecurable(entry));
    }
  }

  private void requireSchemaOwner(String name) {
    Schemas.findSchema(editor.getTransaction(), name)
        .map(Securable::of)
        .ifPresent(checker::requireOwner);
  }
}
