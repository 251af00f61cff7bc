package io.turnstile.snapshot;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.storage.CheckpointFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/** The chunks of a snapshot, numbered consecutively across its files. Immutable. */
public final class SnapshotChunks {
  /**
   * A range of the file at {@code fileIndex} in the manifest.
   *
   * @param expectedChecksum the CRC32C from the file's digest, if it has one
   */
  public record Chunk(int fileIndex, long offset, int lengthBytes, OptionalInt expectedChecksum) {}

  private static final ThreadLocal<ByteBuffer> READ_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(64 << 10));

  private final SnapshotManifest manifest;

  /** The index of each file's first chunk, followed by the chunk count. */
  private final int[] firstChunkIndexes;

  /** The index of each chunk's file. */
  private final int[] fileIndexes;

  public SnapshotChunks(SnapshotManifest manifest) {
    this.manifest = manifest;
    int fileCount = manifest.files().size();
    firstChunkIndexes = new int[fileCount + 1];
    for (int i = 0; i < fileCount; i++) {
      CheckpointFile file = manifest.files().get(i);
      firstChunkIndexes[i + 1] =
          Math.toIntExact(
              firstChunkIndexes[i] + Math.ceilDiv(file.sizeBytes(), getChunkSizeBytes(file)));
    }
    fileIndexes = new int[firstChunkIndexes[fileCount]];
    for (int i = 0; i < fileCount; i++) {
      Arrays.fill(fileIndexes, firstChunkIndexes[i], firstChunkIndexes[i + 1], i);
    }
  }

  public int getChunkCount() {
    return fileIndexes.length;
  }

  /** Returns the index of a file's first chunk. Its chunks end before the next file's first. */
  public int getFirstChunkIndex(int fileIndex) {
    return firstChunkIndexes[fileIndex];
  }

  public Chunk getChunk(int chunkIndex) {
    int fileIndex = fileIndexes[chunkIndex];
    CheckpointFile file = manifest.files().get(fileIndex);
    int segmentIndex = chunkIndex - firstChunkIndexes[fileIndex];
    long offset = (long) segmentIndex * getChunkSizeBytes(file);
    return new Chunk(
        fileIndex,
        offset,
        (int) Math.min(getChunkSizeBytes(file), file.sizeBytes() - offset),
        file.digest().isPresent()
            ? OptionalInt.of(file.digest().get().getSegmentChecksum(segmentIndex))
            : OptionalInt.empty());
  }

  /**
   * Converts between a chunk's CRC32C and the checksum in its response; the function is its own
   * inverse. The mask identifies the chunk, so that an intact chunk at another index is refused.
   */
  public int maskChecksum(int chunkIndex, int checksum) {
    return checksum ^ manifest.snapshotId().hashCode() ^ chunkIndex;
  }

  /** Computes the CRC32C of {@code bytes}, which it consumes. */
  public static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Computes the CRC32C of {@code chunk} from the file at {@code path}. Blocks. */
  public static int readChecksum(Disk disk, Path path, Chunk chunk) {
    var checksum = new CRC32C();
    ByteBuffer buffer = READ_BUFFER.get();
    try (DiskFile file = disk.openForReading(path)) {
      for (int offset = 0; offset < chunk.lengthBytes(); offset += buffer.capacity()) {
        file.readFully(
            buffer.clear().limit(Math.min(buffer.capacity(), chunk.lengthBytes() - offset)),
            chunk.offset() + offset);
        checksum.update(buffer.flip());
      }
    }
    return (int) checksum.getValue();
  }

  private int getChunkSizeBytes(CheckpointFile file) {
    return file.digest().isPresent()
        ? file.digest().get().segmentBytes()
        : manifest.chunkSizeBytes();
  }
}
