package io.turnstile.changefeed.protocol;

import io.turnstile.sql.ResultColumn;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ReplicationSession} needs from its connection. Called on the connection's thread.
 */
public interface ReplicationClient {
  void sendRow(List<ResultColumn> columns, @Nullable Object[] row);

  void sendCommandComplete(String commandTag);

  /** Sends {@code CopyBothResponse}. */
  void startStream();

  /**
   * Sends bytes of {@code CopyData} messages, and waits while the client is not reading. Meanwhile,
   * and after a failure, it calls {@code onDelay}, which must not throw: a message may be
   * incomplete.
   */
  void sendMessages(ByteBuffer messages, Runnable onDelay);

  /**
   * Passes the bodies of the {@code CopyData} messages that have arrived to {@code receiver}.
   * Returns false after {@code CopyDone}, and fails if the connection is ending.
   */
  boolean receiveMessages(Consumer<ByteBuffer> receiver);

  /** Like {@link #receiveMessages}, but leaves it to report a failure or the end of the stream. */
  void drainMessages(Consumer<ByteBuffer> receiver);

  /** Sends {@code CopyDone}. */
  void endStream();

  /** Any thread may call this. */
  void terminateConnection();
}
