package io.turnstile.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server from Debian's package, as the user {@code nobody} if the caller is root. */
final class PostgresSubscriber implements AutoCloseable {
  private final Path directory;
  private final Path binaryDirectory;
  private final int port = LocalCluster.findFreeBasePort(1);

  PostgresSubscriber(Path directory, Path binaryDirectory) throws Exception {
    this.directory = directory;
    this.binaryDirectory = binaryDirectory;
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    runProgram(
        "initdb",
        "--pgdata=data",
        "--username=test",
        "--auth=trust",
        "--locale=C.UTF-8",
        "--no-sync");
    startServer();
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test");
  }

  /** Loses the commits that it has not flushed, as after a crash. */
  void crashAndRestart() throws Exception {
    stopServer();
    startServer();
  }

  private void startServer() throws Exception {
    runProgram(
        "pg_ctl",
        "start",
        "--pgdata=data",
        "--log=server.log",
        "--options=-p "
            + port
            + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off"
            + " -c wal_retrieve_retry_interval=200ms -c wal_receiver_status_interval=1s");
  }

  private void stopServer() throws Exception {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
  }

  private void runProgram(String name, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("runuser", "--user", "nobody", "--"));
    }
    command.add(binaryDirectory.resolve(name).toString());
    command.addAll(List.of(arguments));
    TestCluster.runProcess(new ProcessBuilder(command).directory(directory.toFile()))
        .assertSuccess();
  }

  @Override
  public void close() throws Exception {
    stopServer();
  }
}
