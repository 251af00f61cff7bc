package io.turnstile.pgwire;

import static java.util.Objects.requireNonNull;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.session.SqlErrors;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection, on a platform thread of its own: passes messages to the startup protocol
 * and then to the query protocol. A statement that blocks, also in native code, thus delays no
 * other connection. See journal/connection-threads.md.
 */
final class Connection implements Runnable {
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final int SSL_REQUEST_CODE = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST_CODE = 80_877_104;
  private static final int CANCEL_REQUEST_SIZE_BYTES = 12;

  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);

  /** A client that does not read cannot delay the end of its connection by more. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  /** A pool starts its timer after the login, and closes a borrowed connection on its return. */
  private static final Duration RETIREMENT_MARGIN = Duration.ofSeconds(5);

  /** After this many checks of one long statement, only each this many-th polls the socket. */
  private static final int CHECKS_PER_SOCKET_POLL = 5;

  private final ServerContext server;
  private final ClientSocket socket;
  private final MessageDecoder decoder;
  private final MessageChannel channel;
  private final MessageWriter writer;
  private final LargeAllocations.Account allocations;
  private final StartupProtocol startup;
  private final Set<Integer> answeredRequestCodes = new HashSet<>();
  private volatile @Nullable QueryProtocol queries;
  private OptionalLong cancellationKey = OptionalLong.empty();

  private final long acceptNanos = System.nanoTime();

  /** The time at which {@link #checkProgress} closes the socket. */
  private volatile OptionalLong closeDeadlineNanos;

  /** Whether the thread waits for a client that has no open transaction. */
  private volatile boolean isIdle;

  /** Odd while a message is being handled. Only the connection's thread writes it. */
  private volatile long messagePhase;

  /** Confined to the caller of {@link #checkProgress}, like {@link #unchangedCheckCount}. */
  private long checkedMessagePhase;

  private int unchangedCheckCount;

  Connection(ServerContext server, ClientSocket socket) {
    this.server = server;
    this.socket = socket;
    decoder = new MessageDecoder(server.getBudget());
    channel = new MessageChannel(socket, decoder, this::abort);
    writer = new MessageWriter(channel, server.getBudget());
    allocations = server.getSessions().createAllocationAccount();
    startup = new StartupProtocol(server, writer, socket.getAddress());
    closeDeadlineNanos = computeDeadline(AUTHENTICATION_TIMEOUT);
  }

  ClientSocket getSocket() {
    return socket;
  }

  @Override
  public void run() {
    SqlException fatalError = null;
    try {
      LargeAllocations.runWithAccount(
          allocations,
          () -> {
            while (handleNextMessage()) {}
          });
    } catch (RuntimeException failure) {
      fatalError = SqlErrors.translateFailure(failure);
    } finally {
      close(fatalError);
    }
  }

  /** Releases the session, sends {@code fatalError} if there is one, and closes the socket. */
  void close(@Nullable SqlException fatalError) {
    QueryProtocol current = queries;
    try {
      if (current != null) {
        // The buffer can hold results that were never validated.
        writer.truncate(0);
        current.close();
      }
    } finally {
      if (current != null) {
        current.getSession().releaseExecutionPermit();
      }
      cancellationKey.ifPresent(server::unregisterSession);
      closeDeadlineNanos = computeDeadline(CLOSE_TIMEOUT);
      if (fatalError != null) {
        writer.writeError(MessageWriter.Severity.FATAL, fatalError);
        writer.flush();
      }
      channel.close();
      socket.discardReadAhead();
    }
  }

  /** Stops the running statement and closes the socket, without an error message. Thread-safe. */
  void abort() {
    socket.close();
    QueryProtocol current = queries;
    if (current != null) {
      current.terminateConnection();
    }
  }

  /** Thread-safe. */
  boolean isLoggedIn() {
    return queries != null;
  }

  /** Returns whether the client will close the connection itself during the drain. Thread-safe. */
  boolean isRetiring() {
    long deadlineNanos = server.getRetirementDeadlineNanos();
    return Optional.ofNullable(queries)
        .flatMap(protocol -> protocol.getSession().findConnectionLifetime())
        .stream()
        .mapToLong(lifetime -> acceptNanos + lifetime.plus(RETIREMENT_MARGIN).toNanos())
        .anyMatch(nanos -> nanos - System.nanoTime() > 0 && deadlineNanos - nanos >= 0);
  }

  /**
   * Does what the connection's thread cannot while it is blocked or busy: enforces deadlines,
   * starts the drain, and stops a long statement whose client has left. One thread calls it
   * periodically.
   */
  void checkProgress() {
    OptionalLong deadlineNanos = closeDeadlineNanos;
    if (deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0) {
      abort();
    }
    // In this order, the thread is certain to see the drain before it starts another transaction.
    if (server.isDraining() && !isRetiring() && isIdle) {
      requestClose();
    }
    long phase = messagePhase;
    boolean isSameMessage = phase % 2 == 1 && phase == checkedMessagePhase;
    checkedMessagePhase = phase;
    unchangedCheckCount = isSameMessage ? unchangedCheckCount + 1 : 0;
    QueryProtocol current = queries;
    if (isSameMessage && current != null) {
      current.getSession().releaseExecutionPermit();
      boolean isPollDue =
          unchangedCheckCount < CHECKS_PER_SOCKET_POLL
              || unchangedCheckCount % CHECKS_PER_SOCKET_POLL == 0;
      if (isPollDue && socket.isClosedByClient()) {
        abort();
      }
    }
  }

  /** Wakes the thread from a read, so that it sends the reason and closes. Thread-safe. */
  private void requestClose() {
    if (closeDeadlineNanos.isEmpty()) {
      closeDeadlineNanos = computeDeadline(CLOSE_TIMEOUT);
    }
    socket.shutDownInput();
  }

  /** Returns false if the client has ended the connection. */
  private boolean handleNextMessage() {
    Message message = channel.pollMessage();
    if (message == null) {
      message = waitForMessage();
    }
    if (message == null) {
      return false;
    }
    long phase = messagePhase;
    messagePhase = phase + 1;
    try {
      return handleMessage(message);
    } finally {
      messagePhase = phase + 2;
      allocations.release();
      server.getBudget().release(message.reservedBytes());
    }
  }

  /** Returns null at the end of the input. */
  private @Nullable Message waitForMessage() {
    QueryProtocol current = queries;
    Optional<Duration> idleTimeout = Optional.empty();
    if (current != null) {
      current.getSession().releaseDescriptionSnapshot();
      current.getSession().setIdle(true);
      idleTimeout = current.findIdleTimeout();
    }
    OptionalLong deadlineNanos =
        idleTimeout.isPresent() ? computeDeadline(idleTimeout.get()) : OptionalLong.empty();
    Message message = null;
    boolean isOpen = true;
    while (message == null) {
      isIdle = current == null || current.isIdle();
      checkDraining();
      if (current != null) {
        current.checkTermination();
      }
      if (!isOpen) {
        return null;
      }
      isOpen = channel.receiveInput(getIdleTimeoutMillis(deadlineNanos));
      isIdle = false;
      message = channel.pollMessage();
    }
    return message;
  }

  /** Throws the error of {@code idle_in_transaction_session_timeout} once it is due. */
  private static int getIdleTimeoutMillis(OptionalLong deadlineNanos) {
    if (deadlineNanos.isEmpty()) {
      return ByteStream.NO_TIMEOUT;
    }
    long remainingNanos = deadlineNanos.getAsLong() - System.nanoTime();
    if (remainingNanos <= 0) {
      throw new SqlException(
          SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          "terminating connection due to idle-in-transaction timeout");
    }
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(remainingNanos), 1, Integer.MAX_VALUE);
  }

  /** Returns whether the connection stays open. */
  private boolean handleMessage(Message message) {
    QueryProtocol current = queries;
    if (message.type() == MessageType.TERMINATE) {
      return false;
    }
    if (message.type() == MessageType.INVALID) {
      throw requireNonNull(message.rejection());
    }
    if (message.type() == MessageType.STARTUP) {
      ByteBuffer body = ByteBuffer.wrap(message.body());
      int code = body.remaining() >= Integer.BYTES ? body.getInt() : 0;
      if (code == CANCEL_REQUEST_CODE) {
        if (body.limit() == CANCEL_REQUEST_SIZE_BYTES) {
          // A client takes the end of this connection as the sign that its request was delivered.
          var _ = server.cancelStatement(body.getLong()).handle((_, _) -> true).join();
        }
        return false;
      }
      if ((code == SSL_REQUEST_CODE || code == GSS_ENCRYPTION_REQUEST_CODE)
          && answeredRequestCodes.add(code)) {
        answerEncryptionRequest(code == SSL_REQUEST_CODE && server.isSecure());
        return true;
      }
      decoder.endStartup();
    }
    checkDraining();
    if (current != null) {
      current.handleMessage(message);
    } else {
      startup.handleMessage(message, channel.isEncrypted()).ifPresent(this::openSession);
    }
    return true;
  }

  private void answerEncryptionRequest(boolean shouldEncrypt) {
    if (shouldEncrypt && channel.hasBufferedInput()) {
      // These bytes would count as encrypted although anyone on the path could have sent them.
      throw Message.createViolation("received unencrypted data after SSL request");
    }
    channel.sendBytes(ByteBuffer.wrap(new byte[] {(byte) (shouldEncrypt ? 'S' : 'N')}));
    if (shouldEncrypt) {
      channel.startTls(server.getSecurity().getTlsContext());
    }
  }

  private void checkDraining() {
    QueryProtocol current = queries;
    if (server.isDraining() && (current == null || current.isIdle()) && !isRetiring()) {
      throw new SqlException(
          current == null ? SqlState.CANNOT_CONNECT_NOW : SqlState.ADMIN_SHUTDOWN,
          "terminating connection because the node is shutting down");
    }
  }

  private void openSession(StartupProtocol.Login login) {
    var protocol =
        new QueryProtocol(
            socket.getAddress(),
            channel,
            writer,
            server.getBudget(),
            this::requestClose,
            client ->
                server
                    .getSessions()
                    .openSession(login.userName(), login.role(), login.settings(), client));
    closeDeadlineNanos = OptionalLong.empty();
    cancellationKey = OptionalLong.of(server.registerSession(protocol.getSession()));
    queries = protocol;
    // After the registration, so that a concurrent change of the users cannot miss this session.
    if (!server.isAuthorized(login.userName(), login.role())) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "user \"" + login.userName() + "\" was deleted or demoted during the login");
    }
    decoder.markAuthenticated();
    writer.writeBackendKeyData(cancellationKey.getAsLong());
    protocol.sendReadyForQuery();
  }

  private static OptionalLong computeDeadline(Duration timeout) {
    return OptionalLong.of(System.nanoTime() + timeout.toNanos());
  }
}
