package io.turnstile.membership.identity;

import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.VersionGate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the change log, shards, view and voter state of a new cluster's first node. */
record ClusterCreator(JoinDependencies node, IdentityResolver.Listener listener, Executor worker) {
  private static final Logger logger = LoggerFactory.getLogger(ClusterCreator.class);
  private static final int FIRST_NODE_ID = 1;

  /** Completes with the node ID. Blocks, and can be repeated after any failure or crash. */
  CompletableFuture<Integer> createCluster(
      Identity identity, NodeDescriptor descriptor, int configuredShardCount) {
    boolean isRestored = identity.restoredShardCount() > 0;
    int shardCount = isRestored ? identity.restoredShardCount() : configuredShardCount;
    logger.info("Creating clusterId={} with shardCount={}", identity.clusterId(), shardCount);
    Cursor cursor =
        isRestored
            ? Cursor.createRestored(identity.clusterId())
            : Cursor.createInitial(identity.clusterId());
    var member = new Member(FIRST_NODE_ID, descriptor, cursor.position(), Optional.empty(), true);
    VersionGate gate = node.environment().getVersionGate();
    // A restored cluster keeps its backup's version, so it can still be rolled back.
    ClusterVersion version =
        isRestored ? gate.getAdmittedVersion() : gate.getRelease().maxVersion();
    gate.admitVersion(version);
    var membership =
        new Membership(
                identity.clusterId(),
                cursor.position(),
                shardCount,
                0,
                FIRST_NODE_ID,
                FIRST_NODE_ID + 1,
                List.of(member))
            .withClusterVersion(version);
    node.changeLog().reset(cursor);
    CompletableFuture<Void> shardsCreated =
        isRestored
            ? node.store().replaceShardCursors(shardCount, cursor)
            : node.store().createShards(shardCount, cursor);
    return shardsCreated.thenApplyAsync(
        _ -> {
          node.membershipView().offer(membership);
          listener.onBootstrap(membership, cursor);
          return FIRST_NODE_ID;
        },
        worker);
  }
}
