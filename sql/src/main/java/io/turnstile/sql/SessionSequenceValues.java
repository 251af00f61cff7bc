package io.turnstile.sql;

import io.turnstile.sql.catalog.SequenceDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that {@code currval} and {@code lastval} return in one session. Not thread-safe. */
public final class SessionSequenceValues {
  /**
   * A result of {@code nextval}.
   *
   * @param allocationCount how many numbers of the counter the node had then handed out
   * @param increment the sequence's increment under that counter
   */
  public record Allocation(long counterId, long value, long allocationCount, long increment) {}

  /** A rollback can bring an earlier counter back, so the last ones each keep an allocation. */
  private record Entry(long currentValue, List<Allocation> allocations) {}

  private static final int MAX_ALLOCATION_COUNT = 16;

  private Map<Long, Entry> valuesBySequenceId = Map.of();
  private boolean isMapShared = true;
  private long changeCount;

  private @Nullable SequenceDefinition lastSequence;

  public void recordValue(long sequenceId, Long value) {
    Entry entry = valuesBySequenceId.get(sequenceId);
    putEntry(sequenceId, new Entry(value, entry == null ? List.of() : entry.allocations));
  }

  /** Carries {@code last} over to the counter with which {@code setval} advances the sequence. */
  public void continueAllocation(
      SequenceDefinition sequence, Allocation last, long newCounterId, long value) {
    Entry entry = valuesBySequenceId.get(sequence.id());
    if (entry != null) {
      // The allocations after this one belong to counters that were rolled back.
      int end = entry.allocations.indexOf(last) + 1;
      List<Allocation> allocations =
          new ArrayList<>(entry.allocations.subList(Math.max(0, end - MAX_ALLOCATION_COUNT), end));
      allocations.add(new Allocation(newCounterId, value, 0, sequence.parameters().increment()));
      putEntry(sequence.id(), new Entry(entry.currentValue, allocations));
    }
  }

  private void putEntry(long sequenceId, Entry entry) {
    if (isMapShared) {
      valuesBySequenceId = new HashMap<>(valuesBySequenceId);
      isMapShared = false;
    }
    valuesBySequenceId.put(sequenceId, entry);
    changeCount++;
  }

  /** Returns a number that increases with each recorded value. */
  long getChangeCount() {
    return changeCount;
  }

  /** Records a result of {@code nextval}, which also selects the sequence of {@code lastval}. */
  public void recordNextValue(SequenceDefinition sequence, Long value, long allocationCount) {
    putEntry(
        sequence.id(),
        new Entry(
            value,
            List.of(
                new Allocation(
                    sequence.origin().counterId(),
                    value,
                    allocationCount,
                    sequence.parameters().increment()))));
    lastSequence = sequence;
  }

  public @Nullable Long getCurrentValue(long sequenceId) {
    Entry entry = valuesBySequenceId.get(sequenceId);
    return entry == null ? null : entry.currentValue;
  }

  /**
   * Returns the session's last {@code nextval}, and the calls of {@code setval} that continue it.
   */
  public List<Allocation> listAllocations(long sequenceId) {
    Entry entry = valuesBySequenceId.get(sequenceId);
    return entry == null ? List.of() : entry.allocations;
  }

  public @Nullable SequenceDefinition getLastSequence() {
    return lastSequence;
  }

  public void clear() {
    restoreValues(Map.of(), null);
  }

  /** Returns an action that restores the present values, any number of times. */
  public Runnable saveValues() {
    Map<Long, Entry> savedValues = valuesBySequenceId;
    SequenceDefinition savedSequence = lastSequence;
    isMapShared = true;
    return () -> restoreValues(savedValues, savedSequence);
  }

  private void restoreValues(Map<Long, Entry> values, @Nullable SequenceDefinition last) {
    valuesBySequenceId = values;
    isMapShared = true;
    lastSequence = last;
  }
}
