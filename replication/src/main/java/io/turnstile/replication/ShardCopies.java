package io.turnstile.replication;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.PeerPositions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reports which shards have the commits of a log that is to be discarded. Thread-safe. */
public interface ShardCopies {
  /** Returns the position that all of this node's shards have applied, or zero if one is closed. */
  LogPosition getAppliedPosition();

  /**
   * Completes with the positions, at most that of {@code cursor}, through which peers durably have
   * all commits. Empty unless a peer answers that its log has {@code cursor}, and that all of its
   * shards are trusted and have applied it.
   */
  CompletableFuture<Optional<PeerPositions>> findPeerPosition(Cursor cursor);
}
