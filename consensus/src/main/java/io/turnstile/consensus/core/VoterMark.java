package io.turnstile.consensus.core;

import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import java.util.List;
import java.util.Optional;

/**
 * Everything that a voter has promised. It is recorded outside the data directory before each
 * promise, so a restart on a log that reaches the mark is equivalent to a pause. See
 * journal/voter-mark.md and models/voter_mark.pml.
 *
 * @param vote the vote in memory, which can be later than the one on disk
 * @param floor the floor of the recovery gate
 * @param syncedEntry the end of the log on disk; the node has acknowledged nothing after it
 * @param stop present from a clean stop until the gate opens again
 */
public record VoterMark(Vote vote, EntryId floor, EntryId syncedEntry, Optional<Stop> stop) {
  /**
   * A clean stop, which also copies the mark into the data directory. Every image of that directory
   * has the copy, so it counts only for the one process that claims {@code token} from all
   * witnesses.
   *
   * @param witnessNodeIds include the leader, and are a majority together with the stopped voter
   */
  public record Stop(long token, List<Integer> witnessNodeIds) {}

  /** Returns whether {@code log} has everything that the node has acknowledged. */
  public boolean isReachedBy(LogState log) {
    return !EntryId.getLast(log).isBefore(syncedEntry);
  }

  /**
   * Returns the position of {@link #syncedEntry} if {@code log} ends before it. A log that ends in
   * a later term has all commits of that entry's term, even if it is shorter.
   */
  public Optional<LogPosition> findMissingPosition(LogState log) {
    return Optional.of(syncedEntry.position())
        .filter(position -> log.last().position().isBefore(position) && !isReachedBy(log));
  }

  /** Returns the later of the floor and the synced entry. */
  public EntryId getLastKnownEntry() {
    return floor.isBefore(syncedEntry) ? syncedEntry : floor;
  }
}
