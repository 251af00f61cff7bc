package io.turnstile.join.copy;

import java.util.concurrent.CompletableFuture;

/** Which shards of a store may serve without a comparison with a peer's. */
interface ShardTrust {
  /** For a successor generation, all of whose shards are compared before its installation. */
  ShardTrust NONE =
      new ShardTrust() {
        @Override
        public boolean isTrusted(int shardIndex) {
          return false;
        }

        @Override
        public CompletableFuture<Void> recordCopy(int shardIndex, boolean matchesOldShard) {
          return CompletableFuture.allOf();
        }
      };

  /** Returns whether the shard's present files are usable without a peer, and so must be kept. */
  boolean isTrusted(int shardIndex);

  /** Completes when a copy may be installed, because a restart would not trust it too early. */
  CompletableFuture<Void> recordCopy(int shardIndex, boolean matchesOldShard);
}
