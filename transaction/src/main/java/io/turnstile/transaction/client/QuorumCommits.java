package io.turnstile.transaction.client;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.AcknowledgmentPoll;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Completes the commits that the sequencer has answered with {@link Outcome.Synced}. One is
 * committed once the sequencer reports that, or once enough followers for a majority with the
 * sequencer have acknowledged it in the session's term. The origin polls the fastest followers for
 * copies of those acknowledgments. See journal/origin-quorum.md. Owned by the origin's event loop.
 */
final class QuorumCommits {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
  private static final long RETRY_DELAY_NANOS = 500_000_000;

  /** In the first decisions of each period, all followers are polled and ranked. */
  private static final int PERIOD_DECISION_COUNT = 512;

  private static final int RANKING_DECISION_COUNT = 32;

  /** A new period begins after the sequencer has preceded the polled followers this often. */
  private static final int MAX_FALLBACK_COUNT = 32;

  private record SyncedCommit(PendingOperation pending, long position) {}

  private static final class Follower {
    final int nodeId;

    /** The end of what it has acknowledged in the session's term. */
    long position;

    int pollCount;
    long retryNanos;

    /** The number of ranked decisions that it took part in, halved in each period. */
    int score;

    Follower(int nodeId, long nowNanos) {
      this.nodeId = nodeId;
      retryNanos = nowNanos;
    }
  }

  private final OriginContext context;
  private final int nodeId;
  private final Deque<SyncedCommit> commits = new ArrayDeque<>();

  /** The voters other than the sequencer, the fastest first. */
  private final List<Follower> followers = new ArrayList<>();

  private List<Integer> followerNodeIds = List.of();
  private long term;
  private long committedPosition;
  private long earlyPosition;

  /** The end of what this node has counted on a majority in the session's term. */
  private long acknowledgedPosition;

  private int decisionCount;
  private int fallbackCount;

  QuorumCommits(OriginContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
  }

  /** Follows {@link #removeAll} of the previous session. */
  void startSession(long sessionTerm) {
    term = sessionTerm;
    committedPosition = 0;
    acknowledgedPosition = 0;
    setFollowers(List.of());
  }

  /** Positions ascend within a session. {@link #handleProgress} of the same response follows. */
  void addCommit(PendingOperation pending, long position) {
    commits.addLast(new SyncedCommit(pending, position));
  }

  /** Returns a committed position that covers each commit acknowledged in this session. */
  LogPosition getCommittedPosition() {
    return new LogPosition(Math.max(committedPosition, acknowledgedPosition));
  }

  boolean isEmpty() {
    return commits.isEmpty();
  }

  /** Removes and returns the undecided commits, oldest first. */
  List<PendingOperation> removeAll() {
    List<PendingOperation> removed = commits.stream().map(SyncedCommit::pending).toList();
    commits.clear();
    return removed;
  }

  void handleProgress(CommitProtocol.Progress progress) {
    committedPosition = progress.committedPosition();
    earlyPosition = progress.earlyPosition();
    if (!progress.followerNodeIds().equals(followerNodeIds)) {
      setFollowers(progress.followerNodeIds());
    }
    if (!commits.isEmpty()) {
      sendPolls();
      completeCommits();
    }
  }

  private void setFollowers(List<Integer> nodeIds) {
    followerNodeIds = nodeIds;
    followers.clear();
    nodeIds.forEach(other -> followers.add(new Follower(other, context.getNowNanos())));
    decisionCount = 0;
    fallbackCount = 0;
  }

  private int getRequiredFollowerCount() {
    return (followers.size() + 1) / 2;
  }

  private void completeCommits() {
    long[] positions =
        followers.stream().mapToLong(follower -> follower.position).sorted().toArray();
    long quorumPosition =
        positions.length == 0 ? 0 : positions[positions.length - getRequiredFollowerCount()];
    long endPosition = Math.max(committedPosition, quorumPosition);
    // A follower then publishes the batches without waiting for the leader's next append.
    long countedPosition = Math.min(quorumPosition, earlyPosition);
    acknowledgedPosition = Math.max(acknowledgedPosition, countedPosition);
    if (countedPosition >= commits.getFirst().position() && followerNodeIds.contains(nodeId)) {
      context.onQuorumCommit().accept(new EntryId(term, new LogPosition(countedPosition)));
    }
    long lastPosition = 0;
    while (!commits.isEmpty() && commits.getFirst().position() <= endPosition) {
      SyncedCommit commit = commits.removeFirst();
      lastPosition = commit.position();
      if (lastPosition > committedPosition) {
        context.statistics().quorumCommitCount.increment();
      }
      commit.pending().outcome.complete(new Outcome.Success(lastPosition));
    }
    if (lastPosition > 0) {
      recordDecision(lastPosition, lastPosition > quorumPosition);
    }
  }

  private void recordDecision(long position, boolean isFallback) {
    if (decisionCount < RANKING_DECISION_COUNT) {
      followers.forEach(follower -> follower.score += follower.position >= position ? 1 : 0);
    } else if (isFallback) {
      fallbackCount++;
    }
    if (++decisionCount == RANKING_DECISION_COUNT) {
      followers.sort(Comparator.comparingInt(follower -> -follower.score));
      followers.forEach(follower -> follower.score /= 2);
    } else if (decisionCount == PERIOD_DECISION_COUNT || fallbackCount == MAX_FALLBACK_COUNT) {
      decisionCount = 0;
      fallbackCount = 0;
    }
  }

  /** Renews half of a follower's polls at a time, so that they share a packet. */
  private void sendPolls() {
    int polledCount =
        decisionCount < RANKING_DECISION_COUNT ? followers.size() : getRequiredFollowerCount();
    for (Follower follower : followers.subList(0, polledCount)) {
      if (follower.pollCount <= ConsensusProtocol.ACKNOWLEDGMENT_POLL_COUNT / 2
          && context.getNowNanos() - follower.retryNanos >= 0) {
        Optional<Member> member =
            context.membershipView().getMembership().orElseThrow().findMember(follower.nodeId);
        while (member.isPresent()
            && follower.pollCount < ConsensusProtocol.ACKNOWLEDGMENT_POLL_COUNT) {
          sendPoll(follower, member.get());
        }
      }
    }
  }

  private void sendPoll(Follower follower, Member member) {
    follower.pollCount++;
    context
        .eventLoop()
        .onCompletion(
            context
                .network()
                .call(
                    member.getPeerAddress(),
                    ConsensusProtocol.AWAIT_ACKNOWLEDGMENT,
                    new AcknowledgmentPoll(follower.nodeId, nodeId),
                    POLL_TIMEOUT),
            entry -> {
              follower.pollCount--;
              handleAcknowledgment(follower.nodeId, entry);
            },
            _ -> {
              follower.pollCount--;
              follower.retryNanos = context.getNowNanos() + RETRY_DELAY_NANOS;
            });
  }

  /** The poll can be from an earlier session, since a follower answers the oldest one first. */
  private void handleAcknowledgment(int followerNodeId, EntryId entry) {
    for (Follower follower : followers) {
      if (follower.nodeId == followerNodeId && entry.term() == term) {
        follower.position = Math.max(follower.position, entry.position().value());
      }
    }
    if (!commits.isEmpty()) {
      completeCommits();
    }
  }
}
