package io.turnstile.join.lifecycle;

import java.util.List;

/** An input of the {@link StateMachine}: the end of a state's work, or a loss at any time. */
sealed interface Event {
  record IdentityResolved(boolean hasLog, boolean hasUnverifiedShards) implements Event {}

  record Registered() implements Event {}

  record LogStarted() implements Event {}

  record StoreOpened(int shardCount, List<Integer> absentShardIndexes) implements Event {}

  record ShardInstalled(int shardIndex) implements Event {}

  record CaughtUp() implements Event {}

  record DigestsMatched() implements Event {}

  record Announced() implements Event {}

  /** The shard is damaged, cannot follow the change log, or has another digest than a peer's. */
  record ShardLost(int shardIndex) implements Event {}

  /** The log or the shards cannot catch up. */
  record ReplacementRequired() implements Event {}

  /** The log and the shards can catch up after all, and are unchanged. */
  record ReplacementCanceled() implements Event {}

  /** The shards are verified copies. Those of {@code closedShardIndexes} did not open. */
  record GenerationInstalled(List<Integer> closedShardIndexes) implements Event {}
}
