package io.turnstile.changefeed.protocol;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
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
  private record LargeValue(int offset, byte[] bytes, boolean isHex) {}

  private static final int MIN_LARGE_VALUE_BYTES = 8 << 10;
  private static final int HEX_PIECE_BYTES = 32 << 10;
  private static final int INITIAL_CAPACITY_BYTES = 128 << 10;

  /** As in PostgreSQL, a description has no LSN that a consumer could confirm or resume at. */
  private static final long NO_LSN = 0;

  private static final long EPOCH_2000_MICROS = 946_684_800_000_000L;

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

  PgOutputWriter(boolean isBinary, OutputStyle style) {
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
        sendLargeValue(value, sink);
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

  private static void sendLargeValue(LargeValue value, Consumer<ByteBuffer> sink) {
    if (!value.isHex) {
      sink.accept(ByteBuffer.wrap(value.bytes));
      return;
    }
    for (int start = 0; start < value.bytes.length; start += HEX_PIECE_BYTES) {
      String piece =
          HexFormat.of()
              .formatHex(value.bytes, start, Math.min(value.bytes.length, start + HEX_PIECE_BYTES));
      sink.accept(ByteBuffer.wrap(piece.getBytes(StandardCharsets.US_ASCII)));
    }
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
    startMessage('B', Lsns.getBeginLsn(position));
    buffer.writeLong(Lsns.getCommitLsn(position));
    buffer.writeLong(commitEpochMicros - EPOCH_2000_MICROS);
    buffer.writeInt((int) position);
    endMessage();
  }

  void writeCommit(long position, long commitEpochMicros) {
    startMessage('C', Lsns.getEndLsn(position));
    buffer.writeByte(0);
    buffer.writeLong(Lsns.getCommitLsn(position));
    buffer.writeLong(Lsns.getEndLsn(position));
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
        addLargeValue(raw, true);
        continue;
      }
      // Each value states its format, and an enum is logged as text.
      boolean isBinaryValue = isBinary && table.columns().get(i).enumTypeName().isEmpty();
      byte[] bytes =
          isBinaryValue
              ? BinaryFormat.encode(types[i], value)
              : types[i].formatText(value, style).getBytes(StandardCharsets.UTF_8);
      buffer.writeByte(isBinaryValue ? 'b' : 't');
      buffer.writeInt(bytes.length);
      if (bytes.length < MIN_LARGE_VALUE_BYTES) {
        buffer.writeRaw(bytes, 0, bytes.length);
      } else {
        addLargeValue(bytes, false);
      }
    }
  }

  private void addLargeValue(byte[] bytes, boolean isHex) {
    largeValues.add(new LargeValue(buffer.getSizeBytes(), bytes, isHex));
    largeValueBytes += (isHex ? 2 : 1) * bytes.length;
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
