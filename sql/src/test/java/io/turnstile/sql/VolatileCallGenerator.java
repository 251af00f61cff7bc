package io.turnstile.sql;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Generates statements that call {@code nextval}, whose values show how often and in which order
 * each call ran. Where PostgreSQL's plan decides the order of rows, only the count shows.
 */
final class VolatileCallGenerator {
  private static final String CALL = "nextval('s')";
  private static final String COUNTED_CALL = "(nextval('s') * 0)";

  private final Random random;

  VolatileCallGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  List<String> generateSchema() {
    return List.of(
        "CREATE SEQUENCE s",
        "CREATE TABLE t (id int PRIMARY KEY, a int)",
        "INSERT INTO t VALUES (1, 2), (2, 0), (3, NULL), (4, 2), (5, 1)",
        "CREATE TABLE u (x bigint, y bigint DEFAULT nextval('s'), z bigint)");
  }

  String generateStatement() {
    return switch (random.nextInt(13)) {
      // Beside a sort, the cost of a subquery decides when PostgreSQL runs it.
      case 12 ->
          "SELECT id, %s, (SELECT %s) FROM t"
              .formatted(generateValue(1), choose(CALL, CALL + " + a"));
      case 0, 1 ->
          "SELECT id, %s, %s FROM t%s%s"
              .formatted(generateValue(2), generateValue(2), generateOrder(), generateLimit());
      case 2 ->
          "SELECT id, %s FROM t WHERE (%s) IS TRUE"
              .formatted(generateValue(1), generateCondition(2));
      case 3, 4 -> "SELECT id, %s FROM t".formatted(generateWindowCall());
      case 5, 6 ->
          "SELECT id, %s AS v, %s AS g FROM t%s%s"
              .formatted(
                  generateValue(1),
                  choose(
                      "generate_series(1, a)", "unnest(ARRAY[1, 2])", "generate_series(1, 2) + 1"),
                  choose("", "", " ORDER BY id DESC, g", " ORDER BY v, id, g", " ORDER BY g, id"),
                  generateLimit());
      case 7 ->
          "SELECT %s, %s, generate_series(1, a)%s FROM t ORDER BY %s"
              .formatted(
                  generateValue(1),
                  generateValue(1),
                  choose("", " * 2"),
                  choose("id DESC", CALL + " DESC", "1, id"));
      case 8 ->
          "SELECT %s -id, %s, %s FROM t%s"
              .formatted(
                  choose("DISTINCT", "DISTINCT ON (-id)"),
                  generateValue(1),
                  generateValue(1),
                  choose("", " ORDER BY 1"));
      case 9 ->
          "SELECT a, sum(%s), count(*) FILTER (WHERE %s = 0), %s FROM t GROUP BY a%s%s"
              .formatted(
                  choose(COUNTED_CALL, "id"),
                  choose(COUNTED_CALL, "a"),
                  choose(COUNTED_CALL, COUNTED_CALL + " + a"),
                  choose("", ", " + COUNTED_CALL),
                  choose("", " HAVING " + COUNTED_CALL + " < count(*)"));
      case 10 ->
          choose("SELECT %s FROM (%s) q%s", "WITH q AS (%2$s) SELECT %1$s FROM q%3$s")
              .formatted(
                  choose("id", "v, v", "id, v, " + CALL),
                  "SELECT id, " + choose(CALL, CALL + " + a") + " AS v FROM t",
                  choose("", " WHERE v % 2 = 0", " ORDER BY id DESC", " LIMIT 2"));
      default ->
          "INSERT INTO u (z, x) SELECT %s, %s FROM t RETURNING *"
              .formatted(generateValue(1), choose(generateValue(1), "generate_series(1, a)"));
    };
  }

  private String generateOrder() {
    return choose(
        "",
        " ORDER BY id DESC",
        " ORDER BY 2, 1",
        " ORDER BY 3, 2, 1",
        " ORDER BY " + CALL + " DESC",
        " ORDER BY " + CALL + " % 3, id");
  }

  private String generateLimit() {
    return choose("", "", " LIMIT 3", " LIMIT 2 OFFSET 1");
  }

  private String generateWindowCall() {
    String value = generateValue(1);
    return choose(
            "lag(" + value + ")",
            "lead(%s, %s)".formatted(value, choose("2", "a", "(" + CALL + " % 3)::int")),
            "lag(%s, %s, %s)".formatted(value, choose("1", "a"), CALL),
            choose("first_value(", "last_value(") + value + ")",
            "nth_value(" + value + ", 2)",
            "ntile((" + CALL + " % 3 + 1)::int)",
            "sum(" + value + ")",
            "count(%s) FILTER (WHERE %s)".formatted(value, generateCondition(0)))
        + " OVER (%sORDER BY %s%s)"
            .formatted(
                choose("", "PARTITION BY a "),
                choose("id", "id DESC"),
                choose(
                    "",
                    "",
                    " ROWS 1 PRECEDING",
                    " ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
                    " ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"));
  }

  private String generateValue(int depth) {
    if (depth == 0) {
      return choose(CALL, CALL, "(" + CALL + " % 3)", "a::bigint", "id::bigint");
    }
    String first = generateValue(depth - 1);
    String second = generateValue(depth - 1);
    return switch (random.nextInt(10)) {
      case 0 -> "(" + first + " - " + second + ")";
      case 1 -> "%s(%s, %s)".formatted(choose("coalesce", "nullif", "greatest"), first, second);
      case 2 ->
          "CASE WHEN %s THEN %s ELSE %s END".formatted(generateCondition(depth - 1), first, second);
      case 3 -> "CASE %s WHEN 1 THEN %s WHEN 2 THEN 0 END".formatted(first, second);
      case 4 -> "(" + generateCondition(depth - 1) + ")::int::bigint";

      default -> first;
    };
  }

  private String generateCondition(int depth) {
    String left = choose("(" + CALL + " % 3)", "(" + CALL + " % 2 + a)");
    String right = generateValue(0);
    return switch (random.nextInt(depth == 0 ? 7 : 9)) {
      case 0 -> left + choose(" = ", " < ", " IS DISTINCT FROM ") + right;
      case 1, 2 ->
          "%s %s (%s, %s, %s)"
              .formatted(
                  left, choose("IN", "NOT IN"), choose("0", "a"), choose("1", "id", "NULL"), right);
      case 3 -> "%s %s 1 AND %s".formatted(left, choose("BETWEEN", "NOT BETWEEN"), right);
      case 4 -> "%s %s (ARRAY[1, %s])".formatted(left, choose("= ANY", "<> ALL", "< ANY"), right);
      case 5 ->
          "(%s, a) %s"
              .formatted(left, choose("IN ((0, 2), (1, 2), (1, 0))", "= (1, 2)", "< (1, 1)"));
      case 6 -> left + choose(" IS NULL", " > 1");
      case 7 -> "(" + generateCondition(depth - 1) + " OR " + generateCondition(depth - 1) + ")";
      default -> "NOT (" + generateCondition(depth - 1) + ")";
    };
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
