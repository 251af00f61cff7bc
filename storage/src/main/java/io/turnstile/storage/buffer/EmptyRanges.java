package io.turnstile.storage.buffer;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.EncodedMutations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Key ranges of one shard in which a scan has found many deleted rows and no live one. Later scans
 * jump over them, so reading the head of a queue does not pass all that was ever removed from it.
 * See journal/deleted-rows.md.
 *
 * <p>Each put narrows the ranges before a snapshot can see it. The engine's monitor serializes
 * changes; {@link #subtractFrom} needs no lock.
 */
final class EmptyRanges {
  private static final int MAX_RANGE_COUNT = 32;

  /**
   * A range within one relation slot that is empty from {@code firstWriteNumber} on.
   *
   * @param isReverse the direction of the scan that found it; a put keeps the part that comes first
   */
  record EmptyRange(KeyRange keys, int relationSlot, long firstWriteNumber, boolean isReverse) {
    /** Returns the part without a put's key, which can have no keys. */
    EmptyRange excludeKey(byte[] bytes, int keyStart, int keyEnd) {
      if (relationSlot != RelationSlots.getSlot(bytes, keyStart, keyEnd)
          || Arrays.compareUnsigned(bytes, keyStart, keyEnd, keys.start(), 0, keys.start().length)
              < 0
          || Arrays.compareUnsigned(bytes, keyStart, keyEnd, keys.end(), 0, keys.end().length)
              >= 0) {
        return this;
      }
      byte[] key = Arrays.copyOfRange(bytes, keyStart, keyEnd);
      KeyRange remaining =
          isReverse
              ? new KeyRange(KeyLayout.getSuccessor(key), keys.end())
              : new KeyRange(keys.start(), key);
      return new EmptyRange(remaining, relationSlot, firstWriteNumber, isReverse);
    }

    boolean isWithin(KeyRange other) {
      return !isBefore(keys.start(), other.start()) && !isBefore(other.end(), keys.end());
    }
  }

  /** Oldest first. The array is replaced, never modified. */
  private volatile EmptyRange[] ranges = {};

  /**
   * Returns, in key order, the parts of {@code range} that can have keys at {@code writeNumber}.
   */
  List<KeyRange> subtractFrom(KeyRange range, long writeNumber) {
    EmptyRange[] known = ranges;
    if (known.length == 0) {
      return List.of(range);
    }
    List<KeyRange> overlapping = new ArrayList<>();
    for (EmptyRange empty : known) {
      if (empty.firstWriteNumber() <= writeNumber
          && isBefore(empty.keys().start(), empty.keys().end())
          && isBefore(empty.keys().start(), range.end())) {
        overlapping.add(empty.keys());
      }
    }
    overlapping.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
    List<KeyRange> parts = new ArrayList<>();
    byte[] start = range.start();
    for (KeyRange empty : overlapping) {
      if (isBefore(start, empty.start())) {
        parts.add(new KeyRange(start, empty.start()));
      }
      start = isBefore(start, empty.end()) ? empty.end() : start;
    }
    if (isBefore(start, range.end())) {
      parts.add(new KeyRange(start, range.end()));
    }
    return parts;
  }

  /**
   * Adds a range that is valid through the newest write. Of the ranges that it replaces, {@code
   * keptCount} stay, for the snapshots that are a little older.
   */
  void addRange(EmptyRange added, int keptCount) {
    List<EmptyRange> next = new ArrayList<>();
    int predecessorCount = 0;
    for (EmptyRange range : Arrays.asList(ranges).reversed()) {
      boolean isReplaced = range.isWithin(added.keys());
      if (next.size() < MAX_RANGE_COUNT - 1
          && isBefore(range.keys().start(), range.keys().end())
          && !(isReplaced && predecessorCount == keptCount)) {
        next.addFirst(range);
        predecessorCount += isReplaced ? 1 : 0;
      }
    }
    next.add(added);
    ranges = next.toArray(EmptyRange[]::new);
  }

  void excludePuts(EncodedMutations mutations) {
    if (ranges.length == 0) {
      return;
    }
    EmptyRange[] next = ranges.clone();
    for (int i = 0; i < mutations.size(); i++) {
      if (mutations.getKind(i) == Mutation.Kind.PUT) {
        int keyStart = mutations.getKeyStart(i);
        int keyEnd = keyStart + mutations.getKeyLength(i);
        int relationSlot = RelationSlots.getSlot(mutations.getArray(i), keyStart, keyEnd);
        for (int index = 0; index < next.length; index++) {
          if (next[index].relationSlot() == relationSlot) {
            next[index] = next[index].excludeKey(mutations.getArray(i), keyStart, keyEnd);
          }
        }
      }
    }
    ranges = next;
  }
}
