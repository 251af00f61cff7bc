package io.turnstile.membership.identity;

import io.turnstile.membership.identity.DiscoveryProtocol.CallbackResult;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.Request;
import io.turnstile.membership.identity.DiscoveryProtocol.Response;
import io.turnstile.membership.identity.DiscoveryResult.Result;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Both sides of {@link DiscoveryProtocol}. Callbacks run on {@code loop}. */
record PeerDiscovery(
    Network network, EventLoop loop, long processId, Address ownAddress, List<Address> seeds) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(2);

  void startAnswering(Supplier<Description> describeProcess) {
    network.register(
        DiscoveryProtocol.IDENTIFY,
        loop,
        request ->
            request
                .callbackAddress()
                .map(address -> callBack(address).thenApply(Optional::of))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenApplyAsync(callback -> new Response(describeProcess.get(), callback), loop));
  }

  /** Calls the seeds and {@code otherAddresses}, and passes on the result after each call. */
  void startRound(Stream<Address> otherAddresses, Consumer<DiscoveryResult> onResult) {
    List<Address> addresses = Stream.concat(seeds.stream(), otherAddresses).distinct().toList();
    var discovered = new DiscoveryResult(processId, seeds, addresses);
    for (Address address : addresses) {
      var request = new Request(Optional.of(ownAddress).filter(own -> !own.equals(address)));
      Consumer<Result> record =
          result -> {
            discovered.setResult(address, result);
            onResult.accept(discovered);
          };
      loop.onCompletion(
          network.call(address, DiscoveryProtocol.IDENTIFY, request, CALL_TIMEOUT),
          response -> record.accept(new Result.Answered(response)),
          failure -> {
            String error = String.valueOf(failure.getMessage());
            record.accept(
                isWrongCluster(failure)
                    ? new Result.OtherCluster(error)
                    : new Result.Failed(error));
          });
    }
  }

  private CompletableFuture<CallbackResult> callBack(Address address) {
    return network
        .call(address, DiscoveryProtocol.IDENTIFY, new Request(Optional.empty()), CALLBACK_TIMEOUT)
        .<CallbackResult>thenApply(
            response -> new CallbackResult.Answered(response.description().processId()))
        .exceptionally(
            wrapper -> {
              Throwable failure = Futures.unwrapFailure(wrapper);
              return isWrongCluster(failure)
                  ? new CallbackResult.OtherCluster()
                  : new CallbackResult.Failed(String.valueOf(failure.getMessage()));
            });
  }

  private static boolean isWrongCluster(Throwable failure) {
    return failure instanceof RpcException e && e.getReason() == RpcException.Reason.WRONG_CLUSTER;
  }
}
