package io.turnstile.consensus.core;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a voter whose disk may be older than what it once promised. Every start and every reset
 * of the log closes the gate: the voter then accepts no entry, grants no vote and does not stand.
 * It opens with a floor, an entry at least as advanced as everything that the voter may have
 * acknowledged. From then on it supports only candidates, itself included, whose logs reach the
 * floor.
 *
 * <p>The gate is not in the data directory, because a restored disk would restore it too; only the
 * {@link VoterMark} outlasts the process. models/ has its model, and journal/recovery-gate.md the
 * counterexample behind each rule.
 */
public final class RecoveryGate {
  private @Nullable EntryId floor;
  private boolean isFloorCommitted;
  private boolean isDiskConfirmed;

  public boolean isClosed() {
    return floor == null;
  }

  public Optional<EntryId> findFloor() {
    return Optional.ofNullable(floor);
  }

  /** Returns whether a log that ends at {@code lastEntry} has all that the voter acknowledged. */
  public boolean isCurrent(EntryId lastEntry) {
    return isDiskConfirmed || allowsCandidate(lastEntry);
  }

  /** Takes an operator's word that the disk has not been restored. A poll still opens the gate. */
  public void confirmDisk() {
    isDiskConfirmed = true;
  }

  public boolean allowsCandidate(EntryId lastEntry) {
    return floor != null && !lastEntry.isBefore(floor);
  }

  /**
   * Returns whether a new poll may replace the floor. The only holder of an uncommitted floor can
   * die, and then no candidate would ever reach it.
   */
  public boolean needsPoll(EntryId lastEntry) {
    return !isFloorCommitted && !allowsCandidate(lastEntry);
  }

  public void openAtCommittedEntry(EntryId entry) {
    floor = entry;
    isFloorCommitted = true;
  }

  public void openAtPolledEntry(EntryId entry) {
    if (!isFloorCommitted) {
      floor = entry;
    }
  }
}
