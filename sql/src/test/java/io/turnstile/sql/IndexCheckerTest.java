package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.ddl.IndexChecker.Mismatch;
import io.turnstile.sql.ddl.StoredTables;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema change that follows the snapshot of a check must not make an intact index mismatch. */
final class IndexCheckerTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE state RENAME VALUE 'sold' TO 'paid'",
        "ALTER TYPE state RENAME VALUE 'sold' TO 'paid'; ALTER TYPE state RENAME VALUE 'held' TO 'sold'",
        "ALTER TYPE state RENAME TO seat_state"
      })
  void appliesNoLaterEnumDefinitionToItsSnapshot(String statements) {
    database.query("CREATE TYPE state AS ENUM ('held', 'sold')");
    database.query("CREATE TABLE seats (id int PRIMARY KEY, state state)");
    database.query("CREATE INDEX ON seats (id) WHERE state = 'sold'::state");
    database.query("INSERT INTO seats VALUES (1, 'held'), (2, 'sold')");
    assertCheckIsRepeatedAfter(
        database, () -> List.of(statements.split("; ")).forEach(database::query));
  }

  /** Requires that {@code database} has one table with a secondary index. */
  static void assertCheckIsRepeatedAfter(TestDatabase database, Runnable schemaChange) {
    try (Snapshot snapshot = database.getTransactionManager().acquireSnapshot()) {
      assertThat(checkOnlyTable(database, snapshot)).hasValue(List.of());
      schemaChange.run();
      assertThat(checkOnlyTable(database, snapshot)).isEmpty();
    }
    try (Snapshot snapshot = database.getTransactionManager().acquireSnapshot()) {
      assertThat(checkOnlyTable(database, snapshot)).hasValue(List.of());
    }
  }

  private static Optional<List<Mismatch>> checkOnlyTable(TestDatabase database, Snapshot snapshot) {
    var tables = new StoredTables(snapshot);
    TableDefinition table = tables.findTable(tables.listIndexedTables().getFirst()).orElseThrow();
    return database.getEngine().createIndexChecker().checkTable(snapshot, table, () -> {});
  }
}
