package io.turnstile.sql.function;

import static io.turnstile.sql.type.SqlType.BYTEA;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.Strings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Functions on {@code bytea}, hashes and encodings. */
final class ByteFunctions {
  private static final int BASE64_LINE_LENGTH = 76;

  private static final Pattern WHITESPACE = Pattern.compile("[ \t\r\n]");

  private ByteFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add("||", BYTEA, BYTEA, BYTEA, ByteFunctions::concatenate);
    for (String name : List.of("length", "octet_length")) {
      registry.add(name, BYTEA, INT4, (byte[] bytes) -> (long) bytes.length);
    }
    for (String name : List.of("substr", "substring")) {
      registry.add(
          name,
          BYTEA,
          INT4,
          BYTEA,
          (byte[] bytes, Long start) -> slice(bytes, start - 1, Long.MAX_VALUE));
      registry.add(
          name,
          BYTEA,
          INT4,
          INT4,
          BYTEA,
          (byte[] bytes, Long start, Long count) ->
              slice(bytes, start - 1, start - 1 + StringFunctions.checkSubstringLength(count)));
    }
    MessageDigest md5 = createDigest("MD5");
    registry.add(
        "md5", BYTEA, TEXT, (byte[] bytes) -> HexFormat.of().formatHex(computeHash(md5, bytes)));
    registry.add(
        "md5",
        TEXT,
        TEXT,
        (String text) ->
            HexFormat.of().formatHex(computeHash(md5, text.getBytes(StandardCharsets.UTF_8))));
    for (int bitCount : new int[] {224, 256, 384, 512}) {
      MessageDigest sha = createDigest("SHA-" + bitCount);
      registry.add("sha" + bitCount, BYTEA, BYTEA, (byte[] bytes) -> computeHash(sha, bytes));
    }
    registry.add("encode", BYTEA, TEXT, TEXT, ByteFunctions::encodeBytes);
    registry.add("decode", TEXT, TEXT, BYTEA, ByteFunctions::decodeBytes);
  }

  private static byte[] concatenate(byte[] left, byte[] right) {
    Limits.checkValueLength((long) left.length + right.length);
    return ByteBuffer.allocate(left.length + right.length).put(left).put(right).array();
  }

  private static byte[] slice(byte[] bytes, long start, long end) {
    int first = Math.clamp(start, 0, bytes.length);
    return Arrays.copyOfRange(bytes, first, Math.clamp(end, first, bytes.length));
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks the digest algorithm " + algorithm, exception);
    }
  }

  /** Cloning the unused {@code prototype} avoids a provider lookup for each row. */
  private static byte[] computeHash(MessageDigest prototype, byte[] bytes) {
    try {
      return ((MessageDigest) prototype.clone()).digest(bytes);
    } catch (CloneNotSupportedException exception) {
      throw new IllegalStateException(
          "cannot clone the digest " + prototype.getAlgorithm(), exception);
    }
  }

  private static String encodeBytes(byte[] bytes, String encoding) {
    Limits.checkValueLength(2L * bytes.length);
    return switch (Strings.toLowerCase(encoding)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
              // PostgreSQL also terminates the last line if it is full and unpadded.
              + (bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? "\n" : "");
      case "escape" -> throw SqlException.createUnsupported("encode with the format escape");
      default -> throw createUnrecognizedEncoding(encoding);
    };
  }

  private static Object decodeBytes(String text, String encoding) {
    return switch (Strings.toLowerCase(encoding)) {
      case "hex" -> BYTEA.parseText("\\x" + text, SqlTimeZone.UTC);
      case "base64" -> decodeBase64(WHITESPACE.matcher(text).replaceAll(""));
      case "escape" -> throw SqlException.createUnsupported("decode with the format escape");
      default -> throw createUnrecognizedEncoding(encoding);
    };
  }

  private static byte[] decodeBase64(String text) {
    var error = new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid base64 sequence");
    if (text.length() % 4 != 0) {
      throw error;
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException exception) {
      throw error;
    }
  }

  private static SqlException createUnrecognizedEncoding(String encoding) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + encoding + "\"");
  }
}
