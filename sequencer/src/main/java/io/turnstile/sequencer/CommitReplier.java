package io.turnstile.sequencer;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers the logged commits of one term: once they are committed, or early, once this node has
 * synced them, so that the origin counts the followers' acknowledgments itself. Owned by the
 * sequencer's event loop.
 */
final class CommitReplier {
  /** An origin that lacks acknowledgments gets the committed position within twice this time. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(5);

  private record LoggedCommit(OriginSession session, long requestId, long position) {}

  private record Sync(long position, long timeNanos) {}

  private final int nodeId;
  private final EventLoop eventLoop;
  private final Clock clock;
  private final EarlyReplyPolicy policy;
  private final Deque<LoggedCommit> unsyncedCommits = new ArrayDeque<>();
  private final Deque<LoggedCommit> syncedCommits = new ArrayDeque<>();
  private final Deque<Sync> uncommittedSyncs = new ArrayDeque<>();

  /** Those with an early reply after the last committed position that they were sent. */
  private final Set<OriginSession> waitingSessions = new LinkedHashSet<>();

  private List<Integer> followerNodeIds = List.of();
  private long committedPosition;
  private long lastEarlyPosition;
  private long lastVoterChangePosition;

  CommitReplier(LeaderTerm.Dependencies dependencies, int nodeId, long committedPosition) {
    this.nodeId = nodeId;
    this.committedPosition = committedPosition;
    eventLoop = dependencies.eventLoop();
    clock = dependencies.clock();
    policy = new EarlyReplyPolicy(dependencies.configuration().minQuorumDelay());
  }

  /**
   * Returns a position that includes every record that this term has shown to any node, and every
   * commit that an origin can have acknowledged. It may not be committed yet.
   */
  long getReadIndex() {
    return Math.max(committedPosition, lastEarlyPosition);
  }

  CommitProtocol.Progress getProgress() {
    return new CommitProtocol.Progress(committedPosition, lastEarlyPosition, followerNodeIds);
  }

  void setVoters(List<Integer> committedVoterNodeIds) {
    followerNodeIds = committedVoterNodeIds.stream().filter(other -> other != nodeId).toList();
  }

  /** No reply is early until {@code position} is committed, because the voters are in doubt. */
  void addVoterChange(long position) {
    lastVoterChangePosition = position;
  }

  void addCommit(OriginSession session, long requestId, long position) {
    unsyncedCommits.addLast(new LoggedCommit(session, requestId, position));
  }

  /** Returns whether any reply is early. Replies are sent after the running task. */
  boolean handleSynced(long position) {
    if (position <= committedPosition) {
      policy.addQuorumDelay(0);
      return false;
    }
    uncommittedSyncs.addLast(new Sync(position, clock.getMonotonicNanos()));
    long previousEarlyPosition = lastEarlyPosition;
    boolean isEarly =
        policy.shouldReplyEarly()
            && !followerNodeIds.isEmpty()
            && lastVoterChangePosition <= committedPosition;
    while (!unsyncedCommits.isEmpty() && unsyncedCommits.getFirst().position() <= position) {
      LoggedCommit commit = unsyncedCommits.removeFirst();
      // This node's own origin would receive the acknowledgments no sooner than the leader.
      if (isEarly && commit.session().getId().nodeId() != nodeId) {
        lastEarlyPosition = position;
        replyEarly(commit);
      } else {
        syncedCommits.addLast(commit);
      }
    }
    return lastEarlyPosition != previousEarlyPosition;
  }

  void handleCommitted(long position) {
    committedPosition = position;
    while (!uncommittedSyncs.isEmpty() && uncommittedSyncs.getFirst().position() <= position) {
      policy.addQuorumDelay(clock.getMonotonicNanos() - uncommittedSyncs.removeFirst().timeNanos());
    }
    replyToCommitted(syncedCommits);
    replyToCommitted(unsyncedCommits);
  }

  private void replyToCommitted(Deque<LoggedCommit> commits) {
    while (!commits.isEmpty() && commits.getFirst().position() <= committedPosition) {
      LoggedCommit commit = commits.removeFirst();
      commit.session().sendReply(commit.requestId(), new Outcome.Success(commit.position()));
    }
  }

  private void replyEarly(LoggedCommit commit) {
    commit.session().sendEarlyReply(commit.requestId(), commit.position());
    if (waitingSessions.isEmpty()) {
      var _ = eventLoop.schedule(PROGRESS_INTERVAL, this::sendProgress);
    }
    waitingSessions.add(commit.session());
  }

  /** Every response has the committed position, so a busy session needs no further one. */
  private void sendProgress() {
    waitingSessions.removeIf(session -> !session.hasUnconfirmedReply());
    for (OriginSession session : waitingSessions) {
      if (session.getSentCommittedPosition() < committedPosition) {
        session.sendHeartbeatIfIdle(PROGRESS_INTERVAL);
      }
    }
    if (!waitingSessions.isEmpty()) {
      var _ = eventLoop.schedule(PROGRESS_INTERVAL, this::sendProgress);
    }
  }
}
