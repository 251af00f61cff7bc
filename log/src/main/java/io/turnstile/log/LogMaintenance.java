package io.turnstile.log;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the log durable: syncs the segments, writes the index and the manifest, and purges, on a
 * background event loop or on demand. Its lock guards those files, and no commit takes it.
 */
final class LogMaintenance {
  private static final Logger logger = LoggerFactory.getLogger(LogMaintenance.class);
  private static final Duration MANIFEST_INTERVAL = Duration.ofMillis(500);

  private final Clock clock;
  private final Path directory;
  private final EventLoop eventLoop;
  private final BatchCache cache;
  private final SegmentWriter writer;
  private final LogSpace space;

  /** Whether a task of {@link #requestSync} is queued on {@link #eventLoop}. */
  private final AtomicBoolean isSyncRequested = new AtomicBoolean();

  /** The cause of the latest failed write, until a whole run has succeeded. */
  private final AtomicReference<@Nullable String> writeFailure = new AtomicReference<>();

  /** The committed position that a start would recover. At most that of {@link #cache}. */
  private volatile LogPosition durablePosition = LogPosition.ZERO;

  private volatile boolean isClosed;

  // Guarded by this object's lock.
  private final ManifestWriter manifestWriter;
  private final SegmentIndexer indexer;
  private long lastManifestNanos;
  private boolean keepsIndex = true;

  LogMaintenance(
      Environment environment,
      Path directory,
      BatchCache cache,
      SegmentWriter writer,
      LogSpace space) {
    clock = environment.getClock();
    this.directory = directory;
    eventLoop = environment.createEventLoop("change-log");
    this.cache = cache;
    this.writer = writer;
    this.space = space;
    manifestWriter = new ManifestWriter(environment.getDisk(), directory);
    indexer = new SegmentIndexer(environment.getDisk(), directory);
    lastManifestNanos = clock.getMonotonicNanos();
  }

  void start() {
    eventLoop.scheduleRepeatedly(MANIFEST_INTERVAL, () -> runMaintenance(true));
  }

  LogPosition getDurablePosition() {
    return durablePosition;
  }

  boolean isClosed() {
    return isClosed;
  }

  Optional<String> findWriteFailure() {
    return Optional.ofNullable(writeFailure.get());
  }

  /** Returns the manifest written last, or the empty one. */
  synchronized LogManifest getManifest() {
    return manifestWriter.getManifest();
  }

  synchronized void enableManifestCopy() {
    manifestWriter.enableCopies();
  }

  synchronized void disableIndex() {
    keepsIndex = false;
  }

  synchronized void restartIndexChecks() {
    indexer.restartChecks();
  }

  /** Empties the cache and forgets the files' state, before they are replaced. */
  synchronized void unloadFiles() {
    cache.reset(LogManifest.EMPTY.getCommitPoint(), List.of());
    manifestWriter.forgetManifest();
    indexer.restartChecks();
    durablePosition = LogPosition.ZERO;
  }

  /** Continues the files of {@code recovered}. */
  synchronized void loadFiles(LogRecovery.Result recovered) {
    writer.loadFiles(recovered);
    cache.reset(recovered.manifest().getCommitPoint(), recovered.suffix());
    durablePosition = cache.getCommitPoint().cursor().position();
    if (recovered.pendingRewrite().isPresent()) {
      writeFailure.set("no space to write its unsynced end again");
    }
  }

  /** Durably replaces the files by an empty log at {@code cursor}. Blocks. */
  synchronized void resetFiles(Cursor cursor) {
    CommitPoint point = CommitPoint.createInitial(cursor);
    manifestWriter.clearFiles();
    writer.reset(cursor);
    writeManifest(LogManifest.create(writer.getSegments(), point));
    cache.reset(point, List.of());
  }

  /** Makes every appended batch durable, and advances the durable position. Blocks. */
  synchronized void sync() {
    if (cache.getState().hasLog()) {
      writeManifest(writer.flushForManifest());
    }
  }

  /** Syncs the segments in the background, before the next scheduled run. */
  void requestSync() {
    if (isSyncRequested.compareAndSet(false, true)) {
      eventLoop.execute(() -> runMaintenance(false));
    }
  }

  /** Syncs the log if the disk allows, and stops all background work. */
  synchronized void close() {
    runMaintenance(true);
    isClosed = true;
    try {
      writer.close();
    } catch (UncheckedIOException e) {
      recordWriteFailure(e);
    }
  }

  void recordWriteFailure(UncheckedIOException failure) {
    String message = String.valueOf(failure.getMessage());
    if (writeFailure.getAndSet(message) == null) {
      logger.error("Cannot write the change log in directory={}; retrying: {}", directory, message);
    }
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

  private synchronized void runMaintenance(boolean isManifestForced) {
    isSyncRequested.set(false);
    if (isClosed || !cache.getState().hasLog()) {
      return;
    }
    try {
      try {
        LogManifest next = writer.flushForManifest();
        if (isManifestForced
            || clock.getMonotonicNanos() - lastManifestNanos >= MANIFEST_INTERVAL.toNanos()) {
          writeManifest(next);
          lastManifestNanos = clock.getMonotonicNanos();
          if (keepsIndex) {
            indexer.runStep(next.segments());
          }
        }
      } finally {
        space.purgeSegments(durablePosition);
      }
      if (writeFailure.getAndSet(null) != null) {
        logger.info("Writes to the change log in directory={} have resumed", directory);
      }
    } catch (UncheckedIOException e) {
      recordWriteFailure(e);
    }
  }
}
