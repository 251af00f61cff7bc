package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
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
    ByteBuf frame = FrameHeader.encode(FrameHeader.Type.RESPONSE, callId, 0, codec, response);
    enqueue(() -> frameWriter.write(frame));
  }

  /** Answers the caller's request for a token. */
  void startStripes(Stripes stripes, long token) {
    frameWriter.setStripes(stripes);
    openCallCount++;
    enqueue(
        () ->
            frameWriter.write(
                FrameHeader.encodeHeader(0, FrameHeader.Type.STRIPE_TOKEN, token, 0)));
  }

  void sendFailure(long callId, RpcException.Reason reason, String message) {
    enqueue(() -> writeFailure(callId, reason, message));
  }

  /** Returns why a node refuses a caller, if both are bound to different clusters. */
  static @Nullable String findClusterMismatch(@Nullable UUID serverId, @Nullable UUID callerId) {
    return serverId == null || callerId == null || serverId.equals(callerId)
        ? null
        : "the peer has clusterId=" + serverId + " and this node has clusterId=" + callerId;
  }

  @Override
  public void onFrame(FrameHeader frame, ByteBuf body) {
    switch (frame.type()) {
      case CLUSTER ->
          peerClusterId = FrameHeader.CLUSTER_CODEC.read(new BinaryReader(body.nioBuffer()));
      case PING -> frameWriter.sendSignal(FrameHeader.Type.PONG);
      case REQUEST -> dispatchRequest(frame, body);
      case RESPONSE, BULK_DATA, FAILURE, PONG, STRIPE_TOKEN, STRIPE, PART ->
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
      frameWriter.sendSignal(FrameHeader.Type.PONG);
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

  private void dispatchRequest(FrameHeader frame, ByteBuf body) {
    String mismatch = findClusterMismatch(clusterId.get(), peerClusterId);
    MethodHandler<?, ?> handler = handlers.apply(frame.tag());
    if (++openCallCount > 2 * MAX_OPEN_CALL_COUNT) {
      throw new MalformedDataException(
          "the caller ignores maxOpenCallCount=" + MAX_OPEN_CALL_COUNT);
    } else if (openCallCount > MAX_OPEN_CALL_COUNT) {
      sendFailure(
          frame.callId(),
          RpcException.Reason.HANDLER_FAILED,
          "the connection exceeds maxOpenCallCount=" + MAX_OPEN_CALL_COUNT);
    } else if (mismatch != null) {
      sendFailure(frame.callId(), RpcException.Reason.WRONG_CLUSTER, mismatch);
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
    for (Runnable writer; frameWriter.prepareForFrame() && (writer = outbox.poll()) != null; ) {
      openCallCount--;
      writer.run();
    }
    channel.flush();
  }

  private void writeFailure(long callId, RpcException.Reason reason, String message) {
    frameWriter.write(
        FrameHeader.encode(
            FrameHeader.Type.FAILURE,
            callId,
            reason.ordinal(),
            FrameHeader.MESSAGE_CODEC,
            message));
  }
}
