package io.turnstile.sql.subscription;

/**
 * A point in the source's history. The tables have exactly the transactions whose commit LSN is
 * below {@code lsn}. Declaration order is the format.
 *
 * @param systemId as in {@code IDENTIFY_SYSTEM}; empty before the first connection
 */
public record SourcePosition(String systemId, long timeline, long lsn) {
  public static final SourcePosition UNKNOWN = new SourcePosition("", 0, 0);

  public SourcePosition withLsn(long newLsn) {
    return new SourcePosition(systemId, timeline, newLsn);
  }
}
