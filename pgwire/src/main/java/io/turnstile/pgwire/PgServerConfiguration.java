package io.turnstile.pgwire;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.runtime.MemoryBudget;
import java.net.InetSocketAddress;
import java.util.Optional;

/**
 * The options of the SQL listener.
 *
 * @param security empty under {@code --insecure}: no TLS, no password, and the admin role
 * @param unbudgetedConnectionCount how many sockets have their {@link #HEAP_BYTES_PER_CONNECTION}
 *     outside {@code memoryBudget}; each further one reserves them, or is refused
 * @param memoryBudget shared by all large messages, prepared statements and retained results
 * @param threadNamePrefix of the threads that run statements, whose names decide their priority
 */
public record PgServerConfiguration(
    InetSocketAddress address,
    Optional<PgSecurity> security,
    int maxConnectionCount,
    int unbudgetedConnectionCount,
    MemoryBudget memoryBudget,
    Optional<ClusterSlots> replicationSlots,
    String threadNamePrefix) {
  /**
   * The most that a connection holds without a charge: its objects, its small buffers, and the
   * guaranteed parts of its allowances. See journal/bugs/connections-in-small-heap.md.
   */
  public static final int HEAP_BYTES_PER_CONNECTION = 72 << 10;
}
