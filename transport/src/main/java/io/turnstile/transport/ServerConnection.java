package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.DirectIo;
import io.turnstile.runtime.MalformedDataException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the calls of one incoming connection. The send methods are thread-safe; the rest is
 * confined to the channel's event loop. It stops reading requests while the peer does not read.
 */
final class ServerConnection implements FrameDecoder.Listener {
  private static final Logger logger = LoggerFactory.getLogger(ServerConnection.class);
  private static final Codec<UUID> CLUSTER_CODEC = Codec.derive(UUID.class);
  private static final Codec<String> MESSAGE_CODEC = Codec.derive(String.class);
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A request beyond this many unanswered ones fails at once. */
  private static final int MAX_OPEN_CALL_COUNT = 65_536;

  private final Channel channel;
  private final FrameWriter frameWriter;

  private final IntFunction<@Nullable MethodHandler<?, ?>> handlers;
  private final Supplier<@Nullable UUID> clusterId;

  /** Each item writes the response of one open call. */
  private final Outbox<Runnable> outbox;

  private @Nullable UUID peerClusterId;
  private int openCallCount;
  private boolean isSendingFile;
  private long lastProgressNanos = System.nanoTime();

  ServerConnection(
      Channel channel,
      IntFunction<@Nullable MethodHandler<?, ?>> handlers,
      Supplier<@Nullable UUID> clusterId) {
    this.channel = channel;
    frameWriter = new FrameWriter(channel);

    this.handlers = handlers;
    this.clusterId = clusterId;
    outbox = new Outbox<>(channel.eventLoop(), this::drainOutbox);
  }

  <T> void sendResponse(long callId, Codec<T> codec, T response) {
    ByteBuf frame = Frame.encode(Frame.Type.RESPONSE, callId, 0, codec, response);
    enqueue(() -> frameWriter.write(frame));
  }

  void sendFailure(long callId, RpcException.Reason reason, String message) {
    enqueue(() -> writeFailure(callId, reason, message));
  }

  void sendFile(long callId, FileSlice slice) {
    ByteBuf header =
        Frame.encodeHeader(slice.lengthBytes(), Frame.Type.BULK_DATA, callId, slice.checksum());
    enqueue(
        () -> {
          try {
            writeFile(header, slice);
          } catch (IOException e) {
            writeFailure(callId, RpcException.Reason.HANDLER_FAILED, e.toString());
          }
        });
  }

  @Override
  public void onFrame(Frame frame, ByteBuf body) {
    switch (frame.type()) {
      case CLUSTER -> peerClusterId = CLUSTER_CODEC.read(new BinaryReader(body.nioBuffer()));
      case PING -> frameWriter.sendSignal(Frame.Type.PONG);
      case REQUEST -> dispatchRequest(frame, body);
      case RESPONSE, BULK_DATA, FAILURE, PONG ->
          throw new MalformedDataException("a caller sent frameType=" + frame.type());
    }
  }

  /** A ping waits behind a large request, so progress on that request is reported unasked. */
  @Override
  public void onBytesReceived(boolean isInsideFrame) {
    long nowNanos = System.nanoTime();
    if (!isInsideFrame) {
      lastProgressNanos = nowNanos;
    } else if (nowNanos - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = nowNanos;
      frameWriter.sendSignal(Frame.Type.PONG);
    }
  }

  @Override
  public void onWritabilityChanged() {
    channel.config().setAutoRead(channel.isWritable());
    outbox.scheduleDrain();
  }

  @Override
  public void onError(Throwable cause) {
    logger.debug(
        "Closing the connection from address={}: {}", channel.remoteAddress(), cause.toString());
  }

  private void dispatchRequest(Frame frame, ByteBuf body) {
    UUID localClusterId = clusterId.get();
    MethodHandler<?, ?> handler = handlers.apply(frame.tag());
    if (++openCallCount > 2 * MAX_OPEN_CALL_COUNT) {
      throw new MalformedDataException(
          "the caller ignores maxOpenCallCount=" + MAX_OPEN_CALL_COUNT);
    } else if (openCallCount > MAX_OPEN_CALL_COUNT) {
      sendFailure(
          frame.callId(),
          RpcException.Reason.HANDLER_FAILED,
          "the connection exceeds maxOpenCallCount=" + MAX_OPEN_CALL_COUNT);
    } else if (localClusterId != null
        && peerClusterId != null
        && !localClusterId.equals(peerClusterId)) {
      sendFailure(
          frame.callId(),
          RpcException.Reason.WRONG_CLUSTER,
          "the peer has clusterId="
              + localClusterId
              + " and this node has clusterId="
              + peerClusterId);
    } else if (handler == null) {
      sendFailure(
          frame.callId(), RpcException.Reason.UNKNOWN_METHOD, "the method is not registered");
    } else {
      handler.invoke(this, frame.callId(), new BinaryReader(body.nioBuffer()));
    }
  }

  private void enqueue(Runnable writer) {
    if (channel.isOpen()) {
      outbox.add(writer);
    }
  }

  private void drainOutbox() {
    for (Runnable writer;
        !isSendingFile && frameWriter.prepareForFrame() && (writer = outbox.poll()) != null; ) {
      openCallCount--;
      writer.run();
    }
    channel.flush();
  }

  /** One slice is in memory at a time; the socket's send buffer keeps the link busy between two. */
  private void writeFile(ByteBuf header, FileSlice slice) throws IOException {
    ByteBuf contents = readSlice(slice);
    frameWriter.write(header);
    isSendingFile = true;
    var _ =
        channel
            .write(contents)
            .addListener(
                result -> {
                  isSendingFile = false;
                  if (result.isSuccess()) {
                    outbox.scheduleDrain();
                  } else {
                    var _ = channel.close();
                  }
                });
  }

  private static ByteBuf readSlice(FileSlice slice) throws IOException {
    int lengthBytes = slice.lengthBytes();
    ByteBuf buffer = ChannelResources.BULK_ALLOCATOR.directBuffer(lengthBytes, lengthBytes);
    try {
      if (slice.isUncached()
          && DirectIo.tryRead(slice.file(), buffer.nioBuffer(0, lengthBytes), slice.offset())) {
        return buffer.writerIndex(lengthBytes).retain();
      }
      try (FileChannel file = FileChannel.open(slice.file())) {
        while (buffer.isWritable()) {
          if (buffer.writeBytes(file, slice.offset() + buffer.writerIndex(), buffer.writableBytes())
              < 0) {
            throw new EOFException("slice=" + slice + " is outside fileSizeBytes=" + file.size());
          }
        }
      }
      return buffer.retain();
    } finally {
      buffer.release();
    }
  }

  private void writeFailure(long callId, RpcException.Reason reason, String message) {
    frameWriter.write(
        Frame.encode(Frame.Type.FAILURE, callId, reason.ordinal(), MESSAGE_CODEC, message));
  }
}
