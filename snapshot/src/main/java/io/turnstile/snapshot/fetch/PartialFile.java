package io.turnstile.snapshot.fetch;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link PartialSnapshot}. It stays open between writes, and detects a change that
 * another process makes between them. Methods block and are thread-safe.
 */
final class PartialFile {
  private static final Disk.FileStatus ABSENT = new Disk.FileStatus(0, 0);

  private final Disk disk;
  private final Path fetchedPath;

  /** {@link #fetchedPath}, or the link to a reused file. */
  private volatile Path path;

  /** As of the last time when {@link #writerCount} was zero. */
  private volatile Disk.FileStatus status = ABSENT;

  /** Present while {@link #writerCount} is positive, and afterward until {@link #tryClose}. */
  private @Nullable DiskFile output;

  private int writerCount;
  private boolean wasChanged;

  PartialFile(Disk disk, Path fetchedPath) {
    this.disk = disk;
    this.fetchedPath = fetchedPath;
    path = fetchedPath;
  }

  Path getPath() {
    return path;
  }

  Path getFetchedPath() {
    return fetchedPath;
  }

  long getModifiedNanos() {
    return status.modifiedNanos();
  }

  boolean isAbsent() {
    return status.equals(ABSENT);
  }

  boolean isReused() {
    return !path.equals(fetchedPath);
  }

  synchronized void reset(Path newPath, boolean mayExist) {
    var _ = tryClose();
    path = newPath;
    status = mayExist ? readStatus() : ABSENT;
    wasChanged = false;
  }

  synchronized boolean isUnchanged() {
    wasChanged |= writerCount == 0 && !readStatus().equals(status);
    return !wasChanged;
  }

  /** Writes to {@link #getFetchedPath} without syncing. */
  void write(ByteBuffer bytes, long offset, boolean shouldCache) {
    DiskFile file = startWrite();
    try {
      if (shouldCache) {
        file.writeFully(bytes, offset);
      } else {
        file.writeUncached(bytes, offset);
      }
    } finally {
      endWrite();
    }
  }

  /** Returns false, and leaves the file open, while a write is running. */
  synchronized boolean tryClose() {
    if (writerCount > 0) {
      return false;
    }
    try (DiskFile _ = output) {
      output = null;
    } catch (UncheckedIOException _) {
      // A write may have been lost, so the store must verify the file.
      wasChanged = true;
    }
    return true;
  }

  private synchronized DiskFile startWrite() {
    if (!isUnchanged()) {
      // The path can name another file by now.
      var _ = tryClose();
    }
    if (output == null) {
      output = disk.openForWriting(fetchedPath);
    }
    writerCount++;
    return output;
  }

  private synchronized void endWrite() {
    if (--writerCount == 0) {
      status = readStatus();
    }
  }

  private Disk.FileStatus readStatus() {
    try {
      return disk.getStatus(path);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return ABSENT;
      }
      throw e;
    }
  }
}
