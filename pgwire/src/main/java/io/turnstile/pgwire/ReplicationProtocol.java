package io.turnstile.pgwire;

import io.turnstile.changefeed.protocol.ReplicationClient;
import io.turnstile.changefeed.protocol.ReplicationSession;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.OutputStyle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the commands and the stream of a connection with {@code replication=database}. */
final class ReplicationProtocol implements ReplicationClient {
  private static final int POLL_TIMEOUT_MILLIS = 1;
  private static final int MAX_MESSAGES_PER_POLL = 10_000;

  private final ServerContext server;
  private final MessageChannel channel;
  private final MessageWriter writer;
  private final QueryProtocol queries;

  private ReplicationProtocol(
      ServerContext server, MessageChannel channel, MessageWriter writer, QueryProtocol queries) {
    this.server = server;
    this.channel = channel;
    this.writer = writer;
    this.queries = queries;
  }

  /** Makes {@code queries} accept the replication commands. */
  static void attachTo(
      QueryProtocol queries, ServerContext server, MessageChannel channel, MessageWriter writer) {
    queries.setReplicationSession(
        new ReplicationSession(
            server.findReplicationSlots().orElseThrow(),
            queries.getSession(),
            new ReplicationProtocol(server, channel, writer, queries)));
  }

  @Override
  public void sendRow(List<ResultColumn> columns, @Nullable Object[] row) {
    writer.writeRowDescription(columns, FormatCodes.ALL_TEXT);
    writer.writeDataRow(columns, row, FormatCodes.ALL_TEXT, OutputStyle.CANONICAL);
  }

  @Override
  public void sendCommandComplete(String commandTag) {
    writer.writeCommandComplete(commandTag);
  }

  @Override
  public void startStream() {
    writer.writeCopyResponse(MessageWriter.Type.COPY_BOTH_RESPONSE, 0, false);
    writer.flush();
  }

  @Override
  public void sendMessages(ByteBuffer messages) {
    channel.sendBytes(messages);
  }

  @Override
  public boolean receiveMessages(Consumer<ByteBuffer> receiver) {
    boolean isOpen = true;
    // A subscriber sends a message for each burst that it receives, and one read has one TLS
    // record.
    for (int messageCount = 0; messageCount < MAX_MESSAGES_PER_POLL; messageCount++) {
      Message message = channel.pollMessage();
      if (message == null) {
        isOpen = channel.receiveInput(POLL_TIMEOUT_MILLIS);
        message = channel.pollMessage();
      }
      if (message == null) {
        break;
      }
      server.getBudget().release(message.reservedBytes());
      switch (message.type()) {
        case COPY_DATA -> receiver.accept(ByteBuffer.wrap(message.body()));
        case COPY_DONE -> {
          return false;
        }
        case TERMINATE -> throw createDisconnection();
        default -> {
          terminateConnection();
          throw Message.createViolation(
              "unexpected message " + message.type() + " during replication");
        }
      }
    }
    queries.getSession().throwIfInterrupted();
    if (server.isDraining()) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN, "ending the stream because the node is shutting down");
    }
    if (!isOpen) {
      throw createDisconnection();
    }
    return true;
  }

  @Override
  public void endStream() {
    writer.writeEmpty(MessageWriter.Type.COPY_DONE);
  }

  @Override
  public void terminateConnection() {
    queries.terminateConnection();
  }

  private SqlException createDisconnection() {
    terminateConnection();
    return new SqlException(SqlState.CONNECTION_FAILURE, "connection closed during replication");
  }
}
