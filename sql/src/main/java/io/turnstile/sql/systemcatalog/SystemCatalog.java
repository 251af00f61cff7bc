package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.function.SessionFunctions;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole schema as one statement sees it, by OID and by name. Used by that statement's thread.
 */
public final class SystemCatalog {
  private static final int BYTES_PER_ATTRIBUTE = 320;
  private static final int BYTES_PER_ENTRY = 512;
  private static final long FIRST_DERIVED_OID = 1L << 30;

  private final Frame frame;
  private final Map<Long, RelationEntry> relationsByOid = new LinkedHashMap<>();
  private final Map<QualifiedName, RelationEntry> relationsByName = new HashMap<>();
  private final Map<Long, ConstraintEntry> constraintsByOid = new LinkedHashMap<>();
  private final Map<String, EnumDefinition> enumsByName = new LinkedHashMap<>();
  private final Map<Long, SqlType> typesByOid = new LinkedHashMap<>();
  private final Map<String, Long> derivedOids = new HashMap<>();
  private final Set<Long> usedOids = new HashSet<>();
  private final Map<String, List<@Nullable Object[]>> rowsByTableName = new HashMap<>();
  private final Map<String, Object> cachedValues = new HashMap<>();

  private SystemCatalog(Frame frame) {
    this.frame = frame;
    SqlType.getBuiltInTypes().forEach(this::addType);
    SystemRelations.getAll()
        .forEach(relation -> addRelation(RelationEntry.ofSystemRelation(relation)));
    List<CatalogEntry> entries = createStoredCatalog().inspectEntries();
    entries.forEach(this::addEntry);
    listUserObjects(TableDefinition.class).forEach(this::addPendingPrimaryKey);
    listUserObjects(TableDefinition.class).forEach(this::addConstraints);
  }

  /** Returns the catalog that {@code slot} keeps, and reads it first if the slot is empty. */
  static SystemCatalog getInstance(Frame frame, int slot) {
    if (frame.getSlots()[slot] instanceof SystemCatalog catalog) {
      return catalog;
    }
    var catalog = new SystemCatalog(frame);
    frame.getSlots()[slot] = catalog;
    return catalog;
  }

  /** Returns {@code column} with the OID of {@code table} and the number of its column. */
  public static ResultColumn addOrigin(
      ResultColumn column, TableDefinition table, int columnIndex) {
    return new ResultColumn(
        column.name(),
        column.type(),
        column.typeModifier(),
        table.getOid(),
        RelationEntry.getAttributeNumber(table, columnIndex));
  }

  private void addEntry(CatalogEntry entry) {
    frame.countRow();
    frame.reserveMemory(BYTES_PER_ENTRY);
    switch (entry) {
      case TableDefinition table -> {
        frame.reserveMemory((long) BYTES_PER_ATTRIBUTE * table.columns().size());
        addRelation(RelationEntry.ofTable(table));
        table.indexes().stream()
            .filter(index -> index.kind() != IndexDefinition.Kind.ROW_ID)
            .forEach(index -> addRelation(RelationEntry.ofIndex(table, index)));
      }
      case ViewDefinition view -> {
        frame.reserveMemory(
            MemoryPool.estimateSizeBytes(view.queryText())
                + (long) BYTES_PER_ATTRIBUTE * view.getColumnNames().size());
        addRelation(RelationEntry.ofView(view));
      }
      case SequenceDefinition sequence -> addRelation(RelationEntry.ofSequence(sequence));
      case EnumDefinition definition -> {
        enumsByName.put(definition.name(), definition);
        SqlType type = SqlType.ofEnum(definition.toEnumType());
        addType(type);
        addType(type.getArrayType());
      }
      case CatalogEntry.IndexName _ -> {}
    }
  }

  private void addRelation(RelationEntry relation) {
    relationsByOid.put(relation.oid(), relation);
    relationsByName.put(relation.name(), relation);
    // Assigned here so that a collision is resolved alike in every statement.
    getRowTypeOid(relation);
  }

  /** The name of an unfinished primary key is not reserved, so another relation can have it. */
  private void addPendingPrimaryKey(TableDefinition table) {
    table
        .findPendingPrimaryKey()
        .map(key -> RelationEntry.ofIndex(table, key))
        .ifPresent(
            relation -> {
              relationsByOid.put(relation.oid(), relation);
              relationsByName.putIfAbsent(relation.name(), relation);
            });
  }

  private void addType(SqlType type) {
    typesByOid.put((long) type.getOid(), type);
  }

  private void addConstraints(TableDefinition table) {
    List<ConstraintEntry> constraints = new ArrayList<>();
    Stream.concat(table.indexes().stream(), table.findPendingPrimaryKey().stream())
        .filter(IndexDefinition::isConstraint)
        .forEach(
            index ->
                constraints.add(
                    new ConstraintEntry.Key(
                        deriveOid(table, "constraint", index.name()), table, index)));
    table
        .checks()
        .forEach(
            check ->
                constraints.add(
                    new ConstraintEntry.Check(
                        deriveOid(table, "constraint", check.name()), table, check)));
    for (TableDefinition.ForeignKey key : table.foreignKeys()) {
      constraints.add(
          new ConstraintEntry.Reference(
              deriveOid(table, "constraint", key.name()),
              table,
              key,
              getTable(key.referencedTableName())));
    }
    constraints.forEach(constraint -> constraintsByOid.put(constraint.oid(), constraint));
    // Assigned here so that a collision is resolved alike in every statement.
    table
        .getVisibleColumnIndexes()
        .forEach(
            columnIndex ->
                getDefaultOid(table, RelationEntry.getAttributeNumber(table, columnIndex)));
  }

  /** Returns the OID of the composite type of a user's table or view, and otherwise 0. */
  long getRowTypeOid(RelationEntry relation) {
    boolean hasRowType =
        relation.kind() == RelationEntry.Kind.TABLE || relation.kind() == RelationEntry.Kind.VIEW;
    return hasRowType && relation.owner() != null ? deriveOid(relation.owner(), "type", "") : 0;
  }

  long getDefaultOid(SchemaObject table, int attributeNumber) {
    return deriveOid(table, "default", Integer.toString(attributeNumber));
  }

  /** Returns an OID for a part of {@code owner} that has no ID: a hash of its name, made unique. */
  long deriveOid(SchemaObject owner, String partKind, String partName) {
    return derivedOids.computeIfAbsent(
        partKind + " " + owner.id() + " " + partName,
        key -> {
          long oid =
              FIRST_DERIVED_OID
                  + Math.floorMod(key.hashCode() * 0x9E3779B9L, FIRST_DERIVED_OID - 1);
          while (!usedOids.add(oid)) {
            oid++;
          }
          return oid;
        });
  }

  Frame getFrame() {
    return frame;
  }

  ExecutionContext getContext() {
    return frame.getContext();
  }

  /** Reserves memory until the statement ends. */
  void reserveMemory(long sizeBytes) {
    frame.reserveMemory(sizeBytes);
  }

  Catalog createStoredCatalog() {
    return Catalog.createReadOnly(frame.getView());
  }

  Collection<RelationEntry> getRelations() {
    return relationsByOid.values();
  }

  Optional<RelationEntry> findRelation(long oid) {
    return Optional.ofNullable(relationsByOid.get(oid));
  }

  Optional<RelationEntry> findRelation(QualifiedName name) {
    return Stream.of(
            QualifiedName.CATALOG_SCHEMA,
            QualifiedName.PUBLIC_SCHEMA,
            QualifiedName.INFORMATION_SCHEMA)
        .filter(name::canBeIn)
        .flatMap(
            schemaName ->
                Stream.ofNullable(relationsByName.get(new QualifiedName(schemaName, name.name()))))
        .findFirst();
  }

  Optional<RelationEntry> findUserRelation(String name) {
    return findRelation(new QualifiedName(QualifiedName.PUBLIC_SCHEMA, name));
  }

  TableDefinition getTable(String name) {
    return (TableDefinition) findUserRelation(name).map(RelationEntry::owner).orElseThrow();
  }

  /** Returns the tables, views or sequences. */
  <T extends SchemaObject> List<T> listUserObjects(Class<T> type) {
    return getRelations().stream()
        .filter(relation -> relation.index() == null)
        .map(RelationEntry::owner)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  Collection<ConstraintEntry> getConstraints() {
    return constraintsByOid.values();
  }

  Optional<ConstraintEntry> findConstraint(long oid) {
    return Optional.ofNullable(constraintsByOid.get(oid));
  }

  Collection<EnumDefinition> getEnums() {
    return enumsByName.values();
  }

  Optional<EnumDefinition> findEnum(String name) {
    return Optional.ofNullable(enumsByName.get(name));
  }

  Collection<SqlType> getTypes() {
    return typesByOid.values();
  }

  Optional<SqlType> findType(long oid) {
    return Optional.ofNullable(typesByOid.get(oid));
  }

  /** Returns whether {@code search_path} finds the objects of the schema without its name. */
  boolean isVisible(String schemaName) {
    return schemaName.equals(QualifiedName.CATALOG_SCHEMA)
        || (schemaName.equals(QualifiedName.PUBLIC_SCHEMA)
            && getCachedValue(
                "visibility", () -> SessionFunctions.isPublicSchemaVisible(getContext())));
  }

  /** Computes a value once for the statement. Each {@code key} has values of one type. */
  @SuppressWarnings("unchecked")
  <T> T getCachedValue(String key, Supplier<T> computation) {
    Object value = cachedValues.get(key);
    if (value == null) {
      value = computation.get();
      frame.reserveMemory(MemoryPool.estimateSizeBytes(key));
      cachedValues.put(key, value);
    }
    return (T) value;
  }

  List<@Nullable Object[]> getRows(SystemRelation.Table table) {
    return rowsByTableName.computeIfAbsent(
        table.name().name(),
        name -> {
          var rows = new Rows(table, frame);
          SystemTableScan.addRows(name, this, rows);

          return rows.toList();
        });
  }
}
