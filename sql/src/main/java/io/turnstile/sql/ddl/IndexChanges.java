package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexDefinition.Kind;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Declares, builds and drops indexes within one transaction. */
final class IndexChanges {
  private static final int MAX_COLUMN_COUNT = 32;

  private final SchemaEditor editor;
  private final Catalog catalog;

  IndexChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  /** Reserves the name of an index, and returns it; a secondary index is not yet published. */
  IndexDefinition defineIndex(
      TableDefinition table,
      String name,
      Kind kind,
      List<Integer> columnIndexes,
      List<String> includedColumnNames,
      Optional<String> predicate,
      List<IndexDefinition.ColumnOptions> columnOptions) {
    if (columnIndexes.size() + includedColumnNames.size() > MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than " + MAX_COLUMN_COUNT + " columns in an index");
    }
    columnIndexes.forEach(
        columnIndex -> requireIndexable(table.columns().get(columnIndex).getType()));
    List<Integer> includedColumnIndexes =
        includedColumnNames.stream().map(table::getColumnIndex).toList();
    if (name.equals(table.name())) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    editor.authorizeCreation(table.fullName());
    reserveName(table, name);
    return new IndexDefinition(
        editor.allocateId(),
        name,
        kind,
        columnIndexes,
        predicate,
        kind == Kind.PRIMARY_KEY,
        columnOptions,
        includedColumnIndexes,
        kind.getDefaultLayout(),
        Optional.empty());
  }

  void reserveName(TableDefinition table, String indexName) {
    ObjectName name = table.fullName().withName(indexName);
    editor.checkNameIsFree(name, false);
    catalog.putEntry(new CatalogEntry.IndexName(name, table.fullName()));
  }

  static void requireIndexable(SqlType type) {
    if (!KeyCodec.isIndexable(type)) {
      throw SqlException.createUnsupported("an index on type " + type);
    }
  }

  /** Validates the predicate of an index, and returns the text to store. */
  private String definePredicate(TableDefinition table, String writtenText) {
    String text = editor.getResolver().resolvePredicate(table, writtenText);
    new TablePlanner(catalog).requireImmutablePredicate(table, text);
    return text;
  }

  /** Returns the hidden column for an expression of an index. */
  private ColumnDefinition defineExpression(TableDefinition table, String writtenText) {
    String text = editor.getResolver().resolveIndexExpression(table, writtenText);
    var planner = new TablePlanner(catalog);
    Expression expression = planner.bindIndexExpression(table, text);

    requireIndexable(expression.type());
    return ColumnDefinition.create(
            "",
            ColumnType.of(expression.type(), expression.typeModifier()),
            ColumnDefinition.Kind.INDEX_EXPRESSION)
        .withExpression(Optional.of(text));
  }

  /**
   * Returns {@code table} with its index expressions and predicates validated for its present
   * columns.
   */
  TableDefinition redefineExpressions(TableDefinition table) {
    return TableBuilder.modify(
        table,
        builder -> {
          builder
              .columns()
              .replaceAll(
                  column ->
                      column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION
                          ? defineExpression(table, column.expression().orElseThrow())
                          : column);
          builder
              .indexes()
              .replaceAll(
                  index ->
                      index.withPredicate(
                          index.predicate().map(text -> definePredicate(table, text))));
        });
  }

  /** Returns the index of the column that {@code key} names, or of one added for its expression. */
  private int resolveKey(ObjectName tableName, SchemaStatement.IndexKey key) {
    TableDefinition table = catalog.getTable(tableName);
    if (Parser.parseExpression(key.text()) instanceof ExpressionSyntax.ColumnReference column) {
      return table.getColumnIndex(column.columnName());
    }
    ColumnDefinition hiddenColumn = defineExpression(table, editor.resolveNames(key.text()));
    // The position of a dropped expression is free. Its type is how old values there are skipped.
    int freeIndex = table.columns().indexOf(hiddenColumn.toDropped());
    if (freeIndex >= 0) {
      editor.modifyTable(tableName, builder -> builder.columns().set(freeIndex, hiddenColumn));
      return freeIndex;
    }
    editor.modifyTable(tableName, builder -> builder.columns().add(hiddenColumn));
    return table.columns().size();
  }

  /** Creates an index and writes its entries, in the statement's own transaction. */
  void createIndex(SchemaStatement.CreateIndex create) {
    if (create.isConcurrent()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
    }
    TableDefinition table = editor.getNames().getTable(create.tableName());
    IndexDefinition index = declareIndex(table, create);
    if (index != null) {
      buildIndex(table.fullName(), index);
    }
  }

  /**
   * Adds a write-only index to its table. An unpublished index of the same name and table is
   * returned if it is equal, because its build may be running, and is otherwise replaced.
   *
   * @return null if {@code IF NOT EXISTS} skipped the index
   */
  @Nullable IndexDefinition declareIndex(
      TableDefinition table, SchemaStatement.CreateIndex create) {

    Optional<String> predicate =
        Optional.ofNullable(create.predicate())
            .map(editor::resolveNames)
            .map(text -> definePredicate(table, text));
    String name =
        create.name() != null
            ? create.name()
            : editor.chooseName(
                table,
                Stream.concat(
                        create.keys().stream()
                            .map(key -> StoredText.deriveIndexColumnName(key.text())),
                        create.includedColumnNames().stream())
                    .toList(),
                "idx");
    Kind kind = create.isUnique() ? Kind.UNIQUE_INDEX : Kind.INDEX;
    List<IndexDefinition.ColumnOptions> columnOptions =
        create.keys().stream()
            .map(
                key ->
                    new IndexDefinition.ColumnOptions(
                        Optional.ofNullable(key.operatorClass()),
                        key.isDescending(),
                        key.isNullsFirst()))
            .toList();
    IndexDefinition existing = table.findIndex(name).orElse(null);
    if (existing != null
        && !existing.isPublished()
        && existing.layout().isCurrent()
        && table
            .getColumnNames(existing.includedColumnIndexes())
            .equals(create.includedColumnNames())
        && existing.kind() == kind
        && existing.hasEqualNulls() == create.hasEqualNulls()
        && existing.predicate().equals(predicate)
        && existing.columnOptions().equals(columnOptions)
        && hasKeys(table, existing, create.keys())) {
      return existing;
    }
    dropUnfinishedIndex(table, name);
    if (!editor.checkNameIsFree(table.fullName().withName(name), create.isIfNotExists())) {
      return null;
    }
    List<Integer> columnIndexes =
        create.keys().stream().map(key -> resolveKey(table.fullName(), key)).toList();
    IndexDefinition index =
        defineIndex(
                catalog.getTable(table.fullName()),
                name,
                kind,
                columnIndexes,
                create.includedColumnNames(),
                predicate,
                columnOptions)
            .withEqualNulls(create.hasEqualNulls());
    editor.modifyTable(table.fullName(), builder -> builder.addSecondaryIndex(index));
    return index;
  }

  private boolean hasKeys(
      TableDefinition table, IndexDefinition index, List<SchemaStatement.IndexKey> keys) {
    List<Integer> columnIndexes = index.columnIndexes();
    return keys.size() == columnIndexes.size()
        && IntStream.range(0, keys.size())
            .allMatch(i -> isKeyColumn(table, columnIndexes.get(i), keys.get(i)));
  }

  private boolean isKeyColumn(
      TableDefinition table, int columnIndex, SchemaStatement.IndexKey key) {
    if (Parser.parseExpression(key.text()) instanceof ExpressionSyntax.ColumnReference reference) {
      return table.getColumnIndex(reference.columnName()) == columnIndex;
    }
    ColumnDefinition column = table.columns().get(columnIndex);
    return column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION
        && column
            .expression()
            .equals(defineExpression(table, editor.resolveNames(key.text())).expression());
  }

  /** Writes all entries of a declared index, and publishes it. */
  void buildIndex(ObjectName tableName, IndexDefinition index) {
    TableDefinition table = catalog.getTable(tableName);
    int position = table.indexes().indexOf(index);
    editor.visitRows(
        table,
        (writer, frame, _, row) -> writer.getIndexes().get(position).backfillRow(frame, row));
    if (index.build().isPresent()) {
      catalog.deleteReplacedEntries(index);
      BuildProgress.delete(editor.getTransaction(), index.relationId());
    }
    editor.modifyTable(
        tableName, builder -> Collections.replaceAll(builder.indexes(), index, index.toBuilt()));
  }

  /** Computes the entries of a secondary index again. An unfinished one is dropped instead. */
  void rebuildIndex(ObjectName tableName, IndexDefinition index) {
    if (!index.isPublished()) {
      dropIndex(tableName, index, false);
      return;
    }
    IndexDefinition rebuilt = index.withRelationId(editor.allocateId()).toUnpublished();
    editor.modifyTable(
        tableName, builder -> Collections.replaceAll(builder.indexes(), index, rebuilt));
    buildIndex(tableName, rebuilt);
    catalog.deleteIndexEntries(index);
  }

  void dropStandaloneIndex(CatalogEntry.IndexName entry, boolean isCascade) {
    IndexDefinition index =
        catalog.getTable(entry.tableName()).findIndex(entry.name()).orElseThrow();
    if (index.isConstraint()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index %s because constraint %s on table %s requires it"
              .formatted(index.name(), index.name(), entry.tableName()));
    }
    dropIndex(entry.tableName(), index, isCascade);
  }

  /** Drops an index. Dropping the primary key rewrites the table under a hidden key. */
  void dropIndex(ObjectName tableName, IndexDefinition index, boolean isCascade) {
    if (index.isPrimary()) {
      new ViewChanges(editor)
          .dropReaders(tableName.withName(index.name()), "constraint " + index.name(), isCascade);
    }
    var constraints = new ConstraintChanges(editor);
    TableDefinition oldTable = catalog.getTable(tableName);
    constraints.dropReferences(
        oldTable,
        (referencingTable, foreignKey) ->
            isIndexUsed(oldTable, index, referencingTable, foreignKey),
        isCascade,
        "index " + index.name());
    catalog.deleteEntry(tableName.withName(index.name()));
    if (index.isPrimary()) {
      TableDefinition table = catalog.getTable(tableName);
      editor.rewriteTable(table, constraints.addRowId(table));
    } else {
      catalog.deleteIndexEntries(index);
      editor.modifyTable(tableName, builder -> builder.removeIndex(index));
    }
  }

  private static boolean isIndexUsed(
      TableDefinition table,
      IndexDefinition index,
      TableDefinition referencingTable,
      TableDefinition.ForeignKey foreignKey) {
    Optional<IndexDefinition> first = table.findUniqueIndex(foreignKey.referencedColumnIndexes());
    Optional<IndexDefinition> secondary =
        table.findSecondaryUniqueIndex(foreignKey.referencedColumnIndexes());
    if (secondary.isEmpty() || secondary.equals(first)) {
      return first.equals(Optional.of(index));
    }
    // A foreign key from before catalog version 4 can use either, and stays while one remains.
    return referencingTable
        .findPrimaryKeyUse(foreignKey.name(), true)
        .flatMap(usesPrimaryKey -> usesPrimaryKey ? first : secondary)
        .equals(Optional.of(index));
  }

  /** Drops the unfinished indexes of a table, whose builds would not find them after a rename. */
  void dropUnfinishedIndexes(ObjectName tableName) {
    catalog.getTable(tableName).indexes().stream()
        .filter(index -> !index.isPublished())
        .forEach(index -> dropIndex(tableName, index, false));
  }

  /** Drops the index {@code name}, if a failed build left it. */
  void dropUnfinishedIndex(TableDefinition table, String name) {
    table
        .findIndex(name)
        .filter(index -> !index.isPublished())
        .ifPresent(index -> dropIndex(table.fullName(), index, false));
  }
}
