package io.turnstile.backup;

import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Copies and checks the shards of a backup, and brings them to its barrier. */
final class ShardRestorer {
  private final Disk backupDisk;
  private final Path backupDirectory;
  private final BackupManifest manifest;
  private final Optional<UploadedShards> upload;
  private final Runnable cancellationCheck;
  private int installedCount;

  ShardRestorer(
      Disk backupDisk, Path backupDirectory, BackupManifest manifest, Runnable cancellationCheck) {
    this.backupDisk = backupDisk;
    this.backupDirectory = backupDirectory;
    this.manifest = manifest;
    this.cancellationCheck = cancellationCheck;
    upload = manifest.readUpload(backupDisk, backupDirectory);
  }

  Cursor getLogStart() {
    return upload
        .map(shards -> shards.logStart().toCursor(manifest.clusterId()))
        .orElse(manifest.toCursor());
  }

  /** Fills {@code offline}, whose log is at {@link #getLogStart}. */
  void restoreShards(OfflineStore offline, Disk disk, Path workDirectory) {
    installDueShards(offline, disk, workDirectory);
    upload.ifPresent(shards -> replayLog(shards, offline, disk, workDirectory));
  }

  private void replayLog(
      UploadedShards shards, OfflineStore offline, Disk disk, Path workDirectory) {
    Cursor barrier = manifest.toCursor();
    var log = new LogCopier(offline.getChangeLog());
    shards.visitLog(
        backupDisk,
        backupDirectory,
        barrier,
        batch -> {
          cancellationCheck.run();
          if (isEveryShardInstalled()) {
            offline.replayBatch(batch);
          } else {
            log.appendBatch(batch);
            installDueShards(offline, disk, workDirectory);
          }
        });
    if (!isEveryShardInstalled()) {
      throw new MalformedDataException(
          "the backup is damaged: its log lacks the cursor of shardIndex=" + installedCount);
    }
    offline.waitUntilApplied(barrier.position());
    Optional<Store.Digests> actual = offline.getStore().getDigests(barrier.position()).join();
    var expected = new Store.Digests(barrier, shards.shardDigests());
    if (!actual.equals(Optional.of(expected))) {
      throw new MalformedDataException(
          "the backup is damaged: it has digests=" + actual + "; the source had " + expected);
    }
  }

  /** Installs the next shards that are at the log's end, so that none needs earlier batches. */
  private void installDueShards(OfflineStore offline, Disk disk, Path workDirectory) {
    Cursor end = offline.getChangeLog().getBounds().map(ChangeLog.Bounds::end).orElseThrow();
    while (!isEveryShardInstalled() && getShardCursor(installedCount).equals(end)) {
      copyShard(installedCount, disk, workDirectory);
      offline
          .getStore()
          .installShard(installedCount, Store.Checkpoint.ofUnverifiedDirectory(end, workDirectory))
          .join();
      installedCount++;
    }
  }

  private boolean isEveryShardInstalled() {
    return installedCount == manifest.shards().size();
  }

  private Cursor getShardCursor(int shardIndex) {
    return upload
        .map(shards -> shards.shardCursors().get(shardIndex).toCursor(manifest.clusterId()))
        .orElse(manifest.toCursor());
  }

  private void copyShard(int shardIndex, Disk disk, Path directory) {
    disk.createDirectories(directory);
    Path shardDirectory =
        BackupManifest.getShardDirectory(
            backupDirectory.resolve(upload.map(UploadedShards::directoryName).orElse("")),
            shardIndex);
    // In a bucket, one listing then answers for all pieces.
    var _ = backupDisk.listDirectory(shardDirectory);
    for (StoredFile expected : manifest.shards().get(shardIndex)) {
      cancellationCheck.run();
      Path source = shardDirectory.resolve(expected.name());
      List<Path> pieces =
          upload
              .map(shards -> shards.listPieces(backupDirectory, shardIndex, expected))
              .orElse(List.of(source));
      for (Path piece : pieces) {
        if (!backupDisk.exists(piece)) {
          throw new MalformedDataException("the backup is damaged: path=" + piece + " is missing");
        }
      }
      StoredFile actual =
          FileCopier.copyFiles(backupDisk, pieces, disk, directory.resolve(expected.name()));
      if (!actual.equals(expected)) {
        throw new MalformedDataException(
            "the backup is damaged: path=" + source + " is " + actual + "; expected " + expected);
      }
    }
  }
}
