package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves the names and OIDs of {@code regclass} and its siblings. */
final class ObjectReferences {
  /** The database's name before a schema's. */
  private static final Pattern DATABASE_QUALIFIER =
      Pattern.compile("^(\"?)" + SystemFunctions.DATABASE_NAME + "\\1\\.(?=(\"?)\\w+\\2\\.)");

  private final SystemCatalog catalog;
  private final SqlType type;

  ObjectReferences(SystemCatalog catalog, SqlType type) {
    this.catalog = catalog;
    this.type = type;
  }

  ObjectReference resolveOid(long oid) {
    return findName(oid)
        .map(name -> new ObjectReference(oid, name))
        .orElseGet(() -> ObjectReference.ofUnknown(oid));
  }

  /** Resolves a name or the digits of an OID, or fails if there is no such name. */
  ObjectReference resolveText(String text) {
    return catalog.getCachedValue(
        type + " " + text,
        () ->
            resolveOid(
                text.equals("-")
                    ? 0
                    : text.matches("[0-9]+")
                        ? (Long) SqlType.OID.parseText(text, SqlTimeZone.UTC)
                        : findOid(text).orElseThrow(() -> createUndefined(text))));
  }

  Optional<Long> findOid(String text) {
    if (type == SqlType.REGTYPE) {
      ExpressionSyntax.TypeName name = Parser.parseTypeName(text);
      return Optional.ofNullable(name.builtInType())
          .or(
              () ->
                  catalog
                      .createResolver()
                      .findType(name.getQualifiedName())
                      .filter(EnumDefinition.class::isInstance)
                      .map(EnumDefinition.class::cast)
                      .map(definition -> SqlType.ofEnum(definition.toEnumType())))
          .map(found -> (long) (name.isArray() ? found.getArrayType() : found).getOid());
    }
    QualifiedName name = parseName(text);
    return type == SqlType.REGCLASS
        ? catalog.findRelation(name).map(RelationEntry::oid)
        : Optional.ofNullable(listSimpleNames().get(name.name()));
  }

  Optional<String> findName(long oid) {
    var definitions = new Definitions(catalog);
    if (type == SqlType.REGCLASS) {
      return catalog
          .findRelation(oid)
          .map(relation -> definitions.formatRelationName(relation.name()));
    }
    if (type == SqlType.REGTYPE) {
      return catalog.findType(oid).map(found -> formatWithoutModifier(definitions, found));
    }
    return listSimpleNames().entrySet().stream()
        .filter(entry -> entry.getValue() == oid)
        .map(
            entry ->
                type == SqlType.REGROLE || type == SqlType.REGNAMESPACE
                    ? Identifiers.quoteIfNeeded(entry.getKey())
                    : entry.getKey())
        .findAny();
  }

  /**
   * Unlike a column's absent modifier, an unknown one makes {@code bpchar} print as {@code
   * character}.
   */
  static String formatWithoutModifier(Definitions definitions, SqlType type) {
    return type.getScalarType() == SqlType.CHAR
        ? type.getDisplayName()
        : definitions.formatType(type, TypeModifiers.NONE);
  }

  private Map<String, Long> listSimpleNames() {
    if (type == SqlType.REGPROC || type == SqlType.REGPROCEDURE) {
      return TypeRows.INPUT_FUNCTIONS.stream()
          .collect(
              Collectors.toMap(
                  this::formatInputFunction, name -> TypeRows.referToFunction(name).oid()));
    }
    return type == SqlType.REGROLE
        ? AccessRows.listRoleOids(catalog)
        : ServerRows.listSchemas(catalog);
  }

  private String formatInputFunction(String name) {
    return type == SqlType.REGPROC
        ? name
        : name
            + switch (name) {
              case "enum_in" -> "(cstring,oid)";
              case "array_in",
                  "record_in",
                  "bpcharin",
                  "varcharin",
                  "numeric_in",
                  "interval_in",
                  "time_in",
                  "timestamp_in",
                  "timestamptz_in" ->
                  "(cstring,oid,integer)";
              default -> "(cstring)";
            };
  }

  private SqlException createUndefined(String text) {
    if (type == SqlType.REGPROC || type == SqlType.REGPROCEDURE) {
      return SqlException.createUnsupported("the " + type + " \"" + text + "\"");
    }
    if (type == SqlType.REGCLASS) {
      return catalog
          .createResolver()
          .createUndefined(parseName(text), SqlState.UNDEFINED_TABLE, "relation");
    }
    SqlState state =
        type == SqlType.REGNAMESPACE ? SqlState.INVALID_SCHEMA_NAME : SqlState.UNDEFINED_OBJECT;
    return new SqlException(
        state,
        type.getCatalogName().substring("reg".length()) + " \"" + text + "\" does not exist");
  }

  private static QualifiedName parseName(String text) {
    return Parser.parseQualifiedName(DATABASE_QUALIFIER.matcher(text).replaceFirst(""));
  }
}
