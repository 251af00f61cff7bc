package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.DefaultAcl;
import io.turnstile.sql.access.Grant;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Schema;
import io.turnstile.sql.catalog.SchemaObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows and the columns of the system tables that describe roles and privileges. */
final class AccessRows {
  private static final Map<Attribute, String> ATTRIBUTE_COLUMNS =
      Map.of(
          Attribute.SUPERUSER,
          "rolsuper",
          Attribute.INHERIT,
          "rolinherit",
          Attribute.CREATEROLE,
          "rolcreaterole",
          Attribute.CREATEDB,
          "rolcreatedb",
          Attribute.LOGIN,
          "rolcanlogin",
          Attribute.REPLICATION,
          "rolreplication",
          Attribute.BYPASSRLS,
          "rolbypassrls");

  private AccessRows() {}

  static List<RoleDefinition> listRoles(SystemCatalog catalog) {
    return catalog.getCachedValue("roles", () -> catalog.getChecker().getRoles().listRoles());
  }

  static Map<String, Long> listRoleOids(SystemCatalog catalog) {
    return catalog.getCachedValue(
        "role OIDs",
        () ->
            listRoles(catalog).stream()
                .collect(Collectors.toMap(RoleDefinition::name, RoleDefinition::oid)));
  }

  static Optional<String> findRoleName(SystemCatalog catalog, long oid) {
    return Optional.ofNullable(
        catalog
            .getCachedValue(
                "role names",
                () ->
                    listRoles(catalog).stream()
                        .collect(
                            Collectors.toMap(
                                RoleDefinition::oid, RoleDefinition::name, (first, _) -> first)))
            .get(oid));
  }

  /** Returns 0 for {@link Grant#PUBLIC}. */
  static long getRoleOid(SystemCatalog catalog, String name) {
    return name.equals(Grant.PUBLIC) ? 0 : catalog.getChecker().getPrincipal(name).role().oid();
  }

  /** {@code object} is null for a built-in relation or type. */
  static long getOwnerOid(SystemCatalog catalog, @Nullable SchemaObject object) {
    return object == null
        ? Roles.INITIAL_SUPERUSER_OID
        : getRoleOid(catalog, catalog.getAcl(Securable.of(object)).owner());
  }

  static void addRoles(SystemCatalog catalog, Rows rows) {
    for (RoleDefinition role : listRoles(catalog)) {
      addRole(role, rows).set("rolpassword", "********").set("rolconfig", formatSettings(role));
    }
  }

  /** The rows of {@code pg_authid}, which have the verifiers. */
  static void addCredentials(SystemCatalog catalog, Rows rows) {
    if (!catalog.getCurrentPrincipal().isSuperuser()) {
      throw PrivilegeChecker.createDenial("permission denied for table pg_authid");
    }
    listRoles(catalog)
        .forEach(role -> addRole(role, rows).set("rolpassword", role.verifier().orElse(null)));
  }

  private static Rows.Row addRole(RoleDefinition role, Rows rows) {
    Rows.Row row =
        rows.addRow()
            .set("oid", role.oid())
            .set("rolname", role.name())
            .set("rolconnlimit", -1)
            .set("rolvaliduntil", role.validUntil().orElse(null));
    ATTRIBUTE_COLUMNS.forEach(
        (attribute, columnName) -> row.set(columnName, role.hasAttribute(attribute)));
    return row;
  }

  private static @Nullable List<String> formatSettings(RoleDefinition role) {
    return role.settings().isEmpty()
        ? null
        : role.settings().stream().map(setting -> setting.name() + "=" + setting.value()).toList();
  }

  static void addSettings(SystemCatalog catalog, Rows rows) {
    listRoles(catalog).stream()
        .filter(role -> !role.settings().isEmpty())
        .forEach(
            role ->
                rows.addRow().set("setrole", role.oid()).set("setconfig", formatSettings(role)));
  }

  static void addMemberships(SystemCatalog catalog, Rows rows) {
    for (RoleDefinition member : listRoles(catalog)) {
      for (RoleDefinition.Membership membership : member.memberships()) {
        rows.addRow()
            .set("roleid", getRoleOid(catalog, membership.roleName()))
            .set("member", member.oid())
            .set("grantor", Roles.INITIAL_SUPERUSER_OID)
            .set("admin_option", membership.hasAdminOption());
      }
    }
  }

  static void addDefaultAcls(SystemCatalog catalog, Rows rows) {
    Map<Long, Long> schemaOids =
        catalog.listSchemas().stream().collect(Collectors.toMap(Schema::id, Schema::getOid));
    for (DefaultAcl acl : DefaultAcl.listStored(catalog.createStoredCatalog().getReader())) {
      rows.addRow()
          .set(
              "oid",
              catalog.deriveOid(
                  "default ACL " + acl.owner() + " " + acl.schemaId() + " " + acl.kind()))
          .set("defaclrole", getRoleOid(catalog, acl.owner()))
          .set("defaclnamespace", schemaOids.getOrDefault(acl.schemaId(), 0L))
          .set(
              "defaclobjtype",
              acl.kind() == Securable.Kind.TABLE
                  ? "r"
                  : acl.kind() == Securable.Kind.SEQUENCE ? "S" : "n")
          .set("defaclacl", AclItems.formatGrants(acl.grants()));
    }
  }

  /** Returns null if the object has its initial privileges. */
  static @Nullable List<String> formatAcl(Acl acl) {
    List<Grant> grants =
        acl.grants().stream().filter(grant -> grant.columnIndex() == Grant.WHOLE_OBJECT).toList();
    return grants.equals(Acl.createInitial(acl.kind(), acl.objectId(), acl.owner()).grants())
        ? null
        : AclItems.formatGrants(grants);
  }

  static @Nullable List<String> formatColumnAcl(
      SystemCatalog catalog, RelationEntry relation, int attributeNumber) {
    SchemaObject object = relation.owner();
    if (object == null || relation.index() != null) {
      return null;
    }
    List<Grant> grants =
        catalog.getAcl(Securable.of(object)).grants().stream()
            .filter(
                grant ->
                    grant.columnIndex() != Grant.WHOLE_OBJECT
                        && relation.toAttributeNumber(grant.columnIndex()) == attributeNumber)
            .toList();
    return grants.isEmpty() ? null : AclItems.formatGrants(grants);
  }
}
