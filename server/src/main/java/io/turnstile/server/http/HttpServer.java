package io.turnstile.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.turnstile.pgwire.PgSecurity;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The HTTP listener, on one thread of its own. With security it accepts both TLS and plain text on
 * its port, and answers only the health checks in plain text.
 */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 16 * 1024;
  private static final int MAX_CONNECTION_COUNT = 512;
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final Map<String, Route> routes;
  private final IntSupplier weightPercent;
  private final Optional<PgSecurity> security;
  private final Optional<BasicAuthenticator> authenticator;

  /**
   * Keeps wrong passwords from delaying the health checks. Its queue has at most one login of each
   * open connection.
   */
  private final ThreadPoolExecutor loginExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("http-login", true));

  /** Ordered by their last request, oldest first. Used by the HTTP thread only. */
  private final SequencedMap<Channel, RequestHandler> connections =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  public HttpServer(NodeRoutes routes, Optional<PgSecurity> security, IntSupplier weightPercent) {
    this(routes.createRoutes(), security, weightPercent);
  }

  HttpServer(Map<String, Route> routes, Optional<PgSecurity> security, IntSupplier weightPercent) {
    this.weightPercent = weightPercent;
    this.routes = routes;
    this.security = security;
    authenticator = security.map(BasicAuthenticator::new);
  }

  /** Returns the bound address. */
  public SocketAddress listen(InetSocketAddress address) {
    return new ServerBootstrap()
        .group(group)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                acceptConnection(channel);
              }
            })
        .bind(address)
        .syncUninterruptibly()
        .channel()
        .localAddress();
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    loginExecutor.shutdownNow();
  }

  private void acceptConnection(SocketChannel channel) {
    if (connections.size() >= MAX_CONNECTION_COUNT) {
      evictConnection();
    }
    var handler =
        new RequestHandler(
            routes,
            authenticator,
            loginExecutor,
            () -> {
              // An access moves the entry to the end.
              var _ = connections.get(channel);
            });
    connections.put(channel, handler);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(channel));
    security.ifPresent(
        value -> channel.pipeline().addLast(new OptionalSslHandler(value.getTlsContext())));
    // The idle timer follows the aggregator, so that only a complete request restarts it.
    channel
        .pipeline()
        .addLast(
            new AgentCheckHandler(weightPercent),
            new HttpServerCodec(),
            new PipeliningGuard(),
            new HttpServerKeepAliveHandler(),
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
            handler);
  }

  /** Closes the longest idle connection, so that idle clients cannot keep a health check out. */
  private void evictConnection() {
    Channel oldest =
        connections.entrySet().stream()
            .filter(entry -> entry.getValue().canBeEvicted())
            .findFirst()
            .orElse(connections.firstEntry())
            .getKey();
    connections.remove(oldest);
    // The first context skips the TLS close notification, which a client can refuse to read.
    var _ = oldest.pipeline().firstContext().close();
  }
}
