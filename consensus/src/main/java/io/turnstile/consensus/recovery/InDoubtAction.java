package io.turnstile.consensus.recovery;

/** The operator's decision on {@link RecoveryPlan#inDoubtTransactions}. There is no default. */
public enum InDoubtAction {
  /** Keeps them, although a client may have been told that its transaction failed. */
  COMMIT,
  /** Cuts the log before the first of them, although a client may have been told of its commit. */
  DISCARD
}
