package io.turnstile.transport;

import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Peer RPC. Methods are thread-safe and never block. Futures complete on arbitrary threads and fail
 * with {@link RpcException}.
 *
 * <p>Requests from one thread to one address in one traffic class arrive in order, and responses in
 * the order of their completion, but a lost connection can drop any suffix of either. A request is
 * never delivered twice. A call to the node's own address works like any other.
 */
public interface Network {
  /**
   * Creates an event loop for a protocol of {@code trafficClass}. It may share the thread of those
   * connections, which saves two thread handoffs for each exchange.
   */
  default EventLoop createEventLoop(
      Environment environment, String name, TrafficClass trafficClass) {
    return environment.createEventLoop(name);
  }

  /** From now on, refuses traffic with peers that are bound to a different cluster. */
  void bindCluster(UUID clusterId);

  /** Serves {@code method}. The handler runs on {@code executor} and can complete at any time. */
  <RequestT, ResponseT> void register(
      RpcMethod<RequestT, ResponseT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<ResponseT>> handler);

  <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout);

  <RequestT> void registerBulk(
      BulkMethod<RequestT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> handler);

  /**
   * Calls a bulk method. Each {@code connectionIndex} of an address is a separate connection, whose
   * responses keep the order of the requests. A timeout closes that connection, so that abandoned
   * responses stop consuming bandwidth.
   */
  <RequestT> CompletableFuture<BulkData> fetch(
      Address address,
      int connectionIndex,
      BulkMethod<RequestT> method,
      RequestT request,
      Duration timeout);
}
