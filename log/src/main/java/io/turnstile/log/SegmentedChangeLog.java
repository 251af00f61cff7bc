package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.VersionGate;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * A change log in segment files. An append only enters the memory cache. A voter then calls {@link
 * #flush}; otherwise a background event loop writes and syncs, since a crash that loses committed
 * batches costs only a second fetch. See {@link LogMaintenance} and journal/change-log.md.
 *
 * <p>Lock order: {@code appendLock}, {@code maintenance}, the writer, the cache.
 */
public final class SegmentedChangeLog implements ConsensusLog, AutoCloseable {

  /** Syncing this often keeps each fsync short for the other users of the disk. */
  private static final long MAX_SYNC_BYTES = 4 << 20;

  private final Environment environment;
  private final Disk disk;
  private final Path directory;
  private final long maxUnwrittenBytes;
  private final BatchCache cache;
  private final SegmentWriter writer;
  private final RetentionPolicy retention;
  private final CommittedReader committedReader;
  private final LogSpace space;
  private final LogMaintenance maintenance;
  private final SegmentRepair repair;
  private final VersionGate versionGate;
  private final List<Consumer<Batch>> listeners = new CopyOnWriteArrayList<>();

  /** Serializes the changes of {@link #cache}, and so the calls of {@link #listeners}. */
  private final Object appendLock = new Object();

  private volatile LogPosition consensusPosition = LogPosition.ZERO;

  private SegmentedChangeLog(
      Environment environment,
      Path directory,
      ChangeLogConfiguration configuration,
      LogRecovery.Result recovered) {
    this.environment = environment;
    disk = environment.getDisk();
    versionGate = environment.getVersionGate();
    this.directory = directory;
    maxUnwrittenBytes = configuration.cacheBytes() / 2;
    cache = new BatchCache(configuration.cacheBytes());
    var reader = new SegmentReader(disk, directory);
    writer = new SegmentWriter(environment, directory, configuration.segmentBytes(), reader, cache);
    retention = new RetentionPolicy(environment.getClock(), configuration);
    committedReader = new CommittedReader(cache, writer, reader);
    space = new LogSpace(disk, directory, configuration, cache, writer, retention);
    maintenance = new LogMaintenance(environment, directory, cache, writer, space);
    repair =
        new SegmentRepair(
            disk, directory, cache, writer, reader, committedReader, retention, maintenance);
    maintenance.loadFiles(recovered);
  }

  /** Opens or creates the log in {@code directory}. Blocks. */
  public static SegmentedChangeLog open(
      Environment environment, Path directory, ChangeLogConfiguration configuration) {
    Disk disk = environment.getDisk();
    createDirectoryIfAbsent(disk, directory);
    var log =
        new SegmentedChangeLog(
            environment, directory, configuration, LogRecovery.recover(environment, directory));
    log.space.updateAppendLimit(disk.getFreeBytes(directory));
    log.maintenance.start();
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
    maintenance.enableManifestCopy();
  }

  /**
   * From now on, stops writing once another process deletes, truncates or replaces the last
   * segment. An archive needs that, because no peer repairs it. Must precede the first append.
   * Returns the scrubber of all segments, which the caller runs, also after {@link #close}.
   */
  public SegmentScrubber enableVerification() {
    // An archive is read only by sequential scans, and another process prunes it.
    maintenance.disableIndex();
    return writer.enableVerification(maintenance.getDurablePosition());
  }

  @Override
  public Optional<Bounds> getBounds() {
    return committedReader.getBounds();
  }

  @Override
  public Optional<Bounds> getOfferedBounds() {
    return repair.getOfferedBounds();
  }

  @Override
  public Bounds getLastBounds() {
    return committedReader
        .findLastBounds()
        .orElseThrow(() -> new IllegalStateException("directory=" + directory + " has no log"));
  }

  @Override
  public LogPosition getDurablePosition() {
    return maintenance.getDurablePosition();
  }

  @Override
  public void syncThrough(LogPosition position) {
    if (position.isAfter(maintenance.getDurablePosition())) {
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
          createDirectoryIfAbsent(disk, directory);
          maintenance.resetFiles(cursor);
          retention.enablePurging();
        });
  }

  @Override
  public void reopen(Runnable whileClosed) {
    replaceLog(
        () -> {
          writer.unloadFiles();
          whileClosed.run();
          maintenance.loadFiles(LogRecovery.recover(environment, directory));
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
      synchronized (maintenance) {
        committedReader.runReset(
            () -> {
              maintenance.unloadFiles();
              replacement.run();
            });
      }
    }
  }

  @Override
  public AppendResult append(Batch batch) {
    synchronized (appendLock) {
      Cursor end = cache.getCommitPoint().cursor();
      if (end.equals(LogState.NO_CURSOR) || maintenance.isClosed()) {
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
      if (!space.hasSpaceForAppend() && !cache.contains(batch.getEndCursor())) {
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
      space.recordAppend(batch);
      commitThrough(batch.getEndCursor().position());
      if (cache.getUnwrittenBytes() >= Math.min(MAX_SYNC_BYTES, maxUnwrittenBytes / 2)) {
        maintenance.requestSync();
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
      space.recordAppend(batch);
      return !maintenance.isClosed() && tryAdmitVersion(batch) && cache.append(batch);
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
      maintenance.recordWriteFailure(e);
    }
  }

  @Override
  public boolean isBacklogged() {
    return cache.getUnwrittenBytes() > maxUnwrittenBytes;
  }

  @Override
  public Optional<String> findDiskProblem() {
    return maintenance
        .findWriteFailure()
        .map(failure -> "cannot write the change log: " + failure)
        .or(space::findShortage);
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
  public Optional<byte[]> readBatchPart(Cursor cursor, int batchBytes, int offset, int length) {
    return committedReader.readBatchPart(cursor, batchBytes, offset, length);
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
    return committedReader.read(cursor, maxBytes);
  }

  @Override
  public LogRepair getRepair() {
    return repair;
  }

  @Override
  public boolean isStartRevocablyPinned() {
    return getBounds()
        .filter(bounds -> retention.hasRevocablePinBefore(bounds.start().position().plus(1)))
        .isPresent();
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
  public Pin createConsumerPin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.CONSUMER);
  }

  @Override
  public Pin createVoterPin(LogPosition position) {
    return retention.createPin(position, RetentionPolicy.PinKind.VOTER);
  }

  @Override
  public LogPosition getConsumerPinPosition() {
    return retention.getConsumerPinPosition();
  }

  @Override
  public void setDataBytes(long sizeBytes) {
    space.setDataBytes(sizeBytes);
  }

  @Override
  public long estimateBytesAfter(LogPosition position) {
    return space.estimateBytesAfter(position);
  }

  @Override
  public long getSegmentBytesThrough(LogPosition position) {
    return space.getSegmentBytesThrough(position);
  }

  @Override
  public Optional<String> findAppendPause() {
    return space.findAppendPause();
  }

  @Override
  public long getPurgeableBytes() {
    return getSegmentBytesThrough(retention.getPinnedPosition());
  }

  @Override
  public long getFreeBytes() {
    return space.getFreeBytes();
  }

  /** Makes every appended batch durable now, instead of in the background. Blocks. */
  public void sync() {
    maintenance.sync();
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
      maintenance.close();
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
}
