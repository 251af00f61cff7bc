package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.snapshot.ChangeIterator;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.OverlayIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted writes in memory. Each write has a version, its index in the order of writing, so
 * that savepoints and open iterators can refer to an earlier state. Not thread-safe.
 */
public final class VersionedWrites {
  /** The result of {@link #split}; {@code removed} applies after {@code kept}. */
  record Split(VersionedWrites kept, VersionedWrites removed) {}

  /** What has a version. */
  private sealed interface Entry {}

  /**
   * A row change, which no read sees.
   *
   * @param isFirstOfTable whether it has added its table to {@link #changedTables}
   */
  private record LoggedChange(RowChanges.Change change, boolean isFirstOfTable) implements Entry {
    long getSizeBytes() {
      return ROW_CHANGE_OVERHEAD_BYTES
          + change.bytes().length
          + (isFirstOfTable ? change.table().getBytes().length : 0);
    }
  }

  /**
   * One write.
   *
   * @param previous the write to the same key that this one replaced
   */
  private record Write(Mutation mutation, int version, @Nullable Write previous) implements Entry {}

  /** Keeps the changes of an unstaged commit below {@link RowChanges#MAX_CHANGE_COUNT}. */
  private static final long ROW_CHANGE_OVERHEAD_BYTES = 40;

  private final NavigableMap<byte[], Write> newestWrites = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Write> rangeDeletions = new ArrayList<>(0);
  private final List<Entry> history = new ArrayList<>();

  /** One instance of each table of the row changes, which can come from many plans. */
  private final Map<RowChanges.Table, RowChanges.Table> changedTables = new HashMap<>();

  private long sizeBytes;

  /** Returns the version of the next write. */
  int getVersion() {
    return history.size();
  }

  void addRangeDeletionStartsTo(List<byte[]> keys) {
    rangeDeletions.forEach(deletion -> keys.add(deletion.mutation().key()));
  }

  int getRangeDeletionCount() {
    return rangeDeletions.size();
  }

  /** Returns the bytes of all keys, values and row changes. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  public void add(Mutation mutation) {
    int version = history.size();
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE) {
      rangeDeletions.add(new Write(mutation, version, null));
      history.add(rangeDeletions.getLast());
    } else {
      history.add(
          newestWrites.compute(
              mutation.key(), (_, previous) -> new Write(mutation, version, previous)));
    }
    sizeBytes += mutation.key().length + mutation.value().length;
  }

  void addRowChange(RowChanges.Change change) {
    RowChanges.Table known = changedTables.putIfAbsent(change.table(), change.table());
    var entry =
        known == null
            ? new LoggedChange(change, true)
            : new LoggedChange(new RowChanges.Change(known, change.bytes()), false);
    history.add(entry);
    sizeBytes += entry.getSizeBytes();
  }

  public boolean hasRowChanges() {
    return !changedTables.isEmpty();
  }

  /** Returns the row changes in the order of their addition. */
  public List<RowChanges.Change> listRowChanges() {
    List<RowChanges.Change> changes = new ArrayList<>();
    for (Entry entry : history) {
      if (entry instanceof LoggedChange logged) {
        changes.add(logged.change());
      }
    }
    return changes;
  }

  public void rollbackTo(int version) {
    while (history.size() > version) {
      switch (history.removeLast()) {
        case Write write -> undoWrite(write);
        case LoggedChange logged -> {
          sizeBytes -= logged.getSizeBytes();
          if (logged.isFirstOfTable()) {
            changedTables.remove(logged.change().table());
          }
        }
      }
    }
  }

  private void undoWrite(Write write) {
    Mutation mutation = write.mutation();
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE) {
      rangeDeletions.removeLast();
    } else if (write.previous() == null) {
      newestWrites.remove(mutation.key());
    } else {
      newestWrites.put(mutation.key(), write.previous());
    }
    sizeBytes -= mutation.key().length + mutation.value().length;
  }

  /**
   * Separates the point writes and row changes from {@code version} on, leaving this buffer
   * unchanged.
   */
  Split split(int version) {
    var kept = new VersionedWrites();
    if (version == 0 && rangeDeletions.isEmpty()) {
      return new Split(kept, this);
    }
    var removed = new VersionedWrites();
    for (int i = 0; i < history.size(); i++) {
      switch (history.get(i)) {
        case LoggedChange logged -> (i < version ? kept : removed).addRowChange(logged.change());
        case Write write -> {
          if (write.version() < version || write.mutation().kind() == Mutation.Kind.DELETE_RANGE) {
            kept.add(write.mutation());
          } else if (!isRangeDeleted(write.mutation().key(), write.version(), history.size())) {
            removed.add(write.mutation());
          }
        }
      }
    }
    return new Split(kept, removed);
  }

  boolean hasWriteIn(KeyRange range) {
    byte[] key = newestWrites.ceilingKey(range.start());
    return key != null && range.contains(key);
  }

  Set<byte[]> getWrittenKeys(KeyRange range) {
    return newestWrites.subMap(range.start(), range.end()).keySet();
  }

  List<byte[]> getFirstWrittenKeys(int count) {
    return history.stream()
        .filter(Write.class::isInstance)
        .limit(count)
        .map(write -> ((Write) write).mutation().key())
        .toList();
  }

  /** Returns the last mutation that affects {@code key}; a range deletion appears as a deletion. */
  public @Nullable Mutation findMutation(byte[] key) {
    return findMutation(key, history.size());
  }

  @Nullable Mutation findMutation(byte[] key, int beforeVersion) {
    return findMutation(key, newestWrites.get(key), beforeVersion);
  }

  /** Returns whether a write from {@code fromVersion} on affects {@code key}. */
  boolean hasWriteFrom(byte[] key, int fromVersion) {
    Write write = newestWrites.get(key);
    return (write != null && write.version() >= fromVersion)
        || isRangeDeleted(key, fromVersion - 1, history.size());
  }

  /** Returns {@code lower} with the writes so far applied to it. Later writes stay invisible. */
  public KeyValueIterator overlay(KeyValueIterator lower, KeyRange range, boolean isReverse) {
    return overlay(lower, range, isReverse, history.size());
  }

  KeyValueIterator overlay(
      KeyValueIterator lower, KeyRange range, boolean isReverse, int beforeVersion) {
    var changes = new Changes(range, isReverse, beforeVersion);
    return changes.findNextEntry() == null && rangeDeletions.isEmpty()
        ? lower
        : new OverlayIterator(lower, changes, isReverse);
  }

  /** Returns the net effect: range deletions, then the surviving writes in key order. */
  public List<Mutation> getMutations() {
    List<Mutation> mutations = new ArrayList<>(rangeDeletions.size() + newestWrites.size());
    rangeDeletions.forEach(deletion -> mutations.add(deletion.mutation()));
    for (Write write : newestWrites.values()) {
      if (!isRangeDeleted(write.mutation().key(), write.version(), history.size())) {
        mutations.add(write.mutation());
      }
    }
    return mutations;
  }

  private @Nullable Mutation findMutation(byte[] key, @Nullable Write newest, int beforeVersion) {
    Write write = newest;
    while (write != null && write.version() >= beforeVersion) {
      write = write.previous();
    }
    if (isRangeDeleted(key, write == null ? -1 : write.version(), beforeVersion)) {
      return new Mutation(Mutation.Kind.DELETE, key, Keys.EMPTY_VALUE);
    }
    return write == null ? null : write.mutation();
  }

  private boolean isRangeDeleted(byte[] key, int afterVersion, int beforeVersion) {
    for (int i = 0; i < rangeDeletions.size(); i++) {
      Write deletion = rangeDeletions.get(i);
      if (deletion.version() > afterVersion
          && deletion.version() < beforeVersion
          && new KeyRange(deletion.mutation().key(), deletion.mutation().value()).contains(key)) {
        return true;
      }
    }
    return false;
  }

  /** Looks each key up anew, because the map changes while the iterator is open. */
  private final class Changes implements ChangeIterator {
    private final KeyRange range;
    private final boolean isReverse;
    private final int version;
    private byte @Nullable [] key;
    private byte @Nullable [] value;

    Changes(KeyRange range, boolean isReverse, int version) {
      this.version = version;
      this.range = range;
      this.isReverse = isReverse;
    }

    @Override
    public boolean advance() {
      for (var entry = findNextEntry(); entry != null; entry = findNextEntry()) {
        key = entry.getKey();
        Mutation mutation = findMutation(key, entry.getValue(), version);
        if (mutation != null) {
          value = Keys.getResultingValue(mutation);
          return true;
        }
      }
      return false;
    }

    @Override
    public byte[] getKey() {
      return Objects.requireNonNull(key);
    }

    @Override
    public byte @Nullable [] getValue() {
      return value;
    }

    @Override
    public boolean isRangeDeleted(byte[] lowerKey) {
      return VersionedWrites.this.isRangeDeleted(lowerKey, -1, version);
    }

    private Map.@Nullable Entry<byte[], Write> findNextEntry() {
      Map.Entry<byte[], Write> entry;
      if (isReverse) {
        entry = newestWrites.lowerEntry(key == null ? range.end() : key);
      } else {
        entry =
            key == null ? newestWrites.ceilingEntry(range.start()) : newestWrites.higherEntry(key);
      }
      return entry != null && range.contains(entry.getKey()) ? entry : null;
    }
  }
}
