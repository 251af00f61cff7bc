package io.turnstile.join.generation;

import io.turnstile.join.copy.PeerShards;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the digests of a successor's shards with trusted copies. Every attempt accepts a peer
 * that has reached the cursor of the first, because one that lags would never reach the newest in
 * time. Confined to the lifecycle's event loop.
 */
final class SuccessorComparison {
  private final Generation successor;
  private final PeerShards peerShards;

  /** Keeps the log through which a lagging peer's digest is advanced, unless the disk is low. */
  private final ChangeLog.Pin pin;

  private @Nullable Cursor firstCursor;

  SuccessorComparison(Generation successor, PeerShards peerShards) {
    this.successor = successor;
    this.peerShards = peerShards;
    ChangeLog log = successor.changeLog();
    pin = log.createRevocablePin(log.getLastBounds().end().position());
  }

  /**
   * Completes with the indexes of the shards whose digests differ, and fails if no comparison was
   * possible.
   *
   * @param cursor a commit point of the leader that the successor's log has
   */
  CompletableFuture<List<Integer>> findMismatchedShards(Cursor cursor) {
    if (firstCursor == null) {
      firstCursor = cursor;
    }
    return peerShards
        .fetchTrustedDigests(firstCursor)
        .thenCompose(
            digests ->
                Futures.collectAll(
                    IntStream.range(0, digests.size())
                        .mapToObj(
                            index -> successor.store().matchesDigest(index, digests.get(index)))
                        .toList()))
        .thenApply(
            matches ->
                IntStream.range(0, matches.size())
                    .filter(index -> !matches.get(index))
                    .boxed()
                    .toList());
  }

  void close() {
    pin.cancel();
  }
}
