package io.turnstile.server.verify;

import io.turnstile.log.KeyRange;
import io.turnstile.server.verify.VerifyProtocol.HashedEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One node's contents at the barrier. The methods are those of its {@link ViewScanner}. */
interface Replica {
  int getNodeId();

  /** Returns the summary of each whole shard. */
  List<RangeSummary> getShards();

  CompletableFuture<List<KeyRange>> splitRange(
      int shardIndex, KeyRange range, long entryCountPerPart);

  CompletableFuture<List<RangeSummary>> summarizeRanges(int shardIndex, List<KeyRange> ranges);

  CompletableFuture<List<HashedEntry>> listEntries(int shardIndex, KeyRange range);
}
