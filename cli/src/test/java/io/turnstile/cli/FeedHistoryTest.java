package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.FeedClient.Event;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** After any history of rows and publications, a consumer has equal rows or an error. */
final class FeedHistoryTest {
  private static final int SEED_COUNT = Integer.getInteger("feed.seedCount", 32);
  private static final int TRANSACTION_COUNT = 6;
  private static final List<String> NAMES = List.of("p", "q", "r");

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  /** Random statements on the table {@code t}, which every publication has. */
  private static final class History {
    final List<String> statements = new ArrayList<>();
    final Set<String> names = new TreeSet<>(Set.of("p"));

    /** The name of the first publication, unless it was dropped. */
    @Nullable String firstName = "p";

    /** The names that a publication has lost. */
    final Set<String> removedNames = new TreeSet<>();

    private final Random random;
    private int nextId;

    History(Random random, boolean hasStagedTransaction) {
      this.random = random;
      int stagedIndex = hasStagedTransaction ? random.nextInt(TRANSACTION_COUNT) : -1;
      for (int i = 0; i < TRANSACTION_COUNT; i++) {
        statements.add("BEGIN");
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
          statements.add(random.nextInt(4) == 0 ? changePublication() : changeRows());
        }
        if (i == stagedIndex) {
          statements.addAll(
              Collections.nCopies(
                  12, "INSERT INTO filler SELECT repeat('x', 10000) FROM generate_series(1, 100)"));
          statements.add("TRUNCATE filler");
        }
        statements.add("COMMIT");
      }
    }

    private String changeRows() {
      int id = random.nextInt(nextId + 1);
      return switch (random.nextInt(10)) {
        case 0 -> "TRUNCATE t";
        case 1, 2 -> "DELETE FROM t WHERE id = " + id;
        case 3, 4 -> "UPDATE t SET id = %d WHERE id = %d".formatted(++nextId, id);
        default -> "INSERT INTO t VALUES (%d)".formatted(++nextId);
      };
    }

    private String changePublication() {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      if (names.add(name)) {
        return "CREATE PUBLICATION " + name + " FOR TABLE t";
      }
      String newName = NAMES.get(random.nextInt(NAMES.size()));
      boolean isRename = !names.contains(newName);
      names.remove(name);
      removedNames.add(name);
      if (name.equals(firstName)) {
        firstName = isRename ? newName : null;
      }
      if (isRename) {
        names.add(newName);
        return "ALTER PUBLICATION " + name + " RENAME TO " + newName;
      }
      if (random.nextBoolean()) {
        return "DROP PUBLICATION " + name;
      }
      names.add(name);
      return "DROP PUBLICATION %s; %s; CREATE PUBLICATION %1$s FOR TABLE t"
          .formatted(name, changeRows());
    }
  }

  /** Stores transactions in batches, confirms keepalives as psycopg2 does, and crashes. */
  private static final class Consumer {
    final Set<String> storedIds = new TreeSet<>();
    private final Random random;
    private long storedLsn;

    Consumer(Random random) {
      this.random = random;
    }

    /** Returns false after a crash, and true once everything through {@code endLsn} is stored. */
    boolean consumeUntil(FeedClient feed, long endLsn) throws SQLException {
      Set<String> ids = new TreeSet<>(storedIds);
      long commitLsn = storedLsn;
      long lastDataLsn = 0;
      long explicitLsn = 0;
      long flushedLsn = 0;
      boolean isInTransaction = false;
      feed.sendStatus(0, true);
      while (random.nextInt(25) != 0) {
        Event event = feed.readEvent();
        boolean isKeepalive = event.text().equals("k");
        if (!isKeepalive) {
          lastDataLsn = event.lsn();
          isInTransaction = !event.text().equals("C");
          commitLsn = isInTransaction ? commitLsn : event.lsn();
          applyChange(event.text(), ids);
        } else if (explicitLsn >= lastDataLsn) {
          flushedLsn = Math.max(flushedLsn, event.lsn());
        }
        boolean isAtEnd = !isInTransaction && event.lsn() >= endLsn;
        if (isAtEnd || (!isInTransaction && random.nextBoolean())) {
          storedIds.clear();
          storedIds.addAll(ids);
          storedLsn = commitLsn;
          explicitLsn = commitLsn;
          flushedLsn = Math.max(flushedLsn, explicitLsn);
        }
        assertThat(commitLsn == storedLsn || flushedLsn < commitLsn)
            .as("a crash after %s repeats what is not stored", event)
            .isTrue();
        if (isAtEnd) {
          return true;
        }
        feed.confirmLsn(flushedLsn);
      }
      return false;
    }

    private static void applyChange(String text, Set<String> ids) {
      String[] parts = text.replaceAll("[{}]|id=", "").split(" ", -1);
      switch (parts[0]) {
        case "T" -> ids.clear();
        case "I" -> ids.add(parts[2]);
        case "D" -> ids.remove(parts[2]);
        case "U" -> {
          ids.remove(parts[2]);
          ids.add(parts[3]);
        }
        default -> {}
      }
    }
  }

  @Test
  void consumerEndsWithEqualRowsOrAnError() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    String url = cluster.getJdbcUrl(cluster.getNode(0));
    List<Boolean> outcomes = new ArrayList<>();
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(
          connection, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE filler (v text)");
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        outcomes.add(runHistory(seed, connection, url));
      }
    }
    assertThat(outcomes).contains(true, false);
  }

  /** Returns whether the consumer has reached the end, with one of the names in turn. */
  private static boolean runHistory(int seed, Connection connection, String url) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var history = new History(random, seed % 8 == 0);
    List<String> requestedNames = new ArrayList<>(NAMES);
    Collections.shuffle(requestedNames, random);
    String description = "seed=%d names=%s %s".formatted(seed, requestedNames, history.statements);
    Queries.execute(
        connection,
        "DROP PUBLICATION IF EXISTS p, q, r; TRUNCATE t; CREATE PUBLICATION p FOR TABLE t");
    String slotName = "s" + seed;
    Queries.execute(
        connection, "SELECT pg_create_logical_replication_slot('" + slotName + "', 'pgoutput')");
    for (String statement : history.statements) {
      Queries.execute(connection, statement);
    }

    long endLsn = FeedClient.readCurrentLsn(connection);
    var consumer = new Consumer(random);
    boolean hasEnded = false;
    for (int i = 0; i < requestedNames.size() && !hasEnded; i++) {
      String name = requestedNames.get(i);
      hasEnded = tryConsume(consumer, url, slotName, name, endLsn);
      if (name.equals(history.firstName) && !history.removedNames.contains(name)) {
        assertThat(hasEnded).as("%s has every change: %s", name, description).isTrue();
      }
    }
    if (hasEnded) {
      assertThat(consumer.storedIds)
          .as(description)
          .containsExactlyInAnyOrderElementsOf(query(connection, "SELECT id FROM t"));
    }
    try (var feed = new FeedClient(url)) {
      Queries.execute(feed.getConnection(), "DROP_REPLICATION_SLOT " + slotName + " WAIT");
    }
    return hasEnded;
  }

  /** Returns false after {@code 42704}. */
  private static boolean tryConsume(
      Consumer consumer, String url, String slotName, String publicationName, long endLsn)
      throws SQLException {
    while (true) {
      try (var feed = new FeedClient(url)) {
        feed.startStream(slotName, publicationName, consumer.storedLsn);
        if (consumer.consumeUntil(feed, endLsn)) {
          return true;
        }
      } catch (SQLException e) {
        if ("42704".equals(e.getSQLState())) {
          return false;
        }
        // The node has yet to notice the crash.
        if (!"55006".equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }
}
