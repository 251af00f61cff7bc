package io.turnstile.sql.access;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.catalog.Schemas;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.transaction.KeyReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Evaluates the privileges of one session in one snapshot. It keeps the roles that it has read. */
public final class PrivilegeChecker implements Authorizer {
  private final KeyReader reader;
  private final Roles roles;
  private final Identity identity;
  private final Map<String, Principal> principalsByName = new HashMap<>();
  private boolean isIdentityVerified;

  PrivilegeChecker(KeyReader reader, Map<String, FileRole> fileUsers, Identity identity) {
    this.reader = reader;
    this.identity = identity;
    // A session keeps the kind of its login, and its file role, when the file changes.
    Map<String, FileRole> users = new HashMap<>(fileUsers);
    switch (identity.login()) {
      case Identity.FileLogin login -> users.put(login.name(), login.role());
      case Identity.RoleLogin login -> users.remove(login.name());
      case Identity.OwnerLogin _ -> {}
    }
    roles = new Roles(reader, users);
  }

  public Roles getRoles() {
    return roles;
  }

  /** Returns the current user, or fails if the login has lost the right to act as that. */
  public Principal getPrincipal() {
    if (!isIdentityVerified && !(identity.login() instanceof Identity.OwnerLogin)) {
      verifyIdentity();
      isIdentityVerified = true;
    }
    return getPrincipal(identity.currentUser());
  }

  public Principal getPrincipal(String roleName) {
    return principalsByName.computeIfAbsent(
        roleName,
        _ -> {
          RoleDefinition role = roles.getRole(roleName);
          return new Principal(role, roles.listInheritedRoles(role));
        });
  }

  /** Returns the role that has logged in, unless it has been dropped or renamed. */
  public Optional<RoleDefinition> findLoginRole() {
    return roles
        .findRole(identity.login().name())
        .filter(
            role ->
                !(identity.login() instanceof Identity.RoleLogin login)
                    || login.oid() == role.oid());
  }

  public boolean isMember(RoleDefinition member, String roleName) {
    return member.hasAttribute(Attribute.SUPERUSER)
        || roles.listAssumableRoles(member).contains(roleName);
  }

  private void verifyIdentity() {
    String loginName = identity.login().name();
    RoleDefinition login =
        findLoginRole()
            .orElseThrow(
                () ->
                    createDenial(
                        "permission denied: role \"" + loginName + "\" was dropped or renamed"));
    RoleDefinition sessionUser = getAssumedRole(identity.sessionUser());
    if (!identity.sessionUser().equals(loginName) && !login.hasAttribute(Attribute.SUPERUSER)) {
      throw createDenial("permission denied to set session authorization");
    }
    if (!isMember(sessionUser, getAssumedRole(identity.currentUser()).name())) {
      throw createDenial("permission denied to set role \"" + identity.currentUser() + "\"");
    }
  }

  private RoleDefinition getAssumedRole(String name) {
    return roles
        .findRole(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist"));
  }

  public static SqlException createDenial(String message) {
    return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }

  @Override
  public @Nullable Requirement findViolation(Requirements requirements) {
    return requirements.getElements().stream()
        .filter(requirement -> !isMet(requirement))
        .findFirst()
        .orElse(null);
  }

  private boolean isMet(Requirement requirement) {
    Principal user = getPrincipal();
    return switch (requirement) {
      case Requirement.SchemaUsage usage ->
          user.isSuperuser()
              || QualifiedName.isSystemSchema(usage.schemaName())
              || Schemas.findSchema(reader, usage.schemaName())
                  .map(schema -> isMet(Requirement.of(Securable.of(schema), Privilege.USAGE)))
                  .orElse(false);
      case Requirement.ObjectUse use -> {
        Securable view = use.view();
        Principal principal = view == null ? user : getPrincipal(Acl.read(reader, view).owner());
        yield principal.isSuperuser() || hasAnyPrivilege(principal, use);
      }
    };
  }

  private boolean hasAnyPrivilege(Principal principal, Requirement.ObjectUse use) {
    Acl acl = Acl.read(reader, use.object());
    return use.privileges().stream()
        .anyMatch(privilege -> principal.hasPrivilege(acl, privilege, use.columnIndexes()));
  }

  public boolean isOwner(Securable object) {
    return getPrincipal().isSuperuser()
        || getPrincipal().hasPrivilegesOf(Acl.read(reader, object).owner());
  }

  public void requireOwner(Securable object) {
    if (!isOwner(object)) {
      throw createDenial("must be owner of " + object);
    }
  }

  /** {@code action} completes "must be superuser to". */
  public void requireSuperuser(String action) {
    if (!getPrincipal().isSuperuser()) {
      throw createDenial("must be superuser to " + action);
    }
  }

  public void requireMember(String roleName) {
    if (!isMember(getPrincipal().role(), roleName)) {
      throw createDenial("must be member of role \"" + roleName + "\"");
    }
  }
}
