package io.turnstile.log;

import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the log within its disk: purges segments, and limits the appends from peers while the
 * shards pin most of the space. Thread-safe.
 */
final class LogSpace {
  /** Below this much free space the log reports a disk problem, before a write fails. */
  private static final long MIN_WRITABLE_BYTES = 32 << 20;

  /** On a low disk, the pinned log takes at most this share of the space that it could take. */
  private static final double MAX_PINNED_SPACE_SHARE = 0.75;

  private final Disk disk;
  private final Path directory;
  private final long minFreeBytes;
  private final long segmentBytes;
  private final BatchCache cache;
  private final SegmentWriter writer;
  private final RetentionPolicy retention;

  /** As of the latest {@link #purgeSegments}. */
  private volatile long freeBytes = Long.MAX_VALUE;

  /** The size of the node's shards, once it has been reported. */
  private volatile long dataBytes = Long.MAX_VALUE;

  /** The disk space of the batches that this process has appended, with their index records. */
  private final AtomicLong appendedBytes = new AtomicLong();

  /** The value of {@link #appendedBytes} above which appends from peers pause. */
  private volatile long maxAppendedBytes = Long.MAX_VALUE;

  LogSpace(
      Disk disk,
      Path directory,
      ChangeLogConfiguration configuration,
      BatchCache cache,
      SegmentWriter writer,
      RetentionPolicy retention) {
    this.disk = disk;
    this.directory = directory;
    minFreeBytes = configuration.minFreeBytes();
    segmentBytes = configuration.segmentBytes();
    this.cache = cache;
    this.writer = writer;
    this.retention = retention;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  void setDataBytes(long sizeBytes) {
    dataBytes = sizeBytes;
  }

  void recordAppend(Batch batch) {
    appendedBytes.addAndGet(SegmentFile.getEntryBytes(batch) + SegmentIndex.RECORD_BYTES);
  }

  /** Returns the reason if the disk has less than {@link #MIN_WRITABLE_BYTES} free. */
  Optional<String> findShortage() {
    long currentFreeBytes = freeBytes;
    return currentFreeBytes >= MIN_WRITABLE_BYTES
        ? Optional.empty()
        : Optional.of(
            "the change log's disk has freeBytes=%d; expected at least %d"
                .formatted(currentFreeBytes, MIN_WRITABLE_BYTES));
  }

  long estimateBytesAfter(LogPosition position) {
    return writer.getSegments().stream()
        .mapToLong(segment -> segment.estimateBytesAfter(position))
        .sum();
  }

  long getSegmentBytesThrough(LogPosition position) {
    List<Segment> segments = writer.getSegments();
    return segments.stream()
        .limit(Math.max(0, segments.size() - 1))
        .filter(segment -> !segment.end().position().isAfter(position))
        .mapToLong(Segment::sizeBytes)
        .sum();
  }

  Optional<String> findAppendPause() {
    return appendedBytes.get() <= maxAppendedBytes
        ? Optional.empty()
        : Optional.of(
            "the change log waits for the shards to apply and flush it, because its disk has only freeBytes="
                + freeBytes);
  }

  /** Purges what retention allows. The caller holds the lock of {@link LogMaintenance}. Blocks. */
  void purgeSegments(LogPosition durablePosition) {
    while (true) {
      freeBytes = disk.getFreeBytes(directory);
      boolean isDiskLow = freeBytes < minFreeBytes;
      if (isDiskLow) {
        writer.deleteRecycledFile();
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

  boolean hasSpaceForAppend() {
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
  void updateAppendLimit(long currentFreeBytes) {
    long totalBytes = appendedBytes.get();
    LogPosition pinned = retention.getPinnedPosition();
    long pinnedBytes = Math.min(totalBytes, estimateBytesAfter(pinned));
    double allowedBytes =
        Math.max(
                (double) currentFreeBytes - (double) minFreeBytes,
                MAX_PINNED_SPACE_SHARE * ((double) currentFreeBytes + (double) pinnedBytes)
                    - (double) pinnedBytes)
            - (double) cache.getUnwrittenBytes();
    if (getSegmentBytesThrough(LogPosition.MAX) == getSegmentBytesThrough(pinned)) {
      // Waiting would free nothing, because the last segment is never purged.
      allowedBytes = Math.max(allowedBytes, (double) segmentBytes);
    }
    maxAppendedBytes = (long) ((double) totalBytes + allowedBytes);
  }
}
