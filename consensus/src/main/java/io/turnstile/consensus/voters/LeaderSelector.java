package io.turnstile.consensus.voters;

import io.turnstile.log.Membership;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a leader hands over to a faster voter, by a CUSUM test on the voters' {@link
 * QuorumLatency}. Each window adds to a follower's score the logarithm of how much faster it is
 * than the leader, less a margin. So a large difference decides within seconds, a small one only if
 * it lasts, and a single pause never. See journal/leader-placement.md.
 */
public final class LeaderSelector {
  private static final Logger logger = LoggerFactory.getLogger(LeaderSelector.class);
  private static final double MARGIN_RATIO = 1.4;
  private static final double MAX_WINDOW_SCORE = 1;
  private static final double TRANSFER_SCORE = 6;

  /** Added to both latencies, so that a ratio of small ones counts for little. */
  private static final long BASE_MICROS = 1000;

  /** Applies where the work of a joiner or of the other voter on the same host can be the cause. */
  private static final long DISTURBED_BASE_MICROS = 20_000;

  /** Covers four terms of the longest backoff, which thus lasts while its cause does. */
  private static final long TERM_MEMORY_WINDOW_COUNT =
      Duration.ofMinutes(25).dividedBy(LatencyProber.WINDOW);

  private static final long WARM_UP_WINDOW_COUNT =
      Duration.ofSeconds(5).dividedBy(LatencyProber.WINDOW);
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_COUNT = 3;

  private final int nodeId;
  private final Map<Integer, Double> scoresByNodeId = new TreeMap<>();

  /** The first window of each recent term, oldest first. */
  private final Deque<Long> termStartIndexes = new ArrayDeque<>();

  private long windowIndex;
  private long termWindowCount;
  private long term;
  private boolean hasBeenFastInTerm;

  public LeaderSelector(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Called on every voter for each window, unless the cluster is idle. */
  public void startWindow(long currentTerm) {
    windowIndex++;
    termWindowCount++;
    termStartIndexes.removeIf(index -> windowIndex - index > TERM_MEMORY_WINDOW_COUNT);
    if (currentTerm != term) {
      term = currentTerm;
      termStartIndexes.add(windowIndex);
      termWindowCount = 0;
      hasBeenFastInTerm = false;
      scoresByNodeId.clear();
    }
  }

  /** On the leader, scores the window and returns the voter that should lead instead, if any. */
  public Optional<Integer> findSuccessor(
      Map<Integer, Long> microsByNodeId, Membership view, IntPredicate canSucceed) {
    logger.debug("leaderNodeId={} commitMicrosByNodeId={}", nodeId, microsByNodeId);
    Long leaderMicros = microsByNodeId.get(nodeId);
    if (leaderMicros == null) {
      return Optional.empty();
    }
    microsByNodeId.forEach(
        (otherNodeId, micros) -> {
          double baseMicros = isDisturbed(view, otherNodeId) ? DISTURBED_BASE_MICROS : BASE_MICROS;
          double step =
              Math.log((leaderMicros + baseMicros) / (micros + baseMicros) / MARGIN_RATIO);
          double score =
              scoresByNodeId.getOrDefault(otherNodeId, 0.0) + Math.min(step, MAX_WINDOW_SCORE);
          scoresByNodeId.put(otherNodeId, Math.clamp(score, 0, TRANSFER_SCORE));
        });
    Optional<Integer> best =
        microsByNodeId.keySet().stream()
            .filter(canSucceed::test)
            .max(
                Comparator.comparingDouble(this::getScore)
                    .thenComparingLong(other -> -microsByNodeId.getOrDefault(other, 0L)));
    double bestScore = best.map(this::getScore).orElse(MAX_WINDOW_SCORE);
    hasBeenFastInTerm |= termWindowCount >= WARM_UP_WINDOW_COUNT && bestScore == 0;
    if (bestScore < TRANSFER_SCORE || isBackingOff()) {
      return Optional.empty();
    }
    logger.info(
        "nodeId={} should be a faster leader than nodeId={}: commitMicrosByNodeId={}",
        best.orElseThrow(),
        nodeId,
        microsByNodeId);
    return best;
  }

  /**
   * A leader that has been slow throughout its term may be slowed by the role, as its successor
   * would be.
   */
  private boolean isBackingOff() {
    int backoffCount = Math.clamp(termStartIndexes.size() - 1, 0, MAX_BACKOFF_COUNT);
    return !hasBeenFastInTerm
        && termWindowCount < WARM_UP_WINDOW_COUNT * Math.powExact(BACKOFF_FACTOR, backoffCount);
  }

  private boolean isDisturbed(Membership view, int otherNodeId) {
    Optional<String> host = findHost(view, nodeId);
    return view.members().stream()
        .filter(member -> member.isJoining() || member.nodeId() == otherNodeId)
        .anyMatch(member -> host.equals(Optional.of(member.getPeerAddress().host())));
  }

  private double getScore(int otherNodeId) {
    return scoresByNodeId.getOrDefault(otherNodeId, 0.0);
  }

  private static Optional<String> findHost(Membership view, int nodeId) {
    return view.findMember(nodeId).map(member -> member.getPeerAddress().host());
  }
}
