package io.turnstile.server;

import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The options of {@code turnstile start}.
 *
 * @param stateDirectory holds what must outlast the loss of the data directory
 * @param seedAddresses peer addresses of existing nodes
 * @param shouldBootstrap whether to create a cluster if no seed address reports one
 * @param advertisedAddress the peer address that others use; its host also applies to other ports
 * @param shardCount used only when creating a cluster
 * @param maxCopyBytesPerSecond a ceiling on this node's snapshot uploads and downloads
 * @param minLoggedDuration the default of {@code log_min_duration_statement}
 * @param secretsDirectory empty under {@code --insecure}
 */
public record NodeConfiguration(
    Path dataDirectory,
    Path stateDirectory,
    List<Address> seedAddresses,
    boolean shouldBootstrap,
    Address listenAddress,
    Address advertisedAddress,
    Address sqlListenAddress,
    Address httpListenAddress,
    String zone,
    boolean canVote,
    int shardCount,
    long memoryBytes,
    OptionalLong logRetentionBytes,
    OptionalLong maxCopyBytesPerSecond,
    Optional<Duration> minLoggedDuration,
    Optional<Path> secretsDirectory) {
  /** Returns whether {@code address} stands for all interfaces. */
  public static boolean isWildcard(Address address) {
    return address.host().matches("\\[?[0.:]+]?");
  }

  /** Returns the address at which clients reach a listener of this node. */
  Address advertise(Address listenerAddress) {
    boolean usesPeerHost =
        isWildcard(listenerAddress) || listenerAddress.host().equals(listenAddress.host());
    return usesPeerHost
        ? new Address(advertisedAddress.host(), listenerAddress.port())
        : listenerAddress;
  }
}
