package io.turnstile.sequencer.protocol;

/**
 * Locks that exclude the explicit row locks of other transactions from whole relations. Their grant
 * waits for the present holders, and later ones wait until the transaction ends.
 *
 * @param relations the results of {@link KeyHashes#hashRelation}
 * @param isImplicit whether they only protect a retry. A request that refuses to wait for row locks
 *     then passes them, and its transaction loses its locks if it forms a cycle with the retry
 */
public record RelationLocks(KeyHashes relations, boolean isImplicit) {
  public static final RelationLocks NONE = new RelationLocks(KeyHashes.NONE, false);

  public boolean isEmpty() {
    return relations.values().length == 0;
  }
}
