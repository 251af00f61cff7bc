package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Estimates from the metadata of one family's files which of them hold many dead rows. It rates the
 * <em>bottom</em> files, which overlap no older file: the entries of each other file count against
 * the bottom files that it overlaps, in proportion to their entries.
 */
final class DeadRowEstimate {
  /** One table file. Both keys are inclusive, and {@code entryCount} includes the deletions. */
  record TableFile(
      String path,
      byte[] firstKey,
      byte[] lastKey,
      long sizeBytes,
      long entryCount,
      long deletionCount,
      long minSequence,
      long maxSequence) {
    double getMeanEntryBytes() {
      return (double) sizeBytes / Math.max(1, entryCount);
    }
  }

  /**
   * @param range consecutive files to compact next; its end is their last key
   * @param totalBytes the size of all files that need a compaction
   */
  record DeadRange(KeyRange range, long totalBytes) {}

  /** A compaction then rewrites at most three live rows for each dead one. */
  private static final double MIN_DEAD_FRACTION = 0.25;

  /** One compaction is short, so that the other shards get their turn. */
  private static final int MAX_FILE_COUNT = 32;

  /**
   * The puts of {@code file} replace {@code fraction} of a bottom file, unless they are inserts.
   */
  private record NewerPuts(TableFile file, double fraction) {}

  private static final class BottomFile {
    final TableFile file;
    final List<NewerPuts> unconfirmedPuts = new ArrayList<>();
    double deadFraction;

    BottomFile(TableFile file) {
      this.file = file;
    }

    /** Calls {@code hasOverwrites} only if its results decide whether this file is compacted. */
    void addOverwrites(BiPredicate<TableFile, TableFile> hasOverwrites) {
      double maxFraction =
          deadFraction + unconfirmedPuts.stream().mapToDouble(NewerPuts::fraction).sum();
      boolean needsConfirmation = deadFraction < MIN_DEAD_FRACTION;
      if (maxFraction >= MIN_DEAD_FRACTION) {
        for (NewerPuts puts : unconfirmedPuts) {
          if (!needsConfirmation || hasOverwrites.test(puts.file(), file)) {
            deadFraction += puts.fraction();
          }
        }
      }
    }
  }

  private DeadRowEstimate() {}

  /**
   * @param filesOldestFirst the deepest level first, and level 0 from its oldest file
   * @param snapshotSequence that of the oldest open snapshot
   * @param isIdle whether writes have ended, so that no regular compaction will follow
   * @param minDeadBytes fewer dead bytes in all files together are left alone
   * @param hasOverwrites whether the first file has keys of the second, which is older
   */
  static Optional<DeadRange> findRange(
      List<TableFile> filesOldestFirst,
      long snapshotSequence,
      boolean isIdle,
      long minDeadBytes,
      BiPredicate<TableFile, TableFile> hasOverwrites) {
    NavigableMap<byte[], BottomFile> bottomFiles = new TreeMap<>(Arrays::compareUnsigned);
    for (TableFile file : filesOldestFirst) {
      List<BottomFile> overlapped = findOverlapped(bottomFiles, file);
      boolean isVisible = file.maxSequence() <= snapshotSequence;
      if (overlapped.isEmpty()) {
        var bottom = new BottomFile(file);
        bottom.deadFraction = isVisible ? estimateOwnDeadFraction(file) : 0;
        bottomFiles.put(file.firstKey(), bottom);
      } else if (isVisible) {
        addDeadRows(file, overlapped, isIdle);
      }
    }
    List<TableFile> selected = new ArrayList<>();
    boolean isSelectionComplete = false;
    long totalBytes = 0;
    double deadBytes = 0;
    for (BottomFile bottom : bottomFiles.values()) {
      bottom.addOverwrites(hasOverwrites);
      if (bottom.deadFraction >= MIN_DEAD_FRACTION
          && bottom.file.maxSequence() <= snapshotSequence) {
        totalBytes += bottom.file.sizeBytes();
        deadBytes += Math.min(1, bottom.deadFraction) * bottom.file.sizeBytes();
        if (!isSelectionComplete && selected.size() < MAX_FILE_COUNT) {
          selected.add(bottom.file);
        }
      } else {
        isSelectionComplete = !selected.isEmpty();
      }
    }
    return selected.isEmpty() || deadBytes < minDeadBytes
        ? Optional.empty()
        : Optional.of(
            new DeadRange(
                new KeyRange(selected.getFirst().firstKey(), selected.getLast().lastKey()),
                totalBytes));
  }

  /**
   * A compaction into a bottom file clears the sequence numbers that all snapshots see. So a file
   * with both kinds was written beside an older snapshot, and holds the versions that it read.
   */
  private static double estimateOwnDeadFraction(TableFile file) {
    return file.minSequence() == 0 && file.maxSequence() > 0
        ? 1
        : 2.0 * file.deletionCount() / Math.max(1, file.entryCount());
  }

  /**
   * A put may be an insert, and regular compaction limits the bytes that it replaces. So puts count
   * only if they are much smaller than the older entries, or if the family is idle and they are
   * confirmed as overwrites.
   */
  private static void addDeadRows(TableFile newer, List<BottomFile> overlapped, boolean isIdle) {
    double entryCount =
        Math.max(1, overlapped.stream().mapToLong(bottom -> bottom.file.entryCount()).sum());
    for (BottomFile bottom : overlapped) {
      bottom.deadFraction += newer.deletionCount() / entryCount;
      double putFraction = (newer.entryCount() - newer.deletionCount()) / entryCount;
      if (4 * newer.getMeanEntryBytes() < bottom.file.getMeanEntryBytes()) {
        bottom.deadFraction += putFraction;
      } else if (isIdle) {
        bottom.unconfirmedPuts.add(new NewerPuts(newer, putFraction));
      }
    }
  }

  private static List<BottomFile> findOverlapped(
      NavigableMap<byte[], BottomFile> bottomFiles, TableFile file) {
    Map.Entry<byte[], BottomFile> previous = bottomFiles.floorEntry(file.firstKey());
    byte[] firstKey =
        previous != null
                && Arrays.compareUnsigned(previous.getValue().file.lastKey(), file.firstKey()) >= 0
            ? previous.getKey()
            : file.firstKey();
    return List.copyOf(bottomFiles.subMap(firstKey, true, file.lastKey(), true).values());
  }
}
