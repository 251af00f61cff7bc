package io.turnstile.sql.replication;

import io.turnstile.sql.type.UnsignedValues;

/**
 * Maps the log to PostgreSQL's LSNs, as a function of the position alone, so that all nodes and all
 * releases agree. The messages of the record at position {@code p} have distinct LSNs between the
 * end LSNs of {@code p - 1} and {@code p}, both exclusive. Consumers store LSNs: never change this.
 */
public final class Lsns {
  private static final int INDEX_BIT_COUNT = 18;

  private Lsns() {}

  /** Returns the LSN that follows everything through {@code position}. */
  public static long getEndLsn(long position) {
    return position << INDEX_BIT_COUNT;
  }

  public static long getBeginLsn(long position) {
    return getEndLsn(position - 1) + 1;
  }

  /**
   * {@code position} is that of the record with the change: the commit, or a chunk before it.
   * {@code changeIndex} is below {@link RowChanges#MAX_CHANGE_COUNT}.
   */
  public static long getChangeLsn(long position, int changeIndex) {
    return getBeginLsn(position) + 1 + changeIndex;
  }

  public static long getCommitLsn(long position) {
    return getEndLsn(position) - 1;
  }

  /** Returns the last position that is wholly at or before {@code lsn}. */
  public static long getCompletePosition(long lsn) {
    return lsn >>> INDEX_BIT_COUNT;
  }

  public static String formatEndLsn(long position) {
    return UnsignedValues.formatLsn(getEndLsn(position));
  }
}
