package io.turnstile.transaction.client;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.snapshot.ReadGate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a read index in one round trip, without a clock. The origin asks a majority of voters for
 * their terms, and the leader adds its committed position. If none of them has seen a later term
 * after the read began, then no later leader had been elected by then, and that position covers
 * every acknowledged commit. Otherwise the sequencer confirms its leadership itself, which takes
 * two more round trips. See journal/strict-reads.md.
 *
 * <p>Any thread may set {@code nextRound}; the origin's event loop owns the rest.
 */
final class QuorumReads {
  private static final Duration TERM_TIMEOUT = Duration.ofSeconds(1);

  /** The voters get as long again as the leader took, and at least this long. */
  private static final long MIN_GRACE_NANOS = 5_000_000;

  /** Further reads share the next round, which bounds the requests that each voter receives. */
  private static final int MAX_RUNNING_ROUND_COUNT = 2;

  /** One read index, which all reads that began before {@link #start} share. */
  private final class Round {
    private final CompletableFuture<Long> readIndex = new CompletableFuture<>();
    private final Set<Integer> confirmingNodeIds = new HashSet<>();
    private long startNanos;
    private int outstandingCallCount;
    private @Nullable LeaderReport report;
    private @Nullable Registration graceTimer;

    void start() {
      runningRounds.add(this);
      startNanos = context.getNowNanos();
      if (sessionTerm.isPresent()) {
        chooseVoters().forEach(this::requestTerm);
      }
      resolveReadIndex();
    }

    private void requestTerm(Member voter) {
      if (voter.nodeId() == nodeId) {
        addResponse(nodeId, context.ownTerm().get());
        return;
      }
      outstandingCallCount++;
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
      if (runningRounds.contains(this)) {
        outstandingCallCount--;
        addResponse(voterNodeId, response);
        resolveReadIndex();
      }
    }

    /** Only the session's term counts, because a forced recovery must first end the session. */
    private void addResponse(int voterNodeId, TermResponse response) {
      long term = response.term().orElse(Long.MAX_VALUE);
      if (term <= sessionTerm.orElseThrow()) {
        confirmingNodeIds.add(voterNodeId);
      }
      if (term == sessionTerm.orElseThrow() && response.leaderReport().isPresent()) {
        report = response.leaderReport().get();
      }
    }

    private void resolveReadIndex() {
      if (report != null && isConfirmed(report)) {
        finish();
        if (report.earlyPosition() > report.position()) {
          completeWhenApplied(report.earlyPosition());
        } else {
          readIndex.complete(report.position());
        }
      } else if (outstandingCallCount == 0) {
        askSequencerToConfirm();
      } else if (report != null && graceTimer == null) {
        long graceNanos = Math.max(MIN_GRACE_NANOS, context.getNowNanos() - startNanos);
        graceTimer =
            context.eventLoop().schedule(Duration.ofNanos(graceNanos), this::askSequencerToConfirm);
      }
    }

    /** If the term ends first, the log may never reach {@code position}. */
    private void completeWhenApplied(long position) {
      applyingRounds.add(this);
      context
          .eventLoop()
          .onCompletion(
              gate.waitUntilApplied(position),
              _ -> {
                if (applyingRounds.remove(this)) {
                  readIndex.complete(position);
                }
              },
              _ -> {
                if (applyingRounds.remove(this)) {
                  askSequencerToConfirm();
                }
              });
    }

    private boolean isConfirmed(LeaderReport leaderReport) {
      int confirmationCount = 0;
      for (int voterNodeId : leaderReport.voterNodeIds()) {
        confirmationCount += confirmingNodeIds.contains(voterNodeId) ? 1 : 0;
      }
      return 2 * confirmationCount > leaderReport.voterNodeIds().size();
    }

    private void askSequencerToConfirm() {
      finish();
      rotation++;
      context
          .eventLoop()
          .onCompletion(
              requestConfirmedPosition.get(),
              confirmed -> readIndex.complete(((Outcome.Success) confirmed).position()),
              readIndex::completeExceptionally);
    }

    private void finish() {
      if (graceTimer != null) {
        graceTimer.cancel();
      }
      runningRounds.remove(this);
      context.eventLoop().execute(QuorumReads.this::startNextRound);
    }
  }

  private final OriginContext context;
  private final ReadGate gate;
  private final int nodeId;
  private final Supplier<CompletableFuture<Outcome>> requestConfirmedPosition;
  private final List<Round> runningRounds = new ArrayList<>();
  private final AtomicReference<@Nullable Round> nextRound = new AtomicReference<>();
  private final Set<Round> applyingRounds = new LinkedHashSet<>();
  private OptionalLong sessionTerm = OptionalLong.empty();

  /** Spreads the origins over the voters, and moves on after a voter was late or unavailable. */
  private int rotation;

  QuorumReads(
      OriginContext context,
      ReadGate gate,
      int nodeId,
      Supplier<CompletableFuture<Outcome>> requestConfirmedPosition) {
    this.context = context;
    this.gate = gate;
    this.nodeId = nodeId;
    this.requestConfirmedPosition = requestConfirmedPosition;
    rotation = nodeId;
  }

  /** Returns a read index obtained after this call. Any thread may call it. */
  CompletableFuture<Long> requestReadIndex() {
    Round round = nextRound.get();
    if (round == null) {
      var created = new Round();
      round = Objects.requireNonNullElse(nextRound.compareAndExchange(null, created), created);
      context.eventLoop().execute(this::startNextRound);
    }
    return round.readIndex.copy();
  }

  void startSession(long term) {
    sessionTerm = OptionalLong.of(term);
  }

  /** Leaves the running and all further rounds to the next session's sequencer. */
  void endSession() {
    sessionTerm = OptionalLong.empty();
    List.copyOf(runningRounds).forEach(Round::askSequencerToConfirm);
    applyingRounds.forEach(Round::askSequencerToConfirm);
    applyingRounds.clear();
  }

  private void startNextRound() {
    if (runningRounds.size() >= MAX_RUNNING_ROUND_COUNT) {
      return;
    }
    Round round = nextRound.getAndSet(null);
    if (round != null) {
      round.start();
    }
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
