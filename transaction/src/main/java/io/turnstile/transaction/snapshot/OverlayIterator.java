package io.turnstile.transaction.snapshot;

import io.turnstile.storage.KeyValueIterator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Applies a layer of changes to the entries of the layers below. */
public final class OverlayIterator extends EagerIterator {
  private final KeyValueIterator lower;
  private final ChangeIterator changes;
  private final boolean isReverse;
  private boolean shouldAdvanceLower = true;
  private boolean shouldAdvanceChanges = true;
  private byte @Nullable [] lowerKey;
  private byte @Nullable [] changedKey;

  public OverlayIterator(KeyValueIterator lower, ChangeIterator changes, boolean isReverse) {
    this.lower = lower;
    this.changes = changes;
    this.isReverse = isReverse;
  }

  @Override
  public boolean advance() {
    do {
      if (shouldAdvanceLower) {
        lowerKey = lower.advance() ? lower.getKey() : null;
      }
      if (shouldAdvanceChanges) {
        changedKey = changes.advance() ? changes.getKey() : null;
      }
      shouldAdvanceLower = lowerKey != null && !isBefore(changedKey, lowerKey);
      shouldAdvanceChanges = changedKey != null && !isBefore(lowerKey, changedKey);
      key = shouldAdvanceChanges ? changedKey : lowerKey;
      if (key == null) {
        return false;
      }
      if (shouldAdvanceChanges) {
        value = changes.getValue();
      } else {
        value = changes.isRangeDeleted(key) ? null : lower.getValue();
      }
    } while (value == null);
    return true;
  }

  @Override
  public void close() {
    lower.close();
    changes.close();
  }

  private boolean isBefore(byte @Nullable [] first, byte[] second) {
    if (first == null) {
      return false;
    }
    int order = Arrays.compareUnsigned(first, second);
    return isReverse ? order > 0 : order < 0;
  }
}
