package io.turnstile.transaction;

import io.turnstile.log.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** Reads that are not validated, on a snapshot that stays when its transaction moves to another. */
public interface PinnedView extends KeyReader, AutoCloseable {
  /** Like {@link TransactionLocks#lockAvailable}, for candidates that were read from this view. */
  CompletableFuture<Transaction.Selection> lockAvailable(List<byte[]> candidateKeys, int count);

  /**
   * Makes the commit validate {@code key}. Returns false if its value in the transaction's snapshot
   * already differs, as it can after {@link #lockAvailable} has moved to a newer one.
   */
  boolean trackKey(byte[] key);

  /**
   * Makes the commit validate those stored entries of {@code range} that {@code filter} accepts.
   * Fails with {@code CONFLICT} if they already differ in the transaction's snapshot.
   *
   * @param filter receives a key and its value, on any thread but one at a time, until the
   *     transaction ends
   * @param cancellationCheck runs periodically during this call, and may throw
   */
  void trackEntries(KeyRange range, BiPredicate<byte[], byte[]> filter, Runnable cancellationCheck);

  @Override
  void close();
}
