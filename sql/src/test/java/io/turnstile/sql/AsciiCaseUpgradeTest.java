package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.testing.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The expressions of catalog format 2 were evaluated with the case and classes of ASCII. */
final class AsciiCaseUpgradeTest {
  private final TestDatabase database = new TestDatabase();

  @Test
  void indexesAndChecksKeepTheirMeaning() {
    try (var session = new TestSession(database)) {
      session.execute(
          """
          CREATE TABLE fans (id int PRIMARY KEY, name text CHECK (id || name !~ '^\\w+$' AND name NOT ILIKE ALL ('{É}')));
          CREATE UNIQUE INDEX ON fans (lower(upper(name)));
          CREATE INDEX ON fans (id) WHERE name ILIKE 'ZOË'""");
      setFormatVersion("fans", 2);
      assertThat(
              session
                  .execute("INSERT INTO fans VALUES (1, 'Zoë'), (2, 'ZOË'), (3, 'é')")
                  .sqlState())
          .isEmpty();
      session.execute("ALTER TABLE fans RENAME name TO alias");
      assertThat(session.execute("INSERT INTO fans VALUES (4, 'zoË')").sqlState())
          .isEqualTo("23505");
      assertThat(
              session
                  .execute("SELECT count(*) FROM fans WHERE lower(upper(alias)) = 'zoë'")
                  .formatRows())
          .isEqualTo("2");
      assertThat(session.execute("SELECT count(*) FROM fans WHERE alias ILIKE 'ZOË'").formatRows())
          .isEqualTo("2");
      assertThat(session.execute("UPDATE fans SET id = id + 10").sqlState()).isEmpty();
    }
  }

  @Test
  void upsertKeepsInferringAnIndexOnLower() {
    database.query("CREATE TABLE fans (id int PRIMARY KEY, email varchar(99))");
    database.query("CREATE UNIQUE INDEX ON fans (lower(email))");
    setFormatVersion("fans", 2);
    database.query("INSERT INTO fans VALUES (1, 'Kim')");
    assertThat(
            database.query(
                "INSERT INTO fans VALUES (2, 'KIM') ON CONFLICT (lower(email)) DO UPDATE SET email = excluded.email RETURNING id"))
        .isEqualTo("1");
  }

  @Test
  void upgradedIndexAndCheckDoNotYetEnforceTheUnicodeMeaning() {
    database.query("CREATE TABLE fans (email text, name text CHECK (name = lower(name)))");
    database.query("CREATE UNIQUE INDEX ON fans (lower(email))");
    setFormatVersion("fans", 2);
    database.query("INSERT INTO fans VALUES ('émile')");
    assertThat(database.query("SELECT lower('Émile')")).isEqualTo("émile");
    String duplicateState = database.tryExecute("INSERT INTO fans VALUES ('Émile')").sqlState();
    String checkState = database.tryExecute("INSERT INTO fans VALUES (NULL, 'Émile')").sqlState();
    KnownIssue.expectFailure(() -> assertThat(duplicateState).isEqualTo("23505"));
    KnownIssue.expectFailure(() -> assertThat(checkState).isEqualTo("23514"));
  }

  private void setFormatVersion(String tableName, int version) {
    BinaryWriter key = KeyLayout.startKey(Catalog.RELATION_ID);
    KeyLayout.writeBytes(key, tableName.getBytes(StandardCharsets.UTF_8));
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          byte[] value = Objects.requireNonNull(transaction.get(key.toByteArray())).clone();
          value[0] = (byte) version;
          transaction.put(key.toByteArray(), value);
          return true;
        });
  }
}
