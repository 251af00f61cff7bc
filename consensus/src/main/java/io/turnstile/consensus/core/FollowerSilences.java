package io.turnstile.consensus.core;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * For how long each follower had made no progress when this node last stopped leading. Its next
 * term continues that count, so that frequent elections do not postpone the replacement of a voter.
 */
final class FollowerSilences {
  /** After a longer time without leadership, a follower has probably returned meanwhile. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  private final RaftNode node;
  private Map<Integer, Long> silenceTicksByNodeId = new TreeMap<>();
  private long termEndTick;

  FollowerSilences(RaftNode node) {
    this.node = node;
  }

  void recordTermEnd(Map<Integer, Long> finalSilenceTicksByNodeId) {
    silenceTicksByNodeId = finalSilenceTicksByNodeId;
    termEndTick = node.getTick();
  }

  /** Returns the count of {@code nodeId}, or 0 if it has none or this term has already taken it. */
  long takeSilenceTicks(int nodeId) {
    Long silenceTicks = silenceTicksByNodeId.remove(nodeId);
    return silenceTicks == null || node.hasElapsed(termEndTick, RETENTION) ? 0 : silenceTicks;
  }
}
