package io.turnstile.join.copy;

import io.turnstile.transport.BulkData;
import io.turnstile.transport.FileSlice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Which chunks of one snapshot a joiner has, and their way to its disk. */
final class Download {
  /** What became of a received chunk. */
  enum WriteResult {
    STORED,
    DUPLICATE,
    CORRUPT,
    DISK_ERROR
  }

  private record ChunkWrite(boolean isIntact, long durationNanos) {}

  /** One large fsync stalls every process on the disk, so the files are synced in small steps. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_LISTED_CHUNK_COUNT = 16_384;
  private static final int SYNCS_PER_CHECKSUM_SYNC = 4;
  private static final Duration DISK_ERROR_PAUSE = Duration.ofSeconds(1);

  private final CopyContext context;
  private final PartialSnapshot snapshot;
  private final long sizeBytes;
  private final long startNanos;
  private final int[] checksums;
  private final int[] arrivalOrder;

  /** Distinguishes this {@link #arrivalOrder} from the one before a restart. */
  private final long listId;

  private final BitSet storedChunks = new BitSet();
  private final BitSet cachedChunks = new BitSet();
  private final BitSet writingChunks = new BitSet();
  private final Set<Path> unsyncedFiles = new LinkedHashSet<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private int storedCount;
  private long storedBytes;
  private long unsyncedBytes;
  private long syncingBytes;
  private long syncCount;
  private long lastProgressNanos;
  private boolean isPaused;

  /** Creates a download that already has the chunks in {@code intactChunks}. */
  Download(CopyContext context, PartialSnapshot snapshot, Map<Integer, Integer> intactChunks) {
    this.context = context;
    this.snapshot = snapshot;
    sizeBytes = snapshot.getManifest().getSizeBytes();
    startNanos = context.getNowNanos();
    lastProgressNanos = startNanos;
    checksums = new int[snapshot.getChunks().getChunkCount()];
    arrivalOrder = new int[checksums.length];
    listId = context.node().environment().getRandom().nextLong();
    intactChunks.forEach(this::markStored);
    reportProgress();
  }

  PartialSnapshot getSnapshot() {
    return snapshot;
  }

  SnapshotManifest getManifest() {
    return snapshot.getManifest();
  }

  int getChunkCount() {
    return checksums.length;
  }

  /**
   * Completes when every chunk is written, or fails if a sync failed and the files are in doubt.
   */
  CompletableFuture<Boolean> getCompletion() {
    return completion;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  boolean isNeeded(int chunkIndex) {
    return !storedChunks.get(chunkIndex) && !writingChunks.get(chunkIndex);
  }

  boolean isStored(int chunkIndex) {
    return storedChunks.get(chunkIndex);
  }

  void removeStoredChunks(BitSet chunkIndexes) {
    chunkIndexes.andNot(storedChunks);
  }

  /** Returns the chunks that were stored after those which a peer has seen. */
  SnapshotProtocol.ChunkList listStoredChunks(SnapshotProtocol.ListOffset seen) {
    int start = seen.listId() == listId ? Math.clamp(seen.offset(), 0, storedCount) : 0;
    int end = Math.min(storedCount, start + MAX_LISTED_CHUNK_COUNT);
    List<Integer> listed = Arrays.stream(arrivalOrder, start, end).boxed().toList();
    return new SnapshotProtocol.ChunkList(
        new SnapshotProtocol.ListOffset(seen.snapshotId(), listId, end),
        listed,
        listed.stream().filter(cachedChunks::get).toList());
  }

  /** Returns a chunk with its source's checksum, so that damage on this node is detected. */
  FileSlice getStoredSlice(int chunkIndex) {
    if (!isStored(chunkIndex)) {
      throw new IllegalArgumentException("chunkIndex=" + chunkIndex + " is not stored");
    }
    return snapshot.getChunks().getChunk(chunkIndex).toSlice(checksums[chunkIndex]);
  }

  /** Returns false while the disk is behind or failing. */
  boolean canAcceptChunks() {
    return !isPaused && unsyncedBytes + syncingBytes < MAX_UNSYNCED_BYTES;
  }

  /** Verifies and writes a chunk, and closes {@code data}. */
  void writeChunk(
      int chunkIndex, BulkData data, boolean shouldCache, Consumer<WriteResult> onResult) {
    context.progress().addReceivedBytes(data.getBytes().remaining());
    if (!isNeeded(chunkIndex) || completion.isDone()) {
      data.close();
      onResult.accept(WriteResult.DUPLICATE);
      return;
    }
    int checksum = data.getChecksum();
    writingChunks.set(chunkIndex);
    int byteCount = data.getBytes().remaining();
    CompletableFuture<ChunkWrite> write =
        CompletableFuture.supplyAsync(
            () -> {
              try (data) {
                long writeStartNanos = context.getNowNanos();
                boolean isIntact = snapshot.writeChunk(chunkIndex, data, shouldCache);
                return new ChunkWrite(isIntact, context.getNowNanos() - writeStartNanos);
              }
            },
            context.workers());
    context
        .loop()
        .onCompletion(
            write,
            result -> {
              writingChunks.clear(chunkIndex);
              if (result.isIntact()) {
                context.diskShare().recordWrite(byteCount, result.durationNanos());
                cachedChunks.set(chunkIndex, shouldCache);
                handleChunkWritten(chunkIndex, checksum);
              }
              onResult.accept(result.isIntact() ? WriteResult.STORED : WriteResult.CORRUPT);
            },
            _ -> {
              writingChunks.clear(chunkIndex);
              isPaused = true;
              context.loop().schedule(DISK_ERROR_PAUSE, () -> isPaused = false);
              onResult.accept(WriteResult.DISK_ERROR);
            });
  }

  private void handleChunkWritten(int chunkIndex, int checksum) {
    if (completion.isDone()) {
      return;
    }
    SnapshotChunks.Chunk chunk = snapshot.getChunks().getChunk(chunkIndex);
    markStored(chunkIndex, checksum);
    unsyncedFiles.add(chunk.file());
    unsyncedBytes += chunk.lengthBytes();
    lastProgressNanos = context.getNowNanos();
    syncIfDue();
    reportProgress();
  }

  private void markStored(int chunkIndex, int checksum) {
    storedChunks.set(chunkIndex);
    checksums[chunkIndex] = checksum;
    arrivalOrder[storedCount++] = chunkIndex;
    storedBytes += snapshot.getChunks().getChunk(chunkIndex).lengthBytes();
  }

  private void reportProgress() {
    context
        .progress()
        .setShardProgress(
            getManifest().shardIndex(), getManifest().sourceNodeId(), storedBytes, sizeBytes);
    // A sync in flight could still report an error, which the final sync would then not see.
    if (storedCount == getChunkCount() && syncingBytes == 0) {
      completion.complete(true);
    }
  }

  private void syncIfDue() {
    if (syncingBytes > 0 || unsyncedBytes < SYNC_INTERVAL_BYTES) {
      return;
    }
    List<Path> files = List.copyOf(unsyncedFiles);
    boolean includesChecksums = syncCount++ % SYNCS_PER_CHECKSUM_SYNC == 0;
    unsyncedFiles.clear();
    syncingBytes = unsyncedBytes;
    unsyncedBytes = 0;
    context
        .loop()
        .onCompletion(
            CompletableFuture.supplyAsync(
                () -> {
                  long syncStartNanos = context.getNowNanos();
                  snapshot.syncFiles(files, includesChecksums);
                  return context.getNowNanos() - syncStartNanos;
                },
                context.syncWorkers()),
            durationNanos -> {
              context.diskShare().recordSync(durationNanos);
              syncingBytes = 0;
              if (!completion.isDone()) {
                syncIfDue();
                reportProgress();
              }
            },
            completion::completeExceptionally);
  }
}
