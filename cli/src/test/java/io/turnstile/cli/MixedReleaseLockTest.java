package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Row locks while the origin and the sequencer, which is node 0, run different releases. */
final class MixedReleaseLockTest {
  private static final String SUCCESS = "00000";
  private static final String BEGIN = "BEGIN; SET LOCAL turnstile.idle_lock_timeout = 0; ";
  private static final String LOCK_SEAT = "SELECT FROM seat WHERE id = 1 FOR UPDATE";
  private static final String CLAIM_SEAT =
      "SELECT id FROM seat ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  private LocalCluster cluster;

  @Test
  void upgradedOriginValidatesItsHoldersInEitherDirection() throws Exception {
    cluster = testCluster.create(2, 2);
    cluster.waitUntilServing(cluster.addNodes(1, PreviousRelease.createNodeOptions()), TIMEOUT);
    cluster.waitUntilServing(
        cluster.addNodes(1, new NodeOptions(List.of("--never-vote"), List.of())), TIMEOUT);
    checkLocks(cluster.getNode(1), cluster.getNode(0));

    restartNode(cluster.getNode(0), NodeOptions.NONE);
    restartNode(cluster.getNode(1), PreviousRelease.createNodeOptions("--never-vote"));
    checkLocks(cluster.getNode(0), cluster.getNode(1));
  }

  private void restartNode(LocalNode node, NodeOptions release) throws Exception {
    node.stop();
    cluster.startNode(node, release);
    cluster.waitUntilServing(List.of(node), TIMEOUT);
  }

  private void checkLocks(LocalNode currentNode, LocalNode previousNode) throws Exception {
    try (Connection current = testCluster.connect(currentNode);
        Connection previous = testCluster.connect(previousNode)) {
      Queries.execute(
          previous,
          "DROP TABLE IF EXISTS seat; CREATE TABLE seat (id int PRIMARY KEY, buyer text);"
              + " INSERT INTO seat VALUES (1), (2), (3)");
      checkExclusion(current, previous);
      checkExclusion(previous, current);

      Queries.execute(current, BEGIN + CLAIM_SEAT + "; UPDATE seat SET buyer = 'a' WHERE id = 1");
      Queries.execute(previous, "INSERT INTO seat VALUES (0)");
      assertThat(tryExecute(current, "COMMIT")).isEqualTo("40001");

      Queries.execute(current, BEGIN + LOCK_SEAT);
      Queries.execute(previous, "TRUNCATE seat");
      assertThat(tryExecute(current, "COMMIT")).isEqualTo("40001");

      Queries.execute(current, "ALTER TABLE seat ALTER id TYPE numeric; TRUNCATE seat");
    }
  }

  private static void checkExclusion(Connection holder, Connection other) throws SQLException {
    Queries.execute(holder, BEGIN + LOCK_SEAT);
    assertThat(tryExecute(other, LOCK_SEAT + " NOWAIT")).isEqualTo("55P03");
    assertThat(Queries.queryLong(other, CLAIM_SEAT)).isEqualTo(2);
    assertThat(tryExecute(holder, "COMMIT")).isEqualTo(SUCCESS);
    assertThat(Queries.queryLong(other, CLAIM_SEAT)).isEqualTo(1);
  }

  private static String tryExecute(Connection connection, String sql) {
    try {
      Queries.execute(connection, sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
