package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.turnstile.runtime.DescriptorReserve;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.ExecutorEventLoop;
import io.turnstile.runtime.MalformedDataException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Peer RPC over TCP, optionally with mutual TLS. See journal/transport.md. */
public final class NettyNetwork implements Network, AutoCloseable {
  private record ConnectionKey(Address address, TrafficClass trafficClass) {}

  private record FileConnectionKey(Address address, int connectionIndex) {}

  private final ChannelResources resources;
  private final Map<Integer, MethodHandler<?, ?>> handlers = new ConcurrentHashMap<>();
  private final Map<ConnectionKey, ClientConnection> connections = new ConcurrentHashMap<>();
  private final FileTransferResources fileResources;
  private final Map<Integer, FileServer.Handler<?>> fileHandlers = new ConcurrentHashMap<>();
  private final Map<FileConnectionKey, FileClient> fileClients = new ConcurrentHashMap<>();
  private final Map<Integer, String> methodNames = new ConcurrentHashMap<>();
  private final Map<Long, Stripes> stripesByToken = new HashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private final AtomicReference<@Nullable UUID> clusterId = new AtomicReference<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Set<Integer> restrictedMethodIds = ConcurrentHashMap.newKeySet();
  private int port;

  private NettyNetwork(Optional<PeerTls> tls) {
    resources = new ChannelResources(tls.map(TlsContexts::load));
    fileResources =
        new FileTransferResources(resources.getGroup(TrafficClass.FILE_TRANSFER).next());
  }

  /** Listens without authentication or encryption. */
  public static NettyNetwork listen(Address address) {
    return listen(address, Optional.empty());
  }

  /** Listens on {@code address}; throws {@link UncheckedIOException} if that fails. */
  public static NettyNetwork listen(Address address, Optional<PeerTls> tls) {
    var network = new NettyNetwork(tls);
    var acceptor = new Acceptor(network.resources, network::createListener);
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

  /**
   * Lets the holder of a certificate with {@link PeerTls#RESTRICTED_SUBJECT} call these methods.
   */
  public void allowRestrictedCalls(Collection<String> allowedMethodNames) {
    allowedMethodNames.forEach(name -> restrictedMethodIds.add(name.hashCode()));
  }

  /**
   * From now on, paces the responses of all bulk methods by the queueing delay that they cause on
   * the path to a peer. Call it at most once.
   *
   * @param peerSupplier must not block; while it returns no peer, uploads are not paced
   */
  public void startUploadPacing(Environment environment, Supplier<Optional<Address>> peerSupplier) {
    new UploadMonitor(
            environment.getClock(),
            createEventLoop(environment, "upload-monitor", TrafficClass.CONTROL),
            this,
            fileResources.getUploadPacer(),
            fileResources::sumUnacknowledgedUploadBytes,
            peerSupplier)
        .start();
  }

  /** Returns why a peer has refused this node as a joiner within the last seconds, if one has. */
  public Optional<String> findJoinerRefusal() {
    return resources.getAdmission().findRecentRefusal();
  }

  long getUploadBytesPerSecond() {
    return fileResources.getUploadPacer().getBytesPerSecond();
  }

  void setDescriptorReserve(DescriptorReserve reserve) {
    resources.getAdmission().setReserve(reserve);
  }

  /** For tests. */
  FileTransferResources getFileResources() {
    return fileResources;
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
    handlers.put(
        reserveMethodId(method.name()),
        new MethodHandler<>(method.requestCodec(), executor, handler, method.responseCodec()));
  }

  @Override
  public <RequestT> void registerBulk(
      BulkMethod<RequestT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> handler) {
    fileHandlers.put(
        reserveMethodId(method.name()),
        new FileServer.Handler<>(method.requestCodec(), executor, handler));
  }

  @Override
  public <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    long callId = lastCallId.incrementAndGet();
    ByteBuf frame;
    try {
      frame =
          FrameHeader.encode(
              FrameHeader.Type.REQUEST,
              callId,
              method.name().hashCode(),
              method.requestCodec(),
              request);
    } catch (MalformedDataException e) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Reason.UNREACHABLE, "method=" + method.name() + ": " + e.getMessage()));
    }
    var call = new OutgoingCall<>(callId, method.name(), timeout, frame, method.responseCodec());
    if (isClosed.get()) {
      call.fail(address, RpcException.Reason.UNREACHABLE, "the network is closed");
    } else {
      connections
          .computeIfAbsent(
              new ConnectionKey(address, method.trafficClass()),
              key -> new ClientConnection(resources, key.address, key.trafficClass, clusterId::get))
          .submit(call);
    }
    return call.result;
  }

  @Override
  public <RequestT> CompletableFuture<BulkData> fetch(
      Address address,
      int connectionIndex,
      BulkMethod<RequestT> method,
      RequestT request,
      Duration timeout) {
    var key = new FileConnectionKey(address, connectionIndex);
    FileClient current = fileClients.get(key);
    CompletableFuture<BulkData> result =
        current == null ? null : current.tryFetch(method, request, timeout);
    if (result != null) {
      return result;
    }
    // If two threads race, the displaced client finishes its fetch and is closed when idle.
    var client =
        new FileClient(
            fileResources, address, clusterId::get, self -> fileClients.remove(key, self));
    result = Objects.requireNonNull(client.tryFetch(method, request, timeout));
    fileClients.put(key, client);
    client.dial(resources);
    return result;
  }

  /** Fails all calls in progress and closes all connections. Blocks. */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      connections.values().forEach(ClientConnection::close);
      fileResources.close();
      resources.close();
    }
  }

  private FrameDecoder.Listener createListener(Channel channel, TrafficClass trafficClass) {
    IntPredicate isAllowed = isRestricted(channel) ? restrictedMethodIds::contains : _ -> true;
    if (trafficClass == TrafficClass.FILE_TRANSFER) {
      return FileServer.awaitHandover(
          fileResources,
          channel,
          id -> isAllowed.test(id) ? fileHandlers.get(id) : null,
          clusterId::get);
    }
    var connection =
        new ServerConnection(
            channel, id -> isAllowed.test(id) ? handlers.get(id) : null, clusterId::get);
    return trafficClass == TrafficClass.LOG
        ? new StripeAcceptor(channel, connection, stripesByToken)
        : connection;
  }

  private static boolean isRestricted(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls != null
          && tls.engine()
              .getSession()
              .getPeerPrincipal()
              .getName()
              .equals(PeerTls.RESTRICTED_SUBJECT);
    } catch (SSLPeerUnverifiedException _) {
      return true;
    }
  }

  private int reserveMethodId(String name) {
    String existingName = methodNames.putIfAbsent(name.hashCode(), name);
    if (existingName != null && !existingName.equals(name)) {
      throw new IllegalArgumentException(
          "method=" + name + " has the same hash as method=" + existingName);
    }
    return name.hashCode();
  }
}
