package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.EventLoop;
import io.turnstile.snapshot.source.SourceDoubt;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Withholds this node's shards while {@code verify} doubts its rows, which the digests do not
 * cover. A copy would not inherit the doubt. The last copy of a shard is offered nonetheless: no
 * other member can serve, and so be compared with this node, before it has that shard.
 */
public final class RowDoubt implements SourceDoubt {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Supplier<CompletableFuture<Set<Integer>>> lastCopyFinder;
  private volatile boolean isInDoubt;
  private volatile Function<LogPosition, CompletableFuture<Boolean>> reader =
      _ -> CompletableFuture.completedFuture(false);

  // Owned by the loop. The set is empty unless isPolling.
  private boolean isPolling;
  private Set<Integer> lastCopyShardIndexes = Set.of();

  /** {@code lastCopyFinder} lists, on {@code loop}, the shards that no other member has. */
  RowDoubt(EventLoop loop, Supplier<CompletableFuture<Set<Integer>>> lastCopyFinder) {
    this.loop = loop;
    this.lastCopyFinder = lastCopyFinder;
  }

  /** Callable on any thread. */
  public void setInDoubt(boolean value) {
    isInDoubt = value;
    if (value) {
      loop.execute(this::startPolling);
    }
  }

  /**
   * Sets what reads whether the rows are in doubt at or after a position, because {@link
   * #setInDoubt} lags behind the log. Callable on any thread.
   */
  public void setReader(Function<LogPosition, CompletableFuture<Boolean>> value) {
    reader = value;
  }

  @Override
  public boolean withholdsAllShards() {
    return isInDoubt && lastCopyShardIndexes.isEmpty();
  }

  boolean withholdsShard(int shardIndex) {
    return isInDoubt && !lastCopyShardIndexes.contains(shardIndex);
  }

  @Override
  public CompletableFuture<Boolean> withholdsCheckpoint(int shardIndex, LogPosition position) {
    return reader
        .apply(position)
        .thenApplyAsync(
            isListed -> {
              if (isListed) {
                // Nothing else tells a node that does not serve.
                setInDoubt(true);
              }
              return isListed && !lastCopyShardIndexes.contains(shardIndex);
            },
            loop);
  }

  private void startPolling() {
    if (!isPolling) {
      pollLastCopies();
    }
  }

  private void pollLastCopies() {
    isPolling = isInDoubt;
    if (isPolling) {
      loop.onCompletion(
          CompletableFuture.allOf().thenCompose(_ -> lastCopyFinder.get()),
          this::recordLastCopies,
          _ -> recordLastCopies(Set.of()));
    } else {
      lastCopyShardIndexes = Set.of();
    }
  }

  private void recordLastCopies(Set<Integer> shardIndexes) {
    lastCopyShardIndexes = shardIndexes;
    loop.schedule(POLL_INTERVAL, this::pollLastCopies);
  }
}
