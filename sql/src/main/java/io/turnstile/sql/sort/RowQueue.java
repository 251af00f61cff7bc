package io.turnstile.sql.sort;

import org.jspecify.annotations.Nullable;

/** A queue of rows that spills to a temporary file. Not thread-safe. */
public final class RowQueue implements AutoCloseable {
  private final Workspace workspace;
  private @Nullable RowList rows;
  private int nextIndex;

  public RowQueue(Workspace.Owner owner) {
    workspace = new Workspace(owner);
  }

  public int getRowCount() {
    return rows == null ? 0 : rows.size() - nextIndex;
  }

  public void addRow(@Nullable Object[] row) {
    if (getRowCount() == 0) {
      close();
    }
    if (rows == null) {
      rows = new RowList(workspace);
    }
    rows.add(row);
  }

  /** Returns null if the queue is empty. The last row stays charged until the next call. */
  public @Nullable Object @Nullable [] pollRow() {
    if (rows == null || nextIndex == rows.size()) {
      close();
      return null;
    }
    return rows.get(nextIndex++);
  }

  /** Discards all rows. The queue can be used again. */
  @Override
  public void close() {
    rows = null;
    nextIndex = 0;
    workspace.close();
  }
}
