package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.runCommand;
import static io.turnstile.cli.TestCluster.runProcess;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.cli.fault.ClientLoad;
import io.turnstile.log.Batch;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.testing.defect.NextRelease;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Upgrades real processes of this build to the {@link NextRelease}, whose formats differ. */
@Execution(ExecutionMode.CONCURRENT)
final class RollingUpgradeTest {
  private static final int OLD_VERSION = Release.CURRENT.maxVersion().number();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final String REFUSAL = "has clusterVersion=" + NEW_VERSION;
  private static final NodeOptions OLD_RELEASE = NodeOptions.NONE;

  private static NodeOptions newRelease;

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path directory;

  private LocalCluster cluster;

  @BeforeAll
  static void compileNextRelease(@TempDir Path buildDirectory) {
    newRelease =
        new NodeOptions(List.of(), List.of(NextRelease.compileToJavaOption(buildDirectory)));
  }

  @Test
  void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
    cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    new SaleLoader(new SaleLayout(4, 5000), 1 << 20)
        .load(List.of(createEndpoint(cluster.getJdbcUrl(cluster.getNode(0)))), 2);
    try (var haProxy = new HaProxy()) {
      String url = haProxy.startAndGetUrl(cluster, directory);
      try (var load = new ClientLoad(List.of(createEndpoint(url)), 50);
          var writers = new PooledWriters(url)) {
        restartInTurn(cluster.getNodes().subList(0, 2), newRelease, writers);
        haProxy.resolveNode(3);
        waitUntilReady(cluster.addNodes(1, OLD_RELEASE).getFirst());
        assertFinalizeIsRefused(cluster.getNode(2), cluster.getNode(3));

        LocalNode sequencer = testCluster.waitForSequencer();
        long killStartNanos = System.nanoTime();
        sequencer.kill();
        long killEndNanos = System.nanoTime();
        writers.waitUntilWritesCommit();
        startNode(sequencer, sequencer.getIndex() < 2 ? newRelease : OLD_RELEASE);

        restartInTurn(cluster.getNodes().subList(2, 4), newRelease, writers);
        assertThat(runUpgrade("status").assertSuccess()).contains("Every node supports");
        restartInTurn(cluster.getNodes(), OLD_RELEASE, writers);
        assertThat(runUpgrade("finalize").assertSuccess()).contains("no node supports a later");

        restartInTurn(cluster.getNodes().subList(0, 3), newRelease, writers);
        LocalNode lastNode = cluster.getNode(3);
        lastNode.stop();
        assertFinalizeIsRefused(lastNode);
        assertThat(listBatchFormats(lastNode)).containsExactly(Batch.FORMAT_VERSION);
        startNode(lastNode, newRelease);
        assertThat(runUpgrade("finalize").assertSuccess()).contains("Finalized");
        load.waitUntilWritesCommit();

        lastNode.stop();
        assertThat(listBatchFormats(lastNode)).contains(Batch.FORMAT_VERSION + 1);
        List<String> filesBefore = describeFiles(lastNode.getDataDirectory());
        assertStartIsRefused(lastNode, "--data-dir " + lastNode.getDataDirectory());
        assertThat(describeFiles(lastNode.getDataDirectory())).isEqualTo(filesBefore);
        startNode(lastNode, newRelease);

        writers.close();
        checkAllNodes(load, writers);
        assertThat(writers.listFailures())
            .as("only connections that were open during the kill fail")
            .allMatch(
                failure ->
                    failure.failureNanos() - killStartNanos > 0
                        && failure.connectNanos() - killEndNanos < 0);
        System.out.printf(
            "acknowledgedWriteCount=%d failedWriteCount=%d%n",
            writers.countAcknowledgedWrites(), writers.listFailures().size());
      }
    }
  }

  @Test
  void oldReleaseIsRefusedWhereverItMeetsAFinalizedCluster() throws Exception {
    cluster = testCluster.create(2, 3);
    LocalNode node = cluster.addNodes(1, OLD_RELEASE).getFirst();
    waitUntilReady(node);
    executeSql(node, "CREATE TABLE seat (id int PRIMARY KEY)");
    LocalNode replica = cluster.addNodes(1, addFlag(newRelease, "--never-vote")).getFirst();
    waitUntilReady(replica);
    replica.stop();
    node.stop();
    startNode(node, newRelease);
    String archive = directory.resolve("archive").toString();
    String oldBackup = directory.resolve("old-backup").toString();
    String newBackup = directory.resolve("new-backup").toString();
    testCluster.runClientCommand("log", "archive", "--archive", archive, "--once").assertSuccess();
    runNewRelease(testCluster.createClientProcess("backup", "--output", oldBackup));
    assertThat(restoreWithOldRelease(oldBackup, "rollback").exitCode()).isZero();

    Path archiverLog = directory.resolve("archiver.log");
    Process archiver =
        testCluster
            .createClientProcess("log", "archive", "--archive", archive)
            .redirectErrorStream(true)
            .redirectOutput(archiverLog.toFile())
            .start();
    try {
      assertThat(runUpgrade("finalize").assertSuccess()).contains("Finalized");
      executeSql(node, "INSERT INTO seat VALUES (1)");
      assertThat(archiver.waitFor(TIMEOUT)).isTrue();
      assertRefused(new CommandResult(archiver.exitValue(), Files.readString(archiverLog)));
    } finally {
      archiver.destroyForcibly();
    }

    // The stopped replica's directory is still of the old version.
    assertStartIsRefused(replica, "the cluster");
    LocalNode joiner = cluster.addNodes(1, OLD_RELEASE).getFirst();
    assertExitsRefused(joiner, "the cluster");
    assertThat(joiner.getDataDirectory().resolve("identity")).doesNotExist();
    assertThat(testCluster.getStatus(node).members()).hasSize(2);
    assertRefused(testCluster.runClientCommand("backup", "--output", newBackup));
    assertThat(Path.of(newBackup)).doesNotExist();

    startNode(joiner, addFlag(newRelease, "--never-vote"));
    assertThat(readVersion(joiner.getDataDirectory())).isEqualTo(NEW_VERSION);
    runNewRelease(
        testCluster.createClientProcess("log", "archive", "--archive", archive, "--once"));
    runNewRelease(testCluster.createClientProcess("backup", "--output", newBackup));
    assertRefused(restoreWithOldRelease(newBackup, "refused"));
    assertRefused(runCommand("log", "dump", "--archive", archive));
    assertThat(readVersion(restoreWithNewRelease("of-old", "--backup", oldBackup)))
        .isEqualTo(OLD_VERSION);
    assertThat(readVersion(restoreWithNewRelease("of-new", "--backup", newBackup)))
        .isEqualTo(NEW_VERSION);
    assertThat(
            readVersion(
                restoreWithNewRelease("replayed", "--backup", oldBackup, "--archive", archive)))
        .isEqualTo(NEW_VERSION);
  }

  private void restartInTurn(List<LocalNode> nodes, NodeOptions release, PooledWriters writers)
      throws Exception {
    for (LocalNode node : nodes) {
      node.stop();
      assertThat(node.getExitCode()).hasValue(ExitCode.SUCCESS);
      startNode(node, release);
      assertThat(testCluster.getStatus(node).version())
          .isEqualTo(release.equals(OLD_RELEASE) ? Release.CURRENT.name() : NextRelease.NAME);
      writers.waitUntilWritesCommit();
    }
  }

  private void startNode(LocalNode node, NodeOptions release) throws Exception {
    cluster.startNode(node, release);
    waitUntilReady(node);
  }

  private void waitUntilReady(LocalNode node) throws Exception {
    cluster.waitUntilServing(List.of(node), TIMEOUT);
    waitUntil(
        "node-" + node.getIndex() + " is ready",
        () -> testCluster.getStatus(node).waitReason().isEmpty());
  }

  private void checkAllNodes(ClientLoad load, PooledWriters writers) throws Exception {
    List<SqlEndpoint> endpoints = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      endpoints.add(createEndpoint(cluster.getJdbcUrl(node)));
      try (Connection connection = testCluster.connect(node)) {
        writers.checkRows(connection);
      }
      assertThat(testCluster.getStatus(node).clusterVersion()).isEqualTo(NEW_VERSION);
      assertThat(testCluster.fetchPage(node, "/metrics").body())
          .contains(
              "turnstile_cluster_version " + NEW_VERSION,
              "turnstile_build_info{version=\"" + NextRelease.NAME + "\"} 1");
    }
    var _ = load.stopAndCheck(endpoints);
    testCluster.runClientCommand("verify").assertSuccess();
  }

  private CommandResult runUpgrade(String subcommand) {
    return testCluster.runClientCommand("upgrade", subcommand);
  }

  /** Node IDs can differ from indexes, because nodes that start together register in any order. */
  private void assertFinalizeIsRefused(LocalNode... oldNodes) {
    List<String> addresses =
        Stream.of(oldNodes).map(node -> node.getPeerAddress().toString()).toList();
    List<Integer> nodeIds =
        testCluster.getStatus(cluster.getNode(0)).members().stream()
            .filter(member -> addresses.contains(member.peerAddress()))
            .map(member -> member.nodeId())
            .toList();
    CommandResult result = runUpgrade("finalize");
    assertThat(result.output()).contains("Nodes " + nodeIds + " do not support");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
  }

  private void assertStartIsRefused(LocalNode node, String subject) throws Exception {
    cluster.startNode(node, OLD_RELEASE);
    assertExitsRefused(node, subject);
  }

  private static void assertExitsRefused(LocalNode node, String subject) throws Exception {
    waitUntil("node-" + node.getIndex() + " exits", () -> !node.isRunning());
    assertThat(node.readLogTail()).contains(subject + " " + REFUSAL);
    assertThat(node.getExitCode()).hasValue(ExitCode.FAILURE);
  }

  private static void assertRefused(CommandResult result) {
    assertThat(result.output()).contains(REFUSAL);
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
  }

  private CommandResult restoreWithOldRelease(String backup, String targetName) {
    String target = directory.resolve(targetName).toString();
    return runCommand("restore", "--backup", backup, "--data-dir", target, "--new-cluster");
  }

  private Path restoreWithNewRelease(String targetName, String... arguments) throws Exception {
    Path target = directory.resolve(targetName);
    var builder =
        new ProcessBuilder(
            TestCluster.LAUNCHER, "restore", "--new-cluster", "--data-dir=" + target);
    builder.command().addAll(List.of(arguments));
    runNewRelease(builder);
    return target;
  }

  private static void runNewRelease(ProcessBuilder builder) throws Exception {
    builder.environment().put("TURNSTILE_JAVA_OPTS", newRelease.javaOptions().getFirst());
    runProcess(builder).assertSuccess();
  }

  private void executeSql(LocalNode node, String sql) throws Exception {
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, sql);
    }
  }

  private static NodeOptions addFlag(NodeOptions release, String flag) {
    return new NodeOptions(List.of(flag), release.javaOptions());
  }

  private static SqlEndpoint createEndpoint(String url) {
    return new SqlEndpoint(url, Map.of());
  }

  private static int readVersion(Path dataDirectory) {
    return new VersionMarker(new SystemDisk(), dataDirectory).readVersion().number();
  }

  /** Returns the format versions of the batches in the log of a stopped node. */
  private static Set<Integer> listBatchFormats(LocalNode node) throws IOException {
    Set<Integer> formats = new HashSet<>();
    Path logDirectory = node.getDataDirectory().resolve("log");
    for (Path segment : new SystemDisk().listDirectory(logDirectory, "\\d+\\.log")) {
      ByteBuffer entries = ByteBuffer.wrap(Files.readAllBytes(segment));
      while (entries.remaining() > Integer.BYTES && entries.getInt(entries.position()) > 0) {
        int length = entries.getInt();
        formats.add((int) entries.get(entries.position()));
        entries.position(entries.position() + length);
      }
    }
    return formats;
  }

  private static List<String> describeFiles(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      return paths.sorted().map(path -> path + " " + new SystemDisk().getStatus(path)).toList();
    }
  }
}
