package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.generation.GenerationReplacer;
import io.turnstile.runtime.EventLoop;
import io.turnstile.snapshot.CopyLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The operator's commands that delete shards. Those can be the last copy of the data, so nothing
 * else may call these methods. Each is callable on any thread, and runs on {@code loop}.
 */
record ShardCommands(
    EventLoop loop, StoredShards storedShards, GenerationReplacer replacer, JoinProgress progress) {
  /** Stops serving, deletes shards, and copies them without reusing their files. */
  CompletableFuture<?> replaceShards(List<Integer> shardIndexes, String reason) {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> {
              // The deletion would follow the installation, and remove the new shards.
              if (replacer.isInstalling()) {
                throw new IllegalStateException("the node is installing its copy");
              }
              progress.recordRestart("shardIndexes=" + shardIndexes + ": " + reason);
              return storedShards.deleteShards(shardIndexes);
            },
            loop);
  }

  /**
   * Calls {@link #replaceShards} for the old shards whose copies wait for disk space. Completes
   * with their indexes, and fails with {@link IllegalStateException} unless a copy waits for disk
   * space.
   */
  CompletableFuture<List<Integer>> discardOldData() {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ -> {
              JoinStatus status = progress.getStatus();
              if (status.copyLimit() != CopyLimit.DISK_SPACE) {
                throw new IllegalStateException(
                    "no copy waits for disk space: phase=%s copyLimit=%s"
                        .formatted(status.phase(), status.copyLimit()));
              }
              return storedShards.listStoredShards();
            },
            loop)
        .thenComposeAsync(
            storedIndexes -> {
              List<Integer> shardIndexes =
                  storedIndexes.stream().filter(storedShards::isBeingReplaced).toList();
              return shardIndexes.isEmpty()
                  ? CompletableFuture.completedFuture(shardIndexes)
                  : replaceShards(shardIndexes, "an operator has discarded the old data")
                      .thenApply(_ -> shardIndexes);
            },
            loop);
  }
}
