package io.turnstile.storage;

import io.turnstile.runtime.DirectIo;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a file, and checksums that let a receiver compare its parts with the original
 * bytes without hashing them.
 *
 * @param segmentChecksums the big-endian CRC32C of each {@code segmentBytes} of the file; the last
 *     segment can be shorter. The array must not be modified.
 */
public record FileDigest(ContentHash hash, int segmentBytes, byte[] segmentChecksums) {
  private static final int READ_BYTES = 128 << 10;

  /** Larger, because the kernel does not read ahead of an uncached read. */
  private static final int UNCACHED_READ_BYTES = 1 << 20;

  public FileDigest {
    if (segmentBytes < 1) {
      throw new IllegalArgumentException("segmentBytes=" + segmentBytes + " must be positive");
    }
  }

  /** Reads all of {@code path}. Blocks, and throws {@link UncheckedIOException}. */
  public static FileDigest compute(Disk disk, Path path, int segmentBytes) {
    return compute(disk, path, segmentBytes, /* isUncached= */ false);
  }

  /**
   * With {@code isUncached}, reads the device where possible, whose damage the page cache can hide.
   */
  static FileDigest compute(Disk disk, Path path, int segmentBytes, boolean isUncached) {
    MessageDigest hash = createSha256();
    try (DiskFile file = disk.openForReading(path);
        Arena arena = Arena.ofConfined()) {
      long sizeBytes = file.getSizeBytes();
      var checksums =
          ByteBuffer.allocate(
              Math.toIntExact(Math.ceilDiv(sizeBytes, segmentBytes) * Integer.BYTES));
      ByteBuffer buffer =
          isUncached
              ? arena
                  .allocate(Math.min(sizeBytes, UNCACHED_READ_BYTES), DirectIo.BLOCK_BYTES)
                  .asByteBuffer()
              : ByteBuffer.allocate((int) Math.min(sizeBytes, READ_BYTES));
      for (long offset = 0; offset < sizeBytes; ) {
        var checksum = new CRC32C();
        long segmentEnd = Math.min(sizeBytes, offset + segmentBytes);
        while (offset < segmentEnd) {
          int lengthBytes = (int) Math.min(buffer.capacity(), segmentEnd - offset);
          int alignedBytes = lengthBytes - lengthBytes % DirectIo.BLOCK_BYTES;
          if (isUncached
              && alignedBytes > 0
              && disk.tryReadUncached(path, buffer.clear().limit(alignedBytes), offset)) {
            lengthBytes = alignedBytes;
          } else {
            file.readFully(buffer.clear().limit(lengthBytes), offset);
          }
          hash.update(buffer.clear().limit(lengthBytes));
          checksum.update(buffer.clear().limit(lengthBytes));
          offset += lengthBytes;
        }
        checksums.putInt((int) checksum.getValue());
      }
      return new FileDigest(ContentHash.ofBytes(hash.digest()), segmentBytes, checksums.array());
    }
  }

  public int getSegmentCount() {
    return segmentChecksums.length / Integer.BYTES;
  }

  public int getSegmentChecksum(int segmentIndex) {
    return ByteBuffer.wrap(segmentChecksums).getInt(segmentIndex * Integer.BYTES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FileDigest digest
        && hash.equals(digest.hash)
        && segmentBytes == digest.segmentBytes
        && Arrays.equals(segmentChecksums, digest.segmentChecksums);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return hash.toString();
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }
}
