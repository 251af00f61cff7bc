package io.turnstile.sql.replication;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A table as the log describes it beside its row changes. Declaration order is the format.
 *
 * @param relationId that of its rows in the mutations of the same transaction
 * @param columns those of {@link #listColumnIndexes}
 */
public record PublishedTable(
    long oid,
    long relationId,
    String schemaName,
    String name,
    TableReplication.Identity identity,
    List<Column> columns,
    List<Publication> publications) {
  /**
   * A column.
   *
   * @param enumTypeName the name in {@code pg_type} of an enum or its array type, whose values are
   *     logged as text; otherwise empty
   * @param isKey whether it is part of the replica identity
   */
  public record Column(
      String name,
      int typeOid,
      Optional<Integer> typeModifier,
      String enumSchemaName,
      String enumTypeName,
      boolean isKey) {
    /** Returns the type of the logged values. */
    public SqlType getLoggedType() {
      return enumTypeName.isEmpty() ? SqlType.findByOid(typeOid).orElseThrow() : SqlType.TEXT;
    }
  }

  private static final Codec<PublishedTable> DERIVED_CODEC = Codec.derive(PublishedTable.class);

  /**
   * As in PostgreSQL, a consumer computes the generated columns. It still gets those in the key.
   */
  static List<Integer> listColumnIndexes(TableDefinition table) {
    List<Integer> keyIndexes =
        TableReplication.findIdentityIndex(table)
            .map(IndexDefinition::columnIndexes)
            .orElse(List.of());
    return table.getVisibleColumnIndexes().stream()
        .filter(i -> !table.columns().get(i).isGenerated() || keyIndexes.contains(i))
        .toList();
  }

  static PublishedTable describeTable(TableDefinition table) {
    TableReplication.Identity identity = table.replication().identity();
    List<Integer> keyIndexes =
        identity == TableReplication.Identity.FULL
            ? table.getVisibleColumnIndexes()
            : TableReplication.findIdentityIndex(table)
                .map(IndexDefinition::columnIndexes)
                .orElse(List.of());
    List<Column> columns = new ArrayList<>();
    for (int columnIndex : listColumnIndexes(table)) {
      ColumnDefinition column = table.columns().get(columnIndex);
      columns.add(
          new Column(
              column.name(),
              column.type().oid(),
              Optional.of(column.typeModifier()).filter(modifier -> modifier != TypeModifiers.NONE),
              column.type().enumType().map(type -> type.fullName().schemaName()).orElse(""),
              column.type().enumType().isPresent() ? column.getType().getCatalogName() : "",
              keyIndexes.contains(columnIndex)));
    }
    return new PublishedTable(
        table.getOid(),
        table.getPrimaryIndex().relationId(),
        table.fullName().schemaName(),
        table.name(),
        identity,
        columns,
        table.replication().publications());
  }

  public ObjectName getFullName() {
    return new ObjectName(schemaName, name);
  }

  public static PublishedTable decode(RowChanges.Table table) {
    return DERIVED_CODEC.decode(table.getBytes());
  }

  RowChanges.Table encode() {
    return new RowChanges.Table(DERIVED_CODEC.encode(this));
  }
}
