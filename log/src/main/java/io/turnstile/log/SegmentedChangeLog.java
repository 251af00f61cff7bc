package io.turnstile.log;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.VersionGate;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A change log in segment files. An append only enters the memory cache. A voter then calls {@link
 * #flush}; otherwise a background event loop writes and syncs, since a crash that loses committed
 * batches costs only a second fetch. That loop also moves the sync mark and purges. See
 * journal/change-log.md.
 *
 * <p>Lock order: {@code appendLock}, {@code maintenanceLock}, the writer, the cache.
 */
public final class SegmentedChangeLog implements ConsensusLog, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SegmentedChangeLog.class);
  private static final Duration MARK_INTERVAL = Duration.ofMillis(500);

  /** Syncing this often keeps each fsync short for the other users of the disk. */
  private static final long MAX_SYNC_BYTES = 4 << 20;

  /** Below this much free space the log reports a disk problem, before a write fails. */
  private static final long MIN_WRITABLE_BYTES = 32 << 20;

  /** On a low disk, the pinned log takes at most this share of the space that it could take. */
  private static final double MAX_PINNED_SPACE_SHARE = 0.75;

  /**
   * Damage at {@code location} that ends at or before {@code end}, in the log of {@code
   * resetSequence}.
   */
  private record UnrepairableDamage(
      SegmentReader.Location location, Cursor end, int resetSequence) {}

  private final Environment environment;
  private final Disk disk;
  private final Path directory;
  private final long maxUnwrittenBytes;
  private final long minFreeBytes;
  private final long segmentBytes;
  private final EventLoop eventLoop;
  private final BatchCache cache;
  private final SegmentReader reader;
  private final SegmentWriter writer;
  private final RetentionPolicy retention;
  private final Clock clock;
  private final VersionGate versionGate;
  private final List<Consumer<Batch>> listeners = new CopyOnWriteArrayList<>();
  private final Object appendLock = new Object();
  private final Object maintenanceLock = new Object();
  private final AtomicBoolean isMaintenanceRequested = new AtomicBoolean();
  private volatile LogPosition durablePosition = LogPosition.ZERO;
  private volatile LogPosition consensusPosition = LogPosition.ZERO;
  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile long dataBytes = Long.MAX_VALUE;

  /** The size of the batches that this process has appended. */
  private final AtomicLong appendedBytes = new AtomicLong();

  /** The value of {@link #appendedBytes} above which appends from peers pause. */
  private volatile long maxAppendedBytes = Long.MAX_VALUE;

  private final AtomicReference<@Nullable String> writeFailure = new AtomicReference<>();
  private volatile boolean isClosed;

  /** Incremented before and after a reset, so that a concurrent read can discard its result. */
  private final AtomicInteger resetSequence = new AtomicInteger();

  private volatile @Nullable Bounds boundsBeforeReset;
  private volatile @Nullable UnrepairableDamage unrepairableDamage;

  // Guarded by maintenanceLock.
  private long lastMarkNanos;
  private final ManifestWriter manifestWriter;
  private final SegmentIndexer indexer;
  private boolean keepsIndex = true;

  private SegmentedChangeLog(
      Environment environment,
      Path directory,
      ChangeLogConfiguration configuration,
      LogRecovery.Result recovered) {
    this.environment = environment;
    disk = environment.getDisk();
    clock = environment.getClock();
    versionGate = environment.getVersionGate();
    this.directory = directory;
    maxUnwrittenBytes = configuration.cacheBytes() / 2;
    eventLoop = environment.createEventLoop("change-log");
    cache = new BatchCache(configuration.cacheBytes());
    reader = new SegmentReader(disk, directory);
    writer = new SegmentWriter(environment, directory, configuration.segmentBytes(), reader, cache);
    manifestWriter = new ManifestWriter(disk, directory);
    indexer = new SegmentIndexer(disk, directory);
    retention = new RetentionPolicy(clock, configuration);
    minFreeBytes = configuration.minFreeBytes();
    segmentBytes = configuration.segmentBytes();
    lastMarkNanos = clock.getMonotonicNanos();
    loadFiles(recovered);
  }

  private void loadFiles(LogRecovery.Result recovered) {
    writer.loadFiles(recovered);
    cache.reset(recovered.manifest().getCommitPoint(), recovered.suffix());
    durablePosition = cache.getCommitPoint().cursor().position();
    if (recovered.pendingRewrite().isPresent()) {
      writeFailure.set("no space to write its unsynced end again");
    }
  }

  /** Opens or creates the log in {@code directory}. Blocks. */
  public static SegmentedChangeLog open(
      Environment environment, Path directory, ChangeLogConfiguration configuration) {
    Disk disk = environment.getDisk();
    createDirectoryIfAbsent(disk, directory);
    var log =
        new SegmentedChangeLog(
            environment, directory, configuration, LogRecovery.recover(environment, directory));
    log.updateAppendLimit(disk.getFreeBytes(directory));
    log.eventLoop.scheduleRepeatedly(MARK_INTERVAL, () -> log.runMaintenance(true));
    return log;
  }

  private static void createDirectoryIfAbsent(Disk disk, Path directory) {
    if (!disk.exists(directory)) {
      disk.createDirectories(directory);
      disk.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    }
  }

  /** Returns the files that make up the log in {@code directory}, which can also hold others. */
  public static List<Path> listFiles(Disk disk, Path directory) {
    return disk.listDirectory(
        directory,
        String.join(
            "|",
            SegmentFile.NAME_PATTERN,
            SegmentFile.DERIVED_NAME_PATTERN,
            LogRecovery.COPY_NAME_PATTERN,
            LogManifest.NAME_PATTERN));
  }

  /**
   * From now on, keeps a recent manifest for a start with a damaged one. A node needs that, because
   * its segments tell neither what is committed nor the voters of purged batches.
   */
  public void enableManifestCopy() {
    synchronized (maintenanceLock) {
      manifestWriter.enableCopies();
    }
  }

  /**
   * From now on, stops writing once another process deletes, truncates or replaces the last
   * segment. An archive needs that, because no peer repairs it. Must precede the first append.
   * Returns the scrubber of all segments, which the caller runs, also after {@link #close}.
   */
  public SegmentScrubber enableVerification() {
    synchronized (maintenanceLock) {
      // An archive is read only by sequential scans, and another process prunes it.
      keepsIndex = false;
    }
    return writer.enableVerification(durablePosition);
  }

  @Override
  public Optional<Bounds> getBounds() {
    while (true) {
      int sequence = resetSequence.get();
      List<Segment> segments = writer.getSegments();
      Cursor end = cache.getCommitPoint().cursor();
      if (sequence == resetSequence.get()) {
        return end.equals(LogState.NO_CURSOR) || segments.isEmpty()
            ? Optional.empty()
            : Optional.of(new Bounds(segments.getFirst().start(), end));
      }
    }
  }

  @Override
  public Bounds getLastBounds() {
    return getBounds()
        .or(() -> Optional.ofNullable(boundsBeforeReset))
        .orElseThrow(() -> new IllegalStateException("directory=" + directory + " has no log"));
  }

  @Override
  public LogPosition getDurablePosition() {
    return durablePosition;
  }

  @Override
  public void syncThrough(LogPosition position) {
    if (position.isAfter(durablePosition)) {
      sync();
    }
  }

  @Override
  public LogPosition getConsensusPosition() {
    return consensusPosition;
  }

  @Override
  public Optional<Membership> getLatestMembership() {
    return cache.getCommitPoint().membership();
  }

  @Override
  public long getRecoveryCount() {
    return Terms.getRecoveryCount(cache.getLastTerm());
  }

  @Override
  public Optional<Cursor> findEndOfCurrentHistory() {
    return Optional.of(cache.getCommitPoint())
        .filter(point -> Terms.getRecoveryCount(point.term()) == getRecoveryCount())
        .map(CommitPoint::cursor)
        .filter(end -> !end.equals(LogState.NO_CURSOR));
  }

  @Override
  public void reset(Cursor cursor) {
    replaceLog(
        () -> {
          CommitPoint point = CommitPoint.createInitial(cursor);
          createDirectoryIfAbsent(disk, directory);
          manifestWriter.clearFiles();
          writer.reset(cursor);
          writeManifest(LogManifest.create(writer.getSegments(), point));
          cache.reset(point, List.of());
          retention.enablePurging();
        });
  }

  @Override
  public void reopen(Runnable whileClosed) {
    replaceLog(
        () -> {
          writer.unloadFiles();
          whileClosed.run();
          loadFiles(LogRecovery.recover(environment, directory));
        });
  }

  @Override
  public void completeCommitPoint(CommitPoint point) {
    point.membership().map(Membership::clusterVersion).ifPresent(versionGate::admitVersion);
    synchronized (appendLock) {
      cache.setCommitPoint(cache.getCommitPoint().completeFrom(point));
    }
    sync();
  }

  /** The log has no bounds until {@code replacement} has filled the cache again. */
  private void replaceLog(Runnable replacement) {
    synchronized (appendLock) {
      synchronized (maintenanceLock) {
        getBounds().ifPresent(bounds -> boundsBeforeReset = bounds);
        resetSequence.incrementAndGet();
        try {
          cache.reset(LogManifest.EMPTY.getCommitPoint(), List.of());
          manifestWriter.forgetManifest();
          indexer.restartChecks();
          durablePosition = LogPosition.ZERO;
          replacement.run();
        } finally {
          resetSequence.incrementAndGet();
        }
      }
    }
  }

  @Override
  public AppendResult append(Batch batch) {
    synchronized (appendLock) {
      Cursor end = cache.getCommitPoint().cursor();
      if (end.equals(LogState.NO_CURSOR) || isClosed) {
        return AppendResult.GAP;
      }
      if (!batch.getPreviousCursor().equals(end)) {
        return classifyUnchained(batch, end);
      }
      if (Terms.getRecoveryCount(batch.getTerm()) < getRecoveryCount()
          && !cache.contains(batch.getEndCursor())) {
        // After a restart, the uncommitted suffix can hold acknowledged commits.
        return AppendResult.DIVERGED;
      }
      if (!tryAdmitVersion(batch)) {
        return AppendResult.VERSION_REFUSED;
      }
      if (!hasSpaceForAppend() && !cache.contains(batch.getEndCursor())) {
        return AppendResult.DISK_FULL;
      }
      if (isBacklogged() && !cache.contains(batch.getEndCursor())) {
        try {
          var _ = writer.write(false);
        } catch (UncheckedIOException e) {
          return AppendResult.DISK_FULL;
        }
      }
      var _ = cache.append(batch);
      appendedBytes.addAndGet(batch.getBytes().length);
      commitThrough(batch.getEndCursor().position());
      if (cache.getUnwrittenBytes() >= Math.min(MAX_SYNC_BYTES, maxUnwrittenBytes / 2)
          && isMaintenanceRequested.compareAndSet(false, true)) {
        eventLoop.execute(() -> runMaintenance(false));
      }
      return AppendResult.APPENDED;
    }
  }

  @Override
  public void confirmCommitted(Cursor cursor) {
    synchronized (appendLock) {
      if (cache.contains(cursor)) {
        commitThrough(cursor.position());
      }
    }
  }

  @Override
  public LogState getState() {
    return cache.getState();
  }

  @Override
  public CommitPoint getCommitPoint() {
    return cache.getCommitPoint();
  }

  @Override
  public boolean contains(Cursor cursor) {
    return cache.contains(cursor);
  }

  @Override
  public boolean appendUncommitted(Batch batch) {
    synchronized (appendLock) {
      appendedBytes.addAndGet(batch.getBytes().length);
      return !isClosed && tryAdmitVersion(batch) && cache.append(batch);
    }
  }

  /** An earlier release would cut this log at the first batch of a later format. */
  private boolean tryAdmitVersion(Batch batch) {
    return batch
        .findLastMembership()
        .map(view -> versionGate.tryAdmitVersion(view.clusterVersion()))
        .orElse(true);
  }

  @Override
  public void commit(LogPosition position) {
    synchronized (appendLock) {
      commitThrough(position);
      consensusPosition = position;
    }
  }

  @Override
  public void flush() {
    try {
      var _ = writer.flush(true);
    } catch (UncheckedIOException e) {
      recordWriteFailure(e);
    }
  }

  @Override
  public boolean isBacklogged() {
    return cache.getUnwrittenBytes() > maxUnwrittenBytes;
  }

  @Override
  public Optional<String> findDiskProblem() {
    String failure = writeFailure.get();
    long currentFreeBytes = freeBytes;
    if (failure != null) {
      return Optional.of("cannot write the change log: " + failure);
    }
    return currentFreeBytes >= MIN_WRITABLE_BYTES
        ? Optional.empty()
        : Optional.of(
            "the change log's disk has freeBytes=%d; expected at least %d"
                .formatted(currentFreeBytes, MIN_WRITABLE_BYTES));
  }

  @Override
  public void initializeVoters(Cursor end, List<Voter> voters) {
    synchronized (appendLock) {
      CommitPoint point = cache.getCommitPoint();
      cache.setCommitPoint(
          new CommitPoint(
              point.cursor(),
              point.term(),
              List.of(),
              point.membership(),
              Optional.of(new InitialVoters(end, List.copyOf(voters)))));
    }
    sync();
  }

  @Override
  public Optional<ReadResult> readCached(Cursor cursor, int maxBytes) {
    return cache.read(cursor, maxBytes, false);
  }

  @Override
  public Optional<ReadResult> readCachedWithSuffix(Cursor cursor, int maxBytes) {
    return cache.read(cursor, maxBytes, true);
  }

  @Override
  public ReadResult read(Cursor cursor, int maxBytes) {
    while (true) {
      int sequence = resetSequence.get();
      Optional<ReadResult> cached = readCached(cursor, maxBytes);
      if (cached.isPresent()) {
        return cached.get();
      }
      LogPosition limit = cache.getReadablePosition();
      ReadResult result =
          writer
              .findSegment(cursor.position())
              .map(segment -> reader.read(segment, cursor, limit, maxBytes))
              .orElseGet(ReadResult.Purged::new);
      if (sequence != resetSequence.get()) {
        reader.forgetBefore(new LogPosition(Long.MAX_VALUE));
      } else if (result instanceof ReadResult.Damaged
          && writer.findSegment(cursor.position()).isEmpty()) {
        reader.forgetBefore(cursor.position().plus(1));
        return new ReadResult.Purged();
      } else {
        return result;
      }
    }
  }

  /**
   * Reads from disk the committed batches of the segment that continues {@code position}, or of the
   * first one if that is purged. Returns the position through which the log is intact, or empty for
   * damage after {@code position}, which {@link #findDamage} then reports. Blocks.
   */
  public Optional<LogPosition> verifySegmentAfter(LogPosition position) {
    int sequence = resetSequence.get();
    LogPosition limit = cache.getReadablePosition();
    Segment segment =
        writer.getSegments().stream()
            .filter(candidate -> candidate.end().position().isAfter(position))
            .findFirst()
            .orElse(null);
    if (segment == null || !position.isBefore(limit)) {
      // The remaining batches are in memory.
      return getBounds().map(bounds -> bounds.end().position()).filter(position::isBefore);
    }
    LogPosition end = LogPosition.min(limit, segment.end().position());
    Cursor cursor = segment.start();
    while (cursor.position().isBefore(end)) {
      Optional<Cursor> next =
          reader.read(segment, cursor, limit, MAX_SYNC_BYTES)
                  instanceof ReadResult.Batches(List<Batch> batches)
              ? Optional.of(batches.getLast().getEndCursor())
              : reader
                  .findDamageEnd(cursor.position())
                  .filter(intact -> !intact.position().isAfter(position));
      if (next.isEmpty()) {
        break;
      }
      cursor = next.get();
    }
    if (sequence != resetSequence.get()) {
      reader.forgetBefore(new LogPosition(Long.MAX_VALUE));
      return Optional.empty();
    }
    if (cursor.position().isBefore(end) && writer.findSegment(cursor.position()).isEmpty()) {
      reader.forgetBefore(cursor.position().plus(1));
    }
    return cursor.position().isBefore(end) ? Optional.empty() : Optional.of(end);
  }

  /**
   * Returns the status of the segment file that continues {@code position}, or empty if that file
   * is missing or has known damage. Blocks.
   */
  public Optional<Disk.FileStatus> findSegmentStatusAfter(LogPosition position) {
    try {
      Optional<Cursor> damagedStart =
          findDamage().flatMap(damage -> writer.findSegment(damage.position())).map(Segment::start);
      return writer
          .findSegment(position)
          .map(Segment::start)
          .filter(start -> !damagedStart.equals(Optional.of(start)))
          .map(start -> disk.getStatus(SegmentFile.getPath(directory, start)));
    } catch (UncheckedIOException unreadableFile) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Cursor> findDamage() {
    return Optional.ofNullable(reader.getDamage()).map(SegmentReader.Location::cursor);
  }

  @Override
  public RepairRequest createRepairRequest(Cursor damage, int maxBytes) {
    return new RepairRequest(damage, maxBytes, listCursorsAfter(damage.position()));
  }

  /**
   * Returns the end of the damaged range, if known, which a lagging peer is likeliest to have, and
   * the committed end of the segment, which confirms the most batches.
   */
  private List<Cursor> listCursorsAfter(LogPosition position) {
    Cursor committed = cache.getCommitPoint().cursor();
    Segment segment = writer.findSegment(position).orElse(null);
    if (segment == null) {
      return List.of();
    }
    Cursor end =
        segment.end().position().isBefore(committed.position()) ? segment.end() : committed;
    return reader
        .findDamageEnd(position)
        .map(next -> List.of(next, end))
        .orElseGet(() -> List.of(end));
  }

  @Override
  public RepairResponse readForRepair(RepairRequest request) {
    while (true) {
      int sequence = resetSequence.get();
      ReadResult result = read(request.cursor(), request.maxBytes());
      List<Cursor> sharedCursors =
          result instanceof ReadResult.Batches
              ? request.laterCursors().stream().filter(this::hasCursor).toList()
              : List.of();
      if (sequence == resetSequence.get()) {
        boolean isObsolete =
            getOfferedBounds()
                .filter(bounds -> bounds.start().position().isAfter(request.cursor().position()))
                .isPresent();
        // During a reset, the two results can come from different logs.
        return new RepairResponse(
            result, sequence % 2 == 0 ? sharedCursors : List.of(), isObsolete, getRecoveryCount());
      }
    }
  }

  private boolean hasCursor(Cursor cursor) {
    return cache.contains(cursor)
        || writer
            .findSegment(cursor.position())
            .filter(segment -> reader.isIndexed(segment, cursor))
            .isPresent()
        || (read(cursor, 0) instanceof ReadResult.Batches(List<Batch> batches)
            && !batches.isEmpty());
  }

  @Override
  public void repair(List<Batch> batches, List<Cursor> sharedCursors) {
    synchronized (maintenanceLock) {
      SegmentReader.Location damage = reader.getDamage();
      if (damage != null) {
        LogPosition limit = cache.getReadablePosition();
        // A reset may have replaced the log since the request.
        LogPosition sharedPosition =
            sharedCursors.stream()
                .filter(this::hasCursor)
                .map(Cursor::position)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.ZERO);
        Segment segment = writer.findSegment(damage.cursor().position()).orElse(null);
        if (segment != null && reader.repair(segment, damage, limit, batches, sharedPosition)) {
          unrepairableDamage = null;
          indexer.restartChecks();
        }
      }
    }
  }

  @Override
  public boolean isUnreadableAfterRepair(Cursor damage) {
    return reader.isUnreadableAfterRepair(damage.position());
  }

  @Override
  public void recheckDamage() {
    SegmentReader.Location damage = reader.getDamage();
    UnrepairableDamage marked = unrepairableDamage;
    if (damage != null && isIntact(damage)) {
      // Nothing would recheck a mark without damage. A read finds other damage again.
      unrepairableDamage = null;
      reader.clearDamage(damage);
      logger.info("The change log is readable again after position={}", damage.cursor().position());
    } else if (marked != null && !marked.location.equals(damage) && isIntact(marked.location)) {
      unrepairableDamage = null;
    }
  }

  private boolean isIntact(SegmentReader.Location location) {
    return writer
        .findSegment(location.cursor().position())
        .filter(segment -> reader.isIntact(segment, location))
        .isPresent();
  }

  @Override
  public boolean isStartRevocablyPinned() {
    return getBounds()
        .filter(bounds -> retention.hasRevocablePinBefore(bounds.start().position().plus(1)))
        .isPresent();
  }

  @Override
  public void markUnrepairable(Cursor damage) {
    int sequence = resetSequence.get();
    SegmentReader.Location location = reader.getDamage();
    if (location != null
        && location.cursor().equals(damage)
        && findUnrepairableEnd()
            .filter(end -> end.position().isAfter(damage.position()))
            .isEmpty()) {
      listCursorsAfter(damage.position()).stream()
          .findFirst()
          .ifPresent(end -> unrepairableDamage = new UnrepairableDamage(location, end, sequence));
    }
  }

  private Optional<Cursor> findUnrepairableEnd() {
    return Optional.ofNullable(unrepairableDamage)
        .filter(damage -> damage.resetSequence == resetSequence.get())
        .map(UnrepairableDamage::end);
  }

  @Override
  public Optional<Bounds> getOfferedBounds() {
    return getBounds()
        .map(
            bounds ->
                findUnrepairableEnd()
                    .filter(
                        start ->
                            start.position().isAfter(bounds.start().position())
                                && !start.position().isAfter(durablePosition)
                                && retention.arePinsCreated()
                                // A lagging peer would reset its log, which an archive can need.
                                && !start.position().isAfter(retention.getArchivePinPosition())
                                && !start.position().isAfter(retention.getPinnedPosition()))
                    .map(start -> new Bounds(start, bounds.end()))
                    .orElse(bounds));
  }

  @Override
  public Optional<LogPosition> findDamageEnd() {
    return findDamage()
        .flatMap(damage -> listCursorsAfter(damage.position()).stream().findFirst())
        .map(Cursor::position);
  }

  @Override
  public void discardDamage(LogPosition peerPosition) {
    synchronized (maintenanceLock) {
      Optional<LogPosition> damaged = findDamage().map(Cursor::position);
      Segment segment = damaged.flatMap(writer::findSegment).orElse(null);
      if (segment == null) {
        return;
      }
      if (segment.start().equals(writer.getSegments().getLast().start())) {
        writer.startSegment(cache.getReadablePosition());
      }
      sync();
      // A concurrent flush can have extended the segment.
      LogPosition end = writer.findSegment(damaged.get()).orElseThrow().end().position();
      if (end.isAfter(peerPosition) || retention.hasPinBefore(end)) {
        // The intact entries can be the only durable copy of their commits.
        return;
      }
      // A segment that still has uncommitted batches is the manifest's last, until a later call.
      LogPosition lastStart = manifestWriter.getManifest().segments().getLast().start().position();
      if (damaged.get().isBefore(lastStart)) {
        while (writer.findSegment(damaged.get()).isPresent()) {
          writer.purgeOldest(false);
        }
        logger.warn(
            "Discarded the change log through the segment that is damaged after position={}",
            damaged.get());
      }
    }
  }

  @Override
  public Registration addListener(Consumer<Batch> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public Pin createPin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.LOCAL);
  }

  @Override
  public Pin createRevocablePin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.PEER);
  }

  @Override
  public Pin createArchivePin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.ARCHIVE);
  }

  @Override
  public Pin createVoterPin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.VOTER);
  }

  @Override
  public Pin createFeedPin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.FEED);
  }

  @Override
  public LogPosition getArchivePinPosition() {
    return retention.getArchivePinPosition();
  }

  @Override
  public void setDataBytes(long sizeBytes) {
    dataBytes = sizeBytes;
  }

  @Override
  public long estimateBytesAfter(LogPosition position) {
    return writer.getSegments().stream()
        .mapToLong(segment -> segment.estimateBytesAfter(position))
        .sum();
  }

  /** Returns how many unreadable entries have been found since the log was opened. */
  public long getDamageCount() {
    return reader.getDamageCount();
  }

  @Override
  public long getSegmentBytesThrough(LogPosition position) {
    List<Segment> segments = writer.getSegments();
    return segments.stream()
        .limit(Math.max(0, segments.size() - 1))
        .filter(segment -> !segment.end().position().isAfter(position))
        .mapToLong(Segment::sizeBytes)
        .sum();
  }

  @Override
  public long getPurgeableBytes() {
    return getSegmentBytesThrough(retention.getPinnedPosition());
  }

  @Override
  public Optional<String> findAppendPause() {
    return appendedBytes.get() <= maxAppendedBytes
        ? Optional.empty()
        : Optional.of(
            "the change log waits for the shards to apply and flush it, because its disk has only freeBytes="
                + freeBytes);
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  /** Makes every appended batch durable now, instead of in the background. Blocks. */
  public void sync() {
    synchronized (maintenanceLock) {
      if (getState().hasLog()) {
        writeManifest(writer.flushForManifest());
      }
    }
  }

  /**
   * Like {@link #sync}, but throws {@link MalformedDataException} if a segment written since the
   * previous call is no longer whole at its path. Requires {@link #enableVerification}.
   */
  public void syncAndVerify() {
    try {
      sync();
    } finally {
      // The damage, if any, is also the cause of a failed write.
      writer.verifyRecentSegments();
    }
  }

  /** Syncs the log if the disk allows, and stops all background work. */
  @Override
  public void close() {
    synchronized (appendLock) {
      synchronized (maintenanceLock) {
        runMaintenance(true);
        isClosed = true;
        try {
          writer.close();
        } catch (UncheckedIOException e) {
          recordWriteFailure(e);
        }
      }
    }
  }

  private void commitThrough(LogPosition position) {
    while (true) {
      Batch batch = cache.findFirstUncommitted().orElse(null);
      if (batch == null || batch.getEndCursor().position().isAfter(position)) {
        return;
      }
      cache.setCommitPoint(cache.getCommitPoint().advanceOver(batch));
      listeners.forEach(listener -> listener.accept(batch));
    }
  }

  private AppendResult classifyUnchained(Batch batch, Cursor end) {
    Cursor previous = batch.getPreviousCursor();
    if (previous.clusterId().equals(end.clusterId())
        && previous.position().isAfter(end.position())) {
      return AppendResult.GAP;
    }
    boolean isDiverged =
        batch.getEndCursor().position().isAfter(end.position())
            || readCached(batch.getEndCursor(), 0).orElse(null) instanceof ReadResult.Diverged;
    return isDiverged ? AppendResult.DIVERGED : AppendResult.DUPLICATE;
  }

  /** The index comes first, so that it covers every entry that can count as damaged. */
  private void writeManifest(LogManifest next) {
    LogPosition end = next.getCommitPoint().cursor().position();
    List<SegmentIndex.Entry> entries = writer.takeUnindexedEntries(end);
    if (keepsIndex) {
      indexer.appendEntries(entries);
    }
    manifestWriter.writeManifest(next);
    durablePosition = end;
  }

  private void runMaintenance(boolean isMarkForced) {
    synchronized (maintenanceLock) {
      isMaintenanceRequested.set(false);
      if (isClosed || !getState().hasLog()) {
        return;
      }
      try {
        try {
          LogManifest next = writer.flushForManifest();
          if (isMarkForced
              || clock.getMonotonicNanos() - lastMarkNanos >= MARK_INTERVAL.toNanos()) {
            writeManifest(next);
            lastMarkNanos = clock.getMonotonicNanos();
            if (keepsIndex) {
              indexer.runStep(next.segments());
            }
          }
        } finally {
          purgeSegments();
        }
        if (writeFailure.getAndSet(null) != null) {
          logger.info("Writes to the change log in directory={} have resumed", directory);
        }
      } catch (UncheckedIOException e) {
        recordWriteFailure(e);
      }
    }
  }

  private void recordWriteFailure(UncheckedIOException failure) {
    String message = String.valueOf(failure.getMessage());
    if (writeFailure.getAndSet(message) == null) {
      logger.error("Cannot write the change log in directory={}; retrying: {}", directory, message);
    }
  }

  private void purgeSegments() {
    while (true) {
      freeBytes = disk.getFreeBytes(directory);
      boolean isDiskLow = freeBytes < minFreeBytes;
      if (isDiskLow) {
        writer.deleteSpareFile();
      }
      if (!retention.canPurgeOldest(
          writer.getSegments(),
          durablePosition,
          new RetentionPolicy.DiskUsage(freeBytes, dataBytes))) {
        updateAppendLimit(freeBytes);
        return;
      }
      writer.purgeOldest(isDiskLow);
    }
  }

  private boolean hasSpaceForAppend() {
    if (appendedBytes.get() > maxAppendedBytes) {
      try {
        updateAppendLimit(disk.getFreeBytes(directory));
      } catch (UncheckedIOException e) {
        return false;
      }
    }
    return appendedBytes.get() <= maxAppendedBytes;
  }

  /**
   * Computes how much can be appended until the next call, so that an append need not query the
   * disk. What an earlier process appended does not count: a start pins all of it until the shards
   * open, which can require new commits.
   */
  private void updateAppendLimit(long currentFreeBytes) {
    long totalBytes = appendedBytes.get();
    LogPosition pinned = retention.getPinnedPosition();
    long pinnedBytes = Math.min(totalBytes, estimateBytesAfter(pinned));
    double allowedBytes =
        Math.max(
                (double) currentFreeBytes - (double) minFreeBytes,
                MAX_PINNED_SPACE_SHARE * ((double) currentFreeBytes + (double) pinnedBytes)
                    - (double) pinnedBytes)
            - (double) cache.getUnwrittenBytes();
    if (getSegmentBytesThrough(new LogPosition(Long.MAX_VALUE)) == getSegmentBytesThrough(pinned)) {
      // Waiting would free nothing, because the last segment is never purged.
      allowedBytes = Math.max(allowedBytes, (double) segmentBytes);
    }
    maxAppendedBytes = (long) ((double) totalBytes + allowedBytes);
  }
}
