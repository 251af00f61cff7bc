package io.turnstile.consensus.core;

import io.turnstile.log.Voter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Counts the voters of one configuration, which are identified by their node IDs. */
public final class Quorums {
  private Quorums() {}

  public static List<Integer> getNodeIds(List<Voter> voters) {
    return voters.stream().map(Voter::nodeId).toList();
  }

  public static boolean contains(List<Voter> voters, int nodeId) {
    return countVoters(voters, other -> other == nodeId) > 0;
  }

  public static boolean hasMajority(List<Voter> voters, IntPredicate isCounted) {
    return countVoters(voters, isCounted) > voters.size() / 2;
  }

  /**
   * Returns whether the counted voters share at least two members with every majority, so that one
   * of the two may have an old disk: 4 of 5, 3 of 4, and all of up to 3.
   */
  public static boolean hasPollQuorum(List<Voter> voters, IntPredicate isCounted) {
    return countVoters(voters, isCounted) >= Math.min(voters.size(), (voters.size() + 1) / 2 + 1);
  }

  /** Returns whether every majority has a counted voter: 3 of 5, 2 of 4 or 3, and 1 of 2. */
  public static boolean intersectsEveryMajority(List<Voter> voters, IntPredicate isCounted) {
    return !hasMajority(voters, isCounted.negate());
  }

  /** Returns the highest value that a majority has reached. */
  public static long getMajorityValue(List<Voter> voters, IntToLongFunction getValue) {
    long[] values = new long[voters.size()];
    Arrays.setAll(values, i -> getValue.applyAsLong(voters.get(i).nodeId()));
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private static int countVoters(List<Voter> voters, IntPredicate isCounted) {
    int voterCount = 0;
    for (Voter voter : voters) {
      voterCount += isCounted.test(voter.nodeId()) ? 1 : 0;
    }
    return voterCount;
  }
}
