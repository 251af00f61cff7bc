package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a log connection, which adds {@link Stripes} at its first large frame in
 * either direction. It asks for a token on the main socket, and presents it on each new one. If a
 * dial fails, the connection continues without stripes. Confined to the connection's event loop.
 */
final class StripeDialer implements FrameDecoder.Listener {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(30);

  private final ChannelResources resources;
  private final Address address;
  private final FrameDecoder.Listener listener;
  private @Nullable Channel channel;
  private @Nullable FrameWriter frameWriter;
  private @Nullable Stripes stripes;

  StripeDialer(ChannelResources resources, Address address, FrameDecoder.Listener listener) {
    this.resources = resources;
    this.address = address;
    this.listener = listener;
  }

  /** Without this call, the connection never gets stripes. */
  void attachChannel(Channel mainChannel, FrameWriter mainWriter) {
    channel = mainChannel;
    frameWriter = mainWriter;
  }

  /** A joiner has none: its replies are large only because it polls rarely, to save packets. */
  void recordFrame(int frameBytes) {
    if (frameBytes >= Stripes.MIN_FRAME_BYTES
        && stripes == null
        && channel != null
        && frameWriter != null
        && !resources.getAdmission().isJoiner()
        && frameWriter.isBetweenFrames()) {
      frameWriter.sendSignal(FrameHeader.Type.STRIPE_TOKEN);
      stripes = new Stripes(channel, listener);
      frameWriter.setStripes(stripes);
    }
  }

  @Override
  public void onFrame(FrameHeader frame, ByteBuf body) {
    if (stripes == null || channel == null) {
      recordFrame(frame.bodyBytes());
      listener.onFrame(frame, body);
    } else if (frame.type() == FrameHeader.Type.STRIPE_TOKEN) {
      dialStripes(stripes, channel, frame.callId());
    } else {
      stripes.receiveFrame(frame, body);
    }
  }

  @Override
  public void onBytesReceived(boolean isInsideFrame) {
    if (stripes == null) {
      listener.onBytesReceived(isInsideFrame);
    } else {
      stripes.receiveBytes(isInsideFrame);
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

  private void dialStripes(Stripes target, Channel mainChannel, long token) {
    for (int i = 0; i < Stripes.STRIPE_COUNT; i++) {
      int stripeIndex = i;
      var _ =
          Dialer.dial(
                  resources,
                  mainChannel.eventLoop(),
                  address,
                  TrafficClass.LOG,
                  target.getStripeListener(stripeIndex))
              .thenAccept(
                  stripe -> {
                    var _ =
                        stripe.writeAndFlush(
                            FrameHeader.encodeHeader(
                                0, FrameHeader.Type.STRIPE, token, stripeIndex));
                    target.addChannel(stripeIndex, stripe);
                  });
    }
    long intervalNanos = KEEP_ALIVE_INTERVAL.toNanos();
    var timer =
        mainChannel
            .eventLoop()
            .scheduleWithFixedDelay(
                target::sendKeepAlives, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    var _ = mainChannel.closeFuture().addListener(_ -> timer.cancel(false));
  }
}
