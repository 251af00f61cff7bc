package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.FeedClient.Event;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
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

  /** The status update that confirms is also what keeps a consumer from counting as silent. */
  @Test
  void confirmationsCountWhileTheConsumerIsNotReadingAndAtItsDisconnection() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    try (Connection connection = testCluster.connect(node)) {
      createSlot(connection);
      Queries.execute(connection, "INSERT INTO t VALUES (-1)");
      Queries.execute(connection, "INSERT INTO t VALUES (-2)");
      Queries.execute(connection, LARGE_INSERT);
      long secondLsn;
      try (var feed = new FeedClient(cluster.getJdbcUrl(node))) {
        feed.startStream("s", "p", 0);
        long firstLsn = feed.readTransaction().getLast().lsn();
        secondLsn = feed.readTransaction().getLast().lsn();
        // Lets the node fill the socket buffers. The result does not depend on that.
        Thread.sleep(1000);
        feed.confirmLsn(firstLsn);
        waitUntil("the node has the first LSN", () -> readConfirmedLsn(connection) == firstLsn);
        feed.confirmLsn(secondLsn);
      }
      waitUntil(
          "the slot is free",
          () -> query(connection, "SELECT active FROM pg_replication_slots").equals(List.of("f")));
      assertThat(readConfirmedLsn(connection)).isEqualTo(secondLsn);
    }
  }

  private static long readConfirmedLsn(Connection connection) throws SQLException {
    return FeedClient.parseLsn(
        query(connection, "SELECT confirmed_flush_lsn FROM pg_replication_slots").getFirst());
  }

  private static void createSlot(Connection connection) throws Exception {
    Queries.execute(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)");
    Queries.execute(connection, "CREATE PUBLICATION p FOR TABLE t");
    Queries.execute(connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
  }
}
