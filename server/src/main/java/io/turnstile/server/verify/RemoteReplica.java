package io.turnstile.server.verify;

import io.turnstile.log.KeyRange;
import io.turnstile.server.verify.VerifyProtocol.HashedEntries;
import io.turnstile.server.verify.VerifyProtocol.HashedEntry;
import io.turnstile.server.verify.VerifyProtocol.OpenResponse;
import io.turnstile.server.verify.VerifyProtocol.RangeRequest;
import io.turnstile.server.verify.VerifyProtocol.Ranges;
import io.turnstile.server.verify.VerifyProtocol.SplitRequest;
import io.turnstile.server.verify.VerifyProtocol.Summaries;
import io.turnstile.server.verify.VerifyProtocol.SummarizeRequest;
import io.turnstile.server.verify.VerifyProtocol.Value;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A member that has opened a session. {@code timeout} limits each call. */
record RemoteReplica(
    Network network,
    int nodeId,
    Address address,
    long sessionId,
    Duration timeout,
    OpenResponse scan)
    implements Replica {
  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public List<RangeSummary> getShards() {
    return scan.shards();
  }

  @Override
  public CompletableFuture<List<KeyRange>> splitRange(
      int shardIndex, KeyRange range, long entryCountPerPart) {
    return call(
            VerifyProtocol.SPLIT, new SplitRequest(sessionId, shardIndex, range, entryCountPerPart))
        .thenApply(Ranges::ranges);
  }

  @Override
  public CompletableFuture<List<RangeSummary>> summarizeRanges(
      int shardIndex, List<KeyRange> ranges) {
    return call(VerifyProtocol.SUMMARIZE, new SummarizeRequest(sessionId, shardIndex, ranges))
        .thenApply(Summaries::summaries);
  }

  @Override
  public CompletableFuture<List<HashedEntry>> listEntries(int shardIndex, KeyRange range) {
    return call(VerifyProtocol.LIST_ENTRIES, new RangeRequest(sessionId, shardIndex, range))
        .thenApply(HashedEntries::entries);
  }

  CompletableFuture<Optional<byte[]>> readValue(int shardIndex, byte[] key) {
    return call(
            VerifyProtocol.READ_VALUE,
            new RangeRequest(sessionId, shardIndex, KeyRangeSet.getRangeOfKey(key)))
        .thenApply(Value::value);
  }

  <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      RpcMethod<RequestT, ResponseT> method, RequestT request) {
    return network.call(address, method, request, timeout);
  }
}
