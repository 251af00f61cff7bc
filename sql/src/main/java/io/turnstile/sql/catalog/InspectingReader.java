package io.turnstile.sql.catalog;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.TransactionView;
import org.jspecify.annotations.Nullable;

/**
 * Reads without validation if the snapshot is strict. PostgreSQL does not validate reads of the
 * system tables either: a migration tool inspects the schema in one transaction while another
 * changes it.
 */
public record InspectingReader(TransactionView view) implements KeyReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return view.isSnapshotStrict() ? view.getUntracked(key) : view.get(key);
  }

  @Override
  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    return view.isSnapshotStrict()
        ? view.scanUntracked(range, isReverse)
        : view.scan(range, isReverse);
  }
}
