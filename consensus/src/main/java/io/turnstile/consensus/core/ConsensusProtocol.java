package io.turnstile.consensus.core;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.log.Voter;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.RpcMethod.Empty;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;

/** The messages of consensus. A wiped node keeps its address, so each request names its target. */
public final class ConsensusProtocol {
  public static final RpcMethod<AppendRequest, AppendResponse> APPEND =
      RpcMethod.of("consensus.append", TrafficClass.LOG, AppendRequest.class, AppendResponse.class);
  public static final RpcMethod<PingRequest, PingResponse> PING =
      RpcMethod.of("consensus.ping", TrafficClass.CONTROL, PingRequest.class, PingResponse.class);
  public static final RpcMethod<VoteRequest, VoteResponse> VOTE =
      RpcMethod.of("consensus.vote", TrafficClass.CONTROL, VoteRequest.class, VoteResponse.class);
  public static final RpcMethod<CampaignRequest, Empty> CAMPAIGN =
      RpcMethod.of("consensus.campaign", TrafficClass.CONTROL, CampaignRequest.class, Empty.class);
  public static final RpcMethod<PollRequest, PollResponse> POLL =
      RpcMethod.of("consensus.poll", TrafficClass.CONTROL, PollRequest.class, PollResponse.class);
  public static final RpcMethod<FenceRequest, FenceResponse> FENCE =
      RpcMethod.of(
          "consensus.fence", TrafficClass.CONTROL, FenceRequest.class, FenceResponse.class);
  public static final RpcMethod<MarkRequest, MarkResponse> VERIFY_MARK =
      RpcMethod.of(
          "consensus.verifyMark", TrafficClass.CONTROL, MarkRequest.class, MarkResponse.class);
  public static final RpcMethod<DepositRequest, DepositResponse> DEPOSIT_TOKEN =
      RpcMethod.of(
          "consensus.depositToken",
          TrafficClass.CONTROL,
          DepositRequest.class,
          DepositResponse.class);
  public static final RpcMethod<ConfirmRequest, ConfirmResponse> CONFIRM_DISK =
      RpcMethod.of(
          "consensus.confirmDisk",
          TrafficClass.CONTROL,
          ConfirmRequest.class,
          ConfirmResponse.class);
  public static final RpcMethod<RecoverRequest, Empty> RECOVER =
      RpcMethod.of("consensus.recover", TrafficClass.CONTROL, RecoverRequest.class, Empty.class);

  public static final RpcMethod<ShardsRequest, ShardsResponse> LIST_SHARDS =
      RpcMethod.of(
          "consensus.listShards", TrafficClass.CONTROL, ShardsRequest.class, ShardsResponse.class);
  public static final RpcMethod<ShardCursorRequest, CursorCheck> READ_SHARD_CURSOR =
      RpcMethod.of(
          "consensus.readShardCursor",
          TrafficClass.CONTROL,
          ShardCursorRequest.class,
          CursorCheck.class);
  public static final RpcMethod<VerifyLogRequest, VerifyLogResponse> VERIFY_LOG =
      RpcMethod.of(
          "consensus.verifyLog",
          TrafficClass.CONTROL,
          VerifyLogRequest.class,
          VerifyLogResponse.class);
  public static final RpcMethod<TermRequest, TermResponse> GET_TERM =
      RpcMethod.of(
          "consensus.getTerm", TrafficClass.READ_INDEX, TermRequest.class, TermResponse.class);

  public static final RpcMethod<ProbeRequest, ProbeResponse> PROBE =
      RpcMethod.of("consensus.probe", TrafficClass.COMMIT, ProbeRequest.class, ProbeResponse.class);
  public static final RpcMethod<FetchRequest, FetchResponse> FETCH =
      RpcMethod.of("consensus.fetch", TrafficClass.LOG, FetchRequest.class, FetchResponse.class);

  /** Answered with the follower's last acknowledgment, once one covers a commit of the origin. */
  public static final RpcMethod<AcknowledgmentPoll, EntryId> AWAIT_ACKNOWLEDGMENT =
      RpcMethod.of(
          "consensus.awaitAcknowledgment",
          TrafficClass.ACKNOWLEDGMENT,
          AcknowledgmentPoll.class,
          EntryId.class);

  /** The most polls of one origin that a follower holds. */
  public static final int ACKNOWLEDGMENT_POLL_COUNT = 16;

  private ConsensusProtocol() {}

  /** A request that only the node with this ID may answer. */
  public interface Request {
    int targetNodeId();
  }

  /**
   * Raft's AppendEntries. A cursor's hash covers the whole log before it, so equal cursors mean
   * matching logs. A heartbeat has neither batches nor a fragment, and is answered without fsync.
   *
   * @param fragment part of the one batch after {@code previous}, if it is too large for a request
   * @param quorumSilenceTicks how long the leader has waited for a majority's responses or probes
   * @param isLeaderNew whether the term began within {@link ConsensusTuning#gapWindow}
   */
  public record AppendRequest(
      int targetNodeId,
      int leaderNodeId,
      long term,
      Cursor previous,
      LogPosition commitPosition,
      List<Batch> batches,
      Optional<Fragment> fragment,
      long quorumSilenceTicks,
      boolean isLeaderNew)
      implements Request {}

  /** The {@code bytes} at {@code offset} of an encoded batch of {@code totalBytes}. */
  public record Fragment(int totalBytes, int offset, byte[] bytes) {}

  /** The outcome of an append. */
  public sealed interface AppendResponse {
    /** The log matches the leader's, and is on disk, through {@code position}. */
    record Appended(LogPosition position) implements AppendResponse {}

    /** The request does not continue the log. The leader resends from {@code committed}. */
    record Mismatch(Cursor committed) implements AppendResponse {}

    record StaleTerm(long term) implements AppendResponse {}

    /** The node is behind a closed recovery gate, or cannot write its log. */
    record Unavailable() implements AppendResponse {}
  }

  /** Shows the leader that a follower can reach it as an origin would. */
  public record ProbeRequest(int targetNodeId, int followerNodeId) implements Request {}

  public record ProbeResponse(boolean isLeader) {}

  /**
   * Asks for the batches after {@code cursor}, or after {@code committed} if the log lacks that.
   */
  public record FetchRequest(int targetNodeId, Cursor cursor, Cursor committed)
      implements Request {}

  /** Consecutive batches of a log that ends at {@code lastEntry}. */
  public record FetchResponse(EntryId lastEntry, List<Batch> batches) {}

  public record AcknowledgmentPoll(int targetNodeId, int originNodeId) implements Request {}

  /** Lets an origin obtain a read index, and confirm that no later leader has been elected. */
  public record TermRequest(int targetNodeId) implements Request {}

  /**
   * The response to {@link #GET_TERM}.
   *
   * @param term is empty behind a closed recovery gate, where a later term may be forgotten
   * @param leaderReport is present if the node leads {@code term}
   * @param logReport is present if the node's disk has all that it has ever acknowledged and an
   *     entry of {@code term}, and its log has no uncommitted change of voters
   */
  public record TermResponse(
      Optional<Long> term, Optional<LeaderReport> leaderReport, Optional<LogReport> logReport) {
    public static final TermResponse UNKNOWN =
        new TermResponse(Optional.empty(), Optional.empty(), Optional.empty());
  }

  /**
   * The end of a voter's log on disk. Every commit is on a majority's disks, so the highest {@code
   * syncedPosition} of a majority of {@code voterNodeIds}, all of which report the same term and
   * voters, is a read index once it is committed. See models/follower_read_index.pml.
   */
  public record LogReport(long syncedPosition, List<Integer> voterNodeIds) {}

  /**
   * The committed position of a leader that may have been deposed. It is a read index if a majority
   * of {@code voterNodeIds} has seen no later term since the read began.
   *
   * @param earlyPosition origins may have acknowledged commits through it. If it is after {@code
   *     position}, it is the read index instead, once it is committed.
   */
  public record LeaderReport(long position, long earlyPosition, List<Integer> voterNodeIds) {}

  /** Measures the round trip, without the wait for the event loop or behind appends. */
  public record PingRequest(int targetNodeId) implements Request {}

  /**
   * How well the responder would lead.
   *
   * @param commitMicros its estimated commit latency in its last window, if it has measured one
   */
  public record PingResponse(Optional<Long> commitMicros) {}

  /** A pre-vote asks whether the voter would vote in the term after {@link VoteRequest#term}. */
  public enum VoteKind {
    PRE_VOTE,
    VOTE
  }

  public record VoteRequest(
      int targetNodeId, int candidateNodeId, VoteKind kind, long term, EntryId lastEntry)
      implements Request {}

  public record VoteResponse(boolean isGranted, long term) {}

  /** The leader of {@code term} asks the target to succeed it. */
  public record CampaignRequest(int targetNodeId, long term) implements Request {}

  /** Asks for a node's state. It first raises its term durably to {@code minimumTerm}. */
  public record PollRequest(int targetNodeId, long minimumTerm) implements Request {}

  /**
   * The state of a node's log and of its Raft role.
   *
   * @param voters none if its log has not seen a voter change
   * @param previousVoters those before its last change of voters, or none if it knows that change
   *     to be committed
   * @param isLeader whether it leads, and hears a majority or is stalled. On a starved machine, the
   *     ticks until it steps down can take minutes
   * @param isLeaderStalled whether it leads, but has long been unable to commit
   * @param canCampaign whether neither the recovery gate nor its disk restricts it
   * @param isCurrent see {@link RaftNode#isCurrent}
   * @param forgottenEntry the entry that its {@link VoterMark} shows as synced, if it is not
   *     current and its log ends before that entry
   * @param hasLeaderContact whether it follows a leader that hears a majority
   */
  public record RaftState(
      long term,
      EntryId lastEntry,
      LogPosition startPosition,
      LogPosition committedPosition,
      List<Voter> voters,
      List<Voter> previousVoters,
      boolean isLeader,
      boolean isLeaderStalled,
      boolean canCampaign,
      boolean isCurrent,
      Optional<EntryId> forgottenEntry,
      boolean hasLeaderContact) {
    /** Returns the history of the log's last batch. */
    public long getRecoveryCount() {
      return Terms.getRecoveryCount(lastEntry.term());
    }
  }

  /**
   * The state of any node.
   *
   * @param viewTerm the term of its membership view
   * @param viewPosition the position of its membership view
   * @param state empty if it has no change log
   * @param recoveryClaims the forced recoveries that it is about to request or to write
   */
  public record PollResponse(
      int nodeId,
      long viewTerm,
      LogPosition viewPosition,
      Optional<RaftState> state,
      List<RecoveryClaim> recoveryClaims) {
    /** Returns the newest history of which the node has a view or a batch. */
    public long getKnownRecoveryCount() {
      return Math.max(
          Terms.getRecoveryCount(viewTerm), state.map(RaftState::getRecoveryCount).orElse(0L));
    }

    /**
     * Returns the highest position that the node knows to be committed in the history {@code
     * recoveryCount}. Its log can have discarded commits, although its view is from a later
     * history.
     */
    public LogPosition getKnownCommittedPosition(long recoveryCount) {
      LogPosition position =
          Terms.getRecoveryCount(viewTerm) == recoveryCount ? viewPosition : LogPosition.ZERO;
      return state
          .filter(log -> log.getRecoveryCount() == recoveryCount)
          .map(RaftState::committedPosition)
          .filter(position::isBefore)
          .orElse(position);
    }
  }

  /**
   * Identifies a forced recovery that makes {@code sourceNodeId} the only voter in {@code term}.
   */
  public record RecoveryClaim(long term, int sourceNodeId) {}

  /** Asks which shards a node could serve or supply after a forced recovery. */
  public record ShardsRequest(int targetNodeId) implements Request {}

  public record ShardsResponse(List<Integer> shardIndexes) {}

  /** Asks for the cursor from which a shard would continue, whether or not it is open. */
  public record ShardCursorRequest(
      int targetNodeId, int shardIndex, int shardCount, boolean shouldVerifyTables)
      implements Request {}

  /** The outcome of reading a shard or a log. */
  public sealed interface CursorCheck {
    /** {@code cursor} is that of the shard, or the committed end of the log. */
    record Passed(Cursor cursor) implements CursorCheck {}

    record Failed(String reason) implements CursorCheck {}
  }

  /**
   * Asks a node to read its log from each of {@code cursors} to the committed end.
   *
   * @param isSource whether a cursor after that end must be in the uncommitted suffix
   * @param peers the nodes whose batches may replace damaged ones
   */
  public record VerifyLogRequest(
      int targetNodeId, List<Cursor> cursors, boolean isSource, List<Voter> peers)
      implements Request {}

  /** Has one element for each of the request's cursors, in their order. */
  public record VerifyLogResponse(List<CursorCheck> checks) {}

  /** Asks the leader to commit an entry that is newer than this request. */
  public record FenceRequest(int targetNodeId) implements Request {}

  public record FenceResponse(EntryId fence) {}

  /**
   * Asks whether {@code nodeId} may have run again after its {@link VoterMark}.
   *
   * @param claim if empty, the target revokes any stop token of {@code nodeId}
   */
  public record MarkRequest(
      int targetNodeId, int nodeId, EntryId lastKnownEntry, Optional<Claim> claim)
      implements Request {
    /** {@code claimantId} is random for each process, which may repeat its claim. */
    public record Claim(long token, long claimantId) {}
  }

  /**
   * The answer to a {@link MarkRequest}.
   *
   * @param hasGateOpened whether the responder's process has opened its recovery gate, and its term
   *     is in the history of the mark
   */
  public record MarkResponse(boolean isAccepted, boolean hasGateOpened) {}

  /** Asks a voter with the same term and voters to witness a {@link VoterMark.Stop}. */
  public record DepositRequest(
      int targetNodeId, int nodeId, long token, long term, List<Integer> voterNodeIds)
      implements Request {}

  public record DepositResponse(boolean isAccepted, boolean isLeader) {}

  /** An operator's word that the target's disk has not been restored. */
  public record ConfirmRequest(int targetNodeId) implements Request {}

  /** {@code refusal} is the evidence against the operator's word. */
  public record ConfirmResponse(Optional<String> refusal) {}

  /**
   * Makes the target the only voter in {@code term}, with its log through {@code keptPosition}.
   *
   * @param plannedResponses the poll on which the plan rests; empty from release 0.4.0
   */
  public record RecoverRequest(
      int targetNodeId,
      long term,
      LogPosition keptPosition,
      Membership membership,
      List<PollResponse> plannedResponses)
      implements Request {}
}
