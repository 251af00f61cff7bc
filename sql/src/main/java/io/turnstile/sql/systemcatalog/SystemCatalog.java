package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Principal;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectIds;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.KeyReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema as one statement sees it, by OID and by name. It reads an entry when that is first
 * needed. Used by that statement's thread.
 */
public final class SystemCatalog {
  private static final int BYTES_PER_ATTRIBUTE = 320;
  private static final int BYTES_PER_ENTRY = 512;
  private static final int BYTES_PER_OID = 96;

  private final Frame frame;
  private final Catalog stored;
  private final Map<ObjectName, ObjectSet> objectsByName = new HashMap<>();

  /** By {@link ObjectIds#getIndexedOid} for a user's object. */
  private final Map<Long, Optional<ObjectSet>> objectsByOid = new HashMap<>();

  private final Map<String, Long> unindexedOids = new HashMap<>();
  private final Set<Long> usedUnindexedOids = new HashSet<>();
  private final Map<String, Object> cachedValues = new HashMap<>();
  private @Nullable ObjectSet allObjects;

  private SystemCatalog(Frame frame) {
    this.frame = frame;
    stored = createStoredCatalog();
  }

  /** Returns the catalog that {@code slot} keeps, and creates it first if the slot is empty. */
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
        RelationEntry.getAttributeNumber(table, columnIndex),
        column.collation());
  }

  /** Reads the whole catalog. */
  ObjectSet getAllObjects() {
    if (allObjects == null) {
      var objects = new ObjectSet();
      SqlType.getBuiltInTypes().forEach(type -> objects.addAll(ObjectSet.ofBuiltInType(type)));
      SystemRelations.getAll()
          .forEach(relation -> objects.addAll(ObjectSet.ofSystemRelation(relation)));
      for (CatalogEntry entry : stored.listEntries()) {
        if (!(entry instanceof CatalogEntry.IndexName)) {
          objects.addAll(getObjects(entry));
        }
      }
      allObjects = objects;
    }
    return allObjects;
  }

  /** Returns the objects of {@code entry}, or for an index those of its table. */
  ObjectSet getObjects(CatalogEntry entry) {
    if (entry instanceof CatalogEntry.IndexName index) {
      return findObjects(index.tableName()).orElseThrow();
    }
    ObjectSet known = objectsByName.get(entry.fullName());
    if (known != null) {
      return known;
    }
    frame.countRow();
    frame.reserveMemory(
        BYTES_PER_ENTRY
            + switch (entry) {
              case TableDefinition table -> (long) BYTES_PER_ATTRIBUTE * table.columns().size();
              case ViewDefinition view ->
                  MemoryPool.estimateSizeBytes(view.queryText())
                      + (long) BYTES_PER_ATTRIBUTE * view.columns().size();
              default -> 0;
            });
    ObjectSet objects = ObjectSet.ofEntry(entry);
    objectsByName.put(entry.fullName(), objects);
    ObjectIds.listOids(entry).forEach(oid -> objectsByOid.put(oid, Optional.of(objects)));
    return objects;
  }

  Optional<ObjectSet> findObjects(ObjectName name) {
    return Optional.ofNullable(objectsByName.get(name))
        .or(() -> Optional.ofNullable(createStoredCatalog().findEntry(name)).map(this::getObjects));
  }

  /** Returns the objects among which one may have {@code oid}. */
  Optional<ObjectSet> findObjects(long oid) {
    boolean isBuiltIn = oid < SqlType.FIRST_USER_OID;
    long key = isBuiltIn ? oid : ObjectIds.getIndexedOid(oid);
    Optional<ObjectSet> objects = objectsByOid.get(key);
    if (objects == null) {
      objects = isBuiltIn ? findBuiltInObjects(oid) : readObjects(key);
      frame.reserveMemory(BYTES_PER_OID);
      objectsByOid.put(key, objects);
    }
    return objects;
  }

  private static Optional<ObjectSet> findBuiltInObjects(long oid) {
    var objects = new ObjectSet();
    SqlType.getBuiltInTypes().stream()
        .filter(type -> type.getOid() == oid)
        .forEach(type -> objects.addAll(ObjectSet.ofBuiltInType(type)));
    SystemRelations.getAll().stream()
        .filter(relation -> relation.oid() == oid)
        .forEach(relation -> objects.addAll(ObjectSet.ofSystemRelation(relation)));
    return Optional.of(objects);
  }

  private Optional<ObjectSet> readObjects(long oid) {
    return getCachedValue("is indexed", stored::isIndexComplete)
        ? stored.findIndexedOwnerName(oid).flatMap(this::findObjects)
        : Optional.ofNullable(getCachedValue("unindexed entries", this::indexAllObjects).get(oid));
  }

  /** Stands in for the stored index, until that has the entries of earlier releases. */
  private Map<Long, ObjectSet> indexAllObjects() {
    Map<Long, ObjectSet> index = new HashMap<>();
    for (CatalogEntry entry : stored.listEntries()) {
      ObjectIds.listOids(entry).forEach(oid -> index.put(oid, getObjects(entry)));
      ObjectIds.listPartKeys(entry)
          .forEach(partKey -> index.put(stored.getPartOid(partKey), getObjects(entry)));
    }
    return index;
  }

  /**
   * Returns the objects among which relations or types of any schema may be called {@code name}.
   */
  List<ObjectSet> listObjectsNamed(String name) {
    return getCachedValue(
        "named " + name,
        () ->
            Stream.of(
                    SqlType.getBuiltInTypes().stream()
                        .filter(type -> type.getCatalogName().equals(name))
                        .map(ObjectSet::ofBuiltInType),
                    SystemRelations.getAll().stream()
                        .filter(relation -> relation.name().name().equals(name))
                        .map(ObjectSet::ofSystemRelation),
                    // The second name is that of an array type's element.
                    Stream.of(name, name.replaceFirst("^_", ""))
                        .distinct()
                        .flatMap(entryName -> stored.listEntriesNamed(entryName).stream())
                        .map(this::getObjects),
                    listTablesWithPendingKey(name).stream())
                .flatMap(objects -> objects)
                .distinct()
                .toList());
  }

  /** The name of an unfinished primary key is not reserved, so another relation can have it. */
  private List<ObjectSet> listTablesWithPendingKey(String name) {
    return stored.listTablesWithPendingKey(name).stream().map(this::getObjects).toList();
  }

  /** Returns the objects that may own or refer to the one with {@code oid}, including that one. */
  List<ObjectSet> listRelatedObjects(long oid, boolean needsReferrers) {
    ObjectSet objects = findObjects(oid).orElse(null);
    if (objects == null) {
      return List.of();
    }
    Set<ObjectName> names = new LinkedHashSet<>();
    objects
        .listUserObjects(SequenceDefinition.class)
        .forEach(sequence -> sequence.ownerTableName().ifPresent(names::add));
    if (needsReferrers) {
      objects
          .listUserObjects(TableDefinition.class)
          .forEach(table -> names.addAll(table.referencingTableNames()));
      Stream.<SchemaObject>concat(
              objects.listUserObjects(SchemaObject.class).stream(), objects.getEnums().stream())
          .flatMap(
              object ->
                  createStoredCatalog()
                      .listReferrers(object.fullName(), CatalogEntry.class)
                      .stream())
          .forEach(referrer -> names.add(referrer.fullName()));
    }
    return Stream.concat(
            Stream.of(objects), names.stream().flatMap(name -> findObjects(name).stream()))
        .toList();
  }

  List<ConstraintEntry> listConstraints(ObjectSet objects) {
    return objects.listUserObjects(TableDefinition.class).stream()
        .flatMap(
            table ->
                getCachedValue("constraints " + table.id(), () -> createConstraints(table))
                    .stream())
        .toList();
  }

  private List<ConstraintEntry> createConstraints(TableDefinition table) {
    List<ConstraintEntry> constraints = new ArrayList<>();
    Stream.concat(table.indexes().stream(), table.findPendingPrimaryKey().stream())
        .filter(IndexDefinition::isConstraint)
        .forEach(
            index ->
                constraints.add(
                    new ConstraintEntry.Key(getConstraintOid(table, index.name()), table, index)));
    table
        .checks()
        .forEach(
            check ->
                constraints.add(
                    new ConstraintEntry.Check(
                        getConstraintOid(table, check.name()), table, check)));
    for (TableDefinition.ForeignKey key : table.foreignKeys()) {
      constraints.add(
          new ConstraintEntry.Reference(
              getConstraintOid(table, key.name()),
              table,
              key,
              getTable(key.referencedTableName())));
    }
    return constraints;
  }

  /** Returns the OID of the composite type of a user's table or view, and otherwise 0. */
  long getRowTypeOid(RelationEntry relation) {
    boolean hasRowType =
        relation.kind() == RelationEntry.Kind.TABLE || relation.kind() == RelationEntry.Kind.VIEW;
    return hasRowType && relation.owner() != null
        ? stored.getPartOid(ObjectIds.getRowTypeKey(relation.owner()))
        : 0;
  }

  long getDefaultOid(SchemaObject table, int columnIndex) {
    return stored.getPartOid(ObjectIds.getDefaultKey(table, columnIndex));
  }

  long getConstraintOid(SchemaObject table, String name) {
    return stored.getPartOid(ObjectIds.getConstraintKey(table, name));
  }

  /** Returns an OID for a part that no other table refers to. It is unique within the statement. */
  long deriveOid(SchemaObject owner, String partKind, String partName) {
    return deriveOid(ObjectIds.getPartKey(owner, partKind, partName));
  }

  long deriveOid(String partKey) {
    return unindexedOids.computeIfAbsent(
        partKey,
        key -> {
          long oid = ObjectIds.hashPartKey(key);
          while (!usedUnindexedOids.add(oid)) {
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

  /** A catalog retains each entry that it has read, so every use gets a new one. */
  Catalog createStoredCatalog() {
    return Catalog.createReadOnly(frame.getView()).toInspection();
  }

  KeyReader getReader() {
    return stored.getReader();
  }

  NameResolver createResolver() {
    return frame.createAuthorizer().createResolver(createStoredCatalog(), frame.getSearchPath());
  }

  /** Returns the roles and privileges of the statement's snapshot. */
  PrivilegeChecker getChecker() {
    return getCachedValue(
        "checker",
        () ->
            frame
                .getServices()
                .access()
                .createChecker(stored.getReader(), getContext().getIdentity()));
  }

  /** Returns the current user after all revocations that the node has applied. */
  Principal getCurrentPrincipal() {
    return getCachedValue(
        "principal",
        () ->
            frame
                .getServices()
                .access()
                .readLocally(getContext().getIdentity(), PrivilegeChecker::getPrincipal));
  }

  Acl getAcl(Securable object) {
    return getCachedValue("ACL " + object.id(), () -> Acl.read(stored.getReader(), object));
  }

  Acl getSchemaAcl(String name) {
    return QualifiedName.isSystemSchema(name)
        ? AccessFunctions.createSystemAcl(Securable.Kind.SCHEMA, List.of(Privilege.USAGE))
        : getCachedValue(
            "schema ACL " + name,
            () -> getAcl(Securable.of(Schemas.getSchema(stored.getReader(), name))));
  }

  Optional<String> findSchemaName(long oid) {
    return Optional.ofNullable(
        getCachedValue(
                "schema names",
                () ->
                    ServerRows.listSchemas(this).entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey)))
            .get(oid));
  }

  Optional<RelationEntry> findRelation(long oid) {
    return findObjects(oid).stream()
        .flatMap(objects -> objects.getRelations().stream())
        .filter(relation -> relation.oid() == oid)
        .findAny();
  }

  /** Resolves {@code name} under the session's {@code search_path}. */
  Optional<RelationEntry> findRelation(QualifiedName name) {
    SystemRelation systemRelation = SystemRelations.findRelation(name);
    if (systemRelation != null) {
      return findRelation(systemRelation.oid());
    }
    List<String> schemaNames =
        name.schemaName() == null
            ? frame.getSearchPath().schemaNames()
            : List.of(name.schemaName());
    return createResolver()
        .findRelation(name)
        .flatMap(entry -> findUserRelation(entry.fullName()))
        .or(
            () ->
                listTablesWithPendingKey(name.name()).stream()
                    .map(objects -> objects.getRelations().getLast())
                    .filter(key -> schemaNames.contains(key.getSchemaName()))
                    .findFirst());
  }

  Optional<RelationEntry> findUserRelation(ObjectName name) {
    return findObjects(name).stream()
        .flatMap(objects -> objects.getRelations().stream())
        .filter(relation -> relation.name().name().equals(name.name()))
        .findFirst();
  }

  TableDefinition getTable(ObjectName name) {
    return (TableDefinition) findUserRelation(name).map(RelationEntry::owner).orElseThrow();
  }

  Optional<ConstraintEntry> findConstraint(long oid) {
    return findObjects(oid).stream()
        .flatMap(objects -> listConstraints(objects).stream())
        .filter(constraint -> constraint.oid() == oid)
        .findAny();
  }

  Optional<SqlType> findType(long oid) {
    return findObjects(oid).stream()
        .flatMap(objects -> objects.getTypes().stream())
        .filter(type -> type.getOid() == oid)
        .findAny();
  }

  /** Returns the enum that {@code type} is, or is an array of. */
  Optional<EnumDefinition> findEnum(SqlType type) {
    return type.getOid() < SqlType.FIRST_USER_OID
        ? Optional.empty()
        : findObjects(type.getOid()).flatMap(objects -> objects.getEnums().stream().findAny());
  }

  List<Schema> listSchemas() {
    return getCachedValue("schemas", () -> Schemas.listSchemas(stored.getReader()));
  }

  Optional<Long> findSchemaOid(String name) {
    return getCachedValue(
        "schema " + name,
        () ->
            Optional.ofNullable(ServerRows.SYSTEM_SCHEMA_OIDS.get(name))
                .or(() -> Schemas.findSchema(stored.getReader(), name).map(Schema::getOid)));
  }

  long getSchemaOid(String name) {
    return findSchemaOid(name).orElseThrow();
  }

  /** Returns whether {@code search_path} finds the relation without the name of its schema. */
  boolean isRelationVisible(QualifiedName name) {
    var simpleName = new QualifiedName(null, name.name());
    String schemaName = Objects.requireNonNull(name.schemaName());
    return schemaName.equals(QualifiedName.CATALOG_SCHEMA)
        || (getContext().getSearchPath().schemaNames().contains(schemaName)
            && getCachedValue(
                    "relation " + name.name(),
                    () -> findRelation(simpleName).map(RelationEntry::name))
                .equals(Optional.of(name)));
  }

  boolean isTypeVisible(SqlType type) {
    if (type.getOid() < SqlType.FIRST_USER_OID) {
      return true;
    }
    ObjectName name = type.getScalarType().getEnumType().fullName();
    return isTypeVisible(name);
  }

  boolean isTypeVisible(ObjectName name) {
    return getCachedValue(
            "type " + name.name(),
            () ->
                createResolver()
                    .findType(new QualifiedName(null, name.name()))
                    .map(CatalogEntry::fullName))
        .equals(Optional.of(name));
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
}
