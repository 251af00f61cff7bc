package io.turnstile.changefeed.protocol;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.ArrayValues;
import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of {@code pgoutput} and keepalives, as {@code CopyData}. Not thread-safe.
 */
final class PgOutputWriter {
  /** A value that belongs at {@code offset} of the buffer, and is sent without a whole copy. */
  private record LargeValue(int offset, Consumer<Consumer<ByteBuffer>> sender) {}

  /** PostgreSQL's limit, which its clients rely on. */
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  private static final int MIN_LARGE_VALUE_BYTES = 8 << 10;
  private static final int PIECE_BYTES = 32 << 10;
  private static final int INITIAL_CAPACITY_BYTES = 128 << 10;

  /** As in PostgreSQL, a description has no LSN that a consumer could confirm or resume at. */
  private static final long NO_LSN = 0;

  private static final long EPOCH_2000_MICROS = 946_684_800_000_000L;

  private final Lsns lsns;
  private final boolean isBinary;
  private final OutputStyle style;
  private BinaryWriter buffer = new BinaryWriter(INITIAL_CAPACITY_BYTES);
  private final List<LargeValue> largeValues = new ArrayList<>();

  /** What {@link #largeValues} add to the buffer. */
  private int largeValueBytes;

  /** Where the unfinished message starts in {@link #buffer}. */
  private int messageOffset;

  /** The result of {@link #getSizeBytes} before that message. */
  private int sizeBeforeMessageBytes;

  /** The clock when the buffer received its first message. */
  private long sendTimestamp;

  PgOutputWriter(Lsns lsns, boolean isBinary, OutputStyle style) {
    this.lsns = lsns;
    this.isBinary = isBinary;
    this.style = style;
  }

  int getSizeBytes() {
    return buffer.getSizeBytes() + largeValueBytes;
  }

  /** Passes the buffered messages, if there are any, to {@code sink}. */
  void flushTo(Consumer<ByteBuffer> sink) {
    if (getSizeBytes() > 0) {
      ByteBuffer bytes = buffer.asByteBuffer();
      int offset = 0;
      for (LargeValue value : largeValues) {
        sink.accept(bytes.slice(offset, value.offset - offset));
        value.sender.accept(sink);
        offset = value.offset;
      }
      sink.accept(bytes.position(offset));
      largeValues.clear();
      largeValueBytes = 0;
      if (buffer.getSizeBytes() > INITIAL_CAPACITY_BYTES) {
        buffer = new BinaryWriter(INITIAL_CAPACITY_BYTES);
      }
      buffer.clear();
    }
  }

  private static void sendHex(byte[] bytes, Consumer<ByteBuffer> sink) {
    for (int start = 0; start < bytes.length; start += PIECE_BYTES) {
      String piece =
          HexFormat.of().formatHex(bytes, start, Math.min(bytes.length, start + PIECE_BYTES));
      sink.accept(ByteBuffer.wrap(piece.getBytes(StandardCharsets.US_ASCII)));
    }
  }

  /** An array's text can be thousands of times longer than its logged form. */
  private void formatInPieces(SqlType type, Object value, Consumer<ByteBuffer> sink) {
    if (!type.isArray() || type.isVector()) {
      sink.accept(encodeText(type.formatText(value, style)));
      return;
    }
    var text = new StringBuilder();
    ArrayValues.formatInPieces(
        type.getElementType(),
        (List<?>) value,
        style,
        piece -> {
          if (text.length() >= PIECE_BYTES) {
            sink.accept(encodeText(text.toString()));
            text.setLength(0);
          }
          text.append(piece);
        });
    sink.accept(encodeText(text.toString()));
  }

  private static ByteBuffer encodeText(String text) {
    return ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  void writeKeepalive(long lsn, boolean shouldReply) {
    startCopyData('k');
    buffer.writeLong(lsn);
    buffer.writeLong(sendTimestamp);
    buffer.writeByte(shouldReply ? 1 : 0);
    endMessage();
  }

  /** The transaction's ID is the low 32 bits of {@code position}. */
  void writeBegin(long position, long commitEpochMicros) {
    startMessage('B', lsns.getBeginLsn(position));
    buffer.writeLong(lsns.getCommitLsn(position));
    buffer.writeLong(commitEpochMicros - EPOCH_2000_MICROS);
    buffer.writeInt((int) position);
    endMessage();
  }

  void writeCommit(long position, long commitEpochMicros) {
    startMessage('C', lsns.getEndLsn(position));
    buffer.writeByte(0);
    buffer.writeLong(lsns.getCommitLsn(position));
    buffer.writeLong(lsns.getEndLsn(position));
    buffer.writeLong(commitEpochMicros - EPOCH_2000_MICROS);
    endMessage();
  }

  /** Describes the table's enum types, and then the table. */
  void writeRelation(PublishedTable table) {
    for (PublishedTable.Column column : table.columns()) {
      if (!column.enumTypeName().isEmpty()) {
        startMessage('Y', NO_LSN);
        buffer.writeInt(column.typeOid());
        writeString(column.enumSchemaName());
        writeString(column.enumTypeName());
        endMessage();
      }
    }
    startMessage('R', NO_LSN);
    buffer.writeInt((int) table.oid());
    writeString(table.schemaName());
    writeString(table.name());
    buffer.writeByte(table.identity().getCode());
    buffer.writeShort(table.columns().size());
    for (PublishedTable.Column column : table.columns()) {
      buffer.writeByte(column.isKey() ? 1 : 0);
      writeString(column.name());
      buffer.writeInt(column.typeOid());
      buffer.writeInt(column.typeModifier().orElse(TypeModifiers.NONE));
    }
    endMessage();
  }

  /** Writes an insertion, an update or a deletion. {@code types} are those of the logged values. */
  void writeRowChange(PublishedTable table, SqlType[] types, RowChange change, long lsn) {
    @Nullable Object[] oldRow = change.oldRow();
    @Nullable Object[] newRow = change.newRow();
    char code =
        change.operation() == Publication.Operation.INSERT ? 'I' : newRow == null ? 'D' : 'U';
    startMessage(code, lsn);
    buffer.writeInt((int) table.oid());
    if (oldRow != null) {
      writeRow(
          table.identity() == TableReplication.Identity.FULL ? 'O' : 'K', table, types, oldRow);
    }
    if (newRow != null) {
      writeRow('N', table, types, newRow);
    }
    endMessage();
  }

  void writeTruncate(Collection<Long> tableOids, int options, long lsn) {
    startMessage('T', lsn);
    buffer.writeInt(tableOids.size());
    buffer.writeByte(options);
    tableOids.forEach(oid -> buffer.writeInt(oid.intValue()));
    endMessage();
  }

  private void writeRow(char code, PublishedTable table, SqlType[] types, @Nullable Object[] row) {
    buffer.writeByte(code);
    buffer.writeShort(row.length);
    for (int i = 0; i < row.length; i++) {
      Object value = row[i];
      if (value == null) {
        buffer.writeByte('n');
        continue;
      }
      if (!isBinary && value instanceof byte[] raw && raw.length >= MIN_LARGE_VALUE_BYTES) {
        buffer.writeByte('t');
        buffer.writeInt(2 + 2 * raw.length);
        buffer.writeByte('\\');
        buffer.writeByte('x');
        addLargeValue(sink -> sendHex(raw, sink));
        countLargeBytes(2 * raw.length);
        continue;
      }
      // Each value states its format, and an enum is logged as text.
      boolean isBinaryValue = isBinary && table.columns().get(i).enumTypeName().isEmpty();
      buffer.writeByte(isBinaryValue ? 'b' : 't');
      if (!isBinaryValue && (value instanceof List || value instanceof BigDecimal)) {
        writeExpandingText(types[i], value);
        continue;
      }
      byte[] bytes =
          isBinaryValue
              ? BinaryFormat.encode(types[i], value)
              : types[i].formatText(value, style).getBytes(StandardCharsets.UTF_8);
      buffer.writeInt(bytes.length);
      if (bytes.length < MIN_LARGE_VALUE_BYTES) {
        buffer.writeRaw(bytes, 0, bytes.length);
      } else {
        addLargeValue(sink -> sink.accept(ByteBuffer.wrap(bytes)));
        countLargeBytes(bytes.length);
      }
    }
  }

  /** No reservation covers this text, so a long one is only measured, and formatted again later. */
  private void writeExpandingText(SqlType type, Object value) {
    int lengthOffset = buffer.getSizeBytes();
    buffer.writeInt(0);
    int startBytes = getSizeBytes();
    formatInPieces(
        type,
        value,
        piece -> {
          // Only the last piece can be short.
          if (getSizeBytes() == startBytes && piece.limit() < MIN_LARGE_VALUE_BYTES) {
            buffer.writeRaw(piece.array(), piece.arrayOffset(), piece.limit());
          } else {
            countLargeBytes(piece.limit());
          }
        });
    int sizeBytes = getSizeBytes() - startBytes;
    buffer.overwriteInt(lengthOffset, sizeBytes);
    if (sizeBytes >= MIN_LARGE_VALUE_BYTES) {
      addLargeValue(sink -> formatInPieces(type, value, sink));
    }
  }

  private void addLargeValue(Consumer<Consumer<ByteBuffer>> sender) {
    largeValues.add(new LargeValue(buffer.getSizeBytes(), sender));
  }

  private void countLargeBytes(int sizeBytes) {
    largeValueBytes += sizeBytes;
    if (getSizeBytes() - sizeBeforeMessageBytes >= MAX_MESSAGE_BYTES) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the text of a row exceeds maxMessageBytes=" + MAX_MESSAGE_BYTES)
          .withHint("Stream it with the option binary.");
    }
  }

  private void writeString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    buffer.writeRaw(bytes, 0, bytes.length);
    buffer.writeByte(0);
  }

  /**
   * Starts {@code XLogData}. A subscriber confirms its second LSN, so that is not the log's end.
   */
  private void startMessage(char code, long lsn) {
    startCopyData('w');
    buffer.writeLong(lsn);
    buffer.writeLong(lsn);
    buffer.writeLong(sendTimestamp);
    buffer.writeByte(code);
  }

  private void startCopyData(char code) {
    messageOffset = buffer.getSizeBytes();
    sizeBeforeMessageBytes = getSizeBytes();
    if (messageOffset == 0) {
      sendTimestamp = DateTimes.fromInstant(Instant.now());
    }
    buffer.writeByte('d');
    buffer.writeInt(0);
    buffer.writeByte(code);
  }

  private void endMessage() {
    buffer.overwriteInt(messageOffset + 1, getSizeBytes() - sizeBeforeMessageBytes - 1);
  }
}
