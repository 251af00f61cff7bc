package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Pattern;

/** The text input and output of each type. */
final class TextFormat {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");
  private static final Pattern RECORD_QUOTING = Pattern.compile("[()\",\\\\\\s]|^$");

  private TextFormat() {}

  static Object parse(SqlType type, String text, SqlTimeZone timeZone) {
    return switch (type.getKind()) {
      case TEXT, VARCHAR, CHAR, UNKNOWN, ENUM_LABEL -> text;
      case INT2, INT4, INT8 -> Numbers.parseInteger(type, text);
      case BOOL -> parseBoolean(text);
      case FLOAT4, FLOAT8 -> Numbers.parseFloat(type, text);
      case NUMERIC -> Numbers.parseNumeric(text);
      case NAME -> Strings.truncateName(text);
      case CHAR_CODE -> parseCharacterCode(text);
      case BYTEA -> text.startsWith("\\x") ? parseHexBytes(text) : parseEscapedBytes(text);
      case UUID -> parseUuid(text);
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, timeZone);
      case INTERVAL -> IntervalFormat.parse(text);
      case JSON -> JsonText.validate(text);
      case JSONB -> Json.format(Json.parse(text));
      case OID -> Numbers.parseOid(text);
      case PG_LSN -> UnsignedValues.fromBits(UnsignedValues.parseLsn(text));
      case XID8 -> UnsignedValues.fromBits(UnsignedValues.parseTransactionId(text));
      case INET, CIDR -> NetworkAddress.parse(type, text).toValue();
      case VOID -> "";
      case ENUM -> type.getEnumType().parseLabel(text);
      case OBJECT_REFERENCE, RECORD ->
          throw SqlException.createUnsupported("input of type " + type);
      case ARRAY ->
          type.isVector()
              ? ArrayValues.parseVector(type.getElementType(), text)
              : ArrayValues.parse(type.getElementType(), text, timeZone);
    };
  }

  static String format(SqlType type, Object value, OutputStyle style) {
    return switch (type.getKind()) {
      case TEXT, VARCHAR, CHAR, NAME, CHAR_CODE, UNKNOWN, VOID, ENUM_LABEL, JSON, JSONB ->
          (String) value;
      case INT2, INT4, INT8, OID, UUID -> value.toString();
      case PG_LSN -> UnsignedValues.formatLsn(UnsignedValues.toBits((Long) value));
      case XID8 -> Long.toUnsignedString(UnsignedValues.toBits((Long) value));
      case INET, CIDR -> NetworkAddress.fromValue((byte[]) value).format(type == SqlType.INET);
      case BOOL -> (Boolean) value ? "t" : "f";
      case FLOAT4, FLOAT8 -> Numbers.formatFloat(type, (Double) value);
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          DateTimes.format(type, (Long) value, style.timeZone());
      case INTERVAL ->
          style.hasIsoIntervals()
              ? IntervalFormat.formatIso((Interval) value)
              : IntervalFormat.format((Interval) value);
      case OBJECT_REFERENCE -> ((ObjectReference) value).name();
      case ENUM -> type.getEnumType().formatRank((Long) value);
      case RECORD -> formatRecord(type.getFields(), (List<?>) value, style);
      case ARRAY ->
          type.isVector()
              ? ArrayValues.formatVector((List<?>) value)
              : ArrayValues.format(type.getElementType(), (List<?>) value, style);
    };
  }

  private static String formatRecord(
      List<SqlType.Field> fields, List<?> values, OutputStyle style) {
    var result = new StringJoiner(",", "(", ")");
    for (int i = 0; i < fields.size(); i++) {
      Object value = values.get(i);
      String text = value == null ? "" : fields.get(i).type().formatText(value, style);
      result.add(
          value != null && RECORD_QUOTING.matcher(text).find()
              ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
              : text);
      Limits.checkValueLength(result.length());
    }
    return result.toString();
  }

  private static String parseCharacterCode(String text) {
    if (!text.isEmpty() && (text.charAt(0) > 127 || OCTAL_ESCAPE.matcher(text).matches())) {
      throw SqlException.createUnsupported("a \"char\" value outside ASCII or in octal");
    }
    return text.substring(0, Math.min(1, text.length()));
  }

  static SqlException createInvalidSyntax(SqlType type, String text) {
    boolean isTemporal =
        type.getCategory() == SqlType.Category.DATETIME || type == SqlType.INTERVAL;
    return new SqlException(
        isTemporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type " + type.getDisplayName() + ": \"" + text + "\"");
  }

  private static boolean parseBoolean(String text) {
    return switch (Strings.toLowerCase(Strings.stripWhitespace(text))) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw createInvalidSyntax(SqlType.BOOL, text);
    };
  }

  /** Accepts optional braces, and a hyphen after any group of four digits. */
  private static UUID parseUuid(String text) {
    boolean hasBraces = text.startsWith("{") && text.endsWith("}");
    int index = hasBraces ? 1 : 0;
    int end = text.length() - index;
    long high = 0;
    long low = 0;
    for (int digitIndex = 0; digitIndex < 32; digitIndex++) {
      if (digitIndex % 4 == 0 && digitIndex > 0 && index < end && text.charAt(index) == '-') {
        index++;
      }
      if (index >= end || !HexFormat.isHexDigit(text.charAt(index))) {
        throw createInvalidSyntax(SqlType.UUID, text);
      }
      high = high << 4 | low >>> 60;
      low = low << 4 | HexFormat.fromHexDigit(text.charAt(index++));
    }
    if (index != end) {
      throw createInvalidSyntax(SqlType.UUID, text);
    }
    return new UUID(high, low);
  }

  private static byte[] parseHexBytes(String text) {
    byte[] bytes = new byte[text.length() / 2];
    int length = 0;
    int index = 2;
    while (index < text.length()) {
      if (Strings.isWhitespace(text.charAt(index))) {
        index++;
        continue;
      }
      if (index + 1 == text.length()
          || !HexFormat.isHexDigit(text.charAt(index))
          || !HexFormat.isHexDigit(text.charAt(index + 1))) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data at offset " + index);
      }
      bytes[length++] = (byte) HexFormat.fromHexDigits(text, index, index + 2);
      index += 2;
    }
    return Arrays.copyOf(bytes, length);
  }

  private static byte[] parseEscapedBytes(String text) {
    byte[] input = text.getBytes(StandardCharsets.UTF_8);
    var output = new ByteArrayOutputStream(input.length);
    int index = 0;
    while (index < input.length) {
      if (input[index] != '\\') {
        output.write(input[index++]);
      } else if (index + 1 < input.length && input[index + 1] == '\\') {
        output.write('\\');
        index += 2;
      } else if (index + 3 < input.length
          && (input[index + 1] & ~3) == '0'
          && (input[index + 2] & ~7) == '0'
          && (input[index + 3] & ~7) == '0') {
        output.write(
            (input[index + 1] & 3) << 6 | (input[index + 2] & 7) << 3 | (input[index + 3] & 7));
        index += 4;
      } else {
        throw createInvalidSyntax(SqlType.BYTEA, text);
      }
    }
    return output.toByteArray();
  }
}
