package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.snapshot.EagerIterator;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans a transaction's snapshot and records what it passes. If the transaction moves to a newer
 * snapshot, the scan continues there, because validation covers only the current snapshot.
 */
final class SnapshotIterator extends EagerIterator {
  private final Supplier<Snapshot> snapshotSupplier;
  private final KeyRange range;
  private final boolean isReverse;
  private final boolean isShared;
  private final ReadSet.@Nullable RangeRead rangeRead;
  private long entryCount;
  private @Nullable Snapshot snapshot;
  private @Nullable KeyValueIterator entries;

  SnapshotIterator(
      Supplier<Snapshot> snapshotSupplier,
      KeyRange range,
      boolean isReverse,
      boolean isShared,
      ReadSet.@Nullable RangeRead rangeRead) {
    this.snapshotSupplier = snapshotSupplier;
    this.range = range;
    this.isReverse = isReverse;
    this.isShared = isShared;
    this.rangeRead = rangeRead;
  }

  @Override
  public boolean advance() {
    Snapshot current = snapshotSupplier.get();
    if (entries == null || !current.equals(snapshot)) {
      close();
      snapshot = current;
      entries =
          isShared
              ? current.scanShared(getRemainingRange(), isReverse)
              : current.scan(getRemainingRange(), isReverse);
    }
    if (!entries.advance()) {
      if (rangeRead != null) {
        rangeRead.markComplete();
      }
      return false;
    }
    entryCount++;
    key = entries.getKey();
    value = entries.getValue();
    if (rangeRead != null) {
      rangeRead.addEntry(key, value);
    }
    return true;
  }

  @Override
  public void close() {
    if (entries != null) {
      entries.close();
      entries = null;
    }
  }

  long getEntryCount() {
    return entryCount;
  }

  private KeyRange getRemainingRange() {
    return key == null ? range : range.getRemainder(key, isReverse);
  }
}
