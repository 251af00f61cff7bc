package io.turnstile.pgwire;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.turnstile.sql.session.SessionFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import jdk.net.ExtendedSocketOptions;

/** The listener for PostgreSQL clients. */
public final class PgServer implements AutoCloseable {
  /** Covers a lifetime of 30 s, which is the least that HikariCP accepts. */
  public static final Duration RETIREMENT_TIMEOUT = Duration.ofSeconds(35);

  private static final Duration RETIREMENT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_EVENT_LOOP_COUNT = 8;
  private static final int PROCESSORS_PER_EVENT_LOOP = 2;
  private static final int LISTEN_BACKLOG = 4096;
  private static final int MIN_READ_BYTES = 1 << 10;
  private static final int MAX_READ_BYTES = 16 << 10;

  /** Below one piece of a streamed result, so that a client that does not read holds only one. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(8 << 10, 16 << 10);

  /** Sockets beyond the connection limit, for authentication, refusals and cancel requests. */
  private static final int EXTRA_SOCKET_COUNT = 1024;

  private final ServerContext context;
  private final EventLoopGroup eventLoops;
  private final Map<Executor, EventLoopCarrier> carriers = new HashMap<>();
  private final ChannelGroup connections;
  private final Channel listener;

  private PgServer(PgServerConfiguration configuration, SessionFactory sessions)
      throws IOException {
    context = new ServerContext(configuration, sessions);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(
                Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_EVENT_LOOP,
                1,
                MAX_EVENT_LOOP_COUNT),
            new DefaultThreadFactory("sql", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoops.forEach(loop -> carriers.put(loop, new EventLoopCarrier(loop, System::nanoTime)));
    connections = new DefaultChannelGroup(eventLoops.next(), true);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, LISTEN_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            // An idle client whose machine has vanished loses its connection and locks after 50 s.
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                Epoll.isAvailable()
                    ? EpollChannelOption.TCP_KEEPIDLE
                    : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                20)
            .childOption(
                Epoll.isAvailable()
                    ? EpollChannelOption.TCP_KEEPINTVL
                    : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                10)
            .childOption(
                Epoll.isAvailable()
                    ? EpollChannelOption.TCP_KEEPCNT
                    : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
                3)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(
                        channel, configuration.maxConnectionCount() + EXTRA_SOCKET_COUNT);
                  }
                })
            .bind(configuration.address())
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException(
          "cannot listen on " + configuration.address() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
  }

  /** Binds the address. Clients get {@code 57P03} until the node serves. */
  public static PgServer start(PgServerConfiguration configuration, SessionFactory sessions)
      throws IOException {
    return new PgServer(configuration, sessions);
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Returns the number of authenticated connections. */
  public int getConnectionCount() {
    return context.getSessionCount();
  }

  /** Returns how many connections the connection limit has refused. */
  public long getRefusedConnectionCount() {
    return context.getRefusedConnectionCount();
  }

  /** Returns the part of {@link PgServerConfiguration#memoryBudget} that is in use. */
  public long getUsedMemoryBytes() {
    return context.getBudget().getUsedBytes();
  }

  /** Ends the sessions of deleted and demoted users. Called after each change of the users. */
  public void terminateUnauthorizedSessions() {
    context.getSessions().getRegistry().terminateUnauthorizedSessions(context::isAuthorized);
  }

  /**
   * Stops accepting, and keeps serving the connections whose declared lifetime ends within {@link
   * #RETIREMENT_TIMEOUT}, until their pools close them. Ends each other connection with {@code
   * 57P01} once it has no open transaction, and closes the rest after a further {@code timeout}.
   */
  public void drain(Duration timeout) {
    listener.close().awaitUninterruptibly();
    context.startDraining(RETIREMENT_TIMEOUT);
    while (true) {
      List<ConnectionHandler> handlers =
          connections.stream()
              .flatMap(
                  connection ->
                      Stream.ofNullable(connection.pipeline().get(ConnectionHandler.class)))
              .toList();
      boolean isAnyRetiring = handlers.stream().anyMatch(ConnectionHandler::isRetiring);
      handlers.forEach(ConnectionHandler::wakeWorker);
      if (!isAnyRetiring) {
        break;
      }
      LockSupport.parkNanos(RETIREMENT_POLL_INTERVAL.toNanos());
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Channel connection : connections) {
      connection
          .closeFuture()
          .awaitUninterruptibly(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    close();
  }

  /** Closes the listener and all connections, which rolls back their transactions. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  private void acceptConnection(Channel channel, int maxSocketCount) {
    if (connections.size() >= maxSocketCount) {
      var writer = new MessageWriter(channel, context.getBudget());
      writer.writeError(MessageWriter.Severity.FATAL, context.refuseConnection());
      writer.flushAndClose();
      return;
    }
    connections.add(channel);
    VanishedClients.watchConnection(channel);
    channel
        .pipeline()
        .addLast(
            new ConnectionHandler(
                context, channel, requireNonNull(carriers.get(channel.eventLoop()))));
  }
}
