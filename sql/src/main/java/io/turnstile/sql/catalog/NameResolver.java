package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.NameUse;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Finds the objects that names stand for under one {@link SearchPath}. Used by one thread. */
public final class NameResolver {
  private final Catalog catalog;
  private final SearchPath path;
  private final Predicate<String> canUseSchema;
  private final Set<String> usedSchemaNames = new TreeSet<>();
  private boolean needsPublic;
  private boolean needsExactPath;
  private boolean hasSkippedObject;

  /** Creates the resolver of stored text, which needs no privileges. */
  public NameResolver(Catalog catalog) {
    this(catalog, SearchPath.STORED, _ -> true);
  }

  /** The path omits the schemas that fail {@code canUseSchema}, and naming one is an error. */
  public NameResolver(Catalog catalog, SearchPath path, Predicate<String> canUseSchema) {
    this.canUseSchema = canUseSchema;
    this.catalog = catalog;
    this.path = path;
  }

  /** Returns the paths under which all calls so far have the same results. */
  public SearchPath.Condition getPathCondition() {
    return new SearchPath.Condition(needsPublic, needsExactPath ? path : null);
  }

  /** Returns the schemas of the objects that were found. */
  public Set<String> getUsedSchemaNames() {
    return usedSchemaNames;
  }

  /** Returns whether a user with other privileges would have found another object. */
  public boolean hasSkippedObject() {
    return hasSkippedObject;
  }

  /** Returns the table, index, sequence or view {@code name}. */
  public Optional<CatalogEntry> findRelation(QualifiedName name) {
    return findEntry(name, entry -> !(entry instanceof EnumDefinition));
  }

  /** Returns the enum {@code name}, or the table or view whose row type has that name. */
  public Optional<CatalogEntry> findType(QualifiedName name) {
    return findEntry(
        name,
        entry -> !(entry instanceof CatalogEntry.IndexName || entry instanceof SequenceDefinition));
  }

  public CatalogEntry getRelation(QualifiedName name) {
    return findRelation(name)
        .orElseThrow(() -> createUndefined(name, SqlState.UNDEFINED_TABLE, "relation"));
  }

  public TableDefinition getTable(QualifiedName name) {
    return Catalog.requireType(getRelation(name), TableDefinition.class, "table");
  }

  public SequenceDefinition getSequence(QualifiedName name) {
    return Catalog.requireType(getRelation(name), SequenceDefinition.class, "sequence");
  }

  public EnumDefinition getEnum(QualifiedName name) {
    CatalogEntry entry = findType(name).orElse(null);
    if (entry instanceof EnumDefinition definition) {
      return definition;
    }
    if (name.name().equals("unknown")) {
      throw SqlException.createUnsupported("type unknown");
    }
    throw entry instanceof TableDefinition
        ? SqlException.createUnsupported("the row type of table \"" + name + "\"")
        : createUndefined(name, SqlState.UNDEFINED_OBJECT, "type");
  }

  public SqlType resolveType(ExpressionSyntax.TypeName name) {
    SqlType builtInType = name.builtInType();
    SqlType type =
        builtInType != null
            ? builtInType
            : SqlType.ofEnum(getEnum(name.getQualifiedName()).toEnumType());
    return name.isArray() ? type.getArrayType() : type;
  }

  /** Returns the error for an absent object, or for its absent schema. */
  public SqlException createUndefined(QualifiedName name, SqlState state, String typeName) {
    String schemaName = name.schemaName();
    return schemaName != null && !schemaExists(schemaName)
        ? Schemas.createUndefined(schemaName)
        : new SqlException(state, typeName + " \"" + name + "\" does not exist");
  }

  /** Returns the schemas of the path that exist and can be used. */
  public List<String> listSchemaNames() {
    return path.schemaNames().stream().filter(this::schemaExists).filter(canUseSchema).toList();
  }

  /** Returns the schema of a new object. The transaction conflicts with a change to that schema. */
  public Schema chooseSchema(QualifiedName name) {
    String schemaName =
        name.schemaName() != null
            ? name.schemaName()
            : path.schemaNames().stream()
                .filter(this::schemaExists)
                .filter(canUseSchema)
                .findFirst()
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.INVALID_SCHEMA_NAME,
                            "no schema has been selected to create in"));
    if (QualifiedName.isSystemSchema(schemaName)) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied to create \"" + schemaName + "." + name.name() + "\"")
          .withDetail("System catalog modifications are currently disallowed.");
    }
    return Schemas.getSchema(catalog.getReader(), schemaName);
  }

  /** Returns the name under which stored text refers to the type or relation of {@code use}. */
  public ObjectName resolveUse(NameUse use) {
    QualifiedName name = use.name();
    boolean isType = use.kind() == NameUse.Kind.TYPE;
    Optional<CatalogEntry> entry = isType ? findType(name) : findRelation(name);
    // Stored text finds an unqualified name in public, and checks no privilege on that schema.
    if (entry.isEmpty()
        && name.schemaName() == null
        && !(path.containsPublic() && canUseSchema.test(ObjectName.PUBLIC_SCHEMA))) {
      throw isType
          ? createUndefined(name, SqlState.UNDEFINED_OBJECT, "type")
          : createUndefined(name, SqlState.UNDEFINED_TABLE, "relation");
    }
    return entry.map(CatalogEntry::fullName).orElseGet(name::toStoredName);
  }

  private boolean schemaExists(String schemaName) {
    return QualifiedName.isSystemSchema(schemaName)
        || Schemas.findSchema(catalog.getReader(), schemaName).isPresent();
  }

  private Optional<CatalogEntry> findEntry(
      QualifiedName name, Predicate<CatalogEntry> isCandidate) {
    if (name.schemaName() != null) {
      if (!tryUseSchema(name.schemaName()) && schemaExists(name.schemaName())) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + name.schemaName());
      }
      return Optional.ofNullable(catalog.findEntry(name.toStoredName())).filter(isCandidate);
    }
    // The default path begins with $user, and a plan must not depend on an absent key there.
    CatalogEntry onlyEntry =
        path.containsPublic() ? catalog.findUnambiguousEntry(name.name()) : null;
    if (onlyEntry != null) {
      needsPublic = true;
      return Optional.of(onlyEntry)
          .filter(isCandidate)
          .filter(_ -> tryUseSchema(ObjectName.PUBLIC_SCHEMA));
    }
    needsExactPath = true;
    for (String schemaName : path.schemaNames()) {
      CatalogEntry entry = catalog.findEntry(new ObjectName(schemaName, name.name()));
      if (entry != null && isCandidate.test(entry) && tryUseSchema(schemaName)) {
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  private boolean tryUseSchema(String schemaName) {
    if (usedSchemaNames.contains(schemaName) || canUseSchema.test(schemaName)) {
      usedSchemaNames.add(schemaName);
      return true;
    }
    hasSkippedObject = true;
    return false;
  }
}
