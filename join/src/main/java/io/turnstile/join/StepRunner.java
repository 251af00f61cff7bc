package io.turnstile.join;

import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the asynchronous steps of a state machine on its event loop. A failed step is repeated until
 * it succeeds or is cancelled, so every step must be idempotent.
 */
public final class StepRunner {
  /** One element of the sequence of {@link #runSteps}. */
  public record Step(String description, Supplier<CompletableFuture<?>> action) {}

  private static final Logger logger = LoggerFactory.getLogger(StepRunner.class);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Predicate<Throwable> handleFatalFailure;
  private long epoch;

  /** Creates a runner that stops retrying a step if {@code handleFatalFailure} returns true. */
  public StepRunner(EventLoop loop, Predicate<Throwable> handleFatalFailure) {
    this.loop = loop;
    this.handleFatalFailure = handleFatalFailure;
  }

  public <T extends @Nullable Object> void runStep(
      String description, Supplier<CompletableFuture<T>> step, Consumer<T> onSuccess) {
    runAttempt(description, step, onSuccess, epoch, FIRST_RETRY_DELAY);
  }

  /** Runs {@code sequence} in order, and then {@code onDone}, unless they are cancelled first. */
  public void runSteps(Runnable onDone, Step... sequence) {
    Runnable rest = onDone;
    for (Step step : List.of(sequence).reversed()) {
      Runnable next = rest;
      rest =
          () ->
              runStep(
                  step.description(),
                  () -> CompletableFuture.allOf(step.action().get()),
                  _ -> next.run());
    }
    rest.run();
  }

  /** Runs {@code action} after {@code delay}, unless the steps are cancelled first. */
  public void runStepAfter(Duration delay, Runnable action) {
    long stepEpoch = epoch;
    loop.schedule(
        delay,
        () -> {
          if (stepEpoch == epoch) {
            action.run();
          }
        });
  }

  /** Ignores the outcome of every step that has been started. */
  public void cancelSteps() {
    epoch++;
  }

  private <T extends @Nullable Object> void runAttempt(
      String description,
      Supplier<CompletableFuture<T>> step,
      Consumer<T> onSuccess,
      long stepEpoch,
      Duration retryDelay) {
    if (stepEpoch != epoch) {
      return;
    }
    loop.onCompletion(
        step.get(),
        result -> {
          if (stepEpoch == epoch) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (stepEpoch == epoch && !handleFatalFailure.test(failure)) {
            logger.info(
                "Retrying to {} in {} ms: {}",
                description,
                retryDelay.toMillis(),
                failure.toString());
            Duration nextDelay =
                Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
            loop.schedule(
                retryDelay, () -> runAttempt(description, step, onSuccess, stepEpoch, nextDelay));
          }
        });
  }
}
