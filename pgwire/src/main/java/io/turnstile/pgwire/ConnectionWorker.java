package io.turnstile.pgwire;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.CarrierThreads;
import io.turnstile.sql.session.SqlErrors;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The virtual thread's side of a connection: passes messages to the startup protocol and then to
 * the query protocol. {@link MessageQueue} ensures that one thread runs it at a time.
 */
final class ConnectionWorker {
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);

  /** A pool starts its timer after the login, and closes a borrowed connection on its return. */
  private static final Duration RETIREMENT_MARGIN = Duration.ofSeconds(5);

  /** A larger message or pipeline takes too long to parse on the event loop. */
  private static final int MAX_EVENT_LOOP_INPUT_BYTES = 8 << 10;

  private final ServerContext server;
  private final Channel channel;
  private final Runnable onAuthenticated;
  private final MessageQueue input;
  private final MessageWriter writer;
  private final StartupProtocol startup;
  private final Future<?> authenticationTimer;
  private final IdleTimer idleTimer;
  private volatile @Nullable QueryProtocol queries;
  private OptionalLong cancellationKey = OptionalLong.empty();
  private boolean isFinished;

  /** The time at which the client's pool closes the connection, if the client declared one. */
  private volatile OptionalLong retirementNanos = OptionalLong.empty();

  ConnectionWorker(
      ServerContext server,
      Channel channel,
      EventLoopCarrier carrier,
      Runnable onAuthenticated,
      Runnable onSpaceAvailable) {
    this.server = server;
    this.channel = channel;
    this.onAuthenticated = onAuthenticated;
    input =
        new MessageQueue(
            server.getBudget(),
            () -> WorkerThread.start(carrier, this::consumeMessages),
            onSpaceAvailable);
    idleTimer = new IdleTimer(channel, input::wakeConsumer);
    writer = new MessageWriter(channel, server.getBudget());
    startup = new StartupProtocol(server, writer, channel.remoteAddress());
    authenticationTimer =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                AUTHENTICATION_TIMEOUT.toMillis(),
                TimeUnit.MILLISECONDS);
  }

  MessageQueue getInput() {
    return input;
  }

  /** Returns whether the client is expected to close the connection itself before the deadline. */
  boolean isRetiringBefore(long deadlineNanos) {
    return retirementNanos.stream()
        .anyMatch(nanos -> nanos - System.nanoTime() > 0 && deadlineNanos - nanos >= 0);
  }

  /** Stops the running statement and releases the session. Called after the socket has closed. */
  void terminate() {
    authenticationTimer.cancel(false);
    QueryProtocol current = queries;
    if (current != null) {
      current.getSession().terminate();
    }
    input.close();
  }

  private void consumeMessages() {
    do {
      if (!isFinished) {
        processQueuedMessages();
      }
    } while (!input.tryStopConsumer());
  }

  private void processQueuedMessages() {
    boolean isHealthy = false;
    long inputBytes = 0;
    try {
      for (Message message = input.pollMessage(); message != null; message = input.pollMessage()) {
        try {
          if (message.type() == MessageType.TERMINATE) {
            return;
          }
          inputBytes += message.estimateHeapBytes();
          if (inputBytes > MAX_EVENT_LOOP_INPUT_BYTES) {
            inputBytes = 0;
            CarrierThreads.leaveEventLoop();
          }
          handleMessage(message);
        } finally {
          server.getBudget().release(message.reservedBytes());
        }
      }
      checkDraining();
      QueryProtocol current = queries;
      if (current != null) {
        current.handleEmptyQueue();
        current.findIdleTimeout().ifPresent(idleTimer::checkIdleTime);
      }
      isHealthy = !input.isClosed();
    } catch (RuntimeException failure) {
      // The buffer can hold results that were never validated.
      writer.truncate(queries == null ? writer.getSizeBytes() : 0);
      writer.writeError(MessageWriter.Severity.FATAL, SqlErrors.translateFailure(failure));
      writer.flushAndClose();
    } finally {
      if (!isHealthy) {
        finishConnection();
      }
    }
  }

  private void handleMessage(Message message) {
    idleTimer.stop();
    if (message.type() == MessageType.INVALID) {
      throw requireNonNull(message.rejection());
    }
    checkDraining();
    QueryProtocol current = queries;
    if (current != null) {
      current.handleMessage(message);
    } else {
      startup
          .handleMessage(message, channel.pipeline().get(SslHandler.class) != null)
          .ifPresent(this::openSession);
    }
  }

  private void checkDraining() {
    QueryProtocol current = queries;
    if (server.isDraining()
        && (current == null || current.isIdle())
        && !isRetiringBefore(server.getRetirementDeadlineNanos())) {
      throw new SqlException(
          current == null ? SqlState.CANNOT_CONNECT_NOW : SqlState.ADMIN_SHUTDOWN,
          "terminating connection because the node is shutting down");
    }
  }

  private void openSession(StartupProtocol.Login login) {
    var protocol =
        new QueryProtocol(
            channel,
            input,
            writer,
            server.getBudget(),
            client ->
                server
                    .getSessions()
                    .openSession(login.userName(), login.role(), login.settings(), client));
    cancellationKey = OptionalLong.of(server.registerSession(protocol.getSession()));
    if (login.lifetime().isPositive()) {
      retirementNanos =
          OptionalLong.of(System.nanoTime() + login.lifetime().plus(RETIREMENT_MARGIN).toNanos());
    }
    queries = protocol;
    // After the registration, so that a concurrent change of the users cannot miss this session.
    if (!server.isAuthorized(login.userName(), login.role())) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "user \"" + login.userName() + "\" was deleted or demoted during the login");
    }
    authenticationTimer.cancel(false);
    onAuthenticated.run();
    writer.writeBackendKeyData(cancellationKey.getAsLong());
    protocol.sendReadyForQuery();
  }

  private void finishConnection() {
    isFinished = true;
    idleTimer.stop();
    writer.close();
    input.close();
    QueryProtocol current = queries;
    if (current != null) {
      current.close();
    }
    cancellationKey.ifPresent(server::unregisterSession);
    if (channel.isOpen()) {
      var _ = channel.close();
    }
  }
}
