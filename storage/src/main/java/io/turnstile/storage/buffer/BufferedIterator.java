package io.turnstile.storage.buffer;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Scans write buffers over an iterator of older data, which it owns. The newest record wins. */
final class BufferedIterator implements KeyValueIterator {
  private static final byte[] EMPTY = {};

  /** The remaining entries of one run, from {@code index} until {@code endIndex}. */
  private static final class RunCursor {
    private final BufferVersion buffer;
    private final SortedRun run;
    private final int endIndex;

    /** Lower for a run of the newer buffer. */
    private final int age;

    private int index;
    private byte[] key;

    RunCursor(BufferVersion buffer, SortedRun run, int index, int endIndex, int age) {
      this.age = age;
      this.buffer = buffer;
      this.run = run;
      this.index = index;
      this.endIndex = endIndex;
      key = BufferRecords.copyKey(run.getRecords(), run.getRecordOffset(index));
    }

    boolean advance(int step) {
      index += step;
      if (index != endIndex) {
        key = BufferRecords.copyKey(run.getRecords(), run.getRecordOffset(index));
      }
      return index != endIndex;
    }
  }

  private final KeyValueIterator base;
  private final Runnable onClosed;

  /** 1 for a forward scan and -1 for a reverse scan. */
  private final int step;

  /** The cursors that have entries left, by their next key and then newest first. */
  private final List<RunCursor> cursors = new ArrayList<>();

  private boolean isBaseConsumed = true;
  private boolean hasBaseEntry;
  private long skippedDeleteCount;
  private byte[] key = EMPTY;

  /**
   * The buffer of the current entry, or null if that is the entry of {@code base}. The value is
   * copied only on request, because a merge of all shards would otherwise hold one value of each.
   */
  private @Nullable BufferVersion valueBuffer;

  private int valueOffset;

  /** {@code buffers} are in the order from newest to oldest. */
  BufferedIterator(
      List<BufferVersion> buffers,
      KeyValueIterator base,
      KeyRange range,
      boolean isReverse,
      Runnable onClosed) {
    this.base = base;
    this.onClosed = onClosed;
    step = isReverse ? -1 : 1;
    for (BufferVersion buffer : buffers) {
      for (SortedRun run : buffer.getRuns(range)) {
        int start = run.findLowerBound(range.start());
        int end = run.findLowerBound(range.end());
        if (start < end) {
          cursors.addFirst(
              isReverse
                  ? new RunCursor(buffer, run, end - 1, start - 1, cursors.size())
                  : new RunCursor(buffer, run, start, end, cursors.size()));
          reorderFirstCursor();
        }
      }
    }
  }

  @Override
  public boolean advance() {
    while (true) {
      if (isBaseConsumed) {
        hasBaseEntry = base.advance();
        isBaseConsumed = false;
      }
      RunCursor cursor = cursors.isEmpty() ? null : cursors.getFirst();
      int order = cursor == null ? 1 : hasBaseEntry ? compareKeys(cursor.key, base.getKey()) : -1;
      int offset =
          cursor == null || order > 0
              ? RecordBuffer.NO_RECORD
              : cursor.buffer.findRecord(cursor.key);
      if (order <= 0 && offset == RecordBuffer.NO_RECORD) {
        // The key entered that buffer after this snapshot.
        advanceFirstCursor();
        continue;
      }
      isBaseConsumed = hasBaseEntry && order >= 0;
      if (cursor == null || order > 0) {
        if (hasBaseEntry) {
          key = base.getKey();
          valueBuffer = null;
        }
        return hasBaseEntry;
      }
      key = cursor.key;

      skipBufferedKey();
      if (cursor.buffer.isPut(offset)) {
        valueBuffer = cursor.buffer;
        valueOffset = offset;
        return true;
      }
      skippedDeleteCount++;
    }
  }

  @Override
  public byte[] getKey() {
    return key;
  }

  @Override
  public byte[] getValue() {
    return valueBuffer == null
        ? base.getValue()
        : Objects.requireNonNull(valueBuffer.copyValue(valueOffset));
  }

  @Override
  public long getSkippedDeleteCount() {
    return skippedDeleteCount + base.getSkippedDeleteCount();
  }

  @Override
  public void close() {
    base.close();
    onClosed.run();
  }

  private void skipBufferedKey() {
    do {
      advanceFirstCursor();
    } while (!cursors.isEmpty() && Arrays.equals(cursors.getFirst().key, key));
  }

  private void advanceFirstCursor() {
    if (cursors.getFirst().advance(step)) {
      reorderFirstCursor();
    } else {
      cursors.removeFirst();
    }
  }

  private void reorderFirstCursor() {
    for (int i = 1; i < cursors.size() && isBefore(cursors.get(i), cursors.get(i - 1)); i++) {
      Collections.swap(cursors, i, i - 1);
    }
  }

  private boolean isBefore(RunCursor left, RunCursor right) {
    int order = compareKeys(left.key, right.key);
    return order != 0 ? order < 0 : left.age < right.age;
  }

  private int compareKeys(byte[] left, byte[] right) {
    return step * Arrays.compareUnsigned(left, right);
  }
}
