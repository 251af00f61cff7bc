package io.turnstile.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.Serial;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens an outgoing connection: name resolution, TCP, preambles and TLS. */
final class Dialer {
  /** Short, so that a new attempt follows soon after a partition ends. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_500;

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private final ChannelResources resources;
  private final Address address;
  private final TrafficClass trafficClass;
  private final FrameDecoder.Listener listener;
  private final CompletableFuture<Channel> result = new CompletableFuture<>();

  private Dialer(
      ChannelResources resources,
      Address address,
      TrafficClass trafficClass,
      FrameDecoder.Listener listener) {
    this.resources = resources;
    this.address = address;
    this.trafficClass = trafficClass;
    this.listener = listener;
  }

  /** Must be called on {@code eventLoop}, where the result also completes. */
  static CompletableFuture<Channel> dial(
      ChannelResources resources,
      EventLoop eventLoop,
      Address address,
      TrafficClass trafficClass,
      FrameDecoder.Listener listener) {
    var dialer = new Dialer(resources, address, trafficClass, listener);
    // A host name lookup blocks, so it gets its own thread.
    Executor resolver =
        NetUtil.isValidIpV4Address(address.host()) ? Runnable::run : Thread::startVirtualThread;
    var _ =
        CompletableFuture.supplyAsync(
                () -> new InetSocketAddress(address.host(), address.port()), resolver)
            .thenAcceptAsync(target -> dialer.connect(eventLoop, target), eventLoop)
            .exceptionallyAsync(
                failure -> {
                  dialer.result.completeExceptionally(failure);
                  return null;
                },
                eventLoop);
    return dialer.result;
  }

  private void connect(EventLoop eventLoop, InetSocketAddress target) {
    if (target.isUnresolved()) {
      result.completeExceptionally(
          new IOException("host=" + target.getHostString() + " does not resolve"));
      return;
    }
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(ChannelResources.getChannelType())
            .disableResolver()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ChannelResources.configureChannel(channel);
                    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
                  }
                })
            .connect(target);
    Channel channel = connection.channel();
    var timer =
        eventLoop.schedule(
            () ->
                result.completeExceptionally(
                    new IOException("no handshake within timeout=" + HANDSHAKE_TIMEOUT)),
            HANDSHAKE_TIMEOUT.toNanos(),
            TimeUnit.NANOSECONDS);
    var _ =
        result.whenComplete(
            (_, failure) -> {
              timer.cancel(false);
              if (failure != null && channel.isRegistered()) {
                var _ = channel.close();
              }
            });
    continueAfter(connection, _ -> exchangePreambles(channel));
  }

  private void exchangePreambles(Channel channel) {
    Preamble preamble = resources.createPreamble(trafficClass);
    var _ = channel.writeAndFlush(preamble.encode());
    continueAfter(
        Preamble.receive(channel),
        peer ->
            preamble
                .findMismatchOfAnswer(peer)
                .ifPresentOrElse(
                    mismatch ->
                        result.completeExceptionally(new IncompatiblePeerException(mismatch)),
                    () -> {
                      if (preamble.isJoiner() && !peer.isJoiner()) {
                        handleRefusal();
                      } else {
                        startFraming(channel);
                      }
                    }));
  }

  private void handleRefusal() {
    resources.getAdmission().recordRefusal(address);
    result.completeExceptionally(new IOException(JoinerAdmission.describeRefusal(address)));
  }

  private void startFraming(Channel channel) {
    channel.pipeline().addLast(new FrameDecoder(listener));
    channel.config().setAutoRead(true);
    continueAfter(resources.startTls(channel, /* isClient= */ true), _ -> result.complete(channel));
  }

  private <T> void continueAfter(io.netty.util.concurrent.Future<T> step, Consumer<T> next) {
    var _ =
        step.addListener(
            _ -> {
              if (step.isSuccess()) {
                next.accept(step.getNow());
              } else {
                result.completeExceptionally(step.cause());
              }
            });
  }

  /** The peer has another protocol version or TLS setting. */
  static final class IncompatiblePeerException extends IOException {
    @Serial private static final long serialVersionUID = 1;

    IncompatiblePeerException(String message) {
      super(message);
    }
  }
}
