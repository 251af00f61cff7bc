package io.turnstile.storage.buffer;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** All rows of one key range, as {@link BufferRecords} in key order. The rows are immutable. */
final class RowPage {
  /** Collects rows in ascending key order. */
  static final class Builder {
    private byte[] records = new byte[1024];
    private int[] offsets = new int[32];
    private int rowCount;
    private int sizeBytes;

    /** Returns false, and adds nothing, if the page would exceed {@link #MAX_RECORD_BYTES}. */
    boolean tryAddRow(byte[] key, byte[] value) {
      var row = new Mutation(Mutation.Kind.PUT, key, value);
      int lengthBytes = BufferRecords.getSizeBytes(row);
      if (lengthBytes > MAX_RECORD_BYTES - sizeBytes) {
        return false;
      }
      reserveRow(lengthBytes);
      sizeBytes = BufferRecords.writeRecord(records, sizeBytes, row);
      return true;
    }

    int getSizeBytes() {
      return sizeBytes;
    }

    RowPage build(KeyRange range, long firstVersion) {
      return new RowPage(
          range, firstVersion, Arrays.copyOf(records, sizeBytes), Arrays.copyOf(offsets, rowCount));
    }

    private void copyRecord(byte[] source, int offset) {
      int lengthBytes = BufferRecords.findRecordEnd(source, offset) - offset;
      reserveRow(lengthBytes);
      System.arraycopy(source, offset, records, sizeBytes, lengthBytes);
      sizeBytes += lengthBytes;
    }

    private void reserveRow(int lengthBytes) {
      if (records.length - sizeBytes < lengthBytes) {
        records = Arrays.copyOf(records, 2 * (sizeBytes + lengthBytes));
      }
      if (rowCount == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * rowCount);
      }
      offsets[rowCount++] = sizeBytes;
    }
  }

  /** Bounds what a drain copies for one changed row, and what each read checks. */
  static final int MAX_RECORD_BYTES = 8 << 10;

  /** The objects of a page and of its entry in the cache. */
  private static final int OVERHEAD_BYTES = 192;

  private final KeyRange range;
  private final long firstVersion;
  private final byte[] records;
  private final int[] offsets;
  private final int checksum;

  /** Only decides whether the page is kept, so a lost update is harmless. */
  private boolean isUsed = true;

  private RowPage(KeyRange range, long firstVersion, byte[] records, int[] offsets) {
    this.range = range;
    this.firstVersion = firstVersion;
    this.records = records;
    this.offsets = offsets;
    checksum = computeChecksum();
  }

  KeyRange getRange() {
    return range;
  }

  /** Returns the first version of the {@link RowPageCache} in which the range has these rows. */
  long getFirstVersion() {
    return firstVersion;
  }

  int getSizeBytes() {
    return OVERHEAD_BYTES
        + range.start().length
        + range.end().length
        + records.length
        + Integer.BYTES * offsets.length;
  }

  /** Detects a memory error, which a transaction could otherwise write to every node. */
  boolean isIntact() {
    return computeChecksum() == checksum;
  }

  void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Returns whether the page was used since the last call. */
  boolean clearUse() {
    boolean wasUsed = isUsed;
    isUsed = false;
    return wasUsed;
  }

  /** Returns the index of the first row whose key is at least {@code key}, or the row count. */
  int findLowerBound(byte[] key) {
    int low = 0;
    int high = offsets.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (BufferRecords.compareKeys(records, offsets[middle], key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  byte[] copyKey(int index) {
    return BufferRecords.copyKey(records, offsets[index]);
  }

  byte @Nullable [] copyValue(int index) {
    return BufferRecords.copyValue(records, offsets[index]);
  }

  /** {@code key} is in the page's range. */
  byte @Nullable [] findValue(byte[] key) {
    int index = findLowerBound(key);
    return index < offsets.length && BufferRecords.compareKeys(records, offsets[index], key) == 0
        ? copyValue(index)
        : null;
  }

  /** Returns the rows of {@code part}, which lies within the page's range. */
  RowPage clipTo(KeyRange part) {
    var builder = new Builder();
    int endIndex = findLowerBound(part.end());
    for (int index = findLowerBound(part.start()); index < endIndex; index++) {
      builder.copyRecord(records, offsets[index]);
    }
    return builder.build(part, firstVersion);
  }

  /**
   * Returns the page after the entries of {@code writes} from {@code startIndex} inclusive to
   * {@code endIndex} exclusive, or null if that is too large. The result counts as unused.
   */
  @Nullable RowPage applyWrites(SortedRun writes, int startIndex, int endIndex, long version) {
    var builder = new Builder();
    int index = 0;
    for (int writeIndex = startIndex; writeIndex < endIndex; writeIndex++) {
      int writeOffset = writes.getRecordOffset(writeIndex);
      byte[] key = BufferRecords.copyKey(writes.getRecords(), writeOffset);
      for (int order;
          index < offsets.length
              && (order = BufferRecords.compareKeys(records, offsets[index], key)) <= 0;
          index++) {
        if (order < 0) {
          builder.copyRecord(records, offsets[index]);
        }
      }
      if (BufferRecords.isPut(writes.getRecords(), writeOffset)) {
        int lengthBytes =
            BufferRecords.findRecordEnd(writes.getRecords(), writeOffset) - writeOffset;
        if (lengthBytes > MAX_RECORD_BYTES - builder.sizeBytes) {
          return null;
        }
        builder.copyRecord(writes.getRecords(), writeOffset);
      }
    }
    for (; index < offsets.length; index++) {
      builder.copyRecord(records, offsets[index]);
    }
    if (builder.sizeBytes > MAX_RECORD_BYTES) {
      return null;
    }
    RowPage page = builder.build(range, version);
    page.isUsed = false;
    return page;
  }

  private int computeChecksum() {
    var crc = new CRC32C();
    crc.update(records);
    return 31 * (31 * (int) crc.getValue() + Arrays.hashCode(offsets))
        + Arrays.hashCode(range.start())
        + Arrays.hashCode(range.end());
  }
}
