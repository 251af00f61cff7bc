package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that need much time, stack or memory end with the error of a stated limit. */
final class ExpensiveStatementTest extends ServerTestBase {
  /** Each takes minutes. */
  static Stream<Named<String>> listSlowStatements() {
    return Stream.of(
        Named.of(
            "numeric array",
            "SELECT "
                + joinTerms(
                    10,
                    "+",
                    _ ->
                        "cardinality(('{' || repeat(repeat('7', 131000) || ',', 100) || id || '}')::numeric[])")
                + " FROM items"),
        Named.of(
            "LIKE",
            "SELECT "
                + joinTerms(200, " OR ", _ -> "body LIKE pattern")
                + " FROM (SELECT repeat('a', 8000000) body, '%' || repeat('a', 60) || 'b' pattern OFFSET 0) t"),
        Named.of(
            "comparisons",
            "SELECT "
                + joinTerms(10_000, " OR ", _ -> "a < b")
                + " FROM (SELECT array_agg(g) a, array_agg(g + 0) b FROM generate_series(1, 1000000) g) t"));
  }

  @ParameterizedTest
  @MethodSource("listSlowStatements")
  void endsAtTheStatementTimeout(String statement) throws IOException {
    client.query("SET statement_timeout = 1000");
    assertThat(client.query(statement)).endsWith("E:57014 Z:I");
  }

  @Test
  void planningEndsAtTheStatementTimeout() throws IOException {
    client.query("SET statement_timeout = 200");
    String statement =
        "SELECT ARRAY[" + joinTerms(7000, ",", i -> "sum(total + " + i + ")") + "] FROM items";
    assertThat(client.addParse("", statement).sync()).isEqualTo("E:57014 Z:I");
  }

  @Test
  void plansManyConditionsAndFindsManyJsonKeys() throws IOException {
    String keys = joinTerms(150_000, ",", i -> "\"" + i + "\"");
    assertThat(client.query("SELECT '[" + keys + "]'::jsonb ?& '{" + keys + "}'::text[]"))
        .contains("D:t");
    assertThat(
            client.query(
                "SELECT count(*) FROM items WHERE "
                    + joinTerms(12_000, " AND ", i -> "total <> -" + i)))
        .contains("D:1");
  }

  @Test
  void refusesDeepPlansBeforeTheyRun() throws IOException {
    assertThat(client.query(createQueryChain(45))).contains("D:1");
    assertThat(client.addParse("", createQueryChain(55)).sync()).isEqualTo("E:54001 Z:I");
  }

  private static String createQueryChain(int queryCount) {
    return "WITH q0 AS (SELECT 1 x)"
        + joinTerms(
            queryCount,
            "",
            i -> ", q" + (i + 1) + " AS (SELECT (TABLE q" + i + ")" + " + 0".repeat(100) + ")")
        + " TABLE q"
        + queryCount;
  }

  @Test
  void runsOrRefusesTheDeepestViews() throws IOException {
    client.query("CREATE VIEW v0 AS SELECT id x FROM items");
    for (int i = 0; i < 12; i++) {
      assertThat(
              client.query(
                  "CREATE VIEW v"
                      + (i + 1)
                      + " AS SELECT (SELECT x FROM v"
                      + i
                      + ")"
                      + " + 0".repeat(400)
                      + " x"))
          .isEqualTo("C:CREATE VIEW Z:I");
    }
    assertThat(client.query("TABLE v12")).contains("D:1");
    assertThat(client.query("SELECT (TABLE v12)" + " + 0".repeat(400))).isEqualTo("E:54001 Z:I");
  }

  @Test
  void chargesDecodedArrayParameters() throws IOException {
    byte[] array = ("{" + "a,".repeat(500_000) + "a}").getBytes(StandardCharsets.UTF_8);
    client
        .addParse("", "SELECT cardinality($1::text[])")
        .addMessage('B', "", "", (short) 0, (short) 1, array.length, array, (short) 0);
    assertThat(client.sync()).isEqualTo("1 E:53200 Z:I");
  }

  @Test
  void chargesTheResultColumnsOfPreparedStatements() throws IOException {
    String reply = "1 Z:I";
    for (int i = 0; i < 500 && reply.equals("1 Z:I"); i++) {
      reply =
          client
              .addParse("s" + i, "SELECT " + joinTerms(44, ",", _ -> "*") + " FROM pg_class")
              .sync();
    }
    assertThat(reply).isEqualTo("E:53200 Z:I");
  }

  private static String joinTerms(
      int termCount, String separator, IntFunction<String> termFactory) {
    return IntStream.range(0, termCount)
        .mapToObj(termFactory)
        .collect(Collectors.joining(separator));
  }
}
