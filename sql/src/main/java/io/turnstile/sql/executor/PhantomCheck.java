package io.turnstile.sql.executor;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.ScannedRanges.IndexRange;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@code SKIP LOCKED} result serializable: the transaction conflicts with one that adds a
 * matching row before the result's end, or in an ordered result before its last row. Only the rows
 * that the sequencer has reported as locked are exempt. See journal/skip-locked-phantoms.md.
 *
 * @param output that of the scans of the locked table
 * @param conditions those of the query's conditions that read nothing but a row of that table and
 *     subqueries
 * @param rowSortKeys the first of the query's {@code sortKeyCount} sort keys, as far as they read
 *     only the row
 */
public record PhantomCheck(
    TableScan.Output output,
    List<Expression> conditions,
    List<Sort.Key> rowSortKeys,
    int sortKeyCount) {
  /** Each key that is cut out of a range adds a range to the commit. */
  private static final int MAX_CUT_KEY_COUNT = 4096;

  boolean isOrdered() {
    return sortKeyCount > 0;
  }

  Execution startExecution(Frame frame, PlanNode input) {
    return new Execution(frame, findLeadingScan(input));
  }

  /** Returns the scan of the locked table, if {@code node} returns its rows in its order. */
  private Optional<TableScan> findLeadingScan(PlanNode node) {
    return switch (node) {
      case TableScan scan ->
          Optional.of(scan).filter(_ -> scan.output().rangeSlot() == output.rangeSlot());
      case StreamingOperators.Filter filter -> findLeadingScan(filter.input());
      case StreamingOperators.NestedLoop loop -> findLeadingScan(loop.outer());
      case GuardedScan guarded -> findLeadingScan(guarded.input());
      default -> Optional.empty();
    };
  }

  /** The validation of one result, which grows with each of its batches. */
  final class Execution implements AutoCloseable {
    private final Frame frame;
    private final Optional<TableScan> leadingScan;
    private final ScannedRanges scanned;
    private final MemoryReservation keyMemory;

    /** The passed rows since the last validation that another transaction had locked. */
    private final NavigableSet<byte[]> lockedKeys = new TreeSet<>(Arrays::compareUnsigned);

    /** The passed rows since the last validation that had no lock, but a write after their read. */
    private final List<byte[]> changedKeys = new ArrayList<>();

    private @Nullable RowMatcher matcher;

    /** How many of the ranges, in the order of their scan, are completely among the reads. */
    private int trackedRangeCount;

    /** The entry of {@code leadingScan} through which the ranges are among the reads. */
    private byte @Nullable [] trackedEntryKey;

    private Execution(Frame frame, Optional<TableScan> leadingScan) {
      this.frame = frame;
      this.leadingScan = leadingScan;
      scanned = ScannedRanges.getInSlot(frame, output.rangeSlot());
      keyMemory = new MemoryReservation(frame);
    }

    void startScan() {
      scanned.startExecution();
    }

    byte @Nullable [] findLastEntryKey() {
      return scanned.findLastEntryKey();
    }

    void addLockedRow(byte[] key) {
      keyMemory.add(key, MemoryReservation.HASH_ENTRY_BYTES);
      lockedKeys.add(key);
    }

    void addChangedRow(byte[] key) {
      keyMemory.add(key, Long.BYTES);
      changedKeys.add(key);
    }

    /** Returns the changed rows that the result omits although they can still match. */
    List<byte[]> listMatchingChangedRows() {
      getMatcher().clearLastRow();
      List<byte[]> keys = new ArrayList<>();
      for (byte[] key : changedKeys) {
        frame.countRow();
        byte[] value = frame.getPinnedView().getPresentValue(key);
        if (value != null
            && !frame.getView().hasLaterWrite(key)
            && getMatcher().canMatch(key, value)) {
          keys.add(key);
        }
      }
      return keys;
    }

    /** Validates the rows that precede a returned one, which the scan read at {@code entryKey}. */
    void validateThrough(byte[] rowKey, byte @Nullable [] entryKey) {
      getMatcher().exemptRows(lockedKeys);
      if (leadingScan.isPresent()) {
        trackLeadingScan(leadingScan.get(), Objects.requireNonNull(entryKey));
      } else {
        getMatcher().setLastRow(rowKey, frame.getPinnedView().get(rowKey));
        trackAllRanges();
      }
      close();
    }

    /** Validates that the result has no further row. */
    void validateInputEnd() {
      getMatcher().exemptRows(lockedKeys);
      getMatcher().clearLastRow();
      leadingScan.ifPresentOrElse(scan -> trackLeadingScan(scan, null), this::trackAllRanges);
      close();
    }

    private void trackAllRanges() {
      List<IndexRange> ranges = scanned.getRanges();
      for (IndexRange tracked : ranges.subList(0, trackedRangeCount)) {
        frame.countRow();
        frame
            .getPinnedView()
            .checkNewRows(
                tracked.range(),
                getMatcher().createFilter(tracked.index()),
                frame.getContext()::checkCancellation);
      }
      for (IndexRange scan : ranges.subList(trackedRangeCount, ranges.size())) {
        trackRange(scan.index(), scan.range());
      }
      trackedRangeCount = ranges.size();
    }

    /** Continues through {@code lastKey}, or to the end of {@code scan} if that is null. */
    private void trackLeadingScan(TableScan scan, byte @Nullable [] lastKey) {
      boolean isReverse = scan.isReverse();
      List<IndexRange> ranges = isReverse ? scanned.getRanges().reversed() : scanned.getRanges();
      for (; trackedRangeCount < ranges.size(); trackedRangeCount++) {
        KeyRange range = ranges.get(trackedRangeCount).range();
        KeyRange remainder =
            trackedEntryKey != null && range.contains(trackedEntryKey)
                ? range.getRemainder(trackedEntryKey, isReverse)
                : range;
        if (lastKey != null && range.contains(lastKey)) {
          trackRange(
              scan.index(),
              isReverse
                  ? new KeyRange(lastKey, remainder.end())
                  : new KeyRange(remainder.start(), KeyLayout.getSuccessor(lastKey)));
          trackedEntryKey = lastKey;
          return;
        }
        trackRange(scan.index(), remainder);
      }
    }

    private void trackRange(IndexCodec index, KeyRange range) {
      frame.countRow();
      if (isBefore(range.start(), range.end())) {
        frame
            .getPinnedView()
            .trackNewRows(
                range,
                getMatcher().createFilter(index),
                lockedKeys.subSet(range.start(), range.end()).stream()
                    .limit(MAX_CUT_KEY_COUNT)
                    .toList(),
                frame.getContext()::checkCancellation);
      }
    }

    private RowMatcher getMatcher() {
      if (matcher == null) {
        matcher = new RowMatcher(PhantomCheck.this, frame);
      }
      return matcher;
    }

    /** Discards the passed rows. */
    @Override
    public void close() {
      lockedKeys.clear();
      changedKeys.clear();
      keyMemory.close();
    }
  }
}
