package io.turnstile.pgwire;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.runtime.MemoryBudget;
import java.net.InetSocketAddress;
import java.util.Optional;

/**
 * The options of the SQL listener.
 *
 * @param security empty under {@code --insecure}: no TLS, no password, and the admin role
 * @param memoryBudget shared by all large messages, prepared statements and retained results
 */
public record PgServerConfiguration(
    InetSocketAddress address,
    Optional<PgSecurity> security,
    int maxConnectionCount,
    MemoryBudget memoryBudget,
    Optional<ClusterSlots> replicationSlots) {
  /** Configures a listener that refuses replication connections. */
  public PgServerConfiguration(
      InetSocketAddress listenAddress,
      Optional<PgSecurity> security,
      int maxConnectionCount,
      MemoryBudget memoryBudget) {
    this(listenAddress, security, maxConnectionCount, memoryBudget, Optional.empty());
  }
}
