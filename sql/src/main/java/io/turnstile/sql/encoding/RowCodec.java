package io.turnstile.sql.encoding;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored value of a table's rows: a column count, a null bitmap, and the non-null values of the
 * columns that cannot be decoded from the key. A row in memory has one element per table column.
 */
public final class RowCodec {
  private final IndexCodec primaryIndex;
  private final int[] storedColumnIndexes;
  private final SqlType[] storedTypes;
  private final @Nullable Object[] missingValues;
  private final boolean[] isLive;

  public RowCodec(TableDefinition table) {
    List<ColumnDefinition> columns = table.columns();
    IndexCodec keyCodec = new IndexCodec(table, table.getPrimaryIndex());
    primaryIndex = keyCodec;
    storedColumnIndexes =
        IntStream.range(0, columns.size()).filter(i -> !keyCodec.canDecode(i)).toArray();
    storedTypes = new SqlType[storedColumnIndexes.length];
    missingValues = new Object[storedColumnIndexes.length];
    for (int i = 0; i < storedColumnIndexes.length; i++) {
      ColumnDefinition column = columns.get(storedColumnIndexes[i]);
      storedTypes[i] = column.getType();
      if (column.missingValue().isPresent()) {
        missingValues[i] =
            ValueCodec.readValue(new BinaryReader(column.missingValue().get()), storedTypes[i]);
      }
    }
    isLive = new boolean[columns.size()];
    for (int i = 0; i < isLive.length; i++) {
      isLive[i] = columns.get(i).isStored();
    }
  }

  public IndexCodec getPrimaryIndex() {
    return primaryIndex;
  }

  public byte[] encodeValue(@Nullable Object[] row) {
    int count = storedColumnIndexes.length;
    var output = new BinaryWriter(32 + 16 * count);
    output.writeVarLong(count);
    for (int first = 0; first < count; first += 8) {
      int nullBits = 0;
      for (int i = first; i < Math.min(count, first + 8); i++) {
        nullBits |= row[storedColumnIndexes[i]] == null ? 1 << (i & 7) : 0;
      }
      output.writeByte(nullBits);
    }
    for (int columnIndex : storedColumnIndexes) {
      Object value = row[columnIndex];
      if (value != null) {
        ValueCodec.writePackedValue(output, value);
      }
    }
    return output.toByteArray();
  }

  public @Nullable Object[] decodeRow(byte[] key, byte[] value) {
    @Nullable Object[] row = new Object[isLive.length];
    decodeRow(key, value, isLive, row, 0);
    return row;
  }

  /** Stores the columns that {@code isNeeded} selects at {@code offset} + their index. */
  public void decodeRow(
      byte[] key, byte[] value, boolean[] isNeeded, @Nullable Object[] output, int offset) {
    primaryIndex.decodeKey(key, isNeeded, output, offset);
    int neededCount = storedColumnIndexes.length;
    while (neededCount > 0 && !isNeeded[storedColumnIndexes[neededCount - 1]]) {
      neededCount--;
    }
    var input = new BinaryReader(value);
    int storedCount = (int) input.readVarLong();
    int bitmapOffset = value.length - input.getRemainingBytes();
    input.skipBytes((storedCount + 7) / 8);
    for (int i = 0; i < neededCount; i++) {
      int columnIndex = storedColumnIndexes[i];
      if (i >= storedCount) {
        output[offset + columnIndex] = missingValues[i];
      } else if ((value[bitmapOffset + (i >> 3)] & (1 << (i & 7))) != 0) {
        output[offset + columnIndex] = null;
      } else if (isNeeded[columnIndex]) {
        output[offset + columnIndex] = ValueCodec.readValue(input, storedTypes[i]);
      } else {
        ValueCodec.skipValue(input, storedTypes[i]);
      }
    }
  }
}
