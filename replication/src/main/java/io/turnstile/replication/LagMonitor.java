package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Finds out which position this node should have reached by now. An upstream node cannot report its
 * own lag, so the voters are probed in turn. Confined to the tail's event loop.
 */
final class LagMonitor {
  /** A position is due this many ticks after this node learned that it is committed. */
  private static final int DUE_TICK_COUNT = 3;

  private static final int MIN_PROBE_INTERVAL_TICKS = 2;

  /**
   * Lengthens the interval in a large cluster, so that all nodes send 250 probes a second at most.
   */
  private static final int MEMBERS_PER_INTERVAL_TICK = 25;

  private final TailContext context;
  private final int nodeId;

  /** Receives the end of a voter's log, and the probe's round trip in nanoseconds. */
  private final ObjLongConsumer<LogPosition> onVoterEnd;

  private final Deque<LogPosition> knownPositions = new ArrayDeque<>();
  private LogPosition duePosition = LogPosition.ZERO;
  private int remainingTickCount;
  private long probeCount;

  LagMonitor(TailContext context, int nodeId, ObjLongConsumer<LogPosition> onVoterEnd) {
    this.context = context;
    this.nodeId = nodeId;
    this.onVoterEnd = onVoterEnd;
  }

  LogPosition getDuePosition() {
    return duePosition;
  }

  void runTick(Membership membership) {
    knownPositions.add(context.appender().getKnownCommittedPosition());
    if (knownPositions.size() >= DUE_TICK_COUNT) {
      duePosition = knownPositions.remove();
    }
    if (--remainingTickCount > 0) {
      return;
    }
    remainingTickCount =
        Math.max(MIN_PROBE_INTERVAL_TICKS, membership.members().size() / MEMBERS_PER_INTERVAL_TICK);
    List<Member> voters =
        membership.members().stream()
            .filter(member -> member.isVoter() && member.isLive() && member.nodeId() != nodeId)
            .toList();
    if (!voters.isEmpty()) {
      probeVoter(voters.get(Math.floorMod(nodeId + probeCount++, voters.size())));
    }
  }

  private void probeVoter(Member voter) {
    Clock clock = context.environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    context
        .eventLoop()
        .onCompletion(
            TailProtocol.sendProbe(context.network(), voter),
            status ->
                status
                    .bounds()
                    .ifPresent(
                        bounds -> {
                          LogPosition end = bounds.end().position();
                          context
                              .appender()
                              .raiseKnownCommittedPosition(end, status.recoveryCount());
                          onVoterEnd.accept(end, clock.getMonotonicNanos() - startNanos);
                        }),
            _ -> remainingTickCount = Math.min(remainingTickCount, MIN_PROBE_INTERVAL_TICKS));
  }
}
