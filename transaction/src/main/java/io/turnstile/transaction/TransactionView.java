package io.turnstile.transaction;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot and a transaction's own writes. The commit validates each {@link #get}, and the part
 * of each {@link #scan} that its iterator has passed.
 */
public interface TransactionView extends KeyReader {
  /** Returns whether results can reach the client before the commit. */
  boolean isSnapshotStrict();

  /** Like {@link #get}, but not validated. The snapshot must be strict. */
  byte @Nullable [] getUntracked(byte[] key);

  /** Like {@link #scan}, but not validated. The snapshot must be strict. */
  KeyValueIterator scanUntracked(KeyRange range, boolean isReverse);

  /**
   * Returns this view on the present snapshot, for the candidates of {@code SKIP LOCKED}. Follows
   * {@link Transaction#moveToCurrentSnapshot} or {@link Transaction#tryMoveToLocalSnapshot}.
   */
  PinnedView pinSnapshot();

  /** Returns whether the transaction has any write that this view excludes. */
  default boolean hasLaterWrites() {
    return false;
  }

  /** Returns whether this view excludes a write or deletion of {@code key}, of any value. */
  default boolean hasLaterWrite(byte[] key) {
    return false;
  }
}
