package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.AccessStatement;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddEnumLabel;
import io.turnstile.sql.parser.SchemaStatement.AlterSequence;
import io.turnstile.sql.parser.SchemaStatement.AlterTable;
import io.turnstile.sql.parser.SchemaStatement.ChangeOwner;
import io.turnstile.sql.parser.SchemaStatement.CommentOnObject;
import io.turnstile.sql.parser.SchemaStatement.CommentOnPart;
import io.turnstile.sql.parser.SchemaStatement.CreateEnum;
import io.turnstile.sql.parser.SchemaStatement.CreateIndex;
import io.turnstile.sql.parser.SchemaStatement.CreateSequence;
import io.turnstile.sql.parser.SchemaStatement.CreateTable;
import io.turnstile.sql.parser.SchemaStatement.CreateView;
import io.turnstile.sql.parser.SchemaStatement.Drop;
import io.turnstile.sql.parser.SchemaStatement.Rename;
import io.turnstile.sql.parser.SchemaStatement.RenameEnumLabel;
import io.turnstile.sql.parser.SchemaStatement.Truncate;
import java.util.List;
import java.util.stream.Stream;

/** Executes a schema statement in one transaction. */
public final class SchemaChanges {
  private SchemaChanges() {}

  /** Returns the command tag. */
  public static String execute(SchemaStatement statement, SchemaEditor editor) {
    prepareStatement(statement, editor);
    switch (statement) {
      case CreateTable create -> new TableChanges(editor).createTable(create);
      case AlterTable alter -> new TableChanges(editor).alterTable(alter);
      case Truncate truncate -> new TableChanges(editor).truncateTables(truncate);
      case CreateIndex create -> new IndexChanges(editor).createIndex(create);
      case CreateSequence create -> new SequenceChanges(editor).createStandaloneSequence(create);
      case AlterSequence alter -> new SequenceChanges(editor).alterSequence(alter);
      case CreateView create -> new ViewChanges(editor).createView(create);
      case SchemaStatement.NamespaceStatement change ->
          new NamespaceChanges(editor).executeStatement(change);
      case SchemaStatement.ExtensionStatement change ->
          new ExtensionChanges(editor).executeStatement(change);
      case SchemaStatement.SetSchema set -> new Renaming(editor).setSchema(set);
      case CreateEnum create -> new EnumChanges(editor).createEnum(create);
      case AddEnumLabel add -> new EnumChanges(editor).addLabel(add);
      case RenameEnumLabel rename -> new EnumChanges(editor).renameLabel(rename);
      case Rename rename -> new Renaming(editor).renameObject(rename);
      case ChangeOwner change -> new OwnerChanges(editor).changeOwner(change);
      case SchemaStatement.ChangeAccess(AccessStatement change) -> changeAccess(change, editor);
      case CommentOnObject comment -> new CommentChanges(editor).commentOnObject(comment);
      case CommentOnPart comment -> new CommentChanges(editor).commentOnPart(comment);
      case Drop drop -> dropObjects(drop, editor);
      case SchemaStatement.PublicationStatement change ->
          new PublicationChanges(editor).executeStatement(change);
      case SchemaStatement.RefreshTimeZoneRules _ -> TimeZoneRefresh.refreshRules(editor);
    }
    return getCommandTag(statement);
  }

  /** Empties a subscription's table, whatever refers to it. */
  public static void truncateReplica(TableDefinition table, SchemaEditor editor) {
    new TableChanges(editor).truncateTable(table);
    // Without STARTS_STATEMENT, a stream joins the tables of the source's statement again.
    var _ = new PublicationChanges(editor).tryLogTruncation(table, 0);
  }

  /** Precedes each schema change. */
  static void prepareStatement(SchemaStatement statement, SchemaEditor editor) {
    new SchemaAuthorization(editor).authorizeStatement(statement);
    editor.getCatalog().completeIndex();
  }

  static String getCommandTag(SchemaStatement statement) {
    return switch (statement) {
      case CreateTable _ -> "CREATE TABLE";
      case AlterTable _ -> "ALTER TABLE";
      case Truncate _ -> "TRUNCATE TABLE";
      case CreateIndex _ -> "CREATE INDEX";
      case CreateSequence _ -> "CREATE SEQUENCE";
      case AlterSequence _ -> "ALTER SEQUENCE";
      case CreateView _ -> "CREATE VIEW";
      case SchemaStatement.CreateSchema _ -> "CREATE SCHEMA";
      case SchemaStatement.RenameSchema _, SchemaStatement.ChangeSchemaOwner _ -> "ALTER SCHEMA";
      case SchemaStatement.ChangeAccess(AccessStatement change) -> change.getCommandTag();
      case SchemaStatement.DropSchemas _ -> "DROP SCHEMA";
      case SchemaStatement.SetSchema set -> "ALTER " + set.objectType();
      case CreateEnum _ -> "CREATE TYPE";
      case AddEnumLabel _, RenameEnumLabel _ -> "ALTER TYPE";
      case Rename rename -> "ALTER " + rename.objectType();
      case ChangeOwner change -> "ALTER " + change.objectType();
      case CommentOnObject _,
          CommentOnPart _,
          SchemaStatement.CommentOnSchema _,
          SchemaStatement.CommentOnExtension _ ->
          "COMMENT";
      case SchemaStatement.CreateExtension _ -> "CREATE EXTENSION";
      case SchemaStatement.DropExtensions _ -> "DROP EXTENSION";
      case Drop drop -> "DROP " + drop.objectType();
      case SchemaStatement.CreatePublication _ -> "CREATE PUBLICATION";
      case SchemaStatement.DropPublications _ -> "DROP PUBLICATION";
      case SchemaStatement.PublicationStatement _ -> "ALTER PUBLICATION";
      case SchemaStatement.RefreshTimeZoneRules _ -> "ALTER SYSTEM";
    };
  }

  private static void changeAccess(AccessStatement statement, SchemaEditor editor) {
    switch (statement) {
      case AccessStatement.RoleStatement change -> new RoleChanges(editor).executeStatement(change);
      case AccessStatement.ChangePrivileges change ->
          new PrivilegeChanges(editor).changePrivileges(change);
      case AccessStatement.ChangeDefaultPrivileges change ->
          new PrivilegeChanges(editor).changeDefaultPrivileges(change);
      case AccessStatement.ReassignOwned reassign ->
          new OwnerChanges(editor).reassignOwned(reassign);
      case AccessStatement.DropOwned drop -> new OwnerChanges(editor).dropOwned(drop);
    }
  }

  private static void dropObjects(Drop drop, SchemaEditor editor) {
    List<CatalogEntry> entries =
        drop.names().stream()
            .flatMap(
                name ->
                    Stream.ofNullable(
                        editor.findObject(drop.objectType(), name, drop.isIfExists())))
            .distinct()
            .toList();
    dropEntries(editor, drop.objectType(), entries, drop.isCascade());
  }

  static void dropEntries(
      SchemaEditor editor,
      SchemaStatement.ObjectType type,
      List<CatalogEntry> entries,
      boolean isCascade) {
    List<ObjectName> names = entries.stream().map(CatalogEntry::fullName).toList();
    switch (type) {
      case TABLE -> new TableChanges(editor).dropTables(names, isCascade);
      case VIEW -> new ViewChanges(editor).dropViews(names, isCascade);
      case SEQUENCE ->
          names.forEach(name -> new SequenceChanges(editor).dropSequence(name, isCascade));
      case TYPE ->
          entries.forEach(
              entry -> new EnumChanges(editor).dropEnum((EnumDefinition) entry, isCascade));
      case INDEX ->
          entries.forEach(
              entry ->
                  new IndexChanges(editor)
                      .dropStandaloneIndex((CatalogEntry.IndexName) entry, isCascade));
    }
  }
}
