package io.turnstile.sql.sort;

import io.turnstile.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * A sequence of bytes in extents of a temporary file, which others can share. One thread at a time
 * appends; any can read what has been appended.
 */
final class ExtentFile implements AutoCloseable {
  static final int EXTENT_BYTES = 256 << 10;

  private final TemporaryFiles.SharedFile sharedFile;
  private final DiskFile file;

  /** The index in {@link #file} of each extent. */
  private volatile int[] extentIndexes = new int[1];

  private int extentCount;

  ExtentFile(TemporaryFiles files) {
    sharedFile = files.acquireFile();
    file = sharedFile.getFile();
  }

  void writeFully(ByteBuffer buffer, long offset) {
    while ((long) extentCount * EXTENT_BYTES < offset + buffer.remaining()) {
      if (extentCount == extentIndexes.length) {
        extentIndexes = Arrays.copyOf(extentIndexes, 2 * extentCount);
      }
      int[] indexes = extentIndexes;
      indexes[extentCount] = sharedFile.allocateExtent();
      extentCount++;
    }
    transfer(buffer, offset, file::writeFully);
  }

  /** Fills {@code buffer} without changing its position. */
  void readFully(ByteBuffer buffer, long offset) {
    transfer(buffer, offset, file::readFully);
  }

  private void transfer(ByteBuffer buffer, long offset, ObjLongConsumer<ByteBuffer> operation) {
    for (int doneBytes = 0; doneBytes < buffer.remaining(); ) {
      long start = offset + doneBytes;
      int offsetInExtent = (int) (start % EXTENT_BYTES);
      int length = Math.min(buffer.remaining() - doneBytes, EXTENT_BYTES - offsetInExtent);
      operation.accept(
          buffer.slice(buffer.position() + doneBytes, length),
          (long) extentIndexes[(int) (start / EXTENT_BYTES)] * EXTENT_BYTES + offsetInExtent);
      doneBytes += length;
    }
  }

  @Override
  public void close() {
    sharedFile.release(Arrays.copyOf(extentIndexes, extentCount));
  }
}
