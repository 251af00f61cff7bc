package io.turnstile.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One HTTP endpoint.
 *
 * @param handler receives the request body, on the HTTP thread
 */
record Route(Access access, Function<byte[], CompletableFuture<Response>> handler) {
  /** Who may call a route, and with which method. */
  enum Access {
    /** GET by anyone, with or without TLS. */
    PUBLIC,
    /** GET by any user. */
    USER,
    /** GET by an administrator. */
    ADMIN_READ,
    /** POST by an administrator. */
    ADMIN
  }

  static Route createImmediate(Access access, Supplier<Response> handler) {
    return new Route(access, _ -> CompletableFuture.completedFuture(handler.get()));
  }
}
