package io.turnstile.storage.rocksdb;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Chooses the compactions of a large family of wide rows. Each level above the last is one sorted
 * run, and runs are merged with others of their size, so a row is rewritten once for each fivefold
 * growth instead of six times for each tenfold one. Appended rows skip the runs.
 *
 * <p>RocksDB adds to each plan the files that its inputs overlap, down to the output level. So a
 * poor plan costs time, but cannot reorder the versions of a key. See journal/tiered-compaction.md.
 */
final class TieredPicker {
  /** One table file; both keys are inclusive. */
  record TableFile(String name, byte[] firstKey, byte[] lastKey, long sizeBytes) {}

  /**
   * @param inputBytes omits some of the files that RocksDB adds
   * @param sweepKey the argument for the next picker
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Plan(List<String> fileNames, int outputLevel, long inputBytes, byte[] sweepKey) {}

  /** A merge into the last level, and its bytes from the runs for each byte of that level. */
  private record Slice(Plan plan, double density) {}

  private static final int MERGED_RUN_COUNT = 5;

  /** The runs hold at most an eighth of the last level's bytes, which bounds the dead rows. */
  private static final int LAST_LEVEL_RATIO = 8;

  /** A run of this fraction of the last level is not merged again until it enters that level. */
  private static final int FINAL_RUN_RATIO = 48;

  /** The two oldest runs are merged once they are this fraction of a final run together. */
  private static final int REMAINDER_FRACTION = 4;

  /** A file that spans this many times its size in the last level is a slice by itself. */
  private static final int SPARSE_FILE_RATIO = 8 * FINAL_RUN_RATIO;

  /** The files at both ends of a slice widen it, so a slice has many. */
  private static final int SLICE_FILE_COUNT = 16;

  /** A file joins a slice only if it widens that by at most this fraction. */
  private static final int SLICE_FRACTION = 4;

  private final List<List<TableFile>> levels;
  private final byte[] sweepKey;
  private final int lastLevel;
  private final long lastLevelBytes;

  /** The non-empty levels between level 0 and the last, from the newest. */
  private final List<Integer> runs = new ArrayList<>();

  /**
   * @param levels the files of each level, which after level 0 are in key order
   * @param sweepKey the end of the previous merge into the last level, or empty
   */
  TieredPicker(List<List<TableFile>> levels, byte[] sweepKey) {
    this.levels = levels;
    this.sweepKey = sweepKey;
    lastLevel = levels.size() - 1;
    lastLevelBytes = sumBytes(levels.getLast());
    for (int level = 1; level < lastLevel; level++) {
      if (!levels.get(level).isEmpty()) {
        runs.add(level);
      }
    }
  }

  /** Returns the most urgent compaction. Level 0 is due at {@code triggerFileCount} files. */
  Optional<Plan> pickPlan(int triggerFileCount) {
    return pickFlushedFiles(triggerFileCount)
        .or(this::pickAppendedFiles)
        .or(this::pickSimilarRuns)
        .or(this::pickRemainders)
        .or(this::pickLastLevelSlice);
  }

  private Optional<Plan> pickFlushedFiles(int triggerFileCount) {
    List<TableFile> files = levels.getFirst();
    if (files.size() < triggerFileCount) {
      return Optional.empty();
    }
    byte[] firstKey =
        files.stream().map(TableFile::firstKey).min(Arrays::compareUnsigned).orElseThrow();
    byte[] lastKey =
        files.stream().map(TableFile::lastKey).max(Arrays::compareUnsigned).orElseThrow();
    boolean isAppend = measureOverlap(1, firstKey, lastKey) <= sumBytes(files);
    return Optional.of(createPlan(files, isAppend ? lastLevel : findOutputLevel(0)));
  }

  /** Rewrites them, because the Java binding cannot move a file. */
  private Optional<Plan> pickAppendedFiles() {
    for (int level : runs) {
      List<TableFile> files = levels.get(level);
      for (int start = 0; start < files.size(); start++) {
        int end = start;
        while (end < files.size()
            && end - start < SLICE_FILE_COUNT
            && measureOverlap(level + 1, files.get(start).firstKey(), files.get(end).lastKey())
                == 0) {
          end++;
        }
        if (end > start) {
          return Optional.of(createPlan(files.subList(start, end), lastLevel));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Plan> pickSimilarRuns() {
    long[] sizes = runs.stream().mapToLong(level -> sumBytes(levels.get(level))).toArray();
    for (int start = 0; start < sizes.length && !isFinalRun(sizes[start]); start++) {
      int end = start + 1;
      while (end < sizes.length && sizes[end] <= 2 * sizes[start] && !isFinalRun(sizes[end])) {
        end++;
      }
      if (end - start >= MERGED_RUN_COUNT) {
        return Optional.of(mergeRuns(start, end));
      }
    }
    // Each new run lies above all older ones, so the runs ascend until the next would have no
    // level.
    return !runs.isEmpty() && runs.getFirst() == 1
        ? Optional.of(mergeRuns(0, runs.size()))
        : Optional.empty();
  }

  /** Frees the levels of the files that the slices have skipped. */
  private Optional<Plan> pickRemainders() {
    int count = runs.size();
    return count > 2
            && !isFinalRun(REMAINDER_FRACTION * sumRunBytes(count - 2, count))
            && isFinalRun(sumRunBytes(0, count - 2))
        ? Optional.of(mergeRuns(count - 2, count))
        : Optional.empty();
  }

  /**
   * Takes the next files of the oldest run, with the files of the newer runs in their range. These
   * merges sweep through the keys, and so meet twice the mean share of newer rows. They skip a
   * slice with less than half of that mean, such as a file with rows on both sides of a static
   * range.
   */
  private Optional<Plan> pickLastLevelSlice() {
    if (sumRunBytes(0, runs.size()) <= lastLevelBytes / LAST_LEVEL_RATIO) {
      return Optional.empty();
    }
    Slice densest = null;
    for (int level : runs.reversed()) {
      List<TableFile> files = levels.get(level);
      int sweptCount =
          countLeadingFiles(files, file -> Arrays.compareUnsigned(file.lastKey(), sweepKey) <= 0);
      for (int visitedCount = 0; visitedCount < files.size(); ) {
        List<TableFile> leadingFiles =
            selectLeadingFiles(
                level, files.subList((sweptCount + visitedCount) % files.size(), files.size()));
        visitedCount += leadingFiles.size();
        Slice slice = createSlice(level, leadingFiles);
        if (slice.density() >= 0.5 / LAST_LEVEL_RATIO) {
          return Optional.of(slice.plan());
        }
        densest = densest == null || slice.density() > densest.density() ? slice : densest;
      }
    }
    return Optional.ofNullable(densest).map(Slice::plan);
  }

  /** Stops before a gap that an earlier slice has left, and before a sparse file. */
  private List<TableFile> selectLeadingFiles(int level, List<TableFile> files) {
    int count = 1;
    for (; count < Math.min(files.size(), SLICE_FILE_COUNT); count++) {
      TableFile previous = files.get(count - 1);
      TableFile next = files.get(count);
      byte[] gapStart = previous.lastKey();
      byte[] gapEnd = next.firstKey();
      if (findOverlapped(lastLevel, gapStart, gapEnd).size() > 2
          || isSparse(level, previous)
          || isSparse(level, next)) {
        break;
      }
    }
    return files.subList(0, count);
  }

  private boolean isSparse(int level, TableFile file) {
    return sumBytes(findRewritten(level, file.firstKey(), file.lastKey()))
        > SPARSE_FILE_RATIO * file.sizeBytes();
  }

  /** Adds the files of the newer runs that hardly widen {@code leadingFiles} of {@code level}. */
  private Slice createSlice(int level, List<TableFile> leadingFiles) {
    List<TableFile> files = new ArrayList<>(leadingFiles);
    byte[] firstKey = files.getFirst().firstKey();
    byte[] lastKey = files.getLast().lastKey();
    List<TableFile> rewritten = findRewritten(level, firstKey, lastKey);
    long rewrittenBytes = sumBytes(rewritten);
    for (int newerLevel : runs.subList(0, runs.indexOf(level))) {
      for (TableFile file : findOverlapped(newerLevel, firstKey, lastKey)) {
        long widenedBytes =
            sumBytes(
                findRewritten(
                    newerLevel,
                    getMinKey(file.firstKey(), firstKey),
                    getMaxKey(file.lastKey(), lastKey)));
        if (widenedBytes - rewrittenBytes <= rewrittenBytes / SLICE_FRACTION) {
          files.add(file);
        }
      }
    }
    double density = (double) sumBytes(files) / Math.max(1, rewrittenBytes);
    files.addAll(rewritten);
    return new Slice(createPlan(files, lastLevel, lastKey), density);
  }

  /**
   * Returns the last level's files in a merge of that range of {@code level}, as RocksDB widens it.
   */
  private List<TableFile> findRewritten(int level, byte[] firstKey, byte[] lastKey) {
    byte[] start = firstKey;
    byte[] end = lastKey;
    for (int olderLevel : runs.subList(runs.indexOf(level) + 1, runs.size())) {
      List<TableFile> files = findOverlapped(olderLevel, start, end);
      if (!files.isEmpty()) {
        start = getMinKey(start, files.getFirst().firstKey());
        end = getMaxKey(end, files.getLast().lastKey());
      }
    }
    return findOverlapped(lastLevel, start, end);
  }

  private long sumRunBytes(int startIndex, int endIndex) {
    return runs.subList(startIndex, endIndex).stream()
        .mapToLong(level -> sumBytes(levels.get(level)))
        .sum();
  }

  private boolean isFinalRun(long sizeBytes) {
    return sizeBytes >= lastLevelBytes / FINAL_RUN_RATIO;
  }

  private Plan mergeRuns(int startIndex, int endIndex) {
    return createPlan(
        runs.subList(startIndex, endIndex).stream()
            .flatMap(level -> levels.get(level).stream())
            .toList(),
        findOutputLevel(endIndex));
  }

  /** Returns the deepest level above the run at {@code runIndex}, or level 1 if none is free. */
  private int findOutputLevel(int runIndex) {
    return Math.max(1, (runIndex < runs.size() ? runs.get(runIndex) : lastLevel) - 1);
  }

  /** Returns the size of the overlapped files from {@code firstLevel} through the last. */
  private long measureOverlap(int firstLevel, byte[] firstKey, byte[] lastKey) {
    long sizeBytes = 0;
    for (int level = firstLevel; level <= lastLevel; level++) {
      sizeBytes += sumBytes(findOverlapped(level, firstKey, lastKey));
    }
    return sizeBytes;
  }

  private List<TableFile> findOverlapped(int level, byte[] firstKey, byte[] lastKey) {
    List<TableFile> files = levels.get(level);
    return files.subList(
        countLeadingFiles(files, file -> Arrays.compareUnsigned(file.lastKey(), firstKey) < 0),
        countLeadingFiles(files, file -> Arrays.compareUnsigned(file.firstKey(), lastKey) <= 0));
  }

  /** {@code condition} holds for a prefix of {@code files}. */
  private static int countLeadingFiles(List<TableFile> files, Predicate<TableFile> condition) {
    int low = 0;
    int high = files.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(files.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Plan createPlan(List<TableFile> files, int outputLevel) {
    return createPlan(files, outputLevel, sweepKey);
  }

  private static Plan createPlan(List<TableFile> files, int outputLevel, byte[] nextSweepKey) {
    return new Plan(
        files.stream().map(TableFile::name).toList(), outputLevel, sumBytes(files), nextSweepKey);
  }

  private static byte[] getMinKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) <= 0 ? first : second;
  }

  private static byte[] getMaxKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) >= 0 ? first : second;
  }

  private static long sumBytes(List<TableFile> files) {
    long sizeBytes = 0;
    for (TableFile file : files) {
      sizeBytes += file.sizeBytes();
    }
    return sizeBytes;
  }
}
