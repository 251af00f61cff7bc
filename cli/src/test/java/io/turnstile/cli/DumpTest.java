package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.Queries;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unedited dumps of {@code pg_dump}, from PostgreSQL into a secured cluster and back. */
final class DumpTest {
  private static final Path SERVER_SCRIPTS = Path.of("../benchmarks/postgres");
  private static final List<String> RELATION_NAMES =
      List.of(
          "customers",
          "\"Shows\"",
          "seats",
          "tickets",
          "audit_log",
          "\"Archive\".returning_customers",
          "revenue",
          "ranking");

  /** The values that the sequences give next. */
  private static final String NEXT_VALUES =
      "SELECT nextval('ticket_numbers'), nextval('\"Shows_id_seq\"'), nextval('tickets_id_seq')";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private ClientCluster clients;
  private int postgresPort;

  @BeforeAll
  static void requirePostgres() throws Exception {
    TestCluster.requireProgram("ls /usr/lib/postgresql/*/bin/postgres");
  }

  @BeforeEach
  void startServers() throws Exception {
    clients = new ClientCluster(directory.resolve("cluster"));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      postgresPort = socket.getLocalPort();
    }
    runServerScript("start_primary.sh", "127.0.0.1:" + postgresPort, "127.0.0.1/32", "32MB");
  }

  @AfterEach
  void stopServers() throws Exception {
    clients.getCluster().close();
    runServerScript("stop_server.sh");
  }

  @Test
  void roundTripKeepsSchemaRowsAndSequences() throws Exception {
    String original = formatPostgresUrl("turnstile");
    String restored = formatPostgresUrl("postgres");
    runPsql(original, "--file=" + ClientCluster.SCRIPT_DIRECTORY.resolve("box_office.sql"));
    copyDatabase(original, "turnstile");
    String archive = directory.resolve("dump.custom").toString();
    clients.runSuccessfully(
        "pg_dump", "--dbname=turnstile", "--format=custom", "--file=" + archive);
    clients.runSuccessfully(
        "pg_restore", "--dbname=turnstile", "--clean", "--exit-on-error", archive);
    copyDatabase("turnstile", restored);
    String expectedRows = readRows(original);
    assertThat(expectedRows.lines().count()).isGreaterThan(8000);
    assertThat(readRows("turnstile")).isEqualTo(expectedRows);
    assertThat(readRows(restored)).isEqualTo(expectedRows);
    assertThat(readSchema(restored))
        .isEqualTo(readSchema(original))
        .contains("CREATE VIEW public.ranking");
    String expectedValues = runPsql(original, "--command=" + NEXT_VALUES);
    assertThat(runPsql("turnstile", "--command=" + NEXT_VALUES)).isEqualTo(expectedValues);
    assertThat(runPsql(restored, "--command=" + NEXT_VALUES)).isEqualTo(expectedValues);
  }

  @Test
  void sequenceKeepsItsOrderThroughPostgres() throws Exception {
    clients.runPsql(
        "CREATE SEQUENCE receipts ORDER",
        "COMMENT ON SEQUENCE receipts IS 'printed on tickets'",
        "CREATE TABLE entries (id int GENERATED ALWAYS AS IDENTITY (ORDER))",
        "SELECT nextval('receipts'), nextval('entries_id_seq')");
    String expectedSchema = readSchema("turnstile");
    copyDatabase("turnstile", formatPostgresUrl("turnstile"));
    clients.runPsql("DROP TABLE entries", "DROP SEQUENCE receipts");
    copyDatabase(formatPostgresUrl("turnstile"), "turnstile");

    assertThat(readSchema("turnstile")).isEqualTo(expectedSchema);
    try (Connection first = clients.connect(0, "writer");
        Connection second = clients.connect(1, "writer")) {
      for (String name : List.of("receipts", "entries_id_seq")) {
        List<Long> values = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
          values.add(
              Queries.queryLong(index % 2 == 0 ? first : second, "SELECT nextval('" + name + "')"));
        }
        assertThat(values).as(name).isEqualTo(LongStream.range(2, 22).boxed().toList());
      }
    }
    assertThat(
            clients.runPsql(
                "ALTER SEQUENCE receipts NO ORDER", "SELECT obj_description('receipts'::regclass)"))
        .isEqualTo("printed on tickets\n");
  }

  @Test
  void roundTripKeepsOwnersAndPrivileges() throws Exception {
    String original = formatPostgresUrl("turnstile");
    String restored = formatPostgresUrl("postgres");
    for (String database : List.of(original, "turnstile")) {
      runPsql(database, "--command=CREATE ROLE shop; CREATE ROLE analyst; CREATE ROLE support");
    }
    runPsql(
        original,
        """
        --command=CREATE SCHEMA sales AUTHORIZATION shop;
        GRANT CREATE ON SCHEMA public TO shop;
        SET ROLE shop;
        CREATE TYPE sales.state AS ENUM ('held');
        CREATE TABLE sales.customers (id serial PRIMARY KEY, email text);
        CREATE VIEW sales.ids AS SELECT 1 AS id;
        GRANT USAGE ON SCHEMA sales TO analyst, support;
        GRANT SELECT (id) ON sales.customers TO analyst;
        GRANT UPDATE ON sales.customers TO support WITH GRANT OPTION;
        GRANT USAGE ON sales.customers_id_seq TO support;
        GRANT SELECT ON sales.ids TO PUBLIC;
        REVOKE TRUNCATE ON sales.customers FROM shop;
        ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO analyst;
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO support;
        SET ROLE support;
        GRANT UPDATE ON sales.customers TO analyst\
        """);
    copyDatabase(original, "turnstile");
    copyDatabase("turnstile", restored);
    assertThat(readSchema(restored))
        .isEqualTo(readSchema(original))
        .contains("GRANT SELECT(id) ON TABLE sales.customers TO analyst");
  }

  private void copyDatabase(String source, String target) throws Exception {
    Path dumpFile = directory.resolve("dump.sql");
    assertThat(clients.runSuccessfully("pg_dump", "--dbname=" + source, "--file=" + dumpFile))
        .isEmpty();
    runPsql(target, "--file=" + dumpFile);
  }

  private String readRows(String database) throws Exception {
    var rows = new StringBuilder();
    for (String name : RELATION_NAMES) {
      runPsql(database, "--command=COPY (TABLE " + name + ") TO STDOUT")
          .lines()
          .sorted()
          .forEach(row -> rows.append(row).append('\n'));
    }
    return rows.toString();
  }

  /** Omits the random key of psql's restricted mode. */
  private String readSchema(String database) throws Exception {
    return clients
        .runSuccessfully("pg_dump", "--schema-only", "--dbname=" + database)
        .replaceAll("restrict \\w+", "restrict");
  }

  private String runPsql(String database, String argument) throws Exception {
    return clients.runSuccessfully(
        "psql", "-XqAt", "--set=ON_ERROR_STOP=1", "--dbname=" + database, argument);
  }

  private String formatPostgresUrl(String databaseName) {
    return "postgresql://turnstile@127.0.0.1:"
        + postgresPort
        + "/"
        + databaseName
        + "?sslmode=disable";
  }

  private void runServerScript(String name, String... arguments) throws Exception {
    var builder =
        new ProcessBuilder(
            SERVER_SCRIPTS.resolve(name).toAbsolutePath().toString(),
            directory.resolve("postgres").toString());
    builder.command().addAll(List.of(arguments));
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      builder
          .environment()
          .putIfAbsent(
              "POSTGRES_BIN", versions.max(Comparator.naturalOrder()).orElseThrow() + "/bin");
    }
    TestCluster.runProcess(builder.directory(directory.toFile())).assertSuccess();
  }
}
