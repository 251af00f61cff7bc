package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a restarted node replays the log that it has missed, or copies the files that
 * have changed. Either gives the same data, and any doubt selects the log. See
 * journal/rejoin-choice.md.
 */
final class RejoinPlanner {
  record BacklogRequest(int nodeId, Cursor cursor) {}

  /**
   * The answering node's log after the position, its data, whether the asking node votes, and who
   * serves.
   */
  record Backlog(long logBytes, long dataBytes, boolean isVoter, List<Address> peers) {}

  private static final Logger logger = LoggerFactory.getLogger(RejoinPlanner.class);
  private static final RpcMethod<BacklogRequest, Backlog> MEASURE_BACKLOG =
      RpcMethod.of(
          "join.measureBacklog", TrafficClass.CONTROL, BacklogRequest.class, Backlog.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** Fetching and applying a byte of log takes as long as copying this many bytes. */
  private static final int REPLAY_COST = 4;

  private final JoinDependencies node;
  private final Path dataDirectory;
  private final long minSkippedLogBytes;
  private volatile Function<List<Address>, CompletableFuture<Boolean>> unarchivedLogCheck =
      _ -> CompletableFuture.completedFuture(false);

  RejoinPlanner(
      JoinDependencies node, Path dataDirectory, CopyLimits limits, JoinProgress progress) {
    this.dataDirectory = dataDirectory;
    this.node = node;
    minSkippedLogBytes = limits.minSkippedLogBytes();
    node.network()
        .register(
            MEASURE_BACKLOG,
            node.environment().createWorkerPool("join-backlog", 1),
            request ->
                CompletableFuture.completedFuture(measureBacklog(request, progress.isServing())));
  }

  void setUnarchivedLogCheck(
      Function<List<Address>, CompletableFuture<Boolean>> unarchivedLogCheck) {
    this.unarchivedLogCheck = unarchivedLogCheck;
  }

  /**
   * Completes with a reason if copying is cheaper and no archive needs the log. Never fails.
   *
   * @param hasSuccessor whether an earlier process has begun a copy, whose files already take a
   *     part of the space that it needs
   */
  CompletableFuture<Optional<String>> findReasonToCopy(int nodeId, boolean hasSuccessor) {
    Membership view = node.membershipView().getMembership().orElse(null);
    ChangeLog.Bounds bounds = node.changeLog().getBounds().orElse(null);
    if (view == null || bounds == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<Address> peers = listPeers(view, nodeId);
    var request = new BacklogRequest(nodeId, bounds.end());
    var firstAnswer = new CompletableFuture<Backlog>();
    var _ =
        Futures.collectAll(
                peers.stream()
                    .map(
                        peer ->
                            node.network()
                                .call(peer, MEASURE_BACKLOG, request, CALL_TIMEOUT)
                                .thenApply(firstAnswer::complete))
                    .toList())
            .whenComplete((_, _) -> firstAnswer.cancel(false));
    return firstAnswer
        .thenCompose(
            backlog ->
                compareCosts(backlog, view.shardCount(), hasSuccessor)
                    .thenCompose(reason -> rejectCopyIfLogIsUnarchived(reason, backlog.peers)))
        .exceptionally(_ -> Optional.empty());
  }

  CompletableFuture<Boolean> hasUnarchivedLog(int nodeId) {
    return unarchivedLogCheck.apply(
        listPeers(node.membershipView().getMembership().orElseThrow(), nodeId));
  }

  /** A copy resets the log, which can be the only one that continues an archive. */
  private CompletableFuture<Optional<String>> rejectCopyIfLogIsUnarchived(
      Optional<String> reason, List<Address> peers) {
    return reason.isEmpty()
        ? CompletableFuture.completedFuture(reason)
        : unarchivedLogCheck
            .apply(peers)
            .thenApply(hasUnarchivedLog -> reason.filter(_ -> !hasUnarchivedLog));
  }

  private Backlog measureBacklog(BacklogRequest request, boolean isServing) {
    // Another history must reach the tail, which decides whether its commits may be discarded.
    if (!isServing
        || !(node.changeLog().read(request.cursor, 0)
            instanceof ChangeLog.ReadResult.Batches(List<Batch> next))) {
      throw new IllegalStateException("the node serves no log after cursor=" + request.cursor);
    }
    Membership view = node.membershipView().getMembership().orElseThrow();
    return new Backlog(
        next.isEmpty() ? 0 : node.changeLog().estimateBytesAfter(request.cursor.position()),
        node.store().getDiskBytes(),
        view.findMember(request.nodeId).filter(Member::isVoter).isPresent(),
        listPeers(view, request.nodeId));
  }

  private static List<Address> listPeers(Membership view, int nodeId) {
    return view.members().stream()
        .filter(member -> member.isServing() && member.nodeId() != nodeId)
        .map(Member::getPeerAddress)
        .toList();
  }

  private CompletableFuture<Optional<String>> compareCosts(
      Backlog backlog, int shardCount, boolean hasSuccessor) {
    long breakEvenBytes = REPLAY_COST * (backlog.logBytes - minSkippedLogBytes);
    // A voter would acknowledge nothing during the copy.
    if (backlog.isVoter || breakEvenBytes <= 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return Futures.collectAll(
            IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> estimateSharedBytes(shardIndex, backlog.peers))
                .toList())
        .thenApply(
            sharedBytes -> {
              long changedBytes =
                  Math.max(
                      0, backlog.dataBytes - sharedBytes.stream().mapToLong(Long::longValue).sum());
              String sizes = "logBytes=" + backlog.logBytes + " changedFileBytes=" + changedBytes;
              logger.info("This node has missed {}", sizes);
              return changedBytes < breakEvenBytes
                      && (hasSuccessor || hasSpaceForCopy(changedBytes, backlog))
                  ? Optional.of("copying is faster than replay, with " + sizes)
                  : Optional.empty();
            });
  }

  /** The old files stay until the copy is complete. */
  private boolean hasSpaceForCopy(long changedBytes, Backlog backlog) {
    return node.environment().getDisk().getFreeBytes(dataDirectory)
        >= changedBytes + CopyContext.computeReservedBytes(backlog.dataBytes);
  }

  /** Returns the best source's estimate, and fails if no peer can be a source. */
  private CompletableFuture<Long> estimateSharedBytes(int shardIndex, List<Address> peers) {
    return node.store()
        .sampleReusableFiles(shardIndex)
        .thenApply(sample -> new SnapshotProtocol.ComparisonRequest(shardIndex, sample))
        .thenCompose(
            request ->
                Futures.collectAll(
                    peers.stream().map(peer -> compareFiles(peer, request)).toList()))
        .thenApply(
            answers -> answers.stream().flatMap(Optional::stream).max(Long::compare).orElseThrow());
  }

  private CompletableFuture<Optional<Long>> compareFiles(
      Address peer, SnapshotProtocol.ComparisonRequest request) {
    return node.network()
        .call(peer, SnapshotProtocol.COMPARE_FILES, request, CALL_TIMEOUT)
        .handle((sharedBytes, _) -> Optional.ofNullable(sharedBytes));
  }
}
