package io.turnstile.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.SqlException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Mutated input must give a value that formats and reads back equal, or a SQL error. */
final class FormatFuzzTest {
  private static final SqlTimeZone TIME_ZONE =
      TimeZones.findByName("Australia/Lord_Howe", SqlTimeZone.UTC).orElseThrow();
  private static final String ALPHABET = "0123456789999-+.:/ ,eETPMx\\\"{}[]é";
  private static final Map<SqlType, String> VALID_INPUTS =
      sortByOid(
          Map.of(
              SqlType.INT4,
              "-12345",
              SqlType.FLOAT8,
              "1.5e-30",
              SqlType.NUMERIC,
              "-12345.678900",
              SqlType.BYTEA,
              "\\x00ff10",
              SqlType.UUID,
              "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
              SqlType.DATE,
              "2024-02-29",
              SqlType.TIMESTAMPTZ,
              "2024-02-29 12:34:56.789+05:30",
              SqlType.INTERVAL,
              "1 year -2 days 03:04:05.6",
              SqlType.JSONB,
              "{\"a\": [1.5, null, \"\\u00e9\"]}",
              SqlType.TEXT_ARRAY,
              "{a,\"b \\\"c\",NULL}"));

  private final Random random = new Random(Long.getLong("turnstile.seed", 1));

  @Test
  void mutatedTextRoundTripsOrIsRefused() {
    VALID_INPUTS.forEach(
        (type, valid) -> {
          int acceptedCount = 0;
          for (int iteration = 0; iteration < 5000; iteration++) {
            var text = new StringBuilder(valid);
            for (int count = random.nextInt(4); count >= 0; count--) {
              int index = random.nextInt(text.length());
              text.replace(
                  index,
                  index + random.nextInt(2),
                  String.valueOf(ALPHABET.charAt(random.nextInt(ALPHABET.length()))));
            }
            acceptedCount += checkRoundTrip(type, () -> type.parseText(text.toString(), TIME_ZONE));
          }
          assertThat(acceptedCount).as("accepted inputs of %s", type).isBetween(1, 4999);
        });
  }

  @Test
  void mutatedBinaryRoundTripsOrIsRefused() {
    VALID_INPUTS.forEach(
        (type, valid) -> {
          int acceptedCount = 0;
          for (int iteration = 0; iteration < 400; iteration++) {
            byte[] encoded = BinaryFormat.encode(type, type.parseText(valid, TIME_ZONE));
            byte[] bytes = Arrays.copyOf(encoded, encoded.length + random.nextInt(-1, 2));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            acceptedCount +=
                checkRoundTrip(type, () -> BinaryFormat.decode(type, ByteBuffer.wrap(bytes)));
          }
          assertThat(acceptedCount).as("accepted inputs of %s", type).isPositive();
        });
  }

  private static Map<SqlType, String> sortByOid(Map<SqlType, String> inputs) {
    Map<SqlType, String> sorted = new TreeMap<>(Comparator.comparingInt(SqlType::getOid));
    sorted.putAll(inputs);
    return sorted;
  }

  /** Returns 1 if the input was accepted, and 0 if it was refused. */
  private static int checkRoundTrip(SqlType type, Supplier<Object> decoder) {
    Object value;
    try {
      value = decoder.get();
    } catch (SqlException exception) {
      return 0;
    }
    String text = type.formatText(value, new OutputStyle(TIME_ZONE, false));
    assertThat(type.compare(type.parseText(text, TIME_ZONE), value)).as(text).isZero();
    assertThat(BinaryFormat.decode(type, ByteBuffer.wrap(BinaryFormat.encode(type, value))))
        .as(text)
        .isEqualTo(value);
    return 1;
  }
}
