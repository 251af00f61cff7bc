package io.turnstile.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Generates a column with a default, a check or an index, changes its type, and writes rows. */
final class TypeChangeGenerator {
  /** Types that convert to each other, with values and expressions on the column {@code a}. */
  private record Family(List<String> types, List<String> values, List<String> terms) {}

  private static final List<Family> FAMILIES =
      List.of(
          new Family(
              List.of("smallint", "int", "bigint", "numeric", "numeric(6,1)", "real", "float8"),
              List.of("1", "3", "'2'", "0.1", "2.5", "'7'"),
              List.of(
                  "a",
                  "a / 2",
                  "a / b",
                  "a + 0.5",
                  "abs(a)",
                  "coalesce(a, 0)",
                  "-a",
                  "greatest(a, b)",
                  "CASE WHEN b > 0 THEN a ELSE 1 END")),
          new Family(
              List.of("text", "varchar", "varchar(4)", "char(4)"),
              List.of("'a'", "'a '", "'10'", "'9'"),
              List.of("a", "lower(a)", "(a || 'x')", "(a || b)", "coalesce(a, '')", "trim(a)")),
          new Family(
              List.of("date", "timestamp", "timestamptz"),
              List.of(
                  "'2027-06-01'", "'2027-06-01 02:00'", "'2027-05-31 23:00'", "date '2027-06-02'"),
              List.of("a", "coalesce(a, '2027-01-01')")),
          new Family(
              List.of("boolean"),
              List.of("'t'", "'no'", "true"),
              List.of("a", "coalesce(a, 'f')")));

  private final Random random;

  TypeChangeGenerator(long seed) {
    random = new Random(seed);
  }

  List<String> generateScenario() {
    Family family = pickElement(FAMILIES);
    String newType = random.nextInt(5) == 0 ? "text" : pickElement(family.types);
    List<String> statements =
        new ArrayList<>(
            List.of(
                generateTimeZone(),
                "CREATE TABLE t (a %s DEFAULT %s, b int DEFAULT 2)"
                    .formatted(pickElement(family.types), pickElement(family.values)),
                pickElement(
                    List.of(
                        "ALTER TABLE t ADD CHECK (" + generateCondition(family) + ")",
                        "CREATE UNIQUE INDEX ON t (b) WHERE " + generateCondition(family),
                        "CREATE UNIQUE INDEX ON t ((" + pickElement(family.terms) + "))")),
                "INSERT INTO t DEFAULT VALUES RETURNING a",
                generateTimeZone(),
                "ALTER TABLE t ALTER a TYPE " + newType,
                generateTimeZone(),
                "INSERT INTO t DEFAULT VALUES RETURNING a"));
    family.values.forEach(value -> statements.add("INSERT INTO t VALUES (" + value + ")"));
    statements.addAll(List.of("SELECT * FROM t", "DROP TABLE t"));
    return statements;
  }

  private String generateCondition(Family family) {
    return pickElement(
            List.of(
                "%s >= %s OR b < 0",
                "%s <= %s",
                "%s <> %s",
                "%s IN (%s, %s)",
                "%s BETWEEN %s AND %s",
                "%s IS DISTINCT FROM %s"))
        .formatted(
            pickElement(family.terms), pickElement(family.values), pickElement(family.values));
  }

  private String generateTimeZone() {
    return "SET TimeZone = '" + pickElement(List.of("UTC", "America/New_York", "Asia/Tokyo")) + "'";
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
