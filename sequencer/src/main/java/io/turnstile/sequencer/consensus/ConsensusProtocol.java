package io.turnstile.sequencer.consensus;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.RpcMethod.Empty;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;

/** The messages of consensus. A wiped node keeps its address, so each request names its target. */
final class ConsensusProtocol {
  static final RpcMethod<AppendRequest, AppendResponse> APPEND =
      RpcMethod.of(
          "consensus.append.1", TrafficClass.LOG, AppendRequest.class, AppendResponse.class);
  static final RpcMethod<PingRequest, PingResponse> PING =
      RpcMethod.of("consensus.ping.1", TrafficClass.LOG, PingRequest.class, PingResponse.class);
  static final RpcMethod<InstallRequest, Empty> INSTALL =
      RpcMethod.of("consensus.install.1", TrafficClass.CONTROL, InstallRequest.class, Empty.class);
  static final RpcMethod<VoteRequest, VoteResponse> VOTE =
      RpcMethod.of("consensus.vote.1", TrafficClass.CONTROL, VoteRequest.class, VoteResponse.class);
  static final RpcMethod<CampaignRequest, Empty> CAMPAIGN =
      RpcMethod.of(
          "consensus.campaign.1", TrafficClass.CONTROL, CampaignRequest.class, Empty.class);
  static final RpcMethod<PollRequest, PollResponse> POLL =
      RpcMethod.of("consensus.poll.1", TrafficClass.CONTROL, PollRequest.class, PollResponse.class);
  static final RpcMethod<FenceRequest, FenceResponse> FENCE =
      RpcMethod.of(
          "consensus.fence.1", TrafficClass.CONTROL, FenceRequest.class, FenceResponse.class);
  static final RpcMethod<RecoverRequest, Empty> RECOVER =
      RpcMethod.of("consensus.recover.1", TrafficClass.CONTROL, RecoverRequest.class, Empty.class);

  private ConsensusProtocol() {}

  /** A request that only the node with this ID may answer. */
  interface Request {
    int targetNodeId();
  }

  /** Raft's AppendEntries. Each element of {@code entries} is an encoded Ratis log entry. */
  record AppendRequest(
      int targetNodeId,
      int leaderNodeId,
      long term,
      EntryId previousEntry,
      long commitIndex,
      List<byte[]> entries)
      implements Request {}

  /** The outcome of an append, which also defines {@link AppendResponse#index}. */
  enum AppendStatus {
    /** The log matches the leader's and is on disk through the index, which is 0 if unknown. */
    APPENDED,
    /** The log lacks the previous entry. The leader continues at the index. */
    MISMATCH,
    STALE_TERM,
    /** The node is starting, is behind a closed recovery gate, or has no disk space. */
    UNAVAILABLE,
    /** The node has no Raft log and needs an {@link InstallRequest}. */
    NO_STATE
  }

  /** The {@code stallPercent} is that of the follower's {@link StallMonitor}. */
  record AppendResponse(AppendStatus status, long term, long index, int stallPercent) {
    static AppendResponse createRefusal(AppendStatus status) {
      return new AppendResponse(status, 0, 0, 0);
    }
  }

  /** Measures the round trip on the path of appends. */
  record PingRequest(int targetNodeId) implements Request {}

  /** {@code expectedMicros} is {@link LeaderPlacement#getExpectedMicros}, or 0 if unknown. */
  record PingResponse(long expectedMicros) {}

  /** Starts the target's Raft log at a base. Fails until its change log is durable up to there. */
  record InstallRequest(int targetNodeId, LogBase base) implements Request {}

  /** A pre-vote asks whether the voter would vote in the term after {@link VoteRequest#term}. */
  enum VoteKind {
    PRE_VOTE_AFTER_TIMEOUT,
    PRE_VOTE_AFTER_LEADER_EXIT,
    VOTE
  }

  record VoteRequest(
      int targetNodeId, int candidateNodeId, VoteKind kind, long term, EntryId lastEntry)
      implements Request {}

  record VoteResponse(boolean isGranted, long term) {}

  /** The leader of {@code term} asks the target to succeed it. */
  record CampaignRequest(int targetNodeId, long term) implements Request {}

  /** Asks for a node's state. A voter first raises its term durably to {@code minimumTerm}. */
  record PollRequest(int targetNodeId, long minimumTerm) implements Request {}

  /**
   * The state of a running Raft log.
   *
   * @param endPosition the end of the last complete batch, committed or not
   * @param canCampaign whether the recovery gate no longer restricts the voter
   */
  record VoterState(
      long term,
      EntryId lastEntry,
      LogPosition endPosition,
      VoterSet voters,
      boolean isLeader,
      boolean canCampaign) {}

  /**
   * The state of any node.
   *
   * @param viewTerm the term of its membership view
   * @param viewPosition the position of its membership view
   * @param changeLogEnd zero if it has no change log
   */
  record PollResponse(
      int nodeId,
      long viewTerm,
      LogPosition viewPosition,
      LogPosition changeLogEnd,
      Optional<VoterState> voterState) {
    /** Returns the highest position that the node knows to be committed. */
    LogPosition getCommittedPosition() {
      return viewPosition.isAfter(changeLogEnd) ? viewPosition : changeLogEnd;
    }
  }

  /** Asks the leader to commit a new, empty entry. */
  record FenceRequest(int targetNodeId, int requesterNodeId) implements Request {}

  /** {@code isRemoved} means that a committed configuration excludes the requester. */
  record FenceResponse(EntryId fence, boolean isRemoved) {}

  /** Makes the target the only voter, of a log that starts at {@code baseEntry}. */
  record RecoverRequest(
      int targetNodeId, EntryId baseEntry, boolean usesRaftLog, Membership membership)
      implements Request {}
}
