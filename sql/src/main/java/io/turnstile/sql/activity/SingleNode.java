package io.turnstile.sql.activity;

import io.turnstile.sequencer.lock.LockUse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The peers of an SQL engine that belongs to no cluster. */
public final class SingleNode implements SessionPeers {
  @Override
  public int getOwnNodeId() {
    return 1;
  }

  @Override
  public List<Integer> listOtherNodeIds() {
    return List.of();
  }

  @Override
  public CompletableFuture<List<LockUse>> listRowLocks() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<NodeActivity> requestActivity(int nodeId) {
    return refuseCall(nodeId);
  }

  @Override
  public CompletableFuture<StatementReport> requestStatements(
      int nodeId, StatementRequest request) {
    return refuseCall(nodeId);
  }

  @Override
  public CompletableFuture<Signal.Result> forwardSignal(int nodeId, Signal signal) {
    return refuseCall(nodeId);
  }

  @Override
  public CompletableFuture<Long> requestQueryNumber(int nodeId, long cancellationKey) {
    return refuseCall(nodeId);
  }

  @Override
  public CompletableFuture<Boolean> forwardCancellation(int nodeId, Cancellation cancellation) {
    return refuseCall(nodeId);
  }

  private static <T> CompletableFuture<T> refuseCall(int nodeId) {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException("a single node has no peer with nodeId=" + nodeId));
  }
}
