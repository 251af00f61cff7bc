package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.sql.access.FileRole;
import io.turnstile.workload.Queries;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Stored roles on a secured cluster of two nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class RolesTest {
  private ClientCluster clients;
  private SecretsDirectory secrets;
  private Connection admin;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    clients = new ClientCluster(directory);
    secrets = clients.getCluster().getSecrets().orElseThrow();
    admin = clients.connect(0, SecretsDirectory.ADMIN_USER);
    Queries.execute(
        admin,
        "CREATE TABLE customer (id serial PRIMARY KEY, email text); INSERT INTO customer VALUES (0, 'a@example.com')");
  }

  @AfterAll
  void stopCluster() throws SQLException {
    admin.close();
    clients.getCluster().close();
  }

  @Test
  void passwordAppliesOnEveryNodeAtOnceAndIsNeverLogged() throws Exception {
    Queries.execute(admin, "CREATE USER ada PASSWORD 'first secret'");
    logIn("ada", "first secret").close();
    Queries.execute(admin, "ALTER ROLE ada PASSWORD 'second secret'");
    assertState("28P01", () -> logIn("ada", "first secret"));
    logIn("ada", "second secret").close();
    Queries.execute(admin, "ALTER ROLE ada NOLOGIN");
    assertState("28000", () -> logIn("ada", "second secret"));
    Queries.execute(admin, "ALTER ROLE ada LOGIN VALID UNTIL '2020-01-01'");
    assertState("28P01", () -> logIn("ada", "second secret"));
    assertState("28P01", () -> logIn("absent", "second secret"));
    for (LocalNode node : clients.getCluster().getNodes()) {
      assertThat(node.getLogFile())
          .content()
          .doesNotContain("first secret", "second secret", "SCRAM-SHA-256$");
    }
  }

  @Test
  void revocationOnOneNodeAppliesToTheNextWriteOnAnother() throws Exception {
    Queries.execute(admin, "CREATE USER shop PASSWORD 'p'; CREATE TABLE sale (id int)");
    try (Connection shop = logIn("shop", "p")) {
      for (int i = 0; i < 50; i++) {
        Queries.execute(admin, "GRANT INSERT ON sale TO shop");
        Queries.execute(shop, "INSERT INTO sale VALUES (1)");
        Queries.execute(admin, "REVOKE INSERT ON sale FROM shop");
        assertState("42501", () -> Queries.execute(shop, "INSERT INTO sale VALUES (1)"));
      }
      Queries.execute(admin, "GRANT SELECT ON sale TO shop");
      shop.setAutoCommit(false);
      assertThat(Queries.queryLong(shop, "SELECT count(*) FROM sale")).isEqualTo(50);
      Queries.execute(admin, "REVOKE SELECT ON sale FROM shop");
      waitUntil(
          "the open transaction is refused",
          () -> getState(() -> Queries.execute(shop, "TABLE sale")).equals("42501"));
      Queries.execute(admin, "DROP ROLE shop");
      waitUntil("the session ends", () -> !shop.isValid(5));
    }
  }

  @Test
  void copySlotsAndAdministrationNeedTheirPrivileges() throws Exception {
    Queries.execute(
        admin,
        "CREATE USER analyst PASSWORD 'p'; GRANT SELECT (id), INSERT (id) ON customer TO analyst");
    try (Connection analyst = logIn("analyst", "p")) {
      var copy = analyst.unwrap(org.postgresql.PGConnection.class).getCopyAPI();
      assertThat(copy.copyIn("COPY customer (id) FROM STDIN", new StringReader("-1\n"))).isOne();
      assertState(
          "42501", () -> copy.copyIn("COPY customer FROM STDIN", new StringReader("-2\tx\n")));
      assertThat(copy.copyOut("COPY customer (id) TO STDOUT", new StringWriter())).isPositive();
      assertState("42501", () -> copy.copyOut("COPY customer TO STDOUT", new StringWriter()));
      long adminPid = Queries.queryLong(admin, "SELECT pg_backend_pid()");
      String hiddenQueries =
          "SELECT count(*) FROM pg_stat_activity WHERE pid = "
              + adminPid
              + " AND query = '<insufficient privilege>'";
      assertThat(Queries.queryLong(analyst, hiddenQueries)).isOne();
      String createSlot = "SELECT pg_create_logical_replication_slot('analyst', 'pgoutput')";
      for (String statement :
          List.of(
              createSlot,
              "SELECT pg_terminate_backend(" + adminPid + ")",
              "SELECT pg_stat_statements_reset()",
              "CREATE PUBLICATION p",
              "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 user=u dbname=d' PUBLICATION p WITH (connect = false)",
              "DROP SUBSCRIPTION s",
              "ALTER SYSTEM REFRESH TIME ZONE RULES")) {
        assertThat(getState(() -> Queries.execute(analyst, statement)))
            .as(statement)
            .isEqualTo("42501");
      }
      assertState("42501", () -> openReplicationConnection("analyst"));

      Queries.execute(admin, "ALTER ROLE analyst REPLICATION; GRANT pg_monitor TO analyst");
      assertThat(Queries.queryLong(analyst, hiddenQueries)).isZero();
      try (Connection replication = openReplicationConnection("analyst")) {
        Queries.execute(replication, "CREATE_REPLICATION_SLOT analyst LOGICAL pgoutput");
        Queries.execute(replication, "DROP_REPLICATION_SLOT analyst");
        Queries.execute(admin, "ALTER ROLE analyst NOREPLICATION");
        waitUntil("the replication connection ends", () -> !replication.isValid(5));
      }
    }
  }

  @Test
  void exportedUsersKeepTheirPasswordsAndPrivileges(@TempDir Path directory) throws Exception {
    List<String> names = new ArrayList<>();
    for (FileRole role : FileRole.values()) {
      names.add("migrated-" + role.getDisplayName());
      SecretsGenerator.setUser(secrets, names.getLast(), role);
    }
    waitUntil("both nodes have the users", () -> canLogInEverywhere(names.getLast()));
    Map<String, List<String>> expected = probePrivileges(names);
    assertThat(Set.copyOf(expected.values())).hasSameSizeAs(names);

    List<String> arguments =
        new ArrayList<>(List.of("secrets", "export-users", "--dir=" + secrets.path()));
    arguments.addAll(names);
    Path script =
        Files.writeString(
            directory.resolve("roles.sql"),
            TestCluster.runCommand(arguments.toArray(String[]::new)).assertSuccess());
    clients.runSuccessfully(
        "psql", "-Xq", "--set=ON_ERROR_STOP=1", "--single-transaction", "--file=" + script);
    try (Connection open = logIn(names.getFirst(), secrets.readPassword(names.getFirst()))) {
      // Until its line is removed, a user has exactly the privileges of that line.
      Queries.execute(admin, "GRANT INSERT ON customer TO \"migrated-read-only\"");
      assertThat(probePrivileges(names)).isEqualTo(expected);
      Queries.execute(admin, "REVOKE INSERT ON customer FROM \"migrated-read-only\"");
      Files.writeString(
          secrets.getUsersFile(),
          Files.readString(secrets.getUsersFile()).replaceAll("(?m)^migrated-.*\n", ""));
      waitUntil("the node has read the file", () -> !open.isValid(5));
    }
    assertThat(probePrivileges(names)).isEqualTo(expected);
    Queries.execute(admin, "REVOKE pg_read_all_data FROM \"migrated-read-only\"");
    assertThat(probePrivileges(List.of("migrated-read-only")).get("migrated-read-only"))
        .containsOnly("42501");
  }

  private boolean canLogInEverywhere(String name) {
    return IntStream.range(0, ClientCluster.NODE_COUNT)
        .allMatch(index -> getState(() -> clients.connect(index, name).close()).isEmpty());
  }

  private Map<String, List<String>> probePrivileges(List<String> names) throws Exception {
    Map<String, List<String>> statesByName = new TreeMap<>();
    for (String name : names) {
      try (Connection connection = logIn(name, secrets.readPassword(name))) {
        statesByName.put(
            name,
            Stream.of(
                    "TABLE customer",
                    "TABLE customer_id_seq",
                    "TABLE customer FOR UPDATE",
                    "INSERT INTO customer (id) VALUES (-9)",
                    "INSERT INTO customer DEFAULT VALUES",
                    "UPDATE customer SET email = email",
                    "DELETE FROM customer WHERE id = -9",
                    "SELECT setval('customer_id_seq', nextval('customer_id_seq'))",
                    "BEGIN; TRUNCATE customer; ROLLBACK",
                    "ROLLBACK; CREATE TABLE probe (); DROP TABLE probe",
                    "SELECT pg_drop_replication_slot('absent')")
                .map(statement -> getState(() -> Queries.execute(connection, statement)))
                .toList());
      }
    }
    return statesByName;
  }

  /** Connects to the node that the administrator does not use. */
  private Connection logIn(String name, String password) throws SQLException {
    return DriverManager.getConnection(getSecondUrl(), name, password);
  }

  private Connection openReplicationConnection(String name) throws SQLException {
    return DriverManager.getConnection(
        getSecondUrl() + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=15",
        name,
        "p");
  }

  private String getSecondUrl() {
    return clients.formatUrl(clients.getCluster().getNode(1).getSqlAddress().toString());
  }

  private static void assertState(
      String expectedState, org.assertj.core.api.ThrowableAssert.ThrowingCallable action) {
    assertThatThrownBy(action).hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  private static String getState(org.assertj.core.api.ThrowableAssert.ThrowingCallable action) {
    Throwable failure = org.assertj.core.api.Assertions.catchThrowable(action);
    return failure == null ? "" : ((SQLException) failure).getSQLState();
  }
}
