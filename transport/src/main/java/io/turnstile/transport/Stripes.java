package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * One end of a connection that spreads its large frames over further sockets, the stripes. Such a
 * frame is cut into one {@link FrameHeader.Type#PART} for the main socket and one for each stripe.
 * Its listener receives all frames whole, in the order of the main socket, and the loss of any
 * socket closes them all. See journal/striped-log.md. Confined to the event loop of all its
 * sockets.
 */
final class Stripes {
  static final int STRIPE_COUNT = 3;

  /** Below a full reply of the tail, and far above a batch of small commits. */
  static final int MIN_FRAME_BYTES = 96 << 10;

  /** A larger frame would take too much direct memory at once. */
  private static final int MAX_FRAME_BYTES = 4 << 20;

  /** Far above the windows of consensus and of the tail, even beside the largest frame. */
  private static final long MAX_HELD_BYTES = (64L << 20) + FrameHeader.MAX_BODY_BYTES;

  private record HeldFrame(FrameHeader header, byte[] body) {}

  private final class Stripe implements FrameDecoder.Listener {
    private final Deque<byte[]> parts = new ArrayDeque<>();

    @Override
    public void onFrame(FrameHeader frame, ByteBuf body) {
      if (frame.type() == FrameHeader.Type.PART) {
        parts.add(holdBytes(body));
        deliverHeldFrames();
      } else if (frame.type() != FrameHeader.Type.PONG) {
        throw new MalformedDataException("a stripe carried frameType=" + frame.type());
      }
    }

    @Override
    public void onBytesReceived(boolean isInsideFrame) {
      if (!heldFrames.isEmpty() && parts.isEmpty()) {
        listener.onBytesReceived(/* isInsideFrame= */ true);
      }
    }

    @Override
    public void onWritabilityChanged() {
      listener.onWritabilityChanged();
    }

    @Override
    public void onError(Throwable cause) {
      listener.onError(cause);
    }
  }

  private final Channel mainChannel;
  private final FrameDecoder.Listener listener;
  private final List<Stripe> stripes = new ArrayList<>();
  private final Channel[] channels = new Channel[STRIPE_COUNT];
  private int channelCount;

  /** The main socket's frames from the first one that lacks a part, which is a {@code PART}. */
  private final Deque<HeldFrame> heldFrames = new ArrayDeque<>();

  private long heldBytes;

  Stripes(Channel mainChannel, FrameDecoder.Listener listener) {
    this.mainChannel = mainChannel;
    this.listener = listener;
    for (int i = 0; i < STRIPE_COUNT; i++) {
      stripes.add(new Stripe());
    }
  }

  /** Returns the listener for the socket of {@code stripeIndex}. */
  FrameDecoder.Listener getStripeListener(int stripeIndex) {
    return stripes.get(stripeIndex);
  }

  void addChannel(int stripeIndex, Channel channel) {
    if (stripeIndex < 0 || stripeIndex >= STRIPE_COUNT || channels[stripeIndex] != null) {
      throw new MalformedDataException("stripeIndex=" + stripeIndex + " is invalid or in use");
    }
    channels[stripeIndex] = channel;
    channelCount++;
    var _ = channel.closeFuture().addListener(_ -> ChannelResources.abortChannel(mainChannel));
    var _ = mainChannel.closeFuture().addListener(_ -> ChannelResources.abortChannel(channel));
  }

  /** Returns whether every stripe accepts another part. */
  boolean isWritable() {
    for (Channel channel : channels) {
      if (channel != null && !channel.isWritable()) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if {@code frame} is to be sent whole. Does not flush the main socket. */
  boolean tryWriteParts(ByteBuf frame) {
    int frameBytes = frame.readableBytes();
    if (channelCount < STRIPE_COUNT
        || frameBytes < MIN_FRAME_BYTES
        || frameBytes > MAX_FRAME_BYTES) {
      return false;
    }
    int partBytes = frameBytes / (STRIPE_COUNT + 1);
    writePart(mainChannel, frame, frameBytes - STRIPE_COUNT * partBytes);
    for (Channel channel : channels) {
      writePart(channel, frame, partBytes);
      channel.flush();
    }
    return true;
  }

  /** Keeps a firewall from forgetting the idle stripes, which would stall the next large frame. */
  void sendKeepAlives() {
    for (Channel channel : channels) {
      if (channel != null) {
        var _ =
            channel.writeAndFlush(
                FrameHeader.encodeHeader(0, FrameHeader.Type.PONG, 0, 0), channel.voidPromise());
      }
    }
  }

  /** Takes a frame of the main socket. */
  void receiveFrame(FrameHeader frame, ByteBuf body) {
    if (heldFrames.isEmpty() && frame.type() != FrameHeader.Type.PART) {
      listener.onFrame(frame, body);
    } else {
      heldFrames.add(new HeldFrame(frame, holdBytes(body)));
      deliverHeldFrames();
    }
  }

  /**
   * Takes {@link FrameDecoder.Listener#onBytesReceived} of the main socket. Only the awaited bytes
   * are progress, so a stripe that has stalled looks like a stalled connection.
   */
  void receiveBytes(boolean isInsideFrame) {
    if (heldFrames.isEmpty()) {
      listener.onBytesReceived(isInsideFrame);
    }
  }

  private static void writePart(Channel channel, ByteBuf frame, int partBytes) {
    var _ =
        channel.write(
            FrameHeader.encodeHeader(partBytes, FrameHeader.Type.PART, 0, 0),
            channel.voidPromise());
    var _ = channel.write(frame.readRetainedSlice(partBytes), channel.voidPromise());
  }

  private byte[] holdBytes(ByteBuf body) {
    heldBytes += FrameHeader.HEADER_BYTES + body.readableBytes();
    if (heldBytes > MAX_HELD_BYTES) {
      throw new MalformedDataException("heldBytes=" + heldBytes + " wait for a stripe");
    }
    return ByteBufUtil.getBytes(body);
  }

  private void deliverHeldFrames() {
    while (!heldFrames.isEmpty() && mainChannel.isOpen()) {
      HeldFrame held = heldFrames.element();
      boolean isPart = held.header().type() == FrameHeader.Type.PART;
      if (isPart && stripes.stream().anyMatch(stripe -> stripe.parts.isEmpty())) {
        return;
      }
      heldFrames.remove();
      heldBytes -= FrameHeader.HEADER_BYTES + held.body().length;
      if (isPart) {
        deliverParts(held.body());
      } else {
        listener.onFrame(held.header(), Unpooled.wrappedBuffer(held.body()));
      }
      listener.onBytesReceived(/* isInsideFrame= */ false);
    }
  }

  private void deliverParts(byte[] firstPart) {
    int frameBytes = firstPart.length;
    for (Stripe stripe : stripes) {
      frameBytes += stripe.parts.element().length;
    }
    var whole = ByteBuffer.allocate(frameBytes).put(firstPart);
    for (Stripe stripe : stripes) {
      heldBytes -= FrameHeader.HEADER_BYTES + stripe.parts.element().length;
      whole.put(stripe.parts.remove());
    }
    whole.flip();
    FrameHeader header = frameBytes < FrameHeader.HEADER_BYTES ? null : FrameHeader.read(whole);
    if (header == null || header.bodyBytes() != whole.remaining()) {
      throw new MalformedDataException("parts of frameBytes=" + frameBytes + " are not one frame");
    }
    listener.onFrame(header, Unpooled.wrappedBuffer(whole));
  }
}
