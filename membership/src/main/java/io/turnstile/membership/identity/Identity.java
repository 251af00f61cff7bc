package io.turnstile.membership.identity;

import io.turnstile.transport.Address;
import java.util.Optional;
import java.util.UUID;

/**
 * What a node remembers about itself. A copy of its data directory has the same value.
 *
 * @param nodeId zero until the first registration is known to have committed
 * @param isBootstrapping whether this directory is to create the cluster, and has not finished
 * @param hasUnverifiedShards whether a copied shard has not had its digest compared yet
 * @param restoredShardCount the shards from a backup that a new cluster starts with; otherwise zero
 * @param location empty until the first start, and in a version 1 file
 */
public record Identity(
    UUID diskId,
    UUID clusterId,
    int nodeId,
    boolean isBootstrapping,
    boolean hasUnverifiedShards,
    int restoredShardCount,
    Optional<Location> location,
    Removal removal) {
  /**
   * Where the node last ran.
   *
   * @param directoryFingerprint see {@link Machine#getDirectoryFingerprint}
   */
  public record Location(
      Address peerAddress,
      int moveCount,
      Optional<String> directoryFingerprint,
      MachineId machineId) {}

  /** What the directory records about its node's removal from the cluster. */
  public enum Removal {
    NONE,
    REMOVED,
    /** The next start registers under a new node ID. */
    REJOIN_REQUESTED
  }

  static Identity createForReplica(UUID diskId, UUID clusterId, boolean hasUnverifiedShards) {
    return new Identity(
        diskId, clusterId, 0, false, hasUnverifiedShards, 0, Optional.empty(), Removal.NONE);
  }

  static Identity createForNewCluster(UUID diskId, UUID clusterId, int restoredShardCount) {
    return new Identity(
        diskId, clusterId, 0, true, false, restoredShardCount, Optional.empty(), Removal.NONE);
  }

  /** Returns the identity after a committed registration, which ends any request to rejoin. */
  public Identity withNodeId(int value) {
    return new Identity(
        diskId, clusterId, value, false, hasUnverifiedShards, 0, location, Removal.NONE);
  }

  public Identity withUnverifiedShards(boolean value) {
    return new Identity(
        diskId, clusterId, nodeId, isBootstrapping, value, restoredShardCount, location, removal);
  }

  Identity withLocation(Location value) {
    return new Identity(
        diskId,
        clusterId,
        nodeId,
        isBootstrapping,
        hasUnverifiedShards,
        restoredShardCount,
        Optional.of(value),
        removal);
  }

  Identity withRemoval(Removal value) {
    return new Identity(
        diskId,
        clusterId,
        nodeId,
        isBootstrapping,
        hasUnverifiedShards,
        restoredShardCount,
        location,
        value);
  }

  int getMoveCount() {
    return location.map(Location::moveCount).orElse(0);
  }
}
