package io.turnstile.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes frames on a blocking socket, with TLS if the channel had it. One thread reads,
 * and closes the stream in the end. Any thread may write or abort.
 */
final class FrameStream {
  /** The size of a socket operation with TLS. It fits the CPU's second-level cache. */
  static final int TRANSFER_BYTES = 256 << 10;

  /** Holds a TLS record, and bounds the frames other than {@link FrameHeader.Type#BULK_DATA}. */
  static final int SMALL_BUFFER_BYTES = 20 << 10;

  private static final ByteBuffer NO_BYTES = ByteBuffer.allocateDirect(0);

  private final FileTransferResources resources;
  private final BlockingSocket socket;
  private final @Nullable RecordCipher cipher;

  // Of the reading thread. Both hold their unread bytes between position and limit.
  private final BufferPool.Buffer plaintext;
  private final BufferPool.Buffer ciphertext;

  /** Guarded by this object's monitor, which a write holds. */
  private boolean isClosed;

  private FrameStream(
      FileTransferResources resources,
      BlockingSocket socket,
      @Nullable RecordCipher cipher,
      boolean receivesFiles) {
    this.resources = resources;
    this.socket = socket;
    this.cipher = cipher;
    plaintext = resources.acquireBuffer(SMALL_BUFFER_BYTES);
    ciphertext =
        resources.acquireBuffer(
            receivesFiles && cipher != null ? TRANSFER_BYTES : SMALL_BUFFER_BYTES);
    plaintext.bytes.limit(0);
    ciphertext.bytes.limit(0);
  }

  /**
   * Takes the socket and the TLS session from {@code channel}, on its event loop. It must be
   * deregistered, and must have passed on all bytes that it has read.
   */
  static FrameStream takeOver(
      FileTransferResources resources, Channel channel, boolean receivesFiles) throws IOException {
    if (!channel.isOpen()) {
      throw new IOException("the connection closed");
    }
    BlockingSocket socket = BlockingSocket.takeOver(channel);
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    RecordCipher cipher = null;
    if (handler != null) {
      ReferenceCountUtil.retain(handler.engine());
      channel.pipeline().remove(handler);
      cipher = new RecordCipher(handler.engine());
    }
    return new FrameStream(resources, socket, cipher, receivesFiles);
  }

  /** Returns whether a part of the next frame has been read from the socket. */
  boolean hasBufferedInput() {
    return plaintext.bytes.hasRemaining() || ciphertext.bytes.hasRemaining();
  }

  FrameHeader readHeader() throws IOException {
    return FrameHeader.read(readBytes(FrameHeader.HEADER_BYTES));
  }

  /** Reads a header or a small body into a heap buffer. */
  ByteBuffer readBytes(int byteCount) throws IOException {
    if (byteCount > SMALL_BUFFER_BYTES) {
      throw new MalformedDataException(
          "a frame has bodyBytes=" + byteCount + "; expected at most " + SMALL_BUFFER_BYTES);
    }
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    readFully(bytes);
    return bytes.flip();
  }

  /** Fills {@code target}. All but its ends go there without a copy, if it is direct. */
  void readFully(ByteBuffer target) throws IOException {
    ByteBuffer buffered = plaintext.bytes;
    while (target.hasRemaining()) {
      if (buffered.hasRemaining()) {
        int byteCount = Math.min(buffered.remaining(), target.remaining());
        target.put(target.position(), buffered, buffered.position(), byteCount);
        target.position(target.position() + byteCount);
        buffered.position(buffered.position() + byteCount);
      } else if (target.isDirect() && target.remaining() >= SMALL_BUFFER_BYTES) {
        readAvailable(target);
      } else {
        readAvailable(buffered.clear());
        buffered.flip();
      }
    }
  }

  void writeFrames(ByteBuffer frames) throws IOException {
    write(frames, NO_BYTES.duplicate());
  }

  /** Consumes the heap buffer {@code head}, and then the direct buffer {@code body}. */
  synchronized void write(ByteBuffer head, ByteBuffer body) throws IOException {
    if (isClosed) {
      throw new IOException("the connection closed");
    }
    BufferPool.Buffer first = resources.acquireBuffer(head.remaining());
    try {
      first.bytes.put(head).flip();
      if (cipher == null) {
        socket.writeFully(first.bytes);
        socket.writeFully(body);
      } else {
        writeRecords(cipher, first.bytes, body);
      }
    } finally {
      first.release();
    }
  }

  /** See {@link BlockingSocket#getUnacknowledgedBytes}. */
  long getUnacknowledgedBytes() {
    return socket.getUnacknowledgedBytes();
  }

  /** Fails the reads and writes that are blocked, and later ones. */
  void abort() {
    socket.abort();
  }

  void close() {
    socket.abort();
    synchronized (this) {
      isClosed = true;
    }
    socket.close();
    plaintext.release();
    ciphertext.release();
    if (cipher != null) {
      cipher.close();
    }
  }

  /** Reads at least one byte into {@code target}, which has space for a record. */
  private void readAvailable(ByteBuffer target) throws IOException {
    if (cipher == null) {
      socket.readAvailable(target);
      return;
    }
    ByteBuffer records = ciphertext.bytes;
    for (int start = target.position(); target.position() == start; ) {
      if (!RecordCipher.hasCompleteRecord(records)) {
        socket.readAvailable(records.compact());
        records.flip();
      } else if (!cipher.decryptRecord(records, target)) {
        writeFrames(NO_BYTES.duplicate());
      }
    }
  }

  private void writeRecords(RecordCipher recordCipher, ByteBuffer head, ByteBuffer body)
      throws IOException {
    BufferPool.Buffer output = resources.acquireBuffer(TRANSFER_BYTES + SMALL_BUFFER_BYTES);
    try {
      ByteBuffer records = output.bytes;
      do {
        recordCipher.encryptRecords(head, records.clear());
        if (!head.hasRemaining() && body.hasRemaining()) {
          recordCipher.encryptRecords(body, records);
        }
        socket.writeFully(records.flip());
      } while (head.hasRemaining() || body.hasRemaining());
    } finally {
      output.release();
    }
  }
}
