package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares values, result types and SQLSTATEs of operators, functions and casts with PostgreSQL.
 */
final class FunctionDifferentialTest {
  /** Inputs by type, separated by {@code |}. */
  private static final Map<String, List<String>> SAMPLES = new LinkedHashMap<>();

  static {
    addSamples("bool", "t|f");
    addSamples("int2", "0|1|-1|7|32767|-32768");
    addSamples("int4", "0|1|2|-1|-3|5|33|2147483647|-2147483648");
    addSamples("int8", "0|-1|3|4294967296|9223372036854775807|-9223372036854775808");
    addSamples("float8", "0|-0|0.5|2.5|-1.5|3|1e-7|1e15|1.25e308|1e-300|NaN|Infinity|-Infinity");
    addSamples(
        "numeric", "0|0.00|1|2.5|-2.5|3.000|0.00001|9999.9999|10000|123456789012345678901234.5");
    addSamples("text", "|a|A b|ab |abcabc|%b_|a\\%|é😀z|\uffee|1|^a.*c$");
    addSamples("varchar", "|a|ab |12");
    addSamples("char(4)", "|a|ab|é");
    addSamples("bytea", "|\\x00ff|abc|\\x80");
    addSamples("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-8000-000000000000");
    addSamples("date", "2024-02-29|2023-01-31|1999-12-31|2021-01-03|0044-03-15 BC|infinity");
    addSamples(
        "timestamp",
        "2024-03-10 02:30:00|2024-11-03 01:30:00.25|1969-12-31 23:59:59.999999|2000-01-01|-infinity");
    addSamples(
        "timestamptz",
        "2024-03-10 07:00:00+00|2024-01-31 12:34:56.789-03:30|1900-01-01 00:00:00+00|infinity");
    addSamples(
        "interval",
        "0|1 mon|30 days|-1 day 02:03:04.5|1 year 2 mons -3 days|100 hours|-0.000001 sec");
    addSamples(
        "jsonb",
        "null|1|1.0|\"a\"|true|[]|[1, \"a\", [2]]|{}|{\"a\": {\"b\": [1]}, \"1\": null}|{\"a\": 1}");
    addSamples("float4", "0|-0|0.1|-2.5|1e6|123456|16777216|3.4e38|1e-45|NaN|Infinity");
    addSamples("time", "00:00|24:00|13:45:30.25");
    addSamples("json", "null| 1.0|\"a\"|[1, \"a\",[2]]|{\"a\":{\"b\": [1]} , \"1\": null}");
    addSamples("name", "|a|ab ");
    addSamples("oid", "0|7|4294967295");
    addSamples("int4[]", "{}|{1,2}|{1,NULL}");
    addSamples("text[]", "{}|{a,b}|{\"a b\",\"\",NULL,\"null\"}|{1}");
  }

  private static final String INFIX_OPERATORS =
      "= <> < >= + - * / % ^ || & | # << >> ~~ !~~* ~ ~* -> ->> #> #>> @> <@ ? ?| ?&";
  private static final String UNARY_FUNCTIONS =
      "- + ~ @ abs ceil floor round trunc sign sqrt length char_length octet_length lower upper initcap reverse ascii md5 sha256 "
          + "btrim ltrim rtrim to_hex chr isfinite to_timestamp jsonb_typeof jsonb_array_length to_jsonb cardinality concat jsonb_build_array "
          + "to_json json_typeof json_array_length jsonb_strip_nulls quote_ident";
  private static final String AGGREGATES =
      "count min max sum avg bool_and bool_or bit_and bit_or array_agg json_agg jsonb_agg";
  private static final String TIME_FIELDS =
      "microseconds milliseconds second minute hour day week month quarter year decade century millennium epoch dow isodow doy isoyear timezone nonsense";

  /** Calls whose {@code <type>} placeholders take samples. */
  private static final List<String> CALLS =
      List.of(
          "substr(<text>, <int4>)",
          "substr(<text>, <int2>, <int2>)",
          "substr(<bytea>, <int2>, <int2>)",
          "left(<text>, <int2>)",
          "right(<text>, <int2>)",
          "lpad(<text>, <int2> % 9, <text>)",
          "rpad(<text>, <int2> % 9)",
          "repeat(<text>, <int2> % 9)",
          "strpos(<text>, <text>)",
          "replace(<text>, <text>, <text>)",
          "translate(<text>, <text>, <text>)",
          "split_part(<text>, <text>, <int4>)",
          "btrim(<text>, <text>)",
          "starts_with(<text>, <text>)",
          "<text> LIKE <text> ESCAPE 'a'",
          "round(<numeric>, <int2> % 9)",
          "trunc(<numeric>, <int2> % 9)",
          "div(<numeric>, <numeric>)",
          "mod(<int4>, <int8>)",
          "encode(<bytea>, 'hex')",
          "decode(encode(<bytea>, 'base64'), 'base64')",
          "concat_ws(<text>, <bool>, NULL, <char(4)>)",
          "jsonb_build_object(<int4>, <timestamptz>, <text>, <jsonb>)",
          "array_to_string(<text[]>, <text>)",
          "array_length(<int4[]>, <int4>)",
          "make_date(<int2>, <int4>, <int4>)",
          "<timestamp> AT TIME ZONE 'America/New_York'",
          "<timestamptz> AT TIME ZONE 'Asia/Kolkata'",
          "<timestamp> AT TIME ZONE 'UTC+3'",
          "<numeric>::numeric(5, 2)",
          "<numeric>::numeric(3, -1)",
          "<text>::varchar(2)",
          "<text>::char(3)",
          "<timestamp>::timestamp(1)",
          "<interval> * <numeric>",
          "<interval> / <int2>",
          "<numeric> / <numeric>",
          "<timestamp> + <interval>",
          "jsonb_set(<jsonb>, <text[]>, <jsonb>, <bool>)",
          "<jsonb> #- <text[]>",
          "string_to_array(<text>, <text>)",
          "<time>::time(1)",
          "to_char(<timestamptz>, 'YYYY-MM-DD\"T\"HH24:MI:SS.US MS YY IYYY-IW-ID Q D DDD')",
          "to_char(<timestamp>, 'FMDay, FMDD FMMonth FMYY FMHH12:FMMI:FMSS.FMMS pm AM HH')",
          "to_char(<date>, 'Day|DAY|dy|Mon|MON|month|FMDDD')");

  private static final List<String> INPUTS =
      List.of(
          ("| |x| 12 |+5|--1|1.|.5|1e3|1e|1E-2|-0.0|1 2|32768|2147483648|9223372036854775808|1e400|1e-400|inf|nan|1d|yes|TRUE|o|of|"
                  + "\\x|\\x1|\\xzz|\\x 41 42|a\\\\b|\\101|\\8|{A0EEBC99-9C0B4EF8-BB6D6BB9-BD380A11}|a0eebc999c0b4ef8bb6d6bb9bd380a1|"
                  + "2024-2-3|2023-02-29|2024-13-01|20240203|2/3/2024|2/3/24|13/1/2024|2024/02/03|Feb 3, 2024|3 February 2024|03-Feb-24|"
                  + "2024-02-03T04:05|2024-02-03T04:05:06Z|2024-02-03 04:05:06.1234565+0530|2024-02-03 4:05 PM|2/3/2024 12:00:00 AM|"
                  + "2024-02-03 24:00:00|2024-02-03 24:00:01|2024-02-03 23:59:60|2024-02-03 04:05:06 EST|2024-07-03 04:05:06 Europe/Paris|"
                  + "2024-02-03 04:05+16|2024-02-03 +05|0001-01-01 BC|0000-01-01|294277-01-01|epoch|"
                  + "1.5 years|1.5 months|1.5 weeks|-1.25 days ago|@ 3 min|1 day 1 day|1-2|3 4:05:06|-1:30|1:61|P1Y2M3DT4H5M6.5S|PT1M|2h30m|3000000000 days|"
                  + "{\"b\":1,\"aa\":2,\"b\":3}|[1,]|01|1e2|\"\\u0000\"|\"\\ud83d\"|\"\\ud83d\\ude00\\n\\u001f\"|[1] 2|"
                  + "{ 1 , 2 }|{1,}|{\"1\"2}|{a\\,b, c d }|{null,\"NULL\"}|{1")
              .split("\\|", -1));

  private static PostgresServer postgres;
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final Random random = new Random(Long.getLong("turnstile.seed", 1));
  private final List<String> differences = new ArrayList<>();
  private int valueCount;

  @BeforeAll
  static void startPostgres(@TempDir Path directory) throws Exception {
    postgres = new PostgresServer(directory);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void infixOperatorsMatchForAllTypePairs() {
    for (String operator : INFIX_OPERATORS.split(" ", -1)) {
      for (String left : SAMPLES.keySet()) {
        for (String right : SAMPLES.keySet()) {
          compareCalls("<" + left + "> " + operator + " <" + right + ">", 12);
        }
        compareCalls("<" + left + "> " + operator + " '1'", 2);
      }
    }
    assertNoDifference(5000);
  }

  @Test
  void unaryFunctionsAndCastsMatchForAllSamples() {
    SAMPLES.forEach(
        (type, samples) -> {
          for (String sample : samples) {
            String value = formatLiteral(sample, type);
            Arrays.stream(UNARY_FUNCTIONS.split(" ", -1))
                .forEach(name -> compareQuery(name + "(" + value + ")"));
            SAMPLES.keySet().forEach(target -> compareQuery(value + "::" + target));
          }
        });
    assertNoDifference(1500);
  }

  @Test
  void otherFunctionsMatchForRandomSamples() {
    CALLS.forEach(call -> compareCalls(call, 80));
    for (String field : TIME_FIELDS.split(" ", -1)) {
      for (String type : List.of("date", "time", "timestamp", "timestamptz", "interval")) {
        compareCalls("extract(" + field + " FROM <" + type + ">)", 8);
        compareCalls("date_part('" + field + "', <" + type + ">)", 2);
        compareCalls("date_trunc('" + field + "', <" + type + ">)", 6);
      }
    }
    assertNoDifference(2500);
  }

  @Test
  void randomRegularExpressionsMatch() {
    List<String> parts =
        List.of(
            "a K k s ß ſ ẞ É é ǅ ǆ İ ı i Σ ς 1 ٣ _ - . ^ $ | * + ? {2} ( ) [ [^ ] ] a-z À-Þ \\w \\W \\d \\s \\S \\. \\n [:upper:] [:alpha:] [:punct:]"
                .split(" ", -1));
    for (int index = 0; index < 600; index++) {
      String pattern =
          random
              .ints(random.nextInt(1, 6), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      String query =
          "string_agg(t,  '') FROM unnest(string_to_array('aAkK\u212AsSßſẞéÉǄǅǆİıiIΣσς1٣_-]^ \u2003\n€', NULL) || '{aa,Éé,k1}') t WHERE t %s '%s' COLLATE \"%s\""
              .formatted(
                  random.nextBoolean() ? "~" : "~*",
                  random.nextBoolean() ? pattern : "[" + pattern + "]",
                  random.nextInt(4) == 0 ? "C" : "default");
      Outcome expected = postgres.execute("SELECT " + query);
      // RE2 also accepts a quantified anchor, and a hyphen after a range.
      if (expected.sqlState().isEmpty()) {
        compareOutcomes(query, expected, database.tryExecute("SELECT " + query));
      }
    }
    assertNoDifference(400);
  }

  @Test
  void aggregatesMatchForAllTypes() {
    for (String name : AGGREGATES.split(" ", -1)) {
      for (String type : SAMPLES.keySet()) {
        compareCalls(
            name + "(v) FROM (VALUES (<T>), (NULL), (<T>), (<T>)) t(v)".replace("T>", type + ">"),
            8);
      }
    }
    assertNoDifference(400);
  }

  @Test
  void textInputMatchesForAllTypes() {
    for (String type : SAMPLES.keySet()) {
      for (String input : INPUTS) {
        Outcome expected = postgres.execute("SELECT " + formatLiteral(input, type));
        Outcome actual = database.tryExecute("SELECT " + formatLiteral(input, type));
        // Of the several data exceptions that malformed dates and intervals can raise, any will do.
        boolean isTemporal = type.matches("date|time.*|interval");
        if (!(isTemporal
            && expected.sqlState().startsWith("22")
            && actual.sqlState().startsWith("22"))) {
          compareOutcomes(formatLiteral(input, type), expected, actual);
        }
      }
    }
    assertNoDifference(400);
  }

  @Test
  void binaryFormatMatchesSendFunctions() {
    SAMPLES.forEach(
        (typeName, samples) -> {
          SqlType element =
              SqlType.findByName(typeName.replaceAll("\\(4\\)|\\[]", "")).orElseThrow();
          SqlType type = typeName.endsWith("[]") ? element.getArrayType() : element;
          String sendFunction =
              postgres
                  .execute("SELECT typsend FROM pg_type WHERE oid = " + type.getOid())
                  .formatRows();
          for (String sample : samples) {
            String literal = formatLiteral(sample, type.getCatalogName());
            String hex =
                postgres
                    .execute("SELECT encode(" + sendFunction + "(" + literal + "), 'hex')")
                    .rows()
                    .getFirst()
                    .getFirst();
            Object value = type.parseText(sample, SqlTimeZone.UTC);
            assertThat(HexFormat.of().formatHex(BinaryFormat.encode(type, value)))
                .as(literal)
                .isEqualTo(hex);
            assertThat(BinaryFormat.decode(type, ByteBuffer.wrap(HexFormat.of().parseHex(hex))))
                .as(literal)
                .isEqualTo(value);
          }
        });
  }

  private void compareCalls(String template, int count) {
    for (int index = 0; index < count; index++) {
      String call =
          Pattern.compile("<([a-z][a-z0-9()\\[\\]]+)>")
              .matcher(template)
              .replaceAll(
                  match -> {
                    List<String> samples = SAMPLES.get(match.group(1));
                    return Matcher.quoteReplacement(
                        formatLiteral(samples.get(random.nextInt(samples.size())), match.group(1)));
                  });
      if (compareQuery(call).sqlState().startsWith("42")) {
        return;
      }
    }
  }

  private Outcome compareQuery(String expression) {
    Outcome expected = postgres.execute("SELECT " + expression);
    compareOutcomes(expression, expected, database.tryExecute("SELECT " + expression));
    return expected;
  }

  private void compareOutcomes(String expression, Outcome expected, Outcome actual) {
    valueCount += actual.sqlState().isEmpty() ? 1 : 0;
    if (!actual.equals(expected) && !actual.sqlState().equals("0A000")) {
      differences.add(
          expression + ": expected " + describe(expected) + ", actual " + describe(actual));
    }
  }

  /** {@code minimumValueCount} keeps refusals from passing as agreement. */
  private void assertNoDifference(int minimumValueCount) {
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(valueCount).isGreaterThan(minimumValueCount);
  }

  private static String describe(Outcome outcome) {
    return outcome.sqlState().isEmpty()
        ? outcome.columns() + "=" + outcome.rows()
        : outcome.sqlState();
  }

  private static String formatLiteral(String text, String type) {
    return "('" + text + "'::" + type + ")";
  }

  private static void addSamples(String type, String samples) {
    SAMPLES.put(type, List.of(samples.split("\\|", -1)));
  }
}
