package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Measures whether other nodes can send chunks to this receiver. Only then do chunk requests that
 * time out show a fault of their source, or of the link to it. Used on the event loop.
 */
final class LinkProbe {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** A longer time between two successes, from any cause, starts a new series. */
  private static final Duration MAX_SUCCESS_INTERVAL = Duration.ofSeconds(8);

  private static final Duration FALLBACK_DELAY = Duration.ofMinutes(2);

  private final TransferContext context;

  /** The time that the probes since the last success have taken, with their periods. */
  private long failedNanos;

  private boolean isFallbackAllowed;
  private boolean isPending;
  private int addressIndex;
  private long lastCompletionNanos;
  private long firstSuccessNanos;
  private long lastSuccessNanos;

  LinkProbe(TransferContext context) {
    this.context = context;
    lastCompletionNanos = context.getNowNanos() - MAX_SUCCESS_INTERVAL.toNanos();
    firstSuccessNanos = lastCompletionNanos;
    lastSuccessNanos = lastCompletionNanos;
  }

  boolean isDue() {
    return !isPending && context.hasElapsed(PERIOD, lastCompletionNanos);
  }

  /**
   * Probes one of {@code preferredAddresses}: the previous one, unless it has failed or was slow.
   * Once all probes have failed for {@link #FALLBACK_DELAY}, {@code fallbackAddress} takes part.
   */
  void sendProbe(List<Address> preferredAddresses, Optional<Address> fallbackAddress) {
    List<Address> addresses =
        Stream.concat(
                preferredAddresses.stream(),
                fallbackAddress.filter(_ -> isFallbackAllowed).stream())
            .distinct()
            .toList();
    if (addresses.isEmpty()) {
      lastCompletionNanos = context.getNowNanos();
      return;
    }
    isPending = true;
    long startNanos = context.getNowNanos();
    Address address = addresses.get(addressIndex % addresses.size());
    context
        .loop()
        .onCompletion(
            context
                .network()
                .call(address, SnapshotProtocol.PROBE_LINK, new RpcMethod.Empty(), TIMEOUT),
            _ ->
                finishProbe(
                    startNanos,
                    !context.hasElapsed(MAX_SUCCESS_INTERVAL.minus(PERIOD), startNanos)),
            _ -> finishProbe(startNanos, false));
  }

  /** Returns how much of the given interval the last series of successes covers. */
  long getCoveredNanos(long startNanos, long endNanos) {
    return Math.min(endNanos - startNanos, lastSuccessNanos - startNanos)
        - Math.max(0, firstSuccessNanos - startNanos);
  }

  private void finishProbe(long startNanos, boolean hasSucceeded) {
    isPending = false;
    lastCompletionNanos = context.getNowNanos();
    if (!hasSucceeded) {
      addressIndex++;
      failedNanos += lastCompletionNanos - startNanos + PERIOD.toNanos();
      isFallbackAllowed |= failedNanos >= FALLBACK_DELAY.toNanos();
      return;
    }
    failedNanos = 0;
    if (context.hasElapsed(MAX_SUCCESS_INTERVAL, lastSuccessNanos)) {
      firstSuccessNanos = lastCompletionNanos;
    }
    lastSuccessNanos = lastCompletionNanos;
  }
}
