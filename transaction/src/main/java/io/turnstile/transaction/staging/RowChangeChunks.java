package io.turnstile.transaction.staging;

import io.turnstile.log.RowChanges;
import io.turnstile.transaction.attempt.OriginServices;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Logs the row changes of one {@link StageWriter} ahead of its commit. Every chunk is logged while
 * {@code stage} is open, so the directory tells a reader of the log which chunks can still commit.
 * One call of {@link #commitChunks} runs at a time.
 */
final class RowChangeChunks {
  private final OriginServices services;
  private final Stage stage;

  /** Includes the chunk that is being committed. */
  private volatile long chunkCount;

  RowChangeChunks(OriginServices services, Stage stage) {
    this.services = services;
    this.stage = stage;
  }

  /** Commits {@code changes} in order. The stage was opened at or before {@code position}. */
  CompletableFuture<Long> commitChunks(Iterator<RowChanges.Change> changes, long position) {
    if (!changes.hasNext()) {
      return CompletableFuture.completedFuture(position);
    }
    long chunkIndex = chunkCount;
    chunkCount = chunkIndex + 1;
    var chunk = new RowChanges.Builder(new RowChanges.ChunkHeader(stage.stageId(), chunkIndex));
    do {
      chunk.addChange(changes.next());
    } while (changes.hasNext() && chunk.getSizeBytes() < services.context().limits().chunkBytes());
    byte[] block = chunk.toByteArray();
    return services
        .commits()
        .commit(
            position,
            plan -> {
              plan.readDirectory().requireOpenStages(Set.of(stage.stageId()));
              StageService.writeHeartbeat(plan, stage);
              plan.setRowChanges(block);
            })
        .thenComposeAsync(_ -> commitChunks(changes, position), services.context().workers());
  }

  void addReferenceTo(RowChanges.Builder commitBlock) {
    commitBlock.addStage(stage.stageId(), chunkCount);
  }
}
