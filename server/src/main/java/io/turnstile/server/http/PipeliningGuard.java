package io.turnstile.server.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a connection that sends a request while an earlier response waits for the socket. It
 * precedes every handler that can answer, so a client that does not read queues one response.
 */
final class PipeliningGuard extends ChannelDuplexHandler {
  private int pendingWriteCount;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest && pendingWriteCount > 0) {
      // The first context skips the TLS close notification, which the client would not read.
      var _ = context.pipeline().firstContext().close();
    }
    if (context.channel().isOpen()) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    pendingWriteCount++;
    var _ = context.write(message, promise.unvoid()).addListener(_ -> pendingWriteCount--);
  }
}
