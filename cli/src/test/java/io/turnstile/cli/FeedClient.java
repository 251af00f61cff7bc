package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/** A replication connection that confirms only what its test tells it to. */
public final class FeedClient implements AutoCloseable {
  /** A message of {@code pgoutput}, or a keepalive, whose text is {@code k}. */
  record Event(long lsn, String text) {}

  private final Connection connection;
  private PgOutputParser parser = new PgOutputParser();
  private @Nullable CopyDual stream;

  public FeedClient(String jdbcUrl) throws SQLException {
    connection =
        DriverManager.getConnection(
            jdbcUrl
                + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=10&socketTimeout="
                + TestCluster.TIMEOUT.toSeconds());
  }

  static long parseLsn(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  static long readCurrentLsn(Connection connection) throws SQLException {
    return parseLsn(PublisherTest.query(connection, "SELECT pg_current_wal_lsn()").getFirst());
  }

  Connection getConnection() {
    return connection;
  }

  public void startStream(String slotName, String publicationName, long lsn) throws SQLException {
    startStream(
        "START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names '%s')"
            .formatted(slotName, LogSequenceNumber.valueOf(lsn).asString(), publicationName));
  }

  void startStream(String command) throws SQLException {
    parser = new PgOutputParser();
    stream = connection.unwrap(PGConnection.class).getCopyAPI().copyDual(command);
  }

  Event readEvent() throws SQLException {
    while (true) {
      ByteBuffer message = ByteBuffer.wrap(getStream().readFromCopy());
      boolean isKeepalive = message.get() == 'k';
      long lsn = message.getLong();
      if (isKeepalive) {
        return new Event(lsn, "k");
      }
      assertThat(message.getLong()).as("the LSN that a subscriber confirms").isEqualTo(lsn);
      message.getLong();
      Optional<PgOutputParser.Message> parsed = parser.parseMessage(message);
      assertThat(message.remaining()).isZero();
      if (parsed.isPresent()) {
        return new Event(lsn, parsed.get().format());
      }
    }
  }

  /** Returns the next transaction with its begin and its commit. */
  List<Event> readTransaction() throws SQLException {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    List<Event> events = new ArrayList<>();
    while (events.isEmpty() || !events.getLast().text.equals("C")) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout until a commit").isNegative();
      Event event = readEvent();
      if (!event.text.equals("k")) {
        events.add(event);
      }
    }
    assertThat(events.getFirst().text).isEqualTo("B");
    return events;
  }

  /** Returns the changes of the next transaction. */
  public List<String> readChanges() throws SQLException {
    List<Event> events = readTransaction();
    return events.subList(1, events.size() - 1).stream().map(Event::text).toList();
  }

  void confirmLsn(long lsn) throws SQLException {
    sendStatus(lsn, false);
  }

  void sendStatus(long lsn, boolean shouldRequestReply) throws SQLException {
    byte[] update =
        ByteBuffer.allocate(34).put((byte) 'r').putLong(lsn).putLong(lsn).putLong(lsn).array();
    update[update.length - 1] = (byte) (shouldRequestReply ? 1 : 0);
    getStream().writeToCopy(update, 0, update.length);
    getStream().flushCopy();
  }

  /** Returns once the slot is free. */
  void endStream() throws SQLException {
    getStream().endCopy();
  }

  private CopyDual getStream() {
    return Objects.requireNonNull(stream);
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }
}
