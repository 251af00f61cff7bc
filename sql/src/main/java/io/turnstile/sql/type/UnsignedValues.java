package io.turnstile.sql.type;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of {@code pg_lsn} and {@code xid8}: unsigned 64-bit numbers, held with the highest bit
 * inverted so that they compare and index like a {@code bigint}.
 */
public final class UnsignedValues {
  private static final Pattern LSN = Pattern.compile("([0-9A-Fa-f]{1,8})/([0-9A-Fa-f]{1,8})");

  private UnsignedValues() {}

  public static long fromBits(long unsignedBits) {
    return unsignedBits ^ Long.MIN_VALUE;
  }

  public static long toBits(long value) {
    return value ^ Long.MIN_VALUE;
  }

  /** Returns the unsigned bits of {@code text}. */
  public static long parseLsn(String text) {
    Matcher parts = LSN.matcher(text);
    if (!parts.matches()) {
      throw TextFormat.createInvalidSyntax(SqlType.PG_LSN, text);
    }
    return Long.parseLong(parts.group(1), 16) << Integer.SIZE | Long.parseLong(parts.group(2), 16);
  }

  public static String formatLsn(long unsignedBits) {
    return "%X/%X".formatted(unsignedBits >>> Integer.SIZE, (int) unsignedBits);
  }

  static long parseTransactionId(String text) {
    try {
      return Long.parseUnsignedLong(text.strip());
    } catch (NumberFormatException _) {
      throw TextFormat.createInvalidSyntax(SqlType.XID8, text);
    }
  }

  public static BigDecimal toNumeric(long value) {
    return new BigDecimal(Long.toUnsignedString(toBits(value)));
  }
}
