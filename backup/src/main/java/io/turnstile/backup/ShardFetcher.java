package io.turnstile.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Copies shards into a backup's store, each from one node, with the transfer that joiners use. It
 * fetches no file that an interrupted attempt or an earlier backup holds.
 */
final class ShardFetcher {
  private final SnapshotDownloader downloader;
  private final TransferContext transfer;
  private final Store store;
  private final Path incomingDirectory;
  private final FileReuse reuse;

  ShardFetcher(
      Environment environment,
      BackupSources sources,
      OptionalLong maxBytesPerSecond,
      Store store,
      Path incomingDirectory) {
    this.store = store;
    this.incomingDirectory = incomingDirectory;
    downloader = new SnapshotDownloader(environment, sources, maxBytesPerSecond, incomingDirectory);
    transfer = downloader.getTransfer();
    reuse = new FileReuse(transfer, store);
  }

  SnapshotDownloader getDownloader() {
    return downloader;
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
    return downloader.copySnapshot(
        shardIndex,
        minimumPosition,
        (manifest, directory) ->
            fetchCheckpoint(manifest, directory)
                .thenCompose(checkpoint -> store.installShard(shardIndex, checkpoint)));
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
                    .thenCompose(contents -> downloader.downloadFiles(snapshot, contents))
                    .thenApplyAsync(
                        _ -> snapshot.prepareInstallation(transfer.getDisk()::rename),
                        transfer.syncWorkers()));
  }
}
