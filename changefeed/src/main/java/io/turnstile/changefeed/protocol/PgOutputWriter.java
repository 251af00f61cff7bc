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
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of {@code pgoutput} and keepalives, as {@code CopyData}. Not thread-safe.
 */
final class PgOutputWriter {
  private static final int INITIAL_CAPACITY_BYTES = 128 << 10;

  /** As in PostgreSQL, a description has no LSN that a consumer could confirm or resume at. */
  private static final long NO_LSN = 0;

  private static final long EPOCH_2000_MICROS = 946_684_800_000_000L;

  private final boolean isBinary;
  private final OutputStyle style;
  private BinaryWriter buffer = new BinaryWriter(INITIAL_CAPACITY_BYTES);
  private int messageStart;

  /** The clock when the buffer received its first message. */
  private long sendTimestamp;

  PgOutputWriter(boolean isBinary, OutputStyle style) {
    this.isBinary = isBinary;
    this.style = style;
  }

  int getSizeBytes() {
    return buffer.getSizeBytes();
  }

  /** Passes the buffered messages, if there are any, to {@code sink}. */
  void flushTo(Consumer<ByteBuffer> sink) {
    if (getSizeBytes() > 0) {
      sink.accept(buffer.asByteBuffer());
      if (getSizeBytes() > INITIAL_CAPACITY_BYTES) {
        buffer = new BinaryWriter(INITIAL_CAPACITY_BYTES);
      }
      buffer.clear();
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
        writeString(table.schemaName());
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
      // Each value states its format, and an enum is logged as text.
      boolean isBinaryValue = isBinary && table.columns().get(i).enumTypeName().isEmpty();
      byte[] bytes =
          isBinaryValue
              ? BinaryFormat.encode(types[i], value)
              : types[i].formatText(value, style).getBytes(StandardCharsets.UTF_8);
      buffer.writeByte(isBinaryValue ? 'b' : 't');
      buffer.writeInt(bytes.length);
      buffer.writeRaw(bytes, 0, bytes.length);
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
    messageStart = buffer.getSizeBytes();
    if (messageStart == 0) {
      sendTimestamp = DateTimes.fromInstant(Instant.now());
    }
    buffer.writeByte('d');
    buffer.writeInt(0);
    buffer.writeByte(code);
  }

  private void endMessage() {
    buffer.overwriteInt(messageStart + 1, buffer.getSizeBytes() - messageStart - 1);
  }
}
