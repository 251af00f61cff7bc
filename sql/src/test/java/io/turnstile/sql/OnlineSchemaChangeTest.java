package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs another node's statements at a chosen step of an online schema change. */
class OnlineSchemaChangeTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager transactionManager = database.getTransactionManager();
  private final TestDatabase otherNode = new TestDatabase(transactionManager);
  private final List<String> otherStates = new ArrayList<>();

  @BeforeEach
  void createTables() {
    database.query("CREATE TYPE status AS ENUM ('paid', 'refunded')");
    database.query("CREATE TABLE events (id int PRIMARY KEY)");
    otherNode.query(
        "CREATE TABLE orders (id int, event_id int, status status DEFAULT 'paid', email text COLLATE \"C\")");
    database.query("INSERT INTO events VALUES (1), (2), (3)");
    otherNode.query("INSERT INTO orders VALUES (1, 1, 'paid', 'É'), (2, 2, 'paid', 'b')");
  }

  /**
   * Runs {@code action} once, before the first commit at which {@code query} returns a row. For a
   * check or a foreign key, that is the commit which would publish it.
   */
  private void runWhen(String query, Runnable action) {
    var isActive = new AtomicBoolean();
    transactionManager.setCommitListener(
        () -> {
          if (isActive.compareAndSet(false, true)) {
            if (new TestDatabase(transactionManager).query(query).isEmpty()) {
              isActive.set(false);
            } else {
              action.run();
            }
          }
        });
  }

  private void runWhileUnfinished(Runnable action) {
    runWhen(
        "SELECT 1 FROM pg_constraint WHERE NOT convalidated UNION ALL SELECT 1 FROM pg_index WHERE NOT indisvalid",
        action);
  }

  private void executeWhileUnfinished(String... statements) {
    runWhileUnfinished(
        () -> {
          for (String statement : statements) {
            otherStates.add(otherNode.tryExecute(statement).sqlState());
          }
        });
  }

  private void crashWhileUnfinished(String statement) {
    runWhileUnfinished(
        () -> {
          throw new IllegalStateException("simulated crash");
        });
    assertThatThrownBy(() -> database.query(statement)).hasMessage("simulated crash");
  }

  /** Blocks the commit of the first batch, but not the removal that follows an early timeout. */
  private void blockBackfill() {
    Thread statementThread = Thread.currentThread();
    runWhileUnfinished(
        () -> {
          if (!Thread.currentThread().equals(statementThread)) {
            transactionManager.blockNextCommit();
          }
        });
  }

  private String listConstraints() {
    return database.query(
        "SELECT conname, convalidated FROM pg_constraint WHERE conname <> 'events_pkey'");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE CASCADE, DELETE FROM events WHERE id = 2",
    "DELETE SET NULL, DELETE FROM events WHERE id = 2",
    "UPDATE CASCADE, UPDATE events SET id = 9 WHERE id = 2"
  })
  void unfinishedForeignKeyChangesNoRow(String action, String write) {
    String query = "SELECT event_id FROM orders ORDER BY id";
    crashWhileUnfinished(
        "ALTER TABLE orders ADD CONSTRAINT k FOREIGN KEY (event_id) REFERENCES events ON "
            + action);
    assertThat(otherNode.tryExecute(write).sqlState()).isEqualTo("55006");
    assertThat(otherNode.query(query)).isEqualTo("1;2");
    assertThat(otherNode.query("DELETE FROM events WHERE id = 3 RETURNING id")).isEqualTo("3");

    otherNode.query("ALTER TABLE orders VALIDATE CONSTRAINT k");
    otherNode.query(write);
    assertThat(otherNode.query(query)).startsWith("1").doesNotContain("2");
  }

  @Test
  void foreignKeyThatWasAddedAsNotValidCascades() {
    database.query(
        "ALTER TABLE orders ADD CONSTRAINT k FOREIGN KEY (event_id) REFERENCES events ON DELETE CASCADE NOT VALID");
    executeWhileUnfinished("DELETE FROM events WHERE id = 2");
    database.query("ALTER TABLE orders VALIDATE CONSTRAINT k");
    assertThat(database.query("SELECT id FROM orders")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ADD CONSTRAINT k FOREIGN KEY (event_id) REFERENCES events | ALTER TABLE orders RENAME TO sales | k,t",
        "ADD CONSTRAINT k CHECK (id > 0) | ALTER TABLE orders RENAME CONSTRAINT k TO m | m,t",
        "ADD CONSTRAINT k CHECK (id > 0) | ALTER TABLE orders VALIDATE CONSTRAINT k | k,t",
        "ADD CONSTRAINT k UNIQUE (id) | ALTER TABLE orders RENAME CONSTRAINT k TO m | m,t",
        "ADD CONSTRAINT k UNIQUE (id) | ALTER INDEX k RENAME TO m | m,t",
        "ADD CONSTRAINT k PRIMARY KEY (id) | ALTER TABLE events RENAME TO shows | k,t",
        "ALTER id SET NOT NULL | ALTER TABLE orders RENAME TO sales | \"\""
      })
  void changeContinuesAfterAChangeThatDoesNotInvalidateIt(
      String action, String otherChange, String expectedConstraints) {
    executeWhileUnfinished(otherChange);
    database.query("ALTER TABLE orders " + action);
    assertThat(otherStates).containsExactly("");
    assertThat(listConstraints()).isEqualTo(expectedConstraints);
  }

  @Test
  void primaryKeyContinuesAfterALabelOfAnotherTableIsRenamed() {
    database.query("CREATE TYPE color AS ENUM ('red')");
    executeWhileUnfinished("ALTER TYPE color RENAME VALUE 'red' TO 'blue'");
    database.query("ALTER TABLE orders ADD PRIMARY KEY (id)");
    assertThat(otherStates).containsExactly("");
  }

  @Test
  void indexContinuesAfterALabelInItsPredicateIsRenamed() {
    executeWhileUnfinished("ALTER TYPE status RENAME VALUE 'paid' TO 'settled'");
    database.query("CREATE UNIQUE INDEX k ON orders (id) WHERE status = 'paid'");
    assertThat(otherStates).containsExactly("");
    assertThat(database.tryExecute("INSERT INTO orders VALUES (1)").sqlState()).isEqualTo("23505");
  }

  @Test
  void failedChangeOfARenamedTableIsRemoved() {
    executeWhileUnfinished(
        "ALTER TABLE orders RENAME TO sales", "CREATE TABLE orders (id int)", "TRUNCATE sales");
    assertThat(database.tryExecute("ALTER TABLE orders ADD CHECK (id > 0)").sqlState())
        .isEqualTo("40001");
    assertThat(listConstraints()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FOREIGN KEY (event_id) REFERENCES events | ALTER TABLE events ALTER id TYPE bigint USING id + 1",
        "CHECK (email = lower(email)) | ALTER TABLE orders ALTER email TYPE varchar",
        "CHECK (email = lower(email)) | ALTER TABLE orders ALTER email TYPE text"
      })
  void typeChangeEndsTheAdditionAndTheValidationOfAConstraint(
      String constraint, String typeChange) {
    executeWhileUnfinished(typeChange);
    assertThat(database.tryExecute("ALTER TABLE orders ADD " + constraint).sqlState())
        .isEqualTo("40001");
    assertThat(listConstraints()).isEmpty();

    database.query("ALTER TABLE orders ALTER email TYPE text COLLATE \"C\"");
    database.query("UPDATE events SET id = 1 WHERE id = 4");
    database.query("ALTER TABLE orders ADD CONSTRAINT k " + constraint + " NOT VALID");
    // The validation of a foreign key begins with a commit of its own.
    var remainingCommitCount = new AtomicInteger(constraint.startsWith("FOREIGN") ? 2 : 1);
    transactionManager.setCommitListener(
        () -> {
          if (remainingCommitCount.decrementAndGet() == 0) {
            otherStates.add(otherNode.tryExecute(typeChange).sqlState());
          }
        });
    assertThat(database.tryExecute("ALTER TABLE orders VALIDATE CONSTRAINT k").sqlState())
        .isEqualTo("40001");
    assertThat(listConstraints()).isEqualTo("k,f");
    assertThat(otherStates).containsExactly("", "");
  }

  @Test
  void unfinishedUniqueConstraintIsNoArbiter() {
    crashWhileUnfinished("ALTER TABLE orders ADD CONSTRAINT k UNIQUE (id)");
    assertThat(
            otherNode
                .tryExecute(
                    "INSERT INTO orders VALUES (1) ON CONFLICT ON CONSTRAINT k DO UPDATE SET event_id = 3")
                .sqlState())
        .isEqualTo("42704");
    assertThat(
            otherNode
                .tryExecute("INSERT INTO orders VALUES (7), (7) ON CONFLICT DO NOTHING")
                .sqlState())
        .isEqualTo("23505");
  }

  @Test
  void unfinishedPrimaryKeyIsListedAndCanBeDropped() {
    long keyCount = transactionManager.countStoredKeys();
    crashWhileUnfinished("ALTER TABLE orders ADD PRIMARY KEY (id)");
    otherNode.query("UPDATE orders SET event_id = 3");
    assertThat(listConstraints()).isEqualTo("orders_pkey,f");
    assertThat(
            otherNode.query(
                "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE NOT indisvalid"))
        .isEqualTo("CREATE UNIQUE INDEX orders_pkey ON public.orders USING btree (id)");
    otherNode.query("ALTER TABLE orders DROP CONSTRAINT orders_pkey");
    assertThat(transactionManager.countStoredKeys()).isEqualTo(keyCount);
    assertThat(otherNode.query("INSERT INTO orders VALUES (1), (NULL) RETURNING id"))
        .isEqualTo("1;NULL");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE UNIQUE INDEX IF NOT EXISTS k ON orders (id), ''",
    "CREATE INDEX IF NOT EXISTS k ON orders ((id + 1)) WHERE event_id > 0, ''",
    "CREATE INDEX k ON orders (id), 42P07",
    "ALTER TABLE orders ADD CONSTRAINT k UNIQUE (id), 42710",
    "ALTER TABLE orders ADD PRIMARY KEY (id), 42P16"
  })
  void equalStatementsShareOneBuild(String statement, String expectedState) {
    String query = "SELECT indexrelid FROM pg_index WHERE indrelid = 'orders'::regclass";
    List<String> indexOids = new ArrayList<>();
    runWhileUnfinished(
        () -> {
          indexOids.add(otherNode.query(query));
          otherNode.query(statement);
        });
    assertThat(database.tryExecute(statement).sqlState()).isEqualTo(expectedState);
    assertThat(indexOids).containsExactly(database.query(query + " AND indisvalid"));
  }

  @Test
  void batchIsRepeatedAfterAConflictOfItsStagedWrites() {
    transactionManager.stagingFailures.add(TransactionException.Reason.CONFLICT);
    database.query("ALTER TABLE orders ADD PRIMARY KEY (id)");
    assertThat(transactionManager.stagingFailures).isEmpty();
    assertThat(database.query("SELECT id FROM orders ORDER BY id")).isEqualTo("1;2");
  }

  @Test
  void statementTimeoutEndsACommitThatWaitsForALock() {
    try (var session = new TestSession(database)) {
      session.execute("SET statement_timeout = 200");
      blockBackfill();
      assertThat(session.execute("ALTER TABLE orders ADD PRIMARY KEY (id)").sqlState())
          .isEqualTo("57014");
    }
    assertThat(listConstraints()).isEmpty();
  }

  @Test
  void lockTimeoutEndsACommitThatWaitsForALock() {
    try (var session = new TestSession(database)) {
      session.execute("SET lock_timeout = 50");
      blockBackfill();
      assertThatThrownBy(() -> session.execute("ALTER TABLE orders ADD PRIMARY KEY (id)"))
          .hasMessage("LOCK_NOT_AVAILABLE");
    }
    assertThat(listConstraints()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE orders ADD CHECK (id > 0)", "CREATE INDEX ON orders (id)"})
  void readThatAcceptsStalenessFollowsTheSessionsChange(String statement) {
    try (var session = new TestSession(database)) {
      session.execute("SET turnstile.max_staleness = '1h'");
      long startNanos = System.nanoTime();
      session.execute(statement);
      transactionManager.requestedFreshness.clear();
      session.execute("SELECT count(*) FROM pg_class");
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      assertThat(transactionManager.requestedFreshness.peek())
          .isInstanceOfSatisfying(
              Freshness.Bounded.class,
              freshness -> assertThat(freshness.maxStaleness()).isLessThanOrEqualTo(elapsed));
    }
  }

  @Test
  void orphanCannotMoveBehindARunningValidation() {
    database.query("ALTER TABLE orders ADD PRIMARY KEY (id)");
    database.query("UPDATE orders SET event_id = 9 WHERE id = 2");
    database.query(
        "ALTER TABLE orders ADD CONSTRAINT k FOREIGN KEY (event_id) REFERENCES events NOT VALID");
    // The first commit starts the validation, and the second one would end it after its failure.
    var commitCount = new AtomicInteger();
    transactionManager.setCommitListener(
        () -> {
          if (commitCount.incrementAndGet() == 2) {
            otherStates.add(
                otherNode.tryExecute("UPDATE orders SET id = 0 WHERE id = 2").sqlState());
          }
        });
    assertThat(database.tryExecute("ALTER TABLE orders VALIDATE CONSTRAINT k").sqlState())
        .isEqualTo("23503");
    assertThat(otherStates).containsExactly("23503");
    assertThat(otherNode.query("UPDATE orders SET id = 0 WHERE id = 2 RETURNING id"))
        .isEqualTo("0");
  }
}
