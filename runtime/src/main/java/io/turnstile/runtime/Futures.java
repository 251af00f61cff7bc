package io.turnstile.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Functions on {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Returns the exception that a stage threw, without the wrappers that futures add. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  /** Runs {@code step} on {@code executor}, once at a time, while {@code condition} holds. */
  public static CompletableFuture<Void> repeatWhile(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step, Executor executor) {
    var result = new CompletableFuture<Void>();
    runNextStep(condition, step, executor, result);
    return result;
  }

  /** Completes {@code result} directly, so that no chain of futures grows with the steps. */
  private static void runNextStep(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      Executor executor,
      CompletableFuture<Void> result) {
    var _ =
        CompletableFuture.supplyAsync(condition::getAsBoolean, executor)
            .thenComposeAsync(
                shouldRun ->
                    shouldRun
                        ? step.get().thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false),
                executor)
            .whenComplete(
                (hasRun, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (hasRun) {
                    runNextStep(condition, step, executor, result);
                  } else {
                    result.complete(null);
                  }
                });
  }

  /** Completes after all of {@code futures}: with their values in order, or with one's failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
