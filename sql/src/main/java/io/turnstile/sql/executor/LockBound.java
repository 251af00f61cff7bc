package io.turnstile.sql.executor;

import io.turnstile.sql.executor.StreamingOperators.Distinct;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.NestedLoop;
import io.turnstile.sql.executor.StreamingOperators.NullExtension;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Tells a {@link LockRows} in a subquery or {@code WITH} query that at most {@code bound} rows of
 * {@code input} are read, so that it locks no others.
 *
 * @param outerBoundSlot receives {@code bound}, or is -1 if that does not bound the locked rows
 * @param conditions all must hold for {@code bound} to apply, which is known when planning ends
 * @param incrementalSlots identify the operators that must otherwise not read ahead
 */
public record LockBound(
    PlanNode input,
    Expression bound,
    int outerBoundSlot,
    List<BooleanSupplier> conditions,
    List<Integer> incrementalSlots)
    implements PlanNode {
  /**
   * Returns {@code input} itself unless it streams the rows of a {@link LockRows}.
   *
   * @param isConstant whether {@code bound} has one value in the whole statement
   */
  public static PlanNode of(PlanNode input, Expression bound, boolean isConstant) {
    List<Integer> incrementalSlots = new ArrayList<>();
    if (!collectIncrementalSlots(input, incrementalSlots, new HashSet<>())) {
      return input;
    }
    List<BooleanSupplier> conditions = new ArrayList<>();
    for (PlanNode node = input; ; node = node.getInputs().getFirst()) {
      switch (node) {
        case LockRows locks -> {
          return new LockBound(
              input,
              bound,
              locks.outerBoundSlot(),
              List.copyOf(conditions),
              List.copyOf(incrementalSlots));
        }
        case Projection _, CacheReset _ -> {}
        case Limit limit
            when limit.offset() instanceof Leaves.Constant offset && offset.value() == null -> {}
        // The rows of a WITH query are kept for its other scans, and for later executions of this
        // one.
        case CommonTableScan scan when isConstant -> conditions.add(scan.isOnlyScan());
        default -> {
          return new LockBound(input, bound, -1, List.of(), List.copyOf(incrementalSlots));
        }
      }
    }
  }

  /**
   * Returns whether {@code node} streams the rows of a {@link LockRows}.
   *
   * @param visitedSlots the cache slots of the {@code WITH} queries that were already searched
   */
  static boolean collectIncrementalSlots(
      PlanNode node, List<Integer> slots, Set<Integer> visitedSlots) {
    return switch (node) {
      case LockRows locks -> {
        slots.add(locks.outerBoundSlot());
        yield true;
      }
      case CommonTableScan scan -> {
        int slot = scan.cache().slot();
        if (visitedSlots.add(slot)
            && collectIncrementalSlots(scan.query().root(), slots, visitedSlots)) {
          slots.add(slot);
        }
        yield slots.contains(slot);
      }
      case Projection _,
          CacheReset _,
          Limit _,
          LockBound _,
          Filter _,
          GuardedScan _,
          OneTimeFilter _,
          ChangedRowFilter _,
          Distinct _,
          NestedLoop _,
          SetOperators.Append _,
          RecursiveUnion _,
          NullExtension _ -> {
        boolean hasLocks = false;
        for (PlanNode child : node.getInputs()) {
          hasLocks |= collectIncrementalSlots(child, slots, visitedSlots);
        }
        yield hasLocks;
      }
      default -> false;
    };
  }

  @Override
  public RowCursor open(Frame frame) {
    if (outerBoundSlot >= 0 && conditions.stream().allMatch(BooleanSupplier::getAsBoolean)) {
      frame.getSlots()[outerBoundSlot] = bound.evaluate(frame);
    } else {
      incrementalSlots.forEach(frame::markIncremental);
    }
    return input.open(frame);
  }

  @Override
  public String describe() {
    return "";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
