package io.turnstile.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.flow.FlowControlHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts peer connections, and after the handshake moves each to its traffic class's thread. */
final class Acceptor extends ChannelInitializer<Channel> {
  private static final Logger logger = LoggerFactory.getLogger(Acceptor.class);
  private static final Duration PREAMBLE_TIMEOUT = Duration.ofSeconds(10);

  private final ChannelResources resources;
  private final BiFunction<Channel, TrafficClass, FrameDecoder.Listener> connectionFactory;
  private final PendingHandshakes handshakes = new PendingHandshakes();

  Acceptor(
      ChannelResources resources,
      BiFunction<Channel, TrafficClass, FrameDecoder.Listener> connectionFactory) {
    this.resources = resources;
    this.connectionFactory = connectionFactory;
  }

  /** Starts listening, and returns the bound port. */
  int bind(Address address) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(resources.getAcceptGroup())
            .channel(ChannelResources.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(this)
            .bind(new InetSocketAddress(address.host(), address.port()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on address=" + address + ": " + binding.cause(),
          new IOException(binding.cause()));
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  @Override
  protected void initChannel(Channel channel) {
    ChannelResources.configureChannel(channel);
    handshakes.addChannel(channel);
    channel.eventLoop().execute(() -> receivePreamble(channel));
  }

  private void receivePreamble(Channel channel) {
    var timer =
        channel
            .eventLoop()
            .schedule(
                () -> ChannelResources.abortChannel(channel),
                PREAMBLE_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS);
    var preamble = Preamble.receive(channel);
    var _ =
        preamble.addListener(
            _ -> {
              timer.cancel(false);
              if (preamble.isSuccess()) {
                answerPreamble(channel, preamble.getNow());
              } else {
                logger.debug(
                    "Refused address={}: {}", channel.remoteAddress(), preamble.cause().toString());
              }
            });
  }

  private void answerPreamble(Channel channel, Preamble peer) {
    Preamble answer = Preamble.createAnswer(peer, resources.usesTls());
    boolean isRefused =
        peer.isJoiner() && !resources.getAdmission().tryAdmitJoiner(channel, peer.trafficClass());
    ChannelFuture write =
        channel.writeAndFlush(answer.withJoiner(peer.isJoiner() && !isRefused).encode());
    if (isRefused || answer.findMismatch(peer).isPresent()) {
      var _ = write.addListener(ChannelFutureListener.CLOSE);
      return;
    }
    // Holds the requests that arrive together with the end of the handshake.
    var earlyRequests =
        new FlowControlHandler() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            logger.debug("Refused address={}: {}", channel.remoteAddress(), cause.toString());
            var _ = context.close();
          }
        };
    channel.pipeline().addLast(earlyRequests);
    Runnable serve =
        () -> {
          channel
              .pipeline()
              .addLast(new FrameDecoder(connectionFactory.apply(channel, peer.trafficClass())));
          channel.config().setAutoRead(true);
          channel.pipeline().remove(earlyRequests);
        };
    EventLoopGroup group = resources.getServingGroup(peer.trafficClass());
    continueAfter(
        channel,
        resources.startTls(channel, /* isClient= */ false),
        () -> {
          handshakes.removeChannel(channel);
          continueAfter(
              channel,
              channel.deregister(),
              () -> continueAfter(channel, group.register(channel), serve));
        });
  }

  private static void continueAfter(
      Channel channel, io.netty.util.concurrent.Future<?> step, Runnable next) {
    var _ =
        step.addListener(
            _ -> {
              if (step.isSuccess() && channel.isOpen()) {
                next.run();
              } else {
                var _ = channel.close();
              }
            });
  }
}
