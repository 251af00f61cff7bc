package io.turnstile.cli.backup;

import io.turnstile.log.Hashes;
import io.turnstile.transaction.snapshot.Keys;

/** Counts the rows of one stage by the last change of each, in a hash table of key hashes. */
final class StagedRows {
  /** What the stage holds for a key. */
  enum Change {
    NONE,
    WRITE,
    DELETION
  }

  private static final int CHANGE_BIT_COUNT = 2;
  private static final long CHANGE_MASK = (1 << CHANGE_BIT_COUNT) - 1;
  private static final int MIN_SLOT_COUNT = 16;

  private final long maxSlotCount;
  private final long[] rowCountsByChange = new long[1 << CHANGE_BIT_COUNT];

  /** A used slot is negative. It has 61 bits of the hash, and the code of a {@link Change}. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int usedSlotCount;

  /** Once the hash table has {@code maxBytes} and is full, each change of a further key counts. */
  StagedRows(long maxBytes) {
    maxSlotCount = Math.min(maxBytes / Long.BYTES, 1 << 30);
  }

  long getRowCount(Change change) {
    return rowCountsByChange[encodeChange(change)];
  }

  /** Ignores the relation ID of {@code key}, so a stage's entry equals the row that it replaces. */
  void setChange(byte[] key, Change change) {
    long hash = Hashes.hashBytes(Keys.replaceRelationId(key, 0), 0);
    putSlot((hash | Long.MIN_VALUE) & ~CHANGE_MASK, encodeChange(change));
  }

  /** Applies the changes of {@code later}, and returns this object. */
  StagedRows addChanges(StagedRows later) {
    for (int code = 0; code < rowCountsByChange.length; code++) {
      rowCountsByChange[code] += later.rowCountsByChange[code];
    }
    for (long slot : later.slots) {
      int code = (int) (slot & CHANGE_MASK);
      if (code != encodeChange(Change.NONE)) {
        rowCountsByChange[code]--;
        putSlot(slot & ~CHANGE_MASK, code);
      }
    }
    return this;
  }

  private void putSlot(long hash, int code) {
    if (isFull() && 2L * slots.length <= maxSlotCount) {
      growTable();
    }
    int index = findSlot(hash);
    rowCountsByChange[code]++;
    if (slots[index] != 0) {
      rowCountsByChange[(int) (slots[index] & CHANGE_MASK)]--;
      slots[index] = hash | code;
    } else if (!isFull()) {
      usedSlotCount++;
      slots[index] = hash | code;
    }
  }

  private static int encodeChange(Change change) {
    return switch (change) {
      case NONE -> 0;
      case WRITE -> 1;
      case DELETION -> 2;
    };
  }

  private boolean isFull() {
    return usedSlotCount >= slots.length / 4 * 3;
  }

  /** Returns the index of the slot that has {@code hash}, or else of the free slot for it. */
  private int findSlot(long hash) {
    int index = (int) (hash >>> CHANGE_BIT_COUNT) & (slots.length - 1);
    while (slots[index] != 0 && (slots[index] & ~CHANGE_MASK) != hash) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  private void growTable() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        slots[findSlot(slot & ~CHANGE_MASK)] = slot;
      }
    }
  }
}
