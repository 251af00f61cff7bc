package io.turnstile.testing;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Registration;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.FileSlice;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcException;
import io.turnstile.transport.RpcException.Reason;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process's {@link Network}. Every message is encoded and decoded, as on a real connection. */
public final class SimulatedNetwork implements Network {
  private record Route(String host, TrafficClass trafficClass, int connectionIndex) {}

  private record Handler(Executor executor, Function<byte[], CompletableFuture<byte[]>> function) {}

  private record Chunk(byte[] bytes, int checksum) implements BulkData {
    static final Codec<Chunk> CODEC = Codec.derive(Chunk.class);

    @Override
    public ByteBuffer getBytes() {
      return ByteBuffer.wrap(bytes);
    }

    @Override
    public int getChecksum() {
      return checksum;
    }

    @Override
    public void close() {}
  }

  private final Simulation simulation;
  private final NetworkLinks links;
  private final String host;
  private final SimulatedProcess process;
  private final Map<String, Handler> handlers = new HashMap<>();
  private final Map<Route, Connection> outgoing = new HashMap<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private @Nullable UUID clusterId;
  private double bulkBytesPerSecond = Double.POSITIVE_INFINITY;
  private double requestBytesPerSecond = Double.POSITIVE_INFINITY;
  private double responseBytesPerSecond = Double.POSITIVE_INFINITY;
  private long requestFreeNanos;
  private long requestBytes;
  private long bulkFreeNanos;
  private double corruptionProbability;

  public SimulatedNetwork(
      Simulation simulation, NetworkLinks links, String host, SimulatedProcess process) {
    this.simulation = simulation;
    this.links = links;
    this.host = host;
    this.process = process;

    links.attachEndpoint(host, this);
  }

  /** Limits the bulk data that this process sends and receives, together. */
  public void setBulkBytesPerSecond(double rate) {
    bulkBytesPerSecond = rate;
  }

  /** Limits the rate at which this process sends requests. */
  public void setRequestBytesPerSecond(double rate) {
    requestBytesPerSecond = rate;
  }

  /**
   * Limits the rate of this process's responses, separately on each connection but the bulk ones.
   */
  public void setResponseBytesPerSecond(double rate) {
    responseBytesPerSecond = rate;
  }

  /** Returns the size of all requests that this process has sent. */
  public long getRequestBytes() {
    return requestBytes;
  }

  public void setCorruptionProbability(double probability) {
    corruptionProbability = probability;
  }

  public void resetConnections() {
    List.copyOf(connections).forEach(connection -> connection.close(Reason.CONNECTION_LOST));
  }

  @Override
  public void bindCluster(UUID boundClusterId) {
    clusterId = boundClusterId;
  }

  @Override
  public <RequestT, ResponseT> void register(
      RpcMethod<RequestT, ResponseT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    handlers.put(
        method.name(),
        new Handler(
            executor,
            request ->
                handler
                    .apply(method.requestCodec().decode(request))
                    .thenApply(method.responseCodec()::encode)));
  }

  @Override
  public <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return startCall(
        new Route(address.host(), method.trafficClass(), 0),
        method.name(),
        method.requestCodec().encode(request),
        method.responseCodec(),
        timeout);
  }

  @Override
  public <RequestT> void registerBulk(
      BulkMethod<RequestT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> handler) {
    handlers.put(
        method.name(),
        new Handler(
            executor,
            request ->
                handler.apply(method.requestCodec().decode(request)).thenApply(this::readSlice)));
  }

  @Override
  public <RequestT> CompletableFuture<BulkData> fetch(
      Address address,
      int connectionIndex,
      BulkMethod<RequestT> method,
      RequestT request,
      Duration timeout) {
    return startCall(
            new Route(address.host(), TrafficClass.BULK, connectionIndex),
            method.name(),
            method.requestCodec().encode(request),
            Chunk.CODEC,
            timeout)
        .thenApply(chunk -> chunk);
  }

  private byte[] readSlice(FileSlice slice) {
    byte[] bytes = new byte[slice.lengthBytes()];
    try (DiskFile file = process.getDisk().openForReading(slice.file())) {
      file.readFully(ByteBuffer.wrap(bytes), slice.offset());
    }
    if (simulation.drawChance(corruptionProbability)) {
      simulation.countEvent("corruptedChunks");
      bytes[simulation.getRandom().nextInt(bytes.length)] ^= 1;
    }
    return Chunk.CODEC.encode(new Chunk(bytes, slice.checksum()));
  }

  private <ResponseT> CompletableFuture<ResponseT> startCall(
      Route route,
      String methodName,
      byte[] request,
      Codec<ResponseT> responseCodec,
      Duration timeout) {
    var response = new CompletableFuture<ResponseT>();
    if (!process.isAlive()) {
      return response;
    }
    Connection connection = outgoing.computeIfAbsent(route, Connection::new);
    long receivedCountAtStart = connection.receivedCount;
    Registration timer =
        simulation.schedule(
            timeout,
            () ->
                process.runStep(
                    () -> {
                      boolean isTimedOut =
                          response.completeExceptionally(
                              new RpcException(Reason.TIMEOUT, methodName + " to " + route.host()));
                      if (isTimedOut
                          && (route.trafficClass() == TrafficClass.BULK
                              || connection.receivedCount == receivedCountAtStart)) {
                        connection.close(Reason.CONNECTION_LOST);
                      }
                    }));
    Consumer<RpcException> failCall = response::completeExceptionally;
    connection.pendingCalls.add(failCall);
    var _ =
        response.whenComplete(
            (_, _) -> {
              timer.cancel();
              connection.pendingCalls.remove(failCall);
            });
    requestBytes += request.length;
    links.recordMessage(host, route.host(), methodName, request.length);
    requestFreeNanos =
        Math.max(requestFreeNanos, simulation.getNowNanos())
            + (long) (request.length * 1e9 / requestBytesPerSecond);
    Duration transferTime = Duration.ofNanos(requestFreeNanos - simulation.getNowNanos());
    if (links.drawReset()) {
      // The request can still arrive, after those of the next connection.
      transferTime = transferTime.plus(simulation.drawDuration(1, 100));
      connection.close(Reason.CONNECTION_LOST);
    }
    connection.requests.sendMessage(
        transferTime,
        () -> connection.receiveRequest(methodName, request, response, responseCodec));
    return response;
  }

  /** Returns when {@code byteCount} more bytes have passed through this process's link. */
  private long reserveBulkBytes(int byteCount) {
    bulkFreeNanos =
        Math.max(bulkFreeNanos, simulation.getNowNanos())
            + (long) (byteCount * 1e9 / bulkBytesPerSecond);
    return bulkFreeNanos;
  }

  /** A connection that this process dialed. */
  private final class Connection {
    final Route route;
    final Pipe requests;
    final Pipe responses;
    final Set<Consumer<RpcException>> pendingCalls = new LinkedHashSet<>();
    @Nullable SimulatedNetwork server;
    long receivedCount;
    long responseFreeNanos;

    /** Requests in flight can still arrive after a close, until the first one that is lost. */
    boolean isDroppingRequests;

    boolean isClosed;

    Connection(Route route) {
      this.route = route;
      requests = new Pipe(simulation, links, host, route.host());
      responses = new Pipe(simulation, links, route.host(), host);
      connections.add(this);
    }

    <ResponseT> void receiveRequest(
        String methodName,
        byte[] request,
        CompletableFuture<ResponseT> response,
        Codec<ResponseT> responseCodec) {
      isDroppingRequests |= isClosed && simulation.drawChance(0.5);
      boolean isFirstRequest = server == null;
      SimulatedNetwork target = isFirstRequest ? links.findEndpoint(route.host()) : server;
      boolean isBlocked = links.isDialBlocked(host, route.host());
      if (isBlocked && !links.isDialRefused(host, route.host())) {
        isDroppingRequests = true;
        return;
      }
      if (isBlocked || target == null || !target.process.isAlive()) {
        isDroppingRequests = true;
        responses.sendMessage(
            Duration.ZERO,
            () -> close(isFirstRequest ? Reason.UNREACHABLE : Reason.CONNECTION_LOST));
        return;
      }
      if (isDroppingRequests) {
        return;
      }
      server = target;
      if (isFirstRequest && !isClosed) {
        target.connections.add(this);
      }
      target.process.runStep(
          () -> {
            Handler handler = target.handlers.get(methodName);
            if (handler == null
                || (clusterId != null
                    && target.clusterId != null
                    && !clusterId.equals(target.clusterId))) {
              sendResponse(
                  Duration.ZERO,
                  () ->
                      response.completeExceptionally(
                          new RpcException(
                              handler == null ? Reason.UNKNOWN_METHOD : Reason.WRONG_CLUSTER,
                              methodName)));
              return;
            }
            var _ =
                CompletableFuture.completedFuture(request)
                    .thenComposeAsync(handler.function(), handler.executor())
                    .whenComplete(
                        (bytes, failure) -> {
                          if (bytes != null) {
                            links.recordMessage(route.host(), host, methodName, bytes.length);
                            sendResponse(
                                getTransferTime(target, bytes.length),
                                () -> response.complete(responseCodec.decode(bytes)));
                          } else {
                            sendResponse(
                                Duration.ZERO,
                                () ->
                                    response.completeExceptionally(
                                        new RpcException(
                                            Reason.HANDLER_FAILED, methodName + ": " + failure)));
                          }
                        });
          });
    }

    void close(Reason reason) {
      if (!isClosed) {
        isClosed = true;
        outgoing.remove(route);
        connections.remove(this);
        if (server != null) {
          server.connections.remove(this);
        }
        simulation.schedule(
            Duration.ZERO,
            () ->
                process.runStep(
                    () ->
                        List.copyOf(pendingCalls)
                            .forEach(
                                failCall ->
                                    failCall.accept(new RpcException(reason, route.host())))));
      }
    }

    private Duration getTransferTime(SimulatedNetwork sender, int byteCount) {
      long nowNanos = simulation.getNowNanos();
      if (isClosed) {
        return Duration.ZERO;
      }
      responseFreeNanos =
          route.trafficClass() == TrafficClass.BULK
              ? Math.max(sender.reserveBulkBytes(byteCount), reserveBulkBytes(byteCount))
              : Math.max(responseFreeNanos, nowNanos)
                  + (long) (byteCount * 1e9 / sender.responseBytesPerSecond);
      return Duration.ofNanos(responseFreeNanos - nowNanos);
    }

    private void sendResponse(Duration transferTime, Runnable completion) {
      if (server == null || !server.process.isAlive() || links.drawReset()) {
        close(Reason.CONNECTION_LOST);
        return;
      }
      responses.sendMessage(
          transferTime,
          () ->
              process.runStep(
                  () -> {
                    if (!isClosed) {
                      receivedCount++;
                      completion.run();
                    }
                  }));
    }
  }
}
