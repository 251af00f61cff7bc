package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogInspector;
import io.turnstile.log.LogPosition;
import io.turnstile.log.SegmentScrubber;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.Terms;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.VersionMarker;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log in an archive or a data directory. An archive is a sequence of change logs, its
 * parts. A new part begins when a forced recovery has discarded the end of the last one, and
 * replaces everything after its own start, once it has a batch that differs.
 */
public record LogArchive(Disk disk, Path directory) {
  /** The number of deleted segments, and the backup's position, which they all precede. */
  public record PruneResult(int segmentCount, LogPosition position) {}

  private static final Logger logger = LoggerFactory.getLogger(LogArchive.class);
  static final String PART_NAME_PATTERN = "log-\\d{6}";
  private static final String PRUNED_PART_NAME = "log-pruned";

  /** Fails unless {@code directory} has a log that this release reads. */
  public static LogArchive openExisting(String optionName, StorageLocation location) {
    var archive = new LogArchive(location.openDisk(), location.path());
    archive.checkReadable(optionName, location);
    return archive;
  }

  void checkReadable(String optionName, StorageLocation location) {
    try {
      if (isInBucket()) {
        // The disk keeps what it reads first, and a manifest must not be newer than its listing.
        var _ = getPartManifest().listParts();
        if (isArchivePart(directory)) {
          var _ = new LogInspector(disk, directory).findSyncMark();
        }
        listPartDirectories().forEach(path -> new LogInspector(disk, path).findSyncMark());
      }
      Release.CURRENT.checkReads(
          optionName + " " + location, new VersionMarker(disk, getRootDirectory()).readVersion());
      getPartManifest().checkLastPart();
    } catch (MalformedDataException e) {
      throw OutputDirectory.translateFailure(e);
    }
    if (listParts().isEmpty()) {
      throw BackupException.createInvalidValueError(optionName, location + " has no change log");
    }
  }

  /** Deletes the segments that no restore from the backup at {@code backupLocation} needs. */
  public static PruneResult pruneArchive(
      StorageLocation archiveLocation, StorageLocation backupLocation) {
    Cursor backup =
        BackupManifest.read(backupLocation.openDisk(), backupLocation.path()).toCursor();
    try {
      return new PruneResult(
          openExisting("--archive", archiveLocation).deleteBefore(backup), backup.position());
    } catch (MalformedDataException e) {
      throw OutputDirectory.translateFailure(e);
    }
  }

  public static Instant getTime(Batch batch) {
    return Instant.EPOCH.plus(batch.getEpochMicros(), ChronoUnit.MICROS);
  }

  /**
   * Returns the parts' directories, oldest first. A data directory has the one part {@code log}.
   */
  List<Path> listPartDirectories() {
    return disk.listDirectory(directory, "log(-\\d{6})?");
  }

  Path getNextPartDirectory() {
    int lastIndex =
        listPartDirectories().stream()
            .mapToInt(
                path -> Integer.parseInt(String.valueOf(path.getFileName()).replaceAll("\\D", "0")))
            .max()
            .orElse(0);
    return directory.resolve(String.format(Locale.ROOT, "log-%06d", lastIndex + 1));
  }

  /** Deletes a last part that was interrupted before its first batch. */
  private void deleteUnusedPart() {
    for (Path path : listPartDirectories().reversed().stream().limit(1).toList()) {
      if (new LogInspector(disk, path).listSegmentStarts().isEmpty()) {
        disk.deleteRecursively(path);
      }
    }
  }

  boolean isInBucket() {
    return disk instanceof ObjectDisk;
  }

  /** Makes the next reads show the changes of other processes. */
  void clearCache() {
    if (disk instanceof ObjectDisk bucket) {
      bucket.clearCache();
    }
  }

  /** Returns the directory of the part that a writer continues or creates. */
  Path prepareLastPart() {
    deleteUnusedPart();
    storeStart();
    // A bucket's manifest is to be read before the listing.
    clearCache();
    List<Path> paths = listPartDirectories();
    return paths.isEmpty() ? getNextPartDirectory() : paths.getLast();
  }

  /** Opens the last part for appending. Keeps every intact batch, and fails if it is damaged. */
  SegmentedChangeLog openLastPart(Environment environment, ChangeLogConfiguration configuration) {
    Path path = prepareLastPart();
    try {
      new LogInspector(disk, path).prepareCommittedLog();
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          e.getMessage() + ". Archive to a new directory, and then take a backup", e);
    }
    var part = SegmentedChangeLog.open(environment, path, configuration);
    if (part.getState().hasLog()) {
      // A node would wait for a peer to confirm the batches beyond the sync mark.
      part.confirmCommitted(part.getState().last());
    }
    return part;
  }

  /**
   * Returns a scrubber for each part but the last, oldest first. A part without any segment has
   * nothing left to check, and new commits must still be archived for the backups that follow it.
   */
  List<SegmentScrubber> createEarlierScrubbers() {
    List<Path> paths = listPartDirectories();
    List<SegmentScrubber> scrubbers = new ArrayList<>();
    for (Path path : paths.subList(0, paths.size() - 1)) {
      var part = new LogInspector(disk, path);
      if (part.hasLostAllSegments()) {
        logger.warn(
            "The segments in directory={}, from before a forced recovery, are missing. No restore can pass them: unless a backup is from after that recovery, take one now. 'turnstile log prune' with that backup ends this warning",
            path);
      } else if (!isInBucket()) {
        scrubbers.add(part.createScrubber());
      }
    }
    return scrubbers;
  }

  /** Returns the archive's directory, also if {@link #directory} is that of one part. */
  Path getRootDirectory() {
    return isOnePart() ? directory.toAbsolutePath().resolveSibling("") : directory;
  }

  /** An archive's own directory can have the name of a part, but a part has no lock or part. */
  private boolean isOnePart() {
    return isArchivePart(directory)
        && listPartDirectories().isEmpty()
        && !disk.exists(directory.resolve(OutputDirectory.ARCHIVE_LOCK_FILE_NAME));
  }

  PartManifest getPartManifest() {
    return new PartManifest(disk, directory);
  }

  /** Throws {@link MalformedDataException} if a part, its start or its end is lost. */
  void checkParts() {
    getPartManifest().checkParts();
    List<Path> paths = listPartDirectories();
    for (Path path : paths.reversed().stream().skip(1).toList()) {
      var part = new LogInspector(disk, path);
      if (part.findSyncMark().isEmpty() && part.findFirstSegmentStart().isPresent()) {
        throw new MalformedDataException(
            "path=" + path.resolve("manifest") + " is damaged or missing");
      }
    }
    // Releases up to 0.4.0 have stored only the start.
    if (disk.exists(getStartFile().path()) && listParts().isEmpty()) {
      throw new MalformedDataException("all segments in directory=" + directory + " are missing");
    }
  }

  /** Throws {@link MalformedDataException} if the archive has another cluster's log. */
  void checkCluster(UUID expectedClusterId) {
    for (Path path : listPartDirectories()) {
      var part = new LogInspector(disk, path);
      part.findManifestStart()
          .filter(_ -> part.findFirstSegmentStart().isPresent())
          .ifPresent(start -> checkCluster(start, expectedClusterId));
    }
  }

  void checkCluster(Cursor cursor, UUID expectedClusterId) {
    if (!cursor.clusterId().equals(expectedClusterId)) {
      throw new MalformedDataException(
          "directory=%s is an archive of cluster %s; --endpoints has cluster %s"
              .formatted(directory, cursor.clusterId(), expectedClusterId));
    }
  }

  /** Returns the position after which each segment of any part begins, in ascending order. */
  public List<LogPosition> listSegmentStarts() {
    return listParts().stream()
        .flatMap(part -> listStarts(part).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Stores the position after which the archive begins, unless an earlier one is stored. A part's
   * manifest states it only until the part is opened without its first segment.
   */
  void storeStart() {
    Optional<LogPosition> stored;
    try {
      stored = getStartFile().read();
    } catch (MalformedDataException e) {
      logger.warn("Storing the archive's present start again: {}", e.getMessage());
      stored = Optional.empty();
    }
    Optional<LogPosition> start = findOriginalStart(stored);
    if (!start.equals(stored)) {
      getStartFile().write(start.orElseThrow());
    }
  }

  private StateFile<LogPosition> getStartFile() {
    return new StateFile<>(
        disk, getRootDirectory().resolve("archive-start"), 1, Codec.derive(LogPosition.class));
  }

  /** Returns the earliest of {@code stored} and the starts that the parts' manifests state. */
  private Optional<LogPosition> findOriginalStart(Optional<LogPosition> stored) {
    Stream<LogPosition> manifestStarts =
        listParts().stream()
            .flatMap(part -> part.findManifestStart().stream())
            .map(Cursor::position);
    return Stream.concat(stored.stream(), manifestStarts).min(Comparator.naturalOrder());
  }

  /**
   * Throws {@link MalformedDataException} if a position from {@code from} through {@code to}
   * precedes the first segment, although it was archived and not pruned. A node's log begins
   * wherever the node has purged it.
   */
  void checkFirstSegment(LogPosition from, LogPosition to) {
    List<LogInspector> parts = listParts();
    if (parts.isEmpty() || !isArchivePart(parts.getFirst().directory())) {
      return;
    }
    // A concurrent prune writes its marker before it deletes, so the files are listed first.
    LogPosition start = listSegmentStarts().getFirst();
    LogPosition prunedPosition =
        parts.stream()
            .map(LogInspector::findPrunedPosition)
            .max(Comparator.naturalOrder())
            .orElseThrow();
    LogPosition end = LogPosition.min(start, to);
    if (!from.isAfter(end)
        && prunedPosition.isBefore(end)
        && findOriginalStart(getStartFile().read()).filter(end::isAfter).isPresent()) {
      throw new MalformedDataException(
          "the log in directory=%s is missing before position=%s. If no backup needs it, or 'log prune' of 0.3.0 deleted it, run 'turnstile log prune', or give --from %s"
              .formatted(directory, start, start.plus(1)));
    }
  }

  /**
   * Passes the batches of the newest history that overlap {@code from} through {@code to} to {@code
   * visitor}, until it returns false.
   *
   * @throws MalformedDataException at damage or a gap
   */
  public void visitBatches(LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    List<LogInspector> parts = listEffectiveParts();
    Predicate<Batch> checkedVisitor = visitor;
    LogPosition nextStart = LogPosition.MAX;
    for (int index = parts.size() - 1; index > 0; index--) {
      LogInspector part = parts.get(index);
      List<LogInspector> earlierParts = parts.subList(0, index);
      LogPosition start = getStart(part);
      if (start.isBefore(nextStart)
          && !start.isBefore(from)
          && earlierParts.stream().map(LogArchive::getStart).anyMatch(start::isAfter)) {
        checkedVisitor =
            rejectBatchesBetween(findSharedPosition(earlierParts, part), part, checkedVisitor);
      }
      nextStart = LogPosition.min(nextStart, start);
    }
    visitParts(parts, from, to, checkedVisitor);
  }

  /**
   * Returns the position through which {@code earlierParts} are known to have the history of {@code
   * part}. It precedes the first file of {@code part} if a segment or a whole part is missing.
   */
  private LogPosition findSharedPosition(List<LogInspector> earlierParts, LogInspector part) {
    Optional<Cursor> manifestStart = part.findManifestStart();
    List<Cursor> starts = new ArrayList<>();
    try {
      var _ =
          part.visitIntactBatches(
              LogPosition.ZERO, LogPosition.MAX, batch -> !starts.add(batch.getPreviousCursor()));
    } catch (MalformedDataException _) {
      // A visit that reaches the damage reports it.
    }
    manifestStart.ifPresent(starts::add);
    try {
      return starts.stream()
          .filter(start -> findCursor(earlierParts, start.position()).equals(Optional.of(start)))
          .map(Cursor::position)
          .findFirst()
          .orElse(LogPosition.ZERO);
    } catch (MalformedDataException _) {
      // The batches before the damage in earlierParts stay readable.
      return manifestStart.map(Cursor::position).orElse(LogPosition.ZERO);
    }
  }

  /** Fails at a batch after {@code sharedPosition} and before the first file of {@code part}. */
  private Predicate<Batch> rejectBatchesBetween(
      LogPosition sharedPosition, LogInspector part, Predicate<Batch> visitor) {
    LogPosition start = getStart(part);
    return batch -> {
      LogPosition position = batch.getPreviousCursor().position();
      if (!position.isBefore(sharedPosition) && position.isBefore(start)) {
        throw new MalformedDataException(
            "the log in directory=%s is missing before position=%s, and the earlier parts may have a discarded history after position=%s"
                .formatted(part.directory(), start, position));
      }
      return visitor.test(batch);
    };
  }

  private void visitParts(
      List<LogInspector> parts, LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    var previous = new AtomicReference<@Nullable Cursor>();
    Predicate<Batch> checkedVisitor =
        batch -> {
          Cursor expected = previous.getAndSet(batch.getEndCursor());
          if (expected != null && !expected.equals(batch.getPreviousCursor())) {
            throw new MalformedDataException(
                "the archive in directory="
                    + directory
                    + " has a gap after position="
                    + expected.position());
          }
          return visitor.test(batch);
        };
    for (int index = 0; index < parts.size(); index++) {
      LogPosition end =
          parts.stream().skip(index + 1L).map(LogArchive::getStart).reduce(to, LogPosition::min);
      LogInspector part = parts.get(index);
      if (!end.isBefore(from)
          && !(isArchivePart(part.directory())
              ? part.visitIntactBatches(from, end, checkedVisitor)
              : part.visitBatches(from, end, checkedVisitor))) {
        return;
      }
    }
  }

  /**
   * Returns the cursor at {@code position}, if that is a batch boundary of the archived history.
   */
  public Optional<Cursor> findCursor(LogPosition position) {
    return findBoundary(position, visitor -> visitBatches(position, position.plus(1), visitor));
  }

  private Optional<Cursor> findCursor(List<LogInspector> parts, LogPosition position) {
    return findBoundary(
        position, visitor -> visitParts(parts, position, position.plus(1), visitor));
  }

  private static Optional<Cursor> findBoundary(
      LogPosition position, Consumer<Predicate<Batch>> batchReader) {
    List<Cursor> boundaries = new ArrayList<>();
    batchReader.accept(
        batch -> !boundaries.addAll(List.of(batch.getPreviousCursor(), batch.getEndCursor())));
    return boundaries.stream().filter(cursor -> cursor.position().equals(position)).findFirst();
  }

  /** Fails unless the archived history has the cursor of a backup. */
  void checkContains(Cursor backup) {
    Cursor actual = findCursor(backup.position()).orElse(null);
    if (!backup.equals(actual)) {
      throw new BackupException(
          Kind.MISMATCH,
          "the archive in directory=%s does not continue the backup at position=%s of cluster %s: %s"
              .formatted(
                  directory, backup.position(), backup.clusterId(), explainMismatch(backup)));
    }
  }

  /**
   * Deletes what no restore from {@code backup} needs, in any history, and returns the number of
   * segments.
   */
  int deleteBefore(Cursor backup) {
    List<LogInspector> parts = listParts();
    if (!disk.listDirectory(directory, PART_NAME_PATTERN)
        .containsAll(parts.stream().map(LogInspector::directory).toList())) {
      throw BackupException.createInvalidValueError(
          "--archive", directory + " is not the output directory of 'turnstile log archive'");
    }
    if (getPartManifest().hasLostPart() && isBeyondEnd(backup, parts)) {
      // The loss stops the archiver, so it cannot reach a new backup until the part is given up.
      checkCluster(backup.clusterId());
      getPartManifest().checkLastPart();
      getPartManifest().markLostPartsPruned(backup.position());
      return 0;
    }
    checkContains(backup);
    disk.deleteRecursively(directory.resolve(PRUNED_PART_NAME));
    // The last part needs the segment of its sync mark, and the earlier parts must reach back to
    // it.
    LogPosition limit =
        LogPosition.min(
            backup.position(), parts.getLast().findSyncMark().orElse(backup.position()));
    List<LogInspector> obsoleteParts = new ArrayList<>();
    for (LogInspector part : parts.subList(0, parts.size() - 1)) {
      if (getStart(part).isBefore(backup.position()) && !containsBackup(part, backup)) {
        obsoleteParts.add(part);
      }
    }
    int segmentCount = 0;
    // The markers of the remaining parts come first, because they also cover the obsolete ones.
    for (LogInspector part : parts) {
      segmentCount += obsoleteParts.contains(part) ? 0 : part.deleteSegmentsBefore(limit);
    }
    for (LogInspector part : obsoleteParts) {
      segmentCount += deletePart(part);
    }
    getPartManifest().markLostPartsPruned(backup.position());
    return segmentCount;
  }

  private static boolean isBeyondEnd(Cursor backup, List<LogInspector> parts) {
    return !parts.isEmpty()
        && parts.getLast().findSyncMark().filter(backup.position()::isAfter).isPresent();
  }

  /** Throws if {@code part} is damaged, unless its history ends before that of {@code backup}. */
  private boolean containsBackup(LogInspector part, Cursor backup) {
    try {
      return findCursor(List.of(part), backup.position()).equals(Optional.of(backup));
    } catch (MalformedDataException e) {
      long recoveryCount =
          Terms.getRecoveryCount(part.findCommitPoint().orElseThrow(() -> e).term());
      List<Batch> lastBatches = new ArrayList<>();
      visitBatches(backup.position(), backup.position(), batch -> !lastBatches.add(batch));
      if (lastBatches.stream()
          .anyMatch(batch -> Terms.getRecoveryCount(batch.getTerm()) > recoveryCount)) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Renames first, so that an interruption leaves no part that looks damaged. In a bucket, it
   * leaves a part whose oldest segments are pruned.
   */
  private int deletePart(LogInspector part) {
    int segmentCount = part.hasLostAllSegments() ? 0 : part.listSegmentStarts().size();
    part.tryMarkPruned();
    if (isInBucket()) {
      disk.listDirectory(part.directory(), "\\d+\\.log").forEach(disk::deleteRecursively);
      disk.deleteRecursively(part.directory());
      return segmentCount;
    }
    disk.rename(part.directory(), directory.resolve(PRUNED_PART_NAME));
    disk.syncDirectory(directory);
    disk.deleteRecursively(directory.resolve(PRUNED_PART_NAME));
    // A full disk may have refused the marker until now.
    part.tryMarkPruned();
    return segmentCount;
  }

  private String explainMismatch(Cursor backup) {
    List<Cursor> starts = new ArrayList<>();
    visitBatches(
        LogPosition.ZERO, LogPosition.MAX, batch -> !starts.add(batch.getPreviousCursor()));
    for (Cursor start : starts) {
      if (!start.clusterId().equals(backup.clusterId())) {
        return "it belongs to cluster " + start.clusterId();
      }
      if (start.position().isAfter(backup.position())) {
        return "it begins after position=" + start.position() + "; use a later backup";
      }
    }
    return "it ends earlier, or 'turnstile recover' has discarded that position; use an earlier backup";
  }

  /** Omits each part that so far repeats only a prefix of the earlier ones. */
  private List<LogInspector> listEffectiveParts() {
    List<LogInspector> parts = new ArrayList<>();
    for (LogInspector part : listParts()) {
      if (parts.isEmpty() || !isPrefix(part, parts)) {
        parts.add(part);
      }
    }
    return parts;
  }

  private boolean isPrefix(LogInspector part, List<LogInspector> earlierParts) {
    CommitPoint end = part.findCommitPoint().orElse(null);
    if (end == null) {
      return false;
    }
    CommitPoint earlierEnd = earlierParts.getLast().findCommitPoint().orElse(null);
    if (earlierEnd != null
        && (!end.cursor().position().isBefore(earlierEnd.cursor().position())
            || end.term() > earlierEnd.term())) {
      return false;
    }
    return findCursor(earlierParts, end.cursor().position()).equals(Optional.of(end.cursor()));
  }

  private static boolean isArchivePart(Path path) {
    return String.valueOf(path.getFileName()).matches(PART_NAME_PATTERN);
  }

  /**
   * Returns the parts that have or had a segment. One part's own directory stands for the archive
   * as it was before the next part began.
   */
  private List<LogInspector> listParts() {
    Stream<Path> earlierPaths =
        isOnePart()
            ? disk.listDirectory(getRootDirectory(), PART_NAME_PATTERN).stream()
                .filter(path -> path.compareTo(directory.toAbsolutePath()) < 0)
                .filter(_ -> !new LogInspector(disk, directory).listSegmentStarts().isEmpty())
            : listPartDirectories().stream();
    List<LogInspector> parts =
        Stream.concat(earlierPaths, Stream.of(directory))
            .map(path -> new LogInspector(disk, path))
            .filter(part -> !listStarts(part).isEmpty())
            .toList();
    if (!parts.isEmpty()) {
      // Throws if the last part has lost its segments, because no later part replaces it.
      var _ = parts.getLast().listSegmentStarts();
    }
    return parts;
  }

  /** A part that has lost all segments keeps its range, so only a read in that range fails. */
  private static List<LogPosition> listStarts(LogInspector part) {
    try {
      return part.listSegmentStarts();
    } catch (MalformedDataException e) {
      return List.of(part.findManifestStart().orElseThrow(() -> e).position());
    }
  }

  private static LogPosition getStart(LogInspector part) {
    return listStarts(part).getFirst();
  }
}
