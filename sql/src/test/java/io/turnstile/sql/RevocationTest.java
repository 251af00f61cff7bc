package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transaction.SharedKey;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session of a stored role sees while another node changes its privileges. */
class RevocationTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestDatabase otherNode = new TestDatabase(database.getTransactionManager());

  @BeforeEach
  void createSchema() {
    List.of(
            "CREATE ROLE staff",
            "CREATE ROLE ada LOGIN IN ROLE staff",
            "CREATE SCHEMA sales",
            "GRANT ALL ON SCHEMA sales TO staff",
            "CREATE TABLE sales.customer (id int PRIMARY KEY, email text UNIQUE, age int CHECK (age > 0))",
            "INSERT INTO sales.customer VALUES (1, 'a@example.com', 30)",
            "GRANT ALL ON sales.customer TO staff")
        .forEach(otherNode::query);
  }

  static Stream<String> listRevocations() {
    return Stream.of(
        "REVOKE SELECT ON sales.customer FROM staff",
        "REVOKE USAGE ON SCHEMA sales FROM staff",
        "REVOKE staff FROM ada",
        "ALTER ROLE ada NOINHERIT",
        "DROP OWNED BY staff");
  }

  @ParameterizedTest
  @MethodSource("listRevocations")
  void revocationAppliesToTheNextTransactionAndReachesOpenOnes(String revocation) {
    String query = "SELECT email FROM sales.customer";
    try (var idle = new TestSession(database, "ada");
        var inBlock = new TestSession(database, "ada")) {
      assertThat(idle.execute(query).formatRows()).isEqualTo("a@example.com");
      assertThat(inBlock.execute("BEGIN; " + query).sqlState()).isEmpty();
      otherNode.query(revocation);
      inBlock.enforceRevocations();
      assertThat(inBlock.execute(query).sqlState()).isEqualTo("42501");
      assertThat(idle.execute(query).sqlState()).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @MethodSource("listRevocations")
  void writeOnAProvisionalSnapshotConflictsWithARevocation(String revocation) {
    String insert = "INSERT INTO sales.customer VALUES (%d) RETURNING id";
    TestTransactionManager manager = database.getTransactionManager();
    try (var session = new TestSession(database, "ada")) {
      session.allowRetries();
      assertThat(session.execute(insert.formatted(2)).sqlState()).isEmpty();
      manager.setCommitListener(
          () -> {
            manager.setCommitListener(() -> {});
            otherNode.query(revocation);
          });
      assertThatThrownBy(() -> session.execute(insert.formatted(3)))
          .isInstanceOf(TransactionException.class)
          .hasMessageContaining("relationId=" + SharedKey.RELATION_ID);
      assertThat(otherNode.query("SELECT max(id) FROM sales.customer")).isEqualTo("2");
    }
  }

  /** Each case leaves the node with a passed check of the name {@code archive}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 | SELECT 1",
        "CREATE SCHEMA archive AUTHORIZATION staff | DROP SCHEMA archive",
        "CREATE SCHEMA archive AUTHORIZATION staff | ALTER SCHEMA archive RENAME TO earlier"
      })
  void newSchemaInheritsNoUsageFromItsName(String firstStatement, String removal) {
    otherNode.query(firstStatement);
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("TABLE archive.receipt").sqlState()).isEqualTo("42P01");
      List.of(
              removal,
              "CREATE SCHEMA archive",
              "CREATE SEQUENCE archive.receipt",
              "GRANT ALL ON archive.receipt TO staff")
          .forEach(otherNode::query);
      assertThat(session.execute("SELECT nextval('archive.receipt'::text)").sqlState())
          .isEqualTo("42501");
      assertThat(session.execute("SET search_path = archive, sales").sqlState()).isEmpty();
      assertThat(session.execute("SELECT current_schema()").formatRows()).isEqualTo("sales");
    }
  }

  @Test
  void planInheritsNoUsageWhenItsTableReturnsToANewSchema() {
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("TABLE sales.customer").sqlState()).isEmpty();
      List.of(
              "ALTER TABLE sales.customer SET SCHEMA public",
              "DROP SCHEMA sales",
              "CREATE SCHEMA sales",
              "ALTER TABLE customer SET SCHEMA sales")
          .forEach(otherNode::query);
      assertThat(session.execute("TABLE sales.customer").sqlState()).isEqualTo("42501");
    }
  }

  @Test
  void ownSchemaChangeDoesNotHideARevocationFromAnOpenTransaction() {
    try (var session = new TestSession(database, "ada")) {
      assertThat(
              session
                  .execute(
                      "BEGIN; CREATE TABLE sales.own (); GRANT SELECT ON sales.own TO PUBLIC; REVOKE SELECT ON sales.own FROM PUBLIC")
                  .sqlState())
          .isEmpty();
      otherNode.query("REVOKE staff FROM ada");
      session.enforceRevocations();
      assertThat(session.execute("SELECT email FROM sales.customer").sqlState()).isEqualTo("40001");
    }
  }

  @Test
  void unrelatedChangesLeaveAnOpenTransactionAlone() {
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("BEGIN").sqlState()).isEmpty();
      assertThat(session.execute("INSERT INTO sales.customer VALUES (2)").sqlState()).isEmpty();
      List.of(
              "CREATE ROLE other",
              "GRANT ALL ON sales.customer TO other",
              "REVOKE ALL ON sales.customer FROM other",
              "CREATE SCHEMA other")
          .forEach(otherNode::query);
      session.enforceRevocations();
      assertThat(session.execute("INSERT INTO sales.customer VALUES (3)").sqlState()).isEmpty();
      assertThat(session.execute("COMMIT").sqlState()).isEmpty();
    }
  }

  @Test
  void lostMembershipEndsTheUseOfAnAssumedRole() {
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("SET ROLE staff; TABLE sales.customer").sqlState()).isEmpty();
      otherNode.query("REVOKE staff FROM ada");
      assertThat(session.execute("TABLE sales.customer").sqlState()).isEqualTo("42501");
      assertThat(session.execute("CREATE TABLE sales.other ()").sqlState()).isEqualTo("42501");
      assertThat(session.execute("RESET ROLE").sqlState()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE sales.customer", "INSERT INTO sales.customer VALUES (2)"})
  void openTransactionLearnsOfARevocationThatItsNodeHasNotApplied(String statement) {
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("BEGIN; TABLE sales.customer").sqlState()).isEmpty();
      database.getTransactionManager().freezeLocalSnapshot();
      otherNode.query("REVOKE ALL ON sales.customer FROM staff");
      assertThat(session.execute("SELECT pg_sleep(1); " + statement).sqlState()).isEqualTo("42501");
    }
  }

  @Test
  void sessionOfADroppedRoleEndsAndIsNotThatOfItsSuccessor() {
    try (var session = new TestSession(database, "ada")) {
      otherNode.query("DROP ROLE ada");
      otherNode.query("CREATE ROLE ada LOGIN SUPERUSER");
      assertThat(session.execute("TABLE sales.customer").sqlState()).isEqualTo("42501");
      session.enforceRevocations();
      assertThat(session.execute("SELECT 1").sqlState()).isEqualTo("57014");
    }
  }

  @Test
  void loginNeedsItsPrivilegesAndGetsTheRolesSettings() {
    assertThatThrownBy(() -> new TestSession(database, "staff"))
        .hasMessageContaining("not permitted to log in");
    otherNode.query("ALTER ROLE ada SET search_path = sales");
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute("RESET ALL; TABLE customer").sqlState()).isEmpty();
      assertThat(session.execute("SET SESSION AUTHORIZATION staff").sqlState()).isEqualTo("42501");
    }
    otherNode.query("REVOKE CONNECT ON DATABASE turnstile FROM PUBLIC");
    assertThatThrownBy(() -> new TestSession(database, "ada"))
        .hasMessage("permission denied for database turnstile");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "UPDATE sales.customer SET age = 0 | Failing row contains (id) = (1).",
        "INSERT INTO sales.customer VALUES (2, 'a@example.com') | ``",
        "INSERT INTO sales.customer VALUES (1) | Key (id)=(1) already exists.",
        "DELETE FROM sales.customer | Key is still referenced from table \"ticket\"."
      })
  void errorShowsOnlyReadableValues(String statement, String expectedDetail) {
    List.of(
            "REVOKE SELECT ON sales.customer FROM staff",
                "GRANT SELECT (id) ON sales.customer TO staff",
            "CREATE TABLE ticket (email text REFERENCES sales.customer (email))",
                "INSERT INTO ticket VALUES ('a@example.com')")
        .forEach(otherNode::query);
    try (var session = new TestSession(database, "ada")) {
      assertThat(session.execute(statement).sqlState()).startsWith("23");
      assertThat(session.getLastErrorDetail()).isEqualTo(expectedDetail);
    }
  }

  @Test
  void grantConflictsWithTheDropOfItsRole() {
    otherNode.query("CREATE ROLE leaving");
    try (Transaction grant = database.begin()) {
      database.query(grant, "GRANT SELECT ON sales.customer TO leaving");
      otherNode.query("DROP ROLE leaving");
      assertThatThrownBy(() -> grant.commit().join())
          .hasCauseInstanceOf(TransactionException.class);
    }
  }
}
