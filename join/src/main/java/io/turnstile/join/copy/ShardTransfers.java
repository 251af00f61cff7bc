package io.turnstile.join.copy;

import io.turnstile.join.JoinProgress;
import io.turnstile.log.ChangeLog;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.EventLoop;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkRelay;
import io.turnstile.snapshot.source.SnapshotSource;
import io.turnstile.storage.Store;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's uploads, and the copiers of its generations, of which at most one is active. The entry
 * point of this package; used on the event loop unless a method says otherwise.
 */
public final class ShardTransfers {
  private static final Logger logger = LoggerFactory.getLogger(ShardTransfers.class);

  private final CopyContext context;
  private final SnapshotCopier.SharedParts sharedParts;
  private final SnapshotSource source;
  private final SnapshotCopier liveCopier;
  private final Store.Listener damageListener;

  /**
   * Starts serving snapshots to other nodes.
   *
   * @param damageListener learns, on {@code loop}, of an open shard that must be copied again
   */
  public ShardTransfers(
      JoinDependencies node,
      JoinConfiguration configuration,
      CopyLimits limits,
      EventLoop loop,
      JoinProgress progress,
      BooleanSupplier isReady,
      PeerShards peerShards,
      Store.Listener damageListener) {
    this.damageListener = damageListener;
    TransferContext transfer =
        TransferContext.create(
            node.environment(), node.network(), loop, limits, progress.getCopyProgress());
    context =
        new CopyContext(
            transfer,
            configuration.dataDirectory(),
            configuration.descriptor().peerAddress(),
            progress,
            node.changeLog(),
            node.store(),
            node.membershipView());
    sharedParts =
        new SnapshotCopier.SharedParts(
            progress,
            peerShards,
            new ChunkRelay(context),
            new IncomingDirectory(context),
            new RepairBackoff(transfer));
    liveCopier =
        new SnapshotCopier(context, sharedParts, peerShards.getVerification(), Optional.empty());
    source =
        new SnapshotSource(
            context,
            isReady,
            peerShards.getRowDoubt(),
            peerShards::canOfferShard,
            this::reportDamage);
    source.start();
  }

  public SnapshotCopier getLiveCopier() {
    return liveCopier;
  }

  /** Returns a copier into a successor generation, which reuses the live generation's files. */
  public SnapshotCopier createSuccessorCopier(ChangeLog changeLog, Store store) {
    return new SnapshotCopier(
        context.withTarget(changeLog, store), sharedParts, ShardTrust.NONE, Optional.of(context));
  }

  /** Callable on any thread. */
  public void setMaxBytesPerSecond(OptionalLong bytesPerSecond) {
    context.transfer().setMaxBytesPerSecond(bytesPerSecond);
  }

  /** Callable on any thread. */
  public void pauseUploads() {
    context.transfer().pauseUploads();
  }

  /**
   * Publishes whether the disk lacks its reserve, for a successor that has stalled outside its
   * copy. On a full disk, not even its log can start.
   *
   * @param isWaitingForLog whether it is complete, and waits for a live log that lacks space
   */
  public void reportLowDiskSpace(boolean isWaitingForLog) {
    CopyProgress progress = context.transfer().progress();
    if (isWaitingForLog || context.isDiskSpaceLow()) {
      progress.setWaitReason(
          CopyLimit.DISK_SPACE,
          "the disk of dataDirectory=%s has only freeBytes=%d%s"
              .formatted(
                  context.dataDirectory(), context.getFreeBytes(), LocalLimits.OLD_DATA_REMEDY));
    } else {
      progress.clearWaitReason(CopyLimit.DISK_SPACE);
    }
  }

  /** Ends the uploads of a live shard, and tells its copier. */
  public void handleShardLost(int shardIndex) {
    source.endLeases(shardIndex);
    liveCopier.handleShardLost(shardIndex);
  }

  /** Starts the repair of an open shard whose damage has failed a read, if a peer can have it. */
  public void handleReadFailure(int shardIndex, String reason) {
    source.endLeases(shardIndex);
    if (context.getMembership().members().size() > 1) {
      reportDamage(shardIndex, reason);
    }
  }

  /**
   * Reads, checkpoints, receivers and the scrub can all find the same damage, and a second report
   * would restart the repair. The store suspects the file in any case, so no copy reuses it, and
   * the scrub reports it again if it outlasts the repair.
   */
  private void reportDamage(int shardIndex, String reason) {
    if (sharedParts.peerShards().isShardMissing(shardIndex)) {
      logger.debug("The repair of shardIndex={} has already begun: {}", shardIndex, reason);
    } else if (sharedParts.backoff().allowsRepair(shardIndex)) {
      damageListener.onShardLost(shardIndex, reason);
    } else {
      logger.error(
          "shardIndex={} is damaged, and no node sent an intact copy in its last repair: {}",
          shardIndex,
          reason);
    }
  }
}
