package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkScheduler;
import io.turnstile.snapshot.fetch.Download;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import java.io.Serial;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies shards into a backup's store, each from one node, with the transfer that joiners use. It
 * fetches no file that an interrupted attempt or an earlier backup holds.
 */
final class ShardFetcher {
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long BUFFER_BYTES = 32 << 20;

  private final TransferContext transfer;
  private final BackupSources sources;
  private final Store store;
  private final Path incomingDirectory;
  private final FileReuse reuse;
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

  ShardFetcher(
      Environment environment,
      BackupSources sources,
      OptionalLong maxBytesPerSecond,
      Store store,
      Path incomingDirectory) {
    this.store = store;
    this.incomingDirectory = incomingDirectory;
    this.sources = sources;
    transfer =
        TransferContext.create(
            environment,
            sources.getNetwork(),
            environment.createEventLoop("backup"),
            new CopyLimits(maxBytesPerSecond, BUFFER_BYTES, CopyLimits.DEFAULT_CHUNK_SIZE_BYTES),
            new CopyProgress(environment.getClock()));
    reuse = new FileReuse(transfer, store);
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

  /** Keeps the complete files of the downloads that an interrupted attempt left. Blocks. */
  void retainInterruptedDownloads() {
    Disk disk = transfer.getDisk();
    for (Path directory : disk.listDirectory(incomingDirectory)) {
      PartialSnapshot.load(disk, directory)
          .ifPresent(
              snapshot -> reuse.retainCompleteFiles(snapshot, snapshot.findContents(false)).join());
      disk.deleteRecursively(directory);
    }
  }

  /** Offers the files in {@code directory} for reuse. Each is hashed before it is used. Blocks. */
  void retainFiles(int shardIndex, Path directory) {
    Disk disk = transfer.getDisk();
    List<CheckpointFile> files =
        disk.listDirectory(directory).stream()
            .map(
                path ->
                    new CheckpointFile(
                        String.valueOf(path.getFileName()),
                        disk.getStatus(path).sizeBytes(),
                        Optional.empty()))
            .toList();
    store.retainFiles(shardIndex, directory, files).join();
  }

  /** Installs a snapshot of the shard whose cursor is at or after {@code minimumPosition}. */
  CompletableFuture<Void> fetchShard(int shardIndex, LogPosition minimumPosition) {
    return fetchShard(new SnapshotProtocol.OpenRequest(shardIndex, minimumPosition), 1);
  }

  /** After a stall, starts again with another node, at most once for each node. */
  private CompletableFuture<Void> fetchShard(
      SnapshotProtocol.OpenRequest request, int attemptNumber) {
    Path directory = incomingDirectory.resolve(request.shardIndex() + "-" + attemptNumber);
    return sources
        .call(SnapshotProtocol.OPEN_SNAPSHOT, request, OPEN_TIMEOUT)
        .thenApply(SnapshotProtocol.OpenResponse::manifest)
        .thenCompose(
            manifest -> {
              CompletableFuture<Store.Checkpoint> checkpoint = fetchCheckpoint(manifest, directory);
              renewLeaseUntil(manifest, checkpoint);
              return checkpoint;
            })
        .thenCompose(checkpoint -> store.installShard(request.shardIndex(), checkpoint))
        .thenRunAsync(() -> transfer.getDisk().deleteRecursively(directory), transfer.syncWorkers())
        .exceptionallyComposeAsync(
            failure -> {
              if (!(Futures.unwrapFailure(failure) instanceof StallException stall)) {
                return CompletableFuture.failedFuture(failure);
              }
              if (attemptNumber == sources.listAddresses().size()) {
                throw new BackupException(Kind.FAILURE, String.valueOf(stall.getMessage()));
              }
              // Its complete files stay on disk until another node has replaced them.
              return fetchShard(request, attemptNumber + 1)
                  .thenRunAsync(
                      () -> transfer.getDisk().deleteRecursively(directory),
                      transfer.syncWorkers());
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

  private CompletableFuture<Store.Checkpoint> fetchCheckpoint(
      SnapshotManifest manifest, Path directory) {
    return CompletableFuture.supplyAsync(
            () -> PartialSnapshot.create(transfer.getDisk(), directory, manifest),
            transfer.syncWorkers())
        .thenCompose(
            snapshot ->
                reuse
                    .collectContents(snapshot)
                    .thenComposeAsync(
                        contents -> downloadSnapshot(snapshot, contents), transfer.loop())
                    .thenApplyAsync(
                        _ -> snapshot.prepareInstallation(transfer.getDisk()::rename),
                        transfer.syncWorkers()));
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
