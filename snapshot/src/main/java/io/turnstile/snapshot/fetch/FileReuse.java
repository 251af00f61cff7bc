package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.TransferContext;
import io.turnstile.storage.FileSample;
import io.turnstile.storage.Store;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Connects a {@link PartialSnapshot} with the old files that a {@link Store} keeps by hash.
 *
 * @param store receives the snapshot
 * @param predecessor the generation that {@code store} is to replace, whose files are reused too
 */
public record FileReuse(TransferContext context, Store store, Optional<Store> predecessor) {
  public FileReuse(TransferContext context, Store store) {
    this(context, store, Optional.empty());
  }

  /** Describes the old files of the shard: its own, or else those of the predecessor. */
  public CompletableFuture<FileSample> sampleFiles(int shardIndex) {
    return store
        .sampleReusableFiles(shardIndex)
        .thenCompose(
            sample ->
                predecessor
                    .filter(_ -> sample.totalBytes() == 0)
                    .map(other -> other.sampleReusableFiles(shardIndex))
                    .orElseGet(() -> CompletableFuture.completedFuture(sample)));
  }

  /**
   * Finds what is on disk for {@code snapshot}: the chunks of an earlier attempt, and the shard's
   * old files with the same content. See {@link Store#linkReusableFiles}.
   */
  public CompletableFuture<PartialSnapshot.Contents> collectContents(PartialSnapshot snapshot) {
    return CompletableFuture.supplyAsync(
            () -> snapshot.findContents(/* shouldReadAll= */ false), context.syncWorkers())
        .thenCompose(contents -> linkFiles(store, snapshot, contents))
        .thenCompose(
            contents ->
                predecessor
                    .map(other -> linkFiles(other, snapshot, contents))
                    .orElseGet(() -> CompletableFuture.completedFuture(contents)));
  }

  private CompletableFuture<PartialSnapshot.Contents> linkFiles(
      Store holder, PartialSnapshot snapshot, PartialSnapshot.Contents contents) {
    return holder
        .linkReusableFiles(
            snapshot.getManifest().shardIndex(),
            snapshot.listMissingFiles(contents),
            snapshot.getReusedDirectory())
        .thenApplyAsync(
            names -> {
              snapshot.addReusedFiles(names, contents);
              return contents;
            },
            context.syncWorkers());
  }

  /** Gives the complete files of an abandoned snapshot to the store, for the next one to reuse. */
  public CompletableFuture<Void> retainCompleteFiles(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents) {
    return retainFiles(snapshot, contents, true)
        .thenCompose(_ -> retainFiles(snapshot, contents, false));
  }

  private CompletableFuture<Void> retainFiles(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents, boolean isReused) {
    return CompletableFuture.supplyAsync(
            () -> snapshot.listCompleteFiles(contents, isReused), context.syncWorkers())
        .thenCompose(
            files ->
                store.retainFiles(
                    snapshot.getManifest().shardIndex(),
                    isReused ? snapshot.getReusedDirectory() : snapshot.getFetchedDirectory(),
                    files));
  }
}
