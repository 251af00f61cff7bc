package io.turnstile.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MemoryAllowance;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.session.TransactionStatus;
import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages into a buffer, which stays revocable until {@link #flush}. */
final class MessageWriter {
  /** The messages that a server sends, under the protocol's names. */
  enum Type {
    AUTHENTICATION('R'),
    NEGOTIATE_PROTOCOL_VERSION('v'),
    BACKEND_KEY_DATA('K'),
    PARAMETER_STATUS('S'),
    READY_FOR_QUERY('Z'),
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    PARAMETER_DESCRIPTION('t'),
    ROW_DESCRIPTION('T'),
    NO_DATA('n'),
    DATA_ROW('D'),
    PORTAL_SUSPENDED('s'),
    COMMAND_COMPLETE('C'),
    EMPTY_QUERY_RESPONSE('I'),
    COPY_IN_RESPONSE('G'),
    COPY_OUT_RESPONSE('H'),
    COPY_BOTH_RESPONSE('W'),
    COPY_DATA('d'),
    COPY_DONE('c'),
    ERROR_RESPONSE('E'),
    NOTICE_RESPONSE('N');

    private final char code;

    Type(char code) {
      this.code = code;
    }
  }

  /** The severity of an error or notice. */
  enum Severity {
    NOTICE,
    WARNING,
    ERROR,
    FATAL
  }

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int INITIAL_CAPACITY_BYTES = 256;
  private static final int MAX_RETAINED_CAPACITY_BYTES = 4 << 10;
  private static final int MAX_ROW_BYTES = 64 << 20;
  private static final int UNBUDGETED_ROW_BYTES = 64 << 10;

  /** The buffer's capacity with one such row after the output that precedes a flush. */
  private static final int ALLOWANCE_BYTES = 128 << 10;

  /** An error can quote a value of any size. */
  private static final int MAX_ERROR_FIELD_LENGTH = 8192;

  private final MessageChannel channel;
  private final MemoryBudget budget;
  private final MemoryAllowance allowance;
  private ByteBuf buffer = Unpooled.buffer(INITIAL_CAPACITY_BYTES);

  /** The end of the last complete message. A message that failed halfway is overwritten. */
  private int sizeBytes;

  /** Reserved for the large rows in the buffer, until the socket has taken them. */
  private long reservedBytes;

  MessageWriter(MessageChannel channel, MemoryBudget budget) {
    this.budget = budget;
    this.channel = channel;
    allowance = budget.createAllowance(ALLOWANCE_BYTES);
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Discards the messages written since {@link #getSizeBytes} returned {@code previousSizeBytes}.
   */
  void truncate(int previousSizeBytes) {
    sizeBytes = previousSizeBytes;
    long excessBytes = Math.max(0, reservedBytes - sizeBytes);
    budget.release(excessBytes);
    reservedBytes -= excessBytes;
    if (sizeBytes == 0) {
      allowance.releaseAll();
    }
  }

  /** Takes over a reservation for the buffer, and releases it once the socket has the bytes. */
  void adoptReservation(long adoptedBytes) {
    reservedBytes += adoptedBytes;
    truncate(sizeBytes);
  }

  /** Sends the buffer, and waits while the client is not reading. */
  void flush() {
    if (sizeBytes == 0) {
      return;
    }
    channel.sendBytes(ByteBuffer.wrap(buffer.array(), 0, sizeBytes));
    if (buffer.capacity() > MAX_RETAINED_CAPACITY_BYTES) {
      buffer = Unpooled.buffer(INITIAL_CAPACITY_BYTES);
    }
    truncate(0);
  }

  void writeEmpty(Type type) {
    startMessage(type);
    endMessage();
  }

  void writeAuthentication(int requestCode, String data) {
    startMessage(Type.AUTHENTICATION)
        .writeInt(requestCode)
        .writeCharSequence(data, StandardCharsets.UTF_8);
    endMessage();
  }

  void writeNegotiateProtocolVersion(int version, List<String> unknownOptions) {
    startMessage(Type.NEGOTIATE_PROTOCOL_VERSION).writeInt(version).writeInt(unknownOptions.size());
    unknownOptions.forEach(this::writeString);
    endMessage();
  }

  /** Writes the process ID and the secret key, the halves of {@code cancellationKey}. */
  void writeBackendKeyData(long cancellationKey) {
    startMessage(Type.BACKEND_KEY_DATA).writeLong(cancellationKey);
    endMessage();
  }

  void writeParameterStatus(String name, String value) {
    startMessage(Type.PARAMETER_STATUS);
    writeString(name);
    writeString(value);
    endMessage();
  }

  void writeReadyForQuery(TransactionStatus status) {
    startMessage(Type.READY_FOR_QUERY)
        .writeByte(
            switch (status) {
              case IDLE, IMPLICIT -> 'I';
              case EXPLICIT -> 'T';
              case FAILED -> 'E';
            });
    endMessage();
  }

  void writeParameterDescription(int[] typeOids) {
    startMessage(Type.PARAMETER_DESCRIPTION).writeShort(typeOids.length);
    for (int oid : typeOids) {
      buffer.writeInt(oid);
    }
    endMessage();
  }

  void writeRowDescription(List<ResultColumn> columns, FormatCodes formats) {
    startMessage(Type.ROW_DESCRIPTION).writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      writeString(column.name());
      buffer
          .writeInt((int) column.tableOid())
          .writeShort(column.attributeNumber())
          .writeInt(column.type().getOid())
          .writeShort(column.type().getSizeBytes());
      buffer.writeInt(column.typeModifier()).writeShort(formats.isBinary(index) ? 1 : 0);
    }
    endMessage();
  }

  void writeDataRow(
      List<ResultColumn> columns, @Nullable Object[] row, FormatCodes formats, OutputStyle style) {
    startMessage(Type.DATA_ROW).writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Object value = row[index];
      if (value == null) {
        buffer.writeInt(-1);
        continue;
      }
      SqlType type = columns.get(index).type();
      if (value instanceof Long number && !formats.isBinary(index) && isInteger(type)) {
        writeDecimalField(number);
        continue;
      }
      byte[] bytes =
          formats.isBinary(index)
              ? BinaryFormat.encode(type, value)
              : type.formatText(value, style).getBytes(StandardCharsets.UTF_8);
      buffer.writeInt(bytes.length);
      writeRowBytes(bytes);
    }
    // Covers the integers after the last other value.
    reserveRowBytes(0);
    endMessage();
  }

  private static boolean isInteger(SqlType type) {
    SqlType.Kind kind = type.getKind();
    return kind == SqlType.Kind.INT4 || kind == SqlType.Kind.INT8 || kind == SqlType.Kind.INT2;
  }

  /** Writes the length and the digits without a string, which took a tenth of a seat map's time. */
  private void writeDecimalField(long value) {
    // Long.MIN_VALUE has no positive counterpart.
    long negated = value < 0 ? value : -value;
    int length = value < 0 ? 2 : 1;
    for (long rest = negated / 10; rest != 0; rest /= 10) {
      length++;
    }
    byte[] array = buffer.ensureWritable(Integer.BYTES + length).array();
    int startIndex = buffer.writerIndex() + Integer.BYTES;
    INTS.set(array, startIndex - Integer.BYTES, length);
    array[startIndex] = '-';
    int index = startIndex + length;
    buffer.writerIndex(index);
    do {
      array[--index] = (byte) ('0' - negated % 10);
      negated /= 10;
    } while (negated != 0);
  }

  void writeCommandComplete(String commandTag) {
    if (commandTag.isEmpty()) {
      writeEmpty(Type.EMPTY_QUERY_RESPONSE);
      return;
    }
    startMessage(Type.COMMAND_COMPLETE);
    writeString(commandTag);
    endMessage();
  }

  /** Writes {@code CopyInResponse} or {@code CopyOutResponse} for the text format. */
  void writeCopyResponse(Type type, int columnCount, boolean isBinary) {
    int formatCode = isBinary ? 1 : 0;
    startMessage(type).writeByte(formatCode).writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      buffer.writeShort(formatCode);
    }
    endMessage();
  }

  void writeCopyData(byte[] data) {
    startMessage(Type.COPY_DATA);
    writeRowBytes(data);
    endMessage();
  }

  void writeError(Severity severity, SqlException error) {
    boolean isNotice = severity.compareTo(Severity.ERROR) < 0;
    if (!isNotice) {
      ErrorCounts.addError(error.getState().getCode());
    }
    startMessage(isNotice ? Type.NOTICE_RESPONSE : Type.ERROR_RESPONSE);
    writeErrorField('S', severity.name());
    writeErrorField('V', severity.name());
    writeErrorField('C', error.getState().getCode());
    writeErrorField('M', error.getMessage());
    error.getFields().forEach((field, value) -> writeErrorField(getFieldCode(field), value));
    buffer.writeByte(0);
    endMessage();
  }

  private static char getFieldCode(SqlException.Field field) {
    return switch (field) {
      case DETAIL -> 'D';
      case HINT -> 'H';
      case POSITION -> 'P';
      case CONTEXT -> 'W';
      case SCHEMA -> 's';
      case TABLE -> 't';
      case COLUMN -> 'c';
      case CONSTRAINT -> 'n';
      case ROUTINE -> 'R';
    };
  }

  private void writeErrorField(char code, String value) {
    buffer.writeByte(code);
    String text =
        value.length() > MAX_ERROR_FIELD_LENGTH
            ? value.substring(0, MAX_ERROR_FIELD_LENGTH) + "..."
            : value;
    writeString(text.replace('\0', ' '));
  }

  private void writeString(String text) {
    buffer.writeCharSequence(text, StandardCharsets.UTF_8);
    buffer.writeByte(0);
  }

  private ByteBuf startMessage(Type type) {
    return buffer.writerIndex(sizeBytes).writeByte(type.code).writeInt(0);
  }

  private void endMessage() {
    buffer.setInt(sizeBytes + 1, buffer.writerIndex() - sizeBytes - 1);
    sizeBytes = buffer.writerIndex();
  }

  private void writeRowBytes(byte[] bytes) {
    reserveRowBytes(bytes.length);
    buffer.writeBytes(bytes);
  }

  /** Reserves memory for the current row and {@code addedBytes} more. */
  private void reserveRowBytes(int addedBytes) {
    long rowBytes = (long) buffer.writerIndex() - sizeBytes + addedBytes;
    if (rowBytes > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "result row exceeds the limit of " + MAX_ROW_BYTES + " bytes");
    }
    if (rowBytes > UNBUDGETED_ROW_BYTES) {
      // The buffer grows by copying.
      LargeAllocations.reserve(rowBytes);
      Reservations.reserve(budget, addedBytes, "a result row");
      reservedBytes += addedBytes;
    } else {
      // The capacity is up to twice the size.
      long capacityBytes = Math.min(ALLOWANCE_BYTES, 2 * (sizeBytes + rowBytes));
      long growthBytes =
          Math.max(0, capacityBytes - allowance.coverBytes(capacityBytes) - reservedBytes);
      Reservations.reserve(budget, growthBytes, "a result row");
      reservedBytes += growthBytes;
    }
  }
}
