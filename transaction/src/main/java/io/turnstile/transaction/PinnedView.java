package io.turnstile.transaction;

import io.turnstile.log.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads that are not validated, on a snapshot that stays when its transaction moves to another. */
public interface PinnedView extends KeyReader, AutoCloseable {
  /** Like {@link TransactionLocks#lockAvailable}, for candidates that were read from this view. */
  CompletableFuture<Transaction.Selection> lockAvailable(List<byte[]> candidateKeys, int count);

  /** Like {@link #get}, on the snapshot to which the transaction has moved since. */
  byte @Nullable [] getPresentValue(byte[] key);

  /**
   * Makes the commit validate {@code key}. Returns false if its value in the transaction's snapshot
   * already differs, as it can after {@link #lockAvailable} has moved to a newer one.
   */
  boolean trackKey(byte[] key);

  /**
   * Makes the commit validate that each row which {@code filter} selects in the index range {@code
   * range} has its value of this view. A row may leave the selection. Includes {@link
   * #checkNewRows}, which must be repeated whenever {@code filter} selects more rows than before.
   *
   * @param exemptKeys any of the exempt rows in {@code range}, in ascending order. Their writers
   *     then cause no refresh. A secondary index needs none
   */
  void trackNewRows(
      KeyRange range, RowFilter filter, List<byte[]> exemptKeys, Runnable cancellationCheck);

  /**
   * Fails with {@code CONFLICT} if {@link #trackNewRows} does not hold in the transaction's
   * snapshot.
   *
   * @param cancellationCheck runs periodically during this call, and may throw
   */
  void checkNewRows(KeyRange range, RowFilter filter, Runnable cancellationCheck);

  @Override
  void close();
}
