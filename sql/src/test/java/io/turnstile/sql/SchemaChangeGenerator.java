package io.turnstile.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Generates an online schema change, and the writes and schema changes that run during it. In their
 * text, {@code $t} and {@code $v} stand for a table and a column that can be renamed.
 */
final class SchemaChangeGenerator {
  private static final String RENAME_TABLE = "ALTER TABLE $t RENAME TO renamed";
  private static final String RENAME_COLUMN = "ALTER TABLE $t RENAME $v TO value";
  private static final int MAX_CONCURRENT_STATEMENT_COUNT = 16;

  private final Random random;
  private String tableName = "t";
  private String columnName = "v";
  private int statementCount;

  SchemaChangeGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  List<String> generateSchema() {
    tableName = "t";
    columnName = "v";
    statementCount = 0;
    return List.of(
        "DROP TABLE IF EXISTS t, renamed, parent",
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "INSERT INTO parent SELECT generate_series(1, 8)",
        "CREATE TABLE t (id int" + choose("", " PRIMARY KEY") + ", v int, s text)",
        "INSERT INTO t SELECT g, g, 'k' || g FROM generate_series(1, 5) g",
        generateInsert().replace("$t", "t"));
  }

  String generateOnlineChange() {
    return choose(
        "CREATE INDEX k ON $t ($v)",
        "CREATE UNIQUE INDEX k ON $t ($v)",
        "CREATE UNIQUE INDEX k ON $t (lower(s)) WHERE $v > 2",
        "CREATE UNIQUE INDEX k ON $t (abs($v))",
        "ALTER TABLE $t ADD CONSTRAINT k UNIQUE ($v)",
        "ALTER TABLE $t ADD CONSTRAINT k PRIMARY KEY ($v)",
        "ALTER TABLE $t ADD CONSTRAINT k CHECK ($v > 0)",
        "ALTER TABLE $t ADD CONSTRAINT k FOREIGN KEY ($v) REFERENCES parent",
        "ALTER TABLE $t ALTER $v SET NOT NULL");
  }

  /** Returns the statements before one commit of the online change. */
  List<String> generateConcurrentStatements() {
    int count = Math.min(1 + random.nextInt(2), MAX_CONCURRENT_STATEMENT_COUNT - statementCount);
    statementCount += count;
    return Stream.generate(() -> random.nextInt(3) == 0 ? generateOtherChange() : generateWrite())
        .limit(count)
        .toList();
  }

  private String generateOtherChange() {
    return choose(
        RENAME_TABLE,
        RENAME_COLUMN,
        "ALTER TABLE $t ALTER $v TYPE "
            + choose(
                "bigint",
                "smallint",
                "int USING $v - 1",
                "int USING $v / 2",
                "int USING nullif($v, 3)"),
        "ALTER TABLE parent ALTER id TYPE " + choose("bigint", "int USING id + 1"),
        "ALTER TABLE $t ALTER s TYPE " + choose("varchar(9)", "text USING left(s, 1)"),
        "ALTER TABLE $t ADD n int" + choose("", " DEFAULT 1", " DEFAULT floor(random())"),
        "ALTER TABLE $t DROP n",
        "ALTER TABLE $t ADD CONSTRAINT other "
            + choose("CHECK (id < 9)", "UNIQUE (s)", "UNIQUE (id)"),
        "ALTER TABLE $t DROP CONSTRAINT other",
        "CREATE INDEX other_index ON $t (upper(s), $v)",
        "DROP INDEX other_index",
        "TRUNCATE $t");
  }

  private String generateWrite() {
    String condition = " WHERE id = " + random.nextInt(7) + " RETURNING *";
    return choose(
        generateInsert(),
        "UPDATE $t SET $v = " + generateValue() + condition,
        "UPDATE $t SET id = " + random.nextInt(10) + ", s = upper(s)" + condition,
        "DELETE FROM $t" + condition,
        "DELETE FROM parent" + condition);
  }

  private String generateInsert() {
    return "INSERT INTO $t VALUES (%d, %s, '%s%d')"
        .formatted(6 + random.nextInt(9), generateValue(), choose("k", "K"), random.nextInt(12));
  }

  private String generateValue() {
    return choose("NULL", "0", "-3", "3", "6", "7", "8", "9");
  }

  void recordSuccess(String statement) {
    tableName = statement.equals(RENAME_TABLE) ? "renamed" : tableName;
    columnName = statement.equals(RENAME_COLUMN) ? "value" : columnName;
  }

  String resolveNames(String statement) {
    return statement.replace("$t", tableName).replace("$v", columnName);
  }

  /** Returns statements that show the rows, the entries of indexes, and what is enforced. */
  List<String> generateChecks() {
    List<String> statements =
        new ArrayList<>(
            List.of(
                "TABLE $t",
                "SELECT conname, contype, convalidated FROM pg_constraint WHERE conrelid = '$t'::regclass",
                "SELECT indexname FROM pg_indexes WHERE tablename = '$t'",
                "SELECT attname FROM pg_attribute WHERE attrelid = '$t'::regclass AND attnum > 0 AND attnotnull",
                "SELECT id, $v FROM $t WHERE $v > -9",
                "SELECT id FROM $t WHERE abs($v) = 3",
                "SELECT id FROM $t WHERE upper(s) = 'K3'"));
    for (int i = 0; i < 6; i++) {
      statements.add(generateInsert() + " RETURNING *");
    }
    return statements.stream().map(this::resolveNames).toList();
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
