package io.turnstile.backup;

import io.turnstile.backup.ArchiveSources.Source;
import io.turnstile.backup.BackupException.Kind;
import io.turnstile.backup.DivergenceSearch.SearchResult;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.Terms;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a cluster's log into a {@link LogArchive}, on the calling thread. Its last part takes
 * only batches that chain.
 */
public final class ArchiveWriter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ArchiveWriter.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPLAY_STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SEARCH_RETRY_INTERVAL = Duration.ofSeconds(2);

  private final Environment environment;
  private final ClusterConnection cluster;
  private final Network network;
  private final LogArchive archive;
  private final ArchiveSources sources;
  private final ArchiveSlot slot;
  private final EndpointMonitor endpointMonitor;
  private final ArchiveScrubber scrubber;
  private final TableNames tableNames;

  /** How often each member has refused to continue the archive's present end. */
  private final Map<Address, Long> refusalCountByAddress = new HashMap<>();

  private final ReadFailures readFailures = new ReadFailures();

  /** The log end of each replaying member when {@link #isReplayAdvancing} last saw it. */
  private final Map<Address, LogPosition> replayEndByAddress = new HashMap<>();

  /** When an entry of {@link #replayEndByAddress} last changed. */
  private long lastReplayProgressNanos;

  /** When {@link #refusalCountByAddress} last became non-empty. */
  private long firstRefusalNanos;

  /** The archive's last part; its commit point is the archive's end. */
  private ArchivePart part;

  /** The version that this run has recorded in {@link #part}. */
  private ClusterVersion partVersion = ClusterVersion.FIRST;

  private boolean hasReadCatalog;
  private long nextReportNanos = System.nanoTime();
  private long nextWarningNanos = System.nanoTime();
  private String lastMessage = "";

  /** The highest end that a member had reported before the last reports. Others are lagging. */
  private LogPosition dueEnd = LogPosition.ZERO;

  ArchiveWriter(Environment environment, ClusterConnection cluster, LogArchive archive) {
    this.environment = environment;
    Path directory = archive.directory();
    this.cluster = cluster;
    archive.checkCluster(cluster.getClusterId());
    scrubber = new ArchiveScrubber(archive);
    scrubber.checkParts();
    network = cluster.network();
    this.archive = archive;
    sources = new ArchiveSources(network, cluster.listMemberAddresses());
    sources.markSilent(cluster.listDownAddresses());
    tableNames = new TableNames(archive.disk(), directory);
    slot = new ArchiveSlot(environment, cluster, sources, archive);
    endpointMonitor = new EndpointMonitor(environment, cluster, archive, sources, slot);
    part = ArchivePart.openLastPart(environment, archive);
    try {
      // The part's manifest can have been missing until now.
      part.getBounds()
          .ifPresent(bounds -> archive.checkCluster(bounds.end(), cluster.getClusterId()));
      EndpointMonitor.admitVersion(environment, cluster, cluster.status());
      archive.createEarlierScrubbers().forEach(scrubber::addScrubber);
      part.enableVerification().ifPresent(scrubber::addScrubber);
      storeParts();
      markPartVersion();
    } catch (RuntimeException e) {
      part.close();
      throw e;
    }
  }

  /**
   * Creates or continues the archive at {@code location}, and returns its end.
   *
   * @param shouldExit whether to return once every transaction acknowledged so far is archived
   * @param shouldStartAtEnd whether a new archive omits the log that the nodes have retained
   */
  public static LogPosition followLog(
      ClusterEndpoints endpoints,
      StorageLocation location,
      boolean shouldExit,
      boolean shouldStartAtEnd) {
    var archive = new LogArchive(location.openDisk(), location.path());
    try (var cluster = ClusterConnection.open(endpoints)) {
      Function<Environment, LogPosition> task =
          environment -> {
            try (var writer = new ArchiveWriter(environment, cluster, archive)) {
              if (shouldStartAtEnd) {
                writer.skipRetainedLog();
              }
              return writer.archiveThrough(
                  shouldExit
                      ? Optional.of(cluster.appendBarrierThroughAnyMember())
                      : Optional.empty());
            }
          };
      return archive.disk() instanceof ObjectDisk bucket
          ? OutputDirectory.continueArchive(
              "--archive", bucket, location.path(), cluster.getClusterId(), task)
          : OutputDirectory.continueArchive("--archive", location.path(), task);
    }
  }

  /** Makes an archive without a segment begin at the cluster's present position. */
  void skipRetainedLog() {
    if (isEmpty()) {
      part.reset(cluster.appendBarrierThroughAnyMember());
      // An archive has no start until it has a batch.
      var _ = cluster.appendBarrierThroughAnyMember();
    }
  }

  /**
   * Returns the archive's end once its files contain {@code target}. Without a target, it never
   * returns, and waits for unreachable nodes.
   */
  LogPosition archiveThrough(Optional<Cursor> target) {
    LogPosition targetPosition = target.map(Cursor::position).orElse(LogPosition.MAX);
    scrubber.checkMarkedSegments();
    EventLoop heartbeatLoop = environment.createEventLoop("archive-heartbeat");
    heartbeatLoop.scheduleRepeatedly(
        REPORT_INTERVAL, () -> sources.repeatReport(HEARTBEAT_INTERVAL));
    reportToAnsweringMembers();
    tryAcquireSlot();
    heartbeatLoop.scheduleRepeatedly(REPORT_INTERVAL, slot::updateIfDue);
    boolean isTargetCommitted = false;
    while (true) {
      if (System.nanoTime() - nextReportNanos >= 0) {
        var _ = reportProgress();
      }
      endpointMonitor.reloadCertificatesIfDue();
      Optional<Source> source = selectSource();
      if (source.isEmpty()) {
        handleMissingSource(target.isEmpty());
      } else if (copyBatches(source.get(), target.isEmpty())
          && !getEnd().position().isBefore(targetPosition)) {
        syncAndVerifyPart();
        scrubber.checkModifiedSegments();
        reportToAnsweringMembers();
        target.ifPresent(this::checkContainsTarget);
        if (!isTargetCommitted) {
          // Without the slot's own record, the nodes would report a lag.
          targetPosition = slot.commitProgress(ClusterConnection.CALL_TIMEOUT);
          isTargetCommitted = true;
        }
        if (!getEnd().position().isBefore(targetPosition)) {
          // A member with a pending call gets the final position only with the second report.
          reportToAnsweringMembers();
          return getEnd().position();
        }
      }
      if (source.isEmpty() || !source.get().getEnd().isAfter(getEnd().position())) {
        if (target.isEmpty()) {
          endpointMonitor.checkEndpoints();
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  @Override
  public void close() {
    part.close();
  }

  /** Keeps the nodes from purging the start that a new archive is about to choose. */
  private void tryAcquireSlot() {
    try {
      var _ = slot.commitProgress(Duration.ZERO);
    } catch (BackupException e) {
      logger.info("Retrying in the background: {}", e.getMessage());
    }
  }

  /** A member that missed a forced recovery confirms positions of the discarded history. */
  private void checkContainsTarget(Cursor target) {
    if (archive.listSegmentStarts().stream().anyMatch(target.position()::isAfter)
        && !archive.findCursor(target.position()).equals(Optional.of(target))) {
      throw new BackupException(
          Kind.FAILURE,
          "the archive has another history at position="
              + target.position()
              + " than the cluster, because of a forced recovery; repeat the command");
    }
  }

  private void reportToAnsweringMembers() {
    var _ = reportProgress();
    sources.waitForAnsweringMembers();
  }

  private CompletableFuture<Void> reportProgress() {
    nextReportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
    CommitPoint durablePoint = explainDamage(part::syncIfDue);
    scrubber.runStep();
    dueEnd =
        sources.listSources().stream()
            .map(Source::getEnd)
            .max(Comparator.naturalOrder())
            .orElse(dueEnd);
    return sources.reportProgress(
        slot.recordProgress(
            part.getBounds().isEmpty() ? SlotCursor.UNKNOWN : SlotCursor.of(durablePoint)));
  }

  /**
   * Prefers a member with the fewest refusals, then one that has the next record, then one whose
   * last failed read is oldest, then one that does not lag, and then one that is not the sequencer.
   */
  private Optional<Source> selectSource() {
    return sources.listSources().stream()
        .filter(this::canContinueArchive)
        .max(
            Comparator.comparingLong(
                    (Source source) -> -refusalCountByAddress.getOrDefault(source.address(), 0L))
                .thenComparing(source -> !lacksDueRecord(source))
                .thenComparingLong(source -> -readFailures.getLastFailureNumber(source.address()))
                .thenComparing(source -> LogPosition.min(source.getEnd(), dueEnd))
                .thenComparing(source -> !source.log().isSequencer())
                .thenComparing(source -> source.address().toString()));
  }

  private boolean lacksDueRecord(Source source) {
    return source.getEnd().isBefore(dueEnd) && !source.getEnd().isAfter(getEnd().position());
  }

  private boolean canContinueArchive(Source source) {
    return part.getBounds().isPresent()
        && source.getRecoveryCount() >= getRecoveryCount()
        && !source.getStart().isAfter(getEnd().position());
  }

  private void handleMissingSource(boolean shouldWait) {
    reportProgress().join();
    ArchiveSources.Snapshot members = sources.takeSnapshot();
    if (members.sources().stream().anyMatch(this::canContinueArchive)) {
      return;
    }
    Source oldest =
        members.sources().stream().min(Comparator.comparing(Source::getStart)).orElse(null);
    if (oldest != null && isEmpty()) {
      part.reset(oldest.log().bounds().start());
      return;
    }
    if (oldest != null && oldest.getStart().isAfter(getEnd().position())) {
      for (Source outdated : listReplayingSources(members)) {
        if (copyKeptBatches(outdated, oldest.log().bounds().start())) {
          return;
        }
      }
      handlePossibleGap(
          oldest, members.unreachableAddresses(), listReplayingSources(members), shouldWait);
    } else {
      handleUnreachableMembers(
          "no member with the archive's history answers: " + sources.getLastFailure(), shouldWait);
    }
    LockSupport.parkNanos(REPORT_INTERVAL.toNanos());
  }

  /**
   * Appends batches before {@code keptCursor}, which is of the newest history, and returns whether
   * there were any. Hashes are chained, so if the log of {@code outdated} contains that cursor, no
   * recovery has discarded what precedes it.
   */
  private boolean copyKeptBatches(Source outdated, Cursor keptCursor) {
    try {
      if (!outdated.log().bounds().end().equals(keptCursor)
          && fetchBatches(outdated, keptCursor).isEmpty()) {
        return false;
      }
      List<Batch> batches =
          fetchBatches(outdated, getEnd()).stream()
              .takeWhile(batch -> !batch.getEndCursor().position().isAfter(keptCursor.position()))
              .toList();
      batches.forEach(tableNames::addBatch);
      tableNames.writeIfChanged();
      appendBatches(batches);
      return !batches.isEmpty();
    } catch (CompletionException e) {
      logChange(String.valueOf(Futures.unwrapFailure(e).getMessage()));
      return false;
    }
  }

  /** Returns no batch if {@code source} cannot continue {@code cursor}. */
  private List<Batch> fetchBatches(Source source, Cursor cursor) {
    return sources.waitForResponse(source, LogCopier.startFetch(network, source.address(), cursor))
            instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
        ? batches
        : List.of();
  }

  /** Returns the members that may continue the archive once they have replayed the recovery. */
  private List<Source> listReplayingSources(ArchiveSources.Snapshot members) {
    return members.outdatedSources().stream()
        .filter(source -> !source.getStart().isAfter(getEnd().position()))
        .toList();
  }

  /** Records the log ends, and returns whether one moved within {@link #REPLAY_STALL_TIMEOUT}. */
  private boolean isReplayAdvancing(List<Source> replayingSources) {
    for (Source source : replayingSources) {
      if (!source.getEnd().equals(replayEndByAddress.put(source.address(), source.getEnd()))) {
        lastReplayProgressNanos = System.nanoTime();
      }
    }
    return !replayingSources.isEmpty()
        && System.nanoTime() - lastReplayProgressNanos < REPLAY_STALL_TIMEOUT.toNanos();
  }

  /**
   * No source has the next record, which is a gap only if all members have answered and {@code
   * replayingSources} is empty.
   */
  private void handlePossibleGap(
      Source oldest,
      List<Address> unreachableAddresses,
      List<Source> replayingSources,
      boolean shouldWait) {
    if (!replayingSources.isEmpty()) {
      String message =
          "the members at addresses=%s may have the log that continues the archive, which ends at position=%s, but have not replayed the forced recovery yet. Wait until they serve. If they cannot rejoin, run 'turnstile log release', and archive to a new directory"
              .formatted(
                  replayingSources.stream().map(Source::address).toList(), getEnd().position());
      if (!shouldWait && !isReplayAdvancing(replayingSources)) {
        throw new BackupException(Kind.CONNECTION_FAILURE, message);
      }
      warnIfDue(message);
      return;
    }
    if (unreachableAddresses.isEmpty()) {
      throw createGapError(oldest);
    }
    handleUnreachableMembers(
        "only the members at addresses=%s can have the log that continues the archive, which ends at position=%s, and they do not answer. Start them. If they are lost, run 'turnstile log release', remove them, and archive to a new directory"
            .formatted(unreachableAddresses, getEnd().position()),
        shouldWait);
  }

  private void handleUnreachableMembers(String message, boolean shouldWait) {
    if (!shouldWait) {
      throw new BackupException(Kind.CONNECTION_FAILURE, message);
    }
    warnIfDue("waiting for the members that do not answer; " + message);
  }

  /** Returns whether {@code source} has confirmed the archive's end. */
  private boolean copyBatches(Source source, boolean shouldWait) {
    try {
      ChangeLog.ReadResult result =
          sources.waitForResponse(
              source,
              LogCopier.startFetch(network, source.address(), getEnd()),
              () -> hasMoreReliableSource(source));
      // A part without a batch has no term, so a shorter log may merely lag.
      if (source.getRecoveryCount() > getRecoveryCount()
          && (result instanceof ChangeLog.ReadResult.Diverged
              || (!isLastPartEmpty() && source.getEnd().isBefore(getEnd().position())))) {
        handleRecovery(source, shouldWait);
        return false;
      }
      if (result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)) {
        if (!batches.isEmpty()) {
          refusalCountByAddress.clear();
        } else if (!refusalCountByAddress.isEmpty()) {
          // Otherwise a lagging member would displace one that has repaired its log since.
          refusalCountByAddress.merge(source.address(), 1L, Long::sum);
        }
        logChange("Archiving the log of address=" + source.address());
        readCatalogOnce(source);
        batches.forEach(tableNames::addBatch);
        tableNames.writeIfChanged();
        appendBatches(batches);
        if (!batches.isEmpty() || !lacksDueRecord(source)) {
          readFailures.recordSuccess();
        }
        return true;
      }
      handleRefusal(source, describeRefusal(source, getEnd().position(), result), shouldWait);
    } catch (CompletionException e) {
      // A response with a batch of a later cluster version is malformed as a whole.
      endpointMonitor.admitReportedVersions();
      handleReadFailure(source, String.valueOf(Futures.unwrapFailure(e).getMessage()), shouldWait);
    }
    sources.skipSource(source);
    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    return false;
  }

  private void appendBatches(List<Batch> batches) {
    boolean isFirstAppend = !batches.isEmpty() && isLastPartEmpty();
    try {
      batches.forEach(part::appendBatch);
    } catch (BackupException e) {
      // An append reports a damaged segment as a full disk.
      if (!archive.isInBucket()) {
        syncAndVerifyPart();
      }
      throw e;
    }
    if (isFirstAppend) {
      syncAndVerifyPart();
      archive.storeStart();
      storeParts();
    }
    markPartVersion();
  }

  /** Release 0.4.0 reads the marker of the directory that it is given, which can be a part's. */
  private void markPartVersion() {
    ClusterVersion version = environment.getVersionGate().getAdmittedVersion();
    if (!partVersion.isAtLeast(version) && !isLastPartEmpty()) {
      new VersionMarker(archive.disk(), archive.listPartDirectories().getLast())
          .writeVersion(version);
      partVersion = version;
    }
  }

  private void storeParts() {
    List<Path> paths = archive.listPartDirectories();
    archive
        .getPartManifest()
        .addParts(isLastPartEmpty() ? paths.subList(0, paths.size() - 1) : paths);
  }

  private void syncAndVerifyPart() {
    var _ = explainDamage(part::sync);
  }

  private static CommitPoint explainDamage(Supplier<CommitPoint> sync) {
    try {
      return sync.get();
    } catch (MalformedDataException e) {
      throw new BackupException(
          Kind.MISMATCH,
          e.getMessage()
              + " while the archiver was running. If that path has an intact copy, repeat the command. Otherwise archive to a new directory, and then take a backup");
    }
  }

  /** A member with a failed read is also selected if it is the first to report a new record. */
  private boolean hasMoreReliableSource(Source current) {
    return selectSource()
        .filter(source -> source.getEnd().isAfter(getEnd().position()))
        .filter(
            source ->
                readFailures.getLastFailureNumber(source.address())
                    < readFailures.getLastFailureNumber(current.address()))
        .isPresent();
  }

  private void handleReadFailure(Source source, String problem, boolean shouldWait) {
    long nowNanos = System.nanoTime();
    readFailures.recordFailure(source.address(), nowNanos);
    if (!refusalCountByAddress.isEmpty()) {
      // Otherwise this member would displace one that has repaired its log since.
      refusalCountByAddress.merge(source.address(), 1L, Long::sum);
    }
    Address nextAddress = selectSource().orElse(source).address();
    if (readFailures.haveAllReadsFailed(nextAddress, ClusterConnection.CALL_TIMEOUT, nowNanos)) {
      handleUnreachableMembers("no member sends the next record: " + problem, shouldWait);
    } else {
      logChange(problem);
    }
  }

  private static String describeRefusal(
      Source source, LogPosition position, ChangeLog.ReadResult result) {
    return "address=%s cannot continue after position=%s: %s"
        .formatted(source.address(), position, result);
  }

  /** A node repairs a damaged entry from its peers, so the refusal may end. */
  private void handleRefusal(Source source, String problem, boolean shouldWait) {
    if (refusalCountByAddress.isEmpty()) {
      firstRefusalNanos = System.nanoTime();
    }
    refusalCountByAddress.merge(source.address(), 1L, Long::sum);
    if (!selectSource().stream().allMatch(this::hasRefused)) {
      logChange(problem);
      return;
    }
    String message =
        "no member that answers has the next record; "
            + problem
            + ". Start the nodes that are down. If none has it, the archive has a gap: archive to a new directory with --start-at-end, and then take a backup";
    if (!shouldWait
        && !isReplayAdvancing(listReplayingSources(sources.takeSnapshot()))
        && System.nanoTime() - firstRefusalNanos >= REFUSAL_TIMEOUT.toNanos()) {
      throw new BackupException(Kind.MISMATCH, message);
    }
    warnIfDue(message);
    LockSupport.parkNanos(REPORT_INTERVAL.toNanos());
  }

  private boolean hasRefused(Source source) {
    return refusalCountByAddress.containsKey(source.address());
  }

  private void warnIfDue(String reason) {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL.toNanos();
      lastMessage = "";
      logger.warn("Not archiving: {}", reason);
    }
  }

  /** Finds the names of the tables that are older than the archive. */
  private void readCatalogOnce(Source source) {
    if (!hasReadCatalog) {
      tableNames.addCatalog(
          sources
              .waitForResponse(
                  source,
                  network.call(
                      source.address(),
                      BackupProtocol.READ_CATALOG,
                      new RpcMethod.Empty(),
                      ClusterConnection.CALL_TIMEOUT))
              .values(),
          source.getEnd());
      hasReadCatalog = true;
    }
  }

  /**
   * Continues the archive in the history of {@code recovered}. The log of a member that joined
   * after the recovery shares no batch with the archive, so this searches every member's.
   */
  private void handleRecovery(Source recovered, boolean shouldWait) {
    syncAndVerifyPart();
    archive.clearCache();
    reportProgress().join();
    ArchiveSources.Snapshot members = sources.takeSnapshot();
    List<Source> candidates =
        members.sources().stream()
            .filter(source -> source.getRecoveryCount() >= recovered.getRecoveryCount())
            .sorted(Comparator.comparing(Source::getStart))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    if (isEmpty()) {
      part.reset(candidates.getFirst().log().bounds().start());
      return;
    }
    List<Address> unreachableAddresses = new ArrayList<>(members.unreachableAddresses());
    var search = new DivergenceSearch(network, archive, sources, getRecoveryCount());
    List<String> refusals = new ArrayList<>();
    for (Source source : candidates) {
      try {
        switch (search.searchPartStart(source)) {
          case SearchResult.Found(Cursor start) -> {
            startPart(start);
            return;
          }
          case SearchResult.Unreadable(LogPosition position, ChangeLog.ReadResult result) ->
              refusals.add(describeRefusal(source, position, result));
          case SearchResult.Missing _ -> {}
        }
      } catch (CompletionException e) {
        logChange(String.valueOf(Futures.unwrapFailure(e).getMessage()));
        unreachableAddresses.add(source.address());
      }
    }
    if (refusals.isEmpty()) {
      handlePossibleGap(
          candidates.getFirst(), unreachableAddresses, listReplayingSources(members), shouldWait);
    } else {
      // The timeout applies only once the member that selectSource returns has a refusal.
      handleRefusal(recovered, String.join("; ", refusals), shouldWait);
    }
    LockSupport.parkNanos(SEARCH_RETRY_INTERVAL.toNanos());
  }

  /** The discarded batches stay in the previous part, because clients saw them acknowledged. */
  private void startPart(Cursor start) {
    logger.warn(
        "A forced recovery has discarded the end of directory={}, which stays readable; archiving again after position={}",
        archive.listPartDirectories().getLast(),
        start.position());
    if (archive.listSegmentStarts().stream().allMatch(start.position()::isBefore)) {
      logger.warn(
          "The recovery has discarded every archived position, and so every backup at one of them. Take a new backup");
    }
    refusalCountByAddress.clear();
    tableNames.recordRecovery(start.position(), getEnd().position());
    tableNames.writeIfChanged();
    part.close();
    part = ArchivePart.createNextPart(environment, archive);
    partVersion = ClusterVersion.FIRST;
    part.enableVerification().ifPresent(scrubber::addScrubber);
    part.reset(start);
  }

  private BackupException createGapError(Source oldest) {
    return new BackupException(
        Kind.MISMATCH,
        "the archive has a gap: it ends at position=%s, and the cluster's log does not continue it, but begins after position=%s. Archive to a new directory, and then take a backup"
            .formatted(getEnd().position(), oldest.getStart()));
  }

  private void logChange(String message) {
    if (!message.equals(lastMessage)) {
      lastMessage = message;
      logger.info("{}", message);
    }
  }

  private boolean isEmpty() {
    return archive.listPartDirectories().size() == 1
        && archive.listSegmentStarts().isEmpty()
        && isLastPartEmpty();
  }

  private boolean isLastPartEmpty() {
    return part.getBounds().stream().allMatch(bounds -> bounds.start().equals(bounds.end()));
  }

  private Cursor getEnd() {
    return part.getCommitPoint().cursor();
  }

  private long getRecoveryCount() {
    return Terms.getRecoveryCount(part.getCommitPoint().term());
  }
}
