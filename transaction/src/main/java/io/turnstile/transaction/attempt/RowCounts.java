package io.turnstile.transaction.attempt;

import io.turnstile.log.RowChanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A transaction's number of changes of each kind in each table, which its commit logs. A savepoint
 * is an index in a list of earlier values. Not thread-safe.
 */
final class RowCounts {
  private static final class TableCounts {
    long[] counts = new long[RowChanges.CountKind.COUNT];

    /** The {@link #savepointCount} at which the counts were last saved. */
    long savedAt = -1;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record SavedCounts(TableCounts table, long[] counts) {}

  private final Map<RowChanges.Table, TableCounts> countsByTable = new LinkedHashMap<>();
  private final List<SavedCounts> savedCounts = new ArrayList<>();
  private long savepointCount;
  private long changeCount;

  void addChange(RowChanges.Table table, RowChanges.CountKind kind) {
    TableCounts entry = countsByTable.computeIfAbsent(table, _ -> new TableCounts());
    if (entry.savedAt != savepointCount) {
      entry.savedAt = savepointCount;
      savedCounts.add(new SavedCounts(entry, entry.counts.clone()));
    }
    entry.counts[kind.ordinal()]++;
    changeCount += kind == RowChanges.CountKind.CLEAR ? 0 : 1;
  }

  void setChangeCount(long value) {
    changeCount = value;
  }

  /** No rollback lowers the result. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the argument of {@link #rollbackTo}. {@code isOnly} if no earlier one is live. */
  int createSavepoint(boolean isOnly) {
    if (isOnly) {
      savedCounts.clear();
    }
    savepointCount++;
    return savedCounts.size();
  }

  void rollbackTo(int savepoint) {
    while (savedCounts.size() > savepoint) {
      SavedCounts saved = savedCounts.removeLast();
      saved.table.counts = saved.counts;
    }
    savepointCount++;
  }

  boolean isEmpty() {
    return countsByTable.isEmpty();
  }

  void addTo(RowChanges.Builder block) {
    countsByTable.forEach((table, entry) -> block.addCounts(table, entry.counts));
  }
}
