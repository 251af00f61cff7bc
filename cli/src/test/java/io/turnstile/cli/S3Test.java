package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.workload.Queries;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Backups and archives on a real S3-compatible server, through the launcher. */
@Execution(ExecutionMode.CONCURRENT)
class S3Test {
  private static final String URL = "s3://" + S3Server.BUCKET + "/";

  private static S3Server server;

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path directory;

  private final List<Process> processes = new ArrayList<>();
  private int transferCount;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws Exception {
    server = new S3Server(serverDirectory);
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void backupUnderLoadSeedsAReplicaAndDetectsDamage() throws Exception {
    LocalCluster cluster = startWithAccounts();
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Process backup = startClient("backup", "--output=" + URL + "load", "--max-rate=256KiB");
      while (backup.isAlive()) {
        commitTransfer(connection);
      }
      assertThat(backup.exitValue()).as(readOutput(backup)).isZero();
      commitTransfer(connection);
    }

    runRestore("load", cluster.planNode(1).getDataDirectory(), "--replica").assertSuccess();
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    try (Connection connection = testCluster.connect(cluster.getNode(1))) {
      assertHasTransfers(connection, transferCount);
    }
    assertThat(testCluster.getStatus(cluster.getNode(1)).snapshotBytesReceived()).isZero();
    assertThat(testCluster.runClientCommand("verify").output()).contains("2 of 2 nodes match");

    for (String suffix : List.of(".sst.000000", ".log")) {
      String key =
          server.listKeys("load/").stream()
              .filter(candidate -> candidate.endsWith(suffix))
              .findFirst()
              .orElseThrow();
      byte[] contents = server.getObject(key);
      byte[] damaged = contents.clone();
      damaged[damaged.length / 2] ^= 1;
      server.putObject(key, damaged);
      assertRestoreFails("load", ExitCode.MISMATCH, "damaged");
      server.deleteObject(key);
      assertRestoreFails("load", ExitCode.MISMATCH, "missing");
      server.putObject(key, contents);
    }
    String manifest = new String(server.getObject("load/backup.json"), StandardCharsets.UTF_8);
    server.putObject(
        "load/backup.json",
        manifest
            .replaceFirst("(\"shardDigests\" : \\[ )-?\\d+", "$11")
            .getBytes(StandardCharsets.UTF_8));
    assertRestoreFails("load", ExitCode.MISMATCH, "the source had");
  }

  @Test
  void onlyOneAttemptCompletesABackupAndItDeletesTheOthers() throws Exception {
    startWithAccounts();
    Process killed = startClient("backup", "--output=" + URL + "race", "--max-rate=64KiB");
    waitUntil("a shard is uploaded", () -> readOutput(killed).contains("Copied shard 1"));
    killed.destroyForcibly().waitFor();
    assertRestoreFails("race", ExitCode.INVALID_ARGUMENTS, "not a complete backup");

    Process first = startClient("backup", "--output=" + URL + "race", "--max-rate=256KiB");
    Process second = startClient("backup", "--output=" + URL + "race", "--max-rate=256KiB");
    assertThat(List.of(first.waitFor(), second.waitFor()))
        .as(readOutput(first) + readOutput(second))
        .containsExactlyInAnyOrder(ExitCode.SUCCESS, ExitCode.INVALID_ARGUMENTS);
    assertThat(server.listKeys("race/data-").stream().map(key -> key.split("/", -1)[1]).distinct())
        .hasSize(1);
    runRestore("race", directory.resolve("restored"), "--new-cluster").assertSuccess();

    CommandResult repeated = runClient("backup", "--output=" + URL + "race");
    assertThat(repeated.output()).contains("must have no objects");
    assertThat(repeated.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
  }

  @Test
  void archiveRestoresTheMomentBeforeAMistakeAndIsPruned() throws Exception {
    LocalCluster cluster = startWithAccounts();
    String archive = "--archive=" + URL + "moment/log";
    Process replaced = startClient("log", "archive", archive);
    runClient("backup", "--output=" + URL + "moment/first").assertSuccess();
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      commitTransfer(connection);
      waitUntil(
          "the running archiver uploads the commit",
          () -> runCommand("log", "dump", archive).output().contains("transfer written=1"));
      commitTransfer(connection);
      Queries.execute(connection, "DELETE FROM transfer");
    }
    runClient("log", "archive", "--once", archive).assertSuccess();
    String dump =
        runCommand("log", "dump", archive, "--table=transfer", "--min-rows=2").assertSuccess();
    String position = dump.lines().toList().getLast().strip().split("\\s+", -1)[0];

    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1), true, List.of("--memory", "768MiB"));
    try (LocalCluster restored = LocalCluster.create(directory.resolve("restored"), settings)) {
      Path dataDirectory = restored.planNode(0).getDataDirectory();
      runRestore(
              "moment/first",
              dataDirectory,
              "--new-cluster",
              archive,
              "--before-position=" + position)
          .assertSuccess();
      restored.waitUntilServing(restored.addNodes(1, NodeOptions.NONE), TIMEOUT);
      try (Connection connection =
          DriverManager.getConnection(restored.getJdbcUrl(restored.getNode(0)))) {
        assertHasTransfers(connection, 2);
      }
    }

    assertThat(replaced.waitFor(TIMEOUT)).isTrue();
    assertThat(readOutput(replaced)).contains("is in use by another process");
    assertThat(replaced.exitValue()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(testCluster.runClientCommand("log", "slots").assertSuccess())
        .containsOnlyOnce("archive-");

    runClient("backup", "--output=" + URL + "moment/second").assertSuccess();
    runClient("log", "archive", "--once", archive).assertSuccess();
    assertThat(runCommand("log", "prune", archive, "--backup=" + URL + "moment/second").output())
        .containsPattern("Deleted [1-9]");
    runRestore("moment/second", directory.resolve("second"), "--replica", archive).assertSuccess();
    assertRestoreFails("moment/first", ExitCode.MISMATCH, "use a later backup", archive);

    server.deleteObject(
        server.listKeys("moment/log/").stream()
            .filter(key -> key.endsWith(".log"))
            .toList()
            .getLast());
    assertThat(runCommand("log", "dump", archive).exitCode()).isEqualTo(ExitCode.MISMATCH);
  }

  @Test
  void bothReleasesContinueAndPruneOneArchiveUntilASegmentIsLost() throws Exception {
    LocalCluster cluster = testCluster.create(2, 1);
    cluster.waitUntilServing(cluster.addNodes(1, PreviousRelease.createNodeOptions()), TIMEOUT);
    String archive = "--archive=" + URL + "mixed/log";
    String backup = "--backup=" + URL + "mixed/backup";
    ProcessBuilder archiver =
        server.configure(testCluster.createClientProcess("log", "archive", "--once", archive));
    ProcessBuilder previousArchiver =
        server.configure(testCluster.createClientProcess("log", "archive", "--once", archive));
    runPreviousRelease(previousArchiver);
    TestCluster.runProcess(archiver).assertSuccess();
    runClient("backup", "--output=" + URL + "mixed/backup").assertSuccess();
    runPreviousRelease(previousArchiver);
    assertThat(runPreviousRelease(createProcess("log", "prune", archive, backup)))
        .containsPattern("Deleted [1-9]");
    TestCluster.runProcess(archiver).assertSuccess();
    runPreviousRelease(createProcess("log", "dump", archive));
    assertThat(testCluster.runClientCommand("log", "slots").assertSuccess())
        .containsOnlyOnce("archive-");

    List<String> keys =
        server.listKeys("mixed/log/").stream().filter(key -> key.endsWith(".log")).toList();
    server.deleteObject(keys.get(keys.size() - 2));
    assertThat(TestCluster.runProcess(archiver).exitCode()).isEqualTo(ExitCode.MISMATCH);
  }

  private static String runPreviousRelease(ProcessBuilder builder) throws Exception {
    return TestCluster.runProcess(PreviousRelease.replaceLauncher(builder)).assertSuccess();
  }

  @Test
  void copiesAShardThatNeedsTwoGroupsOfFiles() throws Exception {
    LocalCluster cluster = testCluster.startWithShards(1, 1);
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE image (id int PRIMARY KEY, contents bytea)");
      var random = new Random(1);
      try (var insert = connection.prepareStatement("INSERT INTO image VALUES (?, ?)")) {
        for (int id = 0; id < 136; id++) {
          // With its metadata, the first row makes a file of two pieces.
          byte[] contents = new byte[id == 0 ? (16 << 20) - 64 : 1 << 20];
          random.nextBytes(contents);
          insert.setInt(1, id);
          insert.setBytes(2, contents);
          insert.execute();
        }
      }
    }
    assertThat(runClient("backup", "--output=" + URL + "large").assertSuccess())
        .containsPattern("15\\d\\.\\d MiB fetched");
    assertThat(server.listKeys("large/")).anyMatch(key -> key.endsWith(".000001"));
    runRestore("large", directory.resolve("restored"), "--replica").assertSuccess();
  }

  @Test
  void verifyRepairsFromTheLogThatWasArchivedAfterItsStart() throws Exception {
    LocalCluster cluster = testCluster.create(3, 3);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    String archive = "--archive=" + URL + "repair";
    runClient("log", "archive", "--once", archive).assertSuccess();
    Process verify;
    // The command has opened the archive when it connects to its first endpoint.
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout((int) TIMEOUT.toMillis());
      verify =
          startProcess(
              createProcess(
                  "verify",
                  archive,
                  "--secrets-dir=" + cluster.getSecrets().orElseThrow().path(),
                  "--endpoints=127.0.0.1:%d,%s"
                      .formatted(listener.getLocalPort(), cluster.planNode(1).getHttpAddress())));
      try (var _ = listener.accept()) {
        LocalNode.sendSignal(verify.toHandle(), "STOP");
      }
    }
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE t (v text); INSERT INTO t VALUES ('right-value')");
    }
    List<LocalNode> nodes = cluster.addNodes(2, NodeOptions.NONE);
    cluster.waitUntilServing(nodes, TIMEOUT);
    runClient("log", "archive", "--once", archive).assertSuccess();
    // Only the archive then has the log of that row.
    testCluster.runClientCommand("node", "remove", "1").assertSuccess();
    waitUntil("the founder exits", cluster.getNode(0)::isRemoved);
    cluster.stopAll();
    VerifyTest.changeValue(nodes.getFirst(), "right-value", "wrong-value");
    for (LocalNode node : nodes) {
      cluster.startNode(node, NodeOptions.NONE);
    }
    cluster.waitUntilServing(nodes, TIMEOUT);

    LocalNode.sendSignal(verify.toHandle(), "CONT");

    assertThat(verify.waitFor()).as(readOutput(verify)).isEqualTo(ExitCode.MISMATCH);
    assertThat(readOutput(verify)).contains("DIFFERS", "2 of 2 nodes match");
    try (Connection connection = testCluster.connect(nodes.getFirst())) {
      assertThat(PublisherTest.query(connection, "TABLE t")).containsExactly("right-value");
    }
  }

  @Test
  void trustsOnlyTheAuthoritiesOfTheCaBundle() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    ProcessBuilder command =
        server.configure(
            testCluster.createClientProcess(
                "log", "archive", "--once", "--archive=" + URL + "tls"));
    Map<String, String> variables = command.environment();
    variables.put("AWS_ENDPOINT_URL", server.getHttpsEndpoint());
    variables.put("AWS_CA_BUNDLE", server.getCaCertificateFile().toString());
    TestCluster.runProcess(command).assertSuccess();

    variables.put("AWS_MAX_ATTEMPTS", "1");
    variables.put(
        "AWS_CA_BUNDLE", cluster.getSecrets().orElseThrow().getCaCertificateFile().toString());
    assertThat(TestCluster.runProcess(command).output()).contains("SSLHandshakeException");
    variables.put("AWS_CA_BUNDLE", directory.resolve("absent").toString());
    assertThat(TestCluster.runProcess(command).exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
  }

  @Test
  void errorsOmitTheCredentials() throws Exception {
    ProcessBuilder command = createProcess("log", "dump", "--archive=" + URL + "absent");
    command.environment().put("AWS_SECRET_ACCESS_KEY", "wrong-" + S3Server.SECRET);
    command
        .environment()
        .merge("TURNSTILE_JAVA_OPTS", " -Dturnstile.log.level=TRACE", String::concat);
    CommandResult refused = TestCluster.runProcess(command);
    assertThat(refused.output())
        .contains("HTTP 403 SignatureDoesNotMatch")
        .doesNotContain(S3Server.SECRET, S3Server.KEY_ID);
    assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);

    assertThat(
            runCommand("log", "dump", "--archive=s3://id:" + S3Server.SECRET + "@bucket").output())
        .contains("without credentials")
        .doesNotContain(S3Server.SECRET);
  }

  @Test
  void classPathOfANodeLacksTheClient() throws Exception {
    try (var paths =
            Files.newDirectoryStream(
                TestCluster.HOME_DIRECTORY.resolve("lib"), "turnstile-cli-*.jar");
        var jar = new JarFile(paths.iterator().next().toFile())) {
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path"))
          .contains("picocli")
          .doesNotContain("sdk-core");
    }
  }

  private LocalCluster startWithAccounts() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(
          connection,
          "CREATE TABLE account (id int PRIMARY KEY, balance int, token uuid DEFAULT gen_random_uuid())");
      Queries.execute(
          connection,
          "INSERT INTO account (id, balance) SELECT id, 0 FROM generate_series(0, 19999) AS id");
      Queries.execute(connection, "CREATE TABLE transfer (id int PRIMARY KEY)");
    }
    return cluster;
  }

  private void commitTransfer(Connection connection) throws Exception {
    int id = ++transferCount;
    Queries.execute(
        connection,
        "BEGIN; UPDATE account SET balance = balance + 1 WHERE id = %d; INSERT INTO transfer VALUES (%d); COMMIT"
            .formatted(id % 20_000, id));
  }

  private static void assertHasTransfers(Connection connection, long expected) throws Exception {
    assertThat(Queries.queryLong(connection, "SELECT count(*) FROM transfer")).isEqualTo(expected);
    assertThat(Queries.queryLong(connection, "SELECT sum(balance) FROM account"))
        .isEqualTo(expected);
  }

  private void assertRestoreFails(String prefix, int exitCode, String message, String... options)
      throws Exception {
    Path dataDirectory = directory.resolve("failed");
    CommandResult result = runRestore(prefix, dataDirectory, "--new-cluster", options);
    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).as(result.output()).isEqualTo(exitCode);
    assertThat(dataDirectory).isEmptyDirectory();
  }

  private CommandResult runRestore(
      String prefix, Path dataDirectory, String mode, String... options) throws Exception {
    ProcessBuilder builder =
        createProcess("restore", "--backup=" + URL + prefix, "--data-dir=" + dataDirectory, mode);
    builder.command().addAll(List.of(options));
    return TestCluster.runProcess(builder);
  }

  private CommandResult runCommand(String... arguments) throws Exception {
    return TestCluster.runProcess(createProcess(arguments));
  }

  private ProcessBuilder createProcess(String... arguments) {
    var builder = new ProcessBuilder(TestCluster.LAUNCHER);
    builder.command().addAll(List.of(arguments));
    return server.configure(builder);
  }

  private CommandResult runClient(String... arguments) throws Exception {
    return TestCluster.runProcess(server.configure(testCluster.createClientProcess(arguments)));
  }

  private Process startClient(String... arguments) throws Exception {
    return startProcess(server.configure(testCluster.createClientProcess(arguments)));
  }

  private Process startProcess(ProcessBuilder builder) throws Exception {
    builder
        .environment()
        .merge("TURNSTILE_JAVA_OPTS", " -Djava.io.tmpdir=" + directory, String::concat);
    Path outputFile = directory.resolve("output-" + processes.size());
    processes.add(builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start());
    return processes.getLast();
  }

  private String readOutput(Process process) throws Exception {
    return Files.readString(directory.resolve("output-" + processes.indexOf(process)));
  }
}
