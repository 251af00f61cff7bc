package io.turnstile.sql.ddl;

import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.transaction.Transaction;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Runs the transactions of one online schema change. Thread-safe; the methods block. */
final class SchemaSteps {
  private static final long UNKNOWN_RECOVERY_COUNT = Long.MIN_VALUE;

  private final ExecutionContext context;
  private final EngineServices services;
  private final AtomicLong stepCount = new AtomicLong();

  /** That of the first step. A forced recovery can discard the commits of earlier steps. */
  private final AtomicLong recoveryCount = new AtomicLong(UNKNOWN_RECOVERY_COUNT);

  /** The running steps. The session reports the oldest, which a blocked step soon becomes. */
  private final ConcurrentNavigableMap<Long, Transaction> transactionsByStep =
      new ConcurrentSkipListMap<>();

  SchemaSteps(ExecutionContext context, EngineServices services) {
    this.context = context;
    this.services = services;
  }

  ExecutionContext getContext() {
    return context;
  }

  Optional<Transaction> findOldestTransaction() {
    return Optional.ofNullable(transactionsByStep.firstEntry()).map(Map.Entry::getValue);
  }

  /** Throws the error that ends the statement, if there is one. */
  void checkInterruption() {
    SqlException interruption = context.findInterruption();
    if (interruption != null) {
      throw interruption;
    }
  }

  /** Throws if the commits of earlier steps may no longer exist. Follows a transaction's begin. */
  void requireSameHistory() {
    long currentCount = services.transactionManager().getRecoveryCount();
    recoveryCount.compareAndSet(UNKNOWN_RECOVERY_COUNT, currentCount);
    if (recoveryCount.get() != currentCount) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "a forced recovery ended the schema change");
    }
  }

  /**
   * Runs {@code step} in a transaction that commits only while the session has its advisory locks.
   * Repeats it after a conflict.
   */
  <T> T runStep(Function<SchemaEditor, T> step) {
    boolean hasSession = !(context instanceof BackgroundContext);
    long stepNumber = stepCount.incrementAndGet();
    Function<Transaction, T> body =
        transaction -> {
          transactionsByStep.put(stepNumber, transaction);
          requireSameHistory();
          if (context.getLockTimeout().isPresent()) {
            transaction.setLockTimeout(context.getLockTimeout());
          }
          if (hasSession) {
            context.getAdvisoryLocks().addFence(transaction);
          }
          return step.apply(new SchemaEditor(transaction, context, services));
        };
    try {
      // Others can wait for this session only through its advisory locks.
      return hasSession
              && context.getLockTimeout().isEmpty()
              && context.getAdvisoryLocks().hasStoredLocks()
          ? InternalTransactions.runWithProtectionTimeout(
              services.transactionManager(), context.getUserName(), context::findInterruption, body)
          : InternalTransactions.run(
              services.transactionManager(),
              context.getUserName(),
              context::findInterruption,
              body);
    } finally {
      transactionsByStep.remove(stepNumber);
    }
  }

  /** Runs {@code step} regardless of cancel requests and timeouts, with {@code stepContext}. */
  <T> T runUninterruptibly(BackgroundContext stepContext, Function<SchemaEditor, T> step) {
    long stepNumber = stepCount.incrementAndGet();
    try {
      return InternalTransactions.runWithProtectionTimeout(
          services.transactionManager(),
          stepContext.getUserName(),
          () -> null,
          transaction -> {
            transactionsByStep.put(stepNumber, transaction);
            return step.apply(new SchemaEditor(transaction, stepContext, services));
          });
    } finally {
      transactionsByStep.remove(stepNumber);
    }
  }
}
