package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.AccessControl;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.PrivilegeChecker;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.RoleDefinition.Attribute;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.InspectingReader;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Decides whether one session may log in, change its role, and stay open. */
final class SessionAccess {
  /** What a session starts with. */
  record Defaults(boolean isSuperuser, List<RoleDefinition.Setting> settings) {}

  private final AccessControl control;
  private final Identity loginIdentity;

  /** Returns the session's transaction if that can have changed roles. */
  private Supplier<Optional<Transaction>> changingTransaction = Optional::empty;

  private volatile boolean isReplicating;

  /** Used by the thread that calls {@link #isLoginRevoked}. */
  private long checkedRevocationCount = -1;

  SessionAccess(AccessControl control, Identity.Login login) {
    this.control = control;
    loginIdentity = Identity.ofLogin(login);
  }

  Identity.Login getLogin() {
    return loginIdentity.login();
  }

  void setChangingTransaction(Supplier<Optional<Transaction>> supplier) {
    changingTransaction = supplier;
  }

  /** Fails if the authenticated user may not open a session. */
  Defaults admitLogin() {
    FileRole fileRole = loginIdentity.findFileRole();
    if (fileRole != null) {
      return new Defaults(fileRole == FileRole.ADMIN, List.of());
    }
    return control.readLocally(
        loginIdentity,
        checker -> {
          RoleDefinition role =
              checker
                  .findLoginRole()
                  .filter(found -> found.hasAttribute(Attribute.LOGIN))
                  .orElseThrow(
                      () ->
                          new SqlException(
                              SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                              "role \"" + getLogin().name() + "\" is not permitted to log in"));
          checker.require(Requirement.of(Securable.DATABASE, Privilege.CONNECT));
          return new Defaults(role.hasAttribute(Attribute.SUPERUSER), role.settings());
        });
  }

  /**
   * Fails unless the login can act as {@code identity}, and returns whether that is a superuser.
   * Each statement verifies the identity again, so a stale success is harmless.
   */
  boolean admitIdentity(Identity identity) {
    FileRole fileRole = identity.findFileRole();
    if (fileRole != null && identity.equals(loginIdentity)) {
      return fileRole == FileRole.ADMIN;
    }
    Function<KeyReader, Boolean> check =
        reader -> control.createChecker(reader, identity).getPrincipal().isSuperuser();
    Optional<Transaction> own = changingTransaction.get();
    if (own.isPresent()) {
      return check.apply(new InspectingReader(own.get()));
    }
    try (Transaction transaction = control.beginLocally()) {
      return check.apply(transaction);
    } catch (SqlException _) {
      // The node may not have applied a grant that has been acknowledged.
      return control.readStrictly(check::apply);
    }
  }

  /** Decides by the newest state that this node has. */
  boolean hasAttribute(Identity identity, Attribute attribute) {
    FileRole fileRole = identity.findFileRole();
    return fileRole != null
        ? Roles.translateFileUser(identity.currentUser(), 0, fileRole).hasAttribute(attribute)
        : control.readLocally(identity, checker -> checker.getPrincipal().hasAttribute(attribute));
  }

  /** Fails unless {@code identity} is a superuser after every acknowledged change. */
  void requireSuperuser(Identity identity) {
    if (identity.findFileRole() != FileRole.ADMIN
        && !control.readStrictly(
            transaction ->
                control.createChecker(transaction, identity).getPrincipal().isSuperuser())) {
      throw PrivilegeChecker.createDenial("must be superuser to run this statement");
    }
  }

  /** Makes the session end when its login loses {@code REPLICATION}. */
  void markReplicating() {
    isReplicating = true;
  }

  /** Returns whether the login's role has been dropped, or may no longer stream changes. */
  boolean isLoginRevoked(long revocationCount) {
    if (getLogin() instanceof Identity.FileLogin || revocationCount == checkedRevocationCount) {
      return false;
    }
    boolean isRevoked =
        control.readLocally(
            loginIdentity,
            checker ->
                checker.findLoginRole().isEmpty()
                    || (isReplicating
                        && !checker.getPrincipal().hasAttribute(Attribute.REPLICATION)));
    checkedRevocationCount = revocationCount;
    return isRevoked;
  }
}
