package io.turnstile.consensus.voters;

import io.turnstile.consensus.core.ConsensusProtocol.PingResponse;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Measures this node's {@link QuorumLatency} while the cluster commits at any rate, by pinging the
 * voters in turn. Only voters do, and an idle cluster sends no pings.
 */
public final class LatencyProber {
  static final Duration WINDOW = Duration.ofMillis(500);
  private static final Duration PING_INTERVAL = Duration.ofMillis(25);

  /** Fewer than {@link LeaderSelector} needs for a transfer, so that one write causes none. */
  private static final int IDLE_WINDOW_COUNT = 4;

  /** Below this, the load is light, or a slow leader holds the clients back. */
  private static final int MIN_BUSY_WINDOW_RECORD_COUNT = 16;

  /** Added to all latencies at a low commit rate, where wake-ups from sleep states dominate. */
  private static final long LOW_RATE_BASE_MICROS = 20_000;

  private record Sample(PingResponse response, long roundTripMicros) {}

  private final RaftNode node;
  private final Clock clock;
  private final EventLoop loop;
  private final Function<Voter, CompletableFuture<PingResponse>> sendPing;
  private final LongSupplier lastFlushNanos;
  private final Consumer<Map<Integer, Long>> onWindow;
  private QuorumLatency latency = new QuorumLatency();
  private final Map<Integer, Long> microsByNodeId = new TreeMap<>();
  private volatile PingResponse ownReport = new PingResponse(Optional.empty());
  private long windowStartNanos;
  private long windowStartPosition;
  private int pingCount;

  /** The windows since the last one with a commit, up to {@link #IDLE_WINDOW_COUNT}. */
  private int emptyWindowCount = IDLE_WINDOW_COUNT;

  /** {@code onWindow} receives this node's and its peers' latencies unless the cluster is idle. */
  public LatencyProber(
      RaftNode node,
      Clock clock,
      EventLoop loop,
      Function<Voter, CompletableFuture<PingResponse>> sendPing,
      LongSupplier lastFlushNanos,
      Consumer<Map<Integer, Long>> onWindow) {
    this.node = node;
    this.clock = clock;
    this.loop = loop;
    this.sendPing = sendPing;
    this.lastFlushNanos = lastFlushNanos;
    this.onWindow = onWindow;
  }

  /** Runs on any thread. */
  public PingResponse getReport() {
    return ownReport;
  }

  public void start() {
    windowStartPosition = getCommittedPosition();
    var _ = loop.schedule(WINDOW, this::startWindow);
  }

  private void startWindow() {
    long position = getCommittedPosition();
    long recordCount = position - windowStartPosition;
    emptyWindowCount = recordCount > 0 ? 0 : Math.min(emptyWindowCount + 1, IDLE_WINDOW_COUNT);
    windowStartPosition = position;
    windowStartNanos = clock.getMonotonicNanos();
    ownReport = new PingResponse(latency.getMicros(node.getLog().getState().voters().size()));
    latency = new QuorumLatency();
    recordReport(node.getNodeId(), ownReport);
    var window = new TreeMap<>(microsByNodeId);
    microsByNodeId.clear();
    if (emptyWindowCount < IDLE_WINDOW_COUNT && node.isVoter()) {
      if (recordCount < MIN_BUSY_WINDOW_RECORD_COUNT) {
        window.replaceAll((_, micros) -> micros + LOW_RATE_BASE_MICROS);
      }
      onWindow.accept(window);
      runTick();
    } else {
      var _ = loop.schedule(WINDOW, this::startWindow);
    }
  }

  private void runTick() {
    long dueNanos = clock.getMonotonicNanos() + PING_INTERVAL.toNanos();
    pingNextVoter();
    latency.recordFlush(TimeUnit.NANOSECONDS.toMicros(lastFlushNanos.getAsLong()));
    var _ =
        loop.schedule(
            PING_INTERVAL,
            () -> {
              latency.recordTimerDelay(getMicrosSince(dueNanos));
              if (clock.getMonotonicNanos() - windowStartNanos < WINDOW.toNanos()) {
                runTick();
              } else {
                startWindow();
              }
            });
  }

  private void pingNextVoter() {
    List<Voter> peers =
        node.getLog().getState().voters().stream()
            .filter(voter -> voter.nodeId() != node.getNodeId())
            .toList();
    if (!peers.isEmpty()) {
      Voter peer = peers.get(Math.floorMod(pingCount++, peers.size()));
      long startNanos = clock.getMonotonicNanos();
      // The sample is taken on the network's thread, so that it omits the event loop's work.
      loop.onCompletion(
          sendPing.apply(peer).thenApply(report -> new Sample(report, getMicrosSince(startNanos))),
          sample -> {
            latency.recordRoundTrip(peer.nodeId(), sample.roundTripMicros);
            recordReport(peer.nodeId(), sample.response);
          },
          _ -> {});
    }
  }

  private void recordReport(int nodeId, PingResponse report) {
    report.commitMicros().ifPresent(micros -> microsByNodeId.put(nodeId, micros));
  }

  private long getMicrosSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - startNanos);
  }

  private long getCommittedPosition() {
    return node.getLog().getState().committed().position().value();
  }
}
