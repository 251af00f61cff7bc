package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddCheck;
import io.turnstile.sql.parser.SchemaStatement.AddColumn;
import io.turnstile.sql.parser.SchemaStatement.AddForeignKey;
import io.turnstile.sql.parser.SchemaStatement.AddIdentity;
import io.turnstile.sql.parser.SchemaStatement.AddUnique;
import io.turnstile.sql.parser.SchemaStatement.AlterTable;
import io.turnstile.sql.parser.SchemaStatement.CopyColumns;
import io.turnstile.sql.parser.SchemaStatement.CreateTable;
import io.turnstile.sql.parser.SchemaStatement.DropColumn;
import io.turnstile.sql.parser.SchemaStatement.DropConstraint;
import io.turnstile.sql.parser.SchemaStatement.DropIdentity;
import io.turnstile.sql.parser.SchemaStatement.RenameColumn;
import io.turnstile.sql.parser.SchemaStatement.RenameConstraint;
import io.turnstile.sql.parser.SchemaStatement.SetDefault;
import io.turnstile.sql.parser.SchemaStatement.SetNotNull;
import io.turnstile.sql.parser.SchemaStatement.SetType;
import io.turnstile.sql.parser.SchemaStatement.TableAction;
import io.turnstile.sql.parser.SchemaStatement.Truncate;
import io.turnstile.sql.parser.StoredText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates, alters, truncates and drops tables. */
final class TableChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;
  private final ColumnChanges columns;
  private final ConstraintChanges constraints;

  TableChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
    this.columns = new ColumnChanges(editor);
    this.constraints = new ConstraintChanges(editor);
  }

  void createTable(CreateTable create) {
    ObjectName name = editor.resolveNewName(create.name());
    if (!editor.checkNameIsFree(name, create.isIfNotExists())) {
      return;
    }

    TableDefinition emptyTable =
        TableDefinition.createEmpty(name, editor.allocateId())
            .withReplication(new PublicationChanges(editor).createInitialReplication(name));
    new OwnerChanges(editor).addObject(emptyTable);
    List<TableAction> actions = new ArrayList<>();
    List<ColumnDefinition> definitions = new ArrayList<>();
    for (TableAction element : create.elements()) {
      if (element instanceof AddColumn column) {
        definitions.add(columns.defineColumn(emptyTable, column));
        actions.addAll(column.constraints());
      } else if (element instanceof CopyColumns copy) {
        definitions.addAll(copyColumns(editor.getNames().getTable(copy.tableName())));
      } else {
        actions.add(element);
      }
    }
    ColumnChanges.requireColumnCount(definitions.size());
    TableDefinition table =
        TableBuilder.modify(emptyTable, builder -> builder.columns().addAll(definitions));
    table.getColumnIndexes(definitions.stream().map(ColumnDefinition::name).toList());
    table = columns.resolveGeneratedColumns(table);
    AddUnique primaryKey =
        actions.stream()
            .filter(action -> action instanceof AddUnique key && key.isPrimary())
            .map(AddUnique.class::cast)
            .findFirst()
            .orElse(null);
    actions.remove(primaryKey);
    catalog.putEntry(
        primaryKey == null
            ? constraints.addRowId(table)
            : constraints.setPrimaryKey(table, primaryKey));
    // As in PostgreSQL, a UNIQUE that repeats a key is omitted, and foreign keys come last.
    Set<List<Object>> keys = new HashSet<>();
    if (primaryKey != null) {
      keys.add(List.of(primaryKey.columnNames(), primaryKey.includedColumnNames(), false));
    }
    actions.removeIf(
        action ->
            action instanceof AddUnique key
                && !key.isPrimary()
                && !keys.add(
                    List.of(key.columnNames(), key.includedColumnNames(), key.hasEqualNulls()))
                && key.name() == null);
    actions.sort(Comparator.comparing(action -> action instanceof AddForeignKey));
    actions.forEach(action -> applyAction(name, action));
    editor.applyMigrationFence(name);
  }

  private List<ColumnDefinition> copyColumns(TableDefinition source) {
    editor.getChecker().require(Requirement.of(Securable.of(source), Privilege.SELECT));
    return source.columns().stream()
        .filter(ColumnDefinition::isVisible)
        .map(
            column ->
                ColumnDefinition.create(
                        column.name(), column.type(), ColumnDefinition.Kind.ORDINARY)
                    .withNotNull(column.isNotNull()))
        .toList();
  }

  void alterTable(AlterTable alter) {
    CatalogEntry entry =
        editor.findAlteredObject(
            SchemaStatement.ObjectType.TABLE, alter.name(), alter.isIfExists());
    if (entry == null) {
      return;
    }
    ObjectName name = entry.fullName();
    if (entry instanceof ViewDefinition) {
      throw SqlException.createUnsupported("this ALTER TABLE action on a view");
    }
    if (!alter.actions().stream()
        .allMatch(action -> action instanceof RenameColumn || action instanceof RenameConstraint)) {
      editor.requireNoPendingChecksOfWrites(name);
    }
    Runnable change = () -> applyActions(name, alter.actions());
    if (alter.actions().stream()
        .anyMatch(
            action ->
                action instanceof AddColumn
                    || action instanceof DropColumn
                    || action instanceof RenameColumn)) {
      new ViewChanges(editor).preserveReaders(name, change);
    } else {
      change.run();
    }
  }

  /** Follows the order of PostgreSQL, whatever the written one. */
  private void applyActions(ObjectName tableName, List<TableAction> actions) {
    List<SetType> typeChanges =
        actions.stream().filter(SetType.class::isInstance).map(SetType.class::cast).toList();
    List<String> convertedNames =
        typeChanges.stream()
            .flatMap(change -> Stream.ofNullable(change.usingExpression()))
            .flatMap(text -> StoredText.ofExpression(text).listColumnNames().stream())
            .filter(
                name -> typeChanges.stream().noneMatch(change -> change.columnName().equals(name)))
            .toList();
    // USING reads the old row, so a column that it names is dropped afterwards.
    Map<Boolean, List<TableAction>> drops =
        actions.stream()
            .filter(TableChanges::isDrop)
            .collect(
                Collectors.partitioningBy(
                    action ->
                        action instanceof DropColumn drop && convertedNames.contains(drop.name())));
    drops.getOrDefault(false, List.of()).forEach(action -> applyAction(tableName, action));
    if (!typeChanges.isEmpty()) {
      new ColumnTypeChange(editor, catalog.getTable(tableName)).changeTypes(typeChanges);
    }
    drops.getOrDefault(true, List.of()).forEach(action -> applyAction(tableName, action));
    List<TableAction> laterActions = new ArrayList<>();
    for (TableAction action : actions) {
      if (action instanceof AddColumn add && columns.addColumn(catalog.getTable(tableName), add)) {
        laterActions.addAll(add.constraints());
      }
    }
    actions.stream()
        .filter(
            action ->
                !isDrop(action) && !(action instanceof SetType || action instanceof AddColumn))
        .forEach(laterActions::add);
    laterActions.sort(Comparator.comparingInt(TableChanges::getPhase));
    laterActions.forEach(action -> applyAction(tableName, action));
  }

  private static boolean isDrop(TableAction action) {
    return switch (action) {
      case DropColumn _, DropConstraint _, DropIdentity _, SchemaStatement.DropExpression _ -> true;
      case SetDefault set -> set.expression() == null;
      case SetNotNull set -> !set.isNotNull();
      default -> false;
    };
  }

  /**
   * Orders the actions that follow the new columns. A foreign key can refer to a new unique key.
   */
  private static int getPhase(TableAction action) {
    return switch (action) {
      case AddCheck _, AddForeignKey _, SchemaStatement.AddUnvalidated _ -> 1;
      case SchemaStatement.ValidateConstraint _, SchemaStatement.SetReplicaIdentity _ -> 2;
      default -> 0;
    };
  }

  private void applyAction(ObjectName tableName, TableAction action) {
    TableDefinition table = catalog.getTable(tableName);
    switch (action) {
      case DropColumn drop -> columns.dropColumn(table, drop);
      case SetDefault set -> columns.setDefault(table, set);
      case SetNotNull set -> columns.setNotNull(table, set);

      case AddIdentity add -> columns.addIdentity(table, add);
      case DropIdentity drop -> columns.dropIdentity(table, drop);
      case SchemaStatement.DropExpression drop -> columns.dropExpression(table, drop);
      case RenameColumn rename -> new Renaming(editor).renameColumn(table, rename);
      case RenameConstraint rename -> new Renaming(editor).renameConstraint(table, rename);
      case AddUnique add -> constraints.addUnique(table, add);
      case AddCheck _, AddForeignKey _ ->
          constraints.validateConstraint(tableName, constraints.declareConstraint(table, action));
      case SchemaStatement.AddUnvalidated add ->
          constraints.declareConstraint(table, add.constraint());
      case SchemaStatement.ValidateConstraint validate ->
          constraints.validateConstraint(tableName, validate.name());
      case DropConstraint drop -> constraints.dropConstraint(table, drop);
      case SchemaStatement.SetReplicaIdentity set ->
          new PublicationChanges(editor).setReplicaIdentity(table, set);
      case SchemaStatement.SetReadOnly set ->
          catalog.putEntry(
              table.withReplication(table.replication().withReadOnly(set.isReadOnly())));
      case AddColumn _, CopyColumns _, SetType _ ->
          throw new IllegalArgumentException("action=" + action + " cannot be applied on its own");
    }
  }

  void truncateTables(Truncate truncate) {
    List<ObjectName> names =
        new ArrayList<>(
            truncate.tableNames().stream()
                .map(name -> editor.getNames().getTable(name).fullName())
                .distinct()
                .toList());
    List<TableDefinition> tables = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      TableDefinition table = catalog.getTable(names.get(i));
      tables.add(table);
      editor.getChecker().require(Requirement.of(Securable.of(table), Privilege.TRUNCATE));
      editor.requireNoPendingChecksOfWrites(table.fullName());
      for (ObjectName referencingName : table.referencingTableNames()) {
        if (!names.contains(referencingName)) {
          if (!truncate.isCascade()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint")
                .withDetail(
                    "Table \"" + referencingName + "\" references \"" + table.name() + "\".");
          }
          names.add(referencingName);
        }
      }
      TableReplication.requireWritable(table);
      truncateTable(table);
      if (truncate.shouldRestartIdentity()) {
        table
            .columns()
            .forEach(
                column ->
                    column
                        .ownedSequenceNames()
                        .forEach(new SequenceChanges(editor)::restartSequence));
      }
    }
    new PublicationChanges(editor).logTruncation(tables, truncate);
  }

  /** The caller logs the truncation. */
  void truncateTable(TableDefinition table) {
    // New relation IDs make every concurrent user of the table conflict on its definition.
    editor.deleteAllRows(table);
    editor.assignNewRelationIds(table);
  }

  void dropTables(List<ObjectName> names, boolean isCascade) {
    List<ObjectName> sequenceNames = new ArrayList<>();
    names.forEach(editor::requireNoPendingChecksOfWrites);
    names.forEach(name -> new ViewChanges(editor).dropReaders(name, "table " + name, isCascade));
    names.forEach(name -> constraints.dropForeignKeys(name, _ -> true));
    for (ObjectName name : names) {
      TableDefinition table = catalog.getTable(name);
      constraints.dropReferences(table, (_, _) -> true, isCascade, "table " + name);
      editor.deleteAllRows(table);
      for (IndexDefinition index : table.indexes()) {
        if (index.kind() != IndexDefinition.Kind.ROW_ID) {
          catalog.deleteEntry(table.getIndexName(index));
        }
      }
      table.columns().forEach(column -> column.ownedSequenceNames().forEach(sequenceNames::add));
      editor.deleteObject(name);
    }
    sequenceNames.forEach(name -> new SequenceChanges(editor).dropSequence(name, isCascade));
  }
}
