package io.turnstile.sql.sort;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * Creates a node's temporary files. Together they take at most half of the free space above a
 * reserve, because the log shares the disk. Thread-safe.
 */
public final class TemporaryFiles {
  /** Leaves the file descriptors to the store and the connections. Further users share a file. */
  private static final int MAX_FILE_COUNT = 512;

  private final Disk disk;
  private final Path directory;
  private final long minFreeBytes;
  private final List<SharedFile> openFiles = new ArrayList<>();
  private long usedBytes;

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

  /** Returns a new file, or at the maximum count the one with the fewest users. */
  synchronized SharedFile acquireFile() {
    SharedFile file;
    if (openFiles.size() < MAX_FILE_COUNT) {
      file = new SharedFile(createFile());
      openFiles.add(file);
    } else {
      file = Collections.min(openFiles, Comparator.comparingInt(other -> other.userCount));
    }
    file.userCount++;
    return file;
  }

  /** Returns a file without a name, whose space a close or a crash frees. */
  private DiskFile createFile() {
    Path path = directory.resolve("sort-" + UUID.randomUUID() + ".tmp");
    DiskFile file = disk.openForWriting(path);
    try {
      disk.deleteRecursively(path);
      return file;
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Accounts for {@code byteCount} more bytes of an open file, or fails with {@code 53100}. */
  private void reserveSpace(long byteCount) {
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

  private synchronized void releaseSpace(long byteCount) {
    usedBytes -= byteCount;
  }

  /** Returns whether {@code file} has lost its last user, and so must be closed. */
  private synchronized boolean removeUser(SharedFile file) {
    file.userCount--;
    return file.userCount == 0 && openFiles.remove(file);
  }

  SqlException createFileError(String reason) {
    return new SqlException(
        SqlState.IO_ERROR, "cannot use a temporary file in directory=" + directory + ": " + reason);
  }

  /** An open file, which ends with its last extent in use. */
  final class SharedFile {
    private final DiskFile file;
    private final BitSet usedExtents = new BitSet();

    /** No extent below this index is free. */
    private int firstFreeIndex;

    /** Guarded by the enclosing instance. */
    private int userCount;

    private SharedFile(DiskFile file) {
      this.file = file;
    }

    DiskFile getFile() {
      return file;
    }

    /** Returns the index of an extent, or fails with {@code 53100}. */
    synchronized int allocateExtent() {
      firstFreeIndex = usedExtents.nextClearBit(firstFreeIndex);
      if (firstFreeIndex >= usedExtents.length()) {
        reserveSpace(ExtentFile.EXTENT_BYTES);
      }
      usedExtents.set(firstFreeIndex);
      return firstFreeIndex;
    }

    /** Ends one use of the file, and frees that user's {@code extentIndexes}. */
    synchronized void release(int[] extentIndexes) {
      long oldSizeBytes = getSizeBytes();
      for (int index : extentIndexes) {
        usedExtents.clear(index);
      }
      firstFreeIndex = 0;
      releaseSpace(oldSizeBytes - getSizeBytes());
      if (removeUser(this)) {
        file.close();
      } else if (getSizeBytes() < oldSizeBytes) {
        try {
          file.truncate(getSizeBytes());
        } catch (UncheckedIOException _) {
          // The last user's close frees the space.
        }
      }
    }

    private long getSizeBytes() {
      return (long) usedExtents.length() * ExtentFile.EXTENT_BYTES;
    }
  }
}
