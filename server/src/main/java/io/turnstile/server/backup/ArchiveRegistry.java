package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.server.LagTracker;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.server.backup.BackupProtocol.KnownArchives;
import io.turnstile.server.backup.BackupProtocol.LogRetention;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log that archives have yet to store, across restarts and while the disk allows, and
 * measures their lag. The pin never passes a position in the state file, so the log still reaches
 * back to that position after a crash. Confined to one event loop.
 */
public final class ArchiveRegistry {
  /** An archive that has not reported for this long is not running. */
  static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger logger = LoggerFactory.getLogger(ArchiveRegistry.class);
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_RELEASED_COUNT = 256;

  /** Stands for the archives of a damaged state file, until one reports. */
  private static final UUID UNKNOWN_ARCHIVE_ID = new UUID(0, 0);

  record StoredArchives(List<ArchiveProgress> archives, List<ArchiveProgress> released) {}

  record Version1Archive(UUID archiveId, LogPosition position) {}

  record Version1(List<Version1Archive> archives) {}

  /**
   * What {@code node remove} compares, so that it keeps a copy of each archive's unread log.
   *
   * @param logStartPosition the position after which the node's log begins
   * @param logEndPosition the position of the log's last committed record
   * @param archivePositions by archive ID; for one before {@code logStartPosition}, the node keeps
   *     its whole log
   */
  public record RetainedLog(
      long logStartPosition, long logEndPosition, Map<UUID, Long> archivePositions) {
    /**
     * Returns whether the archive can continue here, if another node knows it at {@code position}.
     * Without its own position of the archive, this node would not protect the log.
     */
    public boolean canContinueArchive(UUID archiveId, long position) {
      Long ownPosition = archivePositions.get(archiveId);
      return ownPosition != null
          && (logStartPosition <= position || ownPosition > logStartPosition);
    }

    /**
     * Returns whether this log replaces one that ends at {@code endPosition}. A node that lags can
     * lose its only source of the remainder together with that log.
     */
    public boolean canContinueArchiveThrough(UUID archiveId, long position, long endPosition) {
      return canContinueArchive(archiveId, position) && logEndPosition >= endPosition;
    }
  }

  /**
   * What this node knows of one archive.
   *
   * @param latestProgress the later of {@code progress} and what the peers have had since
   * @param isFromPeer whether {@code progress} comes from a peer instead of the archiver
   */
  private record Report(
      ArchiveProgress progress,
      long receivedNanos,
      ArchiveProgress latestProgress,
      boolean isFromPeer) {
    Report(ArchiveProgress progress, long receivedNanos) {
      this(progress, receivedNanos, progress, false);
    }
  }

  /** Releases the archives for which {@code reports} stay the last ones. */
  private record PendingRelease(List<Report> reports, CompletableFuture<Void> completion) {}

  private final Clock clock;
  private final ConsensusLog changeLog;
  private final StateFile<StoredArchives> file;
  private final ChangeLog.Pin pin;
  private final LagTracker lagTracker;
  private final Map<UUID, Report> reports = new TreeMap<>();
  private final SequencedMap<UUID, ArchiveProgress> released = new LinkedHashMap<>();
  private final List<PendingRelease> pendingReleases = new ArrayList<>();
  private StoredArchives stored;
  private long lastWriteNanos;
  private boolean hasWriteFailed;
  private volatile long lagMillis;
  private volatile RetainedLog retainedLog = new RetainedLog(Long.MAX_VALUE, 0, Map.of());

  ArchiveRegistry(Environment environment, ConsensusLog changeLog, Path dataDirectory) {
    this.changeLog = changeLog;
    clock = environment.getClock();
    lagTracker = new LagTracker(clock);
    pin = changeLog.createArchivePin(LogPosition.MAX);
    file =
        new StateFile<>(
            environment.getDisk(),
            dataDirectory.resolve("archive-positions"),
            2,
            Codec.derive(StoredArchives.class));
    lastWriteNanos = clock.getMonotonicNanos();
    stored = readFile(file);
    for (ArchiveProgress archive : stored.archives()) {
      reports.put(archive.archiveId(), new Report(archive, lastWriteNanos));
    }
    stored.released().forEach(archive -> released.put(archive.archiveId(), archive));
    updatePinAndLag();
  }

  /** Returns the lag of the slowest archive, or 0. Thread-safe. */
  public long getLagMillis() {
    return lagMillis;
  }

  /** Thread-safe. */
  public RetainedLog getRetainedLog() {
    return retainedLog;
  }

  /**
   * Returns whether an archive may need a batch of this node's log. The node's own positions date
   * from before its restart, so {@code peers} can overrule them. An archive can also move back, so
   * that requires a peer that still has the same batches.
   */
  boolean hasUnarchivedLog(List<LogRetention> peers) {
    ChangeLog.Bounds bounds = changeLog.getBounds().orElse(null);
    if (bounds == null) {
      return false;
    }
    LogPosition end = bounds.end().position();
    return Stream.concat(listArchives().stream(), stored.archives().stream())
        .anyMatch(
            archive -> {
              LogPosition position =
                  findRetainedPosition(archive).orElse(bounds.start().position());
              return position.isBefore(end)
                  && !(isAdvancedOrReleased(archive, end, peers)
                      && peers.stream().anyMatch(peer -> peer.containsRange(position, end)));
            });
  }

  /**
   * Returns whether a peer has {@code archive} after {@code end} or has released it, and no peer
   * has it at an earlier position. A report of {@code end} itself can be older than this node's.
   */
  private boolean isAdvancedOrReleased(
      ArchiveProgress archive, LogPosition end, List<LogRetention> peers) {
    Predicate<ArchiveProgress> hasSameId = other -> other.archiveId().equals(archive.archiveId());
    List<ArchiveProgress> peerReports =
        peers.stream()
            .flatMap(peer -> peer.knownArchives().archives().stream())
            .filter(hasSameId)
            .toList();
    if (peerReports.isEmpty()) {
      return peers.stream()
          .flatMap(peer -> peer.knownArchives().released().stream())
          .filter(hasSameId)
          .anyMatch(release -> !archive.isAfter(release));
    }
    long recoveryCount =
        Math.max(
            archive.recoveryCount(), Terms.getRecoveryCount(changeLog.getCommitPoint().term()));
    return peerReports.stream()
        .allMatch(
            report -> report.recoveryCount() >= recoveryCount && report.position().isAfter(end));
  }

  /** Omits a peer's progress, which the archiver would take for that of a clone. */
  Optional<ArchiveProgress> findProgress(UUID archiveId) {
    return Optional.ofNullable(reports.get(archiveId))
        .filter(report -> !report.isFromPeer())
        .map(Report::progress);
  }

  void recordProgress(ArchiveProgress progress) {
    reports.remove(UNKNOWN_ARCHIVE_ID);
    released.remove(progress.archiveId());
    Report previous =
        reports.put(progress.archiveId(), new Report(progress, clock.getMonotonicNanos()));
    updatePinAndLag();
    // Otherwise the stored progress protects at least the same log.
    if (previous == null
        || previous.progress().isAfter(progress)
        || (findRetainedPosition(previous.progress()).isEmpty()
            && findRetainedPosition(progress).isPresent())) {
      writeFile();
    }
  }

  /**
   * Forgets the archives that are not running. Completes within {@link #REPORT_TIMEOUT}, once each
   * archive has either reported again or timed out.
   */
  CompletableFuture<Void> releaseArchives() {
    var release = new PendingRelease(List.copyOf(reports.values()), new CompletableFuture<>());
    pendingReleases.add(release);
    runMaintenance();
    return release.completion();
  }

  KnownArchives listKnownArchives() {
    Predicate<ArchiveProgress> hasId = archive -> !archive.archiveId().equals(UNKNOWN_ARCHIVE_ID);
    return new KnownArchives(
        listArchives().stream().filter(hasId).toList(),
        released.values().stream().filter(hasId).toList());
  }

  boolean hasStoppedArchive() {
    return reports.values().stream().anyMatch(this::isExpired);
  }

  /**
   * Adopts the archives that this node has never heard of, and repeats the peer's releases, except
   * for an archive that has made progress since or is running. Also merges later positions.
   */
  void mergeArchives(KnownArchives peer) {
    for (ArchiveProgress archive : peer.released()) {
      Report report = reports.get(archive.archiveId());
      if (report == null
          ? isAfterRelease(archive)
          : isExpired(report) && !report.progress().isAfter(archive)) {
        releaseArchive(archive);
      }
    }
    for (ArchiveProgress archive : peer.archives()) {
      Report report = reports.get(archive.archiveId());
      if (report != null) {
        mergeProgress(report, archive);
      } else if (isAfterRelease(archive)) {
        released.remove(archive.archiveId());
        reports.put(
            archive.archiveId(),
            new Report(
                archive, clock.getMonotonicNanos() - REPORT_TIMEOUT.toNanos(), archive, true));
      }
    }
    updatePinAndLag();
  }

  /**
   * Adopts {@code peerProgress} only if this log cannot continue the node's own position. An
   * archive can also move back, so the later position is not always the newer one.
   */
  private void mergeProgress(Report report, ArchiveProgress peerProgress) {
    if (!peerProgress.isAfter(report.progress())) {
      return;
    }
    ArchiveProgress latest =
        peerProgress.isAfter(report.latestProgress()) ? peerProgress : report.latestProgress();
    if (findRetainedPosition(report.progress()).isPresent()) {
      reports.put(
          peerProgress.archiveId(),
          new Report(report.progress(), report.receivedNanos(), latest, report.isFromPeer()));
    } else {
      reports.put(
          peerProgress.archiveId(), new Report(peerProgress, report.receivedNanos(), latest, true));
      if (findRetainedPosition(peerProgress).isPresent()) {
        writeFile();
      }
    }
  }

  private boolean isAfterRelease(ArchiveProgress archive) {
    ArchiveProgress release = released.get(archive.archiveId());
    return release == null || archive.isAfter(release);
  }

  /** Completes releases, stores changes, and moves the pin. */
  void runMaintenance() {
    for (PendingRelease release : List.copyOf(pendingReleases)) {
      List<Report> unchanged =
          release.reports().stream()
              .flatMap(report -> findUnchangedReport(report).stream())
              .toList();
      if (unchanged.stream().allMatch(this::isExpired)) {
        pendingReleases.remove(release);
        // A peer with progress after the released one would register the archive again.
        unchanged.forEach(report -> releaseArchive(report.latestProgress()));
        writeFile();
        if (hasWriteFailed) {
          release
              .completion()
              .completeExceptionally(new IllegalStateException("cannot write path=" + file.path()));
        } else {
          release.completion().complete(null);
        }
      }
    }
    if (clock.getMonotonicNanos() - lastWriteNanos >= WRITE_INTERVAL.toNanos()) {
      writeFile();
    }
    updatePinAndLag();
  }

  /** Returns the present form of {@code earlier}, unless the archiver has reported since. */
  private Optional<Report> findUnchangedReport(Report earlier) {
    return Optional.ofNullable(reports.get(earlier.progress().archiveId()))
        .filter(report -> report.receivedNanos() == earlier.receivedNanos());
  }

  private boolean isExpired(Report report) {
    return clock.getMonotonicNanos() - report.receivedNanos() >= REPORT_TIMEOUT.toNanos();
  }

  private void releaseArchive(ArchiveProgress archive) {
    reports.remove(archive.archiveId());
    released.putLast(archive.archiveId(), archive);
    if (released.size() > MAX_RELEASED_COUNT) {
      released.pollFirstEntry();
    }
  }

  private List<ArchiveProgress> listArchives() {
    return reports.values().stream().map(Report::progress).toList();
  }

  private void updatePinAndLag() {
    ChangeLog.Bounds bounds = changeLog.getBounds().orElse(null);
    if (bounds == null) {
      return;
    }
    List<ArchiveProgress> archives = listArchives();
    // An archive that seems to be beyond a gap may have advanced without reaching this node.
    LogPosition pinnedPosition =
        Stream.concat(archives.stream(), stored.archives().stream())
            .map(archive -> findRetainedPosition(archive).orElse(bounds.start().position()))
            .reduce(LogPosition.MAX, LogPosition::min);
    pin.moveTo(pinnedPosition);
    Map<UUID, Long> archivePositions = new TreeMap<>();
    for (ArchiveProgress archive : archives) {
      archivePositions.put(
          archive.archiveId(), findRetainedPosition(archive).orElse(archive.position()).value());
    }
    LogPosition end = bounds.end().position();
    retainedLog = new RetainedLog(bounds.start().position().value(), end.value(), archivePositions);
    LogPosition slowest =
        archives.stream()
            .map(archive -> findRetainedPosition(archive).orElse(archive.position()))
            .reduce(end, LogPosition::min);
    lagMillis = lagTracker.updateLagMillis(end.value(), slowest.value());
  }

  /**
   * Returns the position after which {@code archive} may need this log, or empty beyond a gap,
   * where the log does not continue that position.
   */
  private Optional<LogPosition> findRetainedPosition(ArchiveProgress archive) {
    CommitPoint point = changeLog.getCommitPoint();
    LogPosition start =
        changeLog.getBounds().map(bounds -> bounds.start().position()).orElse(LogPosition.ZERO);
    if (!archive.isUnknown() && archive.position().isBefore(start)) {
      return Optional.empty();
    }
    // A forced recovery reuses positions, and can do so from this log's end at any moment.
    return Optional.of(
        archive.recoveryCount() < Terms.getRecoveryCount(point.term())
            ? start
            : LogPosition.min(archive.position(), point.cursor().position()));
  }

  private void writeFile() {
    var current = new StoredArchives(listArchives(), List.copyOf(released.values()));
    if (current.equals(stored) && !hasWriteFailed) {
      return;
    }
    lastWriteNanos = clock.getMonotonicNanos();
    try {
      file.write(current);
      stored = current;
      hasWriteFailed = false;
    } catch (UncheckedIOException e) {
      if (!hasWriteFailed) {
        logger.warn("Cannot write path={}; retrying: {}", file.path(), e.toString());
      }
      hasWriteFailed = true;
    }
  }

  private static StoredArchives readFile(StateFile<StoredArchives> file) {
    try {
      return file.readAnyVersion(Function.identity(), Map.of(1, ArchiveRegistry::readVersion1))
          .orElse(new StoredArchives(List.of(), List.of()));
    } catch (MalformedDataException e) {
      logger.warn(
          "The whole log is kept until an archive reports, or 'turnstile log release': {}",
          e.getMessage());
      return new StoredArchives(
          List.of(ArchiveProgress.createUnknown(UNKNOWN_ARCHIVE_ID)), List.of());
    }
  }

  /** Those positions can be stale, or belong to a discarded history. */
  private static StoredArchives readVersion1(BinaryReader reader) {
    return new StoredArchives(
        Codec.derive(Version1.class).read(reader).archives().stream()
            .map(archive -> ArchiveProgress.createUnknown(archive.archiveId()))
            .toList(),
        List.of());
  }
}
