package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that another process has deleted, truncated or replaced a segment that is being written.
 * The first damage fails all later calls. Guarded by the lock of the {@link SegmentWriter}.
 */
final class SegmentVerifier {
  private final Disk disk;
  private final Path directory;
  private Optional<Object> openFileKey = Optional.empty();
  private LogPosition verifiedPosition;
  private @Nullable String damage;

  SegmentVerifier(Disk disk, Path directory, LogPosition verifiedPosition) {
    this.disk = disk;
    this.directory = directory;
    this.verifiedPosition = verifiedPosition;
  }

  void recordOpen(Path path) {
    openFileKey = disk.findFileKey(path);
  }

  void recordClose() {
    openFileKey = Optional.empty();
  }

  /** Fails like a write, with {@link UncheckedIOException}, so that the sync mark does not move. */
  void checkWritable(Segment last) {
    if (damage == null) {
      damage = findDamage(last, openFileKey);
    }
    if (damage != null) {
      throw new UncheckedIOException(damage, new IOException(damage));
    }
  }

  /**
   * Runs {@code write}, which appends to {@code last}. A truncation just before it leaves a file of
   * the expected size, with zeros instead of the hash that ends the previous entry.
   */
  void runCheckedWrite(DiskFile file, Segment last, Runnable write) {
    checkWritable(last);
    byte[] expectedTail = readTail(file, last);
    write.run();
    if (!Arrays.equals(expectedTail, readTail(file, last))) {
      damage = "path=" + getPath(last) + " was truncated during a write";
    }
    checkWritable(last);
  }

  /**
   * Checks the segments written since the previous call, and always the last that has an entry.
   * Throws {@link MalformedDataException} if this or an earlier check has found damage.
   */
  void verifyRecentSegments(List<Segment> segments) {
    Segment last = segments.getLast();
    for (Segment segment : segments.reversed()) {
      if (damage != null || segment.end().position().isBefore(verifiedPosition)) {
        break;
      }
      String problem = findDamage(segment, segment.equals(last) ? openFileKey : Optional.empty());
      if (problem != null && (segment.end().equals(last.end()) || !isPruned(segment))) {
        damage = problem;
      }
    }
    if (damage != null) {
      throw new MalformedDataException(damage);
    }
    verifiedPosition = last.end().position();
  }

  private boolean isPruned(Segment segment) {
    return segment
        .start()
        .position()
        .isBefore(new SegmentMarkers(disk, directory).findPrunedPosition());
  }

  private @Nullable String findDamage(Segment segment, Optional<Object> expectedKey) {
    if (segment.sizeBytes() == 0 && expectedKey.isEmpty()) {
      return null;
    }
    Path path = getPath(segment);
    try {
      if (disk.getStatus(path).sizeBytes() < segment.sizeBytes()) {
        return "path=" + path + " was truncated below sizeBytes=" + segment.sizeBytes();
      }
      return expectedKey.isEmpty() || expectedKey.equals(disk.findFileKey(path))
          ? null
          : "path=" + path + " was replaced by another file";
    } catch (UncheckedIOException e) {
      if (disk.exists(path)) {
        throw e;
      }
      return "path=" + path + " was deleted or moved";
    }
  }

  private Path getPath(Segment segment) {
    return SegmentFile.getPath(directory, segment.start());
  }

  private static byte[] readTail(DiskFile file, Segment segment) {
    byte[] tail = new byte[(int) Math.min(Long.BYTES, segment.sizeBytes())];
    file.readFully(ByteBuffer.wrap(tail), segment.sizeBytes() - tail.length);
    return tail;
  }
}
