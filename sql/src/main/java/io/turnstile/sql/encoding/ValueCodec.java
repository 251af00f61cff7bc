package io.turnstile.sql.encoding;

import static io.turnstile.sql.type.ZigzagVarints.readSigned;
import static io.turnstile.sql.type.ZigzagVarints.writeSigned;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.ZeroBasedList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The stored form of one non-null value in a row; see docs/formats.md. */
public final class ValueCodec {
  private ValueCodec() {}

  public static byte[] encodeValue(Object value) {
    var output = new BinaryWriter(32);
    writeValue(output, value);
    return output.toByteArray();
  }

  /**
   * Like {@link #writeValue}, but packs the tokens of a text. The result can differ between
   * releases, so it does not suit an index entry, which {@code verify} computes again.
   */
  static void writePackedValue(BinaryWriter output, Object value) {
    if (value instanceof String text) {
      Limits.reserveForCopy(output.getSizeBytes(), text);
      output.writeBytes(TokenPacker.packText(text.getBytes(StandardCharsets.UTF_8)));
    } else {
      writeValue(output, value);
    }
  }

  public static void writeValue(BinaryWriter output, Object value) {
    Limits.reserveForCopy(output.getSizeBytes(), value);
    switch (value) {
      case Long integer -> writeSigned(output, integer);
      case String text -> output.writeBytes(text.getBytes(StandardCharsets.UTF_8));
      case UUID uuid -> {
        output.writeLong(uuid.getMostSignificantBits());
        output.writeLong(uuid.getLeastSignificantBits());
      }
      case Boolean flag -> output.writeByte(flag ? 1 : 0);
      case byte[] bytes -> output.writeBytes(bytes);
      case Double number -> output.writeLong(Double.doubleToLongBits(number));
      case BigDecimal number -> {
        writeSigned(output, number.scale());
        output.writeBytes(number.unscaledValue().toByteArray());
      }
      case Interval interval -> {
        writeSigned(output, interval.months());
        writeSigned(output, interval.days());
        writeSigned(output, interval.microseconds());
      }
      case List<?> elements -> writeArray(output, elements);
      default -> throw new IllegalArgumentException(value.getClass() + " has no row encoding");
    }
  }

  public static Object readValue(BinaryReader input, SqlType type) {
    return switch (type.getKind()) {
      case INT2, INT4, INT8, OID, PG_LSN, XID8, ENUM, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          readSigned(input);
      case TEXT, VARCHAR, CHAR, NAME, CHAR_CODE, JSON, JSONB ->
          TokenPacker.unpackText(input.readBytes());
      case UUID -> new UUID(input.readLong(), input.readLong());
      case BOOL -> input.readUnsignedByte() != 0;
      case BYTEA, INET, CIDR -> input.readBytes();
      case ARRAY -> readArray(input, type.getElementType());
      case FLOAT4, FLOAT8 -> Double.longBitsToDouble(input.readLong());
      case NUMERIC -> {
        int scale = (int) readSigned(input);
        yield readDecimal(input, scale);
      }
      case INTERVAL ->
          new Interval((int) readSigned(input), (int) readSigned(input), readSigned(input));
      default -> throw new IllegalArgumentException("type=" + type + " has no row encoding");
    };
  }

  private static BigDecimal readDecimal(BinaryReader input, int scale) {
    int length = input.readLength();
    if (length == 0 || length > Long.BYTES) {
      return new BigDecimal(new BigInteger(input.readRaw(length)), scale);
    }
    long unscaledValue = (byte) input.readUnsignedByte();
    for (int i = 1; i < length; i++) {
      unscaledValue = unscaledValue << Byte.SIZE | input.readUnsignedByte();
    }
    return BigDecimal.valueOf(unscaledValue, scale);
  }

  static void skipValue(BinaryReader input, SqlType type) {
    switch (type.getKind()) {
      case INT2, INT4, INT8, OID, PG_LSN, XID8, ENUM, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          input.readVarLong();
      case TEXT, VARCHAR, CHAR, NAME, CHAR_CODE, JSON, JSONB, BYTEA, INET, CIDR ->
          input.skipBytes(input.readLength());
      case UUID -> input.skipBytes(2 * Long.BYTES);
      default -> readValue(input, type);
    }
  }

  private static void writeArray(BinaryWriter output, List<?> elements) {
    if (ZeroBasedList.getLowerBound(elements) != 1) {
      throw SqlException.createUnsupported("storing an array whose first subscript is 0");
    }
    output.writeVarLong(elements.size());
    for (Object element : elements) {
      output.writeByte(element == null ? 0 : 1);
      if (element != null) {
        writeValue(output, element);
      }
    }
  }

  private static List<@Nullable Object> readArray(BinaryReader input, SqlType elementType) {
    @Nullable Object[] elements = new Object[input.readLength()];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = input.readUnsignedByte() == 0 ? null : readValue(input, elementType);
    }
    return Arrays.asList(elements);
  }
}
