package io.turnstile.server.warmup;

import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.FileSlice;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcException;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Delivers a lone node's calls to itself, without a socket. Messages are encoded, so that the
 * codecs run too. Calls have no timeout, because no message is lost.
 */
final class SingleNodeNetwork implements Network {
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();

  @Override
  public void bindCluster(UUID clusterId) {}

  @Override
  public <RequestT, ResponseT> void register(
      RpcMethod<RequestT, ResponseT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    handlers.put(
        method.name(),
        request ->
            CompletableFuture.completedFuture(method.requestCodec().decode(request))
                .thenComposeAsync(handler, executor)
                .thenApply(method.responseCodec()::encode));
  }

  @Override
  public <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return handlers
        .getOrDefault(method.name(), _ -> rejectCall(method.name()))
        .apply(method.requestCodec().encode(request))
        .exceptionallyCompose(failure -> rejectCall(method.name() + ": " + failure))
        .thenApply(method.responseCodec()::decode);
  }

  /** Does nothing: only other nodes fetch files. */
  @Override
  public <RequestT> void registerBulk(
      BulkMethod<RequestT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> handler) {}

  @Override
  public <RequestT> CompletableFuture<BulkData> fetch(
      Address address,
      int connectionIndex,
      BulkMethod<RequestT> method,
      RequestT request,
      Duration timeout) {
    return rejectCall(method.name());
  }

  private static <T> CompletableFuture<T> rejectCall(String description) {
    return CompletableFuture.failedFuture(
        new RpcException(RpcException.Reason.UNKNOWN_METHOD, "method=" + description));
  }
}
