package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Printed definitions, and the unresolved text that releases before 0.3.0 stored. */
class StoredExpressionTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestSession session = new TestSession(database);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(base, a) AS SELECT a, b FROM t ORDER BY a DESC",
        "(b) AS SELECT a FROM t UNION SELECT c FROM u ORDER BY a",
        "(x, y) AS VALUES (1, 2)",
        "AS SELECT 1 AS added, count(*) FROM t GROUP BY added",
        "AS SELECT (SELECT a FROM u AS t) AS x FROM t",
        "AS SELECT (SELECT max(a) + max(t.c) FROM u t, (SELECT*FROM\"t\")) BETWEEN 4 AND 6 AS x FROM t",
        "AS SELECT * FROM (SELECT a FROM t), u"
      })
  void printedViewKeepsItsResultAfterColumnsAreAdded(String definition) {
    execute(
        "CREATE TABLE t (a int, b int); CREATE TABLE u (c int); INSERT INTO t VALUES (1, 10), (2, 20); INSERT INTO u VALUES (3)");
    execute("CREATE VIEW v " + definition);
    Outcome expected = execute("SELECT * FROM v");
    execute("ALTER TABLE t ADD added serial; ALTER TABLE u ADD a int DEFAULT 9");
    assertThat(execute("SELECT * FROM v")).isEqualTo(expected);
    execute(
        "CREATE VIEW restored AS " + execute("SELECT pg_get_viewdef('v'::regclass)").formatRows());
    assertThat(execute("SELECT * FROM restored")).isEqualTo(expected);
  }

  @Test
  void refusesColumnChangesThatAViewCannotFollow() {
    execute("CREATE TABLE t (a int, b int, c int); CREATE VIEW v AS SELECT y FROM t q (x, y)");
    assertThat(session.execute("ALTER TABLE t DROP a").sqlState()).isEqualTo("0A000");
    assertThat(session.execute("ALTER TABLE t ADD y int").sqlState()).isEqualTo("0A000");
    execute("ALTER TABLE t DROP c");
  }

  @Test
  void resolvesTheTextOfEarlierReleases() {
    execute("CREATE TABLE t (paid boolean, sold timestamptz)");
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          var catalog = new Catalog(transaction);
          catalog.putEntry(
              TableBuilder.modify(
                  catalog.getTable(ObjectName.ofPublic("t")),
                  builder -> {
                    builder
                        .columns()
                        .set(0, builder.columns().getFirst().withExpression(Optional.of("'f'")));
                    builder
                        .checks()
                        .add(new TableDefinition.Check("bound", "sold >= '2027-01-01'"));
                    builder.checks().add(new TableDefinition.Check("invalid", "bin(1, 2)"));
                  }));
          return true;
        });
    assertThat(
            execute("SELECT pg_get_constraintdef(oid) FROM pg_constraint ORDER BY conname")
                .formatRows())
        .isEqualTo(
            "CHECK ((sold >= '2027-01-01 00:00:00+00'::timestamp with time zone));CHECK ((bin(1, 2)))");
    execute("ALTER TABLE t DROP CONSTRAINT invalid, ALTER paid TYPE text");
    assertThat(execute("INSERT INTO t DEFAULT VALUES RETURNING paid").formatRows())
        .isEqualTo("false");
  }

  private Outcome execute(String text) {
    Outcome outcome = session.execute(text);
    assertThat(outcome.sqlState()).as(text).isEmpty();
    return outcome;
  }
}
