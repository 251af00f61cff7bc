package io.turnstile.server;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The share of new connections that a load balancer should give this node. It rises slowly once the
 * node is ready, and falls while its commits are slower than its peers'. It follows the present
 * ratio and accumulates nothing, because connections move only as their pools replace them. See
 * journal/load-balancing.md.
 */
final class LoadWeight {
  static final Duration UPDATE_PERIOD = Duration.ofMillis(500);

  /** Keeps a few connections, whose commits show when the node has recovered. */
  private static final double MIN_PERCENT = 5;

  private static final double MAX_PERCENT = 100;
  private static final double MAX_INCREASE_PERCENT =
      MAX_PERCENT / Duration.ofSeconds(15).dividedBy(UPDATE_PERIOD);
  private static final double TOLERATED_RATIO = 1.5;
  private static final long TOLERATED_MICROS = 2000;
  private static final int PEER_SAMPLE_COUNT = 7;

  private final Deque<Long> peerMicros = new ArrayDeque<>();
  private volatile double percent = MIN_PERCENT;

  /** Any thread may call this; one thread calls the other methods. */
  int getPercent() {
    return (int) Math.round(percent);
  }

  /** Zero stands for a peer without commits. */
  void addPeerLatency(long latencyMicros) {
    peerMicros.addLast(latencyMicros);
    if (peerMicros.size() > PEER_SAMPLE_COUNT) {
      peerMicros.removeFirst();
    }
  }

  void updatePercent(boolean isReady, long latencyMicros) {
    List<Long> samples = peerMicros.stream().filter(micros -> micros > 0).sorted().toList();
    double speedRatio =
        samples.isEmpty()
            ? 1
            : (TOLERATED_RATIO * samples.get(samples.size() / 2) + TOLERATED_MICROS)
                / Math.max(1, latencyMicros);
    double targetPercent = isReady ? MAX_PERCENT * speedRatio * speedRatio : 0;
    double limitPercent = Math.min(MAX_PERCENT, percent + MAX_INCREASE_PERCENT);
    percent = Math.clamp(targetPercent, MIN_PERCENT, limitPercent);
  }
}
