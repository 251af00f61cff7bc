package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some relations and types, and the rows that the system tables have for them. */
final class ObjectSet {
  private final List<RelationEntry> relations = new ArrayList<>(0);
  private final List<EnumDefinition> enums = new ArrayList<>(0);
  private final List<SqlType> types = new ArrayList<>(0);
  private final Map<String, List<@Nullable Object[]>> rowsByTableName = new HashMap<>(0);

  static ObjectSet ofEntry(CatalogEntry entry) {
    var objects = new ObjectSet();
    switch (entry) {
      case TableDefinition table -> {
        objects.relations.add(RelationEntry.ofTable(table));
        Stream.concat(table.indexes().stream(), table.findPendingPrimaryKey().stream())
            .filter(index -> index.kind() != IndexDefinition.Kind.ROW_ID)
            .forEach(index -> objects.relations.add(RelationEntry.ofIndex(table, index)));
      }
      case ViewDefinition view -> objects.relations.add(RelationEntry.ofView(view));
      case SequenceDefinition sequence -> objects.relations.add(RelationEntry.ofSequence(sequence));
      case EnumDefinition definition -> {
        objects.enums.add(definition);
        SqlType type = SqlType.ofEnum(definition.toEnumType());
        objects.types.addAll(List.of(type, type.getArrayType()));
      }
      case CatalogEntry.IndexName _ -> {}
    }
    return objects;
  }

  static ObjectSet ofSystemRelation(SystemRelation relation) {
    var objects = new ObjectSet();
    objects.relations.add(RelationEntry.ofSystemRelation(relation));
    return objects;
  }

  static ObjectSet ofBuiltInType(SqlType type) {
    var objects = new ObjectSet();
    objects.types.add(type);
    return objects;
  }

  void addAll(ObjectSet other) {
    relations.addAll(other.relations);
    enums.addAll(other.enums);
    types.addAll(other.types);
  }

  List<RelationEntry> getRelations() {
    return relations;
  }

  List<EnumDefinition> getEnums() {
    return enums;
  }

  List<SqlType> getTypes() {
    return types;
  }

  /** Returns the tables, views or sequences. */
  <T extends SchemaObject> List<T> listUserObjects(Class<T> type) {
    return relations.stream()
        .filter(relation -> relation.index() == null)
        .map(RelationEntry::owner)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  List<@Nullable Object[]> getRows(SystemCatalog catalog, SystemRelation.Table table) {
    return rowsByTableName.computeIfAbsent(
        table.name().name(),
        name -> {
          var rows = new Rows(table, catalog.getFrame());
          SystemTableScan.addObjectRows(name, catalog, this, rows);
          return rows.toList();
        });
  }
}
