package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.Release;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * A client of the peer network of the cluster that {@code --endpoints} names.
 *
 * @param status that of the first endpoint that serves, or else of the first that answers
 */
public record ClusterConnection(ClusterEndpoints endpoints, NettyNetwork network, NodeStatus status)
    implements AutoCloseable {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SLOT_CHANGE_RETRY_TIMEOUT = Duration.ofSeconds(20);

  public static ClusterConnection open(ClusterEndpoints endpoints) {
    return open(endpoints, endpoints.fetchStatus());
  }

  /** Connects to the cluster of the endpoint that has answered {@code status}. */
  static ClusterConnection open(ClusterEndpoints endpoints, NodeStatus status) {
    if (status.members().isEmpty()) {
      throw createNotServingError(status);
    }
    Release.CURRENT.checkSupports("the cluster", getClusterVersion(status));
    NettyNetwork network;
    try {
      network =
          NettyNetwork.createClient(endpoints.getSecrets().map(SecretsDirectory::getClientPeerTls));
    } catch (IllegalArgumentException e) {
      throw BackupException.createInvalidValueError(
          "--secrets-dir", String.valueOf(e.getMessage()));
    }
    network.bindCluster(UUID.fromString(status.clusterId()));
    return new ClusterConnection(endpoints, network, status);
  }

  UUID getClusterId() {
    return UUID.fromString(status.clusterId());
  }

  /** A release before cluster versions reports none, and then refuses the connection itself. */
  static ClusterVersion getClusterVersion(NodeStatus status) {
    return ClusterVersion.max(new ClusterVersion(status.clusterVersion()), ClusterVersion.FIRST);
  }

  public List<Address> listMemberAddresses() {
    return listMemberAddresses(status);
  }

  List<Address> listDownAddresses() {
    return status.members().stream()
        .filter(member -> member.liveness() == Member.Liveness.DOWN)
        .map(member -> Address.parse(member.peerAddress()))
        .toList();
  }

  static List<Address> listMemberAddresses(NodeStatus status) {
    return status.members().stream().map(member -> Address.parse(member.peerAddress())).toList();
  }

  /** Returns the peer address of the endpoint, and fails unless it serves. */
  Address getServingAddress() {
    return status.members().stream()
        .filter(
            member ->
                member.nodeId() == status.nodeId() && status.state() == JoinStatus.State.SERVING)
        .map(member -> Address.parse(member.peerAddress()))
        .findFirst()
        .orElseThrow(() -> createNotServingError(status));
  }

  /**
   * Returns the endpoint's peer address, and then those of the other members, serving replicas
   * first.
   */
  List<Address> listSourceAddresses() {
    Stream<Address> others =
        status.members().stream()
            .sorted(
                Comparator.comparing((NodeStatus.MemberStatus member) -> !member.serving())
                    .thenComparing(NodeStatus.MemberStatus::sequencer)
                    .thenComparing(NodeStatus.MemberStatus::voter))
            .map(member -> Address.parse(member.peerAddress()));
    return Stream.concat(Stream.of(getServingAddress()), others).distinct().toList();
  }

  /** Appends a barrier through the endpoint, or else through any other member. */
  Cursor appendBarrierThroughAnyMember() {
    Address preferred = getServingAddress();
    try {
      return appendBarrier(network, preferred);
    } catch (CompletionException failure) {
      for (Address address : listMemberAddresses()) {
        try {
          if (!address.equals(preferred)) {
            return appendBarrier(network, address);
          }
        } catch (CompletionException e) {
          failure.addSuppressed(e);
        }
      }
      throw failure;
    }
  }

  /** Commits {@code changes} through the first member that can, the sequencer first. */
  BackupProtocol.CommittedSlots changeSlots(List<SlotChange> changes) {
    long deadlineNanos = System.nanoTime() + SLOT_CHANGE_RETRY_TIMEOUT.toNanos();
    List<Address> addresses =
        status.members().stream()
            .sorted(
                Comparator.comparing((NodeStatus.MemberStatus member) -> !member.sequencer())
                    .thenComparing(member -> !member.serving()))
            .map(member -> Address.parse(member.peerAddress()))
            .toList();
    List<String> problems = new ArrayList<>();
    for (Address address : addresses) {
      try {
        return startSlotChange(address, changes).join();
      } catch (CompletionException e) {
        problems.add(String.valueOf(Futures.unwrapFailure(e).getMessage()));
        if (System.nanoTime() - deadlineNanos >= 0) {
          break;
        }
      }
    }
    throw new BackupException(Kind.CONNECTION_FAILURE, String.join("; ", problems));
  }

  CompletableFuture<BackupProtocol.CommittedSlots> startSlotChange(
      Address address, List<SlotChange> changes) {
    return network.call(
        address,
        changes.stream().allMatch(BackupProtocol::isArchiveChange)
            ? BackupProtocol.CHANGE_ARCHIVE_SLOTS
            : BackupProtocol.CHANGE_SLOTS,
        new BackupProtocol.SlotChanges(getClusterId(), changes),
        BackupProtocol.SLOT_CHANGE_TIMEOUT.plusSeconds(1));
  }

  /** Reads the certificates again, for new connections. Returns the reason if they are unusable. */
  Optional<String> reloadCertificates() {
    try {
      network.reloadTls();
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static Cursor appendBarrier(Network network, Address address) {
    return network
        .call(address, BackupProtocol.APPEND_BARRIER, new RpcMethod.Empty(), CALL_TIMEOUT)
        .join();
  }

  @Override
  public void close() {
    network.close();
  }

  private static BackupException createNotServingError(NodeStatus status) {
    return new BackupException(
        Kind.FAILURE, "no node of --endpoints is serving: " + status.waitReason());
  }
}
