package io.turnstile.cli.backup;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Copies shards from one node into a backup's store, with the transfer that joiners use. It fetches
 * no file that an interrupted attempt or an earlier backup holds.
 */
final class ShardFetcher {
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final long BUFFER_BYTES = 32 << 20;

  private final TransferContext transfer;
  private final Address sourceAddress;
  private final Store store;
  private final Path incomingDirectory;
  private final FileReuse reuse;
  private final ChunkScheduler scheduler;

  ShardFetcher(
      Environment environment, BackupWriter.Source source, Store store, Path incomingDirectory) {
    this.store = store;
    this.incomingDirectory = incomingDirectory;
    sourceAddress = source.address();
    transfer =
        TransferContext.create(
            environment,
            source.network(),
            environment.createEventLoop("backup"),
            new CopyLimits(
                source.maxBytesPerSecond(), BUFFER_BYTES, CopyLimits.DEFAULT_CHUNK_SIZE_BYTES),
            new CopyProgress(environment.getClock()));
    reuse = new FileReuse(transfer, store);
    int receiverId = environment.getRandom().nextInt(Integer.MIN_VALUE, 0);
    scheduler = new ChunkScheduler(transfer, () -> receiverId);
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
    Path directory = incomingDirectory.resolve(Integer.toString(shardIndex));
    return transfer
        .network()
        .call(
            sourceAddress,
            SnapshotProtocol.OPEN_SNAPSHOT,
            new SnapshotProtocol.OpenRequest(shardIndex, minimumPosition),
            OPEN_TIMEOUT)
        .thenCompose(
            manifest -> {
              CompletableFuture<Store.Checkpoint> checkpoint = fetchCheckpoint(manifest, directory);
              renewLeaseUntil(manifest.snapshotId(), checkpoint);
              return checkpoint;
            })
        .thenCompose(checkpoint -> store.installShard(shardIndex, checkpoint))
        .thenRunAsync(
            () -> transfer.getDisk().deleteRecursively(directory), transfer.syncWorkers());
  }

  /** The source deletes an unused snapshot, and hashing the old files can take any time. */
  private void renewLeaseUntil(UUID snapshotId, CompletableFuture<?> end) {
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
                                sourceAddress,
                                SnapshotProtocol.RENEW_LEASE,
                                snapshotId,
                                ClusterConnection.CALL_TIMEOUT);
                    renewLeaseUntil(snapshotId, end);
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
    var stall = new CompletableFuture<Void>();
    Download download =
        scheduler.startDownload(
            snapshot,
            contents,
            () ->
                stall.completeExceptionally(
                    new CommandException(
                        ExitCode.FAILURE,
                        "address="
                            + sourceAddress
                            + " no longer has the snapshot of shardIndex="
                            + snapshot.getManifest().shardIndex()
                            + ": it has restarted, is low on disk space, or has found the shard damaged; or it cannot send the files")));
    return download.getCompletion().acceptEither(stall, _ -> {});
  }
}
