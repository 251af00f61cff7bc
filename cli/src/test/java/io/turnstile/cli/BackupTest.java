package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.runCommand;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class BackupTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path directory;

  final AtomicInteger acknowledgedCount = new AtomicInteger();

  LocalCluster startWithData(int nodeCount, String... startFlags) throws Exception {
    LocalCluster cluster = testCluster.start(nodeCount, startFlags);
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

  /** Each transfer writes three rows, usually in several shards. */
  void commitTransfer(Connection connection) throws Exception {
    int id = acknowledgedCount.get() + 1;
    Queries.execute(
        connection,
        "BEGIN; UPDATE account SET balance = balance + 1 WHERE id = %d; UPDATE account SET balance = balance - 1 WHERE id = %d; INSERT INTO transfer VALUES (%d); COMMIT"
            .formatted(id % 10_000, 10_000 + id * 7 % 10_000, id));
    acknowledgedCount.set(id);
  }

  CommandResult runBackup(String name, String maxRate) {
    return testCluster.runClientCommand(
        "backup", "--output", directory.resolve(name).toString(), "--max-rate", maxRate);
  }

  CommandResult runArchiver(String name) {
    return testCluster.runClientCommand(
        "log", "archive", "--once", "--archive=" + directory.resolve(name));
  }

  /** Refuses hard links as FAT and many network file systems do. */
  CommandResult runBackupWithoutHardLinks(String... commandPrefix) throws Exception {
    TestCluster.requireProgram("gcc --version");
    Path library = directory.resolve("no_links.so");
    Path source =
        Files.writeString(
            directory.resolve("no_links.c"),
            """
            #include <errno.h>
            int link(void) { errno = EPERM; return -1; }
            int linkat(void) { return link(); }
            """);
    TestCluster.runSuccessfully("gcc", "-shared", "-fPIC", "-o" + library, source.toString());
    ProcessBuilder backup =
        testCluster.createClientProcess("backup", "--output=" + directory.resolve("backup"));
    backup.environment().put("LD_PRELOAD", library.toString());
    backup.command().addAll(0, List.of(commandPrefix));
    return TestCluster.runProcess(backup);
  }

  @Test
  void backsUpWithoutHardLinksWithFourDescriptorsPerShard() throws Exception {
    testCluster.startWithShards(64, 1);
    CommandResult result =
        runBackupWithoutHardLinks("bash", "-c", "ulimit -n 256; exec \"$@\"", "bash");

    assertThat(result.output()).contains("Copied shard 1 of 64");
    KnownIssue.expectFailure(() -> assertThat(result.exitCode()).isZero());
    testCluster
        .runClientCommand("backup", "--output=" + directory.resolve("backup"))
        .assertSuccess();
  }

  @Test
  void restoresWithFourDescriptorsPerShard() throws Exception {
    testCluster.startWithShards(64, 1);
    Path backupDirectory = directory.resolve("backup");
    Path dataDirectory = directory.resolve("restored");
    testCluster.runClientCommand("backup", "--output=" + backupDirectory).assertSuccess();

    CommandResult result =
        TestCluster.runProcess(
            new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n 256; exec \"$@\"",
                "bash",
                TestCluster.LAUNCHER,
                "restore",
                "--backup=" + backupDirectory,
                "--data-dir=" + dataDirectory,
                "--new-cluster"));

    assertThat(result.output()).contains("Too many open files");
    KnownIssue.expectFailure(() -> assertThat(result.exitCode()).isZero());
    runRestore(dataDirectory, "--new-cluster").assertSuccess();
  }

  @Test
  void keepsAllShardsOpenIfTheirDescriptorsFit() throws Exception {
    testCluster.startWithShards(64, 1);
    Path outputDirectory = Files.createDirectory(directory.resolve("backup"));
    ProcessBuilder backup =
        testCluster.createClientProcess("backup", "--output=" + outputDirectory);
    backup.command().addAll(0, List.of("bash", "-c", "ulimit -n 1024; exec \"$@\"", "bash"));
    Path outputFile = directory.resolve("backup.log");
    Process process = backup.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      waitUntil(
          "a closed shard is in the output directory",
          () -> {
            try (var paths = Files.newDirectoryStream(outputDirectory, "shard*")) {
              return paths.iterator().hasNext();
            }
          });
      assertThat(outputFile).content().contains("Copied shard 64 of 64");
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void backsUpWithFourDescriptorsPerShard() throws Exception {
    int shardCount = 64;
    LocalCluster cluster = testCluster.startWithShards(shardCount, 1);
    ProcessBuilder backup =
        testCluster.createClientProcess("backup", "--output=" + directory.resolve("backup"));
    backup
        .command()
        .addAll(0, List.of("bash", "-c", "ulimit -n " + 4 * shardCount + "; exec \"$@\"", "bash"));
    Path outputFile = directory.resolve("backup.log");
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE account (id int PRIMARY KEY, balance int)");
      Queries.execute(connection, "INSERT INTO account SELECT generate_series(1, 200), 0");
      Process process =
          backup.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
      try {
        waitUntil(
            "the backup exits",
            () -> {
              Queries.execute(connection, "UPDATE account SET balance = balance + 1");
              return !process.isAlive();
            });
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertThat(process.exitValue()).as(Files.readString(outputFile)).isZero();
    }

    LocalNode replica = addReplicaFromBackup(cluster);
    assertThat(testCluster.getStatus(replica).snapshotBytesReceived()).isZero();
    assertThat(testCluster.runClientCommand("verify").output()).contains("2 of 2 nodes match");
  }

  CommandResult runRestore(Path dataDirectory, String mode) {
    return runCommand(
        "restore",
        "--backup",
        directory.resolve("backup").toString(),
        "--data-dir",
        dataDirectory.toString(),
        mode);
  }

  LocalNode addReplicaFromBackup(LocalCluster cluster) throws Exception {
    runRestore(cluster.planNode(cluster.getNodes().size()).getDataDirectory(), "--replica")
        .assertSuccess();
    List<LocalNode> added = cluster.addNodes(1, NodeOptions.NONE);
    cluster.waitUntilServing(added, TIMEOUT);
    return added.getFirst();
  }

  @Test
  void backupUnderLoadStartsReplicaAndNewCluster() throws Exception {
    LocalCluster cluster = startWithData(2);
    int countBeforeBackup;
    try (Connection connection = testCluster.connect(cluster.getNode(1))) {
      commitTransfer(connection);
      countBeforeBackup = acknowledgedCount.get();
      var backup = CompletableFuture.supplyAsync(() -> runBackup("backup", "256KiB"));
      while (!backup.isDone()) {
        commitTransfer(connection);
      }
      backup.join().assertSuccess();
      commitTransfer(connection);
    }

    LocalNode replica = addReplicaFromBackup(cluster);
    try (Connection connection = testCluster.connect(replica)) {
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM transfer"))
          .isEqualTo(acknowledgedCount.get());
    }
    assertThat(testCluster.getStatus(replica).snapshotBytesReceived()).isZero();
    assertThat(testCluster.getStatus(replica).copyRestartCount()).isZero();
    assertThat(testCluster.runClientCommand("verify").output()).contains("3 of 3 nodes match");

    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(2), true, List.of("--memory", "768MiB"));
    try (LocalCluster restored = LocalCluster.create(directory.resolve("restored"), settings)) {
      runRestore(restored.planNode(0).getDataDirectory(), "--new-cluster").assertSuccess();
      restored.waitUntilServing(restored.addNodes(2, NodeOptions.NONE), TIMEOUT);
      assertThat(restored.getClient().getStatus(restored.getNode(1).getHttpAddress()).clusterId())
          .isNotEqualTo(testCluster.getStatus(replica).clusterId());
      try (Connection connection =
          java.sql.DriverManager.getConnection(restored.getJdbcUrl(restored.getNode(1)))) {
        long transferCount = Queries.queryLong(connection, "SELECT count(*) FROM transfer");
        assertThat(transferCount)
            .as("the barrier is inside the load")
            .isStrictlyBetween((long) countBeforeBackup, (long) acknowledgedCount.get());
        assertThat(Queries.queryLong(connection, "SELECT max(id) FROM transfer"))
            .isEqualTo(transferCount);
        assertThat(
                Queries.queryLong(connection, "SELECT sum(balance) FROM account WHERE id < 10000"))
            .isEqualTo(transferCount);
        assertThat(Queries.queryLong(connection, "SELECT sum(balance) FROM account")).isZero();
        commitTransfer(connection);
        assertThat(Queries.queryLong(connection, "SELECT count(*) FROM transfer"))
            .isEqualTo(transferCount + 1);
      }
    }
  }

  @Test
  void replicaCopiesAgainAndArchiveReportsAGapWhenTheLogIsPurged() throws Exception {
    LocalCluster cluster = startWithData(1, "--log-retention", "1MiB");
    runBackup("backup", "1GiB").assertSuccess();
    LocalNode source = cluster.getNode(0);
    long backupPosition = testCluster.getStatus(source).appliedPosition();
    runArchiver("archive").assertSuccess();
    TestCluster.copyDirectory(directory.resolve("archive"), directory.resolve("abandoned"));
    try (Connection connection = testCluster.connect(source)) {
      for (int i = 0; i < 10; i++) {
        Queries.execute(connection, "UPDATE account SET token = gen_random_uuid()");
      }
      Queries.execute(connection, "CREATE TABLE staged (id int PRIMARY KEY, note text)");
      Queries.execute(
          connection,
          "INSERT INTO staged SELECT id, repeat('x', 10000) FROM generate_series(1, 4000) AS id");
    }
    // A backup flushes the source's shards, which releases their hold on the log.
    runBackup("later", "1GiB").assertSuccess();
    source.stop();
    testCluster.restart(source);
    runArchiver("archive").assertSuccess();
    assertThat(
            runCommand("log", "dump", "--archive=" + directory.resolve("archive"), "--table=staged")
                .assertSuccess()
                .lines()
                .skip(1))
        .singleElement()
        .asString()
        .contains("staged written=4000")
        .doesNotContain("mutationCount=4000");

    testCluster.runClientCommand("log", "release").assertSuccess();
    waitUntil(
        "the log is purged",
        () ->
            runCommand(
                    "log",
                    "dump",
                    "--data-dir",
                    source.getDataDirectory().toString(),
                    "--to",
                    Long.toString(backupPosition + 1),
                    "--format",
                    "json")
                .output()
                .isEmpty());

    LocalNode replica = addReplicaFromBackup(cluster);
    assertThat(testCluster.getStatus(replica).lastRestartReason()).contains("logStartPosition");
    CommandResult abandoned = runArchiver("abandoned");
    assertThat(abandoned.output()).contains("the archive has a gap");
    assertThat(abandoned.exitCode()).isEqualTo(ExitCode.MISMATCH);
    assertThat(testCluster.runClientCommand("verify").output()).contains("2 of 2 nodes match");
  }

  @Test
  void continuesAnInterruptedBackupAndLinksTheUnchangedFilesOfABase() throws Exception {
    LocalCluster cluster = startWithData(1);
    LocalNode node = cluster.getNode(0);
    var interrupted = CompletableFuture.supplyAsync(() -> runBackup("base", "64KiB"));
    waitUntil(
        "two shards are copied",
        () -> Files.exists(directory.resolve("base/incomplete/shards/shard-1")));
    node.stop();
    assertThat(interrupted.join().exitCode()).as(interrupted.join().output()).isNotZero();
    cluster.startNode(node, NodeOptions.NONE);
    cluster.waitUntilServing(List.of(node), TIMEOUT);
    CommandResult continued = runBackup("base", "1GiB");
    continued.assertSuccess();
    assertThat(continued.output()).doesNotContain(" 0 B reused");
    long fullBytes =
        findTables(directory.resolve("base")).stream()
            .mapToLong(path -> path.toFile().length())
            .sum();

    try (Connection connection = testCluster.connect(node)) {
      commitTransfer(connection);
    }
    Path damagedTable = findTables(directory.resolve("base")).getLast();
    byte[] bytes = Files.readAllBytes(damagedTable);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damagedTable, bytes);
    testCluster
        .runClientCommand(
            "backup",
            "--output",
            directory.resolve("backup").toString(),
            "--base",
            directory.resolve("base").toString())
        .assertSuccess();
    long linkedBytes = 0;
    for (Path table : findTables(directory.resolve("backup"))) {
      linkedBytes += Files.getAttribute(table, "unix:nlink").equals(2) ? Files.size(table) : 0;
    }
    assertThat(linkedBytes).isBetween(fullBytes / 2, fullBytes - bytes.length);

    new SystemDisk().deleteRecursively(directory.resolve("base"));
    addReplicaFromBackup(cluster);
    assertThat(testCluster.runClientCommand("verify").output()).contains("2 of 2 nodes match");
  }

  @Test
  void continuedBackupFetchesADamagedFileAgain() throws Exception {
    LocalCluster cluster = startWithData(1);
    Process interrupted =
        testCluster
            .createClientProcess(
                "backup", "--output=" + directory.resolve("backup"), "--max-rate=64KiB")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      waitUntil(
          "the first shard is installed",
          () -> Files.exists(directory.resolve("backup/incomplete/shards/shard-0")));
    } finally {
      interrupted.destroyForcibly().waitFor();
    }
    List<Path> tables = findTables(directory.resolve("backup/incomplete/shards/shard-0"));
    assertThat(tables).isNotEmpty();
    for (Path table : tables) {
      FileTime modifiedTime = Files.getLastModifiedTime(table);
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length / 2] ^= 1;
      Files.write(table, bytes);
      Files.setLastModifiedTime(table, modifiedTime);
    }
    runBackup("backup", "1GiB").assertSuccess();
    runRestore(cluster.planNode(1).getDataDirectory(), "--replica").assertSuccess();
  }

  @Test
  void dumpFindsATruncateAndADropThatPrecedeTheFirstCatalogRead() throws Exception {
    LocalNode node = startWithData(1).getNode(0);
    long firstPosition = testCluster.getStatus(node).appliedPosition() + 1;
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "DELETE FROM account WHERE id < 5000");
      Queries.execute(connection, "TRUNCATE account");
      Queries.execute(connection, "DROP TABLE transfer");
    }
    runArchiver("archive").assertSuccess();
    // Like an archive that begins after the tables were created, this dump has no former names.
    Files.delete(directory.resolve("archive/table-names"));
    for (String table : List.of("account", "transfer")) {
      Function<Boolean, String> dump =
          shouldCountKeys ->
              runCommand(
                      "log",
                      "dump",
                      "--archive=" + directory.resolve("archive"),
                      "--from=" + firstPosition,
                      "--table=" + table,
                      "--min-rows=1000",
                      "--count-keys=" + shouldCountKeys)
                  .assertSuccess();
      assertThat(dump.apply(false))
          .containsOnlyOnce(table + " cleared")
          .doesNotContain("relation-");
      assertThat(dump.apply(true))
          .containsOnlyOnce("(possibly " + table)
          .contains("--table has excluded records of relation-");
    }
  }

  static List<Path> findTables(Path backupDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(backupDirectory)) {
      return paths.filter(path -> path.toString().endsWith(".sst")).sorted().toList();
    }
  }

  @Test
  void dumpsLogAndRefusesDamagedOrInterruptedBackups() throws Exception {
    LocalNode node = startWithData(1).getNode(0);
    String dataDirectory = node.getDataDirectory().toString();
    runBackupWithoutHardLinks().assertSuccess();
    assertThat(runBackup("backup", "1GiB").exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(runRestore(node.getDataDirectory(), "--replica").exitCode())
        .isEqualTo(ExitCode.INVALID_ARGUMENTS);
    waitUntil(
        "the log is written",
        () ->
            runCommand("log", "dump", "--data-dir", dataDirectory)
                .output()
                .contains("mutationCount="));
    assertThat(
            runCommand(
                    "log",
                    "dump",
                    "--data-dir",
                    dataDirectory,
                    "--from",
                    "2",
                    "--to",
                    "4",
                    "--format",
                    "json")
                .output()
                .lines())
        .map(line -> NodeClient.JSON.readTree(line).get("position").asLong())
        .containsExactly(2L, 3L, 4L);

    Path target = directory.resolve("target");
    Path manifest = directory.resolve("backup/backup.json");
    String json = Files.readString(manifest);
    Files.writeString(manifest, json.replace("\"position\" : ", "\"position\" : 1"));
    assertRestoreFails(target, ExitCode.MISMATCH, "the backup is damaged");
    Files.writeString(manifest, json);
    Path file = new SystemDisk().listDirectory(directory.resolve("backup/shard-3")).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertRestoreFails(target, ExitCode.MISMATCH, file.toString());
    Files.delete(file);
    assertRestoreFails(target, ExitCode.MISMATCH, "is missing");
    Files.writeString(manifest, json.replace("\"CURRENT\"", "\"../CURRENT\""));
    assertRestoreFails(target, ExitCode.MISMATCH, "not a plain file name");
    Files.writeString(manifest, json.substring(0, json.length() / 2));
    assertRestoreFails(target, ExitCode.MISMATCH, "is damaged");
    Files.writeString(manifest, "{\"formatVersion\": 4}");
    assertRestoreFails(target, ExitCode.FAILURE, "formatVersion=4");
    Files.writeString(manifest, "{\"formatVersion\": 2, \"clusterVersion\": 99}");
    assertRestoreFails(target, ExitCode.FAILURE, "clusterVersion=99");
    Files.delete(manifest);
    assertRestoreFails(target, ExitCode.INVALID_ARGUMENTS, "not a complete backup");

    var interrupted = CompletableFuture.supplyAsync(() -> runBackup("interrupted", "1KiB"));
    waitUntil(
        "the copy has begun",
        () -> Files.exists(directory.resolve("interrupted/incomplete/incoming")));
    node.kill();
    assertThat(interrupted.join().exitCode())
        .as(interrupted.join().output())
        .isEqualTo(ExitCode.CONNECTION_FAILURE);
    assertThat(directory.resolve("interrupted/backup.json")).doesNotExist();
  }

  void assertRestoreFails(Path target, int exitCode, String message) {
    CommandResult result = runRestore(target, "--new-cluster");
    assertThat(result.output()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(target).isEmptyDirectory();
  }
}
