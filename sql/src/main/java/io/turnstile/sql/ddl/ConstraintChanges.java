package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexDefinition.Kind;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableDefinition.ForeignKey;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddCheck;
import io.turnstile.sql.parser.SchemaStatement.AddForeignKey;
import io.turnstile.sql.parser.SchemaStatement.AddUnique;
import io.turnstile.sql.parser.SchemaStatement.DropConstraint;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, validates and drops constraints within one transaction. */
final class ConstraintChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;

  ConstraintChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  /** Returns {@code table} with a hidden key in place of its primary key. */
  TableDefinition addRowId(TableDefinition table) {
    var index =
        new IndexDefinition(
            editor.allocateId(),
            "",
            Kind.ROW_ID,
            List.of(table.columns().size()),
            Optional.empty(),
            true,
            List.of(),
            List.of(),
            Kind.ROW_ID.getDefaultLayout(),
            Optional.empty());
    return TableBuilder.modify(
        table,
        builder -> {
          builder.columns().add(ColumnDefinition.createRowId());
          builder.indexes().removeIf(IndexDefinition::isPrimary);
          builder.indexes().addFirst(index);
        });
  }

  /** Returns {@code table} with a primary key in place of its hidden key. */
  TableDefinition setPrimaryKey(TableDefinition table, AddUnique add) {
    return TableBuilder.modify(table, builder -> builder.setPrimaryKey(defineKey(table, add)));
  }

  private IndexDefinition defineKey(TableDefinition table, AddUnique add) {
    List<Integer> columnIndexes = table.getColumnIndexes(add.columnNames());
    String name =
        resolveName(
            table,
            add.name(),
            add.isPrimary() ? List.of() : add.listAllColumnNames(),
            add.isPrimary() ? "pkey" : "key");
    return new IndexChanges(editor)
        .defineIndex(
            table,
            name,
            add.isPrimary() ? Kind.PRIMARY_KEY : Kind.UNIQUE_CONSTRAINT,
            columnIndexes,
            add.includedColumnNames(),
            Optional.empty(),
            List.of())
        .withEqualNulls(add.hasEqualNulls());
  }

  /** Adds the write-only index of a unique constraint, or returns an equal unfinished one. */
  IndexDefinition declareUnique(TableDefinition table, AddUnique add) {
    if (add.name() != null) {
      Optional<IndexDefinition> unfinished =
          table
              .findIndex(add.name())
              .filter(index -> !index.isPublished() && index.kind() == Kind.UNIQUE_CONSTRAINT)
              .filter(index -> isEqualKey(table, index, add));
      if (unfinished.isPresent()) {
        return unfinished.get();
      }
      new IndexChanges(editor).dropUnfinishedIndex(table, add.name());
    }
    IndexDefinition index = defineKey(catalog.getTable(table.fullName()), add);
    editor.modifyTable(table.fullName(), builder -> builder.addSecondaryIndex(index));
    return index;
  }

  /** Returns whether {@code add} can continue the build of {@code index}. */
  static boolean isEqualKey(TableDefinition table, IndexDefinition index, AddUnique add) {
    return index.layout().isCurrent()
        && index.hasEqualNulls() == add.hasEqualNulls()
        && table.getColumnNames(index.columnIndexes()).equals(add.columnNames())
        && table.getColumnNames(index.includedColumnIndexes()).equals(add.includedColumnNames());
  }

  void addUnique(TableDefinition table, AddUnique add) {
    if (!add.isPrimary()) {
      new IndexChanges(editor).buildIndex(table.fullName(), declareUnique(table, add));
    } else if (table.getPrimaryIndex().kind() == Kind.ROW_ID) {
      editor.rewriteTable(table, setPrimaryKey(table, add));
    } else {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + table.name() + "\" are not allowed");
    }
  }

  /** Adds a check or a foreign key that is not validated, and returns its name. */
  String declareConstraint(TableDefinition table, SchemaStatement.TableAction action) {
    return declareConstraint(table, action, editor.allocateId());
  }

  /** Like {@link #declareConstraint}, for an online change that can still fail. */
  String declareProvisionalConstraint(TableDefinition table, SchemaStatement.TableAction action) {
    return declareConstraint(table, action, -editor.allocateId());
  }

  private String declareConstraint(
      TableDefinition table, SchemaStatement.TableAction action, long id) {
    String name =
        action instanceof AddCheck add
            ? addCheck(table, add)
            : addForeignKey(table, (AddForeignKey) action);
    editor.modifyTable(
        table.fullName(),
        builder ->
            builder
                .unvalidatedConstraints()
                .add(new TableDefinition.UnvalidatedConstraint(name, id)));
    return name;
  }

  void validateConstraint(ObjectName tableName, String name) {
    TableDefinition table = catalog.getTable(tableName);
    requireConstraint(table, name);
    if (table.findIndex(name).filter(IndexDefinition::isConstraint).isPresent()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "constraint \"%s\" of relation \"%s\" is not a foreign key or check constraint"
              .formatted(name, tableName));
    }
    if (!table.isValidated(name)) {
      editor.visitRows(
          markValidated(tableName, name).retainConstraints(name::equals),
          ConstraintChanges::validateRow);
    }
  }

  TableDefinition markValidated(ObjectName tableName, String name) {
    return editor.modifyTable(
        tableName,
        builder ->
            builder
                .unvalidatedConstraints()
                .removeIf(constraint -> constraint.name().equals(name)));
  }

  static void validateRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row) {
    writer.checkRow(frame, row);
    writer.getForeignKeys().checkReferences(frame, key, row);
  }

  private String addCheck(TableDefinition table, AddCheck add) {
    String text = editor.getResolver().resolveCheck(table, editor.resolveNames(add.expression()));
    List<String> columnNames = StoredText.ofExpression(text).listColumnNames();
    String name =
        resolveName(table, add.name(), columnNames.size() == 1 ? columnNames : List.of(), "check");
    editor.modifyTable(
        table.fullName(), builder -> builder.checks().add(new TableDefinition.Check(name, text)));
    return name;
  }

  private String addForeignKey(TableDefinition table, AddForeignKey add) {
    TableDefinition referencedTable = editor.getNames().getTable(add.referencedTableName());
    List<Integer> columnIndexes = table.getColumnIndexes(add.columnNames());
    if (!Collections.disjoint(columnIndexes, table.getGeneratedColumnIndexes())
        && (add.onDelete() == SchemaStatement.ReferentialAction.SET_NULL
            || add.onUpdate() == SchemaStatement.ReferentialAction.SET_NULL
            || add.onUpdate() == SchemaStatement.ReferentialAction.CASCADE)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "a foreign key on a generated column cannot have an action that changes it");
    }
    List<Integer> referencedIndexes = resolveReferencedColumns(referencedTable, add);
    editor
        .getChecker()
        .require(
            Requirement.ofColumns(
                Securable.of(referencedTable), Privilege.REFERENCES, referencedIndexes));
    String name = resolveName(table, add.name(), add.columnNames(), "fkey");

    var foreignKey =
        new ForeignKey(
            name,
            columnIndexes,
            referencedTable.fullName(),
            referencedIndexes,
            add.onDelete(),
            add.onUpdate(),
            add.deferral());
    requireCompatibleTypes(table, foreignKey);
    editor.resetConstraintMode(table.fullName(), name);
    editor.modifyTable(
        referencedTable.fullName(),
        builder -> builder.referencingTableNames().add(table.fullName()));
    Optional<Boolean> usesPrimaryKey =
        add.referencedColumnNames().isEmpty()
            ? Optional.of(true)
            : isPrimaryKeyOldest(referencedTable, referencedIndexes);
    editor.modifyTable(
        table.fullName(),
        builder -> {
          builder.foreignKeys().add(foreignKey);
          usesPrimaryKey.ifPresent(
              isUsed -> builder.keyUses().add(new TableDefinition.KeyUse(name, true, isUsed)));
        });
    return name;
  }

  /** Returns nothing if two keys on {@code columnIndexes} are from before catalog version 4. */
  private static Optional<Boolean> isPrimaryKeyOldest(
      TableDefinition table, List<Integer> columnIndexes) {
    boolean isPrimary = table.findUniqueIndex(columnIndexes).orElseThrow().isPrimary();
    Optional<IndexDefinition> secondary = table.findSecondaryUniqueIndex(columnIndexes);
    return isPrimary && secondary.isPresent()
        ? table.findPrimaryKeyUse(secondary.get().name(), false)
        : Optional.of(isPrimary);
  }

  /** Checks the rows of the tables that refer to columns whose values were converted. */
  void recheckReferencesTo(TableDefinition table, Set<Integer> columnIndexes) {
    for (ObjectName name : table.referencingTableNames()) {
      TableDefinition other = catalog.getTable(name);
      recheckConstraints(
          name,
          listReferences(other, table)
              .filter(key -> !Collections.disjoint(key.referencedColumnIndexes(), columnIndexes))
              .map(ForeignKey::name)
              .collect(Collectors.toSet()));
    }
  }

  /**
   * Follows a change that can make rows violate the constraints {@code names}. Checks the validated
   * ones, and ends the online validation of the others, whose earlier batches no longer count.
   */
  void recheckConstraints(ObjectName tableName, Set<String> names) {
    TableDefinition table = catalog.getTable(tableName);
    if (names.stream().anyMatch(table::isValidated)) {
      editor.visitRows(table.retainConstraints(names::contains), ConstraintChanges::validateRow);
    }
    for (TableDefinition.UnvalidatedConstraint constraint : table.unvalidatedConstraints()) {
      String name = constraint.name();
      if (!names.contains(name)) {
        continue;
      }
      if (constraint.isProvisional()) {
        editor.sendNotice(
            "the unfinished constraint \"%s\" of table \"%s\" is dropped"
                .formatted(name, tableName));
        dropConstraint(catalog.getTable(tableName), new DropConstraint(name, false, false));
      } else {
        endValidation(tableName, constraint);
      }
    }
  }

  /** Precedes the first batch of an online validation, if the constraint {@code name} needs one. */
  TableDefinition startValidation(TableDefinition table, String name) {
    return table
        .findUnvalidated(name)
        .filter(constraint -> !constraint.isValidating())
        .filter(_ -> table.findForeignKey(name).isPresent() || table.replication().isReadOnly())
        .map(
            constraint ->
                replaceUnvalidated(table.fullName(), constraint, constraint.toValidating()))
        .orElse(table);
  }

  /** Gives {@code constraint} a new ID, which ends every running validation of it. */
  void endValidation(ObjectName tableName, TableDefinition.UnvalidatedConstraint constraint) {
    replaceUnvalidated(
        tableName,
        constraint,
        new TableDefinition.UnvalidatedConstraint(constraint.name(), editor.allocateId()));
  }

  private TableDefinition replaceUnvalidated(
      ObjectName tableName,
      TableDefinition.UnvalidatedConstraint oldConstraint,
      TableDefinition.UnvalidatedConstraint newConstraint) {
    return editor.modifyTable(
        tableName,
        builder ->
            Collections.replaceAll(builder.unvalidatedConstraints(), oldConstraint, newConstraint));
  }

  void requireCompatibleForeignKeys(TableDefinition table) {
    table.foreignKeys().forEach(foreignKey -> requireCompatibleTypes(table, foreignKey));
    for (ObjectName name : table.referencingTableNames()) {
      TableDefinition other = catalog.getTable(name);
      listReferences(other, table).forEach(foreignKey -> requireCompatibleTypes(other, foreignKey));
    }
  }

  private static Stream<ForeignKey> listReferences(
      TableDefinition referencing, TableDefinition referenced) {
    return referencing.foreignKeys().stream()
        .filter(foreignKey -> foreignKey.referencedTableName().equals(referenced.fullName()));
  }

  private void requireCompatibleTypes(TableDefinition table, ForeignKey foreignKey) {
    TableDefinition referencedTable = catalog.getTable(foreignKey.referencedTableName());
    for (int i = 0; i < foreignKey.columnIndexes().size(); i++) {
      SqlType type = table.columns().get(foreignKey.columnIndexes().get(i)).getType();
      SqlType referencedType =
          referencedTable.columns().get(foreignKey.referencedColumnIndexes().get(i)).getType();
      if (!KeyCodec.isCompatible(type, referencedType)) {
        throw new SqlException(
            Casts.isImplicit(type, referencedType) || Casts.isImplicit(referencedType, type)
                ? SqlState.FEATURE_NOT_SUPPORTED
                : SqlState.DATATYPE_MISMATCH,
            "foreign key constraint \"%s\" cannot be implemented between types %s and %s"
                .formatted(foreignKey.name(), type, referencedType));
      }
    }
  }

  private static List<Integer> resolveReferencedColumns(TableDefinition table, AddForeignKey add) {
    boolean isImplicit = add.referencedColumnNames().isEmpty();
    if (isImplicit && table.getPrimaryIndex().kind() == Kind.ROW_ID) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "there is no primary key for referenced table \"" + table.name() + "\"");
    }
    List<Integer> columnIndexes =
        isImplicit
            ? table.getPrimaryIndex().columnIndexes()
            : table.getColumnIndexes(add.referencedColumnNames());
    if (table.findUniqueIndex(columnIndexes).isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "there is no unique constraint matching given keys for referenced table \""
              + table.name()
              + "\"");
    }
    if (columnIndexes.size() != add.columnNames().size()) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "number of referencing and referenced columns for foreign key disagree");
    }
    return columnIndexes;
  }

  private String resolveName(
      TableDefinition table, @Nullable String name, List<String> columnNames, String suffix) {
    if (name == null) {
      return editor.chooseName(table, columnNames, suffix);
    }
    requireFreeName(table, name);
    return name;
  }

  static void requireFreeName(TableDefinition table, String name) {
    if (table.hasConstraint(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"" + name + "\" for relation \"" + table.name() + "\" already exists");
    }
  }

  static void requireConstraint(TableDefinition table, String name) {
    if (!table.hasConstraint(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"" + name + "\" for table \"" + table.name() + "\" does not exist");
    }
  }

  void dropConstraint(TableDefinition table, DropConstraint drop) {
    String name = drop.name();
    if (table.findPendingPrimaryKey().filter(key -> key.name().equals(name)).isPresent()) {
      catalog.putEntry(table.withPendingIndexes(List.of()));
      return;
    }
    if (!table.hasConstraint(name)) {
      editor.failUnless(
          drop.isIfExists(),
          SqlState.UNDEFINED_OBJECT,
          "constraint \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
      return;
    }
    table
        .findForeignKey(name)
        .map(ForeignKey::referencedTableName)
        .ifPresent(editor::requireNoPendingChecksOfWrites);
    editor.modifyTable(
        table.fullName(), builder -> builder.checks().removeIf(check -> check.name().equals(name)));
    dropForeignKeys(table.fullName(), foreignKey -> foreignKey.name().equals(name));
    table.indexes().stream()
        .filter(index -> index.isConstraint() && index.name().equals(name))
        .forEach(
            index -> new IndexChanges(editor).dropIndex(table.fullName(), index, drop.isCascade()));
  }

  /** Drops the selected foreign keys of the table {@code tableName}. */
  void dropForeignKeys(ObjectName tableName, Predicate<ForeignKey> isDropped) {
    List<ForeignKey> droppedKeys =
        catalog.getTable(tableName).foreignKeys().stream().filter(isDropped).toList();
    for (ForeignKey dropped : droppedKeys) {
      editor.removePendingChecks(tableName, dropped);
      TableDefinition table =
          editor.modifyTable(tableName, builder -> builder.foreignKeys().remove(dropped));
      if (table.foreignKeys().stream()
          .noneMatch(other -> other.referencedTableName().equals(dropped.referencedTableName()))) {
        editor.modifyTable(
            dropped.referencedTableName(),
            builder -> builder.referencingTableNames().remove(tableName));
      }
    }
  }

  /** Drops the selected foreign keys to {@code table}, which requires {@code isCascade}. */
  void dropReferences(
      TableDefinition table,
      BiPredicate<TableDefinition, ForeignKey> isAffected,
      boolean isCascade,
      String droppedObject) {
    for (ObjectName referencingName : table.referencingTableNames()) {
      TableDefinition referencingTable = catalog.getTable(referencingName);
      for (ForeignKey foreignKey : referencingTable.foreignKeys()) {
        if (foreignKey.referencedTableName().equals(table.fullName())
            && isAffected.test(referencingTable, foreignKey)) {
          editor.requireCascade(
              isCascade,
              droppedObject,
              "constraint " + foreignKey.name() + " on table " + referencingName);
          dropForeignKeys(referencingName, foreignKey::equals);
        }
      }
    }
  }
}
