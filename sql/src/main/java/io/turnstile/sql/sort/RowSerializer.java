package io.turnstile.sql.sort;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.encoding.ValueCodec;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.ZeroBasedList;
import io.turnstile.sql.type.ZigzagVarints;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes the contents of slots, without knowing their types, for the duration of a statement. */
final class RowSerializer {
  private enum Tag {
    NULL(null),
    LONG(SqlType.INT8),
    STRING(SqlType.TEXT),
    UUID(SqlType.UUID),
    BOOLEAN(SqlType.BOOL),
    BYTES(SqlType.BYTEA),
    DOUBLE(SqlType.FLOAT8),
    DECIMAL(SqlType.NUMERIC),
    INTERVAL(SqlType.INTERVAL),
    /** A decimal whose digits fit a {@code long}. */
    SMALL_DECIMAL(null),
    ROW(null),
    LIST(null),
    ZERO_BASED_LIST(null),
    REFERENCE(null),
    RETAINED(null);

    /** A type of such values, if {@link ValueCodec} encodes them. */
    @SuppressWarnings("ImmutableEnumChecker") // SqlType is immutable.
    private final @Nullable SqlType type;

    Tag(@Nullable SqlType type) {
      this.type = type;
    }
  }

  private static final Tag[] TAGS = Tag.values();
  private static final int MAX_SMALL_DECIMAL_DIGITS = 18;

  private final Workspace workspace;

  /** What is not an SQL value, such as a deferred error, stays on the heap. */
  private final List<Object> retainedObjects = new ArrayList<>();

  RowSerializer(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Writes the first {@code length} values of {@code row}. */
  void writeRow(BinaryWriter output, @Nullable Object[] row, int length) {
    output.writeVarLong(length);
    for (int i = 0; i < length; i++) {
      writeValue(output, row[i]);
    }
  }

  @Nullable Object[] readRow(BinaryReader input) {
    @Nullable Object[] row = new Object[(int) input.readVarLong()];
    for (int i = 0; i < row.length; i++) {
      row[i] = readValue(input);
    }
    return row;
  }

  @SuppressWarnings("EnumOrdinal") // The encoding does not outlive the process.
  private void writeValue(BinaryWriter output, @Nullable Object value) {
    Tag tag = getTag(value);
    output.writeByte(tag.ordinal());
    if (value == null) {
      return;
    }
    if (tag.type != null) {
      ValueCodec.writeValue(output, value);
    } else if (value instanceof BigDecimal number) {
      ZigzagVarints.writeSigned(output, number.scaleByPowerOfTen(number.scale()).longValue());
      ZigzagVarints.writeSigned(output, number.scale());
    } else if (value instanceof Object[] row) {
      writeRow(output, row, row.length);
    } else if (value instanceof List<?> list) {
      writeRow(output, list.toArray(), list.size());
    } else if (value instanceof ObjectReference(long oid, String name)) {
      output.writeLong(oid);
      output.writeString(name);
    } else {
      if (retainedObjects.isEmpty() || !retainedObjects.getLast().equals(value)) {
        workspace.reserveBytes(MemoryPool.estimateSizeBytes(value));
        retainedObjects.add(value);
      }
      output.writeVarLong(retainedObjects.size() - 1);
    }
  }

  private static Tag getTag(@Nullable Object value) {
    return switch (value) {
      case null -> Tag.NULL;
      case Long _ -> Tag.LONG;
      case String _ -> Tag.STRING;
      case Object[] _ -> Tag.ROW;
      case BigDecimal number ->
          number.precision() <= MAX_SMALL_DECIMAL_DIGITS ? Tag.SMALL_DECIMAL : Tag.DECIMAL;
      case UUID _ -> Tag.UUID;
      case Boolean _ -> Tag.BOOLEAN;
      case byte[] _ -> Tag.BYTES;
      case Double _ -> Tag.DOUBLE;
      case Interval _ -> Tag.INTERVAL;
      case ZeroBasedList _ -> Tag.ZERO_BASED_LIST;
      case List<?> _ -> Tag.LIST;
      case ObjectReference _ -> Tag.REFERENCE;
      default -> Tag.RETAINED;
    };
  }

  private @Nullable Object readValue(BinaryReader input) {
    Tag tag = TAGS[input.readUnsignedByte()];
    return switch (tag) {
      case NULL -> null;
      case LONG, STRING, UUID, BOOLEAN, BYTES, DOUBLE, DECIMAL, INTERVAL ->
          ValueCodec.readValue(input, Objects.requireNonNull(tag.type));
      case SMALL_DECIMAL ->
          BigDecimal.valueOf(
              ZigzagVarints.readSigned(input), (int) ZigzagVarints.readSigned(input));
      case ROW -> readRow(input);
      case LIST -> Arrays.asList(readRow(input));
      case ZERO_BASED_LIST -> new ZeroBasedList(Arrays.asList(readRow(input)));
      case REFERENCE -> new ObjectReference(input.readLong(), input.readString());
      case RETAINED -> retainedObjects.get((int) input.readVarLong());
    };
  }
}
