package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentSchemaChangeTest {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager transactionManager = database.getTransactionManager();
  private final TestDatabase otherNode = new TestDatabase(transactionManager);

  @BeforeEach
  void createTable() {
    database.query("CREATE TABLE t (id int PRIMARY KEY, v int)");
    database.query("INSERT INTO t SELECT g, g FROM generate_series(1, 20000) g");
  }

  /** Runs {@code action} before each commit of the build, but not before its own commits. */
  private void interleave(IntConsumer action) {
    var commitCount = new AtomicInteger();
    transactionManager.setCommitListener(
        () -> {
          if (!Thread.holdsLock(commitCount)) {
            synchronized (commitCount) {
              action.accept(commitCount.getAndIncrement());
            }
          }
        });
  }

  private void assertIndexMatchesTable() {
    String query = "SELECT id, v FROM t WHERE %s > -1000000 ORDER BY v, id";
    assertThat(database.query("EXPLAIN " + query.formatted("v"))).contains("using by_v");
    assertThat(database.query(query.formatted("v")))
        .isEqualTo(database.query(query.formatted("v + 0") + " + 0"));
  }

  @Test
  void indexContainsTheWritesThatCommitDuringItsBuild() {
    var random = new Random(1);
    interleave(
        commitIndex -> {
          otherNode.query("UPDATE t SET v = -v WHERE id = " + random.nextInt(20000));
          otherNode.query("DELETE FROM t WHERE id = " + random.nextInt(20000));
          otherNode.query("UPDATE t SET id = -id WHERE id = " + random.nextInt(20000));
          otherNode.query(
              "INSERT INTO t VALUES (-100000 - %d, 100000 + %<d)".formatted(commitIndex));
        });
    database.query("CREATE UNIQUE INDEX by_v ON t (v)");
    assertIndexMatchesTable();
  }

  @Test
  void primaryKeyContainsTheWritesThatCommitDuringItsAddition() {
    database.query("CREATE TABLE expected (id int PRIMARY KEY, v int)");
    database.query("INSERT INTO expected TABLE t");
    database.query("ALTER TABLE t DROP CONSTRAINT t_pkey");
    database.query("CREATE INDEX by_v ON t (v)");
    // Reserves row IDs now, because that commit would wait for the listener.
    otherNode.query("INSERT INTO t SELECT 0, 0 FROM generate_series(1, 200)");
    otherNode.query("DELETE FROM t WHERE id = 0");
    var random = new Random(1);
    interleave(
        commitIndex ->
            List.of(
                    "UPDATE %s SET v = -v WHERE id = " + random.nextInt(20000),
                    "DELETE FROM %s WHERE id = " + random.nextInt(20000),
                    "UPDATE %s SET id = -id WHERE id = " + random.nextInt(20000),
                    "INSERT INTO %s VALUES (100000 + " + commitIndex + ", 1)")
                .forEach(
                    write ->
                        List.of("t", "expected")
                            .forEach(name -> otherNode.query(write.formatted(name)))));
    database.query("ALTER TABLE t ADD PRIMARY KEY (id)");
    interleave(_ -> {});
    assertThat(database.query("EXPLAIN SELECT v FROM t WHERE id = 1")).contains("t_pkey");
    assertThat(database.query("TABLE t ORDER BY id"))
        .contains("100003,1")
        .isEqualTo(database.query("TABLE expected ORDER BY id"));
    assertIndexMatchesTable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t ADD n int", "ALTER TABLE t RENAME TO u"})
  void primaryKeyThatAnotherChangeEndsLeavesNoEntries(String change) {
    database.query("ALTER TABLE t DROP CONSTRAINT t_pkey");
    long keyCount = transactionManager.countStoredKeys();
    interleave(
        commitIndex -> {
          if (commitIndex == 4) {
            otherNode.query(change);
          }
        });
    assertThat(database.tryExecute("ALTER TABLE t ADD PRIMARY KEY (id)").sqlState())
        .isEqualTo("40001");
    assertThat(transactionManager.countStoredKeys()).isEqualTo(keyCount);
  }

  @ParameterizedTest
  @CsvSource({
    "ADD CHECK (v > 0), 0",
    "ALTER v SET NOT NULL, NULL",
    "ADD FOREIGN KEY (v) REFERENCES t, 0"
  })
  void constraintIsValidatedWhileRowsChangeAndEnforcedMeanwhile(
      String action, String invalidValue) {
    List<String> states = new ArrayList<>();
    interleave(
        commitIndex -> {
          otherNode.query("UPDATE t SET v = v + 1 WHERE id = 1");
          if (commitIndex > 0) {
            states.add(
                otherNode.tryExecute("INSERT INTO t VALUES (-1, " + invalidValue + ")").sqlState());
          }
        });
    database.query("ALTER TABLE t " + action);
    assertThat(states).isNotEmpty().allMatch(state -> state.startsWith("23"));
  }

  @Test
  void validationDoesNotApplyToAConstraintThatWasAddedAgain() {
    otherNode.query("ALTER TABLE t ADD CONSTRAINT k CHECK (v > 0) NOT VALID");
    interleave(
        commitIndex -> {
          if (commitIndex == 0) {
            otherNode.query("ALTER TABLE t DROP CONSTRAINT k");
            otherNode.query("UPDATE t SET v = 0 WHERE id = 1");
            otherNode.query("ALTER TABLE t ADD CONSTRAINT k CHECK (v > 0) NOT VALID");
          }
        });
    assertThat(database.tryExecute("ALTER TABLE t VALIDATE CONSTRAINT k").sqlState())
        .isEqualTo("40001");
    assertThat(database.query("SELECT convalidated FROM pg_constraint WHERE conname = 'k'"))
        .isEqualTo("f");
  }

  @Test
  void uniqueBuildFailsOnADuplicateWrittenDuringItAndRemovesItsEntries() {
    long keyCount = transactionManager.countStoredKeys();
    interleave(
        commitIndex -> {
          if (commitIndex == 1) {
            otherNode.query("UPDATE t SET v = 20000 WHERE id = 1");
          }
        });
    assertThat(database.tryExecute("CREATE UNIQUE INDEX by_v ON t (v)").sqlState())
        .isEqualTo("23505");
    assertThat(transactionManager.countStoredKeys()).isEqualTo(keyCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "ALTER TABLE t ADD n float8 DEFAULT random()"})
  void buildThatARewriteEndsLeavesNoIndex(String rewrite) {
    // Reserves relation IDs now, because that commit would wait for the listener.
    otherNode.query("CREATE TABLE unrelated (id int)");
    interleave(
        commitIndex -> {
          if (commitIndex == 2) {
            otherNode.query(rewrite);
          }
        });
    assertThat(database.tryExecute("CREATE UNIQUE INDEX by_v ON t (v)").sqlState())
        .isEqualTo("40001");
    assertThat(database.query("INSERT INTO t VALUES (-1, 7), (-2, 7) RETURNING v"))
        .isEqualTo("7;7");
    assertThat(database.tryExecute("DROP INDEX by_v").sqlState()).isEqualTo("42704");
  }

  @Test
  void crashedBuildIsIgnoredByQueriesAndReplacedByTheNextBuild() {
    interleave(
        commitIndex -> {
          if (commitIndex == 2) {
            throw new IllegalStateException("simulated crash");
          }
        });
    assertThatThrownBy(() -> database.query("CREATE INDEX by_v ON t (v)"))
        .hasMessage("simulated crash");
    assertThat(otherNode.query("SELECT id FROM t WHERE v = 19999")).isEqualTo("19999");
    otherNode.query("CREATE INDEX IF NOT EXISTS by_v ON t (v)");
    assertIndexMatchesTable();
  }

  @Test
  void writerThatMissedTheIndexConflictsAndAWriterOfAnotherTableDoesNot() {
    database.query("CREATE TABLE unrelated (id int)");
    try (Transaction writer = otherNode.begin();
        Transaction unrelatedWriter = otherNode.begin()) {
      otherNode.query(writer, "INSERT INTO t VALUES (0, 0)");
      otherNode.query(unrelatedWriter, "INSERT INTO unrelated VALUES (0)");
      database.query("CREATE INDEX by_v ON t (v)");
      assertThat(writer.commit())
          .failsWithin(COMMIT_TIMEOUT)
          .withThrowableOfType(ExecutionException.class);
      assertThat(unrelatedWriter.commit()).succeedsWithin(COMMIT_TIMEOUT);
    }
  }

  @Test
  void cachedPlanFollowsTheSchemaOfEachTransaction() {
    String query = "SELECT * FROM t WHERE id = 1";
    try (Transaction earlier = otherNode.begin()) {
      assertThat(otherNode.query(query)).isEqualTo("1,1");
      database.query("ALTER TABLE t ADD note text DEFAULT 'new'");
      assertThat(otherNode.query(query)).isEqualTo("1,1,new");
      assertThat(otherNode.query(earlier, query)).isEqualTo("1,1");
    }
  }

  @Test
  void concurrentTransactionsCannotTogetherViolateAConstraint() {
    database.query("CREATE TABLE child (parent_id int REFERENCES t, code int UNIQUE)");
    assertSecondCommitFails("INSERT INTO child VALUES (1, 5)", "INSERT INTO child VALUES (2, 5)");
    assertSecondCommitFails("INSERT INTO child VALUES (3)", "DELETE FROM t WHERE id = 3");
    assertSecondCommitFails("DELETE FROM t WHERE id = 4", "INSERT INTO child VALUES (4)");
    assertSecondCommitFails("INSERT INTO t VALUES (0, -1)", "ALTER TABLE t ADD CHECK (v > 0)");
    assertSecondCommitFails("TRUNCATE child", "INSERT INTO child VALUES (5)");
  }

  private void assertSecondCommitFails(String firstStatement, String secondStatement) {
    try (Transaction second = otherNode.begin()) {
      otherNode.query(second, secondStatement);
      // Gives up its table lock, as after an idle timeout, so that only the validation remains.
      second.setIdle(Optional.of(Duration.ZERO));
      database.query(firstStatement);
      assertThat(second.commit())
          .as(secondStatement)
          .failsWithin(COMMIT_TIMEOUT)
          .withThrowableOfType(ExecutionException.class);
    }
  }

  @Test
  void sequenceValuesAreUniqueAcrossNodesAndSetvalEndsTheirBlocks() {
    database.query("CREATE SEQUENCE s");
    List<String> values =
        IntStream.range(0, 40)
            .parallel()
            .mapToObj(i -> i % 2 == 0 ? database : otherNode)
            .map(
                node -> {
                  synchronized (node) {
                    return node.query("SELECT nextval('s') FROM generate_series(1, 100)");
                  }
                })
            .flatMap(rows -> Arrays.stream(rows.split(";")))
            .toList();
    assertThat(values).hasSize(4000).doesNotHaveDuplicates();
    try (Transaction earlier = database.begin()) {
      database.query("SELECT setval('s', 5000000)");
      assertThat(new TestDatabase(transactionManager).query(earlier, "SELECT nextval('s')"))
          .isEqualTo("5000001");
    }
    assertThat(Long.parseLong(otherNode.query("SELECT nextval('s')"))).isGreaterThan(5_000_001);
  }

  @Test
  void newViewConflictsWithAConcurrentColumnOfItsTable() {
    database.query("CREATE TABLE u (id int)");
    database.query("CREATE TABLE w (v int)");
    assertSecondCommitFails(
        "ALTER TABLE u ADD v int",
        "CREATE VIEW joined AS SELECT v FROM t JOIN u USING (id) JOIN w USING (v)");
  }

  @Test
  void newColumnConflictsWithAConcurrentViewOnItsTableOnly() {
    database.query("CREATE TABLE u (id int)");
    database.query("CREATE TABLE w (v int)");
    try (Transaction transaction = otherNode.begin()) {
      otherNode.query(transaction, "ALTER TABLE u ADD n int");
      database.query("CREATE VIEW unrelated AS SELECT v FROM w");
      assertThat(transaction.commit()).succeedsWithin(COMMIT_TIMEOUT);
    }
    assertSecondCommitFails(
        "CREATE VIEW joined AS SELECT v FROM t JOIN u USING (id) JOIN w USING (v)",
        "ALTER TABLE u ADD v int");
    assertThat(database.tryExecute("ALTER TABLE u ADD v int").sqlState()).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET CONSTRAINTS reference DEFERRED",
        "DROP TABLE notes",
        "ALTER TABLE notes DROP body",
        "ALTER TABLE notes RENAME body TO content",
        "ALTER TABLE notes RENAME TO remarks",
        "ALTER TABLE notes ALTER body TYPE varchar",
        "ALTER TYPE mood ADD VALUE 'sad'",
        "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'"
      })
  void blockDoesNotConflictWithChangesToUnrelatedObjects(String statement) {
    database.query("CREATE TYPE mood AS ENUM ('glad')");
    database.query(
        "CREATE TABLE notes (id serial, mood mood, body text, t_id int CONSTRAINT reference REFERENCES t DEFERRABLE)");
    database.query("CREATE SEQUENCE other_numbers");
    try (var session = new TestSession(otherNode)) {
      session.execute("BEGIN; INSERT INTO t VALUES (0, 0)");
      assertThat(session.execute(statement).sqlState()).isEmpty();
      database.query("CREATE TABLE other_table (id serial)");
      database.query("SELECT setval('other_numbers', 5)");
      session.execute("COMMIT");
    }
    assertThat(database.query("SELECT v FROM t WHERE id = 0")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CREATE VIEW w AS SELECT v FROM t | DROP TABLE t",
        "CREATE VIEW w AS SELECT v FROM t | ALTER TABLE t DROP v",
        "CREATE VIEW w AS SELECT v FROM t | ALTER TABLE t RENAME TO u",
        "CREATE VIEW w AS SELECT v FROM t GROUP BY id | ALTER TABLE t DROP CONSTRAINT t_pkey",
        "CREATE TABLE u (n int DEFAULT nextval('s')) | DROP SEQUENCE s CASCADE",
        "CREATE TABLE u (n int DEFAULT nextval('s')) | ALTER SEQUENCE s RENAME TO r",
        "CREATE TABLE u (m mood[]) | ALTER TYPE mood ADD VALUE 'sad'",
        "CREATE TABLE u (m mood) | ALTER TYPE mood RENAME TO feeling",
        "CREATE VIEW w AS SELECT m = 'glad' AS is_glad FROM all_moods | ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'",
        "ALTER TABLE t ADD CHECK (v::text::mood IS NULL) NOT VALID | DROP TYPE mood CASCADE"
      })
  void changeConflictsWithANewReferenceToItsObject(String reference, String change) {
    database.query("CREATE TYPE mood AS ENUM ('glad')");
    database.query("CREATE TABLE moods (m mood)");
    database.query("CREATE VIEW all_moods AS SELECT m FROM moods");
    database.query("CREATE SEQUENCE s");
    assertSecondCommitFails(reference, change);
  }
}
