package io.turnstile.join.generation;

import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.Futures;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Both sides of the request for the leader's commit point. That is a barrier which needs no new
 * commit, so a leader that cannot commit without the asking voter has one too.
 */
final class LeaderCommitQuery {
  /** {@code committedCursor} is the latest cursor of the asking node's successor log and shards. */
  private record Request(Optional<Cursor> committedCursor) {}

  private static final RpcMethod<Request, CommitPoint> GET_COMMIT_POINT =
      RpcMethod.of("join.getCommitPoint", TrafficClass.CONTROL, Request.class, CommitPoint.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final JoinDependencies node;

  LeaderCommitQuery(JoinDependencies node, GenerationHost host) {
    this.node = node;
    node.network()
        .register(
            GET_COMMIT_POINT,
            Runnable::run,
            request -> host.isElected().thenApply(isElected -> answerRequest(request, isElected)));
  }

  /** Fails unless a leader of the newest known history answers. The point has a view. */
  CompletableFuture<CommitPoint> fetchCommitPoint(Optional<Cursor> successorEnd) {
    Membership view = node.membershipView().getMembership().orElseThrow();
    long recoveryCount =
        Math.max(Terms.getRecoveryCount(view.term()), node.changeLog().getRecoveryCount());
    var result = new CompletableFuture<CommitPoint>();
    var _ =
        Futures.collectAll(
                view.members().stream()
                    .filter(member -> member.isVoter() || member.nodeId() == view.sequencerNodeId())
                    .map(Member::getPeerAddress)
                    .map(
                        address ->
                            node.network()
                                .call(
                                    address,
                                    GET_COMMIT_POINT,
                                    new Request(successorEnd),
                                    CALL_TIMEOUT)
                                .thenApply(
                                    point ->
                                        point.cursor().clusterId().equals(view.clusterId())
                                            && Terms.getRecoveryCount(point.term()) >= recoveryCount
                                            && result.complete(point)))
                    .toList())
            .whenComplete(
                (_, _) -> {
                  if (result.completeExceptionally(
                      new IllegalStateException("no voter answers as the leader"))) {
                    var _ = node.membershipView().refresh();
                  }
                });
    return result;
  }

  private CommitPoint answerRequest(Request request, boolean isElected) {
    ConsensusLog log = node.changeLog();
    if (isElected && log.getCommitPoint().term() < log.getState().lastTerm()) {
      // Until its first commit, a leader can know fewer commits than its predecessor has told the
      // asking node. No node would then offer a shard that the successor's log continues.
      request.committedCursor().ifPresent(log::confirmCommitted);
    }
    CommitPoint point = log.getCommitPoint();
    // A point before the leader's forced recovery can also be in the discarded history.
    if (!isElected
        || point.membership().isEmpty()
        || Terms.getRecoveryCount(point.term()) < log.getRecoveryCount()) {
      throw new IllegalStateException("the node is not the leader of a committed history");
    }
    return point;
  }
}
