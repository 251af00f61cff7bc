package io.turnstile.sql.sort;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A stable sort of rows by the bytes of {@link SortKeys}, which spills to a temporary file. */
public final class RowSorter {
  /**
   * A larger buffer leaves the processor's cache, and its sort cannot be canceled. From 2 MiB on,
   * an array takes a whole region of G1, and its allocation can start a collection.
   */
  private static final long MAX_BUFFER_BYTES = 2000 << 10;

  private final Workspace workspace;
  private final RowSerializer serializer;
  private final EntrySorter sorter;
  private final EntrySorter.Writer writer;
  private final BinaryWriter key = new BinaryWriter(64);
  private final BinaryWriter value = new BinaryWriter(64);

  /** The size that is charged for the two encoders, and for a decoded row. */
  private long largestEntryBytes;

  private long fileBytes;

  /** The sorter and its result are valid until {@code workspace} is closed. */
  public RowSorter(Workspace workspace) {
    this(workspace, new RowSerializer(workspace));
  }

  RowSorter(Workspace workspace, RowSerializer serializer) {
    this.workspace = workspace;
    this.serializer = serializer;
    SpillLimits limits = workspace.getLimits();
    sorter =
        new EntrySorter(
            workspace.getOwner(),
            Math.min(limits.operatorBytes(), MAX_BUFFER_BYTES),
            limits.operatorBytes());
    writer = sorter.openWriter();
    workspace.addCloser(sorter::close);
  }

  /** Returns the empty key of the next row. */
  public BinaryWriter startKey() {
    key.clear();
    return key;
  }

  /** Adds the first {@code length} values of {@code row}, with the key from {@link #startKey}. */
  public void addRow(@Nullable Object[] row, int length) {
    value.clear();
    serializer.writeRow(value, row, length);
    long entryBytes = 3L * (key.getSizeBytes() + value.getSizeBytes());
    if (entryBytes > largestEntryBytes) {
      workspace.reserveBytes(entryBytes - largestEntryBytes);
      largestEntryBytes = entryBytes;
    }
    writer.addEntry(new Entry(key.toByteArray(), value.toByteArray()));
    long growthBytes = sorter.getFileBytes() - fileBytes;
    if (growthBytes > 0) {
      fileBytes += growthBytes;
      workspace.countFileBytes(growthBytes);
    }
  }

  public void addRow(@Nullable Object[] row) {
    addRow(row, row.length);
  }

  Iterator<Entry> sortEntries() {
    writer.close();

    return sorter.sortEntries(Runnable::run, workspace.getOwner()::countRow);
  }

  /** Ends the input. */
  public SortedRows sortRows() {
    return new SortedRows(sortEntries());
  }

  /** The rows in key order. */
  public final class SortedRows implements Iterator<@Nullable Object[]> {
    private final Iterator<Entry> entries;
    private @Nullable Entry nextEntry;

    private SortedRows(Iterator<Entry> entries) {
      this.entries = entries;
      skipRow();
    }

    @Override
    public boolean hasNext() {
      return nextEntry != null;
    }

    /** Returns the key of the row that {@link #next} will return. */
    public byte[] peekKey() {
      return Objects.requireNonNull(nextEntry).key();
    }

    public boolean hasNextWithPrefix(byte[] prefix) {
      return nextEntry != null
          && nextEntry.key().length >= prefix.length
          && Arrays.equals(nextEntry.key(), 0, prefix.length, prefix, 0, prefix.length);
    }

    @Override
    public @Nullable Object[] next() {
      byte[] row = Objects.requireNonNull(nextEntry).value();
      skipRow();
      return serializer.readRow(new BinaryReader(row));
    }

    /** Returns the next row, and skips the others with its key. */
    public @Nullable Object[] nextDistinct() {
      byte[] rowKey = peekKey();
      @Nullable Object[] row = next();
      while (hasNext() && Arrays.equals(peekKey(), rowKey)) {
        skipRow();
      }
      return row;
    }

    private void skipRow() {
      workspace.getOwner().countRow();
      nextEntry = entries.hasNext() ? entries.next() : null;
    }
  }
}
