package io.turnstile.changefeed.protocol;

import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.changefeed.slot.SlotReader;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.replication.RowChange;
import java.io.Serial;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One {@code START_REPLICATION}. It reads the log no faster than the consumer reads the socket, so
 * a stalled consumer holds only this thread and the batch that it is in. Confined to the
 * connection's thread.
 */
final class ChangeStream implements ChangeListener {
  /** Leaves the decoder when the consumer ends the stream, which it can do inside a transaction. */
  private static final class CopyDoneException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;
  }

  private static final int FLUSH_BYTES = 64 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PING_INTERVAL = ReplicationSlots.CONSUMER_TIMEOUT.dividedBy(6);

  /** A clock read for every change that a filter discards would cost more than the change. */
  private static final int CHANGES_PER_CLOCK_READ = 1024;

  private static final int STATUS_UPDATE_BYTES = 34;
  private static final int FLUSH_LSN_OFFSET = 9;

  private final ReplicationCommand.StartReplication command;
  private final ReplicationClient client;
  private final ExecutionContext context;
  private final PgOutputWriter writer;
  private final PublicationFilter filter;

  /** Non-null from the acquisition of the slot, which precedes every call of the listener. */
  private @Nullable SlotReader reader;

  private int changeCount;
  private long pollNanos = System.nanoTime();

  /** The last message of the consumer, or the last request for one. */
  private long contactNanos = pollNanos;

  /** The pings since the consumer's last message. */
  private int unansweredPingCount;

  private boolean isReplyRequested;

  /** The consumer has been told that it has everything through this position. */
  private long announcedPosition;

  ChangeStream(
      ReplicationCommand.StartReplication command,
      ReplicationClient client,
      ExecutionContext context) {
    this.command = command;
    this.client = client;
    this.context = context;
    writer = new PgOutputWriter(command.isBinary(), context.getOutputStyle());
    filter = new PublicationFilter(command.publicationNames(), writer);
  }

  /** Returns after the consumer's {@code CopyDone}, when the slot is free again. */
  void streamUntilDone(ClusterSlots slots) {
    var request =
        new SlotReader.Request(
            command.slotName(),
            Lsns.getCompletePosition(command.startLsn()),
            this,
            client::terminateConnection);
    try (SlotReader acquired = slots.acquireSlot(request, context)) {
      reader = acquired;
      client.startStream();
      while (true) {
        if (!acquired.readTransactions()) {
          writer.flushTo(client::sendMessages);
          acquired.waitForLog(POLL_INTERVAL);
        }
        pollIfDue();
      }
    } catch (CopyDoneException _) {
      // The buffered messages were never sent, so the consumer has not confirmed them.
    }
  }

  @Override
  public void beginTransaction(long position, long commitEpochMicros) {
    filter.beginTransaction(position, commitEpochMicros);
  }

  @Override
  public void acceptChange(PublishedTable table, RowChange change, long lsn) {
    filter.writeChange(table, change, lsn);
    if (writer.getSizeBytes() >= FLUSH_BYTES) {
      writer.flushTo(client::sendMessages);
      pollIfDue();
    } else if (++changeCount % CHANGES_PER_CLOCK_READ == 0) {
      pollIfDue();
    }
  }

  @Override
  public void commitTransaction(long position) {
    filter.commitTransaction();
    getReader().markSent(position);
  }

  /** The changes that follow were not logged for it, even if it has been created again since. */
  @Override
  public void acceptRemovedPublication(String name, long position) {
    if (command.publicationNames().contains(name)) {
      writer.flushTo(client::sendMessages);
      throw new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "publication \"%s\" does not exist from %s on"
                  .formatted(name, Lsns.formatEndLsn(position)))
          .withHint(
              "Repeat the initial copy, or accept the gap with pg_replication_slot_advance to that LSN.");
    }
  }

  @Override
  public void acceptMissingChunks(long position, long missingChunkCount) {
    throw new SqlException(
        SqlState.INTERNAL_ERROR,
        "the cursor of replication slot \"%s\" is after missingChunkCount=%d of the commit at position=%d"
            .formatted(command.slotName(), missingChunkCount, position));
  }

  private void pollIfDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - pollNanos < POLL_INTERVAL.toNanos()) {
      return;
    }
    pollNanos = nowNanos;
    if (!client.receiveMessages(this::handleFeedback)) {
      throw new CopyDoneException();
    }
    getReader().maintainSlot();
    boolean shouldPing = nowNanos - contactNanos >= PING_INTERVAL.toNanos();
    if (shouldPing) {
      // Counting pings, and not time, excludes the time in which a write kept replies unread.
      if (++unansweredPingCount >= ReplicationSlots.CONSUMER_TIMEOUT.dividedBy(PING_INTERVAL)) {
        client.terminateConnection();
        throw new SqlException(
            SqlState.CONNECTION_FAILURE, "terminating the stream due to replication timeout");
      }
      contactNanos = nowNanos;
    }
    long position = getKeepalivePosition();
    if (shouldPing || isReplyRequested || position > announcedPosition) {
      isReplyRequested = false;
      announcedPosition = Math.max(announcedPosition, position);
      writer.writeKeepalive(Lsns.getEndLsn(position), shouldPing);
    }
    writer.flushTo(client::sendMessages);
  }

  /**
   * psycopg2 and pgjdbc confirm a keepalive's LSN if their application has confirmed that of the
   * last data message. That implies all earlier transactions only if the message is a commit: a
   * staged row has the LSN of its chunk, which can precede a commit that was confirmed long ago.
   */
  private long getKeepalivePosition() {
    return filter.isInTransaction()
        ? getReader().getFlushedPosition()
        : getReader().getSentPosition();
  }

  private void handleFeedback(ByteBuffer message) {
    char type = message.hasRemaining() ? (char) message.get(0) : '?';
    if (type == 'r' && message.remaining() >= STATUS_UPDATE_BYTES) {
      getReader().confirmPosition(Lsns.getCompletePosition(message.getLong(FLUSH_LSN_OFFSET)));
      isReplyRequested |= message.get(STATUS_UPDATE_BYTES - 1) != 0;
    } else if (type != 'h') {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "unexpected replication message with type=%d and sizeBytes=%d"
              .formatted((int) type, message.remaining()));
    }
    contactNanos = System.nanoTime();
    unansweredPingCount = 0;
  }

  private SlotReader getReader() {
    return Objects.requireNonNull(reader, "the slot is not acquired");
  }
}
