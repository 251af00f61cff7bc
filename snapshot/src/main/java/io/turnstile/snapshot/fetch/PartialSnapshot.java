package io.turnstile.snapshot.fetch;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.snapshot.SnapshotChunks;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.Store;
import io.turnstile.transport.BulkData;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as it arrives on a receiver's disk. Methods block and are thread-safe.
 *
 * <p>The directory holds {@code manifest}, the fetched files under {@code files}, links to files
 * that the receiver already had under {@code reused}, and {@code progress}. That file has the
 * modification time of each synced file, and the checksum of each written chunk. After a restart, a
 * chunk counts only if its file is unchanged since that sync, or its bytes match its checksum.
 */
public final class PartialSnapshot {
  /** What is on disk. Sets of files hold indexes into the manifest. */
  public static final class Contents {
    final BitSet storedChunks = new BitSet();
    final BitSet syncedFiles = new BitSet();
    final int[] checksums;

    private Contents(int chunkCount) {
      checksums = new int[chunkCount];
    }

    public int getStoredChunkCount() {
      return storedChunks.cardinality();
    }
  }

  private static final int FORMAT_VERSION = 2;

  /** Each takes up to two descriptors. Other files are opened for each write. */
  private static final int MAX_OPEN_FILE_COUNT = 8;

  private final Disk disk;
  private final Path directory;
  private final SnapshotManifest manifest;
  private final SnapshotChunks chunks;
  private final List<PartialFile> files;

  /** The indexes of the files that stay open until {@link #closeFiles}. Guarded by itself. */
  private final BitSet openFiles = new BitSet();

  /** Open from a chunk's write until {@link #closeFiles}. Guarded by this object's monitor. */
  private @Nullable DiskFile progressOutput;

  private PartialSnapshot(Disk disk, Path directory, SnapshotManifest manifest) {
    this.disk = disk;
    this.directory = directory;
    this.manifest = manifest;
    chunks = new SnapshotChunks(manifest);
    files =
        manifest.files().stream()
            .map(file -> new PartialFile(disk, getFetchedDirectory().resolve(file.name())))
            .toList();
  }

  public static PartialSnapshot create(Disk disk, Path directory, SnapshotManifest manifest) {
    var snapshot = new PartialSnapshot(disk, directory, manifest);
    snapshot.createSubdirectories();
    getManifestFile(disk, directory).write(manifest);
    Path parent = Objects.requireNonNull(directory.getParent());
    disk.syncDirectory(parent);
    disk.syncDirectory(Objects.requireNonNull(parent.getParent()));
    return snapshot;
  }

  /**
   * Returns empty if the manifest is absent, unreadable or of another version. The source of such a
   * snapshot has been restarted for the upgrade, so it could not be finished.
   */
  public static Optional<PartialSnapshot> load(Disk disk, Path directory) {
    try {
      return getManifestFile(disk, directory)
          .read()
          .map(manifest -> new PartialSnapshot(disk, directory, manifest));
    } catch (MalformedDataException | StateFile.UnsupportedVersionException e) {
      return Optional.empty();
    } catch (UncheckedIOException e) {
      throwIfTransient(directory, e);
      return Optional.empty();
    }
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns where the links to reused files go; see {@link #addReusedFiles}. */
  public Path getReusedDirectory() {
    return directory.resolve("reused");
  }

  public Path getFetchedDirectory() {
    return directory.resolve("files");
  }

  public SnapshotManifest getManifest() {
    return manifest;
  }

  SnapshotChunks getChunks() {
    return chunks;
  }

  Path getPath(int fileIndex) {
    return files.get(fileIndex).getPath();
  }

  boolean isReused(int fileIndex) {
    return files.get(fileIndex).isReused();
  }

  /**
   * Finds the intact chunks.
   *
   * @param shouldReadAll whether to read the files that are unchanged since their sync as well
   */
  public Contents findContents(boolean shouldReadAll) {
    createSubdirectories();
    closeFiles();
    var progress =
        ByteBuffer.wrap(Arrays.copyOf(readProgress(), getChecksumOffset(chunks.getChunkCount())));
    var contents = new Contents(chunks.getChunkCount());
    Set<Path> paths = new HashSet<>(disk.listDirectory(getReusedDirectory()));
    paths.addAll(disk.listDirectory(getFetchedDirectory()));
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      PartialFile file = files.get(fileIndex);
      Path reusedPath = getReusedDirectory().resolve(manifest.files().get(fileIndex).name());
      Path path = paths.contains(reusedPath) ? reusedPath : file.getFetchedPath();
      file.reset(path, paths.contains(path));
      long syncedModifiedNanos = progress.getLong(fileIndex * Long.BYTES);
      boolean isTrusted =
          !shouldReadAll
              && syncedModifiedNanos != 0
              && syncedModifiedNanos == file.getModifiedNanos();
      boolean isReadable = findIntactChunks(fileIndex, isTrusted, progress, contents);
      if (isComplete(fileIndex, contents)) {
        contents.syncedFiles.set(fileIndex, isTrusted || file.isReused());
      } else {
        if (syncedModifiedNanos != 0) {
          recordModifiedNanos(fileIndex, 0);
        }
        if (file.isReused() || !isReadable) {
          // Another directory may share this file, so it is replaced instead of repaired.
          disk.deleteRecursively(file.getPath());
          file.reset(file.getFetchedPath(), /* mayExist= */ false);
          contents.storedChunks.clear(
              chunks.getFirstChunkIndex(fileIndex), chunks.getFirstChunkIndex(fileIndex + 1));
        }
      }
    }
    return contents;
  }

  /**
   * Returns contents with which a download fetches only the files {@code names}. The others count
   * as stored, so the snapshot can be neither relayed nor installed.
   */
  public Contents selectFiles(Set<String> names) {
    Contents contents = findContents(false);
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      if (!names.contains(manifest.files().get(fileIndex).name())) {
        contents.syncedFiles.set(fileIndex);
        contents.storedChunks.set(
            chunks.getFirstChunkIndex(fileIndex), chunks.getFirstChunkIndex(fileIndex + 1));
      }
    }
    return contents;
  }

  /** Returns the files that could be reused: those with a digest that are not complete. */
  public List<CheckpointFile> listMissingFiles(Contents contents) {
    return listFiles(fileIndex -> !isComplete(fileIndex, contents)).stream()
        .filter(file -> file.digest().isPresent())
        .toList();
  }

  /** Returns the complete files that are, or are not, in {@link #getReusedDirectory}. */
  public List<CheckpointFile> listCompleteFiles(Contents contents, boolean isReused) {
    return listFiles(
        fileIndex ->
            isComplete(fileIndex, contents)
                && isReused(fileIndex) == isReused
                && manifest.files().get(fileIndex).sizeBytes() > 0
                && files.get(fileIndex).isUnchanged());
  }

  /** Adds to {@code contents} the synced files {@code names} in {@link #getReusedDirectory}. */
  public void addReusedFiles(Set<String> names, Contents contents) {
    var modifiedTimes = ByteBuffer.wrap(Arrays.copyOf(readProgress(), files.size() * Long.BYTES));
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      String name = manifest.files().get(fileIndex).name();
      if (names.contains(name)) {
        PartialFile file = files.get(fileIndex);
        if (!file.isAbsent()) {
          disk.deleteRecursively(file.getFetchedPath());
        }
        file.reset(getReusedDirectory().resolve(name), /* mayExist= */ true);
        modifiedTimes.putLong(fileIndex * Long.BYTES, file.getModifiedNanos());
        contents.syncedFiles.set(fileIndex);
        for (int i = chunks.getFirstChunkIndex(fileIndex);
            i < chunks.getFirstChunkIndex(fileIndex + 1);
            i++) {
          contents.storedChunks.set(i);
          contents.checksums[i] = chunks.getChunk(i).expectedChecksum().orElseThrow();
        }
      }
    }
    disk.writeAt(getProgressFile(), modifiedTimes, 0);
  }

  /**
   * Writes a chunk without syncing it, or returns false if it fails a checksum. The caller owes a
   * later {@link #closeFiles}.
   *
   * @param shouldCache whether to write to the page cache, which does not wait for the disk but
   *     costs more CPU than receiving the chunk (journal/joiner-cpu.md)
   */
  boolean writeChunk(int chunkIndex, BulkData data, boolean shouldCache) {
    SnapshotChunks.Chunk chunk = chunks.getChunk(chunkIndex);
    int checksum = chunks.maskChecksum(chunkIndex, data.getChecksum());
    if (data.getBytes().remaining() != chunk.lengthBytes()
        || chunk.expectedChecksum().orElse(checksum) != checksum
        || SnapshotChunks.computeChecksum(data.getBytes()) != checksum) {
      return false;
    }
    try {
      files.get(chunk.fileIndex()).write(data.getBytes(), chunk.offset(), shouldCache);
    } finally {
      keepOpenOrClose(chunk.fileIndex());
    }
    recordChecksum(chunkIndex, checksum);
    return true;
  }

  /** Closes the files that no write is using. A later write opens its file again. */
  void closeFiles() {
    int[] fileIndexes;
    synchronized (openFiles) {
      fileIndexes = openFiles.stream().toArray();
    }
    for (int fileIndex : fileIndexes) {
      closeFile(fileIndex);
    }
    closeProgressFile();
  }

  /**
   * Syncs a complete file. A failure empties it, also for every other link to it, because the disk
   * may not hold what reads return.
   */
  void syncFile(int fileIndex) {
    closeFile(fileIndex);
    try (DiskFile file = disk.openForWriting(getPath(fileIndex))) {
      try {
        file.sync();
      } catch (UncheckedIOException e) {
        file.truncate(0);
        throw e;
      }
    }
    if (files.get(fileIndex).isUnchanged()) {
      recordModifiedNanos(fileIndex, files.get(fileIndex).getModifiedNanos());
    }
  }

  /** Makes the chunks of the synced files findable after a power loss. */
  void syncProgress() {
    try (DiskFile file = disk.openForWriting(getProgressFile())) {
      file.sync();
    }
    disk.syncDirectory(getFetchedDirectory());
    disk.syncDirectory(directory);
  }

  /**
   * Links the complete files into a new directory, for the store to take. A file that another
   * process has changed is listed without its digest, so that the store verifies it.
   */
  public Store.Checkpoint prepareInstallation() {
    return prepareInstallation((source, target) -> disk.createHardLink(target, source));
  }

  /** {@code placeFile} takes a source and a target. A receiver that relays nothing can rename. */
  public Store.Checkpoint prepareInstallation(BiConsumer<Path, Path> placeFile) {
    Path installation = directory.resolve("installation");
    disk.deleteRecursively(installation);
    disk.createDirectories(installation);
    List<CheckpointFile> listed = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      CheckpointFile entry = manifest.files().get(fileIndex);
      PartialFile file = files.get(fileIndex);
      listed.add(file.isUnchanged() ? entry : entry.withoutDigest());
      if (entry.sizeBytes() == 0
          || disk.getStatus(file.getPath()).sizeBytes() > entry.sizeBytes()) {
        try (DiskFile output = disk.openForWriting(file.getPath())) {
          output.truncate(entry.sizeBytes());
          output.sync();
        }
      }
      placeFile.accept(file.getPath(), installation.resolve(entry.name()));
    }
    return new Store.Checkpoint(manifest.cursor(), installation, listed);
  }

  /** Keeps a later process from installing the same files again. They can still be relayed. */
  public void markInstalled() {
    disk.deleteRecursively(directory.resolve("manifest"));
    disk.syncDirectory(directory);
  }

  /** Not batched, so that a killed process keeps every chunk that it has reported. */
  private synchronized void recordChecksum(int chunkIndex, int checksum) {
    if (progressOutput == null) {
      progressOutput = disk.openForWriting(getProgressFile());
    }
    progressOutput.writeFully(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, checksum), getChecksumOffset(chunkIndex));
  }

  private synchronized void closeProgressFile() {
    try (DiskFile _ = progressOutput) {
      progressOutput = null;
    } catch (UncheckedIOException _) {
      // A chunk whose record is lost is only fetched again.
    }
  }

  /** A write that is running adds the file to {@link #openFiles} again when it ends. */
  private void closeFile(int fileIndex) {
    synchronized (openFiles) {
      openFiles.clear(fileIndex);
    }
    var _ = files.get(fileIndex).tryClose();
  }

  private void keepOpenOrClose(int fileIndex) {
    synchronized (openFiles) {
      if (openFiles.get(fileIndex) || openFiles.cardinality() < MAX_OPEN_FILE_COUNT) {
        openFiles.set(fileIndex);
        return;
      }
    }
    closeFile(fileIndex);
  }

  private byte[] readProgress() {
    try {
      return disk.readAllBytes(getProgressFile());
    } catch (UncheckedIOException e) {
      throwIfTransient(getProgressFile(), e);
      disk.deleteRecursively(getProgressFile());
      return new byte[0];
    }
  }

  /** A lack of resources says nothing about the file, and must not discard a download. */
  private static void throwIfTransient(Path path, UncheckedIOException failure) {
    if (ShardException.translate(path, failure).getKind() == ShardException.Kind.TRANSIENT) {
      throw failure;
    }
  }

  /** Returns false if the file is absent or unreadable. */
  private boolean findIntactChunks(
      int fileIndex, boolean isTrusted, ByteBuffer progress, Contents contents) {
    PartialFile file = files.get(fileIndex);
    for (int i = chunks.getFirstChunkIndex(fileIndex);
        i < chunks.getFirstChunkIndex(fileIndex + 1);
        i++) {
      SnapshotChunks.Chunk chunk = chunks.getChunk(i);
      int recordedChecksum = progress.getInt(getChecksumOffset(i));
      int checksum = chunk.expectedChecksum().orElse(recordedChecksum);
      contents.checksums[i] = checksum;
      try {
        // Without a digest, only a read shows that the recorded checksum is intact.
        contents.storedChunks.set(
            i,
            (isTrusted && chunk.expectedChecksum().isPresent())
                || ((recordedChecksum != 0 || file.isReused())
                    && SnapshotChunks.readChecksum(disk, file.getPath(), chunk) == checksum));
      } catch (UncheckedIOException e) {
        return e.getCause() instanceof EOFException;
      }
    }
    return true;
  }

  private boolean isComplete(int fileIndex, Contents contents) {
    return contents.storedChunks.nextClearBit(chunks.getFirstChunkIndex(fileIndex))
        >= chunks.getFirstChunkIndex(fileIndex + 1);
  }

  private List<CheckpointFile> listFiles(IntPredicate filter) {
    return IntStream.range(0, files.size()).filter(filter).mapToObj(manifest.files()::get).toList();
  }

  private void recordModifiedNanos(int fileIndex, long modifiedNanos) {
    disk.writeAt(
        getProgressFile(),
        ByteBuffer.allocate(Long.BYTES).putLong(0, modifiedNanos),
        (long) fileIndex * Long.BYTES);
  }

  private int getChecksumOffset(int chunkIndex) {
    return files.size() * Long.BYTES + chunkIndex * Integer.BYTES;
  }

  private void createSubdirectories() {
    disk.createDirectories(getFetchedDirectory());
    disk.createDirectories(getReusedDirectory());
  }

  private Path getProgressFile() {
    return directory.resolve("progress");
  }

  private static StateFile<SnapshotManifest> getManifestFile(Disk disk, Path directory) {
    return new StateFile<>(
        disk, directory.resolve("manifest"), FORMAT_VERSION, Codec.derive(SnapshotManifest.class));
  }
}
