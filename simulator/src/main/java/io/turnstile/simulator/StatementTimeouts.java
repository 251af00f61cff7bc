package io.turnstile.simulator;

import io.turnstile.runtime.EventLoop;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.Transaction;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/**
 * Ends a client's waits at random times, as a {@code statement_timeout} or a cancel request does.
 * The abandoned call keeps running.
 */
final class StatementTimeouts {
  /** The failure of a wait that has timed out. */
  static final class StatementTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final Duration COMMIT_CANCELLATION_INTERVAL = Duration.ofMillis(50);

  private final Simulation simulation;
  private final EventLoop loop;
  private final DoubleSupplier probability;

  /** Each wait has a timeout with {@code probability}. */
  StatementTimeouts(Simulation simulation, EventLoop loop, DoubleSupplier probability) {
    this.simulation = simulation;
    this.loop = loop;
    this.probability = probability;
  }

  /** Returns a proxy of {@code transaction} in which every returned future can time out. */
  Transaction createProxy(Transaction transaction) {
    return (Transaction)
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(),
            new Class<?>[] {Transaction.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(transaction, arguments);
                return result instanceof CompletableFuture<?> call
                    ? limitWait(method.getName(), call, () -> {})
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** A transaction that begins after the timeout is closed at once. */
  CompletableFuture<Transaction> limitBegin(CompletableFuture<Transaction> begin) {
    return limitWait(
        "begin",
        begin,
        () -> {
          var _ = begin.thenAccept(Transaction::close);
        });
  }

  /** A commit may already be durable, so a timeout only cancels its waits for locks. */
  void limitCommit(Transaction transaction, CompletableFuture<?> commit) {
    var _ = limitWait("commit", commit, () -> cancelUntilDone(transaction, commit));
  }

  private void cancelUntilDone(Transaction transaction, CompletableFuture<?> commit) {
    if (!commit.isDone()) {
      transaction.cancelLockWait();
      loop.schedule(COMMIT_CANCELLATION_INTERVAL, () -> cancelUntilDone(transaction, commit));
    }
  }

  private <T> CompletableFuture<T> limitWait(
      String methodName, CompletableFuture<T> call, Runnable onTimeout) {
    if (call.isDone() || !simulation.drawChance(probability.getAsDouble())) {
      return call;
    }
    CompletableFuture<T> wait = call.copy();
    loop.schedule(
        simulation.drawDuration(0.01, 2000),
        () -> {
          if (wait.completeExceptionally(new StatementTimeoutException())) {
            simulation.countEvent("timeouts." + methodName);
            onTimeout.run();
          }
        });
    return wait;
  }
}
