package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into frames without a cumulation buffer. Confined to the channel's
 * event loop. Any error closes the connection.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  /** Receives the events of one connection. */
  interface Listener {
    /** {@code body} is valid during the call; retain it to use it later. */
    void onFrame(FrameHeader frame, ByteBuf body);

    /** Bytes arrived; {@code isInsideFrame} tells whether they ended before their frame did. */
    void onBytesReceived(boolean isInsideFrame);

    void onWritabilityChanged();

    void onError(Throwable cause);
  }

  private static final int INITIAL_BODY_BYTES = 256 << 10;

  private final Listener listener;
  private final ByteBuf header =
      Unpooled.buffer(FrameHeader.HEADER_BYTES, FrameHeader.HEADER_BYTES);
  private @Nullable FrameHeader frame;
  private @Nullable ByteBuf body;

  FrameDecoder(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {

      while (context.channel().isOpen() && decodeFrame(input)) {
        frame = null;
      }
      listener.onBytesReceived(frame != null);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    listener.onWritabilityChanged();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.onError(cause);
    var _ = context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBody();
  }

  /** Returns whether it delivered a frame; otherwise it has consumed all of {@code input}. */
  private boolean decodeFrame(ByteBuf input) {
    if (frame == null) {
      header.writeBytes(input, Math.min(header.writableBytes(), input.readableBytes()));
      if (header.isWritable()) {
        return false;
      }
      frame = FrameHeader.read(header.nioBuffer());
      header.clear();
    }
    int bodyBytes = frame.bodyBytes();
    if (body == null) {
      if (input.readableBytes() >= bodyBytes) {
        listener.onFrame(frame, input.readSlice(bodyBytes));
        return true;
      } else {
        // It grows with the bytes received, so that a false length allocates little.
        body = Unpooled.buffer(Math.min(bodyBytes, INITIAL_BODY_BYTES), bodyBytes);
      }
    }
    int byteCount = Math.min(bodyBytes - body.writerIndex(), input.readableBytes());
    if (byteCount > body.writableBytes()) {
      body.capacity((int) Math.min(bodyBytes, 4L * (body.writerIndex() + byteCount)));
    }
    body.writeBytes(input, byteCount);
    if (body.writerIndex() < bodyBytes) {
      return false;
    }
    try {
      listener.onFrame(frame, body);
    } finally {
      releaseBody();
    }
    return true;
  }

  private void releaseBody() {
    if (body != null) {
      body.release();
      body = null;
    }
  }
}
