package io.turnstile.log;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside a segment, with the {@link CommitPoint} at one of its cursors. It gives a log that
 * is rebuilt without a manifest the voters and the view of its purged batches.
 */
final class SegmentHeader {
  static final String SUFFIX = ".log.header";

  private static final Logger logger = LoggerFactory.getLogger(SegmentHeader.class);

  private SegmentHeader() {}

  /** Writes the header of the last segment of {@code manifest}. */
  static void writeHeader(Disk disk, Path directory, LogManifest manifest) {
    Segment last = manifest.segments().getLast();
    getFile(disk, directory, last.start().position())
        .write(LogManifest.create(List.of(last), manifest.getCommitPoint()));
  }

  /** Returns the point of the newest intact header. It applies only to a log with its cursor. */
  static Optional<CommitPoint> findNewestPoint(Disk disk, Path directory) {
    for (Path segmentPath : SegmentFile.listFiles(disk, directory).reversed()) {
      try {
        Optional<LogManifest> header =
            getFile(disk, directory, SegmentFile.getStart(segmentPath)).read();
        if (header.isPresent()) {
          return header.map(LogManifest::getCommitPoint);
        }
      } catch (MalformedDataException e) {
        logger.warn("Ignoring a change log segment header: {}", e.getMessage());
      }
    }
    return Optional.empty();
  }

  private static StateFile<LogManifest> getFile(Disk disk, Path directory, LogPosition start) {
    return new StateFile<>(
        disk,
        SegmentFile.getPath(directory, start, SUFFIX),
        LogManifest.FORMAT_VERSION,
        Codec.derive(LogManifest.class));
  }
}
