package io.turnstile.sql.executor;

import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.statistics.IndexStatistics;
import java.util.List;
import java.util.function.Predicate;

/**
 * The inner side of a join, which probes an index until that has cost about as much as reading all
 * of {@code table}, and then uses a hash table. A smaller join keeps the narrow read set of the
 * index. A filter above repeats the conditions.
 *
 * @param stateSlot holds the work so far
 */
public record AdaptiveLookup(
    PlanNode indexLookup, PlanNode hashLookup, TableDefinition table, int stateSlot)
    implements PlanNode {
  /** How many probes and rows precede each comparison of the costs. */
  private static final int CHECK_INTERVAL = 4096;

  /** Hashing this many rows takes as long as one probe, or one row that a probe finds. */
  private static final int HASHED_ROWS_PER_READ = 8;

  private static final class State {
    long readCount;
    long nextCheckCount = CHECK_INTERVAL;
    boolean isHashed;
  }

  @Override
  public RowCursor open(Frame frame) {
    State state = frame.getSlots()[stateSlot] instanceof State existing ? existing : new State();
    frame.getSlots()[stateSlot] = state;
    if (!state.isHashed && ++state.readCount >= state.nextCheckCount) {
      state.nextCheckCount = state.readCount + CHECK_INTERVAL;
      IndexStatistics rows =
          frame
              .getServices()
              .statistics()
              .getStatistics(table)
              .get(table.getPrimaryIndex().relationId());
      state.isHashed =
          rows != null && state.readCount * HASHED_ROWS_PER_READ >= rows.getEntryCount();
    }
    if (state.isHashed) {
      return hashLookup.openCursor(frame);
    }
    RowCursor cursor = indexLookup.openCursor(frame);
    return RowCursor.wrap(
        cursor,
        demand -> {
          boolean hasRow = cursor.advance(demand);
          state.readCount += hasRow ? 1 : 0;
          return hasRow;
        });
  }

  @Override
  public String describe() {
    return "";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(indexLookup);
  }

  @Override
  public List<PlanNode> listExecutedInputs(Predicate<PlanNode> hasRun) {
    return hasRun.test(hashLookup) ? List.of(indexLookup, hashLookup) : getInputs();
  }
}
