package io.turnstile.backup;

import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Copies a shard's snapshot into a bucket, one group of files at a time. The local disk holds two
 * groups: one that is being fetched, and one that is being verified and uploaded.
 */
final class ShardUploader implements AutoCloseable {
  /** The files of a shard at {@code cursor}, in name order. */
  record UploadedShard(Cursor cursor, List<StoredFile> files) {}

  private record Piece(Path file, long offset, int lengthBytes, Path target) {}

  /** A group ends with the file that reaches this size. */
  private static final long GROUP_BYTES = 128 << 20;

  private static final long ENGINE_MEMORY_BYTES = 32 << 20;

  private final SnapshotDownloader downloader;
  private final ObjectDisk output;

  // Guarded by this object's monitor, because an upload can outlive a backup that has failed.
  private final RocksDbEngineFactory engineFactory;
  private boolean isClosed;

  ShardUploader(SnapshotDownloader downloader, ObjectDisk output, Path nativeDirectory) {
    this.downloader = downloader;
    this.output = output;
    engineFactory =
        new RocksDbEngineFactory(nativeDirectory, ENGINE_MEMORY_BYTES, ENGINE_MEMORY_BYTES / 5);
  }

  SnapshotDownloader getDownloader() {
    return downloader;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    engineFactory.close();
  }

  /** Uploads a snapshot whose cursor is at or after {@code minimumPosition}. */
  CompletableFuture<UploadedShard> uploadShard(
      int shardIndex, LogPosition minimumPosition, Path targetDirectory) {
    return downloader.copySnapshot(
        shardIndex,
        minimumPosition,
        (manifest, directory) ->
            CompletableFuture.supplyAsync(
                () -> uploadSnapshot(manifest, directory, targetDirectory),
                Thread::startVirtualThread));
  }

  private UploadedShard uploadSnapshot(
      SnapshotManifest manifest, Path directory, Path targetDirectory) {
    // An attempt that has stalled leaves files of another snapshot.
    output.deleteRecursively(targetDirectory);
    List<StoredFile> storedFiles = new ArrayList<>();
    CompletableFuture<List<StoredFile>> upload = CompletableFuture.completedFuture(List.of());
    List<List<CheckpointFile>> groups = groupFiles(manifest.files());
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      List<CheckpointFile> group = groups.get(groupIndex);
      PartialSnapshot snapshot;
      try {
        snapshot = fetchGroup(manifest, group, directory.resolve("group-" + groupIndex));
      } finally {
        storedFiles.addAll(upload.join());
      }
      upload =
          CompletableFuture.supplyAsync(
              () -> uploadGroup(snapshot, group, targetDirectory), Thread::startVirtualThread);
    }
    storedFiles.addAll(upload.join());
    return new UploadedShard(manifest.cursor(), storedFiles);
  }

  private static List<List<CheckpointFile>> groupFiles(List<CheckpointFile> files) {
    List<List<CheckpointFile>> groups = new ArrayList<>();
    long groupBytes = GROUP_BYTES;
    for (CheckpointFile file :
        files.stream().sorted(Comparator.comparing(CheckpointFile::name)).toList()) {
      if (groupBytes >= GROUP_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(file);
      groupBytes += file.sizeBytes();
    }
    return groups;
  }

  private PartialSnapshot fetchGroup(
      SnapshotManifest manifest, List<CheckpointFile> group, Path directory) {
    PartialSnapshot snapshot = PartialSnapshot.create(getDisk(), directory, manifest);
    Set<String> names = group.stream().map(CheckpointFile::name).collect(Collectors.toSet());
    downloader.downloadFiles(snapshot, snapshot.selectFiles(names)).join();
    return snapshot;
  }

  private List<StoredFile> uploadGroup(
      PartialSnapshot snapshot, List<CheckpointFile> group, Path targetDirectory) {
    List<StoredFile> storedFiles = new ArrayList<>();
    List<Path> paths = new ArrayList<>();
    List<Piece> pieces = new ArrayList<>();
    for (CheckpointFile file : group) {
      Path path = snapshot.getFetchedDirectory().resolve(file.name());
      try (DiskFile fetched = getDisk().openForWriting(path)) {
        // A direct write pads the last block.
        fetched.truncate(file.sizeBytes());
      }
      storedFiles.add(FileCopier.describeFile(getDisk(), path));
      paths.add(path);
      long offset = 0;
      for (Path target :
          UploadedShards.listPieces(
              targetDirectory, file.name(), file.sizeBytes(), ObjectDisk.OBJECT_BYTES)) {
        int lengthBytes = (int) Math.min(ObjectDisk.OBJECT_BYTES, file.sizeBytes() - offset);
        pieces.add(new Piece(path, offset, lengthBytes, target));
        offset += lengthBytes;
      }
    }
    // After the checksums, so that they cannot describe damage that this check missed.
    verifyTableFiles(paths);
    var _ =
        pieces.stream()
            .gather(Gatherers.mapConcurrent(ObjectDisk.TRANSFER_COUNT, this::uploadPiece))
            .toList();
    getDisk().deleteRecursively(snapshot.getDirectory());
    return storedFiles;
  }

  private synchronized void verifyTableFiles(List<Path> paths) {
    if (isClosed) {
      throw new IllegalStateException("the backup has ended");
    }
    engineFactory.verifyTableFiles(
        paths.stream()
            .filter(path -> engineFactory.isTableFile(String.valueOf(path.getFileName())))
            .toList());
  }

  private Piece uploadPiece(Piece piece) {
    ByteBuffer contents = ByteBuffer.allocate(piece.lengthBytes);
    try (DiskFile file = getDisk().openForReading(piece.file)) {
      file.readFully(contents, piece.offset);
    }
    output.writeAtomically(piece.target, contents.array());
    return piece;
  }

  private Disk getDisk() {
    return downloader.getTransfer().getDisk();
  }
}
