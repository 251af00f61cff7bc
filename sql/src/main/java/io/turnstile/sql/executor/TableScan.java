package io.turnstile.sql.executor;

import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.KeyConditions.Refinement;
import io.turnstile.sql.executor.KeyConditions.ScanRange;
import io.turnstile.sql.expression.Frame;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table through its primary key or a secondary index.
 *
 * @param isCovering whether the entries, or the keys of the rows, hold every needed column
 * @param description the line in {@code EXPLAIN}
 */
public record TableScan(
    Output output,
    IndexCodec index,
    KeyConditions conditions,
    boolean isReverse,
    boolean isCovering,
    String description)
    implements PlanNode {
  /**
   * Where a table's rows go.
   *
   * @param firstSlot the slot of the table's first column
   * @param keySlot receives the row's key, unless it is -1
   * @param rangeSlot -1, or under {@code SKIP LOCKED} the slot of the {@link ScannedRanges}
   */
  public record Output(
      RowCodec codec, boolean[] isNeeded, int firstSlot, int keySlot, int rangeSlot) {
    /** Returns whether the commit validates every row that the scan passes. */
    public boolean isTracked() {
      return rangeSlot < 0;
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    return openRanges(frame, conditions.computeRanges(frame, index));
  }

  RowCursor openRanges(Frame frame, List<ScanRange> ranges) {
    if (!output.isTracked()) {
      ScannedRanges.getInSlot(frame, output.rangeSlot).addRanges(index, ranges);
    }
    return new ScanCursor(frame, new ArrayDeque<>(isReverse ? ranges.reversed() : ranges));
  }

  @Override
  public String describe() {
    return description;
  }

  private final class ScanCursor implements RowCursor {
    private final Frame frame;
    private final @Nullable KeyReader pinnedView;
    private final @Nullable ScannedRanges scannedRanges;
    private final Deque<ScanRange> ranges;
    private @Nullable KeyValueIterator iterator;

    /** The number of entries that {@link #iterator} has returned. */
    private long entryCount;

    /** The range of {@link #iterator}. */
    private @Nullable ScanRange currentRange;

    ScanCursor(Frame frame, Deque<ScanRange> ranges) {
      this.frame = frame;
      pinnedView = output.isTracked() ? null : frame.getPinnedView();
      scannedRanges = output.isTracked() ? null : ScannedRanges.getInSlot(frame, output.rangeSlot);
      this.ranges = ranges;
    }

    @Override
    public boolean advance(long demand) {
      while (true) {
        frame.countRow();
        if (iterator != null && iterator.advance()) {
          loadRow(iterator.getKey(), iterator.getValue());
          refineRange(iterator.getKey());
          return true;
        }
        close();
        ScanRange next = ranges.poll();
        if (next == null) {
          return false;
        }
        if (next.isSingleKey()) {
          byte[] value = getReader().get(next.range().start());
          if (value != null) {
            loadRow(next.range().start(), value);
            return true;
          }
        } else {
          iterator = getReader().scan(next.range(), isReverse);
          currentRange = next;
          entryCount = 0;
        }
      }
    }

    /** Replaces the rest of the current range by its parts once seeking to them is cheaper. */
    private void refineRange(byte[] lastKey) {
      ScanRange range = Objects.requireNonNull(currentRange);
      Refinement refinement = range.refinement();
      if (refinement != null && ++entryCount >= refinement.rangeCount()) {
        List<ScanRange> parts =
            refinement.listParts(range.range().getRemainder(lastKey, isReverse));
        (isReverse ? parts : parts.reversed()).forEach(ranges::addFirst);
        close();
      }
    }

    /** The frame's view can change during the scan; see {@link Frame#hideLaterWrites}. */
    private KeyReader getReader() {
      return pinnedView == null ? frame.getView() : pinnedView;
    }

    private void loadRow(byte[] key, byte[] entryValue) {
      if (scannedRanges != null) {
        scannedRanges.setLastEntryKey(key);
      }
      @Nullable Object[] slots = frame.getSlots();
      boolean isPrimary = index.getDefinition().isPrimary();
      if (isCovering) {
        if (isPrimary) {
          // The iterator holds the row although no column of it is decoded.
          frame.reserveForOwner(output, entryValue.length);
        } else {
          frame.reserveForValue(output.firstSlot, entryValue.length);
        }
        index.decodeEntry(key, entryValue, output.isNeeded, slots, output.firstSlot);
        if (output.keySlot >= 0) {
          slots[output.keySlot] = index.getRowKey(key, entryValue);
        }
        return;
      }
      byte[] rowKey = index.getRowKey(key, entryValue);
      byte[] value = isPrimary ? entryValue : getReader().get(rowKey);
      if (value == null) {
        throw new IllegalStateException(
            "index="
                + index.getDefinition().name()
                + " has an entry without a row: key="
                + HexFormat.of().formatHex(key));
      }
      frame.reserveForValue(output.firstSlot, value.length);
      output.codec.decodeRow(rowKey, value, output.isNeeded, slots, output.firstSlot);
      if (output.keySlot >= 0) {
        slots[output.keySlot] = rowKey;
      }
    }

    @Override
    public void close() {
      if (iterator != null) {
        iterator.close();
        iterator = null;
      }
    }
  }
}
