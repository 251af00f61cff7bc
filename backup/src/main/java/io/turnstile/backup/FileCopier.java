package io.turnstile.backup;

import io.turnstile.backup.BackupManifest.StoredFile;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Reads and writes the files of a backup. */
final class FileCopier {
  private static final int BUFFER_BYTES = 1 << 20;

  /** One large fsync would stall every process that uses the disk. */
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  private FileCopier() {}

  static StoredFile describeFile(Disk disk, Path path) {
    return readFile(disk, path, (_, _) -> {});
  }

  /** Copies durably, and describes the bytes that were copied. */
  static StoredFile copyFile(Disk disk, Path source, Path target) {
    try (DiskFile output = disk.openForWriting(target)) {
      StoredFile description =
          readFile(disk, source, (buffer, offset) -> writeRange(output, buffer, offset));
      output.sync();
      return description;
    }
  }

  /** Writes the next range of a file that is written sequentially. */
  private static void writeRange(DiskFile output, ByteBuffer buffer, long offset) {
    long endOffset = offset + buffer.remaining();
    output.writeFully(buffer, offset);
    if (offset / SYNC_INTERVAL_BYTES != endOffset / SYNC_INTERVAL_BYTES) {
      output.sync();
    }
  }

  private static StoredFile readFile(
      Disk disk, Path path, java.util.function.ObjLongConsumer<ByteBuffer> consumer) {
    try (DiskFile input = disk.openForReading(path)) {
      long sizeBytes = input.getSizeBytes();
      var checksum = new CRC32C();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, BUFFER_BYTES));
      for (long offset = 0; offset < sizeBytes; offset += BUFFER_BYTES) {
        input.readFully(
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, sizeBytes - offset)), offset);
        checksum.update(buffer.flip());
        consumer.accept(buffer.flip(), offset);
      }
      return new StoredFile(String.valueOf(path.getFileName()), sizeBytes, checksum.getValue());
    }
  }
}
