package io.turnstile.transaction.readindex;

import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * Where a node that does not vote obtains its read indexes. Safety does not depend on it.
 *
 * @param parentNodeId supplies the node from which this one takes the tail, on any thread
 * @param directRoundBudget the mean number of concurrent rounds in which all such nodes together
 *     ask the voters although their parents answer; positive
 */
public record ReadIndexRouting(Supplier<OptionalInt> parentNodeId, double directRoundBudget) {
  /** As many rounds as four followers run. */
  public static final double DEFAULT_DIRECT_ROUND_BUDGET = 8;

  /** Always asks the voters. */
  public static final ReadIndexRouting DIRECT =
      new ReadIndexRouting(OptionalInt::empty, DEFAULT_DIRECT_ROUND_BUDGET);
}
