package io.turnstile.consensus.recovery;

import java.util.List;

/**
 * What a forced recovery keeps and may lose.
 *
 * @param sourceNodeId the reachable node with the most advanced log, which becomes the only voter
 * @param keptPosition the end of the kept log. Later transactions are lost, and so are any that a
 *     later leader has committed after {@code knownCommittedPosition}
 * @param knownCommittedPosition the highest position that a reachable node knows to be committed;
 *     if it exceeds {@code keptPosition}, loss is certain
 * @param missingVoterNodeIds voters that did not answer with a change log, and may hold later
 *     commits
 * @param unreachableNodeIds members that did not answer, and must not return with their present
 *     data
 * @param discardsEarlierRecovery whether the source's log precedes a known recovery, so that all
 *     commits since that recovery are lost, whatever their positions
 * @param inDoubtTransactions the kept transactions that a later leader may have refused, in log
 *     order. Unless there are none, the recovery needs an {@link InDoubtAction}
 */
public record RecoveryPlan(
    int sourceNodeId,
    long keptPosition,
    long knownCommittedPosition,
    List<Integer> missingVoterNodeIds,
    List<Integer> unreachableNodeIds,
    boolean discardsEarlierRecovery,
    List<SuffixTransaction> inDoubtTransactions) {
  /** Returns the end of the log that a recovery with {@code action} keeps. */
  public long getKeptPosition(InDoubtAction action) {
    return action == InDoubtAction.DISCARD && !inDoubtTransactions.isEmpty()
        ? inDoubtTransactions.getFirst().previousBatchEnd()
        : keptPosition;
  }

  RecoveryPlan withInDoubtTransactions(List<SuffixTransaction> transactions) {
    return new RecoveryPlan(
        sourceNodeId,
        keptPosition,
        knownCommittedPosition,
        missingVoterNodeIds,
        unreachableNodeIds,
        discardsEarlierRecovery,
        transactions);
  }
}
