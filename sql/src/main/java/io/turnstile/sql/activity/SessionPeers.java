package io.turnstile.sql.activity;

import io.turnstile.sequencer.lock.LockUse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a node's sessions need from the rest of the cluster. Thread-safe. Every future completes or
 * fails within a few seconds.
 */
public interface SessionPeers {
  /** A cancel request for one query, which has no effect if it arrives during a later one. */
  record Cancellation(long cancellationKey, long queryNumber) {}

  /**
   * Asks for the {@code maxCount} statements with the most time, after a reset if {@code
   * shouldReset}.
   */
  record StatementRequest(int maxCount, boolean shouldReset) {}

  /** The answer to a {@link StatementRequest}. */
  record StatementReport(List<StatementTotals> statements) {}

  int getOwnNodeId();

  List<Integer> listOtherNodeIds();

  /** Returns {@link NodeActivity#rowLocks} of this node. */
  CompletableFuture<List<LockUse>> listRowLocks();

  CompletableFuture<NodeActivity> requestActivity(int nodeId);

  CompletableFuture<StatementReport> requestStatements(int nodeId, StatementRequest request);

  CompletableFuture<Signal.Result> forwardSignal(int nodeId, Signal signal);

  /** Returns the number of the session's running query, or 0 if the node did not issue the key. */
  CompletableFuture<Long> requestQueryNumber(int nodeId, long cancellationKey);

  /** Passes on a client's cancel request, and returns whether that node issued the key. */
  CompletableFuture<Boolean> forwardCancellation(int nodeId, Cancellation cancellation);
}
