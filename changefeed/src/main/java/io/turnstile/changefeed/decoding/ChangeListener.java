package io.turnstile.changefeed.decoding;

import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import java.util.List;
import java.util.function.Supplier;

/** Receives committed changes in commit order, and within a transaction in statement order. */
public interface ChangeListener {
  /** Precedes the changes of the commit at {@code position}, of which there can be none. */
  default void beginTransaction(long position, long commitEpochMicros) {}

  /** Equal descriptions usually are the same {@code table} object. */
  void acceptChange(PublishedTable table, RowChange change, long lsn);

  default void acceptPublicationEvent(PublicationEvent event) {}

  /** {@code changedTables} is valid during the call, and includes the unpublished ones. */
  default void commitTransaction(long position, Supplier<List<CountedTable>> changedTables) {}

  /** The decoder began after the first chunks of this transaction, whose changes it omits. */
  void acceptMissingChunks(long position, long missingChunkCount);
}
