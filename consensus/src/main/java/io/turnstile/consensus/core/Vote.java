package io.turnstile.consensus.core;

/**
 * A node's current term and its vote in that term. Neither may influence another node before it is
 * on disk.
 *
 * @param candidateNodeId 0 if the node has not voted
 */
public record Vote(long term, int candidateNodeId) implements Comparable<Vote> {
  public static final Vote NONE = new Vote(0, 0);

  /** A node's later vote is the greater one. */
  @Override
  public int compareTo(Vote other) {
    return term != other.term
        ? Long.compare(term, other.term)
        : Integer.compare(candidateNodeId, other.candidateNodeId);
  }
}
