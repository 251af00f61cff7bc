package io.turnstile.transaction.readindex;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.LogReport;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Registration;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.readindex.ReadIndexProtocol.ReadIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a read index in one round trip, without a clock. The origin asks a majority of voters for
 * their terms, and the leader adds its committed position. If none of them has seen a later term
 * after the read began, then no later leader had been elected by then, and that position covers
 * every acknowledged commit. A majority's {@link LogReport}s can replace the leader's position; if
 * they are late or missing, the poll asks the leader too. See journal/strict-reads.md. Owned by the
 * origin's event loop.
 */
final class QuorumReads {
  private static final Duration TERM_TIMEOUT = Duration.ofSeconds(1);

  /** The voters get as long again as the leader took, and at least this long. */
  private static final long MIN_GRACE_NANOS = 5_000_000;

  /** A poll during a stall of the leader is no measure of when a follower is late. */
  private static final long MAX_HEDGE_DELAY_NANOS = 100_000_000;

  /** Bridges the short backoffs and pauses of early replies that a stalled voter causes. */
  private static final long FOLLOWER_MODE_NANOS = 1_000_000_000;

  private final class Poll {
    private final long term;
    private final List<Member> voters;
    private final Consumer<Optional<ReadIndex>> callback;
    private final long startNanos = context.getNowNanos();
    private final List<Integer> confirmingNodeIds = new ArrayList<>();
    private final Map<Integer, LogReport> logReports = new LinkedHashMap<>();

    /** The sequencer, if the poll began without it. */
    private final Optional<Member> omittedLeader;

    private boolean isLeaderAsked;
    private int outstandingCallCount;
    private @Nullable LeaderReport report;
    private @Nullable Registration graceTimer;
    private @Nullable Registration hedgeTimer;

    /** Once set, the callback has been called or is running, and responses are ignored. */
    private boolean isFinished;

    Poll(
        long term,
        List<Member> voters,
        Optional<Member> omittedLeader,
        Consumer<Optional<ReadIndex>> callback) {
      this.omittedLeader = omittedLeader;
      isLeaderAsked = omittedLeader.isEmpty();
      this.term = term;
      this.voters = voters;
      this.callback = callback;
    }

    private void requestTerm(Member voter) {
      if (voter.nodeId() == nodeId) {
        addResponse(nodeId, context.ownTerm().get());
        return;
      }
      outstandingCallCount++;
      context.statistics().voterCallCount.increment();
      context
          .eventLoop()
          .onCompletion(
              context
                  .network()
                  .call(
                      voter.getPeerAddress(),
                      ConsensusProtocol.GET_TERM,
                      new ConsensusProtocol.TermRequest(voter.nodeId()),
                      TERM_TIMEOUT),
              response -> finishCall(voter.nodeId(), response),
              _ -> finishCall(voter.nodeId(), TermResponse.UNKNOWN));
    }

    private void finishCall(int voterNodeId, TermResponse response) {
      if (!isFinished) {
        outstandingCallCount--;
        addResponse(voterNodeId, response);
        resolveReadIndex();
      }
    }

    private void addResponse(int voterNodeId, TermResponse response) {
      long voterTerm = response.term().orElse(Long.MAX_VALUE);
      if (voterTerm <= term) {
        confirmingNodeIds.add(voterNodeId);
      }
      if (voterTerm == term && response.leaderReport().isPresent()) {
        report = response.leaderReport().get();
      }
      if (voterTerm == term) {
        response.logReport().ifPresent(logReport -> logReports.put(voterNodeId, logReport));
      }
    }

    private void resolveReadIndex() {
      if (report != null && isConfirmed(report)) {
        finishWithLeaderReport(report);
      } else if (hasMajorityOfLogReports()) {
        finishWithLogReports();
      } else if (!isLeaderAsked) {
        if (outstandingCallCount == 0) {
          askOmittedLeader();
        } else if (hedgeTimer == null) {
          hedgeTimer =
              context
                  .eventLoop()
                  .schedule(Duration.ofNanos(hedgeDelayNanos), this::askOmittedLeader);
        }
      } else if (outstandingCallCount == 0) {
        fail();
      } else if (report != null && graceTimer == null) {
        long graceNanos = Math.max(MIN_GRACE_NANOS, context.getNowNanos() - startNanos);
        graceTimer = context.eventLoop().schedule(Duration.ofNanos(graceNanos), this::fail);
      }
    }

    private void askOmittedLeader() {
      if (!isLeaderAsked) {
        isLeaderAsked = true;
        requestTerm(omittedLeader.orElseThrow());
        resolveReadIndex();
      }
    }

    private boolean isConfirmed(LeaderReport leaderReport) {
      return isMajority(confirmingNodeIds, leaderReport.voterNodeIds());
    }

    private boolean hasMajorityOfLogReports() {
      List<Integer> voterNodeIds = null;
      for (LogReport logReport : logReports.values()) {
        if (voterNodeIds != null && !voterNodeIds.equals(logReport.voterNodeIds())) {
          return false;
        }
        voterNodeIds = logReport.voterNodeIds();
      }
      return voterNodeIds != null && isMajority(logReports.keySet(), voterNodeIds);
    }

    private void finishWithLeaderReport(LeaderReport leaderReport) {
      boolean hasEarlyReplies = leaderReport.earlyPosition() > leaderReport.position();
      if (omittedLeader.isPresent()) {
        selector.recordFollowerPollFailure();
      } else {
        hedgeDelayNanos = Math.min(2 * (context.getNowNanos() - startNanos), MAX_HEDGE_DELAY_NANOS);
      }
      selector.recordLeaderReport(hasEarlyReplies);
      finish(
          Optional.of(
              hasEarlyReplies
                  ? new ReadIndex(term, leaderReport.earlyPosition(), /* isCommitted= */ false)
                  : new ReadIndex(term, leaderReport.position(), /* isCommitted= */ true)));
    }

    private void finishWithLogReports() {
      long position = 0;
      for (LogReport logReport : logReports.values()) {
        position = Math.max(position, logReport.syncedPosition());
      }
      selector.recordFollowerPollSuccess();
      followerModeEndNanos = context.getNowNanos() + FOLLOWER_MODE_NANOS;
      context.statistics().followerPollCount.increment();
      finish(Optional.of(new ReadIndex(term, position, /* isCommitted= */ false)));
    }

    private void fail() {
      if (omittedLeader.isPresent()) {
        selector.recordFollowerPollFailure();
      }
      finish(Optional.empty());
    }

    private void finish(Optional<ReadIndex> readIndex) {
      isFinished = true;
      for (Member voter : voters) {
        if (!confirmingNodeIds.contains(voter.nodeId())) {
          selector.recordLateVoter(voter.nodeId());
        }
      }
      if (graceTimer != null) {
        graceTimer.cancel();
      }
      if (hedgeTimer != null) {
        hedgeTimer.cancel();
      }
      callback.accept(readIndex);
    }
  }

  private final OriginContext context;
  private final int nodeId;

  private final VoterSelector selector;

  /** When an omitted leader is asked: twice the duration of the last poll that began with it. */
  private long hedgeDelayNanos;

  private long followerModeEndNanos;

  QuorumReads(OriginContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
    selector = new VoterSelector(nodeId);
    followerModeEndNanos = context.getNowNanos();
  }

  /**
   * Calls {@code callback} once, possibly before it returns. The argument is empty unless a
   * majority confirms {@code term} in time.
   */
  void pollVoters(long term, Consumer<Optional<ReadIndex>> callback) {
    Membership view = context.membershipView().getMembership().orElseThrow();
    List<Member> voters = selector.selectVoters(view);
    Optional<Member> omittedLeader =
        view.findMember(view.sequencerNodeId()).filter(leader -> !voters.contains(leader));
    var poll = new Poll(term, voters, omittedLeader, callback);
    voters.forEach(poll::requestTerm);
    poll.resolveReadIndex();
  }

  /** Returns whether polls omit the sequencer, or one has within the last second. */
  boolean prefersFollowers() {
    return selector.prefersFollowers() || followerModeEndNanos - context.getNowNanos() > 0;
  }

  private static boolean isMajority(Collection<Integer> nodeIds, List<Integer> voterNodeIds) {
    int count = 0;
    for (int voterNodeId : voterNodeIds) {
      count += nodeIds.contains(voterNodeId) ? 1 : 0;
    }
    return 2 * count > voterNodeIds.size();
  }
}
