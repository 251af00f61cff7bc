package io.turnstile.sql.ddl;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.MigrationObjects;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.replication.RowChangeEncoder;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.stream.Stream;

/** Changes publications and replica identities, and keeps each {@link TableReplication} current. */
final class PublicationChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;
  private final Transaction transaction;

  PublicationChanges(SchemaEditor editor) {
    this.editor = editor;
    catalog = editor.getCatalog();
    transaction = editor.getTransaction();
  }

  void executeStatement(SchemaStatement.PublicationStatement statement) {
    switch (statement) {
      case SchemaStatement.CreatePublication create -> createPublication(create);
      case SchemaStatement.AlterPublicationTables alter -> alterTables(alter);
      case SchemaStatement.AlterPublicationOperations alter -> {
        Publication old = getUnlockedPublication(alter.name());
        logEvent(old, old.name(), old.name(), Stream.empty());
        replacePublication(
            new Publication(old.name(), old.id(), old.hasAllTables(), alter.operations()));
      }
      case SchemaStatement.RenamePublication rename -> {
        Publication old = getUnlockedPublication(rename.name());
        requireFreeName(rename.newName());
        logEvent(old, old.name(), rename.newName(), listTables(old));
        transaction.delete(Publications.encodeKey(old.name()));
        replacePublication(
            new Publication(rename.newName(), old.id(), old.hasAllTables(), old.operations()));
      }
      case SchemaStatement.ChangePublicationOwner change -> {
        Publications.getPublication(transaction, change.name());
        editor.sendNotice("publications have no owners, so OWNER TO has no effect");
      }
      case SchemaStatement.DropPublications drop ->
          drop.names().stream()
              .distinct()
              .forEach(name -> dropPublication(name, drop.isIfExists()));
    }
  }

  /** Returns the replication of a new table. Its read conflicts with a new publication. */
  TableReplication createInitialReplication(ObjectName name) {
    return new TableReplication(
        TableReplication.Identity.DEFAULT,
        "",
        Publications.listPublications(transaction).stream()
            .filter(Publication::hasAllTables)
            .filter(_ -> MigrationObjects.isApplicationTable(name))
            .toList(),
        TableReplication.Access.READ_WRITE);
  }

  void setReplicaIdentity(TableDefinition table, SchemaStatement.SetReplicaIdentity set) {
    if (set.identity() == TableReplication.Identity.INDEX) {
      IndexDefinition index =
          table
              .findIndex(set.indexName())
              .orElseThrow(
                  () ->
                      new SqlException(
                          SqlState.UNDEFINED_OBJECT,
                          "index \"%s\" for table \"%s\" does not exist"
                              .formatted(set.indexName(), table.name())));
      if (!TableReplication.canIdentifyRows(table, index)) {
        throw new SqlException(
                SqlState.WRONG_OBJECT_TYPE,
                "index \"" + index.name() + "\" cannot be used as replica identity")
            .withHint("It must be unique, not partial, and only on NOT NULL columns.");
      }
    }
    catalog.putEntry(
        table.withReplication(table.replication().withIdentity(set.identity(), set.indexName())));
  }

  /** Logs the truncation of {@code tables} by one statement. */
  void logTruncation(List<TableDefinition> tables, SchemaStatement.Truncate truncate) {
    int options =
        (truncate.isCascade() ? RowChange.CASCADE : 0)
            | (truncate.shouldRestartIdentity() ? RowChange.RESTART_IDENTITY : 0);
    boolean isFirst = editor.isActive(ClusterVersion.SECOND);
    for (TableDefinition table : tables) {
      isFirst &= !tryLogTruncation(table, options | (isFirst ? RowChange.STARTS_STATEMENT : 0));
    }
  }

  /** Returns false if the table's truncations are not published. */
  boolean tryLogTruncation(TableDefinition table, int options) {
    transaction.setChangeCount(transaction.getChangeCount() + 1);
    RowChangeEncoder encoder = RowChangeEncoder.createIfPublished(table);
    RowChanges.Change change = encoder == null ? null : encoder.encodeTruncation(options);
    if (change != null) {
      transaction.addRowChange(change);
    }
    return change != null;
  }

  private void createPublication(SchemaStatement.CreatePublication create) {
    requireFreeName(create.name());
    var publication =
        new Publication(
            create.name(), editor.allocateId(), create.hasAllTables(), create.operations());
    List<TableDefinition> tables =
        create.hasAllTables() ? listApplicationTables() : getTables(create.tableNames());
    logEvent(publication, "", create.name(), tables.stream());
    Publications.putPublication(transaction, publication);
    tables.forEach(table -> addTable(publication, table));
  }

  private void alterTables(SchemaStatement.AlterPublicationTables alter) {
    Publication publication = getUnlockedPublication(alter.name());
    if (publication.hasAllTables()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "publication \"" + alter.name() + "\" is defined as FOR ALL TABLES");
    }
    List<TableDefinition> tables = getTables(alter.tableNames());
    if (alter.change() == SchemaStatement.TableListChange.SET) {
      listTables(publication)
          .filter(table -> !tables.contains(table))
          .forEach(table -> removeTable(publication, table));
    }
    for (TableDefinition table : tables) {
      boolean isMember = table.replication().isPublishedBy(publication.id());
      if (alter.change() == SchemaStatement.TableListChange.DROP) {
        if (!isMember) {
          throw new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "relation \"" + table.name() + "\" is not part of the publication");
        }
        removeTable(publication, table);
      } else if (!isMember) {
        addTable(publication, table);
      } else if (alter.change() == SchemaStatement.TableListChange.ADD) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT,
            "relation \"%s\" is already member of publication \"%s\""
                .formatted(table.name(), publication.name()));
      }
    }
  }

  private void replacePublication(Publication publication) {
    Publications.putPublication(transaction, publication);
    listTables(publication).forEach(table -> addTable(publication, table));
  }

  private void dropPublication(String name, boolean isIfExists) {
    Publication publication = Publications.findPublication(transaction, name).orElse(null);
    if (publication == null) {
      editor.failUnless(
          isIfExists, SqlState.UNDEFINED_OBJECT, "publication \"" + name + "\" does not exist");
      return;
    }
    logEvent(publication, name, "", listTables(publication));
    transaction.delete(Publications.encodeKey(name));
    listTables(publication).forEach(table -> removeTable(publication, table));
  }

  /** Precedes every write of a publication's key, which a reader would otherwise interpret. */
  private void logEvent(
      Publication publication, String oldName, String newName, Stream<TableDefinition> tables) {
    if (!editor.isActive(ClusterVersion.SECOND)) {
      return;
    }
    List<Long> relationIds = tables.map(table -> table.getPrimaryIndex().relationId()).toList();
    transaction.addRowChange(
        new PublicationEvent(
                oldName, newName, publication.id(), transaction.getChangeCount(), relationIds)
            .encode());
  }

  private void requireFreeName(String name) {
    if (Publications.findPublication(transaction, name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "publication \"" + name + "\" already exists");
    }
  }

  private Publication getUnlockedPublication(String name) {
    MigrationObjects.requireUnlockedPublication(catalog, name);
    return Publications.getPublication(transaction, name);
  }

  private List<TableDefinition> listApplicationTables() {
    return catalog.listTables().stream()
        .filter(table -> MigrationObjects.isApplicationTable(table.fullName()))
        .toList();
  }

  private List<TableDefinition> getTables(List<QualifiedName> names) {
    return names.stream().map(editor.getNames()::getTable).distinct().toList();
  }

  private Stream<TableDefinition> listTables(Publication publication) {
    return catalog.listTables().stream()
        .filter(table -> table.replication().isPublishedBy(publication.id()));
  }

  private void addTable(Publication publication, TableDefinition table) {
    catalog.putEntry(table.withReplication(table.replication().withPublication(publication)));
  }

  private void removeTable(Publication publication, TableDefinition table) {
    catalog.putEntry(
        table.withReplication(table.replication().withoutPublication(publication.id())));
  }
}
