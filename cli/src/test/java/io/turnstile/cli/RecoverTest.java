package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.TestCluster.CommandResult;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class RecoverTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void survivorOfThreeVotersWaitsAndThenRecoversOnRequest() throws Exception {
    LocalCluster cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    LocalNode survivor = cluster.getNodes().getLast();
    assertThat(
            executeAndCount(
                survivor, "CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)"))
        .isEqualTo(1);
    assertThat(testCluster.runClientCommand("recover").output()).contains("nothing to recover");

    for (LocalNode node : cluster.getNodes()) {
      node.kill();
    }
    cluster.startNode(survivor, LocalCluster.NodeOptions.NONE);
    TestCluster.waitUntil(
        "the survivor explains its wait",
        () ->
            cluster
                .getClient()
                .findStatus(survivor.getHttpAddress())
                .filter(status -> status.waitReason().contains("turnstile recover"))
                .isPresent());

    CommandResult plan = testCluster.runClientCommand("recover");
    Matcher position = Pattern.compile("--accept-loss-after (\\d+)").matcher(plan.output());
    assertThat(position.find()).as(plan.output()).isTrue();
    assertThat(testCluster.runClientCommand("recover", "--accept-loss-after", "0").exitCode())
        .isEqualTo(ExitCode.FAILURE);
    assertThat(
            testCluster
                // The kill can precede the survivor's record that the insert is committed.
                .runClientCommand(
                    "recover", "--accept-loss-after", position.group(1), "--in-doubt=commit")
                .output())
        .contains("Recovered");

    cluster.waitUntilServing(List.of(survivor), TestCluster.TIMEOUT);
    assertThat(executeAndCount(survivor, "INSERT INTO seat VALUES (2)")).isEqualTo(2);
  }

  @Test
  void survivorThatKeptRunningEndsItsTransactionsAndItsBlocksOfIds() throws Exception {
    LocalCluster cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    LocalNode survivor = cluster.getNodes().getLast();
    executeAndCount(survivor, "CREATE TABLE seat (id serial); INSERT INTO seat DEFAULT VALUES");
    try (Connection connection = testCluster.connect(survivor);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; INSERT INTO seat DEFAULT VALUES");
      for (LocalNode node : cluster.getNodes().subList(0, 2)) {
        node.kill();
      }
      testCluster.recoverCluster();

      assertThat(executeAndCount(survivor, "INSERT INTO seat DEFAULT VALUES")).isEqualTo(2);
      assertThatThrownBy(() -> statement.execute("COMMIT"))
          .hasMessageContaining("the cluster was recovered");
      try (ResultSet row = statement.executeQuery("SELECT max(id) FROM seat")) {
        row.next();
        assertThat(row.getInt(1)).as("a value from a new block").isGreaterThan(32);
      }
    }
  }

  private long executeAndCount(LocalNode node, String sql) throws Exception {
    try (Connection connection = testCluster.connect(node);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      try (ResultSet rows = statement.executeQuery("SELECT count(*) FROM seat")) {
        rows.next();
        return rows.getLong(1);
      }
    }
  }
}
