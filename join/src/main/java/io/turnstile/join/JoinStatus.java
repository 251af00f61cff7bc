package io.turnstile.join;

import io.turnstile.snapshot.CopyLimit;
import java.util.List;
import java.util.Map;

/**
 * The progress of a node's start or join.
 *
 * @param nodeId zero until the node has registered
 * @param copiedBytes the part of {@code totalBytes} that is on this node
 * @param reusedBytes the part of {@code copiedBytes} that it already held
 * @param unsyncedBytes received and not yet durable
 * @param copyWaitReason empty unless a local limit or error has stopped the copy
 * @param totalBytes an estimate until every shard's manifest is known
 * @param phaseMillis the time from process start to the most recent start of each phase so far
 * @param lastRestartReason empty if no shard was copied again
 */
public record JoinStatus(
    int nodeId,
    State state,
    Phase phase,
    int installedShardCount,
    int shardCount,
    long copiedBytes,
    long reusedBytes,
    long totalBytes,
    long unsyncedBytes,
    long bytesPerSecond,
    CopyLimit copyLimit,
    String copyWaitReason,
    List<Integer> sourceNodeIds,
    long barrierPosition,
    long snapshotBytesSent,
    long snapshotBytesReceived,
    long copyRestartCount,
    String lastRestartReason,
    Map<Phase, Long> phaseMillis) {
  /** Whether the node serves, and otherwise whether it copies shards or only needs the tail. */
  public enum State {
    JOINING,
    RECOVERING,
    SERVING
  }

  /** The steps of a join, in order. */
  public enum Phase {
    REGISTERING,
    STARTING_TAIL,
    COPYING,
    CATCHING_UP,
    CHECKING_DIGESTS,
    SERVING
  }
}
