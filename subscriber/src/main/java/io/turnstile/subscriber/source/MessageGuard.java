package io.turnstile.subscriber.source;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Sees the length of each message before pgjdbc allocates it. The driver has no limit for {@code
 * COPY} data, and a value of up to 1 GiB would end this node, and then each node that continues the
 * subscription.
 */
final class MessageGuard extends FilterInputStream {
  /** Gets the size of each message; can block, or fail the connection. */
  interface Listener {
    void acceptMessageSize(long sizeBytes) throws IOException;
  }

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final Listener listener;
  private int headerOffset;
  private int length;
  private long remainingBodyBytes;

  private MessageGuard(InputStream input, Listener listener) {
    super(input);
    this.listener = listener;
  }

  /** {@code connection} must be idle. The driver has no hook between TLS and its parser. */
  static void install(Connection connection, Listener listener, boolean hasTimeout)
      throws SQLException {
    try {
      Field streamField = QueryExecutorBase.class.getDeclaredField("pgStream");
      Field inputField = PGStream.class.getDeclaredField("pgInput");
      streamField.setAccessible(true);
      inputField.setAccessible(true);
      Object stream = streamField.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      var input =
          new VisibleBufferedInputStream(
              new MessageGuard(
                  ((VisibleBufferedInputStream) inputField.get(stream)).getWrapped(), listener),
              BUFFER_BYTES);
      input.setTimeoutRequested(hasTimeout);
      inputField.set(stream, input);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of pgjdbc has other fields", e);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : buffer[0] & 0xff;
  }

  @Override
  public long skip(long byteCount) throws IOException {
    byte[] buffer = new byte[(int) Math.min(byteCount, BUFFER_BYTES)];
    return Math.max(0, read(buffer, 0, buffer.length));
  }

  @Override
  public int read(byte[] buffer, int offset, int maxCount) throws IOException {
    int count = in.read(buffer, offset, maxCount);
    for (int index = offset, end = offset + count; index < end; ) {
      if (remainingBodyBytes > 0) {
        int bodyBytes = (int) Math.min(remainingBodyBytes, end - index);
        remainingBodyBytes -= bodyBytes;
        index += bodyBytes;
        continue;
      }
      // The type byte is shifted out.
      length = length << Byte.SIZE | (buffer[index++] & 0xff);
      if (++headerOffset == HEADER_BYTES) {
        headerOffset = 0;
        remainingBodyBytes = Integer.toUnsignedLong(length) - Integer.BYTES;
        listener.acceptMessageSize(remainingBodyBytes);
      }
    }
    return count;
  }
}
