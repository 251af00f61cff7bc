package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.executor.SequenceScan;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_class}.
 *
 * @param owner the user's object, or the table of {@code index}; null for a system relation
 */
record RelationEntry(
    long oid,
    QualifiedName name,
    Kind kind,
    List<Attribute> attributes,
    @Nullable SchemaObject owner,
    @Nullable IndexDefinition index) {
  /** PostgreSQL's views of the catalogs have OIDs from here on. */
  private static final long FIRST_SYSTEM_VIEW_OID = 12_000;

  /** The values of {@code relkind}. */
  enum Kind {
    TABLE("r"),
    INDEX("i"),
    SEQUENCE("S"),
    VIEW("v");

    final String code;

    Kind(String code) {
      this.code = code;
    }
  }

  /** A row of {@code pg_attribute}, whose number is its index plus 1. */
  record Attribute(ColumnDefinition column, SqlType type) {
    static Attribute create(String name, SqlType type, int modifier, boolean isNotNull) {
      return new Attribute(
          ColumnDefinition.create(
                  name, ColumnType.of(type, modifier), ColumnDefinition.Kind.ORDINARY)
              .withNotNull(isNotNull),
          type);
    }
  }

  static RelationEntry ofTable(TableDefinition table) {
    return create(
        table,
        Kind.TABLE,
        table.columns().stream()
            .filter(RelationEntry::hasNumber)
            .map(column -> new Attribute(column, column.getType()))
            .toList());
  }

  static RelationEntry ofIndex(TableDefinition table, IndexDefinition index) {
    List<Attribute> attributes =
        index.listAllColumnIndexes().stream()
            .map(table.columns()::get)
            .map(
                column ->
                    Attribute.create(
                        column.isVisible()
                            ? column.name()
                            : StoredText.deriveIndexColumnName(column.expression().orElseThrow()),
                        column.getType(),
                        column.typeModifier(),
                        false))
            .toList();
    return new RelationEntry(
        index.getOid(),
        new QualifiedName(table.fullName().schemaName(), index.name()),
        Kind.INDEX,
        attributes,
        table,
        index);
  }

  static RelationEntry ofView(ViewDefinition view) {
    return create(
        view,
        Kind.VIEW,
        view.columns().stream()
            .map(
                column ->
                    Attribute.create(
                        column.name(), column.type().toSqlType(), column.type().modifier(), false))
            .toList());
  }

  static RelationEntry ofSequence(SequenceDefinition sequence) {
    return create(
        sequence,
        Kind.SEQUENCE,
        SequenceScan.COLUMNS.stream()
            .map(field -> Attribute.create(field.name(), field.type(), TypeModifiers.NONE, true))
            .toList());
  }

  static RelationEntry ofSystemRelation(SystemRelation relation) {
    List<SystemRelation.Column> columns =
        relation instanceof SystemRelation.Table table ? table.columns() : List.of();
    return new RelationEntry(
        relation.oid(),
        relation.name(),
        relation.oid() < FIRST_SYSTEM_VIEW_OID ? Kind.TABLE : Kind.VIEW,
        columns.stream()
            .map(
                column ->
                    Attribute.create(
                        column.name(), column.type(), TypeModifiers.NONE, !column.isNullable()))
            .toList(),
        null,
        null);
  }

  private static RelationEntry create(SchemaObject object, Kind kind, List<Attribute> attributes) {
    return new RelationEntry(
        object.getOid(),
        new QualifiedName(object.fullName().schemaName(), object.fullName().name()),
        kind,
        attributes,
        object,
        null);
  }

  private static boolean hasNumber(ColumnDefinition column) {
    return column.isVisible() || column.kind() == ColumnDefinition.Kind.DROPPED;
  }

  /** Returns the {@code attnum} of a column, or 0 for the expression of an index. */
  static int getAttributeNumber(TableDefinition table, int columnIndex) {
    List<ColumnDefinition> columns = table.columns();
    return hasNumber(columns.get(columnIndex))
        ? (int)
            columns.subList(0, columnIndex + 1).stream().filter(RelationEntry::hasNumber).count()
        : 0;
  }

  static List<Integer> getAttributeNumbers(TableDefinition table, List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(columnIndex -> getAttributeNumber(table, columnIndex))
        .toList();
  }

  /** Returns the {@code attnum} of the column {@code columnName}, or 0. */
  int findAttributeNumber(String columnName) {
    return attributes.stream()
            .map(attribute -> attribute.column.name())
            .toList()
            .indexOf(columnName)
        + 1;
  }

  /** Returns the {@code attnum} of a column of the table or view. */
  int toAttributeNumber(int columnIndex) {
    return index == null && owner instanceof TableDefinition table
        ? getAttributeNumber(table, columnIndex)
        : columnIndex + 1;
  }

  String getSchemaName() {
    return Objects.requireNonNull(name.schemaName());
  }
}
