package io.turnstile.snapshot.source;

import io.turnstile.log.LogPosition;
import java.util.concurrent.CompletableFuture;

/**
 * Tells which shards a source withholds, because {@code verify} has yet to compare its rows. Used
 * on the source's event loop.
 */
public interface SourceDoubt {
  /** Can lag behind the applied log. */
  boolean withholdsAllShards();

  /** Reads the doubt at or after {@code position}. Fails if the shard that records it is closed. */
  CompletableFuture<Boolean> withholdsCheckpoint(int shardIndex, LogPosition position);
}
