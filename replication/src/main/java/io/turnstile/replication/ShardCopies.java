package io.turnstile.replication;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reports which shards have the commits of a log that is to be discarded. Thread-safe. */
public interface ShardCopies {
  /**
   * Reports lasting damage that ends at or before {@code damageEnd}, and that no peer can repair.
   * Shards at an earlier position can continue only as copies.
   */
  void handleUnrepairableDamage(LogPosition damageEnd);

  /**
   * Completes with the position, at most that of {@code cursor}, through which a peer durably has
   * all commits. Empty unless a peer answers that its log has {@code cursor}, and that all of its
   * shards are trusted and have applied it.
   */
  CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor);
}
