package io.turnstile.changefeed.protocol;

import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.changefeed.slot.CatalogPublications;
import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.changefeed.slot.SlotReader;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.replication.RowChange;
import java.io.Serial;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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

  private record Started(
      SlotReader reader, RequestedPublications publications, PublicationFilter filter) {}

  private static final int FLUSH_BYTES = 64 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration PING_INTERVAL = ReplicationSlots.CONSUMER_TIMEOUT.dividedBy(6);

  /** A clock read for every change that a filter discards would cost more than the change. */
  private static final int CHANGES_PER_CLOCK_READ = 1024;

  private static final int STATUS_UPDATE_BYTES = 34;
  private static final int FLUSH_LSN_OFFSET = 9;

  private final ReplicationCommand.StartReplication command;
  private final ClusterSlots slots;
  private final ReplicationClient client;
  private final ExecutionContext context;
  private final Lsns lsns;
  private final PgOutputWriter writer;

  /** Non-null from {@code CopyBothResponse}, which precedes every call of the listener. */
  private @Nullable Started started;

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
      ClusterSlots slots,
      ReplicationClient client,
      ExecutionContext context) {
    this.command = command;
    this.slots = slots;
    this.client = client;
    this.context = context;
    lsns = slots.getLsns();
    writer = new PgOutputWriter(lsns, command.isBinary(), context.getOutputStyle());
  }

  /** Returns after the consumer's {@code CopyDone}, when the slot is free again. */
  void streamUntilDone() {
    var request =
        new SlotReader.Request(
            command.slotName(),
            lsns,
            lsns.getCompletePosition(command.startLsn()),
            this,
            client::terminateConnection);
    try (SlotReader reader = slots.acquireSlot(request, context)) {
      // After the acquisition, so that the catalog is not older than the stream's position.
      CatalogPublications catalog = slots.readPublications(command.publicationNames(), context);
      var publications =
          new RequestedPublications(
              command.publicationNames(),
              catalog,
              lsns,
              search -> reader.readAhead(search, catalog.position(), () -> continueSearch(search)));
      publications.requireKnownNames();
      started = new Started(reader, publications, new PublicationFilter(publications, writer));
      client.startStream();
      streamTransactions(reader);
    } catch (CopyDoneException _) {
      // The buffered messages were never sent, so the consumer has not confirmed them.
    }
  }

  private void streamTransactions(SlotReader reader) {
    try {
      while (true) {
        if (!reader.readTransactions()) {
          flushMessages();
          reader.waitForLog(POLL_INTERVAL);
        }
        pollIfDue();
      }
    } catch (SqlException e) {
      // The transactions before a publication's end precede the error.
      if (e.getState() == SqlState.UNDEFINED_OBJECT) {
        flushMessages();
      }
      throw e;
    } finally {
      // A consumer can confirm and disconnect between two polls.
      client.drainMessages(this::handleFeedback);
    }
  }

  private boolean continueSearch(PublicationSearch search) {
    if (started == null) {
      context.checkCancellation();
    } else {
      pollIfDue();
    }
    return !search.isFinished();
  }

  /** A consumer that has stopped reading can still confirm, and is then not silent. */
  private void flushMessages() {
    writer.flushTo(
        messages ->
            client.sendMessages(
                messages,
                () -> {
                  client.drainMessages(this::handleFeedback);
                  getReader().commitConfirmationIfDue();
                }));
  }

  @Override
  public void beginTransaction(long position, long commitEpochMicros) {
    getStarted().filter.beginTransaction(position, commitEpochMicros);
  }

  @Override
  public void acceptChange(PublishedTable table, RowChange change, long lsn) {
    getStarted().filter.writeChange(table, change, lsn);
    if (writer.getSizeBytes() >= FLUSH_BYTES) {
      flushMessages();
      pollIfDue();
    } else if (++changeCount % CHANGES_PER_CLOCK_READ == 0) {
      pollIfDue();
    }
  }

  @Override
  public void acceptPublicationEvent(PublicationEvent event) {
    getStarted().publications.acceptEvent(event);
  }

  @Override
  public void commitTransaction(long position, Supplier<List<CountedTable>> changedTables) {
    getStarted().publications.checkTransaction(position, changedTables);
    getStarted().filter.commitTransaction();
    getReader().markSent(position);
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
      // Counting pings, and not time, excludes the time in which a blocked write kept them unsent.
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
      writer.writeKeepalive(lsns.getEndLsn(position), shouldPing);
    }
    flushMessages();
  }

  /**
   * psycopg2 and pgjdbc confirm a keepalive's LSN if their application has confirmed that of the
   * last data message. That implies all earlier transactions only if the message is a commit: a
   * staged row has the LSN of its chunk, which can precede a commit that was confirmed long ago.
   */
  private long getKeepalivePosition() {
    return getStarted().filter.isInTransaction()
        ? getReader().getFlushedPosition()
        : getReader().getSentPosition();
  }

  private void handleFeedback(ByteBuffer message) {
    char type = message.hasRemaining() ? (char) message.get(0) : '?';
    if (type == 'r' && message.remaining() >= STATUS_UPDATE_BYTES) {
      getReader().confirmPosition(lsns.getCompletePosition(message.getLong(FLUSH_LSN_OFFSET)));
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
    return getStarted().reader;
  }

  private Started getStarted() {
    return Objects.requireNonNull(started, "the stream has not started");
  }
}
