package io.turnstile.log;

import io.turnstile.runtime.Disk;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link LogManifest}, and its redundant forms for a start with a damaged one: a recent
 * copy, and a {@link SegmentHeader} for each segment. Guarded by the log's maintenance lock.
 */
final class ManifestWriter {
  /** Bounds the suffix that a start from the copy reads into memory. */
  private static final long MAX_COPY_LAG_BYTES = 4 << 20;

  private final Disk disk;
  private final Path directory;

  /** Equals the stored manifest, unless it is the empty one. */
  private LogManifest manifest = LogManifest.EMPTY;

  private boolean keepsCopies;

  /** The last segment of the manifest's copy, if this process has written one. */
  private @Nullable Segment copiedSegment;

  ManifestWriter(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  void enableCopies() {
    keepsCopies = true;
  }

  /** Returns the manifest written last, or the empty one. */
  LogManifest getManifest() {
    return manifest;
  }

  /** Must precede the replacement of the log's files. */
  void forgetManifest() {
    manifest = LogManifest.EMPTY;
    copiedSegment = null;
  }

  /** Stores the empty manifest, so that recovery chains no old file to a new start. */
  void clearFiles() {
    Path copyPath = LogManifest.getCopyFile(disk, directory).path();
    if (disk.exists(copyPath)) {
      disk.deleteRecursively(copyPath);
      disk.syncDirectory(directory);
    }
    LogManifest.getFile(disk, directory).write(LogManifest.EMPTY);
  }

  void writeManifest(LogManifest next) {
    if (!next.equals(manifest)) {
      if (keepsCopies) {
        updateCopies(next);
      }
      LogManifest.getFile(disk, directory).write(next);
      manifest = next;
    }
  }

  /** Precedes the manifest, so that the copy's last segment is never purged. */
  private void updateCopies(LogManifest next) {
    Segment last = next.segments().getLast();
    boolean isHeaderDue =
        copiedSegment == null
            || !copiedSegment.start().equals(last.start())
            || !next.voters().equals(manifest.voters())
            || !next.initialVoters().equals(manifest.initialVoters());
    if (isHeaderDue) {
      SegmentHeader.writeHeader(disk, directory, next);
    }
    if (isHeaderDue
        || (copiedSegment != null
            && last.sizeBytes() - copiedSegment.sizeBytes() >= MAX_COPY_LAG_BYTES)) {
      LogManifest.getCopyFile(disk, directory).write(next);
      copiedSegment = last;
    }
  }
}
