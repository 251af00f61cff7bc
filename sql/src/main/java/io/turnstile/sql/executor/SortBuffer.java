package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.sort.RowSorter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of rows that hold the values of their keys: as objects while they are few, and
 * otherwise in a {@link RowSorter}.
 */
final class SortBuffer {
  private final MemoryReservation memory;
  private final List<Sort.Key> keys;
  private final int keyOffset;
  private final int resultLength;
  private final Comparator<@Nullable Object[]> comparator;
  private List<@Nullable Object[]> rows = new ArrayList<>();
  private long rowBytes;
  private @Nullable RowSorter sorter;

  /**
   * @param keyOffset the index of the first key's value in a row
   * @param resultLength how many leading values of a row are read after the sort
   */
  SortBuffer(
      Frame frame, MemoryReservation memory, List<Sort.Key> keys, int keyOffset, int resultLength) {
    this.memory = memory;
    this.keys = keys;
    this.keyOffset = keyOffset;
    this.resultLength = resultLength;
    comparator = Sort.createComparator(frame, keys, keyOffset);
  }

  Comparator<@Nullable Object[]> getComparator() {
    return comparator;
  }

  /** Returns the number of rows, or 0 once they are encoded. */
  int getObjectRowCount() {
    return rows.size();
  }

  void addRow(@Nullable Object[] row) {
    if (sorter == null && memory.getLimits().exceedsObjectLimit(rowBytes)) {
      sorter = new RowSorter(memory);
      addAgain(rows);
    }
    if (sorter == null) {
      long sizeBytes = MemoryPool.estimateSizeBytes(row) + Integer.BYTES;
      memory.reserveBytes(sizeBytes);
      rowBytes += sizeBytes;
      rows.add(row);
    } else {
      Sort.writeKey(sorter.startKey(), keys, row, keyOffset);
      sorter.addRow(row, resultLength);
    }
  }

  /**
   * Discards all but the first {@code rowCount} of the object rows, and returns the last of those.
   */
  @Nullable Object[] retainFirstRows(int rowCount) {
    rows.sort(comparator);
    List<@Nullable Object[]> firstRows = rows.subList(0, rowCount);
    addAgain(firstRows);
    return firstRows.getLast();
  }

  private void addAgain(List<@Nullable Object[]> retainedRows) {
    rows = new ArrayList<>();
    memory.releaseBytes(rowBytes);
    rowBytes = 0;
    retainedRows.forEach(this::addRow);
  }

  Iterator<@Nullable Object[]> sortRows() {
    rows.sort(comparator);
    return sorter == null ? rows.iterator() : sorter.sortRows();
  }
}
