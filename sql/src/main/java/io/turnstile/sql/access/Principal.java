package io.turnstile.sql.access;

import io.turnstile.sql.access.RoleDefinition.Attribute;
import java.util.List;
import java.util.SequencedSet;

/**
 * A role with all that it inherits.
 *
 * @param roleNames its own name first
 */
public record Principal(RoleDefinition role, SequencedSet<String> roleNames) {
  public boolean isSuperuser() {
    return role.hasAttribute(Attribute.SUPERUSER);
  }

  /** A superuser counts as having every attribute. */
  public boolean hasAttribute(Attribute attribute) {
    return isSuperuser() || role.hasAttribute(attribute);
  }

  public boolean hasPrivilegesOf(String roleName) {
    return isSuperuser() || roleNames.contains(roleName);
  }

  /** Returns whether the role sees the activity and the statements of {@code userName}. */
  public boolean canMonitor(String userName) {
    return hasPrivilegesOf(userName) || hasPrivilegesOf(Roles.READ_ALL_STATS);
  }

  /** {@code columnIndexes} are those of {@link Requirement.ObjectUse}. */
  public boolean hasPrivilege(Acl acl, Privilege privilege, List<Integer> columnIndexes) {
    return hasPrivilegeOnAll(acl.kind(), privilege)
        || areColumnsCovered(
            acl.grants().stream()
                .filter(grant -> grant.privilege() == privilege && isGrantee(grant))
                .toList(),
            columnIndexes);
  }

  public boolean hasGrantOption(Acl acl, Privilege privilege, List<Integer> columnIndexes) {
    return hasPrivilegesOf(acl.owner())
        || areColumnsCovered(
            acl.grants().stream()
                .filter(
                    grant ->
                        grant.privilege() == privilege && grant.isGrantable() && isGrantee(grant))
                .toList(),
            columnIndexes);
  }

  private boolean isGrantee(Grant grant) {
    return grant.grantee().equals(Grant.PUBLIC) || roleNames.contains(grant.grantee());
  }

  private static boolean areColumnsCovered(List<Grant> grants, List<Integer> columnIndexes) {
    return !grants.isEmpty()
        && columnIndexes.stream()
            .allMatch(
                columnIndex ->
                    grants.stream()
                        .anyMatch(grant -> grant.covers(grant.privilege(), columnIndex)));
  }

  private boolean hasPrivilegeOnAll(Securable.Kind kind, Privilege privilege) {
    boolean isSchemaUsage = kind == Securable.Kind.SCHEMA && privilege == Privilege.USAGE;
    boolean isWrite =
        privilege == Privilege.INSERT
            || privilege == Privilege.UPDATE
            || privilege == Privilege.DELETE;
    return isSuperuser()
        || ((isSchemaUsage || privilege == Privilege.SELECT)
            && roleNames.contains(Roles.READ_ALL_DATA))
        || ((isSchemaUsage || isWrite) && roleNames.contains(Roles.WRITE_ALL_DATA));
  }
}
