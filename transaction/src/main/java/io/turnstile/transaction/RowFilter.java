package io.turnstile.transaction;

/**
 * Selects the rows of {@link PinnedView#trackNewRows}. Any thread may call it until the transaction
 * ends.
 */
public interface RowFilter {
  /**
   * Returns whether the entries are the rows themselves, and not those of a secondary index. All
   * their keys then have the same number of components.
   */
  boolean isPrimary();

  /** Returns whether another row can take the key of a deleted entry, as in a unique index. */
  boolean canReuseEntries();

  byte[] getRowKey(byte[] entryKey, byte[] entryValue);

  /** Returns whether the row is never selected, whatever its value. */
  boolean isExempt(byte[] rowKey);

  boolean canMatch(byte[] rowKey, byte[] rowValue);
}
