package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.TransferContext;
import io.turnstile.storage.Store;
import java.util.concurrent.CompletableFuture;

/** Connects a {@link PartialSnapshot} with the old files that a {@link Store} keeps by hash. */
public record FileReuse(TransferContext context, Store store) {
  /**
   * Finds what is on disk for {@code snapshot}: the chunks of an earlier attempt, and the shard's
   * old files with the same content. See {@link Store#linkReusableFiles}.
   */
  public CompletableFuture<PartialSnapshot.Contents> collectContents(PartialSnapshot snapshot) {
    return CompletableFuture.supplyAsync(
            () -> snapshot.findContents(/* shouldReadAll= */ false), context.syncWorkers())
        .thenCompose(
            contents ->
                store
                    .linkReusableFiles(
                        snapshot.getManifest().shardIndex(),
                        snapshot.listMissingFiles(contents),
                        snapshot.getReusedDirectory())
                    .thenApplyAsync(
                        names -> {
                          snapshot.addReusedFiles(names, contents);
                          return contents;
                        },
                        context.syncWorkers()));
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
