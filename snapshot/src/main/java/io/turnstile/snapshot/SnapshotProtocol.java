package io.turnstile.snapshot;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.storage.FileSample;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.UUID;

/**
 * The messages of a transfer. A source answers all but {@link #FETCH_RELAYED_CHUNK} and {@link
 * #LIST_HELD_CHUNKS}, which joiners answer. A receiver is a joiner or a backup.
 */
public final class SnapshotProtocol {
  /** A snapshot that a source shares; {@code cursor} is at or before the snapshot's own. */
  public record SharedSnapshot(int shardIndex, Cursor cursor, boolean isActive) {}

  /**
   * A source's snapshots. Any that it creates later is at or after {@code appliedCursor}.
   *
   * @param isReady whether the source passes its readiness check; otherwise a checkpoint may hang
   */
  public record Offer(Cursor appliedCursor, List<SharedSnapshot> snapshots, boolean isReady) {}

  /** Asks how many bytes of a shard the source has in common with the receiver's old files. */
  public record ComparisonRequest(int shardIndex, FileSample sample) {}

  /** Asks for a shared or new snapshot whose cursor is at or after {@code minimumPosition}. */
  public record OpenRequest(int shardIndex, LogPosition minimumPosition) {}

  /** A snapshot whose files have no format of a later version than {@code clusterVersion}. */
  public record OpenResponse(SnapshotManifest manifest, ClusterVersion clusterVersion) {}

  /**
   * What has changed on a receiver since its previous claim in the same session.
   *
   * @param needed chunks to grant: at first all that are missing, later those whose request failed
   * @param stored chunks that the receiver can relay
   * @param cached those of {@code stored} that it can send without reading its disk
   * @param suspect chunks that the source failed to send, or sent with a wrong checksum
   */
  public record Report(
      ChunkRanges needed, ChunkRanges stored, ChunkRanges cached, ChunkRanges suspect) {
    public static final Report EMPTY =
        new Report(ChunkRanges.EMPTY, ChunkRanges.EMPTY, ChunkRanges.EMPTY, ChunkRanges.EMPTY);
  }

  /** The chunks that a receiver has been granted from the node {@code nodeId} and still awaits. */
  public record LinkLoad(int nodeId, int chunkCount) {}

  /**
   * How many chunks a receiver can take.
   *
   * @param windowSize how many chunk requests it keeps outstanding, over all its snapshots
   * @param offeredCount the chunks of all its snapshots that it lacks and other joiners hold, which
   *     tells how far it is behind them
   * @param linkLoads over all its snapshots; nodes from which it awaits nothing are omitted
   * @param excludedNodeIds nodes, possibly the source, that are slow or failing for this receiver
   * @param isDiskBound whether more links would gain it nothing, so that it prefers waiting for a
   *     cached chunk to having another holder read its disk
   */
  public record Demand(
      int chunkCount,
      int windowSize,
      int offeredCount,
      List<LinkLoad> linkLoads,
      List<Integer> excludedNodeIds,
      boolean isDiskBound) {
    public static final Demand NONE = new Demand(0, 0, 0, List.of(), List.of(), false);
  }

  /**
   * The joiners that exchange chunks with each other. A joiner has the same group for all its
   * snapshots, which bounds the number of its peers.
   *
   * @param index zero for the group of a zone that the source feeds
   */
  public record GroupId(String zone, int index) {
    /** The number of joiners in a full group. */
    public static final int SIZE = 24;
  }

  /**
   * Asks which chunks to fetch from which nodes, and renews the lease. A receiver has one claim
   * outstanding for a snapshot, and starts a new session after one fails.
   *
   * @param receiverId a joiner's node ID, or a negative number for a receiver that uses no relays
   * @param sequenceNumber zero in the first claim of a session, which replaces any earlier session
   */
  public record Claim(
      UUID snapshotId,
      int receiverId,
      GroupId groupId,
      long sessionId,
      long sequenceNumber,
      Report report,
      Demand demand) {}

  /**
   * Consecutive chunks, and the joiner or source from which to fetch them.
   *
   * @param isInitialTransfer whether other joiners wait to fetch them from this receiver
   */
  public record GrantedRun(
      int firstChunkIndex, int chunkCount, int holderNodeId, boolean isInitialTransfer) {
    /** Returns the exclusive end of the run. */
    public int getEndIndex() {
      return firstChunkIndex + chunkCount;
    }
  }

  /** The answer to a {@link Claim}. */
  public sealed interface Grant {
    /**
     * The chunks to fetch.
     *
     * @param offeredCount the further chunks that the receiver could get from other joiners
     * @param limit why the source has withheld chunks, if it has
     */
    record Chunks(List<GrantedRun> runs, int offeredCount, CopyLimit limit) implements Grant {}

    /** The claim does not continue the session that the source knows. */
    record UnknownSession() implements Grant {}

    /** The source no longer has the snapshot. */
    record LeaseEnded() implements Grant {}
  }

  /** Identifies one chunk. */
  public record ChunkRequest(UUID snapshotId, int chunkIndex) {}

  /** Zeros, whose arrival shows that a link carries chunks. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record ProbeData(byte[] bytes) {}

  public static final RpcMethod<RpcMethod.Empty, Offer> LIST_SNAPSHOTS =
      RpcMethod.of("copy.listSnapshots", TrafficClass.CONTROL, RpcMethod.Empty.class, Offer.class);
  public static final RpcMethod<ComparisonRequest, Long> COMPARE_FILES =
      RpcMethod.of("copy.compareFiles", TrafficClass.CONTROL, ComparisonRequest.class, Long.class);
  public static final RpcMethod<OpenRequest, OpenResponse> OPEN_SNAPSHOT =
      RpcMethod.of(
          "copy.openSnapshot", TrafficClass.CONTROL, OpenRequest.class, OpenResponse.class);

  /**
   * Like {@link #OPEN_SNAPSHOT}, but a node that does not serve answers too, for an intact shard.
   */
  public static final RpcMethod<OpenRequest, OpenResponse> OPEN_REPAIR_SNAPSHOT =
      RpcMethod.of(
          "copy.openRepairSnapshot", TrafficClass.CONTROL, OpenRequest.class, OpenResponse.class);

  public static final RpcMethod<Claim, Grant> CLAIM_CHUNKS =
      RpcMethod.of("copy.claimChunks", TrafficClass.CONTROL, Claim.class, Grant.class);

  /** Returns the chunks of a snapshot that a joiner can relay. */
  public static final RpcMethod<UUID, ChunkRanges> LIST_HELD_CHUNKS =
      RpcMethod.of("copy.listHeldChunks", TrafficClass.CONTROL, UUID.class, ChunkRanges.class);

  /** Returns whether the source still has the snapshot. */
  public static final RpcMethod<UUID, Boolean> RENEW_LEASE =
      RpcMethod.of("copy.renewLease", TrafficClass.CONTROL, UUID.class, Boolean.class);

  /** Tells a source that a snapshot could not be installed, so that it verifies its own files. */
  public static final RpcMethod<UUID, RpcMethod.Empty> REPORT_REJECTION =
      RpcMethod.of("copy.reportRejection", TrafficClass.CONTROL, UUID.class, RpcMethod.Empty.class);

  /** Returns as many bytes as a chunk has, without reading the disk. */
  public static final RpcMethod<RpcMethod.Empty, ProbeData> PROBE_LINK =
      RpcMethod.of("copy.probeLink", TrafficClass.BULK, RpcMethod.Empty.class, ProbeData.class);

  public static final BulkMethod<ChunkRequest> FETCH_SOURCE_CHUNK =
      BulkMethod.of("copy.fetchSourceChunk", ChunkRequest.class);
  public static final BulkMethod<ChunkRequest> FETCH_RELAYED_CHUNK =
      BulkMethod.of("copy.fetchRelayedChunk", ChunkRequest.class);

  private SnapshotProtocol() {}
}
