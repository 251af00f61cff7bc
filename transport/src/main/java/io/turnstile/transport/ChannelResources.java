package io.turnstile.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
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
import java.util.stream.Stream;

/** The threads, buffer pool and socket settings that the connections of one node share. */
final class ChannelResources implements AutoCloseable {

  private static final int MAX_BULK_THREAD_COUNT = 4;
  private static final int MIN_ORIGIN_THREAD_PROCESSOR_COUNT = 8;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  /** Two direct arenas of 4 MiB chunks; a 1 MiB slice is always pooled. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 0, 2, 8192, 9, 64, 16, false);

  /** Accepts connections and runs their TLS handshakes, each of which takes milliseconds. */
  private final JoinerAdmission admission = new JoinerAdmission();

  private final EventLoopGroup acceptGroup = createGroup("peer-accept", 1);

  private final EventLoopGroup controlGroup = createGroup("peer-control", 1);

  // One thread each, because protocol event loops run on them.
  private final EventLoopGroup commitGroup = createGroup("peer-commit", 1);
  private final EventLoopGroup logGroup = createGroup("peer-log", 1);

  /**
   * Reads, decrypts and decodes the origins' calls, and sends the replies. The sequencer's one
   * thread limits the cluster, but the handoffs cost CPU time, so a small node leaves this to that
   * thread. See journal/peer-threads.md.
   */
  private final EventLoopGroup originGroup =
      Runtime.getRuntime().availableProcessors() >= MIN_ORIGIN_THREAD_PROCESSOR_COUNT
          ? createGroup("peer-commit-in", 1)
          : logGroup;

  /** Also dials the file connections. */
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
    configuration.setRecvByteBufAllocator(
        new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10).maxMessagesPerRead(16));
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
      case COMMIT, READ_INDEX, ACKNOWLEDGMENT -> commitGroup;
      case LOG -> logGroup;
      case BULK, FILE_TRANSFER -> bulkGroup;
    };
  }

  /**
   * Returns the threads for incoming connections. The sequencer and consensus run on the log's
   * thread, and the commit thread is left to this node's own origin.
   */
  EventLoopGroup getServingGroup(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case COMMIT -> originGroup;
      case ACKNOWLEDGMENT -> logGroup;
      case CONTROL, LOG, BULK, READ_INDEX, FILE_TRANSFER -> getGroup(trafficClass);
    };
  }

  EventLoopGroup getAcceptGroup() {
    return acceptGroup;
  }

  void reloadTls() {
    tls = tls.map(contexts -> TlsContexts.load(contexts.files()));
  }

  boolean usesTls() {
    return tls.isPresent();
  }

  JoinerAdmission getAdmission() {
    return admission;
  }

  Preamble createPreamble(TrafficClass trafficClass) {
    return new Preamble(Preamble.MAX_VERSION, trafficClass, usesTls(), admission.isJoiner());
  }

  /** Starts TLS, if configured. The result completes when frames can be sent. */
  io.netty.util.concurrent.Future<?> startTls(Channel channel, boolean isClient) {
    if (tls.isEmpty()) {
      return channel.newSucceededFuture();
    }
    SslHandler handler = tls.get().createHandler(isClient, ALLOCATOR);
    channel.pipeline().addFirst(handler).firstContext().read();
    return handler.handshakeFuture();
  }

  /** Closes all channels. */
  @Override
  public void close() {
    Stream.concat(
            Stream.of(acceptGroup, originGroup),
            Arrays.stream(TrafficClass.values()).map(this::getGroup))
        .map(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS))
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
