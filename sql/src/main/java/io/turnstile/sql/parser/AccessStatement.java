package io.turnstile.sql.parser;

import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.RoleDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A change of roles, privileges or owners as written. */
public sealed interface AccessStatement {
  /** A role as written; {@code name} is empty unless it is {@link Kind#NAMED}. */
  record RoleName(Kind kind, String name) {
    /** How the role is written. */
    public enum Kind {
      NAMED,
      CURRENT_USER,
      SESSION_USER,
      PUBLIC
    }
  }

  /**
   * The options that were written.
   *
   * @param password empty for {@code PASSWORD NULL}
   */
  record RoleOptions(
      Map<RoleDefinition.Attribute, Boolean> attributes,
      @Nullable String password,
      @Nullable String validUntil) {
    @Override
    public String toString() {
      return "attributes=" + attributes;
    }
  }

  /** A statement on roles. */
  sealed interface RoleStatement extends AccessStatement {}

  /** {@code memberships} are those of {@code IN ROLE}, {@code ROLE} and {@code ADMIN}. */
  record CreateRole(String name, RoleOptions options, List<ChangeMemberships> memberships)
      implements RoleStatement {}

  record AlterRole(RoleName role, RoleOptions options) implements RoleStatement {}

  record RenameRole(String name, String newName) implements RoleStatement {}

  /** Without a value, resets the setting; without a name, all settings. */
  record ChangeRoleSetting(RoleName role, @Nullable String name, Optional<String> value)
      implements RoleStatement {}

  record DropRoles(List<String> names, boolean isIfExists) implements RoleStatement {}

  /** With {@code hasAdminOption}, a revocation takes only that option. */
  record ChangeMemberships(
      boolean isGrant, List<RoleName> roles, List<RoleName> members, boolean hasAdminOption)
      implements RoleStatement {}

  /** A privilege, or null for {@code ALL}, on the whole object or on {@code columnNames}. */
  record PrivilegeUse(@Nullable Privilege privilege, List<String> columnNames) {}

  /** With {@code hasGrantOption}, a revocation takes only that option. */
  record PrivilegeChange(
      boolean isGrant,
      List<PrivilegeUse> privileges,
      List<RoleName> grantees,
      boolean hasGrantOption,
      boolean isCascade) {}

  /** The keyword after {@code ON}. No function can exist, so a change of all has no effect. */
  enum TargetType {
    TABLE,
    SEQUENCE,
    SCHEMA,
    DATABASE,
    FUNCTION
  }

  /** With {@code isAllInSchemas}, {@code names} are those of schemas. */
  record ChangePrivileges(
      PrivilegeChange change, TargetType type, boolean isAllInSchemas, List<QualifiedName> names)
      implements AccessStatement {}

  record ChangeDefaultPrivileges(
      PrivilegeChange change, TargetType type, List<RoleName> owners, List<String> schemaNames)
      implements AccessStatement {}

  record ReassignOwned(List<RoleName> owners, RoleName newOwner) implements AccessStatement {}

  record DropOwned(List<RoleName> owners, boolean isCascade) implements AccessStatement {}

  default String getCommandTag() {
    return switch (this) {
      case CreateRole _ -> "CREATE ROLE";
      case AlterRole _, RenameRole _, ChangeRoleSetting _ -> "ALTER ROLE";
      case DropRoles _ -> "DROP ROLE";
      case ChangeMemberships change -> change.isGrant ? "GRANT ROLE" : "REVOKE ROLE";
      case ChangePrivileges change -> change.change.isGrant ? "GRANT" : "REVOKE";
      case ChangeDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
      case ReassignOwned _ -> "REASSIGN OWNED";
      case DropOwned _ -> "DROP OWNED";
    };
  }
}
