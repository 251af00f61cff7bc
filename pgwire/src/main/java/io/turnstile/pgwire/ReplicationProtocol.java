package io.turnstile.pgwire;

import io.turnstile.changefeed.protocol.ReplicationClient;
import io.turnstile.changefeed.protocol.ReplicationSession;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.OutputStyle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the commands and the stream of a connection with {@code replication=database}. */
final class ReplicationProtocol implements ReplicationClient {
  private static final int POLL_TIMEOUT_MILLIS = 1;
  private static final Duration WRITE_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_WRITE_BYTES = 80 << 10;
  private static final int MAX_MESSAGES_PER_POLL = 10_000;

  private final ServerContext server;
  private final ClientSocket socket;
  private final MessageChannel channel;
  private final MessageWriter writer;
  private final QueryProtocol queries;

  /** Whether the client has ended the current stream. Its later messages are commands. */
  private boolean isCopyDone;

  /** Why the current stream's input has ended otherwise. */
  private @Nullable SqlException inputFailure;

  private ReplicationProtocol(
      ServerContext server,
      ClientSocket socket,
      MessageChannel channel,
      MessageWriter writer,
      QueryProtocol queries) {
    this.server = server;
    this.socket = socket;
    this.channel = channel;
    this.writer = writer;
    this.queries = queries;
  }

  /** Makes {@code queries} accept the replication commands. */
  static void attachTo(
      QueryProtocol queries,
      ServerContext server,
      ClientSocket socket,
      MessageChannel channel,
      MessageWriter writer) {
    queries.setReplicationSession(
        new ReplicationSession(
            server.findReplicationSlots().orElseThrow(),
            queries.getSession(),
            new ReplicationProtocol(server, socket, channel, writer, queries)));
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
    isCopyDone = false;
    inputFailure = null;
    writer.writeCopyResponse(MessageWriter.Type.COPY_BOTH_RESPONSE, 0, false);
    writer.flush();
  }

  @Override
  public void sendMessages(ByteBuffer messages, Runnable onDelay) {
    // TLS cannot read inside a write, so the wait for the socket follows the encryption.
    socket.setOutputDeferred(true);
    try {
      for (int start = messages.position(); start < messages.limit(); start += MAX_WRITE_BYTES) {
        channel.sendBytes(
            messages.slice(start, Math.min(messages.limit() - start, MAX_WRITE_BYTES)));
        while (!socket.flushDeferredOutput(WRITE_POLL_INTERVAL)) {
          onDelay.run();
        }
      }
    } catch (IOException e) {
      onDelay.run();
      channel.handleWriteFailure(e);
    } finally {
      socket.setOutputDeferred(false);
    }
  }

  @Override
  public boolean receiveMessages(Consumer<ByteBuffer> receiver) {
    drainMessages(receiver);
    if (isCopyDone) {
      return false;
    }
    if (inputFailure != null) {
      terminateConnection();
      throw inputFailure;
    }
    queries.getSession().throwIfInterrupted();
    if (server.isDraining()) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN, "ending the stream because the node is shutting down");
    }
    if (channel.isInputClosed()) {
      terminateConnection();
      throw createDisconnection();
    }
    return true;
  }

  @Override
  public void drainMessages(Consumer<ByteBuffer> receiver) {
    try {
      // A subscriber sends a message for each burst that it receives, and one read has one TLS
      // record.
      for (int messageCount = 0;
          messageCount < MAX_MESSAGES_PER_POLL && !isCopyDone && inputFailure == null;
          messageCount++) {
        Message message = pollMessage();
        if (message == null) {
          return;
        }
        server.getBudget().release(message.reservedBytes());
        switch (message.type()) {
          case COPY_DATA -> receiver.accept(ByteBuffer.wrap(message.body()));
          case COPY_DONE -> isCopyDone = true;
          case TERMINATE -> throw createDisconnection();
          default ->
              throw Message.createViolation(
                  "unexpected message " + message.type() + " during replication");
        }
      }
    } catch (SqlException e) {
      inputFailure = e;
    }
  }

  private @Nullable Message pollMessage() {
    Message message = channel.pollMessage();
    while (message == null
        && channel.receiveInput(POLL_TIMEOUT_MILLIS)
        && channel.hasBufferedInput()) {
      message = channel.pollMessage();
    }
    return message;
  }

  @Override
  public void endStream() {
    writer.writeEmpty(MessageWriter.Type.COPY_DONE);
  }

  @Override
  public void terminateConnection() {
    queries.terminateConnection();
  }

  private static SqlException createDisconnection() {
    return new SqlException(SqlState.CONNECTION_FAILURE, "connection closed during replication");
  }
}
