package io.turnstile.transport;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While a node uploads, measures round trips to a peer, and gives {@link UploadPacer} the rate of
 * {@link UploadRateController}. A probe does no work at either end, so the clients' load changes
 * its round trip far less than a commit's. Confined to one event loop while {@code isRunning} is
 * set, and otherwise to the sender that sets it.
 */
final class UploadMonitor {
  static final RpcMethod<RpcMethod.Empty, RpcMethod.Empty> PROBE =
      RpcMethod.of(
          "transport.probeDelay",
          TrafficClass.CONTROL,
          RpcMethod.Empty.class,
          RpcMethod.Empty.class);

  private static final Logger logger = LoggerFactory.getLogger(UploadMonitor.class);
  private static final Duration PROBE_PERIOD = Duration.ofMillis(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_OPEN_PROBE_COUNT = 32;

  private final Clock clock;
  private final EventLoop loop;
  private final Network network;
  private final UploadPacer pacer;
  private final LongSupplier unacknowledgedBytes;
  private final Supplier<Optional<Address>> peerSupplier;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private final Queue<Long> endedRoundTripNanos = new ConcurrentLinkedQueue<>();
  private final AtomicLong openProbeCount = new AtomicLong();
  private UploadRateController controller = new UploadRateController();
  private Optional<Address> peer = Optional.empty();
  private long intervalStartNanos;
  private long lastActivityNanos;
  private long lastUnacknowledgedBytes;

  UploadMonitor(
      Clock clock,
      EventLoop loop,
      Network network,
      UploadPacer pacer,
      LongSupplier unacknowledgedBytes,
      Supplier<Optional<Address>> peerSupplier) {
    this.clock = clock;
    this.loop = loop;
    this.network = network;
    this.pacer = pacer;
    this.unacknowledgedBytes = unacknowledgedBytes;
    this.peerSupplier = peerSupplier;
  }

  void start() {
    network.register(
        PROBE, Runnable::run, _ -> CompletableFuture.completedFuture(new RpcMethod.Empty()));
    pacer.setActivityListener(this::handleActivity);
  }

  /** Runs on a sender's thread, so that the first part is paced too. */
  private void handleActivity() {
    if (!isRunning.get() && isRunning.compareAndSet(false, true)) {
      intervalStartNanos = clock.getMonotonicNanos();
      lastActivityNanos = intervalStartNanos;
      updatePeerAndRate();
      loop.execute(this::runTick);
    }
  }

  private void runTick() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - intervalStartNanos >= controller.getInterval().toNanos()) {
      endInterval(nowNanos);
    }
    if (nowNanos - lastActivityNanos >= IDLE_TIMEOUT.toNanos()) {
      isRunning.set(false);
      return;
    }
    peer.ifPresent(this::sendProbe);
    var _ = loop.schedule(PROBE_PERIOD, this::runTick);
  }

  private void endInterval(long nowNanos) {
    UploadPacer.Usage usage = pacer.takeUsage();
    long queuedBytes = unacknowledgedBytes.getAsLong();
    var roundTrips = new LongSummaryStatistics();
    for (Long nanos; (nanos = endedRoundTripNanos.poll()) != null; ) {
      roundTrips.accept(nanos);
    }
    var interval =
        new UploadRateController.Interval(
            nowNanos - intervalStartNanos,
            Math.max(0, usage.sentBytes() + lastUnacknowledgedBytes - queuedBytes),
            usage.wasLimited(),
            roundTrips);
    boolean isActive =
        usage.wasLimited() || interval.deliveredBytes() > 0 || controller.getBytesPerSecond() == 0;
    if (isActive) {
      lastActivityNanos = nowNanos;
      if (peer.isPresent()) {
        controller.updateRate(interval);
        logger.debug("After {}: bytesPerSecond={}", interval, controller.getBytesPerSecond());
      }
    }
    intervalStartNanos = nowNanos;
    lastUnacknowledgedBytes = queuedBytes;
    updatePeerAndRate();
  }

  /** The base of one peer's round trip says nothing about another's. */
  private void updatePeerAndRate() {
    Optional<Address> currentPeer = peerSupplier.get();
    if (!currentPeer.equals(peer)) {
      peer = currentPeer;
      controller = new UploadRateController();
    }
    pacer.setBytesPerSecond(
        peer.isPresent() ? controller.getBytesPerSecond() : UploadPacer.UNLIMITED);
  }

  private void sendProbe(Address address) {
    if (openProbeCount.get() >= MAX_OPEN_PROBE_COUNT) {
      return;
    }
    openProbeCount.incrementAndGet();
    long startNanos = clock.getMonotonicNanos();
    var _ =
        network
            .call(address, PROBE, new RpcMethod.Empty(), PROBE_TIMEOUT)
            .whenComplete(
                (_, failure) -> {
                  openProbeCount.decrementAndGet();
                  if (failure == null || isUnknownMethod(failure)) {
                    endedRoundTripNanos.add(clock.getMonotonicNanos() - startNanos);
                  }
                });
  }

  /** Release 0.4.0 refuses the method, which takes the same round trip. */
  private static boolean isUnknownMethod(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof RpcException rpcFailure
        && rpcFailure.getReason() == RpcException.Reason.UNKNOWN_METHOD;
  }
}
