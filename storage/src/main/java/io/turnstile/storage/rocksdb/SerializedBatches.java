package io.turnstile.storage.rocksdb;

import io.turnstile.log.Mutation;
import io.turnstile.storage.buffer.SortedRecords;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntUnaryOperator;
import org.rocksdb.WriteBatch;

/**
 * Builds a RocksDB write batch from {@link SortedRecords} in one JNI call instead of one per row.
 * The serialized form is that of RocksDB's write-ahead log: an 8-byte sequence number, a 4-byte
 * record count, and the records.
 */
final class SerializedBatches {
  private static final int HEADER_BYTES = 12;
  private static final int PADDING_HEADER_BYTES = 6;
  private static final byte LOG_DATA_TYPE = 3;

  private SerializedBatches() {}

  /**
   * Returns a batch of {@code firstRecord} and then {@code records}, each in the column family for
   * its index.
   */
  static WriteBatch createBatch(
      Mutation firstRecord, SortedRecords records, IntUnaryOperator getFamilyId) {
    return records.serialize(
        HEADER_BYTES,
        firstRecord,
        getFamilyId,
        PADDING_HEADER_BYTES,
        serialized -> {
          ByteBuffer output = ByteBuffer.wrap(serialized.bytes()).order(ByteOrder.LITTLE_ENDIAN);
          output.putLong(0).putInt(1 + records.getRecordCount());
          writePadding(output.position(serialized.endOffset()));
          return new WriteBatch(serialized.bytes());
        });
  }

  /** Covers the rest of the array with a log data record, which RocksDB skips. */
  private static void writePadding(ByteBuffer output) {
    int paddingBytes = output.remaining() - PADDING_HEADER_BYTES;
    output.put(LOG_DATA_TYPE);
    for (int shift = 0; shift < 28; shift += 7) {
      output.put((byte) (paddingBytes >>> shift | 0x80));
    }
    output.put((byte) (paddingBytes >>> 28));
  }
}
