package io.turnstile.server.verify;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.RpcMethod.Empty;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;

/** The peer methods of {@code verify}. A *session* holds one node's snapshot at a barrier. */
public final class VerifyProtocol {
  /** The session reads only the keys in {@code scope}. */
  record OpenRequest(
      long sessionId, int nodeId, LogPosition barrierPosition, List<KeyRange> scope) {}

  /** A summary of each shard, and the position after which the node has the log. */
  record OpenResponse(List<RangeSummary> shards, LogPosition logStartPosition) {}

  record SessionRequest(long sessionId) {}

  record SplitRequest(long sessionId, int shardIndex, KeyRange range, long entryCountPerPart) {}

  record Ranges(List<KeyRange> ranges) {}

  record SummarizeRequest(long sessionId, int shardIndex, List<KeyRange> ranges) {}

  record Summaries(List<RangeSummary> summaries) {}

  record RangeRequest(long sessionId, int shardIndex, KeyRange range) {}

  record HashedEntry(byte[] key, long valueHash) {}

  record HashedEntries(List<HashedEntry> entries) {}

  /** The value of the first entry of a range, unless there is none, or it is too large to show. */
  record Value(Optional<byte[]> value) {}

  record DisputesRequest(LogPosition minimumPosition) {}

  /**
   * A key to write again on all nodes.
   *
   * @param isMisplaced whether a node has it in a shard that no point write reaches
   */
  public record TargetKey(byte[] key, boolean isMisplaced) {}

  public record TargetKeys(List<TargetKey> keys) {}

  /**
   * The outcome for the key at {@code keyIndex} of a request.
   *
   * @param valueHash empty if the key was deleted
   */
  public record Rewrite(int keyIndex, Optional<Long> valueHash) {}

  /** Omits the keys for which the node knows no write. */
  public record Rewrites(List<Rewrite> rewrites) {}

  /** {@code writes} are the last ones of {@code keys} in an archive that ends at {@code cursor}. */
  public record ArchivedWrites(Cursor cursor, List<TargetKey> keys, List<Mutation> writes) {}

  /** Keeps a session open, if it exists. */
  static final RpcMethod<SessionRequest, Empty> PING =
      RpcMethod.of("verify.ping", TrafficClass.CONTROL, SessionRequest.class, Empty.class);

  static final RpcMethod<OpenRequest, OpenResponse> OPEN =
      RpcMethod.of("verify.open", TrafficClass.CONTROL, OpenRequest.class, OpenResponse.class);

  static final RpcMethod<SessionRequest, Empty> CLOSE =
      RpcMethod.of("verify.close", TrafficClass.CONTROL, SessionRequest.class, Empty.class);

  static final RpcMethod<SplitRequest, Ranges> SPLIT =
      RpcMethod.of("verify.split", TrafficClass.BULK, SplitRequest.class, Ranges.class);

  static final RpcMethod<SummarizeRequest, Summaries> SUMMARIZE =
      RpcMethod.of("verify.summarize", TrafficClass.BULK, SummarizeRequest.class, Summaries.class);

  static final RpcMethod<RangeRequest, HashedEntries> LIST_ENTRIES =
      RpcMethod.of(
          "verify.listEntries", TrafficClass.BULK, RangeRequest.class, HashedEntries.class);

  static final RpcMethod<RangeRequest, Value> READ_VALUE =
      RpcMethod.of("verify.readValue", TrafficClass.BULK, RangeRequest.class, Value.class);

  /** Completes once the node's alert and open transactions follow the disputes at a position. */
  static final RpcMethod<DisputesRequest, Empty> LOAD_DISPUTES =
      RpcMethod.of("verify.loadDisputes", TrafficClass.CONTROL, DisputesRequest.class, Empty.class);

  /** Tells a node that it has been compared in all keys. Sent from cluster version 2. */
  static final RpcMethod<Empty, Empty> CLEAR_FORMER_IDS =
      RpcMethod.of("verify.clearFormerIds", TrafficClass.CONTROL, Empty.class, Empty.class);

  static final RpcMethod<TargetKeys, Rewrites> REWRITE_FROM_LOG =
      RpcMethod.of("verify.rewriteFromLog", TrafficClass.BULK, TargetKeys.class, Rewrites.class);

  static final RpcMethod<TargetKeys, Rewrites> REWRITE_FROM_SHARDS =
      RpcMethod.of("verify.rewriteFromShards", TrafficClass.BULK, TargetKeys.class, Rewrites.class);

  public static final RpcMethod<ArchivedWrites, Rewrites> REWRITE_FROM_ARCHIVE =
      RpcMethod.of(
          "verify.rewriteFromArchive", TrafficClass.BULK, ArchivedWrites.class, Rewrites.class);

  /** Returns the single disputed keys, and one page of those on which the nodes still differ. */
  public static final RpcMethod<Empty, TargetKeys> LIST_DISPUTED_KEYS =
      RpcMethod.of("verify.listDisputedKeys", TrafficClass.BULK, Empty.class, TargetKeys.class);

  private VerifyProtocol() {}
}
