package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotChunks;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.FileSlice;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Which chunks of one snapshot a receiver has, and their way to its disk. */
public final class Download {
  /** What became of a received chunk. */
  enum WriteResult {
    STORED,
    DUPLICATE,
    CORRUPT,
    DISK_ERROR
  }

  /** Bounds the synced files that a power loss can leave without a record. */
  private static final Duration PROGRESS_SYNC_PERIOD = Duration.ofSeconds(2);

  /** Bounds for how long a download that has ended or stalled keeps descriptors. */
  private static final Duration CLOSE_DELAY = Duration.ofMillis(200);

  private static final Duration DISK_ERROR_PAUSE = Duration.ofSeconds(1);

  private final TransferContext context;

  private final DiskPacer diskPacer;
  private final PartialSnapshot snapshot;
  private final SnapshotChunks chunks;
  private final PartialSnapshot.Contents contents;
  private final long sizeBytes;
  private final long startNanos;
  private final BitSet cachedChunks = new BitSet();

  /** The chunks whose write is queued or running. None of them is stored. */
  private final BitSet writingChunks = new BitSet();

  /** By file index, the chunks that are not stored. A file is synced when its count reaches 0. */
  private final int[] missingChunkCounts;

  /**
   * By file index. File systems serialize writes that extend one file, and waiting threads spin.
   */
  private final Map<Integer, CompletableFuture<?>> lastWrites = new HashMap<>();

  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Includes the incomplete files. {@link #completion} succeeds when this reaches 0. */
  private int unsyncedFileCount;

  private long storedBytes;
  private long reusedBytes;
  private long unsyncedBytes;
  private long lastProgressNanos;
  private long lastProgressSyncNanos;
  private boolean isCloseScheduled;

  /** Set for {@link #DISK_ERROR_PAUSE} after a failed write; no chunk is claimed meanwhile. */
  private boolean isPaused;

  private boolean isUndeliverable;

  /** Creates a download that takes over {@code contents}. */
  Download(
      TransferContext context,
      DiskPacer diskPacer,
      PartialSnapshot snapshot,
      PartialSnapshot.Contents contents) {
    this.diskPacer = diskPacer;

    this.context = context;

    this.snapshot = snapshot;
    this.contents = contents;
    chunks = snapshot.getChunks();
    sizeBytes = snapshot.getManifest().getSizeBytes();
    startNanos = context.getNowNanos();
    lastProgressNanos = startNanos;
    lastProgressSyncNanos = startNanos;
    missingChunkCounts = new int[snapshot.getManifest().files().size()];
    for (int i = 0; i < chunks.getChunkCount(); i++) {
      SnapshotChunks.Chunk chunk = chunks.getChunk(i);
      if (!isStored(i)) {
        missingChunkCounts[chunk.fileIndex()]++;
      } else {
        storedBytes += chunk.lengthBytes();
        reusedBytes += snapshot.isReused(chunk.fileIndex()) ? chunk.lengthBytes() : 0;
        unsyncedBytes += contents.syncedFiles.get(chunk.fileIndex()) ? 0 : chunk.lengthBytes();
      }
    }
    for (int fileIndex = 0; fileIndex < missingChunkCounts.length; fileIndex++) {
      if (!contents.syncedFiles.get(fileIndex)) {
        unsyncedFileCount++;
        if (missingChunkCounts[fileIndex] == 0) {
          syncFile(fileIndex);
        }
      }
    }
    reportProgress();
  }

  public PartialSnapshot getSnapshot() {
    return snapshot;
  }

  public SnapshotManifest getManifest() {
    return snapshot.getManifest();
  }

  /** Returns the live state, which another thread may read only after {@link #cancel}. */
  public PartialSnapshot.Contents getContents() {
    return contents;
  }

  /** Completes when every file is durable, or fails if a sync has failed. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  public long getMissingBytes() {
    return sizeBytes - storedBytes;
  }

  /** Returns whether the source answers claims, but keeps failing to send the missing chunks. */
  public boolean isUndeliverable() {
    return isUndeliverable;
  }

  void setUndeliverable(boolean value) {
    isUndeliverable = value;
  }

  /** Stops storing and syncing chunks. Operations that are running still finish. */
  public void cancel() {
    completion.cancel(false);
  }

  int getChunkCount() {
    return chunks.getChunkCount();
  }

  int getPendingWriteCount() {
    return writingChunks.cardinality();
  }

  long getStartNanos() {
    return startNanos;
  }

  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  boolean isNeeded(int chunkIndex) {
    return !isStored(chunkIndex) && !writingChunks.get(chunkIndex);
  }

  boolean isStored(int chunkIndex) {
    return contents.storedChunks.get(chunkIndex);
  }

  boolean isCached(int chunkIndex) {
    return cachedChunks.get(chunkIndex);
  }

  /** Returns a chunk with its source's checksum, so that damage on this node is detected. */
  FileSlice getStoredSlice(int chunkIndex) {
    if (!isStored(chunkIndex)) {
      throw new IllegalArgumentException("chunkIndex=" + chunkIndex + " is not stored");
    }
    SnapshotChunks.Chunk chunk = chunks.getChunk(chunkIndex);
    return new FileSlice(
        snapshot.getPath(chunk.fileIndex()),
        chunk.offset(),
        chunk.lengthBytes(),
        chunks.maskChecksum(chunkIndex, contents.checksums[chunkIndex]),
        !isCached(chunkIndex));
  }

  /** Returns false while the disk is failing, and once no chunk is missing. */
  boolean canAcceptChunks() {
    return !isPaused && getMissingBytes() > 0 && !completion.isDone();
  }

  /** Verifies and writes a chunk, and closes {@code data}. */
  void writeChunk(
      int chunkIndex, BulkData data, boolean shouldCache, Consumer<WriteResult> onResult) {
    int lengthBytes = data.getBytes().remaining();
    context.progress().addReceivedBytes(lengthBytes);
    if (!isNeeded(chunkIndex) || completion.isDone()) {
      data.close();
      onResult.accept(WriteResult.DUPLICATE);
      return;
    }
    int checksum = chunks.maskChecksum(chunkIndex, data.getChecksum());
    writingChunks.set(chunkIndex);
    int fileIndex = chunks.getChunk(chunkIndex).fileIndex();
    // Other joiners wait for a cached chunk, so it does not queue behind paced writes.
    CompletableFuture<?> previous =
        shouldCache && diskPacer.isPacing()
            ? CompletableFuture.allOf()
            : lastWrites.getOrDefault(fileIndex, CompletableFuture.allOf());
    CompletableFuture<Boolean> write =
        previous.handleAsync(
            (_, _) -> {
              try (data) {
                return completion.isDone() || snapshot.writeChunk(chunkIndex, data, shouldCache);
              }
            },
            shouldCache ? context.workers() : diskPacer);
    lastWrites.put(fileIndex, write);
    context
        .loop()
        .onCompletion(
            write,
            isIntact -> {
              writingChunks.clear(chunkIndex);
              scheduleClose();
              if (isIntact && !completion.isDone()) {
                storeChunk(chunkIndex, checksum, shouldCache);
              }
              onResult.accept(isIntact ? WriteResult.STORED : WriteResult.CORRUPT);
            },
            failure -> {
              writingChunks.clear(chunkIndex);
              scheduleClose();
              pauseAfterError(failure);
              onResult.accept(WriteResult.DISK_ERROR);
            });
  }

  private void scheduleClose() {
    if (!isCloseScheduled) {
      isCloseScheduled = true;
      context
          .loop()
          .schedule(
              CLOSE_DELAY,
              () -> {
                isCloseScheduled = false;
                context.workers().execute(snapshot::closeFiles);
              });
    }
  }

  private void pauseAfterError(Throwable failure) {
    if (!completion.isDone()) {
      context
          .progress()
          .setWaitReason(
              CopyLimit.DISK_ERROR,
              "cannot write to directory=" + snapshot.getDirectory() + ": " + failure.getMessage());
      isPaused = true;
      context.loop().schedule(DISK_ERROR_PAUSE, () -> isPaused = false);
    }
  }

  private void storeChunk(int chunkIndex, int checksum, boolean isCached) {
    SnapshotChunks.Chunk chunk = chunks.getChunk(chunkIndex);
    contents.storedChunks.set(chunkIndex);
    contents.checksums[chunkIndex] = checksum;
    cachedChunks.set(chunkIndex, isCached);
    storedBytes += chunk.lengthBytes();
    unsyncedBytes += chunk.lengthBytes();
    lastProgressNanos = context.getNowNanos();
    context.progress().clearWaitReason(CopyLimit.DISK_ERROR);
    if (--missingChunkCounts[chunk.fileIndex()] == 0) {
      syncFile(chunk.fileIndex());
    }
    reportProgress();
  }

  private void reportProgress() {
    context
        .progress()
        .setShard(
            getManifest().shardIndex(),
            new CopyProgress.Shard(
                getManifest().sourceNodeId(), storedBytes, reusedBytes, unsyncedBytes, sizeBytes));
    if (unsyncedFileCount == 0) {
      completion.complete(null);
    }
  }

  private void syncFile(int fileIndex) {
    submitSync(() -> snapshot.syncFile(fileIndex), () -> handleFileSynced(fileIndex));
  }

  private void handleFileSynced(int fileIndex) {
    contents.syncedFiles.set(fileIndex);
    lastWrites.remove(fileIndex);
    unsyncedFileCount--;
    unsyncedBytes -= getManifest().files().get(fileIndex).sizeBytes();
    reportProgress();
    if (context.hasElapsed(PROGRESS_SYNC_PERIOD, lastProgressSyncNanos)) {
      lastProgressSyncNanos = context.getNowNanos();
      submitSync(snapshot::syncProgress, () -> {});
    }
  }

  private void submitSync(Runnable task, Runnable onSuccess) {
    context
        .loop()
        .onCompletion(
            CompletableFuture.runAsync(() -> runUnlessDone(task), diskPacer.getSyncExecutor()),
            _ -> runUnlessDone(onSuccess),
            completion::completeExceptionally);
  }

  private void runUnlessDone(Runnable task) {
    if (!completion.isDone()) {
      task.run();
    }
  }
}
