package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.FeedClient.Event;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A slot's position is what its consumer has confirmed. */
final class FeedConfirmationTest {
  /** Above the staging threshold and the socket buffers. */
  private static final String LARGE_INSERT =
      "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 24000) n";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  /** psycopg2 and pgjdbc would confirm that keepalive, because the rows' LSNs are confirmed. */
  @Test
  void keepaliveAmongStagedRowsDoesNotPassTheConfirmedLsn() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    try (Connection writer = testCluster.connect(node);
        Connection loader = testCluster.connect(node);
        var feed = new FeedClient(cluster.getJdbcUrl(node))) {
      createSlot(writer);
      feed.startStream("s", "p", 0);
      loader.setAutoCommit(false);
      Queries.execute(loader, LARGE_INSERT);
      Queries.execute(writer, "INSERT INTO t VALUES (-1, 'stored')");
      long storedLsn = feed.readTransaction().getLast().lsn();
      Queries.execute(writer, "INSERT INTO t VALUES (-2, 'not stored')");
      loader.commit();
      feed.readTransaction();

      int keepaliveCount = 0;
      while (!feed.readEvent().text().equals("B")) {}
      for (int eventCount = 0; ; eventCount++) {
        if (keepaliveCount == 0 && eventCount % 100 == 0) {
          feed.sendStatus(storedLsn, true);
          // Slows the consumer, so that the node polls for feedback inside the transaction.
          Thread.sleep(10);
        }
        Event event = feed.readEvent();
        if (event.text().equals("C")) {
          break;
        }
        if (event.text().equals("k")) {
          assertThat(event.lsn()).isLessThanOrEqualTo(storedLsn);
          keepaliveCount++;
        }
      }
      assertThat(keepaliveCount).as("replies inside the transaction").isPositive();
    }
  }

  private static void createSlot(Connection connection) throws Exception {
    Queries.execute(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)");
    Queries.execute(connection, "CREATE PUBLICATION p FOR TABLE t");
    Queries.execute(connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
  }
}
