package io.turnstile.pgwire;

import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.type.DateTimes;
import java.time.Instant;
import java.util.Optional;

/**
 * What a client logs in as.
 *
 * @param verifier empty if no password is valid
 */
record Account(Identity.Login login, Optional<ScramVerifier> verifier, boolean canReplicate) {
  static Account ofFileUser(String name, FileRole role, Optional<ScramVerifier> verifier) {
    return new Account(
        new Identity.FileLogin(name, role), verifier, role.includes(FileRole.REPLICATION));
  }

  static Account ofRole(RoleDefinition role) {
    boolean hasExpired =
        role.validUntil().filter(end -> end < DateTimes.fromInstant(Instant.now())).isPresent();
    return new Account(
        new Identity.RoleLogin(role.name(), role.oid()),
        role.verifier().filter(_ -> !hasExpired).map(ScramVerifier::parse),
        role.hasAttribute(RoleDefinition.Attribute.REPLICATION)
            || role.hasAttribute(RoleDefinition.Attribute.SUPERUSER));
  }

  static Account ofUnknownUser(String name) {
    return new Account(new Identity.RoleLogin(name, 0), Optional.empty(), false);
  }
}
