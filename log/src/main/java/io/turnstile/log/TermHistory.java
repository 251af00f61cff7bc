package io.turnstile.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The forced recoveries of a log, and its most recent terms that had a sequencer. Every view has
 * it, so two logs can be compared without their batches.
 *
 * @param entries oldest first
 */
public record TermHistory(List<Entry> entries) {
  /**
   * A term with a sequencer, or a forced recovery.
   *
   * @param position the end of the term's first batch, which has no transaction; or the last commit
   *     of the recovered log, after which the recovery discards every other history
   * @param nonce distinguishes two histories in which the same term began at the same position
   * @param lsnOffset what a feed adds to the positions of the history that a recovery begins; 0 for
   *     a term, and before cluster version 2
   */
  public record Entry(long term, LogPosition position, long nonce, long lsnOffset) {
    public Entry(long term, LogPosition position, long nonce) {
      this(term, position, nonce, 0);
    }

    public boolean isRecovery() {
      return term % Terms.RECOVERY_GAP == 0;
    }
  }

  /** What a node would lose by replacing its log with another. */
  public enum Comparison {
    /** The other log has every commit, except those that a forced recovery has discarded. */
    REPLACEABLE,
    /** The other log lacks commits whose loss no operator has accepted. */
    DIVERGED,
    /** The other history has dropped the terms that would show whether it continues the log. */
    TRUNCATED,
    /** A release without term histories wrote the part that would decide. */
    UNKNOWN
  }

  public static final TermHistory EMPTY = new TermHistory(List.of());

  /** Bounds a view's size. A node that has missed more terms cannot rejoin with its log. */
  public static final int MAX_TERM_COUNT = 4096;

  /** The positions of 20 days at 40,000 txn/s, which exceed those that a recovery discards. */
  private static final long MIN_LSN_GAP = 1L << 36;

  /** Keeps the LSNs of a restored cluster positive. It takes over 60 recoveries to wrap around. */
  private static final long LSN_OFFSET_MODULUS = 1L << 43;

  /** Appends a term, and drops the oldest one beyond the limit. Recoveries are never dropped. */
  public TermHistory withTerm(Entry entry) {
    List<Entry> result = new ArrayList<>(entries);
    if (isFull()) {
      result.remove(entries.stream().filter(old -> !old.isRecovery()).findFirst().orElseThrow());
    }
    result.add(entry);
    return new TermHistory(List.copyOf(result));
  }

  /**
   * Appends a recovery that continues this history. It also supersedes the further recoveries of
   * {@code known}, and so discards all that followed them.
   */
  public TermHistory withRecovery(Entry recovery, TermHistory known) {
    List<Entry> superseded = known.listRecoveriesAbsentFrom(this);
    LogPosition position =
        superseded.stream().map(Entry::position).reduce(recovery.position(), LogPosition::min);
    return new TermHistory(
        Stream.of(
                entries,
                superseded,
                List.of(
                    new Entry(recovery.term(), position, recovery.nonce(), recovery.lsnOffset())))
            .flatMap(List::stream)
            .toList());
  }

  /** Returns the {@link Entry#lsnOffset} of the history with {@code recoveryCount}. */
  public long getLsnOffset(long recoveryCount) {
    return entries.stream()
        .filter(
            entry -> entry.isRecovery() && Terms.getRecoveryCount(entry.term()) <= recoveryCount)
        .max(Comparator.comparingLong(Entry::term))
        .map(Entry::lsnOffset)
        .orElse(0L);
  }

  /**
   * Returns the offset of a further recovery. Its random {@code nonce} also separates it from a
   * recovery that this history does not know.
   */
  public long chooseLsnOffset(long nonce) {
    return (getLsnOffset(Long.MAX_VALUE) + MIN_LSN_GAP + Math.floorMod(nonce, MIN_LSN_GAP))
        % LSN_OFFSET_MODULUS;
  }

  /** Returns the entries that begin at or before {@code position}. */
  public TermHistory truncateAfter(LogPosition position) {
    return new TermHistory(
        entries.stream().filter(entry -> !entry.position().isAfter(position)).toList());
  }

  public boolean hasRecovery() {
    return entries.stream().anyMatch(Entry::isRecovery);
  }

  /** Returns whether {@code other} continues or supersedes each recovery of this history. */
  public boolean areRecoveriesKnownTo(TermHistory other) {
    return listRecoveriesAbsentFrom(other).isEmpty();
  }

  /**
   * Returns whether each history has a recovery that was made without knowledge of the other. Only
   * the clocks of two machines then suggest which one is later.
   */
  public boolean conflictsWith(TermHistory other) {
    return !areRecoveriesKnownTo(other) && !other.areRecoveriesKnownTo(this);
  }

  /**
   * Compares a log of this history, whose last commit is at {@code position} in {@code term}, with
   * the log of a current sequencer.
   */
  Comparison compareWith(TermHistory other, LogPosition position, long term) {
    if (!areRecoveriesKnownTo(other)) {
      return Comparison.DIVERGED;
    }
    Set<Entry> ownEntries = Set.copyOf(entries);
    int commonIndex = other.entries.size() - 1;
    while (commonIndex >= 0 && !ownEntries.contains(other.entries.get(commonIndex))) {
      commonIndex--;
    }
    if (commonIndex == other.entries.size() - 1) {
      return commonIndex < 0 ? Comparison.UNKNOWN : Comparison.REPLACEABLE;
    }
    Entry next = other.entries.get(commonIndex + 1);
    if (!next.isRecovery() && Terms.getRecoveryCount(next.term()) > Terms.getRecoveryCount(term)) {
      // A release without this history has made a recovery in between.
      return Comparison.UNKNOWN;
    }
    int ownIndex = commonIndex < 0 ? 0 : entries.indexOf(other.entries.get(commonIndex)) + 1;
    List<Entry> ownTerms = entries.subList(ownIndex, entries.size());
    boolean hasGap =
        other.isFull() && (commonIndex < 0 || other.entries.get(commonIndex).isRecovery());
    if (!next.isRecovery()
        && (position.isAfter(next.position())
            || (position.equals(next.position()) && term != next.term()))) {
      return Comparison.DIVERGED;
    }
    if (hasGap) {
      return Comparison.TRUNCATED;
    }
    return ownTerms.stream()
            .allMatch(own -> next.isRecovery() && !own.position().isBefore(next.position()))
        ? Comparison.REPLACEABLE
        : Comparison.DIVERGED;
  }

  private boolean isFull() {
    return entries.stream().filter(entry -> !entry.isRecovery()).count() >= MAX_TERM_COUNT;
  }

  private List<Entry> listRecoveriesAbsentFrom(TermHistory other) {
    return entries.stream()
        .filter(entry -> entry.isRecovery() && !other.entries.contains(entry))
        .toList();
  }
}
