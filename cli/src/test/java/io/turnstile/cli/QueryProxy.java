package io.turnstile.cli;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Forwards unencrypted connections of the PostgreSQL protocol, and intercepts each query. */
final class QueryProxy implements AutoCloseable {
  enum Action {
    FORWARD,
    /** Resets the client's connection, and keeps the query for {@link #deliverHeldQueries}. */
    HOLD,
    /** Closes the server's connection, and answers with a permanent error. */
    REFUSE
  }

  /** One thread at a time calls it, and no query passes meanwhile. */
  interface Interceptor {
    Action interceptQuery(String sql) throws Exception;
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record HeldQuery(Socket server, byte[] message, Thread responseThread) {}

  private static final byte[] TERMINATE_MESSAGE = {'X', 0, 0, 0, 4};
  private static final byte[] READY_MESSAGE = {'Z', 0, 0, 0, 5, 'I'};
  private static final String ERROR_FIELDS = "SERROR\0CXX000\0Mthe proxy refuses the query\0\0";

  private final Interceptor interceptor;
  private final List<AutoCloseable> sockets = new CopyOnWriteArrayList<>();

  // Guarded by this.
  private final List<HeldQuery> heldQueries = new ArrayList<>();
  private @Nullable Throwable interceptorFailure;

  QueryProxy(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Returns the port that leads to {@code serverPort}. */
  int addListener(int serverPort) throws IOException {
    var listener = new ServerSocket(0, 64, InetAddress.getLoopbackAddress());
    sockets.add(listener);
    startThread(
        () -> {
          while (true) {
            Socket client = listener.accept();
            sockets.add(client);
            startThread(() -> forwardRequests(client, serverPort));
          }
        });
    return listener.getLocalPort();
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static Thread startThread(SocketTask task) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException _) {
                // A socket was closed.
              }
            });
  }

  private void forwardRequests(Socket client, int serverPort) throws IOException {
    boolean isHeld = false;
    var server = new Socket();
    sockets.add(server);
    try (client) {
      server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), serverPort));
      server.setTcpNoDelay(true);
      client.setTcpNoDelay(true);
      Thread responseThread = startThread(() -> forwardResponses(server, client));
      var input = new DataInputStream(client.getInputStream());
      server.getOutputStream().write(readMessage(input, new byte[0]));
      while (!isHeld) {
        byte[] message = readMessage(input, new byte[] {input.readByte()});
        Action action =
            message[0] == 'Q' ? interceptQuery(message, server, responseThread) : Action.FORWARD;
        switch (action) {
          case FORWARD -> server.getOutputStream().write(message);
          case HOLD -> isHeld = true;
          case REFUSE -> {
            server.close();
            client.getOutputStream().write(createErrorResponse());
          }
        }
      }
    } finally {
      if (!isHeld) {
        server.close();
      }
    }
  }

  private synchronized Action interceptQuery(byte[] message, Socket server, Thread responseThread) {
    try {
      Action action =
          interceptor.interceptQuery(
              new String(message, 5, message.length - 6, StandardCharsets.UTF_8));
      if (action == Action.HOLD) {
        heldQueries.add(new HeldQuery(server, message, responseThread));
      }
      return action;
    } catch (Exception | AssertionError e) {
      interceptorFailure = interceptorFailure == null ? e : interceptorFailure;
      return Action.REFUSE;
    }
  }

  private static byte[] readMessage(DataInputStream input, byte[] type) throws IOException {
    int sizeBytes = input.readInt();
    return ByteBuffer.allocate(type.length + sizeBytes)
        .put(type)
        .putInt(sizeBytes)
        .put(input.readNBytes(sizeBytes - Integer.BYTES))
        .array();
  }

  private static byte[] createErrorResponse() {
    int sizeBytes = Integer.BYTES + ERROR_FIELDS.length();
    return ByteBuffer.allocate(1 + sizeBytes + READY_MESSAGE.length)
        .put((byte) 'E')
        .putInt(sizeBytes)
        .put(ERROR_FIELDS.getBytes(StandardCharsets.US_ASCII))
        .put(READY_MESSAGE)
        .array();
  }

  /**
   * Reads until the server closes, so that it does not notice the reset of a held query's client.
   */
  private static void forwardResponses(Socket server, Socket client) throws IOException {
    InputStream input = server.getInputStream();
    byte[] buffer = new byte[1 << 16];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      if (!client.isClosed()) {
        client.getOutputStream().write(buffer, 0, count);
      }
    }
    client.close();
  }

  /** Returns once the servers have executed the queries, and ended their sessions. */
  synchronized void deliverHeldQueries() throws InterruptedException {
    for (HeldQuery query : heldQueries) {
      try {
        query.server.getOutputStream().write(query.message);
        query.server.getOutputStream().write(TERMINATE_MESSAGE);
      } catch (IOException _) {
        // The server has ended the session.
      }
      if (!query.responseThread.join(TestCluster.TIMEOUT)) {
        throw new AssertionError("the server has not finished the held query");
      }
    }
    heldQueries.clear();
  }

  /** Throws the interceptor's first failure. */
  @Override
  public synchronized void close() throws Exception {
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
    if (interceptorFailure != null) {
      throw new AssertionError(interceptorFailure);
    }
  }
}
