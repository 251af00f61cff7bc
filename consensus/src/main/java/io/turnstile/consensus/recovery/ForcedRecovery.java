package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusProtocol.RecoverRequest;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.log.Batch;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts consensus from the most advanced reachable log, after the loss of too many voters. */
public final class ForcedRecovery {
  private static final Logger logger = LoggerFactory.getLogger(ForcedRecovery.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHARD_LIST_TIMEOUT = Duration.ofSeconds(10);

  /** Bounds the heap that a node needs to encode or apply one batch of padding. */
  private static final int MAX_PADDING_RECORD_COUNT = 1 << 16;

  private record Decision(RecoveryPlan plan, long highestKnownTerm, List<PollResponse> responses) {}

  /** A responder that has a log, and the shards that this log continues. */
  record Source(int nodeId, RaftState state, List<Integer> shardIndexes) {}

  private ForcedRecovery() {}

  /**
   * Polls all members. Fails with {@link RefusedException} if the voters can continue, or if some
   * shard could not serve after the recovery.
   */
  public static CompletableFuture<RecoveryPlan> planRecovery(
      RaftNode node, Membership membership, boolean shouldVerifyTables) {
    return makeDecision(node, membership, shouldVerifyTables).thenApply(Decision::plan);
  }

  /**
   * Plans again, and recovers unless the plan keeps another position than the accepted one, or has
   * transactions in doubt and {@code inDoubtAction} is empty, or another recovery precedes it.
   */
  public static CompletableFuture<RecoveryPlan> executeRecovery(
      RaftNode node,
      RecoveryClaims claims,
      Membership membership,
      long expectedKeptPosition,
      Optional<InDoubtAction> inDoubtAction,
      boolean shouldVerifyTables,
      Clock clock) {
    return makeDecision(node, membership, shouldVerifyTables)
        .thenCompose(
            decision -> {
              RecoveryPlan plan = decision.plan();
              if (inDoubtAction.isEmpty() && !plan.inDoubtTransactions().isEmpty()) {
                throw new RefusedException(
                    "transactionCount=%d from position=%d on may have been either acknowledged or refused. Nothing has changed. Run the command without --accept-loss-after to list them, and decide with --in-doubt"
                        .formatted(
                            plan.inDoubtTransactions().size(),
                            plan.inDoubtTransactions().getFirst().position()));
              }
              long keptPosition =
                  inDoubtAction.map(plan::getKeptPosition).orElse(plan.keptPosition());
              if (keptPosition != expectedKeptPosition) {
                throw createPlanChangedException(keptPosition, expectedKeptPosition);
              }
              // The new log is ahead of every log of the lost voters, so that none can be elected.
              long term =
                  Terms.chooseRecoveryTerm(
                      decision.highestKnownTerm(), clock.getEpochMicros(), plan.sourceNodeId());
              var request =
                  new RecoverRequest(
                      plan.sourceNodeId(),
                      term,
                      new LogPosition(keptPosition),
                      membership,
                      decision.responses());
              return claims.runExclusively(request, () -> sendRequest(node, request, plan));
            });
  }

  private static CompletableFuture<RecoveryPlan> sendRequest(
      RaftNode node, RecoverRequest request, RecoveryPlan plan) {
    var result = new CompletableFuture<RecoveryPlan>();
    node.getIo()
        .send(
            Voter.of(request.membership().findMember(request.targetNodeId()).orElseThrow()),
            ConsensusProtocol.RECOVER,
            request,
            TIMEOUT,
            _ -> result.complete(plan),
            result::completeExceptionally);
    return result;
  }

  /**
   * Appends a batch that makes this node the only voter, which then elects itself and commits it.
   * Returns the end of that batch. A view can be ahead of every surviving log and is never rolled
   * back, so earlier batches pad the log to its position.
   */
  public static LogPosition becomeOnlyVoter(RaftNode node, RecoverRequest request) {
    Optional<String> diskProblem = node.findDiskProblem();
    if (diskProblem.isPresent()) {
      throw new RefusedException(diskProblem.get());
    }
    LogState state = node.checkLog();
    List<Batch> keptSuffix =
        SuffixReader.readBatches(node.getLog(), state).stream()
            .filter(batch -> !batch.getEndCursor().position().isAfter(request.keptPosition()))
            .toList();
    Cursor kept = keptSuffix.isEmpty() ? state.committed() : keptSuffix.getLast().getEndCursor();
    if (!kept.position().equals(request.keptPosition()) || request.term() <= node.getTerm()) {
      throw createPlanChangedException(kept.position().value(), request.keptPosition().value());
    }
    Membership view = createRecoveredView(node, request, kept, keptSuffix);
    Voter self = Voter.of(request.membership().findMember(node.getNodeId()).orElseThrow());
    List<Batch> batches = new ArrayList<>();
    Cursor previous = kept;
    while (previous.position().plus(1).isBefore(view.position())) {
      int paddingCount =
          (int)
              Math.min(
                  MAX_PADDING_RECORD_COUNT,
                  view.position().value() - previous.position().value() - 1);
      batches.add(
          Batch.create(
              request.term(),
              previous,
              Collections.nCopies(paddingCount, new LogRecord.Barrier(node.getNodeId(), false))));
      previous = batches.getLast().getEndCursor();
    }
    Batch batch =
        Batch.create(
            request.term(),
            previous,
            List.of(
                new LogRecord.MembershipChange(view), new LogRecord.VoterChange(List.of(self))));
    batches.add(batch);
    node.raiseTerm(request.term());
    if (!batches.stream().allMatch(node.getLog()::appendUncommitted)) {
      throw new RefusedException("the log has advanced beyond keptPosition=" + kept.position());
    }
    logger.warn(
        "Forced recovery: this node becomes the only voter at position={}", kept.position());
    LogPosition end = batch.getEndCursor().position();
    node.getGate().openAtCommittedEntry(new EntryId(request.term(), end));
    return end;
  }

  /** Returns the newest known view, with the history of the kept log and of this recovery. */
  private static Membership createRecoveredView(
      RaftNode node, RecoverRequest request, Cursor kept, List<Batch> keptSuffix) {
    Membership known = request.membership();
    CommitPoint point = node.getLog().getCommitPoint();
    Optional<Membership> logView = point.membership();
    for (Batch batch : keptSuffix) {
      logView = Optional.ofNullable(batch.findLastMembership().orElse(logView.orElse(null)));
    }
    Membership newest = logView.map(known::merge).orElse(known);
    long nonce = node.getIo().getRandomLong(Long.MAX_VALUE);
    // A later term can have replaced the kept suffix, and the recovery then discards that term.
    var recovery =
        new TermHistory.Entry(
            request.term(),
            LogPosition.min(kept.position(), point.cursor().position()),
            nonce,
            newest.clusterVersion().isAtLeast(ClusterVersion.SECOND)
                ? newest.history().chooseLsnOffset(nonce)
                : 0);
    return new Membership(
        newest.clusterId(),
        known.position().isAfter(kept.position()) ? known.position() : kept.position().plus(1),
        newest.shardCount(),
        request.term(),
        node.getNodeId(),
        newest.nextNodeId(),
        newest.members(),
        logView
            .map(Membership::history)
            .orElseGet(() -> known.history().truncateAfter(kept.position()))
            .withRecovery(recovery, known.history()),
        newest.clusterVersion(),
        newest.slots());
  }

  private static RefusedException createPlanChangedException(long actual, long expected) {
    return new RefusedException(
        "the plan has changed: keptPosition=" + actual + "; expected " + expected);
  }

  private static CompletableFuture<Decision> makeDecision(
      RaftNode node, Membership membership, boolean shouldVerifyTables) {
    return PollResult.pollMembers(node.getIo(), membership)
        .thenCompose(
            received -> {
              PollResult.summarize(received).ifPresent(ForcedRecovery::checkQuorumIsLost);
              List<CompletableFuture<Source>> sources =
                  received.stream()
                      .filter(response -> response.state().isPresent())
                      .map(response -> fetchSource(node, membership, response))
                      .toList();
              return Futures.collectAll(sources)
                  .thenCompose(
                      all ->
                          chooseCheckedSource(node, membership, received, all, shouldVerifyTables));
            });
  }

  /**
   * Never falls back to a shorter log by itself: the node that it passed over would discard its
   * files, which can be the last copy of later commits.
   */
  private static CompletableFuture<Decision> chooseCheckedSource(
      RaftNode node,
      Membership membership,
      List<PollResponse> responses,
      List<Source> sources,
      boolean shouldVerifyTables) {
    Decision decision = chooseSource(membership, responses, sources);
    var replayCheck =
        new ReplayCheck(node.getIo(), membership, sources, decision.plan(), shouldVerifyTables);
    return replayCheck
        .findProblem()
        .thenCompose(
            problem ->
                problem.isEmpty()
                    ? new InDoubtCheck(node.getIo(), membership, responses)
                        .findTransactions(decision.plan(), replayCheck.getAppliedPosition().value())
                        .thenApply(decision.plan()::withInDoubtTransactions)
                        .thenApply(
                            plan -> new Decision(plan, decision.highestKnownTerm(), responses))
                    : describeAlternative(
                            node,
                            membership,
                            responses,
                            sources,
                            List.of(decision.plan().sourceNodeId()),
                            shouldVerifyTables)
                        .thenCombine(
                            describeUncheckedRecovery(
                                node, membership, sources, decision.plan(), shouldVerifyTables),
                            (alternative, lastResort) -> {
                              throw new RefusedException(
                                  problem.get()
                                      + ". Nothing has changed. "
                                      + alternative
                                      + lastResort);
                            }));
  }

  /** Tells the operator how to salvage the other rows, if only table files are damaged. */
  private static CompletableFuture<String> describeUncheckedRecovery(
      RaftNode node,
      Membership membership,
      List<Source> sources,
      RecoveryPlan plan,
      boolean wereTablesVerified) {
    if (!wereTablesVerified) {
      return CompletableFuture.completedFuture("");
    }
    return new ReplayCheck(node.getIo(), membership, sources, plan, /* shouldVerifyTables= */ false)
        .findProblem()
        .thenApply(
            problem ->
                problem.isPresent()
                    ? ""
                    : ". If no intact copy exists, --skip-table-check continues with the damaged files")
        .exceptionally(_ -> "");
  }

  /** Tells the operator how to continue without {@code excludedNodeIds}. */
  private static CompletableFuture<String> describeAlternative(
      RaftNode node,
      Membership membership,
      List<PollResponse> responses,
      List<Source> sources,
      List<Integer> excludedNodeIds,
      boolean shouldVerifyTables) {
    List<Source> remaining =
        sources.stream().filter(source -> !excludedNodeIds.contains(source.nodeId())).toList();
    if (listUsableSources(membership, remaining).isEmpty()) {
      return CompletableFuture.completedFuture(
          "Start another member with its data directory and repeat the command, or restore a backup");
    }
    RecoveryPlan plan = chooseSource(membership, responses, remaining).plan();
    return new ReplayCheck(node.getIo(), membership, remaining, plan, shouldVerifyTables)
        .findProblem()
        .thenCompose(
            problem ->
                problem.isEmpty()
                    ? CompletableFuture.completedFuture(
                        "nodeId=%d can continue from position=%d: stop nodeIds=%s and repeat the command on that node, or restore a backup"
                            .formatted(plan.sourceNodeId(), plan.keptPosition(), excludedNodeIds))
                    : describeAlternative(
                        node,
                        membership,
                        responses,
                        sources,
                        Stream.concat(excludedNodeIds.stream(), Stream.of(plan.sourceNodeId()))
                            .toList(),
                        shouldVerifyTables));
  }

  /** Without the answer, the plan could pass over the node that has the newest data. */
  private static CompletableFuture<Source> fetchSource(
      RaftNode node, Membership membership, PollResponse response) {
    int nodeId = response.nodeId();
    var result = new CompletableFuture<Source>();
    node.getIo()
        .send(
            Voter.of(membership.findMember(nodeId).orElseThrow()),
            ConsensusProtocol.LIST_SHARDS,
            new ConsensusProtocol.ShardsRequest(nodeId),
            SHARD_LIST_TIMEOUT,
            shards ->
                result.complete(
                    new Source(nodeId, response.state().orElseThrow(), shards.shardIndexes())),
            failure ->
                result.completeExceptionally(
                    new RefusedException(
                        "nodeId=%d did not list its shards (%s); repeat the command, or stop that node if its disk has failed"
                            .formatted(nodeId, failure.getMessage()))));
    return result;
  }

  private static Decision chooseSource(
      Membership membership, List<PollResponse> responses, List<Source> sources) {
    if (sources.isEmpty()) {
      throw new RefusedException("no member with a change log answered");
    }
    long newestHistory = PollResult.findNewestHistory(responses);
    long ownHistory = Terms.getRecoveryCount(membership.term());
    for (PollResponse response : responses) {
      long history = Terms.getRecoveryCount(response.viewTerm());
      if (history > ownHistory
          || (history == ownHistory && response.viewPosition().isAfter(membership.position()))) {
        throw new RefusedException(
            "nodeId=%d has a newer membership view; send the request to that node"
                .formatted(response.nodeId()));
      }
    }
    List<Integer> respondingNodeIds = responses.stream().map(PollResponse::nodeId).toList();
    List<Integer> unreachableNodeIds =
        membership.members().stream()
            .map(Member::nodeId)
            .filter(nodeId -> !respondingNodeIds.contains(nodeId))
            .toList();
    List<Source> usable = listUsableSources(membership, sources);
    if (usable.isEmpty()) {
      throw new RefusedException(
          "nodeIds=%s answer, but have no complete and verified copy of the data. Start one of nodeIds=%s with its data directory, or restore a backup"
              .formatted(respondingNodeIds, unreachableNodeIds));
    }
    Comparator<Source> byShardCount = Comparator.comparingInt(other -> other.shardIndexes().size());
    Source source =
        Collections.max(
            usable,
            Comparator.comparing((Source other) -> other.state().committedPosition())
                .thenComparing(byShardCount));
    LogPosition keptPosition = source.state().committedPosition();
    Source mostAdvanced =
        Collections.max(
            usable,
            Comparator.comparing((Source other) -> other.state().lastEntry())
                .thenComparing(byShardCount));
    EntryId lastEntry = mostAdvanced.state().lastEntry();
    long viewTerm = responses.stream().mapToLong(PollResponse::viewTerm).max().orElseThrow();
    // A log that ends in an earlier term than a committed view can end in replaced entries.
    if (lastEntry.term() >= viewTerm && lastEntry.position().isAfter(keptPosition)) {
      source = mostAdvanced;
      keptPosition = lastEntry.position();
    }
    long history = source.state().getRecoveryCount();
    // The logs name the voters of their own history only.
    List<Integer> missingVoterNodeIds =
        PollResult.summarize(responses)
            .filter(_ -> history == newestHistory)
            .map(PollResult::getMissingNodeIds)
            .orElse(
                membership.members().stream()
                    .filter(
                        member ->
                            member.isVoter() || member.nodeId() == membership.sequencerNodeId())
                    .map(Member::nodeId)
                    .toList());
    var plan =
        new RecoveryPlan(
            source.nodeId(),
            keptPosition.value(),
            PollResult.findCommittedPosition(responses, history).value(),
            missingVoterNodeIds,
            unreachableNodeIds,
            history != newestHistory,
            /* inDoubtTransactions= */ List.of());
    long maxTerm = sources.stream().mapToLong(other -> other.state().term()).max().orElseThrow();
    return new Decision(plan, Math.max(viewTerm, maxTerm), responses);
  }

  /** Returns the logs that continue a copy of every shard, in the newest history that has one. */
  private static List<Source> listUsableSources(Membership membership, List<Source> sources) {
    List<Source> usable =
        sources.stream()
            .filter(
                source -> countContinuedShards(source.state(), sources) == membership.shardCount())
            .toList();
    long history =
        usable.stream().mapToLong(source -> source.state().getRecoveryCount()).max().orElse(0);
    return usable.stream().filter(source -> source.state().getRecoveryCount() == history).toList();
  }

  /** A joiner's log can start beyond the logs of all nodes with data, and then continues none. */
  private static long countContinuedShards(RaftState log, List<Source> holders) {
    return holders.stream()
        .filter(holder -> holder.state().getRecoveryCount() == log.getRecoveryCount())
        .filter(holder -> !log.startPosition().isAfter(holder.state().committedPosition()))
        .flatMap(holder -> holder.shardIndexes().stream())
        .distinct()
        .count();
  }

  static void checkQuorumIsLost(PollResult result) {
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
