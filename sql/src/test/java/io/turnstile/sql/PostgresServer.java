package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.postgresql.jdbc.PgResultSet;

/** A PostgreSQL server from Debian's package, on a loopback port, as the reference for results. */
final class PostgresServer implements AutoCloseable {
  private static final Path INSTALLATION_DIRECTORY = Path.of("/usr/lib/postgresql");

  /** Keeps schema {@code public}, whose OID clients know. */
  private static final String DROP_ALL_OBJECTS =
      """
      DO $$ DECLARE command text; BEGIN
        FOR command IN
          SELECT format('DROP %s IF EXISTS %s CASCADE', type, identity)
          FROM pg_depend, pg_identify_object(classid, objid, objsubid)
          WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'public'::regnamespace
          ORDER BY type <> 'table'
        LOOP EXECUTE command; END LOOP;
        FOR command IN
          SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace
          WHERE nspname !~ '^(pg_.*|public|information_schema)$'
        LOOP EXECUTE command; END LOOP;
        FOR command IN
          SELECT format('DROP OWNED BY %1$I CASCADE; DROP ROLE %1$I', rolname) FROM pg_roles
          WHERE rolname !~ '^(pg_.*|turnstile)$'
        LOOP EXECUTE command; END LOOP;
        DELETE FROM pg_default_acl;
        GRANT USAGE ON SCHEMA public TO PUBLIC;
      END $$""";

  private final Path directory;
  private final Path binaryDirectory;
  private final Connection connection;

  /**
   * Starts a server in {@code directory}, as the user {@code nobody} if the caller is root. Without
   * the package the test is skipped, except under {@code .ci/run}, which installs it.
   */
  PostgresServer(Path directory) throws IOException, InterruptedException, SQLException {
    assumeTrue(
        Files.isDirectory(INSTALLATION_DIRECTORY)
            || System.getenv("TURNSTILE_REQUIRE_PROGRAMS") != null,
        "Debian's postgresql package is not installed");
    this.directory = directory;
    try (Stream<Path> versions = Files.list(INSTALLATION_DIRECTORY)) {
      binaryDirectory = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runProgram(
        "initdb",
        "--pgdata=data",
        "--username=turnstile",
        "--auth=trust",
        "--locale=C.UTF-8",
        "--encoding=UTF8",
        "--no-sync");
    String options =
        "-p "
            + port
            + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off -c jit=off"
            + " -c default_transaction_isolation=serializable";
    runProgram("pg_ctl", "start", "--pgdata=data", "--log=server.log", "--options=" + options);
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:"
                + port
                + "/postgres?user=turnstile&preferQueryMode=simple");
    execute("SET TIME ZONE 'UTC'");
  }

  void dropAllObjects() {
    execute("ROLLBACK");
    execute("DISCARD ALL");
    execute("SET TIME ZONE 'UTC'");
    assertThat(execute(DROP_ALL_OBJECTS).sqlState()).isEmpty();
  }

  Outcome execute(String text) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(text)) {
        return new Outcome("", List.of(), List.of(), statement.getUpdateCount());
      }
      PgResultSet result = statement.getResultSet().unwrap(PgResultSet.class);
      List<String> columns = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        columns.add(
            Outcome.formatColumn(result.getMetaData().getColumnLabel(i), result.getColumnOID(i)));
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= columns.size(); i++) {
          row.add(Objects.requireNonNullElse(result.getString(i), "NULL"));
        }
        rows.add(row);
      }
      return new Outcome("", columns, rows, rows.size());
    } catch (SQLException e) {
      return Outcome.ofError(e.getSQLState());
    }
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("runuser", "--user", "nobody", "--"));
    }
    command.add(binaryDirectory.resolve(name).toString());
    command.addAll(List.of(arguments));
    Path output = directory.resolve(name + ".log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  @Override
  public void close() throws IOException, InterruptedException, SQLException {
    connection.close();
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
  }
}
