package io.turnstile.subscriber;

import io.turnstile.sql.catalog.InternalTransactions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the elements of a list on several threads, a bounded distance ahead of the one thread
 * that consumes them in order. See journal/subscriptions.md. Used by one thread.
 */
final class ReadAheadPool implements AutoCloseable {
  /** Receives each element, with null if it was not prepared. */
  interface ElementConsumer<T, R> {
    void accept(T element, @Nullable R prepared);
  }

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
  private static final int ELEMENTS_PER_TASK = 128;
  private static final int MAX_TASK_COUNT = 2 * THREAD_COUNT;

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("subscription-prefetch-", 0).daemon().factory());

  ReadAheadPool() {
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * The first elements are not prepared, nor are those of a task that is late: a transaction yields
   * its locks only if its own read stalls.
   *
   * @param createPreparation runs on the calling thread, and its result on another
   */
  <T, R> void consumeInOrder(
      List<T> elements,
      Function<T, Supplier<@Nullable R>> createPreparation,
      ElementConsumer<T, R> consumer) {
    Queue<CompletableFuture<List<@Nullable R>>> tasks = new ArrayDeque<>();
    int submittedCount = ELEMENTS_PER_TASK;
    try {
      for (int start = 0; start < elements.size(); start += ELEMENTS_PER_TASK) {
        while (submittedCount < elements.size() && tasks.size() < MAX_TASK_COUNT) {
          tasks.add(submitTask(getSlice(elements, submittedCount), createPreparation));
          submittedCount += ELEMENTS_PER_TASK;
        }
        List<@Nullable R> results = start == 0 ? null : waitForResults(tasks.remove());
        List<T> slice = getSlice(elements, start);
        for (int i = 0; i < slice.size(); i++) {
          consumer.accept(slice.get(i), results == null ? null : results.get(i));
        }
      }
    } finally {
      executor.getQueue().clear();
    }
  }

  private static <T> List<T> getSlice(List<T> elements, int start) {
    return elements.subList(start, Math.min(elements.size(), start + ELEMENTS_PER_TASK));
  }

  private <T, R> CompletableFuture<List<@Nullable R>> submitTask(
      List<T> slice, Function<T, Supplier<@Nullable R>> createPreparation) {
    List<Supplier<@Nullable R>> preparations = slice.stream().map(createPreparation).toList();
    return CompletableFuture.supplyAsync(
        () -> preparations.stream().<@Nullable R>map(Supplier::get).toList(), executor);
  }

  private static <R> @Nullable List<@Nullable R> waitForResults(
      CompletableFuture<List<@Nullable R>> task) {
    if (InternalTransactions.waitForCompletion(task)) {
      // The consumer meets the same failure at its element, after those of earlier elements.
      return task.isCompletedExceptionally() ? null : task.join();
    }
    task.cancel(false);
    return null;
  }

  /** Waits for the running tasks, which must not be interrupted in a read. */
  @Override
  public void close() {
    executor.close();
  }
}
