package io.turnstile.sql.catalog;

import io.turnstile.sql.parser.SchemaStatement.Deferral;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Optional;

/** The catalog entries of format version 1. Declaration order is the format. */
public sealed interface Version1Entry
    permits Version1Entry.Table, Version1Entry.Sequence, Version1Entry.IndexName {
  CatalogEntry upgrade();

  /** A table, whose ID becomes that of its present primary index. */
  record Table(
      ObjectName name,
      List<Column> columns,
      List<Index> indexes,
      List<TableDefinition.Check> checks,
      List<ForeignKey> foreignKeys,
      List<ObjectName> referencingTableNames)
      implements Version1Entry {
    @Override
    public TableDefinition upgrade() {
      return new TableDefinition(
          name,
          indexes.getFirst().relationId,
          columns.stream().map(Column::upgrade).toList(),
          indexes.stream().map(Index::upgrade).toList(),
          checks,
          foreignKeys.stream().map(ForeignKey::upgrade).toList(),
          referencingTableNames,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          TableReplication.DEFAULT);
    }
  }

  /** A sequence. An explicit {@code CACHE 1} meant what {@code ORDER} means now. */
  record Sequence(
      ObjectName name,
      long sequenceId,
      long counterId,
      long firstValue,
      long skippedCount,
      long startValue,
      long increment,
      long minValue,
      long maxValue,
      long cacheSize,
      Optional<ObjectName> ownerTableName)
      implements Version1Entry {
    @Override
    public SequenceDefinition upgrade() {
      // The type was not stored, but it chose the default limit.
      long limit = increment > 0 ? maxValue : ~minValue;
      SqlType type =
          limit == Short.MAX_VALUE && minValue == (short) minValue && maxValue == (short) maxValue
              ? SqlType.INT2
              : limit == Integer.MAX_VALUE
                      && minValue == (int) minValue
                      && maxValue == (int) maxValue
                  ? SqlType.INT4
                  : SqlType.INT8;
      return new SequenceDefinition(
          name,
          sequenceId,
          new SequenceDefinition.Origin(counterId, firstValue, skippedCount == 1),
          new SequenceDefinition.Parameters(
              type.getOid(),
              startValue,
              increment,
              minValue,
              maxValue,
              Math.max(1, cacheSize),
              cacheSize == 1),
          ownerTableName,
          List.of());
    }
  }

  /** The name of an index. */
  record IndexName(ObjectName name, ObjectName tableName) implements Version1Entry {
    @Override
    public CatalogEntry upgrade() {
      return new CatalogEntry.IndexName(name, tableName);
    }
  }

  /** A column. */
  record Column(
      String name,
      int typeOid,
      int typeModifier,
      boolean isNotNull,
      ColumnDefinition.Kind kind,
      Optional<String> defaultExpression,
      Optional<byte[]> missingValue,
      Optional<ObjectName> ownedSequenceName) {
    ColumnDefinition upgrade() {
      return new ColumnDefinition(
          name,
          new ColumnType(typeOid, typeModifier, Optional.empty(), Collation.DEFAULT),
          isNotNull,
          kind,
          defaultExpression,
          missingValue,
          ownedSequenceName.stream().toList());
    }
  }

  /** An index. */
  record Index(
      long relationId,
      String name,
      IndexDefinition.Kind kind,
      List<Integer> columnIndexes,
      Optional<String> predicate,
      boolean isPublished) {
    IndexDefinition upgrade() {
      return new Version4Table.Index(
              relationId, name, kind, columnIndexes, predicate, isPublished, List.of())
          .upgrade(false);
    }
  }

  /** A foreign key. */
  record ForeignKey(
      String name,
      List<Integer> columnIndexes,
      ObjectName referencedTableName,
      List<Integer> referencedColumnIndexes,
      ReferentialAction onDelete,
      ReferentialAction onUpdate) {
    TableDefinition.ForeignKey upgrade() {
      return new TableDefinition.ForeignKey(
          name,
          columnIndexes,
          referencedTableName,
          referencedColumnIndexes,
          onDelete,
          onUpdate,
          Deferral.NOT_DEFERRABLE);
    }
  }
}
