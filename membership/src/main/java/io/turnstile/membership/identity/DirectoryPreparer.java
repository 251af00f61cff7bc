package io.turnstile.membership.identity;

import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.Voter;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.Identity.Location;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the identity, the view and the voter state that a {@link Decision} requires. Each step can
 * be repeated after a failure or a crash. Confined to the resolver's event loop.
 */
final class DirectoryPreparer {
  private static final Logger logger = LoggerFactory.getLogger(DirectoryPreparer.class);

  private final JoinDependencies node;
  private final JoinConfiguration configuration;
  private final EventLoop loop;
  private final Executor worker;
  private final IdentityStore store;
  private final IdentityResolver.Listener listener;

  /** See {@link StartPolicy.LocalLog#isCurrent}. */
  private final BooleanSupplier isDirectoryCurrent;

  /**
   * The disk ID of a directory that needs a new one. Constant, so that registering is idempotent.
   */
  private final UUID newDiskId;

  DirectoryPreparer(
      JoinDependencies node,
      JoinConfiguration configuration,
      EventLoop loop,
      Executor worker,
      IdentityStore store,
      IdentityResolver.Listener listener,
      BooleanSupplier isDirectoryCurrent) {
    this.node = node;
    this.configuration = configuration;
    this.loop = loop;
    this.worker = worker;
    this.store = store;
    this.listener = listener;
    this.isDirectoryCurrent = isDirectoryCurrent;
    newDiskId = node.environment().generateUuid();
  }

  /** Returns the configured descriptor with the stored disk ID and move count. */
  NodeDescriptor createDescriptor() {
    return createDescriptor(store.get().diskId(), store.get().getMoveCount());
  }

  /** Returns the descriptor that registers the node ID for {@link #replaceIdentity}. */
  NodeDescriptor createReplicaDescriptor() {
    return createDescriptor(newDiskId, 0);
  }

  private NodeDescriptor createDescriptor(UUID diskId, int moveCount) {
    return configuration
        .descriptor()
        .withIdentity(diskId, moveCount)
        .withRelease(node.environment().getVersionGate().getRelease());
  }

  CompletableFuture<Void> createCluster() {
    Identity identity =
        store
            .find()
            .orElseGet(
                () ->
                    Identity.createForNewCluster(newDiskId, node.environment().generateUuid(), 0));
    int moveCount =
        identity.getMoveCount()
            + (identity.location().isEmpty() || isAtStoredAddress(identity) ? 0 : 1);
    Identity located = locate(identity, moveCount);
    node.network().bindCluster(located.clusterId());
    CompletableFuture<Void> written = store.write(located);
    var creator = new ClusterCreator(node, listener, worker);
    NodeDescriptor descriptor = createDescriptor();
    return written
        .thenComposeAsync(
            _ -> creator.createCluster(located, descriptor, configuration.shardCount()), worker)
        .thenComposeAsync(nodeId -> store.write(located.withNodeId(nodeId)), loop);
  }

  /** The disk ID is kept only at its address, because copies of a restored directory share it. */
  CompletableFuture<Void> prepareJoin(Membership view) {
    Optional<Identity> stored = store.find();
    UUID diskId =
        stored
            .filter(identity -> isAtStoredAddress(identity) && !identity.isBootstrapping())
            .map(Identity::diskId)
            .orElse(newDiskId);
    boolean hasUnverifiedShards =
        stored
            .filter(identity -> identity.hasUnverifiedShards() || identity.isBootstrapping())
            .isPresent();
    node.network().bindCluster(view.clusterId());
    Identity identity =
        locate(Identity.createForReplica(diskId, view.clusterId(), hasUnverifiedShards), 0);
    return CompletableFuture.runAsync(
            () -> {
              admitVersion(view);
              listener.onVoterStateObsolete();
            },
            worker)
        .thenComposeAsync(_ -> store.write(identity), loop)
        .thenRunAsync(() -> node.membershipView().offer(view), worker);
  }

  CompletableFuture<Void> resume(Membership view, int moveCount) {
    int nodeId = store.get().nodeId();
    boolean isMove =
        view.findMember(nodeId)
            .filter(member -> member.descriptor().moveCount() < moveCount)
            .isPresent();
    Identity located = locate(store.get(), moveCount);
    if (!isMove) {
      // A full disk must not keep a voter from starting.
      return CompletableFuture.runAsync(() -> adoptView(view, nodeId), worker)
          .thenComposeAsync(
              _ -> store.write(located).exceptionallyCompose(_ -> CompletableFuture.allOf()), loop);
    }
    logger.info("nodeId={} has moved to peerAddress={}", nodeId, getOwnAddress());
    CompletableFuture<Void> written = store.write(located);
    Membership movedView = view.withMoves(List.of(createDescriptor()));
    return written.thenRunAsync(() -> adoptView(movedView, nodeId), worker);
  }

  /**
   * A log whose manifests were both damaged can have lost its voters. The view supplies them only
   * if this node led the log's last term as the only voter. Should the view be stale, the voter
   * mark still proves that this log has every later change of voters that the node has proposed.
   * Blocks.
   */
  private void adoptView(Membership view, int nodeId) {
    admitVersion(view);
    node.membershipView().offer(view);
    LogState log = node.changeLog().getState();
    List<Voter> voters = view.members().stream().filter(Member::isVoter).map(Voter::of).toList();
    if (log.hasLog()
        && log.voters().isEmpty()
        && isDirectoryCurrent.getAsBoolean()
        && view.term() == log.lastTerm()
        && !view.position().isAfter(log.last().position())
        && view.sequencerNodeId() == nodeId
        && voters.size() == 1
        && voters.getFirst().nodeId() == nodeId) {
      logger.warn(
          "The change log names no voters; continuing with nodeId={} as the only one", nodeId);
      node.changeLog().initializeVoters(log.last(), voters);
    }
  }

  /** Fails where an offer would be ignored. Blocks. */
  private void admitVersion(Membership view) {
    node.environment().getVersionGate().admitVersion(view.clusterVersion());
  }

  CompletableFuture<Void> replaceIdentity(int nodeId) {
    Identity previous = store.get();
    logger.info(
        "The data directory of nodeId={} is now the new replica nodeId={}",
        previous.nodeId(),
        nodeId);
    Identity identity =
        locate(
                Identity.createForReplica(
                    newDiskId, previous.clusterId(), previous.hasUnverifiedShards()),
                0)
            .withNodeId(nodeId);
    return CompletableFuture.runAsync(
            () -> {
              new FormerNodeIds(node.environment().getDisk(), configuration.dataDirectory())
                  .addId(previous.nodeId());
              listener.onVoterStateObsolete();
            },
            worker)
        .thenComposeAsync(_ -> store.write(identity), loop);
  }

  private Identity locate(Identity identity, int moveCount) {
    return identity.withLocation(
        new Location(
            getOwnAddress(),
            moveCount,
            configuration.machine().getDirectoryFingerprint(),
            configuration.machine().getMachineId()));
  }

  private boolean isAtStoredAddress(Identity identity) {
    return identity
        .location()
        .filter(last -> last.peerAddress().equals(getOwnAddress()))
        .isPresent();
  }

  private Address getOwnAddress() {
    return configuration.descriptor().peerAddress();
  }
}
