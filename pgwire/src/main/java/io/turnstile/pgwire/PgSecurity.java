package io.turnstile.pgwire;

import io.netty.handler.ssl.SslContext;
import io.turnstile.sql.access.FileRole;
import java.net.SocketAddress;
import java.util.List;
import java.util.Optional;

/**
 * The server certificate and the users, which can change at any time. With it, every connection
 * needs TLS and SCRAM-SHA-256. Thread-safe; no method blocks.
 */
public interface PgSecurity {
  /** The ALPN name that the TLS context must offer, for clients that skip the SSL request. */
  String APPLICATION_PROTOCOL = "postgresql";

  SslContext getTlsContext();

  List<PgUser> getUsers();

  /** Returns whether {@code userName} exists and has at least {@code role}. */
  default boolean isAuthorized(String userName, FileRole role) {
    return getUsers().stream()
        .anyMatch(user -> user.name().equals(userName) && user.role().includes(role));
  }

  /**
   * Reports a wrong password. The name of an unknown user is omitted, because it can be a mistyped
   * password.
   */
  void recordFailedLogin(Optional<String> userName, SocketAddress clientAddress);
}
