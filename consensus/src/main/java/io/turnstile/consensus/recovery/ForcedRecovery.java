package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusProtocol.RecoverRequest;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts consensus from the most advanced reachable log, after the loss of too many voters. */
public final class ForcedRecovery {
  private static final Logger logger = LoggerFactory.getLogger(ForcedRecovery.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Decision(RecoveryPlan plan, long highestKnownTerm) {}

  /** A responder that has a log. */
  private record Source(int nodeId, RaftState state) {}

  private ForcedRecovery() {}

  /** Polls all members. Fails with {@link RefusedException} if the voters can continue. */
  public static CompletableFuture<RecoveryPlan> planRecovery(RaftNode node, Membership membership) {
    return makeDecision(node, membership).thenApply(Decision::plan);
  }

  /** Plans again, and recovers unless the plan keeps another position than the accepted one. */
  public static CompletableFuture<RecoveryPlan> executeRecovery(
      RaftNode node, Membership membership, long expectedKeptPosition, Clock clock) {
    return makeDecision(node, membership)
        .thenCompose(
            decision -> {
              RecoveryPlan plan = decision.plan();
              if (plan.keptPosition() != expectedKeptPosition) {
                throw createPlanChangedException(plan.keptPosition(), expectedKeptPosition);
              }
              // The new log is ahead of every log of the lost voters, so that none can be elected.
              long term =
                  Terms.chooseRecoveryTerm(
                      decision.highestKnownTerm(), clock.getEpochMicros(), plan.sourceNodeId());
              var result = new CompletableFuture<RecoveryPlan>();
              node.getIo()
                  .send(
                      Voter.of(membership.findMember(plan.sourceNodeId()).orElseThrow()),
                      ConsensusProtocol.RECOVER,
                      new RecoverRequest(
                          plan.sourceNodeId(),
                          term,
                          new LogPosition(plan.keptPosition()),
                          membership),
                      TIMEOUT,
                      _ -> result.complete(plan),
                      result::completeExceptionally);
              return result;
            });
  }

  /**
   * Appends a batch that makes this node the only voter, which then elects itself and commits it.
   * Returns the end of that batch. A view can be ahead of every surviving log and is never rolled
   * back, so the batch pads the log to its position.
   */
  public static LogPosition becomeOnlyVoter(RaftNode node, RecoverRequest request) {
    LogState state = node.checkLog();
    Cursor kept =
        state.last().position().equals(request.keptPosition()) ? state.last() : state.committed();
    if (!kept.position().equals(request.keptPosition()) || request.term() <= node.getTerm()) {
      throw createPlanChangedException(kept.position().value(), request.keptPosition().value());
    }
    Membership membership = request.membership();
    List<LogRecord> records = new ArrayList<>();
    if (kept.position().isBefore(membership.position())) {
      int paddingCount =
          Math.toIntExact(membership.position().value() - kept.position().value() - 1);
      records.addAll(
          Collections.nCopies(paddingCount, new LogRecord.Barrier(node.getNodeId(), false)));
      records.add(new LogRecord.MembershipChange(membership));
    }
    Voter self = Voter.of(membership.findMember(node.getNodeId()).orElseThrow());
    records.add(new LogRecord.VoterChange(List.of(self)));
    Batch batch = Batch.create(request.term(), kept, records);
    node.raiseTerm(request.term());
    if (!node.getLog().appendUncommitted(batch)) {
      throw new RefusedException("the log has advanced beyond keptPosition=" + kept.position());
    }
    logger.warn(
        "Forced recovery: this node becomes the only voter at position={}", kept.position());
    LogPosition end = batch.getEndCursor().position();
    node.getGate().openAtCommittedEntry(new EntryId(request.term(), end));
    return end;
  }

  private static RefusedException createPlanChangedException(long actual, long expected) {
    return new RefusedException(
        "the plan has changed: keptPosition=" + actual + "; expected " + expected);
  }

  private static CompletableFuture<Decision> makeDecision(RaftNode node, Membership membership) {
    var responses = new CompletableFuture<List<PollResponse>>();
    PollResult.pollPeers(
        node.getIo(),
        membership.members().stream().map(Voter::of).toList(),
        0,
        _ -> ConsensusTuning.RPC,
        responses::complete);
    return responses.thenApply(received -> chooseSource(membership, received));
  }

  private static Decision chooseSource(Membership membership, List<PollResponse> responses) {
    List<PollResponse> current = PollResult.selectNewestHistory(responses);
    List<Source> sources = new ArrayList<>();
    for (PollResponse response : current) {
      response.state().ifPresent(state -> sources.add(new Source(response.nodeId(), state)));
    }
    if (sources.isEmpty()) {
      throw new RefusedException("no member with a change log answered");
    }
    Optional<PollResult> result = PollResult.summarize(responses);
    result.ifPresent(ForcedRecovery::checkQuorumIsLost);
    for (PollResponse response : current) {
      if (response.viewPosition().isAfter(membership.position())) {
        throw new RefusedException(
            "nodeId=%d has a newer membership view; send the request to that node"
                .formatted(response.nodeId()));
      }
    }
    List<Source> usable = listUsableSources(membership, sources);
    Source source =
        Collections.max(usable, Comparator.comparing(other -> other.state().committedPosition()));
    LogPosition keptPosition = source.state().committedPosition();
    Source mostAdvanced =
        Collections.max(usable, Comparator.comparing(other -> other.state().lastEntry()));
    EntryId lastEntry = mostAdvanced.state().lastEntry();
    long viewTerm = responses.stream().mapToLong(PollResponse::viewTerm).max().orElseThrow();
    // A log that ends in an earlier term than a committed view can end in replaced entries.
    if (lastEntry.term() >= viewTerm && lastEntry.position().isAfter(keptPosition)) {
      source = mostAdvanced;
      keptPosition = lastEntry.position();
    }
    List<Integer> respondingNodeIds = responses.stream().map(PollResponse::nodeId).toList();
    var plan =
        new RecoveryPlan(
            source.nodeId(),
            keptPosition.value(),
            current.stream()
                .mapToLong(response -> response.getKnownCommittedPosition().value())
                .max()
                .orElseThrow(),
            result
                .map(PollResult::getMissingNodeIds)
                .orElse(
                    membership.members().stream()
                        .filter(Member::isVoter)
                        .map(Member::nodeId)
                        .toList()),
            membership.members().stream()
                .map(Member::nodeId)
                .filter(nodeId -> !respondingNodeIds.contains(nodeId))
                .toList());
    long maxTerm = sources.stream().mapToLong(other -> other.state().term()).max().orElseThrow();
    return new Decision(plan, Math.max(viewTerm, maxTerm));
  }

  /** A joiner's log can start beyond the logs of all nodes with data, and then continues none. */
  private static List<Source> listUsableSources(Membership membership, List<Source> sources) {
    Optional<LogPosition> dataPosition =
        sources.stream()
            .filter(
                source ->
                    membership
                        .findMember(source.nodeId())
                        .flatMap(Member::servingSince)
                        .isPresent())
            .map(source -> source.state().committedPosition())
            .max(Comparator.naturalOrder());
    return sources.stream()
        .filter(source -> dataPosition.filter(source.state().startPosition()::isAfter).isEmpty())
        .toList();
  }

  private static void checkQuorumIsLost(PollResult result) {
    String prefix = "nothing to recover: nodeIds=" + result.states().keySet();
    if (result.states().values().stream().anyMatch(RaftState::isLeaderStalled)) {
      return;
    }
    if (result.states().values().stream().anyMatch(RaftState::isLeader)
        || result.hasUnrestrictedMajority()) {
      throw new RefusedException(prefix + " have a leader or can elect one");
    }
    // A voter whose manifest was damaged can have lost the configuration, and then cannot stand.
    if (result.findDeficiency().isEmpty()
        && result.states().values().stream()
            .anyMatch(
                state ->
                    !state.voters().isEmpty()
                        && state.lastEntry().equals(result.getMostAdvancedEntry()))) {
      throw new RefusedException(prefix + " answer, so the recovery gate opens without loss");
    }
  }
}
