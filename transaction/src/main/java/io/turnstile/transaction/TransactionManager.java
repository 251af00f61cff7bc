package io.turnstile.transaction;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.VersionGate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Starts transactions on this node. Thread-safe. */
public interface TransactionManager {
  /** Assigns the log key and takes the snapshot. Fails with {@code NOT_SERVING} behind the gate. */
  CompletableFuture<Transaction> begin(Freshness freshness, ClientHistory history);

  /** Begins the only transaction of a client. It never locks whole relations. */
  default CompletableFuture<Transaction> begin(Freshness freshness) {
    return begin(freshness, ClientHistory.create(_ -> false));
  }

  /**
   * Returns whether the statement has lost conflicts on rows, which it then locks when it reads
   * them.
   */
  boolean hasHotRows(long statementId);

  /** Returns how long this node has been able to commit, apart from pauses of a few seconds. */
  Duration getConnectedDuration();

  /** Returns why the read gate is closed, or empty while the node serves. */
  Optional<String> getNotServingReason();

  /**
   * Returns a number that changes whenever a forced recovery may have discarded commits. A
   * transaction that began before the change cannot commit after it. Valid while the node serves.
   */
  long getRecoveryCount();

  /**
   * Returns a number that grows with each new sequencer, before this node commits through it. Valid
   * while the node serves.
   */
  long getSessionTerm();

  /** Returns the gate for new catalog formats and new results of expressions. */
  VersionGate getVersionGate();

  /** Estimates the size of {@code range} in this node's table files. It can read the disk. */
  long estimateDiskBytes(KeyRange range);
}
