package io.turnstile.cli;

import io.turnstile.runtime.SystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server from Debian's package, as the user {@code nobody} if the caller is root. */
final class PostgresProcess implements AutoCloseable {
  /** The user {@code test} needs no password, and every other user does. */
  private static final String ACCESS_RULES =
      """
      host all test 127.0.0.1/32 trust
      host replication test 127.0.0.1/32 trust
      host all all 127.0.0.1/32 scram-sha-256
      """;

  private final Path directory;
  private final Path binaryDirectory;
  private final int port = LocalCluster.findFreeBasePort(1);

  PostgresProcess(Path directory) throws Exception {
    this(directory, findBinaryDirectory());
  }

  PostgresProcess(Path directory, Path binaryDirectory) throws Exception {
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
    Files.writeString(directory.resolve("data/pg_hba.conf"), ACCESS_RULES);
    startServer();
  }

  /** Returns {@code POSTGRES_BIN}, or the directory of Debian's newest version. */
  static Path findBinaryDirectory() throws Exception {
    return Path.of(
        TestCluster.requireProgram(
                "ls -d ${POSTGRES_BIN:-/usr/lib/postgresql/*/bin} | sort -V | tail -n 1 | grep .")
            .strip());
  }

  static Path findVersion18BinaryDirectory() throws Exception {
    return Path.of(TestCluster.requireProgram("ls -d \"$POSTGRES_18_BIN\"").strip());
  }

  int getPort() {
    return port;
  }

  /** Continues on a new timeline, as a standby with a copy of the slots does. */
  void restartAndPromote() throws Exception {
    stopServer();
    Files.createFile(directory.resolve("data/standby.signal"));
    startServer();
    runProgram("pg_ctl", "promote", "--pgdata=data");
  }

  /** Saves the data directory for {@link #restoreData}. */
  void saveData() throws Exception {
    stopServer();
    TestCluster.copyDirectory(directory.resolve("data"), directory.resolve("saved"));
    startServer();
  }

  /** Discards everything since {@link #saveData}, and leaves the server on a new timeline. */
  void restoreData() throws Exception {
    replaceDataBySaved();
    Files.createFile(directory.resolve("data/standby.signal"));
    startServer();
    runProgram("pg_ctl", "promote", "--pgdata=data");
  }

  /** Like {@link #restoreData}, but as after the restore of a volume snapshot. */
  void restoreDataOnSameTimeline() throws Exception {
    replaceDataBySaved();
    startServer();
  }

  private void replaceDataBySaved() throws Exception {
    stopServer();
    new SystemDisk().deleteRecursively(directory.resolve("data"));
    Files.move(directory.resolve("saved"), directory.resolve("data"));
  }

  /** Replaces this server's data, and makes it a streaming standby of {@code primary}. */
  void followPrimary(PostgresProcess primary) throws Exception {
    stopServer();
    new SystemDisk().deleteRecursively(directory.resolve("data"));
    runProgram(
        "pg_basebackup",
        "--pgdata=data",
        "--dbname=" + primary.getConnectionString(),
        "--write-recovery-conf",
        "--checkpoint=fast",
        "--no-sync");
    startServer();
  }

  String readLog() throws Exception {
    return Files.readString(directory.resolve("server.log"));
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl());
  }

  String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
  }

  String getConnectionString() {
    return "host=127.0.0.1 port=" + port + " dbname=postgres user=test";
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
            + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off -c wal_level=logical"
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
