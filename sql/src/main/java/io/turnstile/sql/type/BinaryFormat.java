package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The binary wire format of each type. */
public final class BinaryFormat {
  private static final byte JSONB_VERSION = 1;
  private static final int NUMERIC_NEGATIVE = 0x4000;

  private BinaryFormat() {}

  public static byte[] encode(SqlType type, Object value) {
    return switch (type.getKind()) {
      case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
      case INT2 -> ByteBuffer.allocate(2).putShort(((Long) value).shortValue()).array();
      case INT4, DATE ->
          ByteBuffer.allocate(4)
              .putInt(Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE))
              .array();
      case OID -> ByteBuffer.allocate(4).putInt(((Long) value).intValue()).array();
      case PG_LSN, XID8 -> encode(SqlType.INT8, UnsignedValues.toBits((Long) value));
      case OBJECT_REFERENCE -> encode(SqlType.OID, ((ObjectReference) value).oid());
      case FLOAT4 -> ByteBuffer.allocate(4).putFloat(((Double) value).floatValue()).array();
      case INT8, TIME, TIMESTAMP, TIMESTAMPTZ ->
          ByteBuffer.allocate(8).putLong((Long) value).array();
      case FLOAT8 -> ByteBuffer.allocate(8).putDouble((Double) value).array();
      case NUMERIC -> encodeNumeric((BigDecimal) value);
      case TEXT, VARCHAR, CHAR, NAME, JSON, UNKNOWN, VOID, ENUM, ENUM_LABEL ->
          type.formatText(value, OutputStyle.CANONICAL).getBytes(StandardCharsets.UTF_8);
      case CHAR_CODE -> Arrays.copyOf(((String) value).getBytes(StandardCharsets.UTF_8), 1);
      case JSONB -> ((char) JSONB_VERSION + (String) value).getBytes(StandardCharsets.UTF_8);
      case INET, CIDR -> NetworkAddress.fromValue((byte[]) value).encodeBinary(type);
      case BYTEA -> (byte[]) value;
      case UUID ->
          ByteBuffer.allocate(16)
              .putLong(((UUID) value).getMostSignificantBits())
              .putLong(((UUID) value).getLeastSignificantBits())
              .array();
      case INTERVAL ->
          ByteBuffer.allocate(16)
              .putLong(((Interval) value).microseconds())
              .putInt(((Interval) value).days())
              .putInt(((Interval) value).months())
              .array();
      case RECORD -> encodeRecord(type.getFields(), (List<?>) value);
      case ARRAY -> encodeArray(type.getElementType(), (List<?>) value);
    };
  }

  /** Decodes all remaining bytes of the heap buffer {@code input}, or fails with {@code 22P03}. */
  public static Object decode(SqlType type, ByteBuffer input) {
    try {
      Object value = decodePrefix(type, input);
      if (input.hasRemaining()) {
        throw createInvalidFormat(type);
      }
      return value;
    } catch (BufferUnderflowException exception) {
      throw createInvalidFormat(type);
    }
  }

  private static Object decodePrefix(SqlType type, ByteBuffer input) {
    return switch (type.getKind()) {
      case BOOL -> input.get() != 0;
      case INT2 -> (long) input.getShort();
      case INT4 -> (long) input.getInt();
      case INT8 -> input.getLong();
      case FLOAT8 -> input.getDouble();
      case NUMERIC -> decodeNumeric(input);
      case TEXT, VARCHAR, CHAR, NAME, JSON, UNKNOWN, VOID, ENUM, ENUM_LABEL ->
          type.parseText(decodeText(input), SqlTimeZone.UTC);
      case CHAR_CODE ->
          type.parseText(Character.toString(input.get() & 0xFF).replace("\0", ""), SqlTimeZone.UTC);
      case OID -> Integer.toUnsignedLong(input.getInt());
      case PG_LSN, XID8 -> UnsignedValues.fromBits(input.getLong());
      case FLOAT4 -> (double) input.getFloat();
      case TIME -> {
        long time = input.getLong();
        if (time < 0 || time > DateTimes.MICROS_PER_DAY) {
          throw DateTimes.createOutOfRange("time");
        }
        yield time;
      }
      case INET, CIDR ->
          NetworkAddress.decodeBinary(type, input)
              .orElseThrow(() -> createInvalidFormat(type))
              .toValue();
      case BYTEA -> readRemaining(input);
      case UUID -> new UUID(input.getLong(), input.getLong());
      case DATE -> {
        int date = input.getInt();
        yield date == Integer.MIN_VALUE
            ? Long.MIN_VALUE
            : date == Integer.MAX_VALUE ? Long.MAX_VALUE : DateTimes.checkDate(date);
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        long timestamp = input.getLong();
        yield DateTimes.isInfinite(timestamp) ? timestamp : DateTimes.checkTimestamp(timestamp);
      }
      case INTERVAL -> {
        long microseconds = input.getLong();
        int days = input.getInt();
        yield new Interval(input.getInt(), days, microseconds);
      }
      case JSONB -> {
        if (input.get() != JSONB_VERSION) {
          throw createInvalidFormat(type);
        }
        yield Json.format(Json.parse(decodeText(input)));
      }
      case OBJECT_REFERENCE, RECORD ->
          throw SqlException.createUnsupported("input of type " + type);
      case ARRAY -> decodeArray(type, input);
    };
  }

  private static String decodeText(ByteBuffer input) {
    byte[] bytes = readRemaining(input);
    return Strings.decodeUtf8(bytes, 0, bytes.length);
  }

  private static byte[] readRemaining(ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return bytes;
  }

  /** Writes digit count, weight, sign, scale and the digits in base 10,000. */
  private static byte[] encodeNumeric(BigDecimal value) {
    int fractionGroupCount = Math.ceilDiv(value.scale(), 4);
    String digits =
        value.signum() == 0
            ? ""
            : value.abs().movePointRight(4 * fractionGroupCount).toBigIntegerExact().toString();
    int groupCount = Math.ceilDiv(digits.length(), 4);
    int weight = groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1;
    digits = "0".repeat(4 * groupCount - digits.length()) + digits;
    while (groupCount > 0 && digits.startsWith("0000", 4 * groupCount - 4)) {
      groupCount--;
    }
    ByteBuffer output = ByteBuffer.allocate(8 + 2 * groupCount);
    output.putShort((short) groupCount).putShort((short) weight);
    output
        .putShort((short) (value.signum() < 0 ? NUMERIC_NEGATIVE : 0))
        .putShort((short) value.scale());
    for (int index = 0; index < groupCount; index++) {
      output.putShort((short) Integer.parseInt(digits, 4 * index, 4 * index + 4, 10));
    }
    return output.array();
  }

  private static BigDecimal decodeNumeric(ByteBuffer input) {
    int groupCount = input.getChar();
    int weight = input.getShort();
    int sign = input.getChar();
    int scale = input.getChar();
    if (sign == 0xC000 || sign == 0xD000 || sign == 0xF000) {
      throw Numbers.createNonFiniteNumeric();
    }
    if ((sign != 0 && sign != NUMERIC_NEGATIVE) || scale > Numbers.MAX_SCALE) {
      throw createInvalidFormat(SqlType.NUMERIC);
    }
    var digits = new StringBuilder(sign == 0 ? "0" : "-0");
    for (int index = 0; index < groupCount; index++) {
      int group = input.getChar();
      if (group >= 10_000) {
        throw createInvalidFormat(SqlType.NUMERIC);
      }
      digits.append(Integer.toString(10_000 + group), 1, 5);
    }
    return Numbers.checkNumeric(
        new BigDecimal(new BigInteger(digits.toString()), 4 * (groupCount - weight - 1))
            .setScale(scale, RoundingMode.DOWN));
  }

  private static byte[] encodeArray(SqlType elementType, List<?> elements) {
    ByteBuffer header = ByteBuffer.allocate(elements.isEmpty() ? 12 : 20);
    header.putInt(elements.isEmpty() ? 0 : 1);
    header.putInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0).putInt(elementType.getOid());
    if (!elements.isEmpty()) {
      header.putInt(elements.size()).putInt((int) ZeroBasedList.getLowerBound(elements));
    }
    var output = new ByteArrayOutputStream();
    output.writeBytes(header.array());
    for (Object element : elements) {
      writeElement(output, elementType, element);
    }
    return output.toByteArray();
  }

  private static byte[] encodeRecord(List<SqlType.Field> fields, List<?> values) {
    var output = new ByteArrayOutputStream();
    output.writeBytes(ByteBuffer.allocate(4).putInt(fields.size()).array());
    for (int i = 0; i < fields.size(); i++) {
      output.writeBytes(ByteBuffer.allocate(4).putInt(fields.get(i).type().getOid()).array());
      writeElement(output, fields.get(i).type(), values.get(i));
    }
    return output.toByteArray();
  }

  private static void writeElement(
      ByteArrayOutputStream output, SqlType type, @Nullable Object value) {
    byte[] bytes = value == null ? new byte[0] : encode(type, value);
    output.writeBytes(ByteBuffer.allocate(4).putInt(value == null ? -1 : bytes.length).array());
    output.writeBytes(bytes);
  }

  private static List<@Nullable Object> decodeArray(SqlType type, ByteBuffer input) {
    int dimensionCount = input.getInt();
    int flags = input.getInt();
    if (dimensionCount < 0
        || (flags & ~1) != 0
        || input.getInt() != type.getElementType().getOid()) {
      throw createInvalidFormat(type);
    }
    int elementCount = dimensionCount == 0 ? 0 : input.getInt();
    int lowerBound = dimensionCount == 0 ? 1 : input.getInt();
    if (dimensionCount > 1 || (lowerBound != 1 && elementCount > 0)) {
      throw SqlException.createUnsupported("an array with several dimensions or explicit bounds");
    }
    if (elementCount < 0) {
      throw createInvalidFormat(type);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    var counter = new ElementCounter();
    for (int index = 0; index < elementCount; index++) {
      int length = input.getInt();
      if (length == -1) {
        elements.add(counter.countElement(null));
        continue;
      }
      if (length < 0 || length > input.remaining()) {
        throw createInvalidFormat(type);
      }
      elements.add(
          counter.countElement(
              decode(type.getElementType(), input.slice(input.position(), length))));
      input.position(input.position() + length);
    }
    return elements;
  }

  private static SqlException createInvalidFormat(SqlType type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + type.getDisplayName());
  }
}
