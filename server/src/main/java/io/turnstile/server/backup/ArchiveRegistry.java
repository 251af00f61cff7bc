package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.server.LagTracker;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log that archives have yet to store, across restarts and while the disk allows, and
 * measures their lag. Confined to one event loop.
 */
public final class ArchiveRegistry {
  private static final Logger logger = LoggerFactory.getLogger(ArchiveRegistry.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(10);

  record StoredArchives(List<ArchiveProgress> archives) {}

  private final Clock clock;
  private final ChangeLog changeLog;
  private final StateFile<StoredArchives> file;
  private final ChangeLog.Pin pin;
  private final LagTracker lagTracker;
  private final Map<UUID, ArchiveProgress> archives = new TreeMap<>();
  private long lastWriteNanos;
  private volatile long lagMillis;

  ArchiveRegistry(Environment environment, ChangeLog changeLog, Path dataDirectory) {
    this.changeLog = changeLog;
    clock = environment.getClock();
    lagTracker = new LagTracker(clock);
    pin = changeLog.createRevocablePin(LogPosition.MAX);
    file =
        new StateFile<>(
            environment.getDisk(),
            dataDirectory.resolve("archive-positions"),
            1,
            Codec.derive(StoredArchives.class));
    lastWriteNanos = clock.getMonotonicNanos();
    try {
      file.read()
          .ifPresent(
              stored ->
                  stored.archives().forEach(archive -> archives.put(archive.archiveId(), archive)));
    } catch (MalformedDataException e) {
      logger.warn("No log is kept for an archive until it reports again: {}", e.getMessage());
    }
    updatePinAndLag();
  }

  /** Returns the lag of the slowest archive, or 0. Thread-safe. */
  public long getLagMillis() {
    return lagMillis;
  }

  void recordProgress(ArchiveProgress progress) {
    ArchiveProgress previous = archives.put(progress.archiveId(), progress);
    updatePinAndLag();
    if (previous == null
        || progress.position().isBefore(previous.position())
        || clock.getMonotonicNanos() - lastWriteNanos >= WRITE_INTERVAL.toNanos()) {
      writeFile();
    }
  }

  void releaseArchives() {
    archives.clear();
    updatePinAndLag();
    writeFile();
  }

  void updatePinAndLag() {
    ChangeLog.Bounds bounds = changeLog.getBounds().orElse(null);
    if (bounds == null) {
      return;
    }
    List<LogPosition> positions =
        archives.values().stream().map(ArchiveProgress::position).sorted().toList();
    // Beyond a gap, the log is of no use to an archive.
    pin.moveTo(
        positions.stream()
            .filter(position -> !position.isBefore(bounds.start().position()))
            .findFirst()
            .orElse(LogPosition.MAX));
    long end = bounds.end().position().value();
    lagMillis =
        lagTracker.updateLagMillis(end, positions.isEmpty() ? end : positions.getFirst().value());
  }

  private void writeFile() {
    lastWriteNanos = clock.getMonotonicNanos();
    try {
      file.write(new StoredArchives(List.copyOf(archives.values())));
    } catch (UncheckedIOException e) {
      logger.warn("Cannot write path={}: {}", file.path(), e.toString());
    }
  }
}
