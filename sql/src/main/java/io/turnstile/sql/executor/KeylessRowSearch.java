package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowIndex;
import io.turnstile.storage.KeyValueIterator;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that one transaction of a subscription changes, if no unique index does. The first
 * searches scan the table. Later ones use a temporary hash index, which spills to a file. The
 * caller must update or delete each row that it has found. Used by one thread.
 */
final class KeylessRowSearch implements AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent")
  record StoredRow(byte[] key, @Nullable Object[] values) {}

  /** Building the index costs a few scans. */
  private static final int MAX_SCAN_COUNT = 2;

  private static final int HEAP_BYTES_PER_WRITTEN_KEY = 256;

  /** An iterator of {@link RowIndex} holds a block. */
  private static final int HEAP_BYTES_PER_CURSOR = 1280;

  private final Frame frame;
  private final RowCodec codec;
  private final Function<@Nullable Object[], List<@Nullable Object>> identityReader;
  private final boolean areMatchesInterchangeable;
  private final MemoryReservation indexMemory;
  private final MemoryReservation changeMemory;
  private int scanCount;

  /** The primary keys by the hash of the identity, as of the last build. Some are stale. */
  private @Nullable RowIndex index;

  /** The primary keys of the rows that were written since. */
  private Map<Long, Queue<byte[]>> writtenKeysByHash = new HashMap<>();

  /** The unread entries of {@code index}, so that each of many equal rows is passed only once. */
  private Map<Long, Iterator<@Nullable Object[]>> cursorsByHash = new HashMap<>();

  /** False once a row can be missing from the candidates. */
  private boolean isComplete;

  /**
   * Creates a search.
   *
   * @param identityReader returns equal lists exactly for the rows that match
   * @param areMatchesInterchangeable false if several matching rows are an error
   */
  KeylessRowSearch(
      Frame frame,
      RowCodec codec,
      Function<@Nullable Object[], List<@Nullable Object>> identityReader,
      boolean areMatchesInterchangeable) {
    this.frame = frame;
    this.codec = codec;
    this.identityReader = identityReader;
    this.areMatchesInterchangeable = areMatchesInterchangeable;
    indexMemory = new MemoryReservation(frame);
    changeMemory = new MemoryReservation(frame);
  }

  @Nullable StoredRow findRow(@Nullable Object[] keyRow) {
    List<@Nullable Object> identity = identityReader.apply(keyRow);
    if (scanCount < MAX_SCAN_COUNT) {
      scanCount++;
      return scanTable(identity);
    }
    if (index != null) {
      StoredRow match = searchIndex(index, identity);
      if (isComplete || (match != null && areMatchesInterchangeable)) {
        return match;
      }
    }
    return searchIndex(buildIndex(), identity);
  }

  /** Follows each insertion and update, with the new {@code row}. */
  void addRow(@Nullable Object[] row) {
    if (index != null) {
      byte[] key = codec.getPrimaryIndex().encodeKey(row);
      reserveChangeMemory(HEAP_BYTES_PER_WRITTEN_KEY + key.length);
      writtenKeysByHash
          .computeIfAbsent(computeHash(identityReader.apply(row)), _ -> new ArrayDeque<>(1))
          .add(key);
    }
  }

  private @Nullable StoredRow scanTable(List<@Nullable Object> identity) {
    StoredRow match = null;
    try (KeyValueIterator rows = openScan()) {
      while (needsFurtherRows(match) && rows.advance()) {
        @Nullable Object[] row = codec.decodeRow(rows.getKey(), rows.getValue());
        if (identityReader.apply(row).equals(identity)) {
          match = acceptMatch(match, new StoredRow(rows.getKey(), row));
        }
      }
    }
    return match;
  }

  private KeyValueIterator openScan() {
    return frame.getTransaction().scan(codec.getPrimaryIndex().getRange(), false);
  }

  private RowIndex buildIndex() {
    close();
    var built = new RowIndex(indexMemory);
    try (KeyValueIterator rows = openScan()) {
      while (rows.advance()) {
        @Nullable Object[] row = codec.decodeRow(rows.getKey(), rows.getValue());
        built.startKey().writeLong(computeHash(identityReader.apply(row)));
        built.addRow(new Object[] {rows.getKey()});
      }
    }
    built.finish();
    index = built;
    isComplete = true;
    return built;
  }

  private @Nullable StoredRow searchIndex(RowIndex searchedIndex, List<@Nullable Object> identity) {
    long hash = computeHash(identity);
    StoredRow match = null;
    Queue<byte[]> writtenKeys = writtenKeysByHash.get(hash);
    while (writtenKeys != null && needsFurtherRows(match) && !writtenKeys.isEmpty()) {
      match = checkCandidate(writtenKeys.remove(), identity, match);
    }
    if (!needsFurtherRows(match)) {
      return match;
    }
    Iterator<@Nullable Object[]> cursor = cursorsByHash.get(hash);
    boolean isRetained = cursor != null;
    if (cursor == null) {
      searchedIndex.startKey().writeLong(hash);
      cursor = searchedIndex.findRows();
    }
    while (needsFurtherRows(match) && cursor.hasNext()) {
      match = checkCandidate((byte[]) Objects.requireNonNull(cursor.next()[0]), identity, match);
    }
    if (!isRetained && cursor.hasNext()) {
      reserveChangeMemory(HEAP_BYTES_PER_CURSOR);
      cursorsByHash.put(hash, cursor);
    }
    return match;
  }

  /** Returns the match after the row of {@code key}, which can have been changed or deleted. */
  private @Nullable StoredRow checkCandidate(
      byte[] key, List<@Nullable Object> identity, @Nullable StoredRow match) {
    byte[] value = frame.getWrites().get(key);
    if (value == null) {
      return match;
    }
    @Nullable Object[] row = codec.decodeRow(key, value);
    List<@Nullable Object> actualIdentity = identityReader.apply(row);
    if (actualIdentity.equals(identity)) {
      return acceptMatch(match, new StoredRow(key, row));
    }
    // After a collision, the consumed candidate is still needed for its own identity.
    isComplete &= computeHash(actualIdentity) != computeHash(identity);
    return match;
  }

  private boolean needsFurtherRows(@Nullable StoredRow match) {
    return match == null || !areMatchesInterchangeable;
  }

  private static StoredRow acceptMatch(@Nullable StoredRow earlier, StoredRow match) {
    if (earlier != null && !Arrays.equals(earlier.key, match.key)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "several rows match the published columns of the replica identity")
          .withHint(
              "Give the published table a key without generated columns, or REPLICA IDENTITY FULL, and subscribe again.");
    }
    return match;
  }

  /** At the memory limit the changes are discarded, and a search that needs them builds anew. */
  private void reserveChangeMemory(long byteCount) {
    if (changeMemory.isFull()) {
      discardChanges();
    }
    changeMemory.reserveBytes(byteCount);
  }

  private void discardChanges() {
    writtenKeysByHash = new HashMap<>();
    cursorsByHash = new HashMap<>();
    changeMemory.close();
    isComplete = false;
  }

  private static long computeHash(List<@Nullable Object> identity) {
    long hash = 0;
    for (Object value : identity) {
      hash =
          Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, Integer.SIZE)
              + (value instanceof Long number ? number : Objects.hashCode(value));
    }
    return hash;
  }

  @Override
  public void close() {
    discardChanges();
    indexMemory.close();
    index = null;
  }
}
