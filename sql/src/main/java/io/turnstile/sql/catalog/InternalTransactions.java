package io.turnstile.sql.catalog;

import io.turnstile.runtime.BlockingHook;
import io.turnstile.runtime.Futures;
import io.turnstile.sql.SqlException;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the transactions that SQL starts for itself. Blocks the calling thread. */
public final class InternalTransactions {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final Duration READ_PROTECTION_TIMEOUT = Duration.ofSeconds(1);

  private InternalTransactions() {}

  /** Runs {@code body} and commits, and repeats both after a conflict or a deadlock. */
  public static <T> T run(TransactionManager manager, Function<Transaction, T> body) {
    return run(manager, "", () -> null, body);
  }

  /**
   * Like {@link #run(TransactionManager, Function)}, for a part of a statement.
   *
   * @param userName recorded in the log; empty if the transaction is no user's change
   * @param interruption returns the error that ends the statement, once there is one. It is thrown
   *     only if the transaction has not committed.
   */
  public static <T> T run(
      TransactionManager manager,
      String userName,
      Supplier<@Nullable SqlException> interruption,
      Function<Transaction, T> body) {
    Transaction transaction = awaitBegin(beginTransaction(manager, userName), interruption);
    try {
      for (int attempt = 1; ; attempt++) {
        boolean isCommitting = false;
        try {
          T result = body.apply(transaction);
          isCommitting = true;
          commit(transaction, interruption);
          return result;
        } catch (TransactionException e) {
          boolean isConflict = e.getReason() == TransactionException.Reason.CONFLICT;
          if (attempt == MAX_ATTEMPT_COUNT
              || (!isConflict && e.getReason() != TransactionException.Reason.DEADLOCK)) {
            throw e;
          }
          throwIfPresent(interruption.get());
          Transaction failedTransaction = transaction;
          transaction =
              awaitBegin(
                  isConflict && isCommitting
                      ? transaction.retry()
                      : beginTransaction(manager, userName),
                  interruption);
          failedTransaction.close();
        }
      }
    } finally {
      transaction.close();
    }
  }

  /**
   * Like {@link #run(TransactionManager, String, Supplier, Function)}, but ignores read protections
   * after {@code READ_PROTECTION_TIMEOUT}. The protector can be the calling session, or be waiting
   * for one of its locks, and deadlock detection does not see that the session waits for this
   * transaction.
   */
  public static <T> T runWithProtectionTimeout(
      TransactionManager manager,
      String userName,
      Supplier<@Nullable SqlException> interruption,
      Function<Transaction, T> body) {
    try {
      return run(
          manager,
          userName,
          interruption,
          transaction -> {
            transaction.setLockTimeout(Optional.of(READ_PROTECTION_TIMEOUT));
            return body.apply(transaction);
          });
    } catch (TransactionException e) {
      if (e.getReason() != TransactionException.Reason.LOCK_NOT_AVAILABLE) {
        throw e;
      }
    }
    return run(
        manager,
        userName,
        interruption,
        transaction -> {
          transaction.ignoreReadProtections();
          return body.apply(transaction);
        });
  }

  /**
   * Like {@link #runWithProtectionTimeout(TransactionManager, String, Supplier, Function)}, without
   * a user.
   */
  public static <T> T runWithProtectionTimeout(
      TransactionManager manager,
      Supplier<@Nullable SqlException> interruption,
      Function<Transaction, T> body) {
    return runWithProtectionTimeout(manager, "", interruption, body);
  }

  private static CompletableFuture<Transaction> beginTransaction(
      TransactionManager manager, String userName) {
    return manager.begin(
        new Freshness.Strict(), ClientHistory.create(_ -> false).withUserName(userName));
  }

  private static Transaction awaitBegin(
      CompletableFuture<Transaction> future, Supplier<@Nullable SqlException> interruption) {
    while (!waitForCompletion(future)) {
      SqlException error = interruption.get();
      if (error != null) {
        var _ = future.thenAccept(Transaction::close);
        throw error;
      }
    }
    return await(future);
  }

  /** Only a wait for a lock can be interrupted: any other commit may already be durable. */
  private static void commit(
      Transaction transaction, Supplier<@Nullable SqlException> interruption) {
    CompletableFuture<?> result = transaction.commit();
    while (!waitForCompletion(result)) {
      if (interruption.get() != null) {
        transaction.cancelLockWait();
      }
    }
    try {
      await(result);
    } catch (TransactionException e) {
      if (e.getReason() == TransactionException.Reason.LOCK_NOT_AVAILABLE) {
        throwIfPresent(interruption.get());
      }
      throw e;
    }
  }

  /** Returns false if {@code future} is incomplete after {@code POLL_INTERVAL_MILLIS}. */
  public static boolean waitForCompletion(CompletableFuture<?> future) {
    if (future.isDone()) {
      return true;
    }
    BlockingHook.prepareToBlock();
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private static void throwIfPresent(@Nullable SqlException error) {
    if (error != null) {
      throw error;
    }
  }

  /** Waits for {@code future}, and throws its failure without a wrapper. */
  public static <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      BlockingHook.prepareToBlock();
    }
    try {
      return future.join();
    } catch (CompletionException e) {
      throw Futures.unwrapFailure(e) instanceof RuntimeException cause ? cause : e;
    }
  }
}
