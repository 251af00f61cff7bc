package io.turnstile.consensus.core;

import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;

/** A batch's term and end. Of two logs, the one with the greater last entry is more advanced. */
public record EntryId(long term, LogPosition position) implements Comparable<EntryId> {
  public static EntryId getLast(LogState state) {
    return new EntryId(state.lastTerm(), state.last().position());
  }

  public static EntryId getSynced(LogState state) {
    return new EntryId(state.syncedTerm(), state.syncedPosition());
  }

  public boolean isBefore(EntryId other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : position.compareTo(other.position);
  }
}
