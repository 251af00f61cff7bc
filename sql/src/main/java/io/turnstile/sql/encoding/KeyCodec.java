package io.turnstile.sql.encoding;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes values as components of {@link KeyLayout}, so that byte order is SQL order. */
public final class KeyCodec {
  private static final int NULL_TAG = 0xFE;
  private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  private KeyCodec() {}

  public static boolean isIndexable(SqlType type) {
    return type.isComparable() && type != SqlType.JSONB && !type.isArray();
  }

  /** Returns false for the types whose equal values can differ, such as 1.0 and 1.00. */
  public static boolean isDecodable(SqlType type) {
    return type != SqlType.FLOAT4
        && type != SqlType.FLOAT8
        && type != SqlType.NUMERIC
        && type != SqlType.CHAR
        && type != SqlType.INTERVAL;
  }

  /** Returns whether values of the two types have the same representation and order. */
  public static boolean isCompatible(SqlType left, SqlType right) {
    return getFamily(left) == getFamily(right);
  }

  private static SqlType getFamily(SqlType type) {
    return switch (type.getKind()) {
      case INT2, INT4 -> SqlType.INT8;
      case FLOAT4 -> SqlType.FLOAT8;
      case CIDR -> SqlType.INET;
      case VARCHAR, NAME -> SqlType.TEXT;
      default -> type;
    };
  }

  public static void writeComponent(BinaryWriter key, SqlType type, @Nullable Object value) {
    Limits.reserveForCopy(key.getSizeBytes(), value);
    switch (value) {
      case null -> KeyLayout.writeNull(key);
      case Long integer -> KeyLayout.writeInteger(key, integer);
      case String text -> {
        String significantText = type == SqlType.CHAR ? (String) type.normalize(text) : text;
        KeyLayout.writeBytes(key, significantText.getBytes(StandardCharsets.UTF_8));
      }
      case UUID uuid -> KeyLayout.writeUuid(key, uuid);
      case Boolean flag -> KeyLayout.writeInteger(key, flag ? 1 : 0);
      case byte[] bytes -> KeyLayout.writeBytes(key, bytes);
      case Double number -> {
        long bits = Double.doubleToLongBits(number + 0.0);
        KeyLayout.writeInteger(key, bits < 0 ? bits ^ Long.MAX_VALUE : bits);
      }
      case BigDecimal number -> KeyLayout.writeBytes(key, encodeDecimal(number));
      case Interval interval -> {
        BigDecimal microseconds =
            BigDecimal.valueOf(interval.months() * 30L + interval.days())
                .multiply(BigDecimal.valueOf(MICROSECONDS_PER_DAY))
                .add(BigDecimal.valueOf(interval.microseconds()));
        KeyLayout.writeBytes(key, encodeDecimal(microseconds));
      }
      default -> throw new IllegalArgumentException("type=" + type + " has no key encoding");
    }
  }

  /** Writes the sign, the decimal exponent and the digits; a negative number's are inverted. */
  private static byte[] encodeDecimal(BigDecimal number) {
    var output = new BinaryWriter(16);
    output.writeByte(number.signum() + 2);
    if (number.signum() != 0) {
      int mask = number.signum() < 0 ? -1 : 0;
      output.writeInt((number.precision() - number.scale()) ^ Integer.MIN_VALUE ^ mask);
      String digits = number.unscaledValue().abs().toString();
      int digitCount = digits.length();
      while (digits.charAt(digitCount - 1) == '0') {
        digitCount--;
      }
      for (int i = 0; i < digitCount; i += 2) {
        int pair =
            (digits.charAt(i) - '0') * 10 + (i + 1 < digitCount ? digits.charAt(i + 1) - '0' : 0);
        output.writeByte((pair + 2) ^ mask);
      }
      output.writeByte(1 ^ mask);
    }
    return output.toByteArray();
  }

  static boolean isNull(byte[] key, int start) {
    return (key[start] & 0xFF) == NULL_TAG;
  }

  /** Decodes the component from {@code start} to {@code end} exclusive, if {@link #isDecodable}. */
  static @Nullable Object readComponent(byte[] key, int start, int end, SqlType type) {
    if (isNull(key, start)) {
      return null;
    }
    return switch (type.getKind()) {
      case TEXT, VARCHAR, NAME, CHAR_CODE ->
          new String(readBytes(key, start, end), StandardCharsets.UTF_8);
      case BYTEA, INET, CIDR -> readBytes(key, start, end);
      case UUID -> {
        ByteBuffer buffer = ByteBuffer.wrap(key);
        yield new UUID(buffer.getLong(start + 1), buffer.getLong(start + 9));
      }
      case BOOL -> end - start > 1;
      default -> KeyLayout.readInteger(key, start);
    };
  }

  private static byte[] readBytes(byte[] key, int start, int end) {
    byte[] bytes = new byte[end - start - 2];
    int length = 0;
    for (int i = start + 1; i < end - 1; i += key[i] == 0 ? 2 : 1) {
      bytes[length++] = key[i];
    }
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }
}
