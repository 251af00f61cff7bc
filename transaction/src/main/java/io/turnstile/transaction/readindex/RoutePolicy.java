package io.turnstile.transaction.readindex;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Decides whether a round asks the voters (a direct round) or the parent (a relayed round). A
 * direct round is faster, so each node that does not vote has an equal share of a fixed budget of
 * them. See journal/read-index-tree.md. Owned by the origin's event loop.
 */
final class RoutePolicy {
  /** A direct round during a stall of the leader is no measure of the round trip. */
  private static final long MAX_ROUND_TRIP_NANOS = 100_000_000;

  /** An idle node accumulates the budget of this many direct rounds. */
  private static final int BURST_ROUND_COUNT = 8;

  /** Four followers share the calls of a round that omits the sequencer. */
  private static final int FOLLOWER_BUDGET_FACTOR = 4;

  /** Covers a relayed round of the fourth level, with the waits for each ancestor's next round. */
  private static final int TIMEOUT_ROUND_TRIP_COUNT = 10;

  /** Exceeds a usual garbage collection pause. */
  private static final long MIN_TIMEOUT_NANOS = 20_000_000;

  /** The tail leaves a silent parent after about this time. */
  private static final long MAX_TIMEOUT_NANOS = 250_000_000;

  private final Supplier<ReadIndexRouting> routing;
  private final int nodeId;

  /** The result of the last {@link #findParent}. */
  private Optional<Member> parent = Optional.empty();

  /** The serving nodes that share the budget, as of the last {@link #findParent}. */
  private int nonVoterCount;

  /** The smoothed duration of a direct round; 0 before the first. */
  private long roundTripNanos;

  /** The budget permits a direct round from this time on. */
  private long nextDirectNanos;

  private long lastRelayedNanos;

  /** Whether the last finished call to the parent failed or timed out. */
  private boolean isParentFailing;

  RoutePolicy(Supplier<ReadIndexRouting> routing, int nodeId, long nowNanos) {
    this.routing = routing;
    this.nodeId = nodeId;
    nextDirectNanos = nowNanos;
    lastRelayedNanos = nowNanos;
  }

  /** Returns the parent for the next round, which a voter does not have. */
  Optional<Member> findParent(Membership view) {
    OptionalInt parentNodeId = routing.get().parentNodeId().get();
    parent = Optional.empty();
    nonVoterCount = 0;
    if (parentNodeId.isEmpty()) {
      return parent;
    }
    boolean isVoter = false;
    for (Member member : view.members()) {
      isVoter |= member.nodeId() == nodeId && member.isVoter();
      nonVoterCount += !member.isVoter() && member.isServing() ? 1 : 0;
      if (member.nodeId() == parentNodeId.getAsInt()) {
        parent = Optional.of(member);
      }
    }
    if (isVoter) {
      parent = Optional.empty();
    }
    return parent;
  }

  /** Follows {@link #findParent}. */
  boolean permitsDirectRound(long nowNanos) {
    return !hasWorkingParent() || nowNanos - nextDirectNanos >= 0;
  }

  private boolean hasWorkingParent() {
    return parent.isPresent() && !isParentFailing;
  }

  /** Returns whether a direct round also calls a failing parent, to notice its recovery. */
  boolean isProbeDue(long nowNanos) {
    return isParentFailing && nowNanos - lastRelayedNanos >= getParentTimeout().toNanos();
  }

  /**
   * Returns the time until the next round may start, while no direct one is permitted. Two relayed
   * rounds start in each round trip, except when a direct round would overtake them.
   */
  long getRoundDelayNanos(long nowNanos) {
    long directDelayNanos = nextDirectNanos - nowNanos;
    return directDelayNanos <= roundTripNanos
        ? directDelayNanos
        : lastRelayedNanos + roundTripNanos / 2 - nowNanos;
  }

  Duration getParentTimeout() {
    return Duration.ofNanos(
        Math.clamp(
            TIMEOUT_ROUND_TRIP_COUNT * roundTripNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS));
  }

  void recordDirectStart(long nowNanos, boolean prefersFollowers) {
    if (hasWorkingParent()) {
      double budget = routing.get().directRoundBudget();
      // The larger budget replaces the children's calls, so it never adds to them.
      if (prefersFollowers && nonVoterCount <= FOLLOWER_BUDGET_FACTOR * budget) {
        budget *= FOLLOWER_BUDGET_FACTOR;
      }
      long intervalNanos = (long) (roundTripNanos * nonVoterCount / budget);
      long burstStartNanos = nowNanos - BURST_ROUND_COUNT * intervalNanos;
      nextDirectNanos =
          (nextDirectNanos - burstStartNanos > 0 ? nextDirectNanos : burstStartNanos)
              + intervalNanos;
    }
  }

  void recordDirectDuration(long durationNanos) {
    long sampleNanos = Math.min(durationNanos, MAX_ROUND_TRIP_NANOS);
    roundTripNanos += roundTripNanos == 0 ? sampleNanos : (sampleNanos - roundTripNanos) / 8;
  }

  void recordRelayedStart(long nowNanos) {
    lastRelayedNanos = nowNanos;
  }

  void recordRelayedResult(boolean isSuccess) {
    isParentFailing = !isSuccess;
  }
}
