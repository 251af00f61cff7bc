package io.turnstile.consensus.core;

import io.turnstile.consensus.core.ConsensusProtocol.ProbeRequest;
import io.turnstile.log.Voter;
import io.turnstile.transport.RpcException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node has lost its leader.
 *
 * <p>An append counts as contact only as of the time at which the leader last heard a majority: by
 * their responses, and by their probes, which use the same connections as commits. A leader that
 * can send, but cannot receive or accept connections, therefore times out like a dead one. A
 * refused probe, or the answer that the node no longer leads, shortens the timeout.
 */
public final class LeaderMonitor {
  private static final Logger logger = LoggerFactory.getLogger(LeaderMonitor.class);
  private static final long LONG_AGO_TICK = Integer.MIN_VALUE;
  private static final Duration MIN_SILENCE_AFTER_EXIT = Duration.ofMillis(75);

  private final RaftNode node;
  private final AdaptiveTimeout timeout;

  /** The nodes to which the last probe has failed. */
  private final Set<Integer> unreachableNodeIds = new HashSet<>();

  private int leaderNodeId;
  private long leaderTerm;
  private long lastContactTick;
  private boolean hasLeaderExited;
  private boolean isProbeDue;

  private long lastTimeoutTick = LONG_AGO_TICK;
  private long lastLeaderChangeTick = LONG_AGO_TICK;

  /** When a leader last answered a probe that it had left unanswered until its timeout. */
  private long lastLateAnswerTick = LONG_AGO_TICK;

  LeaderMonitor(RaftNode node) {
    this.node = node;
    timeout = new AdaptiveTimeout(node.getTuning());
  }

  /** Returns the node that last acted as the leader, or 0. */
  public int getLeaderNodeId() {
    return leaderNodeId;
  }

  public boolean hasContactWithin(Duration duration) {
    return leaderNodeId != 0 && !node.hasElapsed(lastContactTick, duration);
  }

  boolean hasLostLeader() {
    return node.getLeader().isEmpty()
        && (leaderNodeId == 0
            || (hasLeaderExited && !hasContactWithin(MIN_SILENCE_AFTER_EXIT))
            || hasTimedOut());
  }

  /** On the leader, returns {@link ConsensusProtocol.AppendRequest#isLeaderNew}. */
  boolean isLeaderNew() {
    return !node.hasElapsed(lastLeaderChangeTick, node.getTuning().gapWindow());
  }

  /** The parameters are those of {@link ConsensusProtocol.AppendRequest}. */
  void recordContact(int nodeId, long quorumSilenceTicks, boolean isLeaderNew) {
    long contactTick = node.getTick() - quorumSilenceTicks;
    boolean isFirstContact = leaderTerm != node.getTerm();
    if (isFirstContact) {
      timeout.restartMeasurement(node.getTick());
      lastLeaderChangeTick = node.getTick();
      detectFalseElection();
    } else if (contactTick > lastContactTick) {
      timeout.recordGap(node.getTick(), contactTick - lastContactTick, quorumSilenceTicks);
    }
    if (isFirstContact || contactTick > lastContactTick) {
      lastContactTick = contactTick;
      hasLeaderExited = false;
    }
    timeout.setLeaderNew(isLeaderNew);
    leaderNodeId = nodeId;
    leaderTerm = node.getTerm();
    isProbeDue = true;
  }

  void recordOwnStepDown() {
    hasLeaderExited = true;
  }

  void onTick() {
    if (node.getLeader().isPresent()) {
      recordContact(node.getNodeId(), 0, isLeaderNew());
    } else if (leaderNodeId != node.getNodeId()
        && (isProbeDue || !(hasContactWithin(MIN_SILENCE_AFTER_EXIT) || hasLostLeader()))) {
      isProbeDue = false;
      sendProbe(leaderNodeId);
    }
    if (hasTimedOut()) {
      lastTimeoutTick = node.getTick();
    }
  }

  boolean isUnreachable(int nodeId) {
    return unreachableNodeIds.contains(nodeId);
  }

  void sendProbe(int nodeId) {
    Voter peer = node.getIo().findPeer(nodeId).orElse(null);
    if (peer == null) {
      return;
    }
    long contactTick = lastContactTick;
    boolean isLeaderProbe = nodeId == leaderNodeId;
    long sendTick = node.getTick();
    Runnable recordExit =
        () -> hasLeaderExited |= nodeId == leaderNodeId && contactTick == lastContactTick;
    node.getIo()
        .send(
            peer,
            ConsensusProtocol.PROBE,
            new ProbeRequest(nodeId, node.getNodeId()),
            ConsensusTuning.RPC,
            response -> {
              unreachableNodeIds.remove(nodeId);
              if (isLeaderProbe
                  && sendTick + 1 < lastTimeoutTick
                  && !node.hasElapsed(contactTick, node.getTuning().election())) {
                lastLateAnswerTick = node.getTick();
                detectFalseElection();
              }
              if (!response.isLeader()) {
                recordExit.run();
              }
            },
            failure -> {
              unreachableNodeIds.add(nodeId);
              if (!(failure instanceof RpcException e
                  && e.getReason() == RpcException.Reason.TIMEOUT)) {
                recordExit.run();
              }
            });
  }

  private boolean hasTimedOut() {
    return node.getTick() - lastContactTick >= timeout.getTimeoutTicks(node.getTick());
  }

  /** The late answer can arrive before or after the successor's first message. */
  private void detectFalseElection() {
    Duration maxTimeout = node.getTuning().election();
    if (!node.hasElapsed(Math.min(lastLateAnswerTick, lastLeaderChangeTick), maxTimeout)
        && timeout.recordFalseElection(node.getTick())) {
      logger.info(
          "The deposed leader was only paused; using timeoutMillis={} for {} minutes",
          maxTimeout.toMillis(),
          AdaptiveTimeout.BACKOFF_PERIOD.toMinutes());
    }
  }
}
