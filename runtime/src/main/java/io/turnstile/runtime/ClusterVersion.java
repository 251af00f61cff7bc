package io.turnstile.runtime;

/**
 * The generation of the formats and the SQL semantics that a cluster uses. It is part of the
 * membership view, and only {@code turnstile upgrade finalize} raises it.
 */
public record ClusterVersion(int number) implements Comparable<ClusterVersion> {
  /** Release 0.4.0. The data of earlier releases counts as this version. */
  public static final ClusterVersion FIRST = new ClusterVersion(1);

  /** Release 0.4.1. */
  public static final ClusterVersion SECOND = new ClusterVersion(2);

  public static ClusterVersion max(ClusterVersion first, ClusterVersion second) {
    return first.isAtLeast(second) ? first : second;
  }

  public boolean isAtLeast(ClusterVersion other) {
    return number >= other.number;
  }

  @Override
  public int compareTo(ClusterVersion other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return Integer.toString(number);
  }
}
