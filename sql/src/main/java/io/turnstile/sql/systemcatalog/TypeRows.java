package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.EnumType;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rows of {@code pg_type}, {@code pg_enum} and {@code pg_opclass}. */
final class TypeRows {
  private static final long FIRST_OPERATOR_CLASS_OID = 5000;
  private static final long FIRST_FUNCTION_OID = 8000;
  private static final List<SqlType> PATTERN_CLASS_TYPES =
      List.of(SqlType.TEXT, SqlType.VARCHAR, SqlType.CHAR);
  private static final Pattern UNDERSCORED_INPUT =
      Pattern.compile("numeric|uuid|date|time.*|interval|jsonb?|void|pg_lsn|inet|cidr");

  /** The only functions that the catalogs name. */
  static final List<String> INPUT_FUNCTIONS =
      Stream.concat(
              Stream.of("enum_in", "record_in"),
              SqlType.getBuiltInTypes().stream().map(TypeRows::getInputFunction))
          .distinct()
          .toList();

  /** The names of the operator classes, whose OIDs follow from their indexes. */
  private static final List<String> OPERATOR_CLASSES =
      Stream.of(
              Stream.of("enum_ops"),
              SqlType.getBuiltInTypes().stream()
                  .filter(KeyCodec::isIndexable)
                  .map(TypeRows::getDefaultOperatorClass),
              PATTERN_CLASS_TYPES.stream().map(type -> type.getCatalogName() + "_pattern_ops"))
          .flatMap(names -> names)
          .distinct()
          .toList();

  private TypeRows() {}

  private static String getSchemaName(SqlType type) {
    return type.getOid() < SqlType.FIRST_USER_OID
        ? QualifiedName.CATALOG_SCHEMA
        : type.getScalarType().getEnumType().fullName().schemaName();
  }

  static void addTypes(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (SqlType type : objects.getTypes()) {
      String kind =
          type.getKind() == SqlType.Kind.ENUM
              ? "e"
              : type == SqlType.VOID || type == SqlType.UNKNOWN ? "p" : "b";
      addType(rows, type.getOid(), type.getCatalogName(), catalog.getSchemaOid(getSchemaName(type)))
          .set("typowner", AccessRows.getOwnerOid(catalog, catalog.findEnum(type).orElse(null)))
          .set("typlen", type.getSizeBytes())
          .set("typbyval", isPassedByValue(type))
          .set("typtype", kind)
          .set("typcategory", type.getCategory().getCode())
          .set("typispreferred", type.isPreferred())
          .set(
              "typelem",
              type.isArray()
                  ? type.getElementType().getOid()
                  : type == SqlType.NAME ? SqlType.CHAR_CODE.getOid() : 0)
          .set("typarray", type.hasArrayType() ? type.getArrayType().getOid() : 0)
          .set("typinput", getInputFunction(type))
          .set("typalign", getAlignment(type))
          .set("typstorage", getStorage(type))
          .set("typcollation", getCollationOid(type));
    }
    for (RelationEntry relation : objects.getRelations()) {
      if (catalog.getRowTypeOid(relation) != 0) {
        addType(
                rows,
                catalog.getRowTypeOid(relation),
                relation.name().name(),
                catalog.getSchemaOid(relation.getSchemaName()))
            .set("typowner", AccessRows.getOwnerOid(catalog, relation.owner()))
            .set("typlen", -1)
            .set("typtype", "c")
            .set("typcategory", "C")
            .set("typrelid", relation.oid())
            .set("typinput", "record_in")
            .set("typalign", "d")
            .set("typstorage", "x");
      }
    }
  }

  private static Rows.Row addType(Rows rows, long oid, String name, long schemaOid) {
    return rows.addRow()
        .set("oid", oid)
        .set("typname", name)
        .set("typnamespace", schemaOid)
        .set("typisdefined", true)
        .set("typdelim", ",")
        .set("typtypmod", TypeModifiers.NONE);
  }

  static boolean isPassedByValue(SqlType type) {
    return type.getSizeBytes() > 0 && type.getSizeBytes() <= Long.BYTES;
  }

  static String getAlignment(SqlType type) {
    if (type.getScalarType().getSizeBytes() == Long.BYTES
        || type.getScalarType() == SqlType.INTERVAL) {
      return "d";
    }
    return type == SqlType.INT2
        ? "s"
        : type.getSizeBytes() == Integer.BYTES || type.getSizeBytes() == -1 ? "i" : "c";
  }

  static String getStorage(SqlType type) {
    return type == SqlType.NUMERIC || type.getCategory() == SqlType.Category.NETWORK
        ? "m"
        : type.getSizeBytes() == -1 && !type.isVector() ? "x" : "p";
  }

  static long getCollationOid(SqlType type) {
    SqlType scalarType = type.getScalarType();
    return scalarType == SqlType.NAME
        ? ServerRows.C_COLLATION_OID
        : scalarType.getCategory() == SqlType.Category.STRING
            ? ServerRows.DEFAULT_COLLATION_OID
            : 0;
  }

  private static String getInputFunction(SqlType type) {
    if (type.getKind() == SqlType.Kind.ENUM || (type.isArray() && !type.isVector())) {
      return type.isArray() ? "array_in" : "enum_in";
    }
    return type.getCatalogName()
        + (UNDERSCORED_INPUT.matcher(type.getCatalogName()).matches() ? "_in" : "in");
  }

  /** Returns the reference to one of {@link #INPUT_FUNCTIONS}. */
  static ObjectReference referToFunction(String name) {
    return new ObjectReference(FIRST_FUNCTION_OID + INPUT_FUNCTIONS.indexOf(name), name);
  }

  static void addEnumLabels(SystemCatalog catalog, ObjectSet objects, Rows rows) {
    for (EnumDefinition definition : objects.getEnums()) {
      // Clients order labels by OID, as PostgreSQL assigns them within one CREATE TYPE.
      long[] oids =
          definition.labels().stream()
              .mapToLong(label -> catalog.deriveOid(definition, "label", label.name()))
              .sorted()
              .toArray();
      int position = 0;
      for (EnumType.Label label : definition.labels()) {
        rows.addRow()
            .set("oid", oids[position])
            .set("enumtypid", definition.getOid())
            .set("enumsortorder", ++position)
            .set("enumlabel", label.name());
      }
    }
  }

  static String getDefaultOperatorClass(SqlType type) {
    return (type.getKind() == SqlType.Kind.ENUM
            ? "enum"
            : type == SqlType.VARCHAR
                ? "text"
                : type == SqlType.CIDR ? "inet" : type.getCatalogName())
        + "_ops";
  }

  static long getOperatorClassOid(String name) {
    return FIRST_OPERATOR_CLASS_OID + OPERATOR_CLASSES.indexOf(name);
  }

  static void addOperatorClasses(Rows rows) {
    for (String name : OPERATOR_CLASSES) {
      rows.addRow()
          .set("oid", getOperatorClassOid(name))
          .set("opcmethod", ServerRows.BTREE_OID)
          .set("opcname", name)
          .set("opcnamespace", ServerRows.CATALOG_SCHEMA_OID)
          .set("opcowner", ServerRows.OWNER_OID)
          .set("opcdefault", !name.contains("_pattern_"));
    }
  }
}
