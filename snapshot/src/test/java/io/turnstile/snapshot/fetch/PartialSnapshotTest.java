package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Cursor;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.snapshot.SnapshotChunks;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.FileDigest;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialSnapshotTest {
  private record ReceivedChunk(byte[] bytes, int checksum) implements BulkData {
    @Override
    public ByteBuffer getBytes() {
      return ByteBuffer.wrap(bytes);
    }

    @Override
    public int getChecksum() {
      return checksum;
    }

    @Override
    public void close() {}
  }

  private static final int CHUNK_BYTES = 100;

  private final Disk disk = new SystemDisk();

  @TempDir Path root;
  private Path directory;
  private PartialSnapshot snapshot;

  /** Files a and b have chunks 0 to 2 and 3 to 4. File c, with chunk 5, has no digest. */
  @BeforeEach
  void createSnapshot() {
    var manifest =
        new SnapshotManifest(
            new UUID(1, 2),
            0,
            1,
            new Address("source", 1),
            Cursor.createInitial(new UUID(3, 4)),
            0,
            0,
            CHUNK_BYTES,
            List.of(
                createFile("a", 250),
                createFile("empty", 0),
                createFile("b", 200),
                createFile("c", 100).withoutDigest()));
    directory = root.resolve("incoming/0");
    snapshot = PartialSnapshot.create(disk, directory, manifest);
  }

  @Test
  void resumesWithTheChunksThatWereWritten() {
    writeChunks(4, 0, 2, 5);
    assertThat(findStoredChunks(false)).containsExactly(0, 2, 4, 5);
  }

  @Test
  void writesToTheNewFileAfterAnOpenOneWasDeleted() {
    writeChunks(0);
    disk.deleteRecursively(directory.resolve("files/a"));
    writeChunks(1, 2);

    assertThat(findStoredChunks(false)).containsExactly(1, 2);
  }

  @Test
  void dropsChunksOfAlteredTruncatedAndDeletedFiles() throws IOException {
    writeChunks(0, 1, 2, 3, 4, 5);
    List.of(0, 2, 3).forEach(snapshot::syncFile);
    alterFile("files/a", 150, 1);
    try (DiskFile truncated = disk.openForWriting(directory.resolve("files/b"))) {
      truncated.truncate(199);
    }
    disk.deleteRecursively(directory.resolve("files/c"));

    assertThat(findStoredChunks(false)).containsExactly(0, 2, 3);
  }

  @Test
  void readsASyncedFileWithItsModificationTimeOnlyOnRequest() throws IOException {
    writeChunks(0, 1, 2);
    snapshot.syncFile(0);
    alterFile("files/a", 150, 0);

    assertThat(findStoredChunks(false)).containsExactly(0, 1, 2);
    assertThat(findStoredChunks(true)).containsExactly(0, 2);
    assertThat(findStoredChunks(false)).containsExactly(0, 2);
  }

  @Test
  void refusesAnIntactChunkAtAnotherIndex() {
    assertThat(snapshot.writeChunk(5, createChunk(0), false)).isFalse();
  }

  @Test
  void refusesAChunkThatDiffersFromItsFilesDigest() {
    disk.writeAt(root.resolve("a"), ByteBuffer.allocate(4), 0);
    assertThat(snapshot.writeChunk(0, createChunk(0), false)).isFalse();
  }

  @Test
  void dropsADamagedReusedFileWithoutWritingToIt() throws IOException {
    disk.createHardLink(snapshot.getReusedDirectory().resolve("a"), root.resolve("a"));
    snapshot.addReusedFiles(Set.of("a"), snapshot.findContents(false));
    assertThat(findStoredChunks(false)).containsExactly(0, 1, 2);

    ReceivedChunk original = createChunk(1);
    alterFile("reused/a", 150, 1);
    byte[] damagedBytes = disk.readAllBytes(root.resolve("a"));
    assertThat(snapshot.findContents(false).getStoredChunkCount()).isZero();
    assertThat(snapshot.writeChunk(1, original, false)).isTrue();
    assertThat(disk.readAllBytes(root.resolve("a"))).isEqualTo(damagedBytes);
  }

  @Test
  void installsAFileThatAnotherProcessChangedWithoutItsDigest() throws IOException {
    writeChunks(0, 3, 4, 5);
    alterFile("files/a", 50, 1);
    writeChunks(1, 2);

    assertThat(snapshot.prepareInstallation().files())
        .filteredOn(file -> file.digest().isPresent())
        .map(CheckpointFile::name)
        .containsExactly("empty", "b");
  }

  @Test
  void installsEveryFileWithItsManifestSize() {
    writeChunks(0, 1, 2, 3, 4, 5);
    disk.writeAt(directory.resolve("files/c"), ByteBuffer.allocate(4), 100);

    assertThat(snapshot.prepareInstallation().listPaths())
        .map(file -> disk.readAllBytes(file).length)
        .containsExactly(250, 0, 200, 100);
  }

  @Test
  void ignoresThePartialSnapshotOfAnotherFormatVersion() {
    new StateFile<>(disk, directory.resolve("manifest"), 1, Codec.derive(String.class)).write("");
    assertThat(PartialSnapshot.load(disk, directory)).isEmpty();
  }

  @Test
  void refusesFileNamesOutsideTheDirectory() {
    assertThatThrownBy(() -> new CheckpointFile("../identity", 1, Optional.empty()))
        .hasMessageContaining("../identity");
  }

  private CheckpointFile createFile(String name, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(bytes);
    disk.writeAt(root.resolve(name), ByteBuffer.wrap(bytes), 0);
    return new CheckpointFile(
        name, sizeBytes, Optional.of(FileDigest.compute(disk, root.resolve(name), CHUNK_BYTES)));
  }

  private ReceivedChunk createChunk(int chunkIndex) {
    SnapshotChunks.Chunk chunk = snapshot.getChunks().getChunk(chunkIndex);
    byte[] file =
        disk.readAllBytes(
            root.resolve(snapshot.getManifest().files().get(chunk.fileIndex()).name()));
    byte[] bytes =
        Arrays.copyOfRange(file, (int) chunk.offset(), (int) chunk.offset() + chunk.lengthBytes());
    return new ReceivedChunk(
        bytes,
        snapshot
            .getChunks()
            .maskChecksum(chunkIndex, SnapshotChunks.computeChecksum(ByteBuffer.wrap(bytes))));
  }

  private void writeChunks(int... chunkIndexes) {
    for (int chunkIndex : chunkIndexes) {
      assertThat(snapshot.writeChunk(chunkIndex, createChunk(chunkIndex), false)).isTrue();
    }
  }

  /** Overwrites four bytes, and advances the file's modification time by {@code elapsedSeconds}. */
  private void alterFile(String name, long offset, long elapsedSeconds) throws IOException {
    Path path = directory.resolve(name);
    Instant modifiedTime = Files.getLastModifiedTime(path).toInstant();
    disk.writeAt(path, ByteBuffer.allocate(4), offset);
    Files.setLastModifiedTime(
        path, java.nio.file.attribute.FileTime.from(modifiedTime.plusSeconds(elapsedSeconds)));
  }

  private int[] findStoredChunks(boolean shouldReadAll) {
    return PartialSnapshot.load(disk, directory)
        .orElseThrow()
        .findContents(shouldReadAll)
        .storedChunks
        .stream()
        .toArray();
  }
}
