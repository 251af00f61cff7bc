package io.turnstile.sql.sort;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of blocks, which is created with the first. Each block follows its length and
 * its CRC32C (4 bytes each). One thread at a time appends; any can read what has been appended.
 */
final class BlockFile implements AutoCloseable {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final TemporaryFiles files;
  private @Nullable ExtentFile file;
  private long sizeBytes;

  BlockFile(TemporaryFiles files) {
    this.files = files;
  }

  /** Returns the offset of the next block. */
  long getSizeBytes() {
    return sizeBytes;
  }

  void appendBlock(ByteBuffer block) {
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + block.remaining());
    output.putInt(block.remaining()).putInt(computeChecksum(block)).put(block).flip();
    try {
      file = Objects.requireNonNullElseGet(file, () -> new ExtentFile(files));
      file.writeFully(output, sizeBytes);
    } catch (UncheckedIOException e) {
      throw files.createFileError(String.valueOf(e.getMessage()));
    }
    sizeBytes += output.capacity();
  }

  /** Reads the block at {@code offset}, which has at most {@code maxLength} bytes. */
  ByteBuffer readBlock(long offset, int maxLength) {
    ByteBuffer input =
        ByteBuffer.allocate((int) Math.min(HEADER_BYTES + maxLength, sizeBytes - offset));
    try {
      Objects.requireNonNull(file, "the temporary file is closed").readFully(input, offset);
    } catch (UncheckedIOException e) {
      throw files.createFileError(String.valueOf(e.getMessage()));
    }
    int length = input.getInt(0);
    if (length <= 0 || length > input.capacity() - HEADER_BYTES) {
      throw files.createFileError("the block at offset=" + offset + " has length=" + length);
    }
    ByteBuffer block = input.slice(HEADER_BYTES, length);
    if (computeChecksum(block) != input.getInt(Integer.BYTES)) {
      throw files.createFileError("the block at offset=" + offset + " has a wrong checksum");
    }
    return block;
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  @Override
  public void close() {
    ExtentFile openFile = file;
    if (openFile != null) {
      file = null;
      openFile.close();
    }
  }
}
