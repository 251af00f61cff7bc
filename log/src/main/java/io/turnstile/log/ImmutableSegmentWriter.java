package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Writes a log of committed batches for {@link LogInspector} on storage that cannot append: each
 * flush creates one segment file. The manifest has a single extent for all of them, so its size is
 * constant. Methods block. Not thread-safe.
 */
public final class ImmutableSegmentWriter {
  private final Disk disk;
  private final Path directory;
  private final BiConsumer<Path, byte[]> fileCreator;
  private final List<Batch> pendingBatches = new ArrayList<>();

  /** The size of the entries between {@link #flushedPoint} and {@link #commitPoint}. */
  private long pendingBytes;

  /** The flushed batches; empty until the log has a start. */
  private Optional<Segment> extent = Optional.empty();

  /** The end of {@link #extent}, and so the path of the next segment file. */
  private CommitPoint flushedPoint = LogManifest.EMPTY.getCommitPoint();

  /** {@link #flushedPoint} advanced over {@link #pendingBatches}. */
  private CommitPoint commitPoint = flushedPoint;

  /**
   * Creates or continues the log in {@code directory}.
   *
   * @param fileCreator creates a segment file atomically, and throws if another one has its path.
   *     That path is the log's end, so only one of two writers can continue from it.
   * @throws MalformedDataException if the manifest or the last segment is damaged or missing
   */
  public ImmutableSegmentWriter(Disk disk, Path directory, BiConsumer<Path, byte[]> fileCreator) {
    this.disk = disk;
    this.directory = directory;
    this.fileCreator = fileCreator;
    // The manifest is read first, so that it describes no segment that the listing lacks.
    Optional<LogManifest> stored =
        LogManifest.read(disk, directory).map(LogManifest.Stored::manifest);
    var inspector = new LogInspector(disk, directory);
    if (inspector.listSegmentStarts().isEmpty()) {
      writeManifest();
      return;
    }
    LogManifest manifest =
        stored
            .filter(found -> found.segments().size() <= 1)
            .orElseThrow(
                () ->
                    new MalformedDataException(
                        "directory=" + directory + " has no manifest of immutable segments"));
    // A delayed write of the first, empty manifest can replace a later one.
    extent = manifest.segments().stream().findFirst();
    commitPoint = manifest.getCommitPoint();
    // A process can end between a segment and the manifest.
    LogPosition mark = commitPoint.cursor().position();
    var _ =
        inspector.visitIntactBatches(
            mark,
            LogPosition.MAX,
            batch -> {
              if (extent.isEmpty()) {
                startExtent(batch.getPreviousCursor());
              }
              if (batch.getEndCursor().position().isAfter(mark)) {
                advanceOver(batch);
              }
              return true;
            });
    recordFlush();
  }

  public Optional<ChangeLog.Bounds> getBounds() {
    return extent.map(flushed -> new ChangeLog.Bounds(flushed.start(), commitPoint.cursor()));
  }

  /** Returns the state after the last appended batch. */
  public CommitPoint getCommitPoint() {
    return commitPoint;
  }

  /** Returns the state after the last durable batch. */
  public CommitPoint getFlushedPoint() {
    return flushedPoint;
  }

  public long getPendingBytes() {
    return pendingBytes;
  }

  /** Makes a log without a batch begin after {@code start}. */
  public void reset(Cursor start) {
    if (getBounds().filter(bounds -> !bounds.start().equals(bounds.end())).isPresent()) {
      throw new IllegalStateException("directory=" + directory + " already has batches");
    }
    startExtent(start);
    recordFlush();
  }

  private void startExtent(Cursor start) {
    extent = Optional.of(Segment.createEmpty(start));
    commitPoint = CommitPoint.createInitial(start);
  }

  /** Keeps {@code batch} in memory until {@link #flush}. */
  public void appendBatch(Batch batch) {
    advanceOver(batch);
    pendingBatches.add(batch);
  }

  public void flush() {
    if (pendingBatches.isEmpty()) {
      return;
    }
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(pendingBytes));
    pendingBatches.forEach(batch -> contents.putInt(batch.getBytes().length).put(batch.getBytes()));
    fileCreator.accept(SegmentFile.getPath(directory, flushedPoint.cursor()), contents.array());
    recordFlush();
  }

  private void advanceOver(Batch batch) {
    if (!batch.getPreviousCursor().equals(commitPoint.cursor())) {
      throw new MalformedDataException(
          "the batch after cursor=%s does not continue directory=%s, which ends at cursor=%s"
              .formatted(batch.getPreviousCursor(), directory, commitPoint.cursor()));
    }
    commitPoint = commitPoint.advanceOver(batch);
    pendingBytes += SegmentFile.getEntryBytes(batch);
  }

  private void recordFlush() {
    extent =
        extent.map(
            flushed ->
                flushed.extendTo(commitPoint.cursor(), flushed.sizeBytes() + pendingBytes, 0));
    pendingBatches.clear();
    pendingBytes = 0;
    flushedPoint = commitPoint;
    writeManifest();
  }

  private void writeManifest() {
    LogManifest.getFile(disk, directory)
        .write(LogManifest.create(extent.stream().toList(), flushedPoint));
  }
}
