package io.turnstile.server.http;

import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgUser;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.ScramVerifier;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Checks HTTP Basic credentials against the SQL users. Thread-safe. */
final class BasicAuthenticator {
  private static final String SCHEME = "Basic ";

  /** Credentials that {@code verifier} accepted. A reload of the users replaces the verifier. */
  @SuppressWarnings("ArrayRecordComponent") // Compared in constant time only.
  private record AcceptedLogin(ScramVerifier verifier, byte[] credentials) {}

  private final PgSecurity security;

  /** Each user's last login, so that polling does not repeat the key derivation. */
  private final Map<String, AcceptedLogin> acceptedLogins = new ConcurrentHashMap<>();

  /** An unknown name takes as long as a wrong password, so that the time reveals no names. */
  private final ScramVerifier unknownUserVerifier =
      ScramVerifier.createUnmatchable(new byte[1], "");

  BasicAuthenticator(PgSecurity security) {
    this.security = security;
  }

  /** Key derivations take milliseconds, and run on {@code derivationExecutor}. */
  CompletableFuture<Optional<FileRole>> authenticate(
      @Nullable String authorization, SocketAddress clientAddress, Executor derivationExecutor) {
    byte[] credentials = decodeCredentials(authorization);
    String[] nameAndPassword = new String(credentials, StandardCharsets.UTF_8).split(":", 2);
    if (nameAndPassword.length != 2) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    String name = nameAndPassword[0];
    Optional<PgUser> user =
        security.getUsers().stream().filter(entry -> entry.name().equals(name)).findFirst();
    ScramVerifier verifier = user.map(PgUser::verifier).orElse(unknownUserVerifier);
    AcceptedLogin accepted = acceptedLogins.get(name);
    if (accepted != null
        && accepted.verifier().equals(verifier)
        && MessageDigest.isEqual(credentials, accepted.credentials())) {
      return CompletableFuture.completedFuture(user.map(PgUser::role));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          if (!verifier.matches(nameAndPassword[1])) {
            security.recordFailedLogin(user.map(PgUser::name), clientAddress);
            return Optional.empty();
          }
          acceptedLogins.put(name, new AcceptedLogin(verifier, credentials));
          return user.map(PgUser::role);
        },
        derivationExecutor);
  }

  /** Returns no bytes for a header that is absent or malformed. */
  private static byte[] decodeCredentials(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      return new byte[0];
    }
    try {
      return Base64.getDecoder().decode(authorization.substring(SCHEME.length()).strip());
    } catch (IllegalArgumentException e) {
      return new byte[0];
    }
  }
}
