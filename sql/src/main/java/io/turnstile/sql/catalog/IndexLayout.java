package io.turnstile.sql.catalog;

/**
 * How the entries of a secondary index are stored; see docs/formats.md. The rows of a table have
 * the same format under every layout of its primary index. Declaration order is the format.
 */
public enum IndexLayout {
  /**
   * Written by 0.3.1 or earlier, with the bytes of {@link #NON_UNIQUE_KEYS}. The entries are stale
   * if an expression depends on {@code IntervalStyle}, which only binding it shows.
   */
  VERSION_1,

  /**
   * Like {@link #VERSION_1}, but an earlier release can have computed other values for the index's
   * expressions. The entries are neither read nor written.
   */
  STALE,

  /**
   * All components are in the key. A unique index has this layout only if an earlier release can
   * have admitted duplicates.
   */
  NON_UNIQUE_KEYS,

  /** The primary key is in the value, so that a uniqueness check is a point lookup. */
  UNIQUE_KEYS,
  /** {@code NULLS NOT DISTINCT}: like {@link #UNIQUE_KEYS}, also for the entries with a null. */
  UNIQUE_KEYS_WITH_NULLS;

  public boolean isCurrent() {
    return this != VERSION_1 && this != STALE;
  }
}
