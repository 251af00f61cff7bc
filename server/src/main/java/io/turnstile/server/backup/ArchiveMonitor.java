package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.LagTracker;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.server.retention.RetentionService;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Measures the archives' lag. A slot advances only every few seconds and cannot include its own
 * record, so the owner's last report refines its cursor. Reports keep no log, and are not stored.
 * Confined to one event loop.
 */
public final class ArchiveMonitor {
  private record Report(SlotCursor cursor, long receivedNanos) {}

  /** How long a report is kept although no slot has its epoch, which a lagging view may lack. */
  private static final Duration UNMATCHED_REPORT_TIMEOUT = Duration.ofMinutes(1);

  private final Clock clock;
  private final ChangeLog changeLog;
  private final RetentionService retention;
  private final LagTracker lagTracker;
  private final Map<UUID, Report> reportsByOwnerEpoch = new HashMap<>();
  private volatile long lagMillis;
  private volatile RetainedLog retainedLog = new RetainedLog(Long.MAX_VALUE, 0, Map.of(), Map.of());

  ArchiveMonitor(Clock clock, ChangeLog changeLog, RetentionService retention) {
    this.clock = clock;
    this.changeLog = changeLog;
    this.retention = retention;
    lagTracker = new LagTracker(clock);
    updateLag();
  }

  /** Returns the lag of the slowest archive, or 0. Thread-safe. */
  public long getLagMillis() {
    return lagMillis;
  }

  /** Thread-safe. */
  public RetainedLog getRetainedLog() {
    return retainedLog;
  }

  void recordProgress(ArchiveProgress progress) {
    reportsByOwnerEpoch.put(
        progress.ownerEpoch(), new Report(progress.cursor(), clock.getMonotonicNanos()));
    updateLag();
  }

  /** Returns the time since the last report of the slot's owner, or empty without one. */
  Optional<Long> findSilenceMillis(RetentionSlot slot) {
    return Optional.ofNullable(reportsByOwnerEpoch.get(slot.ownerEpoch())).map(this::getAgeMillis);
  }

  void updateLag() {
    ChangeLog.Bounds bounds = changeLog.getBounds().orElse(null);
    if (bounds == null) {
      return;
    }
    long start = bounds.start().position().value();
    long end = bounds.end().position().value();
    List<RetentionSlot> slots =
        retention.listSlots().stream()
            .filter(slot -> slot.kind() == RetentionSlot.Kind.ARCHIVE)
            .toList();
    reportsByOwnerEpoch
        .entrySet()
        .removeIf(
            entry ->
                getAgeMillis(entry.getValue()) > UNMATCHED_REPORT_TIMEOUT.toMillis()
                    && slots.stream().noneMatch(slot -> slot.ownerEpoch().equals(entry.getKey())));
    Map<UUID, Long> archivePositions = new TreeMap<>();
    for (RetentionSlot slot : slots) {
      Report report = reportsByOwnerEpoch.get(slot.ownerEpoch());
      SlotCursor cursor =
          report != null && report.cursor.isAfter(slot.cursor()) ? report.cursor : slot.cursor();
      archivePositions.merge(
          slot.getArchiveId(), retention.getUnreadPosition(cursor).value(), Math::min);
    }
    Map<String, Long> feedPositions = new TreeMap<>();
    for (RetentionSlot slot : retention.listUsableSlots()) {
      if (slot.kind() == RetentionSlot.Kind.FEED) {
        feedPositions.put(slot.name(), retention.getUnreadPosition(slot.cursor()).value());
      }
    }
    retainedLog = new RetainedLog(start, end, archivePositions, feedPositions);
    lagMillis =
        lagTracker.updateLagMillis(end, archivePositions.values().stream().reduce(end, Math::min));
  }

  private long getAgeMillis(Report report) {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - report.receivedNanos);
  }
}
