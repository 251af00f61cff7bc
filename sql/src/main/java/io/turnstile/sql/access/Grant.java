package io.turnstile.sql.access;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One privilege that {@code grantor} has given. Declaration order is the format.
 *
 * @param grantee a role's name, or {@link #PUBLIC}
 * @param columnIndex an index into the columns of the table or view, or {@link #WHOLE_OBJECT}
 */
public record Grant(
    String grantee, String grantor, Privilege privilege, int columnIndex, boolean isGrantable) {
  public static final String PUBLIC = "";
  public static final int WHOLE_OBJECT = -1;

  public static List<Grant> listGrants(
      String grantee, String grantor, Collection<Privilege> privileges) {
    return privileges.stream()
        .map(privilege -> new Grant(grantee, grantor, privilege, WHOLE_OBJECT, false))
        .toList();
  }

  /** Returns {@code grants} with one for each grantee, grantor, privilege and column. */
  public static List<Grant> mergeGrants(Stream<Grant> grants) {
    Map<Grant, Grant> merged = new LinkedHashMap<>();
    grants.forEach(
        grant ->
            merged.merge(
                grant.withOption(false),
                grant,
                (first, second) -> first.isGrantable ? first : second));
    return List.copyOf(merged.values());
  }

  public Grant withOption(boolean newIsGrantable) {
    return new Grant(grantee, grantor, privilege, columnIndex, newIsGrantable);
  }

  public boolean namesRole(String roleName) {
    return grantee.equals(roleName) || grantor.equals(roleName);
  }

  public Grant replaceRole(String oldName, String newName) {
    return new Grant(
        grantee.equals(oldName) ? newName : grantee,
        grantor.equals(oldName) ? newName : grantor,
        privilege,
        columnIndex,
        isGrantable);
  }

  /** Returns whether this gives {@code otherPrivilege} on that column, or on the whole object. */
  boolean covers(Privilege otherPrivilege, int otherColumnIndex) {
    return privilege == otherPrivilege
        && (columnIndex == WHOLE_OBJECT || columnIndex == otherColumnIndex);
  }
}
