package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.turnstile.runtime.MalformedDataException;
import java.security.SecureRandom;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An incoming log socket: the main one of a connection, which can get {@link Stripes}, or, once it
 * presents a token, one of those. Confined to the log's event loop, as is {@code stripesByToken}.
 */
final class StripeAcceptor implements FrameDecoder.Listener {
  /** A token lets its holder add a socket to a connection, which may have another certificate. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Channel channel;
  private final ServerConnection connection;
  private final Map<Long, Stripes> stripesByToken;

  /** The connection, or else this socket's stripe. */
  private FrameDecoder.Listener listener;

  private @Nullable Stripes stripes;

  StripeAcceptor(Channel channel, ServerConnection connection, Map<Long, Stripes> stripesByToken) {
    this.channel = channel;
    this.connection = connection;
    this.stripesByToken = stripesByToken;
    listener = connection;
  }

  @Override
  public void onFrame(FrameHeader frame, ByteBuf body) {
    if (stripes != null) {
      stripes.receiveFrame(frame, body);
    } else if (frame.type() == FrameHeader.Type.STRIPE_TOKEN) {
      createStripes();
    } else if (frame.type() == FrameHeader.Type.STRIPE) {
      Stripes target = stripesByToken.get(frame.callId());
      if (target == null) {
        throw new MalformedDataException("token=" + frame.callId() + " has no connection");
      }
      target.addChannel(frame.tag(), channel);
      listener = target.getStripeListener(frame.tag());
    } else {
      listener.onFrame(frame, body);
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

  private void createStripes() {
    long token = RANDOM.nextLong();
    stripes = new Stripes(channel, connection);
    stripesByToken.put(token, stripes);
    var _ = channel.closeFuture().addListener(_ -> stripesByToken.remove(token));
    connection.startStripes(stripes, token);
  }
}
