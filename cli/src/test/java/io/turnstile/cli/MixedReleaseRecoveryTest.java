package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery whose source and endpoint run different releases, one of them the previous. */
final class MixedReleaseRecoveryTest {
  private static final Pattern KEPT_POSITION = Pattern.compile("--accept-loss-after (\\d+)");

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromASurvivorOfTheOtherRelease(boolean isSourcePrevious) throws Exception {
    NodeOptions previous = PreviousRelease.createNodeOptions("--never-vote");
    var current = new NodeOptions(List.of("--never-vote"), List.of());
    LocalCluster cluster = testCluster.create(1, 3);
    NodeOptions endpointOptions = isSourcePrevious ? current : previous;
    for (NodeOptions options :
        List.of(
            PreviousRelease.createNodeOptions(),
            isSourcePrevious ? previous : current,
            endpointOptions)) {
      cluster.waitUntilServing(cluster.addNodes(1, options), TIMEOUT);
    }
    // The endpoint misses the last commits, so that node 2 is the source.
    cluster.getNode(2).kill();
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE seat (id int); INSERT INTO seat VALUES (1)");
    }
    assertThat(countSeats(cluster.getNode(1))).isEqualTo(1);
    cluster.getNode(0).kill();
    cluster.startNode(cluster.getNode(2), endpointOptions);

    List<LocalNode> endpoint = List.of(cluster.getNode(2));
    var result = new AtomicReference<>("");
    TestCluster.waitUntil(
        "a recovery from node 2",
        () -> {
          String plan = testCluster.runClientCommand(endpoint, "recover").output();
          Matcher position = KEPT_POSITION.matcher(plan);
          if (!plan.contains("from node 2") || !position.find()) {
            return false;
          }
          CommandResult recovery =
              testCluster.runClientCommand(
                  endpoint, "recover", "--accept-loss-after", position.group(1));
          result.set(recovery.output());
          return recovery.exitCode() == ExitCode.SUCCESS;
        });

    assertThat(result.get()).contains("from node 2", "Recovered");
    cluster.waitUntilServing(cluster.getNodes().subList(1, 3), TIMEOUT);
    assertThat(countSeats(cluster.getNode(2))).isEqualTo(1);
    // The previous release knows no LSN offset, so a recovery before finalize has none.
    for (LocalNode node : cluster.getNodes().subList(1, 3)) {
      try (Connection connection = testCluster.connect(node)) {
        assertThat(FeedClient.readCurrentLsn(connection)).isLessThan(1L << 40);
      }
    }
  }

  private long countSeats(LocalNode node) throws Exception {
    try (Connection connection = testCluster.connect(node)) {
      return Queries.queryLong(connection, "SELECT count(*) FROM seat");
    }
  }
}
