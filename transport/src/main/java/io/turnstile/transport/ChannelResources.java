package io.turnstile.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The threads, buffer pool and socket settings that the connections of one node share. */
final class ChannelResources implements AutoCloseable {

  private static final int MAX_BULK_THREAD_COUNT = 4;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  /** Two direct arenas of 4 MiB chunks; a 1 MiB slice is always pooled. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 0, 2, 8192, 9, 64, 16, false);

  private final EventLoopGroup controlGroup = createGroup("peer-control", 1);

  // One thread each, because protocol event loops run on them.
  private final EventLoopGroup commitGroup = createGroup("peer-commit", 1);
  private final EventLoopGroup logGroup = createGroup("peer-log", 1);

  /** Bulk connections block on file reads, so they have their own threads. */
  private final EventLoopGroup bulkGroup =
      createGroup(
          "peer-bulk",
          Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_BULK_THREAD_COUNT));

  private volatile Optional<TlsContexts> tls;

  ChannelResources(Optional<TlsContexts> tls) {
    this.tls = tls;
  }

  static Class<? extends Channel> getChannelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  static Class<? extends ServerChannel> getServerChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Prepares a new channel for the exchange of preambles. */
  static void configureChannel(Channel channel) {
    var configuration = channel.config();
    configuration.setAllocator(ALLOCATOR).setAutoRead(false).setWriteBufferWaterMark(WATER_MARK);
    configuration.setRecvByteBufAllocator(new SwitchableReceiveAllocator());
    configuration.setOption(ChannelOption.TCP_NODELAY, true);
    configuration.setOption(ChannelOption.SO_KEEPALIVE, true);
  }

  /** Closes {@code channel} at once, without waiting to flush a TLS close notification. */
  static void abortChannel(Channel channel) {
    var firstContext = channel.pipeline().firstContext();
    var _ = firstContext == null ? channel.close() : firstContext.close();
  }

  EventLoopGroup getGroup(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case CONTROL -> controlGroup;
      case COMMIT, READ_INDEX -> commitGroup;
      case LOG -> logGroup;
      case BULK -> bulkGroup;
    };
  }

  void reloadTls() {
    tls = tls.map(contexts -> TlsContexts.load(contexts.files()));
  }

  boolean usesTls() {
    return tls.isPresent();
  }

  Preamble createPreamble(TrafficClass trafficClass) {
    return new Preamble(Preamble.MAX_VERSION, trafficClass, usesTls());
  }

  /** Starts TLS, if configured, and framing. The result completes when frames can be sent. */
  io.netty.util.concurrent.Future<?> startFraming(
      Channel channel,
      boolean isClient,
      TrafficClass trafficClass,
      FrameDecoder.Listener listener) {
    var decoder = new FrameDecoder(listener);
    channel.pipeline().addLast(decoder);
    io.netty.util.concurrent.Future<?> handshake = channel.newSucceededFuture();
    if (tls.isPresent()) {
      SslHandler handler = tls.get().createHandler(isClient, ALLOCATOR);
      channel.pipeline().addFirst(handler);
      handshake = handler.handshakeFuture();
    } else if (isClient && trafficClass == TrafficClass.BULK) {
      channel
          .config()
          .<SwitchableReceiveAllocator>getRecvByteBufAllocator()
          .setSource(decoder::allocateInPlace);
    }
    channel.config().setAutoRead(true);
    return handshake;
  }

  /** Closes all channels. */
  @Override
  public void close() {
    Arrays.stream(TrafficClass.values())
        .map(trafficClass -> getGroup(trafficClass).shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(shutdown -> shutdown.awaitUninterruptibly(5, TimeUnit.SECONDS));
  }

  private static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }
}
