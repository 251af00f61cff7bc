package io.turnstile.transaction.readindex;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Registration;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.readindex.ReadIndexProtocol.ReadIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a read index in one round trip, without a clock. The origin asks a majority of voters for
 * their terms, and the leader adds its committed position. If none of them has seen a later term
 * after the read began, then no later leader had been elected by then, and that position covers
 * every acknowledged commit. See journal/strict-reads.md. Owned by the origin's event loop.
 */
final class QuorumReads {
  private static final Duration TERM_TIMEOUT = Duration.ofSeconds(1);

  /** The voters get as long again as the leader took, and at least this long. */
  private static final long MIN_GRACE_NANOS = 5_000_000;

  private final class Poll {
    private final long term;
    private final Consumer<Optional<ReadIndex>> callback;
    private final long startNanos = context.getNowNanos();
    private final List<Integer> confirmingNodeIds = new ArrayList<>();
    private int outstandingCallCount;
    private @Nullable LeaderReport report;
    private @Nullable Registration graceTimer;
    private boolean isFinished;

    Poll(long term, Consumer<Optional<ReadIndex>> callback) {
      this.term = term;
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
    }

    private void resolveReadIndex() {
      if (report != null && isConfirmed(report)) {
        finish(
            Optional.of(
                report.earlyPosition() > report.position()
                    ? new ReadIndex(term, report.earlyPosition(), /* isCommitted= */ false)
                    : new ReadIndex(term, report.position(), /* isCommitted= */ true)));
      } else if (outstandingCallCount == 0) {
        fail();
      } else if (report != null && graceTimer == null) {
        long graceNanos = Math.max(MIN_GRACE_NANOS, context.getNowNanos() - startNanos);
        graceTimer = context.eventLoop().schedule(Duration.ofNanos(graceNanos), this::fail);
      }
    }

    private boolean isConfirmed(LeaderReport leaderReport) {
      int confirmationCount = 0;
      for (int voterNodeId : leaderReport.voterNodeIds()) {
        confirmationCount += confirmingNodeIds.contains(voterNodeId) ? 1 : 0;
      }
      return 2 * confirmationCount > leaderReport.voterNodeIds().size();
    }

    private void fail() {
      rotation++;
      finish(Optional.empty());
    }

    private void finish(Optional<ReadIndex> readIndex) {
      isFinished = true;
      if (graceTimer != null) {
        graceTimer.cancel();
      }
      callback.accept(readIndex);
    }
  }

  private final OriginContext context;
  private final int nodeId;

  /** Spreads the origins over the voters, and moves on after a voter was late or unavailable. */
  private int rotation;

  QuorumReads(OriginContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
    rotation = nodeId;
  }

  /**
   * Calls {@code callback} once, possibly before it returns. The argument is empty unless a
   * majority confirms the leader of {@code term} in time.
   */
  void pollVoters(long term, Consumer<Optional<ReadIndex>> callback) {
    var poll = new Poll(term, callback);
    chooseVoters().forEach(poll::requestTerm);
    poll.resolveReadIndex();
  }

  /** Returns the sequencer and just enough others for a majority. Safety does not depend on it. */
  private List<Member> chooseVoters() {
    Membership view = context.membershipView().getMembership().orElseThrow();
    List<Member> others = new ArrayList<>();
    List<Member> chosen = new ArrayList<>();
    int voterCount = 0;
    for (Member member : view.members()) {
      voterCount += member.isVoter() ? 1 : 0;
      if (member.nodeId() == view.sequencerNodeId()) {
        chosen.addFirst(member);
      } else if (member.isVoter() && member.isLive()) {
        (member.nodeId() == nodeId ? chosen : others).add(member);
      }
    }
    Collections.rotate(others, rotation);
    chosen.addAll(others);
    return chosen.subList(0, Math.min(chosen.size(), voterCount / 2 + 1));
  }
}
