package io.turnstile.sql.access;

import org.jspecify.annotations.Nullable;

/**
 * Who a session is.
 *
 * @param sessionUser differs from the login after {@code SET SESSION AUTHORIZATION}
 * @param currentUser differs from {@code sessionUser} after {@code SET ROLE}; its privileges apply
 */
public record Identity(Login login, String sessionUser, String currentUser) {
  /** The user that has authenticated. */
  public sealed interface Login {
    String name();
  }

  /** A user of the users file, or any other than a stored role under {@code --insecure}. */
  public record FileLogin(String name, FileRole role) implements Login {}

  /** A stored role. {@code oid} distinguishes it from a later one of that name. */
  public record RoleLogin(String name, long oid) implements Login {}

  /** The owner of a table, while its expression runs for a user who has not chosen to run it. */
  public record OwnerLogin(String name) implements Login {}

  /** For work of the system itself that evaluates only immutable expressions. */
  public static Identity ofSystem(String userName) {
    return ofLogin(new FileLogin(userName, FileRole.ADMIN));
  }

  /** Returns the identity with only the privileges of {@code ownerName}. */
  public Identity switchToOwner(String ownerName) {
    return ownerName.equals(currentUser)
        ? this
        : new Identity(new OwnerLogin(ownerName), sessionUser, ownerName);
  }

  public static Identity ofLogin(Login login) {
    return new Identity(login, login.name(), login.name());
  }

  /** Returns null unless the users file alone decides what the session may do now. */
  public @Nullable FileRole findFileRole() {
    return login instanceof FileLogin user && currentUser.equals(user.name) ? user.role : null;
  }
}
