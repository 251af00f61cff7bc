package io.turnstile.sql;

import io.turnstile.sql.catalog.SequenceDefinition;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values that {@code currval} and {@code lastval} return in one session. Not thread-safe. */
public final class SessionSequenceValues {
  /**
   * A result of {@code nextval}.
   *
   * @param allocationCount how many numbers of the counter the node had then handed out
   */
  public record Allocation(long counterId, long value, long allocationCount) {}

  private record Entry(long currentValue, @Nullable Allocation allocation) {}

  private Map<Long, Entry> valuesBySequenceId = Map.of();
  private boolean isMapShared = true;

  private @Nullable SequenceDefinition lastSequence;

  public void recordValue(long sequenceId, Long value) {
    putEntry(sequenceId, new Entry(value, null));
  }

  private void putEntry(long sequenceId, Entry entry) {
    if (isMapShared) {
      valuesBySequenceId = new HashMap<>(valuesBySequenceId);
      isMapShared = false;
    }
    valuesBySequenceId.put(sequenceId, entry);
  }

  /** Records a result of {@code nextval}, which also selects the sequence of {@code lastval}. */
  public void recordNextValue(SequenceDefinition sequence, Long value, long allocationCount) {
    putEntry(
        sequence.id(),
        new Entry(value, new Allocation(sequence.origin().counterId(), value, allocationCount)));
    lastSequence = sequence;
  }

  public @Nullable Long getCurrentValue(long sequenceId) {
    Entry entry = valuesBySequenceId.get(sequenceId);
    return entry == null ? null : entry.currentValue;
  }

  /** Returns the session's last {@code nextval}, unless the counter has been replaced since. */
  public @Nullable Allocation findLastAllocation(SequenceDefinition sequence) {
    Entry entry = valuesBySequenceId.get(sequence.id());
    Allocation allocation = entry == null ? null : entry.allocation;
    return allocation != null && allocation.counterId == sequence.origin().counterId()
        ? allocation
        : null;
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
