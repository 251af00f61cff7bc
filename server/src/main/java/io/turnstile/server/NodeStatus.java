package io.turnstile.server;

import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.JoinStatus.State;
import io.turnstile.log.Member.Liveness;
import io.turnstile.snapshot.CopyLimit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code /status}. The component names are part of the external interface, and
 * docs/operations.md describes them.
 *
 * @param clusterId empty until the node has created or contacted a cluster
 * @param version the release that the node runs
 * @param clusterVersion 0 until the node has created or contacted a cluster
 * @param minClusterVersion the lowest that the release supports
 * @param maxClusterVersion the highest that the release supports
 * @param lagPositions records that are known to be committed and are not applied here
 * @param lagMillis how long the oldest of those records has been known
 * @param writesPerSecond write transactions that this node originated, over the last seconds
 * @param waitReason why {@code /readyz} answers 503; otherwise empty
 * @param verifyMismatch whether {@code verify} has left keys refused or nodes uncompared
 */
public record NodeStatus(
    int nodeId,
    String clusterId,
    String version,
    int clusterVersion,
    int minClusterVersion,
    int maxClusterVersion,
    State state,
    Phase phase,
    boolean voter,
    boolean sequencer,
    long term,
    long appliedPosition,
    long committedPosition,
    long lagPositions,
    long lagMillis,
    long writeCount,
    long writesPerSecond,
    double writeP99Millis,
    String waitReason,
    int installedShardCount,
    int shardCount,
    long copiedBytes,
    long reusedBytes,
    long totalBytes,
    long unsyncedBytes,
    long bytesPerSecond,
    CopyLimit copyLimit,
    @Nullable Long remainingMillis,
    List<Integer> sourceNodeIds,
    long barrierPosition,
    long snapshotBytesSent,
    long snapshotBytesReceived,
    long copyRestartCount,
    String lastRestartReason,
    Map<Phase, Long> phaseMillis,
    long diskBytes,
    long logBytesAppended,
    long residentBytes,
    boolean verifyMismatch,
    List<MemberStatus> members) {
  /** Supplies the fields that the JSON of 0.1.0 lacks. */
  public NodeStatus {
    version = Objects.requireNonNullElse(version, "");
    copyLimit = Objects.requireNonNullElse(copyLimit, CopyLimit.NONE);
  }

  /**
   * One entry of the membership view.
   *
   * @param joining whether the member has yet to finish its copy or start, even if it is down
   * @param sequencer false once the reporting node has lost contact with the sequencer
   * @param voteRestriction why the member is not made a voter; otherwise empty
   * @param version the release with which the member last registered; empty if unknown
   */
  public record MemberStatus(
      int nodeId,
      String zone,
      Liveness liveness,
      boolean leaving,
      boolean joining,
      boolean serving,
      boolean voter,
      boolean sequencer,
      String voteRestriction,
      String peerAddress,
      String sqlAddress,
      String httpAddress,
      String version,
      int minClusterVersion,
      int maxClusterVersion) {
    /** Supplies the fields that the JSON of earlier releases lacks. */
    public MemberStatus {
      version = Objects.requireNonNullElse(version, "");
      voteRestriction = Objects.requireNonNullElse(voteRestriction, "");
    }
  }
}
