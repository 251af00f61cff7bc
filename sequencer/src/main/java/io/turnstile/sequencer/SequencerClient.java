package io.turnstile.sequencer;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.runtime.ClusterVersion;
import java.io.Serial;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Control requests to the current sequencer. Methods are thread-safe. Each request finds the
 * sequencer and retries through failovers until it is committed or definitely rejected. Views in
 * responses are offered to the {@link MembershipView}.
 */
public interface SequencerClient {
  /**
   * A committed start of a node's process.
   *
   * @param barrier the end of the batch that holds the start record
   */
  record NodeStart(int nodeId, LogPosition incarnation, Cursor barrier) {}

  /** The sequencer refused the request: the node was removed, or a later incarnation fenced it. */
  final class RejectedException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public RejectedException(String message) {
      super(message);
    }
  }

  /**
   * Starts a new incarnation, which is not serving. A new disk ID gets a new node ID. The caller
   * must have checked that its peer address reaches it; any other member there becomes displaced.
   * Rejected if its release does not support the cluster version. Cancelling the result ends the
   * retries.
   *
   * @param expectedNodeId the ID from an earlier start, which is rejected if it was removed
   */
  CompletableFuture<NodeStart> startNode(NodeDescriptor descriptor, OptionalInt expectedNodeId);

  /** Appends a barrier record after this call, and returns the end of its committed batch. */
  CompletableFuture<Cursor> appendBarrier(int nodeId, boolean retainsSnapshot);

  /** Publishes that the node serves. */
  CompletableFuture<Void> announceServing(int nodeId, LogPosition incarnation);

  /** Publishes that the node must copy again, and demotes it if it votes. */
  CompletableFuture<Membership> withdrawFromService(int nodeId, LogPosition incarnation);

  /**
   * Publishes that the node must copy some shards again. Its log is intact, so it keeps its vote if
   * the other nodes cannot do without it.
   */
  CompletableFuture<Void> withdrawForRepair(int nodeId, LogPosition incarnation);

  /**
   * * Publishes whether that incarnation of the node answers the sequencer of {@code term}. Has no
   * effect in a later term, because a sequencer that was cut off sees every member as down.
   */
  CompletableFuture<Void> setLiveness(
      long term, int nodeId, LogPosition incarnation, boolean isLive);

  /**
   * Removes a member permanently. It is marked as leaving and demoted; if it is live and serves, it
   * then drains its clients and calls {@link #leaveCluster}. Rejected if no majority or no complete
   * copy would remain.
   */
  CompletableFuture<Void> removeNode(int nodeId);

  /**
   * Applies {@code changes} in one record, or in none if they have no effect. Returns a view that
   * includes them and was current after this call. Cancelling the result ends the retries.
   */
  CompletableFuture<Membership> changeSlots(List<SlotChange> changes);

  /**
   * Raises the cluster version to {@code version}, unless it is that high already. Rejected unless
   * the release with which each member last registered supports it.
   */
  CompletableFuture<Void> finalizeUpgrade(ClusterVersion version);

  /** Removes the calling node, which has drained its clients. */
  CompletableFuture<Void> leaveCluster(int nodeId);
}
