package io.turnstile.sql.replication;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.encoding.ValueCodec;
import io.turnstile.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * One decoded change of a {@link PublishedTable}. A row has one element for each of its columns.
 *
 * <p>Format: the operation and the flags (1 byte each), then the old and the new row if present. A
 * row is a null bitmap and its non-null values.
 *
 * @param oldRow the replica identity before a deletion, before an update that changes it, or before
 *     any update under {@code REPLICA IDENTITY FULL}. The other columns are null.
 * @param truncateOptions {@link #CASCADE}, {@link #RESTART_IDENTITY} and {@link #STARTS_STATEMENT}
 */
public record RowChange(
    Publication.Operation operation,
    @Nullable Object @Nullable [] oldRow,
    @Nullable Object @Nullable [] newRow,
    int truncateOptions) {
  // The values of pgoutput.
  public static final int CASCADE = 1;
  public static final int RESTART_IDENTITY = 2;

  /** Marks the first logged table of a {@code TRUNCATE}. Written from cluster version 2 on. */
  public static final int STARTS_STATEMENT = 16;

  private static final int HAS_OLD_ROW = 4;
  private static final int HAS_NEW_ROW = 8;
  private static final Codec<Publication.Operation> OPERATION_CODEC =
      Codec.derive(Publication.Operation.class);

  /** {@code types} has each column's {@link PublishedTable.Column#getLoggedType}. */
  public static RowChange read(BinaryReader input, SqlType[] types) {
    Publication.Operation operation = OPERATION_CODEC.read(input);
    int flags = input.readUnsignedByte();
    return new RowChange(
        operation,
        (flags & HAS_OLD_ROW) == 0 ? null : readRow(input, types),
        (flags & HAS_NEW_ROW) == 0 ? null : readRow(input, types),
        flags & (CASCADE | RESTART_IDENTITY | STARTS_STATEMENT));
  }

  byte[] encode() {
    var output = new BinaryWriter(128);
    OPERATION_CODEC.write(operation, output);
    output.writeByte(
        truncateOptions | (oldRow == null ? 0 : HAS_OLD_ROW) | (newRow == null ? 0 : HAS_NEW_ROW));
    if (oldRow != null) {
      writeRow(output, oldRow);
    }
    if (newRow != null) {
      writeRow(output, newRow);
    }
    return output.toByteArray();
  }

  private static void writeRow(BinaryWriter output, @Nullable Object[] row) {
    for (int first = 0; first < row.length; first += Byte.SIZE) {
      int nullBits = 0;
      for (int i = first; i < Math.min(row.length, first + Byte.SIZE); i++) {
        nullBits |= row[i] == null ? 1 << (i - first) : 0;
      }
      output.writeByte(nullBits);
    }
    for (Object value : row) {
      if (value != null) {
        ValueCodec.writeValue(output, value);
      }
    }
  }

  private static @Nullable Object[] readRow(BinaryReader input, SqlType[] types) {
    byte[] nullBits = input.readRaw(Math.ceilDiv(types.length, Byte.SIZE));
    @Nullable Object[] row = new Object[types.length];
    for (int i = 0; i < row.length; i++) {
      if ((nullBits[i / Byte.SIZE] & (1 << (i % Byte.SIZE))) == 0) {
        row[i] = ValueCodec.readValue(input, types[i]);
      }
    }
    return row;
  }
}
