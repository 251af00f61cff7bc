package io.turnstile.snapshot.source;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.SnapshotChunks;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.tracker.ChunkTracker;
import io.turnstile.snapshot.tracker.InitialTransferDurations;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.Store;
import io.turnstile.transport.FileSlice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard snapshot on its source, from the request for its checkpoint until its deletion. */
final class SnapshotLease {
  /** The snapshot once its checkpoint exists. */
  record Contents(SnapshotManifest manifest, SnapshotChunks chunks, ChunkTracker tracker) {}

  private static final Logger logger = LoggerFactory.getLogger(SnapshotLease.class);

  /** A copy that is slower than this has stalled, so new joiners do not start their log at it. */
  private static final long MIN_SHARED_BYTES_PER_SECOND = 16 << 20;

  private final CopyContext context;
  private final TransferContext transfer;
  private final UUID snapshotId;
  private final int shardIndex;
  private final Cursor earliestCursor;
  private final LogPosition minimumPosition;
  private final Path directory;
  private final long createdNanos;
  private final InitialTransferDurations initialTransferDurations;

  /**
   * Keeps the log for joiners that arrive within the sharing window and start their tail at this
   * snapshot. Later ones share it only while the log's retention covers it.
   */
  private final ChangeLog.Pin pin;

  private final CompletableFuture<Contents> contents;
  private CompletableFuture<Void> verification = CompletableFuture.allOf();
  private long lastUseNanos;
  private long lastGrantNanos;

  /**
   * Starts the checkpoint.
   *
   * @param appliedCursor where the source's shards are now
   */
  SnapshotLease(
      CopyContext context,
      Path snapshotsDirectory,
      SnapshotProtocol.OpenRequest request,
      Cursor appliedCursor,
      InitialTransferDurations initialTransferDurations) {
    this.context = context;
    this.initialTransferDurations = initialTransferDurations;
    transfer = context.transfer();
    snapshotId = transfer.environment().generateUuid();
    shardIndex = request.shardIndex();
    earliestCursor = appliedCursor;
    minimumPosition = Collections.max(List.of(request.minimumPosition(), appliedCursor.position()));
    directory = snapshotsDirectory.resolve(snapshotId.toString());
    createdNanos = transfer.getNowNanos();
    lastUseNanos = createdNanos;
    lastGrantNanos = createdNanos;
    pin = context.changeLog().createRevocablePin(appliedCursor.position());
    contents =
        CompletableFuture.runAsync(
                () -> transfer.getDisk().createDirectories(snapshotsDirectory), transfer.workers())
            .thenCompose(
                _ -> context.store().createCheckpoint(shardIndex, minimumPosition, directory))
            .thenApplyAsync(this::describeCheckpoint, transfer.workers());
  }

  UUID getSnapshotId() {
    return snapshotId;
  }

  int getShardIndex() {
    return shardIndex;
  }

  CompletableFuture<Contents> getContents() {
    return contents;
  }

  CheckpointFile getFile(int chunkIndex) {
    Contents current = contents.resultNow();
    return current.manifest().files().get(current.chunks().getChunk(chunkIndex).fileIndex());
  }

  /** Returns a chunk with the checksum that travels with it through every relay. */
  CompletableFuture<FileSlice> readChunk(int chunkIndex) {
    SnapshotChunks chunks = contents.resultNow().chunks();
    SnapshotChunks.Chunk chunk = chunks.getChunk(chunkIndex);
    Path path = directory.resolve(getFile(chunkIndex).name());
    CompletableFuture<Integer> checksum =
        chunk.expectedChecksum().isPresent()
            ? CompletableFuture.completedFuture(chunk.expectedChecksum().getAsInt())
            : CompletableFuture.supplyAsync(
                () -> SnapshotChunks.readChecksum(transfer.getDisk(), path, chunk),
                transfer.workers());
    return checksum.thenApply(
        value ->
            new FileSlice(
                path,
                chunk.offset(),
                chunk.lengthBytes(),
                chunks.maskChecksum(chunkIndex, value),
                // A copy of all data would evict the blocks that clients read.
                /* isUncached= */ true));
  }

  /** Reads {@code files}, unless a verification is running; the caller then shares its result. */
  CompletableFuture<Void> verifyFiles(List<CheckpointFile> files) {
    if (verification.isDone()) {
      Cursor cursor = contents.resultNow().manifest().cursor();
      verification =
          context
              .store()
              .verifyCheckpoint(shardIndex, new Store.Checkpoint(cursor, directory, files));
    }
    return verification;
  }

  /** Returns whether a joiner whose log starts at the requested position can use this snapshot. */
  boolean satisfies(SnapshotProtocol.OpenRequest request) {
    return shardIndex == request.shardIndex()
        && !request.minimumPosition().isAfter(minimumPosition);
  }

  SnapshotProtocol.SharedSnapshot describeSnapshot() {
    boolean isActive =
        !transfer.hasElapsed(CopyContext.SHARING_WINDOW, lastGrantNanos)
            && !transfer.hasElapsed(getMaxSharingAge(), createdNanos)
            && context.changeLog().getBounds().stream()
                .anyMatch(bounds -> !bounds.start().position().isAfter(earliestCursor.position()));
    return new SnapshotProtocol.SharedSnapshot(shardIndex, earliestCursor, isActive);
  }

  /**
   * A slow joiner can keep a snapshot in use for any time. Beyond this age, a new joiner is better
   * served by a new snapshot than by that much log.
   */
  private Duration getMaxSharingAge() {
    long sizeBytes =
        contents.state() == Future.State.SUCCESS
            ? contents.resultNow().manifest().getSizeBytes()
            : 0;
    return CopyContext.SHARING_WINDOW
        .multipliedBy(2)
        .plusSeconds(sizeBytes / MIN_SHARED_BYTES_PER_SECOND);
  }

  void renew(boolean hasGrantedChunks) {
    lastUseNanos = transfer.getNowNanos();
    lastGrantNanos = hasGrantedChunks ? lastUseNanos : lastGrantNanos;
  }

  boolean isExpired() {
    if (transfer.hasElapsed(CopyContext.SHARING_WINDOW, createdNanos)) {
      pin.cancel();
    }
    if (!contents.isDone() || !verification.isDone()) {
      renew(false);
    }
    return contents.isCompletedExceptionally()
        || (contents.isDone() && context.shouldDeleteSnapshot(lastUseNanos));
  }

  void deleteSnapshot() {
    if (contents.state() == Future.State.SUCCESS) {
      logger.info(
          "Deleting the snapshot of shardIndex={} with chunkCount={} after uploadCount={}",
          shardIndex,
          contents.resultNow().chunks().getChunkCount(),
          contents.resultNow().tracker().getUploadCount());
    }
    pin.cancel();
    var _ = contents.whenComplete((_, _) -> transfer.deleteDirectory(directory));
  }

  private Contents describeCheckpoint(Store.Checkpoint checkpoint) {
    int nodeId = context.localNode().getNodeId();
    var manifest =
        new SnapshotManifest(
            snapshotId,
            shardIndex,
            nodeId,
            context.ownAddress(),
            checkpoint.cursor(),
            transfer.environment().getClock().getEpochMicros(),
            context.store().getDiskBytes(),
            transfer.limits().chunkSizeBytes(),
            checkpoint.files());
    var chunks = new SnapshotChunks(manifest);
    return new Contents(
        manifest,
        chunks,
        new ChunkTracker(
            chunks.getChunkCount(),
            nodeId,
            transfer.environment().getRandom(),
            initialTransferDurations,
            chunkIndex ->
                chunks.getChunk(chunkIndex).lengthBytes() >= manifest.chunkSizeBytes() / 4));
  }
}
