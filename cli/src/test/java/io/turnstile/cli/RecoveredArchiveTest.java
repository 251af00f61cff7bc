package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The former voter returns with a log whose end a forced recovery has discarded. */
@Execution(ExecutionMode.CONCURRENT)
final class RecoveredArchiveTest {
  private static final String WAIT_MESSAGE = "Keeping the log";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @TempDir Path directory;

  private LocalCluster cluster;
  private LocalNode voter;

  @Test
  void returningNodeKeepsTheLastCopyUntilTheArchiverHasReadIt() throws Exception {
    startVoter();
    archiveOnce(voter);
    executeSql("INSERT INTO seats VALUES ('kept')");
    LocalNode survivor = addReplica();
    recoverFrom(survivor);

    cluster.startNode(voter, NodeOptions.NONE);
    waitUntil("the node keeps its log", () -> readVoterLog().contains(WAIT_MESSAGE));
    archiveOnce(survivor);

    assertThat(TestCluster.runCommand("log", "dump", "--archive", getArchivePath()).assertSuccess())
        .as("the kept commit, without the discarded one")
        .containsOnlyOnce("seats written=1");
    cluster.waitUntilServing(List.of(voter), TIMEOUT);
  }

  @Test
  void returningNodeDoesNotWaitIfTheSurvivorContinuesTheArchive() throws Exception {
    startVoter();
    LocalNode survivor = addReplica();
    archiveOnce(voter);
    executeSql("INSERT INTO seats VALUES ('kept')");
    recoverFrom(survivor);

    testCluster.restart(voter);

    archiveOnce(survivor);
  }

  private void startVoter() throws Exception {
    cluster = testCluster.create(2, 2);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    voter = cluster.getNode(0);
    executeSql("CREATE TABLE seats (buyer text PRIMARY KEY)");
  }

  private LocalNode addReplica() throws Exception {
    List<LocalNode> nodes =
        cluster.addNodes(1, new NodeOptions(List.of("--never-vote"), List.of()));
    cluster.waitUntilServing(nodes, TIMEOUT);
    return nodes.getFirst();
  }

  private void recoverFrom(LocalNode survivor) throws Exception {
    try (Connection connection = testCluster.connect(survivor)) {
      assertThat(PublisherTest.query(connection, "SELECT buyer FROM seats"))
          .containsExactly("kept");
    }
    survivor.stop();
    executeSql("INSERT INTO seats VALUES ('discarded')");
    voter.stop();
    cluster.startNode(survivor, NodeOptions.NONE);
    testCluster.recoverCluster();
    cluster.waitUntilServing(List.of(survivor), TIMEOUT);
  }

  private void archiveOnce(LocalNode endpoint) {
    var _ =
        testCluster
            .runClientCommand(
                List.of(endpoint), "log", "archive", "--once", "--archive", getArchivePath())
            .assertSuccess();
  }

  private String getArchivePath() {
    return directory.resolve("archive").toString();
  }

  private String readVoterLog() throws Exception {
    return Files.readString(voter.getLogFile());
  }

  private void executeSql(String sql) throws Exception {
    try (Connection connection = testCluster.connect(voter)) {
      Queries.execute(connection, sql);
    }
  }
}
