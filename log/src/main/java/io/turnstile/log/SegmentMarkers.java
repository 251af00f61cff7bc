package io.turnstile.log;

import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that tell a pruned segment of an archived log from a lost one, and name the damaged
 * ones. They are empty, so they need no data block on a full disk, and no read permission.
 */
record SegmentMarkers(Disk disk, Path directory) {
  private static final Logger logger = LoggerFactory.getLogger(SegmentMarkers.class);
  private static final String PRUNED_PREFIX = "pruned-before-";
  private static final String DAMAGED_PREFIX = "damaged-";

  /** Returns the position before which every segment that starts there may have been pruned. */
  LogPosition findPrunedPosition() {
    List<LogPosition> positions = List.of();
    try {
      positions = listPositions(PRUNED_PREFIX);
    } catch (UncheckedIOException e) {
      if (disk.exists(directory)) {
        throw e;
      }
    }
    if (disk.exists(getWholeLogPath())) {
      return LogPosition.MAX;
    }
    return positions.isEmpty() ? LogPosition.ZERO : positions.getLast();
  }

  /** Keeps the previous marker too, because a concurrent listing can miss the new one. */
  boolean tryMarkPrunedBefore(LogPosition position) {
    boolean isMarked = tryCreateFile(getPath(PRUNED_PREFIX, position));
    if (isMarked) {
      listPositions(PRUNED_PREFIX).reversed().stream()
          .skip(2)
          .forEach(older -> disk.deleteRecursively(getPath(PRUNED_PREFIX, older)));
    }
    return isMarked;
  }

  void tryMarkWholeLogPruned() {
    var _ = tryCreateFile(getWholeLogPath());
  }

  List<LogPosition> listDamagedStarts() {
    return listPositions(DAMAGED_PREFIX);
  }

  void tryMarkDamage(LogPosition start) {
    var _ = tryCreateFile(getPath(DAMAGED_PREFIX, start));
  }

  void clearDamage(LogPosition start) {
    disk.deleteRecursively(getPath(DAMAGED_PREFIX, start));
  }

  /** A failure must neither keep pruning from freeing space, nor hide the report of damage. */
  private boolean tryCreateFile(Path path) {
    try {
      if (!disk.exists(path)) {
        disk.openForWriting(path).close();
        disk.syncDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
      }
      return true;
    } catch (UncheckedIOException e) {
      logger.warn("Cannot create path={}: {}", path, e.toString());
      return false;
    }
  }

  private List<LogPosition> listPositions(String prefix) {
    return disk.listDirectory(directory, prefix + "\\d{20}").stream()
        .map(path -> String.valueOf(path.getFileName()).substring(prefix.length()))
        .map(digits -> new LogPosition(Long.parseLong(digits)))
        .toList();
  }

  private Path getPath(String prefix, LogPosition position) {
    return directory.resolve(String.format(Locale.ROOT, "%s%020d", prefix, position.value()));
  }

  private Path getWholeLogPath() {
    return directory.resolveSibling("pruned-" + directory.getFileName());
  }
}
