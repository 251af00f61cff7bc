package io.turnstile.server.verify;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.server.verify.VerifyProtocol.HashedEntry;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.dispute.KeyRangeSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A replica of one shard, whose entries a function generates for each range. */
final class GeneratedReplica implements Replica, ReadView {
  private final int nodeId;
  private final Function<KeyRange, Iterator<Map.Entry<byte[], byte[]>>> generator;
  private final ViewScanner scanner =
      new ViewScanner(this, KeyRangeSet.of(List.of(ViewScanner.ALL_KEYS)), () -> false);
  private final List<RangeSummary> shards;
  private long readEntryCount;
  private int remainingCallCount = Integer.MAX_VALUE;

  GeneratedReplica(int nodeId, Function<KeyRange, Iterator<Map.Entry<byte[], byte[]>>> generator) {
    this.nodeId = nodeId;
    this.generator = generator;
    shards = List.of(scanner.summarizeRange(0, ViewScanner.ALL_KEYS));
    readEntryCount = 0;
  }

  /** Excludes the first summary. */
  long getReadEntryCount() {
    return readEntryCount;
  }

  void failAfterCalls(int callCount) {
    remainingCallCount = callCount;
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public List<RangeSummary> getShards() {
    return shards;
  }

  @Override
  public CompletableFuture<List<KeyRange>> splitRange(
      int shardIndex, KeyRange range, long entryCountPerPart) {
    return answerCall(() -> scanner.splitRange(shardIndex, range, entryCountPerPart));
  }

  @Override
  public CompletableFuture<List<RangeSummary>> summarizeRanges(
      int shardIndex, List<KeyRange> ranges) {
    return answerCall(
        () -> ranges.stream().map(range -> scanner.summarizeRange(shardIndex, range)).toList());
  }

  @Override
  public CompletableFuture<List<HashedEntry>> listEntries(int shardIndex, KeyRange range) {
    return answerCall(() -> scanner.listEntries(shardIndex, range));
  }

  @Override
  public KeyValueIterator scanShard(int shardIndex, KeyRange range) {
    Iterator<Map.Entry<byte[], byte[]>> entries = generator.apply(range);
    return new KeyValueIterator() {
      private Map.Entry<byte[], byte[]> entry = Map.entry(new byte[0], new byte[0]);

      @Override
      public boolean advance() {
        if (!entries.hasNext()) {
          return false;
        }
        entry = entries.next();
        readEntryCount++;
        return true;
      }

      @Override
      public byte[] getKey() {
        return entry.getKey();
      }

      @Override
      public byte[] getValue() {
        return entry.getValue();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public int getShardCount() {
    return 1;
  }

  @Override
  public Cursor getCursor() {
    throw new UnsupportedOperationException();
  }

  @Override
  public byte[] get(byte[] key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}

  private <T> CompletableFuture<T> answerCall(Supplier<T> answer) {
    return remainingCallCount-- > 0
        ? CompletableFuture.completedFuture(answer.get())
        : CompletableFuture.failedFuture(new IllegalStateException("the node is down"));
  }
}
