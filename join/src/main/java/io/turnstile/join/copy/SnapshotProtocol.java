package io.turnstile.join.copy;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Codec;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.UUID;

/** The messages of a copy. A source answers all but {@link #LIST_CHUNKS}, which joiners answer. */
final class SnapshotProtocol {
  /** A snapshot that a source shares; {@code cursor} is at or before the snapshot's own. */
  record SharedSnapshot(int shardIndex, Cursor cursor, boolean isActive) {}

  /** A source's snapshots. Any that it creates later is at or after {@code appliedCursor}. */
  record Offer(Cursor appliedCursor, List<SharedSnapshot> snapshots) {}

  /** Asks for a shared or new snapshot whose cursor is at or after {@code minimumPosition}. */
  record OpenRequest(int shardIndex, LogPosition minimumPosition) {}

  /**
   * Asks which chunks to fetch from the source, and renews the lease.
   *
   * @param unavailableChunks some chunks that the joiner needs and none of its peers offers
   * @param isStarved whether its peers have offered nothing new for a while
   */
  record Claim(
      UUID snapshotId, int chunkCount, List<Integer> unavailableChunks, boolean isStarved) {}

  record Grant(boolean hasLease, List<Integer> chunkIndexes) {}

  /** How much of a holder's list of stored chunks, in arrival order, a joiner has seen. */
  record ListOffset(UUID snapshotId, long listId, int offset) {}

  record ListRequest(List<ListOffset> offsets) {}

  /** {@code cachedChunkIndexes} are those that the holder can send without reading its disk. */
  record ChunkList(ListOffset next, List<Integer> chunkIndexes, List<Integer> cachedChunkIndexes) {}

  /** Has one entry for each requested snapshot that the peer holds. */
  record ListResponse(List<ChunkList> lists) {}

  record ChunkRequest(UUID snapshotId, int chunkIndex) {}

  static final RpcMethod<RpcMethod.Empty, Offer> LIST_SNAPSHOTS =
      RpcMethod.of("copy.listSnapshots", TrafficClass.CONTROL, RpcMethod.Empty.class, Offer.class);
  static final RpcMethod<OpenRequest, SnapshotManifest> OPEN_SNAPSHOT =
      RpcMethod.of(
          "copy.openSnapshot", TrafficClass.CONTROL, OpenRequest.class, SnapshotManifest.class);
  static final RpcMethod<Claim, Grant> CLAIM_CHUNKS =
      RpcMethod.of("copy.claimChunks", TrafficClass.CONTROL, Claim.class, Grant.class);
  static final RpcMethod<ListRequest, ListResponse> LIST_CHUNKS =
      RpcMethod.of("copy.listChunks", TrafficClass.CONTROL, ListRequest.class, ListResponse.class);

  /** Tells a source that a snapshot could not be installed, so that it verifies its own files. */
  static final RpcMethod<UUID, RpcMethod.Empty> REPORT_REJECTION =
      RpcMethod.of("copy.reportRejection", TrafficClass.CONTROL, UUID.class, RpcMethod.Empty.class);

  static final BulkMethod<ChunkRequest> FETCH_SOURCE_CHUNK =
      new BulkMethod<>("copy.fetchSourceChunk", Codec.derive(ChunkRequest.class));
  static final BulkMethod<ChunkRequest> FETCH_RELAYED_CHUNK =
      new BulkMethod<>("copy.fetchRelayedChunk", Codec.derive(ChunkRequest.class));

  private SnapshotProtocol() {}
}
