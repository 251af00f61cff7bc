package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.CursorCheck;
import io.turnstile.consensus.core.ConsensusProtocol.ShardCursorRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VerifyLogRequest;
import io.turnstile.consensus.core.RaftIo;
import io.turnstile.consensus.recovery.ForcedRecovery.Source;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.runtime.Futures;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that some copy of every shard is intact, and can apply the log through a plan's kept
 * position. It asks the plan's source first, and other nodes only for the shards that remain. Used
 * once, on the core's thread.
 */
final class ReplayCheck {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A copy of the shard needs a log that continues from {@code cursor}. */
  private record Requirement(int shardIndex, Cursor cursor) {}

  private final RaftIo io;
  private final Membership membership;
  private final int sourceNodeId;
  private final LogPosition keptPosition;
  private final boolean shouldVerifyTables;

  /** The nodes of the source's history, beginning with the source. */
  private final List<Source> holders;

  /** The shards without a usable copy so far, each with the reasons by node ID. */
  private final TreeMap<Integer, Map<Integer, String>> reasonsByShard = new TreeMap<>();

  /** The position of each shard's last copy that was read. */
  private final Map<Integer, LogPosition> positionsByShard = new TreeMap<>();

  ReplayCheck(
      RaftIo io,
      Membership membership,
      List<Source> sources,
      RecoveryPlan plan,
      boolean shouldVerifyTables) {
    this.shouldVerifyTables = shouldVerifyTables;
    this.io = io;
    this.membership = membership;
    sourceNodeId = plan.sourceNodeId();
    keptPosition = new LogPosition(plan.keptPosition());
    List<Source> sorted =
        sources.stream()
            .sorted(Comparator.comparing(source -> source.nodeId() != plan.sourceNodeId()))
            .toList();
    long history = sorted.getFirst().state().getRecoveryCount();
    holders =
        sorted.stream().filter(source -> source.state().getRecoveryCount() == history).toList();
    IntStream.range(0, membership.shardCount())
        .forEach(index -> reasonsByShard.put(index, new TreeMap<>()));
  }

  /** Returns why the cluster would not serve. Fails if a node that it needs does not answer. */
  CompletableFuture<Optional<String>> findProblem() {
    CompletableFuture<Void> checked = CompletableFuture.allOf();
    for (Source holder : holders) {
      checked = checked.thenCompose(_ -> checkHolder(holder));
    }
    return checked.thenApply(_ -> describeProblem());
  }

  /**
   * Returns the highest position of the accepted copies, which is committed although no log need
   * say so after a crash. Requires that {@link #findProblem} has found none.
   */
  LogPosition getAppliedPosition() {
    return Collections.max(positionsByShard.values());
  }

  private Optional<String> describeProblem() {
    return Optional.ofNullable(reasonsByShard.firstEntry())
        .map(
            first ->
                "no copy of shardIndexes=%s can reach position=%s, where the log of nodeId=%d ends%s"
                    .formatted(
                        reasonsByShard.keySet(),
                        keptPosition,
                        sourceNodeId,
                        first.getValue().entrySet().stream()
                            .map(
                                reason ->
                                    "; shardIndex=%d on nodeId=%d: %s"
                                        .formatted(
                                            first.getKey(), reason.getKey(), reason.getValue()))
                            .collect(Collectors.joining())));
  }

  private CompletableFuture<Void> checkHolder(Source holder) {
    int nodeId = holder.nodeId();
    List<Integer> shardIndexes =
        holder.shardIndexes().stream().filter(reasonsByShard::containsKey).toList();
    return Futures.collectAll(
            shardIndexes.stream().map(index -> readShardCursor(nodeId, index)).toList())
        .thenCompose(
            shards -> verifyHolderLog(nodeId, shards.stream().flatMap(Optional::stream).toList()))
        .thenRun(
            () -> {
              for (int shardIndex : shardIndexes) {
                if (!getReasons(shardIndex).containsKey(nodeId)) {
                  reasonsByShard.remove(shardIndex);
                }
              }
            });
  }

  private CompletableFuture<Optional<Requirement>> readShardCursor(int nodeId, int shardIndex) {
    return callNode(
            ConsensusProtocol.READ_SHARD_CURSOR,
            new ShardCursorRequest(nodeId, shardIndex, membership.shardCount(), shouldVerifyTables))
        .thenApply(
            check -> {
              Optional<Requirement> shard = recordCheck(nodeId, shardIndex, check, "the shard is");
              shard.ifPresent(found -> positionsByShard.put(shardIndex, found.cursor().position()));
              return shard;
            });
  }

  /**
   * A node other than the source applies its own log, and fetches the rest from the source. After a
   * power loss, that rest can include the shard's cursor.
   */
  private CompletableFuture<?> verifyHolderLog(int nodeId, List<Requirement> shards) {
    CompletableFuture<List<Requirement>> logEnds = verifyLog(nodeId, nodeId, shards);
    if (nodeId == sourceNodeId) {
      return logEnds;
    }
    return logEnds.thenCompose(
        ends -> {
          Stream<Requirement> shardsAhead =
              shards.stream()
                  .filter(
                      shard ->
                          ends.stream()
                              .anyMatch(
                                  end ->
                                      shard.cursor().position().isAfter(end.cursor().position())));
          return verifyLog(
              sourceNodeId, nodeId, Stream.concat(ends.stream(), shardsAhead).toList());
        });
  }

  /**
   * Returns the committed end of the log of {@code logNodeId}, for each requirement that it meets.
   */
  private CompletableFuture<List<Requirement>> verifyLog(
      int logNodeId, int holderNodeId, List<Requirement> requirements) {
    if (requirements.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    var request =
        new VerifyLogRequest(
            logNodeId,
            requirements.stream().map(Requirement::cursor).toList(),
            logNodeId == sourceNodeId,
            holders.stream()
                .map(Source::nodeId)
                .filter(nodeId -> nodeId != logNodeId)
                .map(this::getPeer)
                .toList());
    return callNode(ConsensusProtocol.VERIFY_LOG, request)
        .thenApply(
            response -> {
              List<Requirement> ends = new ArrayList<>();
              for (int i = 0; i < requirements.size(); i++) {
                recordCheck(
                        holderNodeId,
                        requirements.get(i).shardIndex(),
                        response.checks().get(i),
                        "the log ends")
                    .ifPresent(ends::add);
              }
              return ends;
            });
  }

  /** Returns the cursor of {@code check}, or else records why the node's copy is unusable. */
  private Optional<Requirement> recordCheck(
      int nodeId, int shardIndex, CursorCheck check, String subject) {
    if (check instanceof CursorCheck.Passed(Cursor cursor)
        && !cursor.position().isAfter(keptPosition)) {
      return Optional.of(new Requirement(shardIndex, cursor));
    }
    getReasons(shardIndex)
        .putIfAbsent(
            nodeId,
            switch (check) {
              case CursorCheck.Passed(Cursor cursor) ->
                  subject + " at the later position=" + cursor.position();
              case CursorCheck.Failed(String reason) -> reason;
            });
    return Optional.empty();
  }

  private Map<Integer, String> getReasons(int shardIndex) {
    return Objects.requireNonNull(reasonsByShard.get(shardIndex));
  }

  private Voter getPeer(int nodeId) {
    return Voter.of(membership.findMember(nodeId).orElseThrow());
  }

  private <RequestT extends ConsensusProtocol.Request, ResponseT>
      CompletableFuture<ResponseT> callNode(
          RpcMethod<RequestT, ResponseT> method, RequestT request) {
    var result = new CompletableFuture<ResponseT>();
    io.send(
        getPeer(request.targetNodeId()),
        method,
        request,
        TIMEOUT,
        result::complete,
        failure ->
            result.completeExceptionally(
                new RefusedException(
                    "nodeId=%d has not finished checking its shards and its log (%s). The check continues; repeat the command, or stop that node if its disk has failed"
                        .formatted(request.targetNodeId(), failure.getMessage()))));
    return result;
  }
}
