package io.turnstile.backup;

import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that a backup can copy from, in order of preference. A slow disk looks like a hung one,
 * so a late request is not abandoned, but also sent to the next node. Thread-safe.
 */
final class BackupSources {
  static final Duration HEDGE_DELAY = Duration.ofSeconds(30);

  private static final Logger logger = LoggerFactory.getLogger(BackupSources.class);

  private final Network network;
  private final EventLoop loop;

  /** Replaced under this object's lock. */
  private volatile List<Address> addresses;

  BackupSources(Network network, EventLoop loop, List<Address> addresses) {
    this.network = network;
    this.loop = loop;
    this.addresses = List.copyOf(addresses);
  }

  Network getNetwork() {
    return network;
  }

  /** Returns the nodes, with the preferred one first. */
  List<Address> listAddresses() {
    return addresses;
  }

  <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return sendRequest(address -> network.call(address, method, request, timeout));
  }

  /**
   * Runs {@code sender} for the preferred node, and for the next one after a failure or {@link
   * #HEDGE_DELAY}. Returns the first response, whose node becomes the preferred one, or the failure
   * of the preferred node once all have failed.
   */
  <T> CompletableFuture<T> sendRequest(Function<Address, CompletableFuture<T>> sender) {
    var request = new HedgedRequest<>(addresses, sender);
    loop.execute(request::sendToNextNode);
    return request.result;
  }

  /** Makes {@code address} the last choice. */
  synchronized void demoteSource(Address address, String reason) {
    if (addresses.size() > 1 && addresses.contains(address)) {
      logger.warn("Preferring other nodes to address={}: {}", address, reason);
      addresses =
          Stream.concat(
                  addresses.stream().filter(other -> !other.equals(address)), Stream.of(address))
              .toList();
    }
  }

  /** Confined to the event loop. */
  private final class HedgedRequest<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final List<Address> candidates;
    private final Function<Address, CompletableFuture<T>> sender;
    private int sentCount;
    private int failureCount;
    private @Nullable Throwable preferredFailure;
    private Registration hedgeTimer = () -> {};

    HedgedRequest(List<Address> candidates, Function<Address, CompletableFuture<T>> sender) {
      this.candidates = candidates;
      this.sender = sender;
    }

    void sendToNextNode() {
      hedgeTimer.cancel();
      if (!result.isDone() && sentCount < candidates.size()) {
        int index = sentCount++;
        hedgeTimer = loop.schedule(HEDGE_DELAY, this::sendToNextNode);
        loop.onCompletion(
            CompletableFuture.completedFuture(candidates.get(index)).thenCompose(sender),
            response -> handleResponse(index, response),
            failure -> handleFailure(index, failure));
      }
    }

    private void handleResponse(int index, T response) {
      if (!result.isDone()) {
        hedgeTimer.cancel();
        for (Address address : candidates.subList(0, index)) {
          demoteSource(address, "address=" + candidates.get(index) + " has answered instead");
        }
        result.complete(response);
      }
    }

    private void handleFailure(int index, Throwable failure) {
      if (index == 0) {
        preferredFailure = failure;
      }
      if (++failureCount == candidates.size()) {
        result.completeExceptionally(preferredFailure == null ? failure : preferredFailure);
      }
      sendToNextNode();
    }
  }
}
