package io.turnstile.join.lifecycle;

import io.turnstile.join.copy.ShardVerification;
import io.turnstile.join.copy.ShardVerification.Status;
import io.turnstile.runtime.Futures;
import io.turnstile.storage.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Lists the live generation's shards, and removes those that are unusable or that an operator gives
 * up. Confined to the lifecycle's event loop.
 *
 * @param markMissing stops the use of a shard, before its removal
 */
record StoredShards(
    Store store, ShardVerification verification, StateMachine machine, IntConsumer markMissing) {
  /** Lists the shards on disk that need no comparison with a peer's before they serve. */
  CompletableFuture<List<Integer>> listVerifiedShards(int shardCount) {
    List<Integer> lostIndexes =
        machine.getState() instanceof State.Copying ? machine.listMissingShardIndexes() : List.of();
    return store
        .listStoredShards(shardCount)
        .thenCombine(
            verification.listStatuses(shardCount),
            (storedIndexes, statuses) ->
                storedIndexes.stream()
                    .filter(
                        index ->
                            statuses.get(index) == Status.VERIFIED && !lostIndexes.contains(index))
                    .toList());
  }

  CompletableFuture<List<Integer>> listStoredShards() {
    return store.listStoredShards(machine.getShardCount());
  }

  List<Integer> listClosedShards() {
    Set<Integer> openIndexes = store.getShardDigests().keySet();
    return streamIndexes().filter(index -> !openIndexes.contains(index)).boxed().toList();
  }

  /** Returns whether a copy of the shard is to replace it. */
  boolean isBeingReplaced(int shardIndex) {
    return machine.getState() instanceof State.ReplacingGeneration
        || machine.listMissingShardIndexes().contains(shardIndex);
  }

  /** Discards the shards that have one of {@code statuses}, and keeps their files for reuse. */
  CompletableFuture<?> discardShards(Set<Status> statuses) {
    return removeShards(
        streamIndexes()
            .filter(index -> statuses.contains(verification.getStatus(index)))
            .boxed()
            .toList(),
        store::discardShard);
  }

  CompletableFuture<?> deleteShards(List<Integer> shardIndexes) {
    return removeShards(shardIndexes, store::deleteShard);
  }

  private CompletableFuture<?> removeShards(
      List<Integer> shardIndexes, IntFunction<CompletableFuture<Void>> removeShard) {
    shardIndexes.forEach(markMissing::accept);
    return Futures.collectAll(shardIndexes.stream().map(removeShard::apply).toList());
  }

  private IntStream streamIndexes() {
    return IntStream.range(0, machine.getShardCount());
  }
}
