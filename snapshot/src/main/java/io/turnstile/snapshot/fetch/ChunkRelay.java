package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.ChunkRanges;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.RateLimiter;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.transport.FileSlice;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Serves the chunks that this node has received to other joiners, also after it installed them. */
public final class ChunkRelay {
  private static final Duration MAX_PACING_DELAY = Duration.ofSeconds(2);

  private final CopyContext context;
  private final TransferContext transfer;
  private final RateLimiter limiter;
  private final Map<UUID, Download> downloads = new LinkedHashMap<>();

  /** When each installed download, whose directory this class deletes, was last asked for. */
  private final Map<Download, Long> lastUseNanos = new LinkedHashMap<>();

  public ChunkRelay(CopyContext context) {
    this.context = context;
    transfer = context.transfer();
    limiter = transfer.uploadLimiter();
    transfer
        .network()
        .registerBulk(SnapshotProtocol.FETCH_RELAYED_CHUNK, transfer.loop(), this::relayChunk);
    transfer
        .network()
        .register(SnapshotProtocol.LIST_HELD_CHUNKS, transfer.loop(), this::listHeldChunks);
    transfer.loop().scheduleRepeatedly(Duration.ofSeconds(1), this::deleteUnusedSnapshots);
  }

  public void addDownload(Download download) {
    downloads.put(download.getManifest().snapshotId(), download);
  }

  public void removeDownload(Download download) {
    downloads.remove(download.getManifest().snapshotId(), download);
  }

  /** Takes over the directory of an installed download, whose files are links to the shard's. */
  public void retainInstalled(Download download) {
    lastUseNanos.put(download, transfer.getNowNanos());
  }

  private CompletableFuture<ChunkRanges> listHeldChunks(UUID snapshotId) {
    Download download = downloads.get(snapshotId);
    return CompletableFuture.completedFuture(
        download == null ? ChunkRanges.EMPTY : ChunkRanges.of(download.getContents().storedChunks));
  }

  private CompletableFuture<FileSlice> relayChunk(SnapshotProtocol.ChunkRequest request) {
    Download download = downloads.get(request.snapshotId());
    Duration delay = limiter.getDelay();
    if (download == null || delay.compareTo(MAX_PACING_DELAY) > 0) {
      throw new IllegalStateException(
          "snapshotId=" + request.snapshotId() + " is not held, or --max-copy-rate is exhausted");
    }
    lastUseNanos.replace(download, transfer.getNowNanos());
    FileSlice slice = download.getStoredSlice(request.chunkIndex());
    limiter.reserveBytes(slice.lengthBytes());
    transfer.progress().addSentBytes(slice.lengthBytes());
    if (delay.isZero()) {
      return CompletableFuture.completedFuture(slice);
    }
    var response = new CompletableFuture<FileSlice>();
    transfer.loop().schedule(delay, () -> response.complete(slice));
    return response;
  }

  private void deleteUnusedSnapshots() {
    lastUseNanos
        .entrySet()
        .removeIf(
            entry -> {
              Download download = entry.getKey();
              boolean shouldDelete = context.shouldDeleteSnapshot(entry.getValue());
              if (shouldDelete) {
                removeDownload(download);
                transfer.deleteDirectory(download.getSnapshot().getDirectory());
              }
              return shouldDelete;
            });
  }
}
