package io.turnstile.subscriber;

import io.turnstile.runtime.VersionGate;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.Subscription;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.transaction.TransactionManager;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to run a subscription. Any failure ends it, and the next attempt has another fence. A
 * commit with an unknown outcome thus either precedes all reads of that attempt, or fails.
 * Thread-safe.
 */
final class WorkerContext {
  private final SqlEngine engine;
  private final TransactionManager transactions;
  private final Subscription subscription;
  private final SubscriptionStore store;
  private final SubscriptionStore.Fence fence;
  private volatile boolean isStopped;
  private volatile boolean hasProgressed;
  private volatile long appliedTimestamp;

  WorkerContext(
      SqlEngine engine,
      TransactionManager transactions,
      Subscription subscription,
      SubscriptionStore.Fence fence) {
    this.engine = engine;
    this.transactions = transactions;
    this.subscription = subscription;
    this.fence = fence;
    store = new SubscriptionStore(subscription.id());
  }

  Subscription getSubscription() {
    return subscription;
  }

  VersionGate getVersionGate() {
    return transactions.getVersionGate();
  }

  SubscriptionStore getStore() {
    return store;
  }

  SubscriptionStore.Fence getFence() {
    return fence;
  }

  /** Runs {@code body} in a transaction that commits only under this fence; repeats a conflict. */
  <T> T runTransaction(Function<ReplicaTransaction, T> body) {
    requireRunning();
    return InternalTransactions.run(
        transactions,
        subscription.ownerName(),
        this::findInterruption,
        transaction -> {
          if (!store.findFence(transaction).equals(Optional.of(fence))) {
            stop();
            requireRunning();
          }
          try (ReplicaTransaction replica =
              engine.createReplicaTransaction(transaction, subscription.ownerName())) {
            return body.apply(replica);
          }
        });
  }

  void commitChange(Consumer<ReplicaTransaction> change) {
    runTransaction(
        replica -> {
          change.accept(replica);
          return true;
        });
  }

  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  void requireRunning() {
    SqlException interruption = findInterruption();
    if (interruption != null) {
      throw interruption;
    }
  }

  private @Nullable SqlException findInterruption() {
    return isStopped ? new SqlException(SqlState.QUERY_CANCELED, "the worker was stopped") : null;
  }

  /** Declares that the failure of the previous attempt is overcome. */
  void recordProgress() {
    hasProgressed = true;
  }

  boolean hasProgressed() {
    return hasProgressed;
  }

  void setAppliedTimestamp(long timestamp) {
    appliedTimestamp = timestamp;
  }

  /** Returns 0 before the first batch. */
  long getAppliedTimestamp() {
    return appliedTimestamp;
  }
}
