package io.turnstile.backup;

import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/** Reads and writes the files of a backup. */
final class FileCopier {
  private static final int BUFFER_BYTES = 1 << 20;

  /** One large fsync would stall every process that uses the disk. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private FileCopier() {}

  static StoredFile describeFile(Disk disk, Path path) {
    var checksum = new CRC32C();
    long sizeBytes = readFile(disk, path, checksum, (_, _) -> {});
    return new StoredFile(String.valueOf(path.getFileName()), sizeBytes, checksum.getValue());
  }

  /** Concatenates {@code sources} durably, and describes the bytes that were copied. */
  static StoredFile copyFiles(Disk sourceDisk, List<Path> sources, Disk targetDisk, Path target) {
    var checksum = new CRC32C();
    long sizeBytes = 0;
    try (DiskFile output = targetDisk.openForWriting(target)) {
      for (Path source : sources) {
        long startOffset = sizeBytes;
        sizeBytes +=
            readFile(
                sourceDisk,
                source,
                checksum,
                (buffer, offset) -> writeRange(output, buffer, startOffset + offset));
      }
      output.sync();
    }
    return new StoredFile(String.valueOf(target.getFileName()), sizeBytes, checksum.getValue());
  }

  /** Writes the next range of a file that is written sequentially. */
  private static void writeRange(DiskFile output, ByteBuffer buffer, long offset) {
    long endOffset = offset + buffer.remaining();
    output.writeFully(buffer, offset);
    if (offset / SYNC_INTERVAL_BYTES != endOffset / SYNC_INTERVAL_BYTES) {
      output.sync();
    }
  }

  /** Returns the file's size. */
  private static long readFile(
      Disk disk, Path path, CRC32C checksum, ObjLongConsumer<ByteBuffer> consumer) {
    try (DiskFile input = disk.openForReading(path)) {
      long sizeBytes = input.getSizeBytes();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, BUFFER_BYTES));
      for (long offset = 0; offset < sizeBytes; offset += BUFFER_BYTES) {
        input.readFully(
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, sizeBytes - offset)), offset);
        checksum.update(buffer.flip());
        consumer.accept(buffer.flip(), offset);
      }
      return sizeBytes;
    }
  }
}
