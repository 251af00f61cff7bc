package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkScheduler;
import io.turnstile.snapshot.fetch.Download;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.transport.Address;
import java.io.Serial;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Downloads the snapshot of a shard from one node, with the transfer that joiners use. */
final class SnapshotDownloader {
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long BUFFER_BYTES = 32 << 20;

  private final TransferContext transfer;
  private final BackupSources sources;
  private final Path incomingDirectory;
  private final ChunkScheduler scheduler;

  /** The source of the running download. Owned by the event loop. */
  private @Nullable Address downloadAddress;

  /** The source of a download has stopped sending. */
  private static final class StallException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    StallException(String message) {
      super(message);
    }
  }

  SnapshotDownloader(
      Environment environment,
      BackupSources sources,
      OptionalLong maxBytesPerSecond,
      Path incomingDirectory) {
    this.incomingDirectory = incomingDirectory;
    this.sources = sources;
    transfer =
        TransferContext.create(
            environment,
            sources.getNetwork(),
            environment.createEventLoop("backup"),
            new CopyLimits(maxBytesPerSecond, BUFFER_BYTES, CopyLimits.DEFAULT_CHUNK_SIZE_BYTES),
            new CopyProgress(environment.getClock()));
    int receiverId = environment.getRandom().nextInt(Integer.MIN_VALUE, 0);
    scheduler =
        new ChunkScheduler(
            transfer,
            new ChunkScheduler.Receiver() {
              @Override
              public int getReceiverId() {
                return receiverId;
              }

              @Override
              public List<Address> listOtherSourceAddresses(int sourceNodeId) {
                return sources.listAddresses().stream()
                    .filter(address -> !address.equals(downloadAddress))
                    .toList();
              }

              @Override
              public Optional<Duration> findDeliveryTimeout() {
                return Optional.of(DELIVERY_TIMEOUT);
              }
            });
  }

  CopyProgress.Summary getProgress() {
    return transfer.progress().getSummary();
  }

  TransferContext getTransfer() {
    return transfer;
  }

  /** Throws if a download cannot write its files. */
  void checkDisk() {
    String waitReason = getProgress().waitReason();
    if (!waitReason.isEmpty()) {
      throw new BackupException(Kind.FAILURE, waitReason);
    }
  }

  /**
   * Opens a snapshot whose cursor is at or after {@code minimumPosition}, and keeps it while {@code
   * copier} runs. That gets the manifest and a temporary directory, and runs again after a stall.
   */
  <T> CompletableFuture<T> copySnapshot(
      int shardIndex,
      LogPosition minimumPosition,
      BiFunction<SnapshotManifest, Path, CompletableFuture<T>> copier) {
    return copySnapshot(new SnapshotProtocol.OpenRequest(shardIndex, minimumPosition), copier, 1);
  }

  /** After a stall, starts again with another node, at most once for each node. */
  private <T> CompletableFuture<T> copySnapshot(
      SnapshotProtocol.OpenRequest request,
      BiFunction<SnapshotManifest, Path, CompletableFuture<T>> copier,
      int attemptNumber) {
    Path directory = incomingDirectory.resolve(request.shardIndex() + "-" + attemptNumber);
    return sources
        .call(SnapshotProtocol.OPEN_SNAPSHOT, request, OPEN_TIMEOUT)
        .thenApply(SnapshotProtocol.OpenResponse::manifest)
        .thenCompose(
            manifest -> {
              CompletableFuture<T> copy = copier.apply(manifest, directory);
              renewLeaseUntil(manifest, copy);
              return deleteAfter(copy, directory);
            })
        .exceptionallyComposeAsync(
            failure -> {
              if (!(Futures.unwrapFailure(failure) instanceof StallException stall)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (attemptNumber == sources.listAddresses().size()) {
                throw new BackupException(Kind.FAILURE, String.valueOf(stall.getMessage()));
              }
              // Its complete files stay on disk until another node has replaced them.
              return deleteAfter(copySnapshot(request, copier, attemptNumber + 1), directory);
            },
            transfer.loop());
  }

  /** The source deletes an unused snapshot, and hashing the old files can take any time. */
  private void renewLeaseUntil(SnapshotManifest manifest, CompletableFuture<?> end) {
    var _ =
        transfer
            .loop()
            .schedule(
                LEASE_RENEWAL_INTERVAL,
                () -> {
                  if (!end.isDone()) {
                    // The download detects a lost lease.
                    var _ =
                        transfer
                            .network()
                            .call(
                                manifest.sourceAddress(),
                                SnapshotProtocol.RENEW_LEASE,
                                manifest.snapshotId(),
                                ClusterConnection.CALL_TIMEOUT);
                    renewLeaseUntil(manifest, end);
                  }
                });
  }

  private <T> CompletableFuture<T> deleteAfter(CompletableFuture<T> copy, Path directory) {
    return copy.thenApplyAsync(
        result -> {
          transfer.getDisk().deleteRecursively(directory);
          return result;
        },
        transfer.syncWorkers());
  }

  /** Fetches what {@code contents} lacks. Only for a copier of {@link #copySnapshot}. */
  CompletableFuture<Void> downloadFiles(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents) {
    return CompletableFuture.completedFuture(contents)
        .thenComposeAsync(_ -> downloadSnapshot(snapshot, contents), transfer.loop());
  }

  private CompletableFuture<Void> downloadSnapshot(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents) {
    SnapshotManifest manifest = snapshot.getManifest();
    downloadAddress = manifest.sourceAddress();
    var stall = new CompletableFuture<Void>();
    Download download = scheduler.startDownload(snapshot, contents, () -> stall.complete(null));
    return download
        .getCompletion()
        .acceptEither(stall, _ -> {})
        .thenRunAsync(
            () -> {
              if (!download.getCompletion().isDone()) {
                download.cancel();
                sources.demoteSource(manifest.sourceAddress(), "it sends no files");
                throw new StallException(
                    "address="
                        + manifest.sourceAddress()
                        + " no longer has the snapshot of shardIndex="
                        + manifest.shardIndex()
                        + ": it has restarted, is low on disk space, or has found the shard damaged; or it cannot send the files");
              }
              download.getCompletion().join();
            },
            transfer.loop());
  }
}
