package io.turnstile.sql.systemcatalog;

import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.INT2;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.OID;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Grant;
import io.turnstile.sql.access.Principal;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The functions that inquire about privileges, such as {@code has_table_privilege}. */
final class AccessFunctions {
  static final String EXPLODE_ACL = "aclexplode";

  private static final String GRANT_OPTION = " with grant option";

  /**
   * The arguments between the user and the privileges are names or OIDs. An unknown OID gives null.
   */
  private interface Inquiry {
    Optional<Boolean> apply(
        SystemCatalog catalog, Principal user, List<Object> objectKeys, String privileges);
  }

  private AccessFunctions() {}

  static void addFunctions() {
    for (SqlType key : List.of(TEXT, OID)) {
      addInquiry(
          "has_table_privilege",
          List.of(key),
          inquireRelation(Securable.Kind.TABLE.listPrivileges(), Requirement.WHOLE_OBJECT));
      addInquiry(
          "has_any_column_privilege",
          List.of(key),
          inquireRelation(Privilege.OF_COLUMNS, List.of()));
      addInquiry("has_sequence_privilege", List.of(key), AccessFunctions::hasSequencePrivilege);
      addInquiry("has_column_privilege", List.of(key, TEXT), AccessFunctions::hasColumnPrivilege);
      addInquiry("has_column_privilege", List.of(key, INT2), AccessFunctions::hasColumnPrivilege);
      addInquiry("has_schema_privilege", List.of(key), AccessFunctions::hasSchemaPrivilege);
      addInquiry("has_database_privilege", List.of(key), AccessFunctions::hasDatabasePrivilege);
      addInquiry("pg_has_role", List.of(key == TEXT ? NAME : OID), AccessFunctions::hasRole);
    }
    CatalogFunctions.add(
        EXPLODE_ACL,
        List.of(SqlType.TEXT_ARRAY),
        SqlType.ofRecord(
            List.of(
                new SqlType.Field("grantor", OID),
                new SqlType.Field("grantee", OID),
                new SqlType.Field("privilege_type", TEXT),
                new SqlType.Field("is_grantable", BOOL))),
        (catalog, arguments) ->
            Optional.of(
                ((List<?>) Objects.requireNonNull(arguments.values()[0]))
                    .stream()
                        .flatMap(item -> AclItems.parseItem(String.valueOf(item)).stream())
                        .map(
                            grant ->
                                List.of(
                                    AccessRows.getRoleOid(catalog, grant.grantor()),
                                    AccessRows.getRoleOid(catalog, grant.grantee()),
                                    grant.privilege().name(),
                                    grant.isGrantable()))
                        .toList()));
  }

  /** Adds the overloads for the current user, a user's name and a user's OID. */
  private static void addInquiry(String name, List<SqlType> keyTypes, Inquiry inquiry) {
    for (List<SqlType> userType : List.of(List.<SqlType>of(), List.of(NAME), List.of(OID))) {
      CatalogFunctions.add(
          name,
          Stream.of(userType, keyTypes, List.of(TEXT)).flatMap(List::stream).toList(),
          BOOL,
          (catalog, arguments) -> {
            List<Object> values =
                Stream.of(arguments.values()).map(Objects::requireNonNull).toList();
            Principal user =
                userType.isEmpty()
                    ? catalog.getChecker().getPrincipal()
                    : getUser(catalog, values.getFirst());
            return inquiry.apply(
                catalog,
                user,
                values.subList(userType.size(), values.size() - 1),
                (String) values.getLast());
          });
    }
  }

  /** An unknown OID has the privileges of {@code public}. */
  private static Principal getUser(SystemCatalog catalog, Object key) {
    return findRoleName(catalog, key)
        .filter(name -> !name.equals("public"))
        .map(catalog.getChecker()::getPrincipal)
        .orElseGet(
            () -> new Principal(RoleDefinition.create(Grant.PUBLIC, 0), new LinkedHashSet<>()));
  }

  private static Optional<String> findRoleName(SystemCatalog catalog, Object key) {
    return key instanceof Long oid
        ? AccessRows.findRoleName(catalog, oid)
        : Optional.of((String) key);
  }

  private static Optional<Boolean> hasRole(
      SystemCatalog catalog, Principal user, List<Object> keys, String privileges) {
    Roles roles = catalog.getChecker().getRoles();
    String roleName =
        findRoleName(catalog, keys.getFirst()).map(name -> roles.getRole(name).name()).orElse("");
    boolean isAnyHeld = false;
    for (String privilege : splitPrivileges(privileges)) {
      isAnyHeld |=
          switch (privilege.replaceFirst("^(member|usage) with (admin|grant) option$", "option")) {
            case "usage" -> user.hasPrivilegesOf(roleName);
            case "member" -> catalog.getChecker().isMember(user.role(), roleName);
            case "option" -> user.isSuperuser() || roles.hasAdminOption(user.role(), roleName);
            default -> throw createUnrecognized(privilege);
          };
    }
    return Optional.of(isAnyHeld);
  }

  private static Optional<RelationEntry> findRelation(SystemCatalog catalog, Object key) {
    return catalog.findRelation(
        key instanceof Long oid
            ? oid
            : new ObjectReferences(catalog, SqlType.REGCLASS).resolveText((String) key).oid());
  }

  private static Inquiry inquireRelation(Set<Privilege> applicable, List<Integer> columnIndexes) {
    return (catalog, user, keys, privileges) ->
        findRelation(catalog, keys.getFirst())
            .map(
                relation ->
                    hasAny(user, getAcl(catalog, relation), columnIndexes, privileges, applicable));
  }

  private static Optional<Boolean> hasSequencePrivilege(
      SystemCatalog catalog, Principal user, List<Object> keys, String privileges) {
    RelationEntry relation = findRelation(catalog, keys.getFirst()).orElse(null);
    if (relation != null && relation.kind() != RelationEntry.Kind.SEQUENCE) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name().name() + "\" is not a sequence");
    }
    return inquireRelation(Securable.Kind.SEQUENCE.listPrivileges(), Requirement.WHOLE_OBJECT)
        .apply(catalog, user, keys, privileges);
  }

  private static Optional<Boolean> hasColumnPrivilege(
      SystemCatalog catalog, Principal user, List<Object> keys, String privileges) {
    RelationEntry relation = findRelation(catalog, keys.getFirst()).orElse(null);
    if (relation == null) {
      return Optional.empty();
    }
    int number =
        keys.getLast() instanceof Long written
            ? written.intValue()
            : relation.findAttributeNumber((String) keys.getLast());
    if (number == 0 && keys.getLast() instanceof String name) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist"
              .formatted(name, relation.name().name()));
    }
    if (number < 1
        || number > relation.attributes().size()
        || !relation.attributes().get(number - 1).column().isVisible()) {
      return Optional.empty();
    }
    int columnIndex =
        IntStream.iterate(0, index -> index + 1)
            .filter(index -> relation.toAttributeNumber(index) == number)
            .findFirst()
            .orElseThrow();
    return Optional.of(
        hasAny(
            user,
            getAcl(catalog, relation),
            List.of(columnIndex),
            privileges,
            Privilege.OF_COLUMNS));
  }

  private static Optional<Boolean> hasSchemaPrivilege(
      SystemCatalog catalog, Principal user, List<Object> keys, String privileges) {
    Object key = keys.getFirst();
    Optional<String> name =
        key instanceof Long oid ? catalog.findSchemaName(oid) : Optional.of((String) key);
    return name.map(
        found ->
            hasAny(
                user,
                catalog.getSchemaAcl(found),
                Requirement.WHOLE_OBJECT,
                privileges,
                Securable.Kind.SCHEMA.listPrivileges()));
  }

  private static Optional<Boolean> hasDatabasePrivilege(
      SystemCatalog catalog, Principal user, List<Object> keys, String privileges) {
    if (keys.getFirst() instanceof String name && !name.equals(Securable.DATABASE.name())) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
    return keys.getFirst() instanceof Long oid && oid != ServerRows.DATABASE_OID
        ? Optional.empty()
        : Optional.of(
            hasAny(
                user,
                catalog.getAcl(Securable.DATABASE),
                Requirement.WHOLE_OBJECT,
                privileges,
                Securable.Kind.DATABASE.listPrivileges()));
  }

  private static Acl getAcl(SystemCatalog catalog, RelationEntry relation) {
    SchemaObject object = relation.owner();
    if (object == null) {
      return createSystemAcl(
          Securable.Kind.TABLE,
          relation.name().name().equals("pg_authid") ? List.of() : List.of(Privilege.SELECT));
    }
    Acl acl = catalog.getAcl(Securable.of(object));
    return relation.index() == null
        ? acl
        : Acl.createInitial(acl.kind(), acl.objectId(), acl.owner());
  }

  static Acl createSystemAcl(Securable.Kind kind, List<Privilege> publicPrivileges) {
    return Acl.createInitial(kind, 0, Roles.INITIAL_SUPERUSER)
        .addGrants(Grant.listGrants(Grant.PUBLIC, Roles.INITIAL_SUPERUSER, publicPrivileges));
  }

  private static boolean hasAny(
      Principal user,
      Acl acl,
      List<Integer> columnIndexes,
      String privileges,
      Set<Privilege> applicable) {
    boolean isAnyHeld = false;
    for (String text : splitPrivileges(privileges)) {
      Privilege privilege =
          Privilege.findByName(text.replace(GRANT_OPTION, ""))
              .filter(applicable::contains)
              .orElseThrow(() -> createUnrecognized(text));
      isAnyHeld |=
          text.endsWith(GRANT_OPTION)
              ? user.hasGrantOption(acl, privilege, columnIndexes)
              : user.hasPrivilege(acl, privilege, columnIndexes);
    }
    return isAnyHeld;
  }

  private static List<String> splitPrivileges(String text) {
    return Stream.of(text.split(",", -1)).map(part -> Strings.toLowerCase(part.strip())).toList();
  }

  private static SqlException createUnrecognized(String privilege) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + privilege + "\"");
  }
}
