package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.DescriptorReserve;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.ExecutorEventLoop;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Peer RPC over TCP, optionally with mutual TLS. See journal/transport.md. */
public final class NettyNetwork implements Network, AutoCloseable {
  private record ConnectionKey(Address address, TrafficClass trafficClass, int connectionIndex) {}

  private static final class PooledBulkData implements BulkData {
    private final ByteBuf bytes;
    private final int checksum;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    PooledBulkData(Frame frame, ByteBuf body) {
      bytes = body.retain();
      checksum = frame.tag();
    }

    @Override
    public ByteBuffer getBytes() {
      if (isClosed.get()) {
        throw new IllegalStateException("the bulk data is closed");
      }
      return bytes.nioBuffer();
    }

    @Override
    public int getChecksum() {
      return checksum;
    }

    @Override
    public void close() {
      if (isClosed.compareAndSet(false, true)) {
        bytes.release();
      }
    }
  }

  private final ChannelResources resources;
  private final Map<Integer, MethodHandler<?, ?>> handlers = new ConcurrentHashMap<>();
  private final Map<ConnectionKey, ClientConnection> connections = new ConcurrentHashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private final AtomicReference<@Nullable UUID> clusterId = new AtomicReference<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private int port;

  private NettyNetwork(Optional<PeerTls> tls) {
    resources = new ChannelResources(tls.map(TlsContexts::load));
  }

  /** Listens without authentication or encryption. */
  public static NettyNetwork listen(Address address) {
    return listen(address, Optional.empty());
  }

  /** Listens on {@code address}; throws {@link UncheckedIOException} if that fails. */
  public static NettyNetwork listen(Address address, Optional<PeerTls> tls) {
    var network = new NettyNetwork(tls);
    var acceptor =
        new Acceptor(
            network.resources,
            channel ->
                new ServerConnection(channel, network.handlers::get, network.clusterId::get));
    try {
      network.port = acceptor.bind(address);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    return network;
  }

  /** Creates a network that only makes calls, for command-line tools. */
  public static NettyNetwork createClient(Optional<PeerTls> tls) {
    return new NettyNetwork(tls);
  }

  /**
   * Reads the TLS files again, for new connections. Blocks.
   *
   * @throws IllegalArgumentException if they are unusable; the previous ones then stay in use
   */
  public void reloadTls() {
    resources.reloadTls();
  }

  /**
   * Sets what tells whether this node is a joiner, whose connections a peer with few free
   * descriptors refuses. It must not block.
   */
  public void setJoinerCheck(BooleanSupplier check) {
    resources.getAdmission().setJoinerCheck(check);
  }

  /** Returns why a peer has refused this node as a joiner within the last seconds, if one has. */
  public Optional<String> findJoinerRefusal() {
    return resources.getAdmission().findRecentRefusal();
  }

  void setDescriptorReserve(DescriptorReserve reserve) {
    resources.getAdmission().setReserve(reserve);
  }

  public int getPort() {
    return port;
  }

  @Override
  public EventLoop createEventLoop(
      Environment environment, String name, TrafficClass trafficClass) {
    return new ExecutorEventLoop(environment, name, resources.getGroup(trafficClass).next());
  }

  @Override
  public void bindCluster(UUID newClusterId) {
    clusterId.set(newClusterId);
  }

  @Override
  public <RequestT, ResponseT> void register(
      RpcMethod<RequestT, ResponseT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    addHandler(
        new MethodHandler<>(
            method.name(),
            method.requestCodec(),
            executor,
            handler,
            (connection, callId, response) ->
                connection.sendResponse(callId, method.responseCodec(), response)));
  }

  @Override
  public <RequestT> void registerBulk(
      BulkMethod<RequestT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> handler) {
    addHandler(
        new MethodHandler<>(
            method.name(), method.requestCodec(), executor, handler, ServerConnection::sendFile));
  }

  @Override
  public <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return submitCall(
        new ConnectionKey(address, method.trafficClass(), 0),
        method.name(),
        method.requestCodec(),
        request,
        timeout,
        Frame.Type.RESPONSE,
        (_, body) -> method.responseCodec().read(new BinaryReader(body.nioBuffer())));
  }

  @Override
  public <RequestT> CompletableFuture<BulkData> fetch(
      Address address,
      int connectionIndex,
      BulkMethod<RequestT> method,
      RequestT request,
      Duration timeout) {
    return submitCall(
        new ConnectionKey(address, TrafficClass.BULK, connectionIndex),
        method.name(),
        method.requestCodec(),
        request,
        timeout,
        Frame.Type.BULK_DATA,
        PooledBulkData::new);
  }

  /** Fails all calls in progress and closes all connections. Blocks. */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      connections.values().forEach(ClientConnection::close);
      resources.close();
    }
  }

  private <RequestT, ResponseT> CompletableFuture<ResponseT> submitCall(
      ConnectionKey key,
      String methodName,
      Codec<RequestT> requestCodec,
      RequestT request,
      Duration timeout,
      Frame.Type responseType,
      BiFunction<Frame, ByteBuf, ResponseT> decoder) {
    long callId = lastCallId.incrementAndGet();
    ByteBuf frame;
    try {
      frame =
          Frame.encode(Frame.Type.REQUEST, callId, methodName.hashCode(), requestCodec, request);
    } catch (MalformedDataException e) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Reason.UNREACHABLE, "method=" + methodName + ": " + e.getMessage()));
    }
    var call = new OutgoingCall<>(callId, methodName, timeout, frame, responseType, decoder);
    if (isClosed.get()) {
      call.fail(key.address, RpcException.Reason.UNREACHABLE, "the network is closed");
    } else {
      connections
          .computeIfAbsent(
              key,
              _ -> new ClientConnection(resources, key.address, key.trafficClass, clusterId::get))
          .submit(call);
    }
    return call.result;
  }

  private void addHandler(MethodHandler<?, ?> handler) {
    handlers.merge(
        handler.name().hashCode(),
        handler,
        (existing, replacement) -> {
          if (!existing.name().equals(replacement.name())) {
            throw new IllegalArgumentException(
                "method=" + replacement.name() + " has the same hash as method=" + existing.name());
          }
          return replacement;
        });
  }
}
