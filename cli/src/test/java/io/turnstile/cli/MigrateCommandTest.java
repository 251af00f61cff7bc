package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What {@code turnstile migrate} refuses, and what it leaves behind when it is interrupted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class MigrateCommandTest {
  private ClientCluster clients;
  private PostgresProcess postgres;
  private Connection target;
  private Connection source;

  @BeforeAll
  void startServers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory,
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path postgresDirectory)
      throws Exception {
    postgres = new PostgresProcess(postgresDirectory);
    clients = new ClientCluster(directory, "--memory", "768MiB");
    target = clients.connect(0, SecretsDirectory.ADMIN_USER);
    source = postgres.connect();
  }

  @AfterAll
  void stopServers() throws Exception {
    postgres.close();
    clients.getCluster().close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    Queries.execute(
        source,
        """
        CREATE SCHEMA app; CREATE TABLE app.t (id serial PRIMARY KEY, v text);
        INSERT INTO app.t (v) VALUES ('a'), ('b');
        ALTER TABLE app.t ADD CHECK (v <> 'b' OR id > 2) NOT VALID""");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    for (Connection connection : List.of(source, target)) {
      Queries.execute(connection, "DROP SUBSCRIPTION IF EXISTS turnstile_migration");
    }
    for (Connection connection : List.of(source, target)) {
      Queries.execute(
          connection,
          "DROP PUBLICATION IF EXISTS turnstile_migration; DROP SCHEMA IF EXISTS app, turnstile_migration CASCADE");
    }
  }

  @Test
  void checkListsEveryProblemAndChangesNothing() throws Exception {
    assertThat(runMigration("check").assertSuccess()).contains("Ready");
    Queries.execute(
        source,
        """
        CREATE TABLE app.places (id int PRIMARY KEY, a point, b tsvector, name text);
        CREATE INDEX places_name ON app.places USING spgist (name);
        CREATE INDEX places_a ON app.places USING gist (a);
        CREATE UNLOGGED TABLE app.cache (v text);
        CREATE TABLE app.hits (id int) PARTITION BY HASH (id);
        CREATE TABLE app.doubles (id int, g int GENERATED ALWAYS AS (id * 2) STORED PRIMARY KEY);
        CREATE FUNCTION app.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        SELECT lo_create(1)""");
    for (String verb : List.of("check", "start")) {
      CommandResult result = runMigration(verb);
      assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(result.output())
          .contains(
              "TABLE app.places (a point): ",
              "TABLE app.places (b tsvector): ",
              "INDEX app.places_name: ",
              "INDEX app.places_a: ",
              "FUNCTION app.f(): ",
              "\"cache\" needs a primary key",
              "\"cache\" is unlogged",
              "\"hits\" needs a primary key",
              "\"doubles\" needs a primary key",
              "large objects")
          .doesNotContain("places_pkey", "app.t");
    }
    Queries.execute(source, "SELECT lo_unlink(1)");
    assertThat(query(target, "SELECT FROM pg_namespace WHERE nspname = 'app'")).isEmpty();
    assertThat(query(source, "SELECT FROM pg_publication")).isEmpty();
  }

  @Test
  void keepsAnAdaptedSchemaAndAdvancesItsSequences() throws Exception {
    Queries.execute(
        source,
        """
        CREATE TABLE app.hits (id int PRIMARY KEY, address inet) PARTITION BY HASH (id);
        CREATE TABLE app.hits_0 PARTITION OF app.hits FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        INSERT INTO app.hits VALUES (1, '192.0.2.1'); CREATE SEQUENCE app.unused START 5""");
    Queries.execute(target, "CREATE SCHEMA app; CREATE TABLE app.t (id bigserial PRIMARY KEY)");
    assertThat(runMigration("start").output())
        .contains("\"t\".v does not exist", "\"hits\" does not exist", "\"unused\" does not exist");
    Queries.execute(
        target,
        """
        ALTER TABLE app.t ADD v text; CREATE TABLE app.hits (id int PRIMARY KEY, address text);
        CREATE SEQUENCE app.unused""");
    // This node now has a block of values, which must not outlive the cutover.
    try (Connection other = clients.connect(1, SecretsDirectory.ADMIN_USER)) {
      assertThat(query(other, "SELECT nextval('app.t_id_seq')")).containsExactly("1");
      runMigration("start").assertSuccess();
      assertRejectsWrites(target);
      assertThat(runMigration("cutover").assertSuccess()).contains("All 3 rows are equal");
      assertThat(
              query(other, "INSERT INTO app.t DEFAULT VALUES RETURNING id, nextval('app.unused')"))
          .containsExactly("3|5");
    }
    assertRejectsWrites(source);
    assertThatThrownBy(() -> Queries.execute(source, "DELETE FROM app.hits_0"))
        .hasMessageContaining("moved to Turnstile");
    runMigration("cutover").assertSuccess();
    assertThat(runMigration("start").output())
        .contains("is not empty in Turnstile", "has already moved");
    assertThat(runMigration("cutover", "--back").output()).contains("had no --reverse");
    Queries.execute(target, "DELETE FROM app.t");
  }

  @Test
  void cutoverRefusesRowsThatDifferAndTablesThatWereNotCopied() throws Exception {
    assertThat(runMigration("cutover").output()).contains("no migration is running");
    runMigration("start").assertSuccess();
    // The stream has nothing for the rows that get this default.
    Queries.execute(source, "ALTER TABLE app.t ADD n int DEFAULT 7; CREATE TABLE app.late ()");
    assertThat(runMigration("cutover").output())
        .contains("\"t\".n does not exist", "\"late\" is not in publication");
    Queries.execute(source, "DROP TABLE app.late");
    Queries.execute(target, "ALTER TABLE app.t ADD n int, DROP CONSTRAINT t_check");
    CommandResult result = runMigration("cutover");
    assertThat(result.exitCode()).isEqualTo(ExitCode.MISMATCH);
    assertThat(result.output())
        .contains("Only in PostgreSQL: 1\ta\t7", "Only in Turnstile: 1\ta\t\\N", "abandoned");
    Queries.execute(source, "ALTER TABLE app.t DROP CONSTRAINT t_check; UPDATE app.t SET n = n");
    runMigration("cutover").assertSuccess();
  }

  @Test
  void longWriterEndsEitherCutoverAndKeepsItsWrite() throws Exception {
    runMigration("start").assertSuccess();
    try (Connection writer = postgres.connect()) {
      writer.setAutoCommit(false);
      Queries.execute(writer, "INSERT INTO app.t (v) VALUES ('slow')");
      CommandResult result =
          runMigration("cutover", "--reverse", "--skip-comparison", "--max-pause=300ms");
      assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.TIMEOUT);
      writer.commit();
    }
    Queries.execute(source, "INSERT INTO app.t (v) VALUES ('later')");
    assertRejectsWrites(target);
    assertThat(runMigration("cutover", "--reverse").assertSuccess()).contains("All 4 rows");

    Queries.execute(source, "ALTER SUBSCRIPTION turnstile_migration DISABLE");
    assertThat(runMigration("cutover", "--back", "--timeout=1ms").exitCode())
        .isEqualTo(ExitCode.TIMEOUT);
    Queries.execute(target, "INSERT INTO app.t (v) VALUES ('new')");
    Queries.execute(source, "ALTER SUBSCRIPTION turnstile_migration ENABLE");
    assertThat(runMigration("cutover", "--back").assertSuccess()).contains("All 5 rows");
    assertRejectsWrites(target);
    Queries.execute(source, "INSERT INTO app.t (v) VALUES ('back')");
    assertThat(query(source, "SELECT FROM pg_trigger")).isEmpty();
  }

  @Test
  void cutoverThatIsKilledInItsPauseCanBeRepeated() throws Exception {
    Queries.execute(source, "CREATE TABLE app.u (id int PRIMARY KEY)");
    runMigration("start").assertSuccess();
    try (Connection writer = postgres.connect()) {
      writer.setAutoCommit(false);
      Queries.execute(writer, "INSERT INTO app.u VALUES (1)");
      var builder = new ProcessBuilder(TestCluster.LAUNCHER);
      builder
          .command()
          .addAll(createCommand("cutover", "--reverse", "--skip-comparison", "--max-pause=2m"));
      Process process = builder.start();
      try {
        waitUntil(
            "the first table is fenced",
            () ->
                !query(source, "SELECT FROM pg_trigger WHERE tgname = 'turnstile_migration'")
                    .isEmpty());
      } finally {
        process.destroyForcibly().onExit().join();
      }
      assertRejectsWrites(source);
      assertRejectsWrites(target);
      writer.commit();
    }
    assertThat(runMigration("cutover").assertSuccess()).contains("All 3 rows", "keeps the rows");
    assertThat(query(target, "SELECT FROM pg_publication")).isEmpty();
  }

  @Test
  void onlyTheSideThatAcceptsWritesReturnsSequenceValues() throws Exception {
    Queries.execute(source, "CREATE SEQUENCE app.down INCREMENT -50 CACHE 20");
    List<String> values = new ArrayList<>();
    runMigration("start").assertSuccess();
    takeSequenceValues(source, target, values);
    try (Connection user = postgres.connect()) {
      user.setAutoCommit(false);
      values.addAll(query(user, "SELECT nextval('app.t_id_seq')"));
      // It times out at the second sequence, so it must open the first again.
      assertThat(runMigration("cutover", "--max-pause=2s").output()).contains("abandoned");
    }
    takeSequenceValues(source, target, values);
    runMigration("cutover", "--reverse").assertSuccess();
    takeSequenceValues(target, source, values);
    try (Connection user = postgres.connect()) {
      user.setAutoCommit(false);
      Queries.execute(user, "ALTER SEQUENCE app.t_id_seq NO CYCLE");
      assertThat(runMigration("cutover", "--back", "--max-pause=2s").output())
          .contains("abandoned");
    }
    takeSequenceValues(target, source, values);
    runMigration("cutover", "--back").assertSuccess();
    takeSequenceValues(source, target, values);
    assertThat(values).doesNotHaveDuplicates();
  }

  private static void takeSequenceValues(Connection open, Connection closed, List<String> output)
      throws SQLException {
    for (String name : List.of("app.t_id_seq", "app.down")) {
      String statement = "SELECT nextval('" + name + "')";
      output.addAll(query(open, statement));
      assertThatThrownBy(() -> query(closed, statement))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("2200H"));
    }
    assertThatThrownBy(() -> Queries.execute(closed, "INSERT INTO app.t DEFAULT VALUES"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("25006"));
  }

  @Test
  void invalidArgumentsShowNoPassword() {
    for (String source : List.of("host=127.0.0.1 user=u password=my secret", "secret")) {
      CommandResult result = TestCluster.runCommand("migrate", "check", "--source", source);
      assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
      assertThat(result.output()).contains("--source").doesNotContain("secret");
    }
  }

  private static void assertRejectsWrites(Connection connection) {
    assertThatThrownBy(() -> Queries.execute(connection, "UPDATE app.t SET v = 'c'"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("25006"));
  }

  private CommandResult runMigration(String... arguments) throws Exception {
    return TestCluster.runCommand(createCommand(arguments).toArray(String[]::new));
  }

  private List<String> createCommand(String... arguments) throws Exception {
    LocalCluster cluster = clients.getCluster();
    List<String> command = new ArrayList<>(List.of("migrate"));
    command.addAll(List.of(arguments));
    command.add("--source=" + postgres.getConnectionString());
    command.add(
        "--target=postgresql://%s:%s@%s/turnstile"
            .formatted(
                SecretsDirectory.ADMIN_USER,
                cluster.getSecrets().orElseThrow().readPassword(SecretsDirectory.ADMIN_USER),
                cluster.getNode(0).getSqlAddress()));
    return command;
  }
}
