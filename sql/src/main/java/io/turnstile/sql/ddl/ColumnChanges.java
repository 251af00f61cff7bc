package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ColumnDefinition.Kind;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.encoding.ValueCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AddColumn;
import io.turnstile.sql.parser.SchemaStatement.AddIdentity;
import io.turnstile.sql.parser.SchemaStatement.DropColumn;
import io.turnstile.sql.parser.SchemaStatement.DropIdentity;
import io.turnstile.sql.parser.SchemaStatement.Identity;
import io.turnstile.sql.parser.SchemaStatement.SequenceOptions;
import io.turnstile.sql.parser.SchemaStatement.SetDefault;
import io.turnstile.sql.parser.SchemaStatement.SetNotNull;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Optional;

/**
 * Adds, alters and drops columns. Only a volatile default or a generated column makes a change
 * rewrite the rows.
 */
final class ColumnChanges {
  private static final int MAX_COLUMN_COUNT = 1600;

  private final SchemaEditor editor;
  private final Catalog catalog;

  ColumnChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  static void requireColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
    }
  }

  /** As in PostgreSQL, dropped columns count toward the limit. Hidden ones do not. */
  private static int countDeclaredColumns(TableDefinition table) {
    return (int)
        table.columns().stream()
            .filter(column -> column.isVisible() || column.kind() == Kind.DROPPED)
            .count();
  }

  static void requireValidName(String name) {
    if (Identifiers.isSystemColumn(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + name + "\" conflicts with a system column name");
    }
  }

  /** Validates a column, and creates its sequence if it has one. */
  ColumnDefinition defineColumn(TableDefinition table, AddColumn add) {
    requireValidName(add.name());
    ColumnDefinition column =
        ColumnDefinition.create(
                add.name(),
                resolveColumnType(add.type()),
                add.isGenerated() ? Kind.GENERATED : Kind.ORDINARY)
            .withNotNull(add.isNotNull())
            .withExpression(Optional.ofNullable(add.defaultExpression()).map(editor::resolveNames));
    Identity identity = add.identity();
    if (identity != null) {
      column = addSequence(table, column, identity.options()).withKind(getKind(identity));
    } else if (add.type().isSerial()) {
      column = addSequence(table, column, SequenceOptions.DEFAULTS);
    }
    return editor.getResolver().resolveDefault(column);
  }

  /** Returns {@code table} with the expressions of its generated columns validated and resolved. */
  TableDefinition resolveGeneratedColumns(TableDefinition table) {
    TableDefinition result =
        TableBuilder.modify(
            table,
            builder ->
                builder
                    .columns()
                    .replaceAll(
                        column ->
                            column.isGenerated()
                                ? editor.getResolver().resolveGeneration(table, column)
                                : column));
    result
        .getGeneratedColumnIndexes()
        .forEach(columnIndex -> new TablePlanner(catalog).checkGeneration(result, columnIndex));
    return result;
  }

  /** Returns the generated columns that read the column {@code columnIndex}. */
  static List<ColumnDefinition> listGeneratedReaders(TableDefinition table, int columnIndex) {
    return table.columns().stream()
        .filter(
            column ->
                column.isGenerated()
                    && isColumnUsed(table, column.expression().orElseThrow(), columnIndex))
        .toList();
  }

  void dropExpression(TableDefinition table, SchemaStatement.DropExpression drop) {
    int columnIndex = table.getColumnIndex(drop.columnName());
    ColumnDefinition column = table.columns().get(columnIndex);
    if (!column.isGenerated()) {
      editor.failUnless(
          drop.isIfExists(),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "column \"%s\" of relation \"%s\" is not a stored generated column"
              .formatted(column.name(), table.name()));
      return;
    }
    makeColumnOrdinary(table, columnIndex);
  }

  private void makeColumnOrdinary(TableDefinition table, int columnIndex) {
    ColumnDefinition column = table.columns().get(columnIndex);
    editor.modifyTable(
        table.fullName(),
        builder ->
            builder
                .columns()
                .set(columnIndex, column.withKind(Kind.ORDINARY).withExpression(Optional.empty())));
  }

  ColumnType resolveColumnType(ExpressionSyntax.TypeName name) {
    SqlType type = editor.getNames().resolveType(name);
    SqlType.Kind kind = type.getScalarType().getKind();
    if (kind == SqlType.Kind.OBJECT_REFERENCE || kind == SqlType.Kind.VOID || type.isVector()) {
      throw SqlException.createUnsupported("a column of type " + type);
    }
    ColumnType columnType = ColumnType.of(type, name.modifier());
    return name.collation() == null ? columnType : columnType.withCollation(name.collation());
  }

  private static Kind getKind(Identity identity) {
    return identity.isAlways() ? Kind.IDENTITY_ALWAYS : Kind.IDENTITY_BY_DEFAULT;
  }

  private ColumnDefinition addSequence(
      TableDefinition table, ColumnDefinition column, SequenceOptions options) {
    if (options.type() != null || options.owner() != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "an identity column takes no AS or OWNED BY option");
    }
    QualifiedName writtenName = options.name();
    ObjectName name =
        writtenName != null && writtenName.schemaName() != null
            ? writtenName.toStoredName()
            : table
                .fullName()
                .withName(
                    writtenName != null
                        ? writtenName.name()
                        : editor.chooseName(table, List.of(column.name()), "seq"));
    SequenceChanges.requireSameSchema(name, table);
    editor.checkNameIsFree(name, false);
    editor.authorizeCreation(name);
    var owners = new OwnerChanges(editor);
    owners.addObject(
        new SequenceChanges(editor)
            .createSequence(name, options, column.getType(), Optional.of(table.fullName())),
        owners.getOwner(table));
    return column
        .withOwnedSequence(name)
        .withExpression(Optional.of(StoredText.formatNextValue(name)));
  }

  void addIdentity(TableDefinition table, AddIdentity add) {
    int columnIndex = table.getColumnIndex(add.columnName());
    ColumnDefinition column = table.columns().get(columnIndex);
    if (!column.isNotNull() || column.expression().isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "column \"%s\" of relation \"%s\" must be NOT NULL, without a default or an identity, to get an identity"
              .formatted(column.name(), table.name()));
    }
    ColumnDefinition changedColumn =
        addSequence(table, column, add.identity().options()).withKind(getKind(add.identity()));
    editor.modifyTable(
        table.fullName(), builder -> builder.columns().set(columnIndex, changedColumn));
  }

  void dropIdentity(TableDefinition table, DropIdentity drop) {
    int columnIndex = table.getColumnIndex(drop.columnName());
    ColumnDefinition column = table.columns().get(columnIndex);
    if (!column.isIdentity()) {
      editor.failUnless(
          drop.isIfExists(),
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "column \"%s\" of relation \"%s\" is not an identity column"
              .formatted(column.name(), table.name()));
      return;
    }
    makeColumnOrdinary(table, columnIndex);
    new SequenceChanges(editor)
        .dropSequence(column.findIdentitySequenceName().orElseThrow(), false);
  }

  /** Returns false if {@code IF NOT EXISTS} skipped the column. */
  boolean addColumn(TableDefinition table, AddColumn add) {
    if (table.findColumnIndex(add.name()) >= 0) {
      editor.failUnless(
          add.isIfNotExists(),
          SqlState.DUPLICATE_COLUMN,
          "column \"" + add.name() + "\" of relation \"" + table.name() + "\" already exists");
      return false;
    }
    requireColumnCount(countDeclaredColumns(table) + 1);
    ColumnDefinition column = defineColumn(table, add);
    var planner = new TablePlanner(catalog);
    Expression defaultValue = planner.bindDefault(column);
    if (defaultValue.isVolatile() || column.isGenerated()) {
      editor.rewriteTable(
          table,
          resolveGeneratedColumns(
              TableBuilder.modify(table, builder -> builder.columns().add(column))));
      return true;
    }
    try (Frame frame = editor.createFrame(planner)) {
      Optional<byte[]> missingValue =
          Optional.ofNullable(defaultValue.evaluate(frame)).map(ValueCodec::encodeValue);
      TableDefinition changedTable =
          editor.modifyTable(
              table.fullName(),
              builder -> builder.columns().add(column.withMissingValue(missingValue)));
      if (column.isNotNull() && missingValue.isEmpty()) {
        editor.visitRows(
            changedTable.retainConstraints(_ -> false),
            (writer, rowFrame, _, row) -> writer.checkRow(rowFrame, row));
      }
    }
    return true;
  }

  void dropColumn(TableDefinition table, DropColumn drop) {
    int columnIndex = table.findColumnIndex(drop.name());
    if (columnIndex < 0) {
      editor.failUnless(
          drop.isIfExists(),
          SqlState.UNDEFINED_COLUMN,
          "column \"" + drop.name() + "\" of relation \"" + table.name() + "\" does not exist");
      return;
    }
    List<ColumnDefinition> readers = listGeneratedReaders(table, columnIndex);
    if (!readers.isEmpty()) {
      String readerName = readers.getFirst().name();
      editor.requireCascade(
          drop.isCascade(),
          "column " + drop.name() + " of table " + table.name(),
          "column " + readerName + " of table " + table.name());
      dropColumn(table, new DropColumn(readerName, false, true));
      dropColumn(catalog.getTable(table.fullName()), drop);
      return;
    }
    new ViewChanges(editor).dropReadersOfColumn(table, columnIndex, drop.isCascade());
    Acl acl = Acl.read(editor.getTransaction(), Securable.of(table));
    if (acl.grants().stream().anyMatch(grant -> grant.columnIndex() == columnIndex)) {
      acl.removeGrants(grant -> grant.columnIndex() == columnIndex).write(editor.getTransaction());
      AccessControl.recordRevocation(editor.getTransaction());
    }
    var constraints = new ConstraintChanges(editor);
    constraints.dropForeignKeys(
        table.fullName(), foreignKey -> foreignKey.columnIndexes().contains(columnIndex));
    constraints.dropReferences(
        catalog.getTable(table.fullName()),
        (_, foreignKey) -> foreignKey.referencedColumnIndexes().contains(columnIndex),
        drop.isCascade(),
        "column " + drop.name() + " of table " + table.name());
    for (IndexDefinition index : table.indexes().reversed()) {
      if (isColumnUsed(table, index, columnIndex)) {
        new IndexChanges(editor).dropIndex(table.fullName(), index, drop.isCascade());
      }
    }
    ColumnDefinition column = table.columns().get(columnIndex);

    editor.modifyTable(
        table.fullName(),
        builder -> {
          builder.checks().removeIf(check -> isColumnUsed(table, check.expression(), columnIndex));
          builder.columns().set(columnIndex, column.toDropped());
        });
    column
        .ownedSequenceNames()
        .forEach(name -> new SequenceChanges(editor).dropSequence(name, drop.isCascade()));
  }

  static boolean isColumnUsed(TableDefinition table, IndexDefinition index, int columnIndex) {
    return index.listAllColumnIndexes().contains(columnIndex)
        || table.listExpressions(index).anyMatch(text -> isColumnUsed(table, text, columnIndex));
  }

  static boolean isColumnUsed(TableDefinition table, String expression, int columnIndex) {
    return StoredText.ofExpression(expression)
        .listColumnNames()
        .contains(table.columns().get(columnIndex).name());
  }

  void setDefault(TableDefinition table, SetDefault set) {
    int columnIndex = table.getColumnIndex(set.columnName());
    if (table.columns().get(columnIndex).isGenerated()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "column \"%s\" of relation \"%s\" is a generated column"
              .formatted(set.columnName(), table.name()));
    }
    ColumnDefinition column =
        editor
            .getResolver()
            .resolveDefault(
                requireNoIdentity(table, columnIndex)
                    .withExpression(
                        Optional.ofNullable(set.expression()).map(editor::resolveNames)));
    editor.modifyTable(table.fullName(), builder -> builder.columns().set(columnIndex, column));
  }

  void setNotNull(TableDefinition table, SetNotNull set) {
    int columnIndex = table.getColumnIndex(set.columnName());
    ColumnDefinition column =
        set.isNotNull() ? table.columns().get(columnIndex) : requireNoIdentity(table, columnIndex);
    if (!set.isNotNull() && table.getPrimaryIndex().columnIndexes().contains(columnIndex)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" is in a primary key");
    }
    if (!set.isNotNull()
        && TableReplication.findIdentityIndex(table)
            .filter(index -> index.columnIndexes().contains(columnIndex))
            .isPresent()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + column.name() + "\" is in index used as replica identity");
    }
    TableDefinition changedTable =
        editor.modifyTable(
            table.fullName(),
            builder -> builder.columns().set(columnIndex, column.withNotNull(set.isNotNull())));
    if (set.isNotNull() && canHaveNulls(table, column)) {
      editor.visitRows(
          changedTable.retainConstraints(_ -> false),
          (writer, frame, _, row) -> writer.checkRow(frame, row));
    }
  }

  /**
   * Returns false for {@code NOT NULL}, and with a validated {@code CHECK (column IS NOT NULL)}.
   */
  static boolean canHaveNulls(TableDefinition table, ColumnDefinition column) {
    var test =
        new ExpressionSyntax.NullTest(
            new ExpressionSyntax.ColumnReference(null, column.name()), true);
    return !column.isNotNull()
        && table.checks().stream()
            .noneMatch(
                check ->
                    table.isValidated(check.name())
                        && Parser.parseExpression(check.expression()).equals(test));
  }

  private static ColumnDefinition requireNoIdentity(TableDefinition table, int columnIndex) {
    ColumnDefinition column = table.columns().get(columnIndex);
    if (column.isIdentity()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "column \""
              + column.name()
              + "\" of relation \""
              + table.name()
              + "\" is an identity column");
    }
    return column;
  }
}
