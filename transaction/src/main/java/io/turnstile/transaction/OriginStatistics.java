package io.turnstile.transaction;

import java.util.concurrent.atomic.LongAdder;

/** Counters since the process started. */
public final class OriginStatistics {
  public final LongAdder transactionCount = new LongAdder();
  public final LongAdder commitCount = new LongAdder();
  public final LongAdder conflictCount = new LongAdder();
  public final LongAdder refreshCount = new LongAdder();
  public final LongAdder readIndexCount = new LongAdder();
  public final LongAdder voterCallCount = new LongAdder();
  public final LongAdder parentCallCount = new LongAdder();
  public final LongAdder followerPollCount = new LongAdder();
  public final LongAdder lockRequestCount = new LongAdder();
  public final LongAdder commitRequestCount = new LongAdder();
  public final LongAdder applyWaitCount = new LongAdder();
  public final LongAdder unknownOutcomeCount = new LongAdder();
  public final LongAdder sessionCount = new LongAdder();
  public final LongAdder stagedCommitCount = new LongAdder();
  public final LongAdder forwardedCommitCount = new LongAdder();
  public final LongAdder unappliedReadCommitCount = new LongAdder();
  public final LongAdder chainHandoffCount = new LongAdder();
  public final LongAdder quorumCommitCount = new LongAdder();

  /** Returns how many transactions have begun, without their retries. */
  public long getTransactionCount() {
    return transactionCount.sum();
  }

  /** Returns how many transactions with writes were acknowledged. */
  public long getCommitCount() {
    return commitCount.sum();
  }

  /** Returns how many attempts found that a read had changed, retried or not. */
  public long getConflictCount() {
    return conflictCount.sum();
  }

  public long getRefreshCount() {
    return refreshCount.sum();
  }

  /** Returns how often a transaction waited for a read index, shared or not. */
  public long getReadIndexCount() {
    return readIndexCount.sum();
  }

  /** Returns how many calls to voters this node has made for read indexes. */
  public long getVoterCallCount() {
    return voterCallCount.sum();
  }

  /** Returns how many read indexes this node has requested from its parent in the relay tree. */
  public long getParentCallCount() {
    return parentCallCount.sum();
  }

  public long getLockRequestCount() {
    return lockRequestCount.sum();
  }

  /** Returns how many commits and validations were submitted, refused ones included. */
  public long getCommitRequestCount() {
    return commitRequestCount.sum();
  }

  /** Returns how often a snapshot had to wait until this node had applied a position. */
  public long getApplyWaitCount() {
    return applyWaitCount.sum();
  }

  public long getUnknownOutcomeCount() {
    return unknownOutcomeCount.sum();
  }

  /** Returns how many acknowledged transactions had staged writes. */
  public long getStagedCommitCount() {
    return stagedCommitCount.sum();
  }

  /** Returns how many acknowledged transactions ran on a value that came with a lock. */
  public long getForwardedCommitCount() {
    return forwardedCommitCount.sum();
  }

  /**
   * Returns how many acknowledged transactions began before their client's last commit was applied.
   */
  public long getUnappliedReadCommitCount() {
    return unappliedReadCommitCount.sum();
  }

  /** Returns how many commits passed a lock to a local waiter without a round trip. */
  public long getChainHandoffCount() {
    return chainHandoffCount.sum();
  }

  /** Returns how many commits were acknowledged because this node itself counted a majority. */
  public long getQuorumCommitCount() {
    return quorumCommitCount.sum();
  }

  /** Returns how many sessions with a sequencer were opened. */
  public long getSessionCount() {
    return sessionCount.sum();
  }

  /** Returns the number of rounds whose read index came from the voters' logs, not the leader. */
  public long getFollowerPollCount() {
    return followerPollCount.sum();
  }
}
