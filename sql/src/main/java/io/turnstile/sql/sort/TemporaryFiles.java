package io.turnstile.sql.sort;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Creates a node's temporary files. Together they take at most half of the free space above a
 * reserve, because the log shares the disk. Thread-safe.
 */
public final class TemporaryFiles {
  /** Leaves the file descriptors to the store and the connections. */
  private static final int MAX_FILE_COUNT = 512;

  private final Disk disk;
  private final Path directory;
  private final long minFreeBytes;
  private long usedBytes;
  private int fileCount;

  /** {@code directory} exists. No file grows into its last {@code minFreeBytes} of free space. */
  public TemporaryFiles(Disk disk, Path directory, long minFreeBytes) {
    this.disk = disk;
    this.directory = directory;
    this.minFreeBytes = minFreeBytes;
  }

  public static TemporaryFiles inSystemDirectory() {
    return new TemporaryFiles(new SystemDisk(), Path.of(System.getProperty("java.io.tmpdir")), 0);
  }

  /** Deletes the empty files that a crash has left between their creation and their unlinking. */
  public void deleteOrphanedFiles() {
    disk.listDirectory(directory, "sort-" + Disk.UUID_PATTERN + "\\.tmp")
        .forEach(disk::deleteRecursively);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns a file without a name, whose space a close or a crash frees. */
  DiskFile createFile() {
    countFile();
    DiskFile file = null;
    try {
      Path path = directory.resolve("sort-" + UUID.randomUUID() + ".tmp");
      file = disk.openForWriting(path);
      disk.deleteRecursively(path);
      return file;
    } catch (RuntimeException e) {
      releaseFile(0);
      if (file != null) {
        file.close();
      }
      throw e;
    }
  }

  private synchronized void countFile() {
    if (fileCount == MAX_FILE_COUNT) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "the node's statements have fileCount=" + fileCount + " temporary files, the maximum");
    }
    fileCount++;
  }

  /** Accounts for {@code byteCount} more bytes of an open file, or fails with {@code 53100}. */
  void reserveSpace(long byteCount) {
    long freeBytes = disk.getFreeBytes(directory);
    synchronized (this) {
      if (usedBytes + byteCount > freeBytes - byteCount - minFreeBytes) {
        throw new SqlException(
                SqlState.DISK_FULL,
                ("temporary files of usedBytes=%d take half of the free space in directory=%s above"
                        + " minFreeBytes=%d")
                    .formatted(usedBytes, directory, minFreeBytes))
            .withHint("Process fewer rows at once, or add disk space.");
      }
      usedBytes += byteCount;
    }
  }

  synchronized void releaseFile(long reservedBytes) {
    usedBytes -= reservedBytes;
    fileCount--;
  }

  SqlException createFileError(String reason) {
    return new SqlException(
        SqlState.IO_ERROR, "cannot use a temporary file in directory=" + directory + ": " + reason);
  }
}
