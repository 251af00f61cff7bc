package io.turnstile.join.copy;

import io.turnstile.join.StepRunner;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one {@link ShardCopy}'s snapshot, from its creation to its installation or
 * deletion. Orders the copy's operations on that directory and on the store, which continue after
 * their step is cancelled. Confined to the lifecycle's event loop.
 */
final class CopyDirectory {
  private final ShardCopy.Services services;
  private final TransferContext transfer;
  private final Store store;
  private final int shardIndex;
  private final StepRunner steps;

  /** Non-null from the creation of the directory until its deletion is requested. */
  private @Nullable PartialSnapshot snapshot;

  /** The last operation on the store or on the directory. The next starts after it has ended. */
  private CompletableFuture<?> lastOperation = CompletableFuture.allOf();

  /** {@code steps} is the copy's runner, whose cancellation also drops the callbacks given here. */
  CopyDirectory(ShardCopy.Services services, int shardIndex, StepRunner steps) {
    this.services = services;
    this.shardIndex = shardIndex;
    this.steps = steps;
    transfer = services.context().transfer();
    store = services.context().store();
  }

  void createSnapshot(SnapshotManifest manifest, Consumer<PartialSnapshot> onCreated) {
    Path directory = services.incoming().allocateDirectory(shardIndex);
    runLocalStep(
        "create directory=" + directory,
        () ->
            CompletableFuture.supplyAsync(
                () -> PartialSnapshot.create(transfer.getDisk(), directory, manifest),
                transfer.syncWorkers()),
        created -> {
          snapshot = created;
          onCreated.accept(created);
        });
  }

  /** Takes over the download of an earlier process. */
  void adoptSnapshot(PartialSnapshot partial) {
    snapshot = partial;
  }

  /** Discards an untrusted old shard, and links the local files that {@code partial} can reuse. */
  void collectContents(PartialSnapshot partial, Consumer<PartialSnapshot.Contents> onCollected) {
    boolean shouldKeep = services.trust().isTrusted(shardIndex);
    runLocalStep(
        "find the local files of shardIndex=" + shardIndex,
        () ->
            (shouldKeep ? CompletableFuture.allOf() : store.discardShard(shardIndex))
                .thenCompose(_ -> services.reuse().collectContents(partial)),
        onCollected);
  }

  /** Passes whether the store still has an old shard that it can reopen. */
  void checkOldShard(Consumer<Boolean> onChecked) {
    runLocalStep(
        "look up the old shardIndex=" + shardIndex,
        () -> store.isShardRecoverable(shardIndex),
        onChecked);
  }

  /** Reads every chunk of {@code partial}, and passes those that match their checksums. */
  void verifyChunks(PartialSnapshot partial, Consumer<PartialSnapshot.Contents> onVerified) {
    runLocalStep(
        "verify the chunks of shardIndex=" + shardIndex,
        () ->
            CompletableFuture.supplyAsync(() -> partial.findContents(true), transfer.syncWorkers()),
        onVerified);
  }

  /** Makes one attempt to replace the store's shard. Requires that no operation is running. */
  CompletableFuture<Void> installSnapshot(PartialSnapshot complete) {
    CompletableFuture<Void> installation =
        CompletableFuture.supplyAsync(complete::prepareInstallation, transfer.syncWorkers())
            .thenCompose(
                checkpoint ->
                    saveVerificationStatus(checkpoint)
                        .thenCompose(
                            _ ->
                                store.installShard(
                                    complete.getManifest().shardIndex(), checkpoint)))
            .thenRunAsync(complete::markInstalled, transfer.syncWorkers());
    lastOperation = installation;
    return installation;
  }

  /**
   * Deletes the directory, but keeps its complete files for reuse. Failing to keep them costs only
   * time. If {@code knownContents} is empty, they are read from the disk.
   */
  void abandonSnapshot(Optional<PartialSnapshot.Contents> knownContents) {
    PartialSnapshot abandoned = snapshot;
    snapshot = null;
    if (abandoned != null) {
      lastOperation =
          lastOperation
              .handleAsync(
                  (_, _) -> knownContents.orElseGet(() -> abandoned.findContents(false)),
                  transfer.syncWorkers())
              .thenCompose(contents -> services.reuse().retainCompleteFiles(abandoned, contents))
              .whenComplete((_, _) -> transfer.deleteDirectory(abandoned.getDirectory()));
    }
  }

  /** Deletes the directory with all its files. */
  void deleteSnapshot() {
    PartialSnapshot deleted = snapshot;
    snapshot = null;
    if (deleted != null) {
      var _ =
          lastOperation.whenComplete((_, _) -> transfer.deleteDirectory(deleted.getDirectory()));
    }
  }

  /** Completes when the operations started so far have ended, whatever their outcome. */
  CompletableFuture<?> waitUntilIdle() {
    return lastOperation.handle((_, _) -> true);
  }

  /** On a full disk, the copy fails before it has a download that would check the free space. */
  void reportLocalError(String description, Throwable failure) {
    var _ = services.localLimits().checkDiskSpace();
    transfer
        .progress()
        .setWaitReason(
            CopyLimit.DISK_ERROR,
            "cannot " + description + ": " + Futures.unwrapFailure(failure).getMessage());
  }

  private CompletableFuture<Void> saveVerificationStatus(Store.Checkpoint checkpoint) {
    return store
        .compareReplacement(shardIndex, checkpoint)
        .thenComposeAsync(
            matchesOldShard -> services.trust().recordCopy(shardIndex, matchesOldShard),
            transfer.loop());
  }

  /** Runs {@code operation} after the previous one, until it succeeds, and reports its failures. */
  private <T> void runLocalStep(
      String description, Supplier<CompletableFuture<T>> operation, Consumer<T> onSuccess) {
    steps.runStep(
        description,
        () -> {
          CompletableFuture<T> result = waitUntilIdle().thenCompose(_ -> operation.get());
          lastOperation = result;
          transfer
              .loop()
              .onCompletion(result, _ -> {}, failure -> reportLocalError(description, failure));
          return result;
        },
        onSuccess);
  }
}
