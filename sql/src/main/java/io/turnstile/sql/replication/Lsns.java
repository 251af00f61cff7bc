package io.turnstile.sql.replication;

import io.turnstile.sql.type.UnsignedValues;

/**
 * Maps one history of the log to PostgreSQL's LSNs, so that all nodes and all releases agree. The
 * messages of the record at position {@code p} have distinct LSNs between the end LSNs of {@code p
 * - 1} and {@code p}, both exclusive. Consumers store LSNs: never change this.
 *
 * @param positionOffset is added to each position. A forced recovery reuses the positions of the
 *     commits that it discards, and changes this so that it does not reuse their LSNs.
 */
public record Lsns(long positionOffset) {
  /** Those of a log without a forced recovery. */
  public static final Lsns INITIAL = new Lsns(0);

  private static final int INDEX_BIT_COUNT = 18;

  /** Returns the LSN that follows everything through {@code position}. */
  public long getEndLsn(long position) {
    return (position + positionOffset) << INDEX_BIT_COUNT;
  }

  public long getBeginLsn(long position) {
    return getEndLsn(position - 1) + 1;
  }

  /**
   * {@code position} is that of the record with the change: the commit, or a chunk before it.
   * {@code changeIndex} is below {@link RowChanges#MAX_CHANGE_COUNT}.
   */
  public long getChangeLsn(long position, int changeIndex) {
    return getBeginLsn(position) + 1 + changeIndex;
  }

  public long getCommitLsn(long position) {
    return getEndLsn(position) - 1;
  }

  /**
   * Returns the last position that is wholly at or before {@code lsn}. That is 0 for the LSN 0,
   * which states none, and can be negative for an LSN of another history.
   */
  public long getCompletePosition(long lsn) {
    long offsetPosition = lsn >>> INDEX_BIT_COUNT;
    return offsetPosition == 0 ? 0 : offsetPosition - positionOffset;
  }

  public String formatEndLsn(long position) {
    return UnsignedValues.formatLsn(getEndLsn(position));
  }
}
