package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.ChunkRanges;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Demand;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.tracker.ChunkTracker;
import io.turnstile.snapshot.tracker.InitialTransferDurations;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A receiver's own tracker, for a download whose source fails. It polls other joiners for the
 * chunks that they hold, so they need not agree on a successor of the source. Used on the event
 * loop. See journal/lost-source.md.
 */
final class PeerTracker {
  private static final Duration POLL_PERIOD = Duration.ofMillis(400);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final GroupId LOCAL_GROUP_ID = new GroupId("", 0);

  /** The tracker names a holder of this group only for chunks that the local group lacks. */
  private static final GroupId REMOTE_GROUP_ID = new GroupId("", 1);

  private final TransferContext context;
  private final Download download;
  private final List<ChunkScheduler.Peer> peers;
  private final ChunkTracker tracker;
  private final Set<Integer> pendingNodeIds = new HashSet<>();

  /** By node ID, as of the last poll. A peer that did not answer holds nothing. */
  private final Map<Integer, BitSet> heldChunks = new HashMap<>();

  /** By node ID, the claims in the session that stands for the peer in {@link #tracker}. */
  private final Map<Integer, Long> claimCounts = new HashMap<>();

  private long lastPollNanos;

  PeerTracker(TransferContext context, Download download, List<ChunkScheduler.Peer> peers) {
    this.context = context;
    this.download = download;
    this.peers = peers;
    tracker =
        new ChunkTracker(
            download.getChunkCount(),
            download.getManifest().sourceNodeId(),
            context.environment().getRandom(),
            new InitialTransferDurations(),
            _ -> false);
    lastPollNanos = context.getNowNanos() - POLL_PERIOD.toNanos();
  }

  /** Returns whether each peer has answered or failed a poll. */
  boolean hasPolledAllPeers() {
    return heldChunks.size() == peers.size();
  }

  /** Returns whether a peer holds a chunk that the download lacks. */
  boolean hasMissingChunks() {
    return hasMissingChunksWithout(List.of());
  }

  Grant grantChunks(Claim claim) {
    if (context.hasElapsed(POLL_PERIOD, lastPollNanos)) {
      lastPollNanos = context.getNowNanos();
      peers.forEach(this::pollPeer);
    }
    Demand demand = claim.demand();
    return applyClaim(
        new Claim(
            claim.snapshotId(),
            claim.receiverId(),
            LOCAL_GROUP_ID,
            claim.sessionId(),
            claim.sequenceNumber(),
            claim.report(),
            new Demand(
                demand.chunkCount(),
                demand.windowSize(),
                demand.offeredCount(),
                demand.linkLoads(),
                // No source can replace a slow holder.
                hasMissingChunksWithout(demand.excludedNodeIds())
                    ? demand.excludedNodeIds()
                    : List.of(),
                demand.isDiskBound())));
  }

  private boolean hasMissingChunksWithout(List<Integer> excludedNodeIds) {
    var chunks = new BitSet();
    heldChunks.forEach(
        (nodeId, held) -> {
          if (!excludedNodeIds.contains(nodeId)) {
            chunks.or(held);
          }
        });
    chunks.andNot(download.getContents().storedChunks);
    return !chunks.isEmpty();
  }

  private void pollPeer(ChunkScheduler.Peer peer) {
    if (pendingNodeIds.add(peer.nodeId())) {
      context
          .loop()
          .onCompletion(
              context
                  .network()
                  .call(
                      peer.address(),
                      SnapshotProtocol.LIST_HELD_CHUNKS,
                      download.getManifest().snapshotId(),
                      POLL_TIMEOUT),
              ranges -> recordHeldChunks(peer, ranges),
              _ -> recordHeldChunks(peer, ChunkRanges.EMPTY));
    }
  }

  private void recordHeldChunks(ChunkScheduler.Peer peer, ChunkRanges ranges) {
    pendingNodeIds.remove(peer.nodeId());
    var chunks = new BitSet();
    ranges.forEachIndex(download.getChunkCount(), chunks::set);
    BitSet previousChunks =
        Objects.requireNonNullElseGet(heldChunks.put(peer.nodeId(), chunks), BitSet::new);
    if (chunks.equals(previousChunks)) {
      return;
    }
    var newChunks = (BitSet) chunks.clone();
    newChunks.andNot(previousChunks);
    // Only a new session can withdraw chunks.
    boolean hasLostChunks =
        previousChunks.cardinality() + newChunks.cardinality() > chunks.cardinality();
    long sequenceNumber = hasLostChunks ? 0 : claimCounts.getOrDefault(peer.nodeId(), 0L);
    claimCounts.put(peer.nodeId(), sequenceNumber + 1);
    var _ =
        applyClaim(
            new Claim(
                download.getManifest().snapshotId(),
                peer.nodeId(),
                peer.isInSameZone() ? LOCAL_GROUP_ID : REMOTE_GROUP_ID,
                /* sessionId= */ 0,
                sequenceNumber,
                new SnapshotProtocol.Report(
                    ChunkRanges.EMPTY,
                    hasLostChunks ? ranges : ChunkRanges.of(newChunks),
                    ChunkRanges.EMPTY,
                    ChunkRanges.EMPTY),
                Demand.NONE));
  }

  private Grant applyClaim(Claim claim) {
    return tracker.grantChunks(claim, /* tryReserveUpload= */ _ -> false, context.getNowNanos());
  }
}
