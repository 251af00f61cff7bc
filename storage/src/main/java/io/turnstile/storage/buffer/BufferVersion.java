package io.turnstile.storage.buffer;

import io.turnstile.log.KeyRange;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable contents of a {@link RecordBuffer} after one write.
 *
 * @param writeNumber counts the engine's writes, through the last one in this version
 * @param state the state of that write
 */
record BufferVersion(RecordBuffer buffer, int endOffset, long writeNumber, byte[] state) {
  /** The version without any write. Its {@code writeNumber} is below all others. */
  static final BufferVersion EMPTY =
      new BufferVersion(new RecordBuffer(new byte[0], new int[1], 0), 0, 0, new byte[0]);

  boolean isEmpty() {
    return writeNumber == 0;
  }

  /** Returns the offset of the newest record of {@code key}, or {@link RecordBuffer#NO_RECORD}. */
  int findRecord(byte[] key) {
    int offset = endOffset == 0 ? RecordBuffer.NO_RECORD : buffer.findRecord(key, endOffset);
    if (offset != RecordBuffer.NO_RECORD) {
      buffer.checkRecord(offset);
    }
    return offset;
  }

  boolean isPut(int offset) {
    return BufferRecords.isPut(buffer.getRecords(), offset);
  }

  /** Returns the value of the record at {@code offset}, or null for a delete. */
  byte @Nullable [] copyValue(int offset) {
    return BufferRecords.copyValue(buffer.getRecords(), offset);
  }

  /** See {@link ScanIndex#getRuns}. */
  List<SortedRun> getRuns(KeyRange range) {
    return endOffset == 0 ? List.of() : buffer.getScanIndex().getRuns(range, endOffset);
  }

  /** Returns up to {@code keyCount} keys, from a sample that changes with each write. */
  List<byte[]> sampleKeys(int keyCount) {
    return endOffset == 0 ? List.of() : buffer.sampleKeys(keyCount, (int) writeNumber);
  }

  /** Narrows {@code range} by the puts that were written after {@code startOffset}. */
  EmptyRanges.EmptyRange excludePutsFrom(int startOffset, EmptyRanges.EmptyRange range) {
    byte[] records = buffer.getRecords();
    EmptyRanges.EmptyRange remaining = range;
    for (int offset = startOffset + RecordBuffer.PREFIX_BYTES;
        offset < endOffset;
        offset = buffer.findNextRecord(offset)) {
      if (BufferRecords.isPut(records, offset)) {
        remaining =
            remaining.excludeKey(
                records,
                BufferRecords.findKeyStart(records, offset),
                BufferRecords.findKeyEnd(records, offset));
      }
    }
    return remaining;
  }

  /** Returns the newest record of each key that was written after {@code startOffset}. */
  SortedRun sortRecordsFrom(int startOffset) {
    // Records are longer than their prefix, so this many bytes hold the start of at most one.
    int bytesPerBit = RecordBuffer.PREFIX_BYTES;
    var replacedRecords = new BitSet((endOffset - startOffset) / bytesPerBit);
    int firstOffset = startOffset + RecordBuffer.PREFIX_BYTES;
    int recordCount = 0;
    for (int offset = firstOffset; offset < endOffset; offset = buffer.findNextRecord(offset)) {
      buffer.checkRecord(offset);
      int olderOffset = buffer.getOlderVersion(offset);
      if (olderOffset >= firstOffset) {
        replacedRecords.set((olderOffset - firstOffset) / bytesPerBit);
      }
      recordCount++;
    }
    var builder =
        new SortedRun.Builder(buffer.getRecords(), recordCount - replacedRecords.cardinality());
    for (int offset = firstOffset; offset < endOffset; offset = buffer.findNextRecord(offset)) {
      if (!replacedRecords.get((offset - firstOffset) / bytesPerBit)) {
        builder.addRecord(offset);
      }
    }
    return builder.build();
  }
}
