package io.turnstile.storage.buffer;

import io.turnstile.log.Hashes;
import io.turnstile.storage.EncodedMutations;
import io.turnstile.storage.ShardException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.zip.CRC32C;

/**
 * One write buffer of a shard: an append-only array of puts and deletes, and a hash table of the
 * newest record of each key. Both come from a pool, so appending allocates nothing. The contents
 * after any write are the records before an offset, which makes a snapshot free. See
 * journal/write-buffer.md.
 *
 * <p>Each of the {@link BufferRecords} is preceded by a checksum and a link, of 4 bytes each. The
 * checksum covers the link and the record, so that a row that changes in memory is neither read nor
 * stored; see journal/row-protection.md. A key's first record links, with a negated offset, to the
 * previous such record of its relation, from which a scan builds its {@link ScanIndex}. Each later
 * record links to the key's record before that write, or is 0.
 *
 * <p>One thread at a time appends. Any thread may read the records before an end offset that it has
 * received from that thread.
 */
final class RecordBuffer {
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  private static final int LINK_BYTES = Integer.BYTES;

  /** Is no record's offset, because a prefix precedes the first record. */
  static final int NO_RECORD = 0;

  private static final int OFFSET_MASK = SortedRun.MAX_RECORDS_BYTES - 1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);

  private static final int MIN_WIDE_RECORD_BYTES = 160;

  /** The cache misses of this many insertions overlap. */
  private static final int PREFETCH_COUNT = 32;

  private final byte[] records;

  /** Open addressing. A slot is 0, or 8 bits of the key's hash above the record's offset. */
  private final int[] slots;

  private final long hashSeed;

  /** By relation slot, the newest record that is the first of its key. */
  private final AtomicIntegerArray lastNewKeys = new AtomicIntegerArray(RelationSlots.COUNT);

  private final ScanIndex scanIndex = new ScanIndex(this);

  // Owned by the appending thread.
  private final int[] pendingHashes = new int[PREFETCH_COUNT];
  private int endOffset;
  private int keyCount;
  private int wideRecordBytes;

  /** Only keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedBits;

  /** {@code slots} has only zeros, and its length is a power of two. */
  RecordBuffer(byte[] records, int[] slots, long hashSeed) {
    this.records = records;
    this.slots = slots;
    this.hashSeed = hashSeed;
  }

  /** Returns how many keys a table of {@code slotCount} slots takes. */
  static int getMaxKeyCount(int slotCount) {
    return slotCount / 4 * 3;
  }

  byte[] getRecords() {
    return records;
  }

  int[] getSlots() {
    return slots;
  }

  ScanIndex getScanIndex() {
    return scanIndex;
  }

  /** Returns the used share of the records array or of the hash table, whichever is greater. */
  int getUsedPercent() {
    return (int)
        Math.max(100L * endOffset / records.length, 100L * keyCount / getMaxKeyCount(slots.length));
  }

  int getWideRecordBytes() {
    return wideRecordBytes;
  }

  boolean canAppend(EncodedMutations mutations) {
    return fits(mutations, records.length - endOffset, getMaxKeyCount(slots.length) - keyCount);
  }

  static boolean fits(EncodedMutations mutations, int freeBytes, int freeKeyCount) {
    return mutations.size() <= freeKeyCount
        && mutations.getPayloadBytes()
                + (long) mutations.size() * (PREFIX_BYTES + BufferRecords.MAX_HEADER_BYTES)
            <= freeBytes - SortedRecords.RESERVED_BYTES;
  }

  /** Appends puts and deletes for which {@link #canAppend} holds, and returns the end offset. */
  int append(EncodedMutations mutations) {
    int writeStartOffset = endOffset;
    for (int first = 0; first < mutations.size(); first += PREFETCH_COUNT) {
      int count = Math.min(PREFETCH_COUNT, mutations.size() - first);
      int offset = endOffset + PREFIX_BYTES;
      for (int i = 0; i < count; i++) {
        pendingHashes[i] =
            hashKey(
                mutations.getArray(first + i),
                mutations.getKeyStart(first + i),
                mutations.getKeyLength(first + i));
        endOffset =
            BufferRecords.writeRecord(records, endOffset + PREFIX_BYTES, mutations, first + i);
      }
      prefetchSlots(count);
      for (int i = 0; i < count; i++) {
        indexRecord(offset, pendingHashes[i], writeStartOffset);
        int sizeBytes = findNextRecord(offset) - offset;
        wideRecordBytes += sizeBytes >= MIN_WIDE_RECORD_BYTES ? sizeBytes : 0;
        offset += sizeBytes;
      }
    }
    return endOffset;
  }

  /** Returns the newest record of {@code key} before {@code limitOffset}, or {@link #NO_RECORD}. */
  int findRecord(byte[] key, int limitOffset) {
    if (lastNewKeys.get(RelationSlots.getSlot(key, 0, key.length)) == NO_RECORD) {
      return NO_RECORD;
    }
    int hash = hashKey(key, 0, key.length);
    int offset = (int) SLOT.getAcquire(slots, findSlot(hash, key, 0, key.length)) & OFFSET_MASK;
    // The writer can have given an empty slot to another key, whose records are all too new.
    while (offset >= limitOffset && offset != NO_RECORD) {
      offset = getOlderVersion(offset);
    }
    return offset;
  }

  /** Throws a {@code DEVICE_ERROR} if the record at {@code offset} has changed in memory. */
  void checkRecord(int offset) {
    boolean isIntact;
    try {
      isIntact = (int) INT.get(records, offset - PREFIX_BYTES) == computeChecksum(offset);
    } catch (IndexOutOfBoundsException _) {
      isIntact = false;
    }
    if (!isIntact) {
      throw new ShardException(
          ShardException.Kind.DEVICE_ERROR,
          "the row at offset="
              + offset
              + " of a write buffer fails its checksum; test this machine's memory");
    }
  }

  /** Returns the record that follows the one at {@code offset}, even if it is not written yet. */
  int findNextRecord(int offset) {
    return BufferRecords.findRecordEnd(records, offset) + PREFIX_BYTES;
  }

  /** Returns the record of the same key from an earlier write, or {@link #NO_RECORD}. */
  int getOlderVersion(int offset) {
    return Math.max(NO_RECORD, getLink(offset));
  }

  /** Returns the first record of the newest key in a relation slot, or {@link #NO_RECORD}. */
  int getLastNewKey(int relationSlot) {
    return lastNewKeys.get(relationSlot);
  }

  /** Continues from {@link #getLastNewKey}, to lower offsets. */
  int getPreviousNewKey(int offset) {
    return -getLink(offset);
  }

  /**
   * Returns up to {@code maxCount} keys. Each key is equally likely, however often it is written.
   */
  List<byte[]> sampleKeys(int maxCount, int seed) {
    List<byte[]> keys = new ArrayList<>();
    int firstIndex = new SplittableRandom(seed).nextInt(slots.length);
    for (int i = 0; i < slots.length && keys.size() < maxCount; i++) {
      int slot = (int) SLOT.getAcquire(slots, (firstIndex + i) & (slots.length - 1));
      if (slot != 0) {
        keys.add(BufferRecords.copyKey(records, slot & OFFSET_MASK));
      }
    }
    return keys;
  }

  private void prefetchSlots(int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      // A second load reaches the record that an equal key will be compared with.
      bits += records[slots[pendingHashes[i] & (slots.length - 1)] & OFFSET_MASK];
    }
    prefetchedBits = bits;
  }

  private void indexRecord(int offset, int hash, int writeStartOffset) {
    int keyStart = BufferRecords.findKeyStart(records, offset);
    int keyEnd = BufferRecords.findKeyEnd(records, offset);
    int slotIndex = findSlot(hash, records, keyStart, keyEnd);
    int olderOffset = slots[slotIndex] & OFFSET_MASK;
    if (olderOffset == NO_RECORD) {
      int relationSlot = RelationSlots.getSlot(records, keyStart, keyEnd);
      writePrefix(offset, -lastNewKeys.getPlain(relationSlot));
      lastNewKeys.setRelease(relationSlot, offset);
      keyCount++;
    } else {
      // No snapshot sees a version within a write, so a hot key's chain skips those.
      writePrefix(
          offset, olderOffset < writeStartOffset ? olderOffset : getOlderVersion(olderOffset));
    }
    SLOT.setRelease(slots, slotIndex, (hash & ~OFFSET_MASK) | offset);
  }

  /** Returns the index of the key's slot, or of the empty slot that it would take. */
  private int findSlot(int hash, byte[] key, int keyStart, int keyEnd) {
    for (int index = hash & (slots.length - 1); ; index = (index + 1) & (slots.length - 1)) {
      int slot = (int) SLOT.getAcquire(slots, index);
      if (slot == 0
          || (((slot ^ hash) & ~OFFSET_MASK) == 0
              && BufferRecords.hasKey(records, slot & OFFSET_MASK, key, keyStart, keyEnd))) {
        return index;
      }
    }
  }

  private void writePrefix(int offset, int link) {
    INT.set(records, offset - LINK_BYTES, link);
    INT.set(records, offset - PREFIX_BYTES, computeChecksum(offset));
  }

  private int computeChecksum(int offset) {
    int start = offset - LINK_BYTES;
    var checksum = new CRC32C();
    checksum.update(records, start, BufferRecords.findRecordEnd(records, offset) - start);
    return (int) checksum.getValue();
  }

  private int getLink(int offset) {
    return (int) INT.get(records, offset - LINK_BYTES);
  }

  private int hashKey(byte[] bytes, int keyStart, int keyLength) {
    return (int) Hashes.hashBytes(bytes, keyStart, keyLength, hashSeed);
  }
}
