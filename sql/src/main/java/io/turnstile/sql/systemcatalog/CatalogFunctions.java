package io.turnstile.sql.systemcatalog;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.CHAR_CODE;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.OID;
import static io.turnstile.sql.type.SqlType.REGCLASS;
import static io.turnstile.sql.type.SqlType.REGNAMESPACE;
import static io.turnstile.sql.type.SqlType.REGROLE;
import static io.turnstile.sql.type.SqlType.REGTYPE;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TEXT_ARRAY;

import io.turnstile.sql.access.Grant;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.executor.SequenceScan;
import io.turnstile.sql.function.OverloadResolver;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.systemcatalog.CatalogFunction.Arguments;
import io.turnstile.sql.type.ArrayValues;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that read the schema, such as {@code format_type} and {@code pg_get_indexdef}. */
public final class CatalogFunctions {
  private static final Map<String, List<CatalogFunction>> OVERLOADS = new HashMap<>();

  /** The privileges of an object's owner, by the code of the object's type. */
  private static final Map<String, String> OWNER_PRIVILEGES =
      Map.of("r", "arwdDxt", "s", "rwU", "n", "UC", "d", "CTc", "f", "X", "L", "rw", "t", "C");

  static {
    addNameFunctions();
    addDefinitionFunctions();
    addDescriptionFunctions();
    addAbsentObjectFunctions();
    ReplicationFunctions.addFunctions();
    AccessFunctions.addFunctions();
    ExtensionRows.addFunctions();
    StatisticsRows.addSizeFunctions();
    add(
        "pg_blocking_pids",
        List.of(INT4),
        INT4.getArrayType(),
        (catalog, arguments) ->
            Optional.of(ActivityRows.listBlockers(catalog, (int) arguments.getNumber(0))));
  }

  private CatalogFunctions() {}

  public static boolean isCatalogFunction(String name) {
    return OVERLOADS.containsKey(name);
  }

  /** Returns whether the catalog function {@code name} returns a list of rows. */
  public static boolean isSetFunction(String name) {
    return name.equals(AccessFunctions.EXPLODE_ACL)
        || name.equals(ExtensionRows.LIST_AVAILABLE)
        || ReplicationFunctions.isSetFunction(name);
  }

  public static CatalogFunction resolve(String name, List<SqlType> argumentTypes) {
    return OverloadResolver.resolveCall(
        name,
        OVERLOADS.getOrDefault(name, List.of()),
        CatalogFunction::parameterTypes,
        argumentTypes);
  }

  /**
   * Returns the cast from {@code keyType}, which is {@code oid} or {@code text}, to a type such as
   * {@code regclass}.
   */
  public static CatalogFunction getLookup(SqlType type, SqlType keyType) {
    return new CatalogFunction(
        type.getCatalogName(),
        List.of(keyType),
        type,
        (catalog, arguments) -> {
          var references = new ObjectReferences(catalog, type);
          return Optional.of(
              keyType == OID
                  ? references.resolveOid(arguments.getNumber(0))
                  : references.resolveText(arguments.getText(0)));
        });
  }

  /** Returns the cast from {@code text[]} to an array of a type such as {@code regclass}. */
  public static CatalogFunction getArrayLookup(SqlType type) {
    return new CatalogFunction(
        type.getCatalogName(),
        List.of(TEXT_ARRAY),
        type,
        (catalog, arguments) -> {
          var references = new ObjectReferences(catalog, type.getElementType());
          return Optional.of(
              ArrayValues.mapElements(
                  Objects.requireNonNull(arguments.values()[0]),
                  name -> references.resolveText((String) name)));
        });
  }

  private static void addNameFunctions() {
    for (SqlType type : List.of(REGCLASS, REGTYPE, REGNAMESPACE, REGROLE)) {
      add(
          "to_" + type,
          List.of(TEXT),
          type,
          (catalog, arguments) ->
              new ObjectReferences(catalog, type)
                  .findOid(arguments.getText(0))
                  .map(new ObjectReferences(catalog, type)::resolveOid));
    }
    add(
        "_pg_char_max_length",
        List.of(OID, INT4),
        INT4,
        (catalog, arguments) ->
            catalog
                .findType(arguments.getNumber(0))
                .filter(
                    type ->
                        (type == SqlType.VARCHAR || type == SqlType.CHAR)
                            && arguments.getNumber(1) != TypeModifiers.NONE)
                .map(_ -> (long) TypeModifiers.getLength((int) arguments.getNumber(1))));
    add(
        "current_schema",
        List.of(),
        NAME,
        (catalog, _) -> catalog.createResolver().listSchemaNames().stream().findFirst());
    add("current_schemas", List.of(BOOL), NAME.getArrayType(), CatalogFunctions::listSchemaNames);
    add("format_type", List.of(OID, INT4), TEXT, CatalogFunctions::formatType);
    add(
        "pg_table_is_visible",
        List.of(OID),
        BOOL,
        (catalog, arguments) ->
            catalog
                .findRelation(arguments.getNumber(0))
                .map(relation -> catalog.isRelationVisible(relation.name())));
    add(
        "pg_type_is_visible",
        List.of(OID),
        BOOL,
        (catalog, arguments) ->
            catalog.findType(arguments.getNumber(0)).map(catalog::isTypeVisible));
    add(
        "pg_collation_is_visible",
        List.of(OID),
        BOOL,
        (_, arguments) ->
            Set.of(ServerRows.DEFAULT_COLLATION_OID, ServerRows.C_COLLATION_OID)
                    .contains(arguments.getNumber(0))
                ? Optional.of(true)
                : Optional.empty());
    add(
        "pg_get_userbyid",
        List.of(OID),
        NAME,
        (catalog, arguments) -> Optional.of(getRoleName(catalog, arguments.getNumber(0))));
    add(
        "pg_encoding_to_char",
        List.of(INT4),
        NAME,
        (_, arguments) ->
            Optional.of(arguments.getNumber(0) == ServerRows.UTF8_ENCODING ? "UTF8" : ""));
    add("acldefault", List.of(CHAR_CODE, OID), TEXT_ARRAY, CatalogFunctions::getDefaultPrivileges);
    add(
        "pg_sequence_last_value",
        List.of(REGCLASS),
        INT8,
        (catalog, arguments) ->
            findObject(
                    catalog,
                    ((ObjectReference) Objects.requireNonNull(arguments.values()[0])).oid(),
                    SequenceDefinition.class)
                .map(sequence -> readSequence(catalog, sequence))
                .map(row -> Objects.equals(row[2], true) ? row[0] : null));
  }

  private static void addDefinitionFunctions() {
    for (List<SqlType> pretty : List.of(List.<SqlType>of(), List.of(BOOL))) {
      add(
          "pg_get_expr",
          concatenate(List.of(TEXT, OID), pretty),
          TEXT,
          (catalog, arguments) ->
              Optional.of(
                  new Definitions(catalog)
                      .formatExpression(arguments.getText(0), arguments.isTrue(2))));
      add(
          "pg_get_constraintdef",
          concatenate(List.of(OID), pretty),
          TEXT,
          (catalog, arguments) ->
              catalog
                  .findConstraint(arguments.getNumber(0))
                  .map(
                      constraint ->
                          new Definitions(catalog)
                              .formatConstraint(constraint, arguments.isTrue(1))));
      add(
          "pg_get_viewdef",
          concatenate(List.of(OID), pretty),
          TEXT,
          (catalog, arguments) -> formatView(catalog, arguments.getNumber(0)));
      add(
          "pg_get_viewdef",
          concatenate(List.of(TEXT), pretty),
          TEXT,
          (catalog, arguments) ->
              formatView(
                  catalog,
                  new ObjectReferences(catalog, REGCLASS).resolveText(arguments.getText(0)).oid()));
    }
    add(
        "pg_get_indexdef",
        List.of(OID),
        TEXT,
        (catalog, arguments) -> formatIndex(catalog, arguments.getNumber(0), 0, false));
    add(
        "pg_get_indexdef",
        List.of(OID, INT4, BOOL),
        TEXT,
        (catalog, arguments) ->
            formatIndex(
                catalog, arguments.getNumber(0), arguments.getNumber(1), arguments.isTrue(2)));
  }

  private static void addDescriptionFunctions() {
    add(
        "col_description",
        List.of(OID, INT4),
        TEXT,
        (catalog, arguments) ->
            Descriptions.findComment(
                catalog,
                ObjectAddress.ofRelation(arguments.getNumber(0))
                    .withAttribute((int) arguments.getNumber(1))));
    add(
        "obj_description",
        List.of(OID),
        TEXT,
        (catalog, arguments) ->
            Stream.of("pg_class", "pg_type", "pg_constraint", "pg_namespace")
                .flatMap(
                    table ->
                        Descriptions.findComment(
                            catalog, ObjectAddress.of(table, arguments.getNumber(0)))
                            .stream())
                .findFirst());
    add(
        "obj_description",
        List.of(OID, NAME),
        TEXT,
        (catalog, arguments) ->
            Optional.ofNullable(
                    SystemRelations.findRelation(new QualifiedName(null, arguments.getText(1))))
                .flatMap(
                    table ->
                        Descriptions.findComment(
                            catalog, new ObjectAddress(table.oid(), arguments.getNumber(0), 0))));
  }

  /**
   * Adds functions of objects that cannot exist. PostgreSQL returns null for an unknown OID too.
   */
  private static void addAbsentObjectFunctions() {
    CatalogFunction.Body absent = (_, _) -> Optional.empty();
    for (String name :
        List.of(
            "pg_get_triggerdef",
            "pg_get_ruledef",
            "pg_get_partkeydef",
            "pg_get_statisticsobjdef",
            "pg_get_statisticsobjdef_columns",
            "pg_get_functiondef",
            "pg_get_function_result",
            "pg_get_function_arguments",
            "pg_get_function_identity_arguments")) {
      add(name, List.of(OID), TEXT, absent);
    }
    add("pg_get_triggerdef", List.of(OID, BOOL), TEXT, absent);
    add("pg_get_ruledef", List.of(OID, BOOL), TEXT, absent);
    add("shobj_description", List.of(OID, NAME), TEXT, absent);
    add("pg_function_is_visible", List.of(OID), BOOL, absent);

    add("pg_is_other_temp_schema", List.of(OID), BOOL, (_, _) -> Optional.of(false));
  }

  private static Optional<List<String>> listSchemaNames(
      SystemCatalog catalog, Arguments arguments) {
    List<String> names = catalog.createResolver().listSchemaNames();
    return Optional.of(
        arguments.isTrue(0) && !names.contains(QualifiedName.CATALOG_SCHEMA)
            ? Stream.concat(Stream.of(QualifiedName.CATALOG_SCHEMA), names.stream()).toList()
            : names);
  }

  private static @Nullable Object[] readSequence(
      SystemCatalog catalog, SequenceDefinition sequence) {
    catalog
        .getFrame()
        .createAuthorizer()
        .require(Requirement.of(Securable.of(sequence), Privilege.SELECT, Privilege.USAGE));
    return SequenceScan.readRow(catalog.getFrame(), sequence);
  }

  private static Optional<String> formatType(SystemCatalog catalog, Arguments arguments) {
    var definitions = new Definitions(catalog);
    return catalog
        .findType(arguments.getNumber(0))
        .map(
            type ->
                arguments.values()[1] instanceof Long modifier
                    ? definitions.formatType(type, modifier.intValue())
                    : ObjectReferences.formatWithoutModifier(definitions, type))
        .or(() -> Optional.of(arguments.getNumber(0) == 0 ? "-" : "???"));
  }

  private static Optional<String> formatView(SystemCatalog catalog, long oid) {
    return findObject(catalog, oid, ViewDefinition.class).map(new Definitions(catalog)::formatView);
  }

  /** Formats a whole index, or only its key {@code keyNumber}, counted from 1, unless that is 0. */
  private static Optional<String> formatIndex(
      SystemCatalog catalog, long oid, long keyNumber, boolean isPretty) {
    RelationEntry relation = catalog.findRelation(oid).orElse(null);
    if (relation == null
        || relation.index() == null
        || !(relation.owner() instanceof TableDefinition table)) {
      return Optional.empty();
    }
    var definitions = new Definitions(catalog);
    if (keyNumber == 0) {
      return Optional.of(definitions.formatIndex(table, relation.index(), isPretty));
    }
    return Optional.of(
        keyNumber < 0 || keyNumber > relation.attributes().size()
            ? ""
            : definitions.formatIndexKey(table, relation.index(), (int) keyNumber - 1));
  }

  private static <T> Optional<T> findObject(SystemCatalog catalog, long oid, Class<T> type) {
    return catalog
        .findRelation(oid)
        .map(RelationEntry::owner)
        .filter(type::isInstance)
        .map(type::cast);
  }

  private static String getRoleName(SystemCatalog catalog, long oid) {
    return AccessRows.findRoleName(catalog, oid).orElse("unknown (OID=" + oid + ")");
  }

  private static Optional<List<String>> getDefaultPrivileges(
      SystemCatalog catalog, Arguments arguments) {
    String objectType = arguments.getText(0);
    String owner = getRoleName(catalog, arguments.getNumber(1));
    String privileges = OWNER_PRIVILEGES.getOrDefault(objectType, "U");
    String ownerEntry = AclItems.formatItem(owner, privileges, owner);
    return Optional.of(
        switch (objectType) {
          case "T", "f", "l" ->
              List.of(AclItems.formatItem(Grant.PUBLIC, privileges, owner), ownerEntry);
          case "d" -> List.of(AclItems.formatItem(Grant.PUBLIC, "Tc", owner), ownerEntry);
          default -> List.of(ownerEntry);
        });
  }

  private static List<SqlType> concatenate(List<SqlType> first, List<SqlType> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  static void add(
      String name, List<SqlType> parameterTypes, SqlType resultType, CatalogFunction.Body body) {
    OVERLOADS
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(new CatalogFunction(name, parameterTypes, resultType, body));
  }
}
