package io.turnstile.sql.copy;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.BinaryFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binary format of {@code COPY}. An instance reads it, whatever the chunk boundaries. */
final class BinaryRecords {
  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  private static final int CRITICAL_FLAGS = 0xffff0000;
  private static final int END_MARKER = -1;
  private static final int NULL_LENGTH = -1;

  private final Supplier<byte @Nullable []> source;
  private final LongConsumer memoryReserver;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private long reservedRecordBytes = RecordReader.UNRESERVED_BUFFER_BYTES;
  private long recordNumber;
  private boolean isSourceExhausted;

  BinaryRecords(Supplier<byte @Nullable []> source, LongConsumer memoryReserver) {
    this.source = source;
    this.memoryReserver = memoryReserver;
  }

  /** The signature is followed by the flags and the length of an extension, both 0. */
  static byte[] prependHeader(byte[] record) {
    return ByteBuffer.allocate(SIGNATURE.length + 2 * Integer.BYTES + record.length)
        .put(SIGNATURE)
        .putInt(0)
        .putInt(0)
        .put(record)
        .array();
  }

  static byte[] encodeTrailer() {
    return new byte[] {END_MARKER, END_MARKER};
  }

  static byte[] encodeRecord(List<ResultColumn> columns, @Nullable Object[] row) {
    var output = new ByteArrayOutputStream();
    output.writeBytes(ByteBuffer.allocate(Short.BYTES).putShort((short) columns.size()).array());
    for (int index = 0; index < columns.size(); index++) {
      Object value = row[index];
      byte[] field =
          value == null ? new byte[0] : BinaryFormat.encode(columns.get(index).type(), value);
      output.writeBytes(
          ByteBuffer.allocate(Integer.BYTES)
              .putInt(value == null ? NULL_LENGTH : field.length)
              .array());
      output.writeBytes(field);
    }
    return output.toByteArray();
  }

  long getRecordNumber() {
    return recordNumber;
  }

  void readHeader() {
    if (!Arrays.equals(readBytes(SIGNATURE.length).array(), SIGNATURE)
        || (readBytes(Integer.BYTES).getInt() & CRITICAL_FLAGS) != 0) {
      throw createInvalid("COPY file header not recognized");
    }
    readField(readBytes(Integer.BYTES).getInt(), 0);
  }

  /** Returns the {@code byte[]} fields of the next record, or null at the end. */
  @Nullable Object @Nullable [] readRecord(int columnCount) {
    recordNumber++;
    int fieldCount = hasInput() ? readBytes(Short.BYTES).getShort() : END_MARKER;
    if (fieldCount == END_MARKER) {
      if (hasInput()) {
        throw createInvalid("received copy data after EOF marker");
      }
      return null;
    }
    if (fieldCount != columnCount) {
      throw createInvalid("row field count is " + fieldCount + ", expected " + columnCount);
    }
    @Nullable Object[] fields = new Object[columnCount];
    long recordBytes = 0;
    for (int index = 0; index < columnCount; index++) {
      int sizeBytes = readBytes(Integer.BYTES).getInt();
      if (sizeBytes != NULL_LENGTH) {
        fields[index] = readField(sizeBytes, recordBytes);
        recordBytes += sizeBytes;
      }
    }
    return fields;
  }

  private byte[] readField(int sizeBytes, long precedingBytes) {
    long recordBytes = precedingBytes + sizeBytes;
    if (sizeBytes < 0) {
      throw createInvalid("invalid field size " + sizeBytes);
    }
    if (recordBytes > RecordReader.MAX_RECORD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "COPY record exceeds maxBytes=" + RecordReader.MAX_RECORD_BYTES);
    }
    if (recordBytes > reservedRecordBytes) {
      memoryReserver.accept(
          RecordReader.HEAP_BYTES_PER_BUFFER_BYTE * (recordBytes - reservedRecordBytes));
      reservedRecordBytes = recordBytes;
    }
    return readBytes(sizeBytes).array();
  }

  private ByteBuffer readBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    for (int offset = 0; offset < sizeBytes; ) {
      if (!hasInput()) {
        throw createInvalid("unexpected EOF in COPY data");
      }
      int length = Math.min(chunk.remaining(), sizeBytes - offset);
      chunk.get(bytes, offset, length);
      offset += length;
    }
    return ByteBuffer.wrap(bytes);
  }

  private boolean hasInput() {
    while (!chunk.hasRemaining() && !isSourceExhausted) {
      byte[] bytes = source.get();
      isSourceExhausted = bytes == null;
      chunk = bytes == null ? chunk : ByteBuffer.wrap(bytes);
    }
    return chunk.hasRemaining();
  }

  private static SqlException createInvalid(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
