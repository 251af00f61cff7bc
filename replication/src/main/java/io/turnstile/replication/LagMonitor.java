package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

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

  private final Network network;
  private final EventLoop eventLoop;
  private final BatchAppender appender;
  private final int nodeId;
  private final Deque<LogPosition> knownPositions = new ArrayDeque<>();
  private LogPosition duePosition = LogPosition.ZERO;
  private int remainingTickCount;
  private long probeCount;

  LagMonitor(Network network, EventLoop eventLoop, BatchAppender appender, int nodeId) {
    this.network = network;
    this.eventLoop = eventLoop;
    this.appender = appender;
    this.nodeId = nodeId;
  }

  LogPosition getDuePosition() {
    return duePosition;
  }

  void runTick(Membership membership) {
    knownPositions.add(appender.getKnownCommittedPosition());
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
      eventLoop.onCompletion(
          TailProtocol.sendProbe(
              network, voters.get(Math.floorMod(nodeId + probeCount++, voters.size()))),
          status ->
              status
                  .bounds()
                  .ifPresent(
                      bounds ->
                          appender.raiseKnownCommittedPosition(
                              bounds.end().position(), status.recoveryCount())),
          _ -> remainingTickCount = Math.min(remainingTickCount, MIN_PROBE_INTERVAL_TICKS));
    }
  }
}
