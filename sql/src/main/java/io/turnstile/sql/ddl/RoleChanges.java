package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.DefaultAcl;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.access.RoleDefinition.Membership;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.parser.AccessStatement;
import io.turnstile.sql.parser.AccessStatement.RoleName;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Creates, alters and drops roles and their memberships, under the rules of PostgreSQL 15. */
final class RoleChanges {
  private final SchemaEditor editor;
  private final Transaction transaction;
  private final PrivilegeChecker checker;
  private final Identity identity;

  /** Its reads are validated, so no change can name a role that is dropped concurrently. */
  private final Roles roles;

  RoleChanges(SchemaEditor editor) {
    this.editor = editor;
    transaction = editor.getTransaction();
    checker = editor.getChecker();
    identity = editor.getContext().getIdentity();
    roles = checker.getRoles().withReader(transaction);
  }

  void executeStatement(AccessStatement.RoleStatement statement) {
    switch (statement) {
      case AccessStatement.CreateRole create -> createRole(create);
      case AccessStatement.AlterRole alter -> alterRole(alter);
      case AccessStatement.RenameRole rename -> renameRole(rename.name(), rename.newName());
      case AccessStatement.ChangeRoleSetting change -> changeSetting(change);
      case AccessStatement.DropRoles drop ->
          drop.names().forEach(name -> dropRole(name, drop.isIfExists()));
      case AccessStatement.ChangeMemberships change -> changeMemberships(change);
    }
  }

  /** Returns the name that {@code role} stands for, which need not exist. */
  String resolveName(RoleName role) {
    return switch (role.kind()) {
      case NAMED -> role.name();
      case CURRENT_USER -> identity.currentUser();
      case SESSION_USER -> identity.sessionUser();
      case PUBLIC -> "public";
    };
  }

  boolean exists(String name) {
    return roles.findDefinition(name).isPresent();
  }

  /** Returns the owner of the objects that the session creates. */
  String getCreatorName() {
    return identity.findFileRole() != null
        ? Roles.INITIAL_SUPERUSER
        : retainRole(identity.currentUser());
  }

  /**
   * Returns the name of a role that the catalog is about to mention. A user of the users file gets
   * a record, so that no later role inherits its privileges.
   */
  String referenceRole(RoleName role) {
    String name = retainRole(resolveName(role));
    if (!name.equals(Roles.INITIAL_SUPERUSER)) {
      warnIfFileUser(name);
    }
    return name;
  }

  private String retainRole(String name) {
    RoleDefinition role = getDefinition(name);
    if (!Roles.isBuiltIn(name) && Roles.findStoredRole(transaction, name).isEmpty()) {
      Roles.putRole(transaction, role);
    }
    return name;
  }

  RoleDefinition getDefinition(String name) {
    return roles.findDefinition(name).orElseThrow(() -> Roles.createUndefined(name));
  }

  private void warnIfFileUser(String name) {
    if (roles.isFileUser(name)) {
      editor
          .getContext()
          .sendWarning(
              SqlState.WARNING,
              "this applies to user \""
                  + name
                  + "\" only once it has been removed from the users file");
    }
  }

  private void createRole(AccessStatement.CreateRole create) {
    RoleDefinition role =
        applyOptions(
            RoleDefinition.create(create.name(), SchemaObject.toOid(editor.allocateId())),
            create.options());
    for (Attribute attribute :
        List.of(Attribute.SUPERUSER, Attribute.REPLICATION, Attribute.BYPASSRLS)) {
      if (role.hasAttribute(attribute)) {
        checker.requireSuperuser("create a role with " + attribute);
      }
    }
    requireCreateRole("create role");
    requireFreeName(role.name());
    Roles.putRole(transaction, role);
    create.memberships().forEach(this::changeMemberships);
  }

  private void requireFreeName(String name) {
    requireUnreservedName(name);
    if (exists(name)) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
  }

  private static void requireUnreservedName(String name) {
    if (name.startsWith("pg_") || name.equals("public") || name.equals("none")) {
      throw new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
    }
  }

  private void requireCreateRole(String action) {
    if (!checker.getPrincipal().hasAttribute(Attribute.CREATEROLE)) {
      throw PrivilegeChecker.createDenial("permission denied to " + action);
    }
  }

  /** Considers both the users file and the definition that follows it. */
  private void requireSuperuserIfRoleHas(String name, Attribute attribute, String action) {
    if (getDefinition(name).hasAttribute(attribute)
        || roles.getRole(name).hasAttribute(attribute)) {
      checker.requireSuperuser(action + " a role with " + attribute);
    }
  }

  private void alterRole(AccessStatement.AlterRole alter) {
    String name = resolveName(alter.role());
    RoleDefinition role = getDefinition(name);
    requireUnreservedName(name);
    Map<Attribute, Boolean> attributes = alter.options().attributes();
    requireSuperuserIfRoleHas(name, Attribute.SUPERUSER, "alter");
    requireSuperuserIfRoleHas(name, Attribute.REPLICATION, "alter");
    if (Stream.of(Attribute.SUPERUSER, Attribute.REPLICATION, Attribute.BYPASSRLS)
        .anyMatch(attributes::containsKey)) {
      checker.requireSuperuser("change SUPERUSER, REPLICATION or BYPASSRLS");
    }
    // Any user can change its own password.
    if (!attributes.isEmpty()
        || alter.options().validUntil() != null
        || !name.equals(identity.currentUser())) {
      requireCreateRole("alter role");
    }
    RoleDefinition changed = applyOptions(role, alter.options());
    if (name.equals(Roles.INITIAL_SUPERUSER) && !changed.hasAttribute(Attribute.SUPERUSER)) {
      throw PrivilegeChecker.createDenial("role \"" + name + "\" must remain a superuser");
    }
    if (!changed.attributes().containsAll(role.attributes())) {
      AccessControl.recordRevocation(transaction);
    }
    warnIfFileUser(name);
    Roles.putRole(transaction, changed);
  }

  private RoleDefinition applyOptions(RoleDefinition role, AccessStatement.RoleOptions options) {
    String password = options.password();
    String validUntil = options.validUntil();
    return new RoleDefinition(
        role.name(),
        role.oid(),
        Stream.of(Attribute.values())
            .filter(
                attribute ->
                    options.attributes().getOrDefault(attribute, role.hasAttribute(attribute)))
            .toList(),
        password == null
            ? role.verifier()
            : Optional.of(password)
                .filter(text -> !text.isEmpty())
                .map(RoleChanges::createVerifier),
        validUntil == null
            ? role.validUntil()
            : Optional.of(
                (Long)
                    SqlType.TIMESTAMPTZ.parseText(validUntil, editor.getContext().getTimeZone())),
        role.memberships(),
        role.settings());
  }

  private static String createVerifier(String password) {
    if (password.matches("md5[0-9a-f]{32}")) {
      throw SqlException.createUnsupported("an MD5 password");
    }
    try {
      return (password.startsWith("SCRAM-SHA-256$")
              ? ScramVerifier.parse(password)
              : ScramVerifier.create(password))
          .format();
    } catch (IllegalArgumentException e) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "invalid password: " + e.getMessage())
          .withHint("psql's \\password accepts any password, and sends only its verifier.");
    }
  }

  private void changeSetting(AccessStatement.ChangeRoleSetting change) {
    String roleName = resolveName(change.role());
    RoleDefinition role = getDefinition(roleName);
    requireUnreservedName(roleName);
    requireSuperuserIfRoleHas(roleName, Attribute.SUPERUSER, "alter");
    if (!roleName.equals(identity.currentUser())) {
      requireCreateRole("alter role");
    }
    String name = change.name();
    List<RoleDefinition.Setting> settings = new ArrayList<>();
    for (RoleDefinition.Setting setting : role.settings()) {
      if (name == null || setting.name().equalsIgnoreCase(name)) {
        // Only a user who can set a parameter can reset it.
        var _ = editor.getContext().normalizeSetting(setting.name(), setting.value());
      } else {
        settings.add(setting);
      }
    }
    if (name != null && change.value().isPresent()) {
      settings.add(
          new RoleDefinition.Setting(
              name, editor.getContext().normalizeSetting(name, change.value().get())));
    }
    warnIfFileUser(roleName);
    Roles.putRole(transaction, role.withSettings(settings));
  }

  private void renameRole(String name, String newName) {
    RoleDefinition role = getDefinition(name);
    if (isInUse(name) || Roles.isBuiltIn(name) || roles.isFileUser(name)) {
      requireUnreservedName(name);
      throw SqlException.createUnsupported(
          "renaming the current user, a built-in role or a user of the users file");
    }
    requireFreeName(newName);
    requireSuperuserIfRoleHas(name, Attribute.SUPERUSER, "rename");
    requireCreateRole("rename role");
    Roles.deleteRole(transaction, name);
    Roles.putRole(transaction, role.withName(newName));
    changeMembers(
        name, membership -> Stream.of(new Membership(newName, membership.hasAdminOption())));
    Acl.listStored(transaction).stream()
        .filter(acl -> acl.namesRole(name))
        .forEach(acl -> acl.replaceRole(name, newName).write(transaction));
    for (DefaultAcl acl : DefaultAcl.listStored(transaction)) {
      if (acl.namesRole(name)) {
        acl.delete(transaction);
        acl.replaceRole(name, newName).write(transaction);
      }
    }
    AccessControl.recordRevocation(transaction);
  }

  private boolean isInUse(String name) {
    return List.of(identity.login().name(), identity.sessionUser(), identity.currentUser())
        .contains(name);
  }

  private void dropRole(String name, boolean isIfExists) {
    requireCreateRole("drop role");
    if (!exists(name)) {
      editor.failUnless(
          isIfExists, SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
      return;
    }
    if (isInUse(name) || roles.isFileUser(name)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          isInUse(name)
              ? "current user cannot be dropped"
              : "user \"" + name + "\" must first be removed from the users file");
    }
    requireSuperuserIfRoleHas(name, Attribute.SUPERUSER, "drop");
    if (Roles.isBuiltIn(name)) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop role " + name + " because it is required by the database system");
    }
    List<String> dependents = new OwnerChanges(editor).describeDependents(name);
    if (!dependents.isEmpty()) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "role \"" + name + "\" cannot be dropped because some objects depend on it")
          .withDetail(String.join("\n", dependents))
          .withHint("Use REASSIGN OWNED and DROP OWNED.");
    }
    Roles.deleteRole(transaction, name);
    changeMembers(name, _ -> Stream.empty());
    AccessControl.recordRevocation(transaction);
  }

  /** Replaces each membership in {@code roleName}. */
  private void changeMembers(String roleName, Function<Membership, Stream<Membership>> change) {
    for (RoleDefinition member : Roles.listStoredRoles(transaction)) {
      List<Membership> memberships =
          member.memberships().stream()
              .flatMap(
                  membership ->
                      membership.roleName().equals(roleName)
                          ? change.apply(membership)
                          : Stream.of(membership))
              .toList();
      if (!memberships.equals(member.memberships())) {
        Roles.putRole(transaction, member.withMemberships(memberships));
      }
    }
  }

  private void changeMemberships(AccessStatement.ChangeMemberships change) {
    for (RoleName writtenRole : change.roles()) {
      String roleName = retainRole(resolveName(writtenRole));
      requireSuperuserIfRoleHas(roleName, Attribute.SUPERUSER, "change the members of");
      if (!checker.getPrincipal().hasAttribute(Attribute.CREATEROLE)
          && !roles.hasAdminOption(checker.getPrincipal().role(), roleName)) {
        throw PrivilegeChecker.createDenial("must have admin option on role \"" + roleName + "\"");
      }
      for (RoleName writtenMember : change.members()) {
        RoleDefinition member = getDefinition(referenceRole(writtenMember));
        if (change.isGrant()) {
          addMembership(member, new Membership(roleName, change.hasAdminOption()));
        } else {
          removeMembership(member, roleName, change.hasAdminOption());
        }
      }
    }
  }

  private void addMembership(RoleDefinition member, Membership added) {
    String roleName = added.roleName();
    if (roleName.equals(Roles.DATABASE_OWNER) || member.name().equals(Roles.DATABASE_OWNER)) {
      throw SqlException.createUnsupported("a membership of or in " + Roles.DATABASE_OWNER);
    }
    if (roles.listAssumableRoles(getDefinition(roleName)).contains(member.name())) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"".formatted(roleName, member.name()));
    }
    List<Membership> memberships = new ArrayList<>(member.memberships());
    if (memberships.contains(added) || memberships.contains(new Membership(roleName, true))) {
      editor.sendNotice(
          "role \"%s\" is already a member of role \"%s\"".formatted(member.name(), roleName));
      return;
    }
    memberships.remove(new Membership(roleName, false));
    memberships.add(added);
    Roles.putRole(transaction, member.withMemberships(memberships));
  }

  private void removeMembership(RoleDefinition member, String roleName, boolean isOnlyOption) {
    List<Membership> memberships = new ArrayList<>(member.memberships());
    if (!memberships.removeIf(membership -> membership.roleName().equals(roleName))) {
      editor
          .getContext()
          .sendWarning(
              SqlState.WARNING,
              "role \"%s\" is not a member of role \"%s\"".formatted(member.name(), roleName));
      return;
    }
    if (isOnlyOption) {
      memberships.add(new Membership(roleName, false));
    }
    Roles.putRole(transaction, member.withMemberships(memberships));
    AccessControl.recordRevocation(transaction);
  }
}
