package io.turnstile.storage;

import io.turnstile.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs the operations that open, close or inspect one shard in the order of their calls. The event
 * loop owns the state, and disk work runs on the workers.
 */
final class ShardOperations {
  private final EventLoop eventLoop;
  private final Executor workers;
  private final Map<Integer, CompletableFuture<?>> lastOperationByShard = new TreeMap<>();

  ShardOperations(EventLoop eventLoop, Executor workers) {
    this.eventLoop = eventLoop;
    this.workers = workers;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  Executor getWorkers() {
    return workers;
  }

  /** Like {@link #enqueueOperation}, from any thread. */
  <T> CompletableFuture<T> submitOperation(
      int shardIndex, Supplier<CompletableFuture<T>> operation) {
    return callOnEventLoop(() -> enqueueOperation(shardIndex, operation));
  }

  CompletableFuture<Void> runForEachShard(
      int shardCount, IntFunction<CompletableFuture<Void>> operation) {
    if (shardCount < 1) {
      throw new IllegalArgumentException("shardCount=" + shardCount + " must be positive");
    }
    return CompletableFuture.allOf(
        IntStream.range(0, shardCount)
            .mapToObj(index -> enqueueOperation(index, () -> operation.apply(index)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Starts {@code operation} on the event loop after the shard's earlier operations have ended. */
  <T> CompletableFuture<T> enqueueOperation(
      int shardIndex, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperationByShard
            .getOrDefault(shardIndex, CompletableFuture.allOf())
            .handle((_, _) -> true)
            .thenComposeAsync(_ -> operation.get(), eventLoop);
    lastOperationByShard.put(shardIndex, result);
    return result;
  }

  <T> CompletableFuture<T> enqueueOnWorker(int shardIndex, Supplier<T> task) {
    return submitOperation(shardIndex, () -> CompletableFuture.supplyAsync(task, workers));
  }

  <T> CompletableFuture<T> callOnEventLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.allOf().thenComposeAsync(_ -> task.get(), eventLoop);
  }

  CompletableFuture<Void> runOnWorker(Runnable task) {
    return CompletableFuture.runAsync(task, workers);
  }
}
