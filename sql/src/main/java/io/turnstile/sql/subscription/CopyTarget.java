package io.turnstile.sql.subscription;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication.CopyState;
import io.turnstile.sql.subscription.SubscribedTable.State;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table that an initial copy fills, in one transaction. */
public final class CopyTarget {
  /** The state of a count that takes several transactions. */
  public record RowCount(long count, long relationId, @Nullable KeyRange remainder) {}

  private final Transaction transaction;
  private final TableDefinition table;

  CopyTarget(Transaction transaction, TableDefinition table) {
    this.transaction = transaction;
    this.table = table;
  }

  /** Lets clients write the target of {@code table} again, if it still exists. */
  public static void endCopy(Transaction transaction, SubscribedTable table) {
    ReplicaTransaction.findTarget(new Catalog(transaction), table)
        .ifPresent(target -> new CopyTarget(transaction, target).setCopyState(CopyState.NONE));
  }

  /**
   * Ends the copies of {@code removedTables}, whose records are deleted. Another subscription's
   * copy of the same target continues, and must not delete the rows that they have left.
   */
  static void releaseTargets(Transaction transaction, List<SubscribedTable> removedTables) {
    Set<Long> copiedTargetIds =
        streamSubscribedTables(transaction)
            .filter(other -> other.state() == State.COPYING || other.state() == State.INCOMPLETE)
            .map(SubscribedTable::targetId)
            .collect(Collectors.toSet());
    for (SubscribedTable table : removedTables) {
      CopyState newState =
          copiedTargetIds.contains(table.targetId()) ? CopyState.SHARED : CopyState.NONE;
      ReplicaTransaction.findTarget(new Catalog(transaction), table)
          .filter(target -> target.replication().getCopyState() != CopyState.NONE)
          .ifPresent(target -> new CopyTarget(transaction, target).setCopyState(newState));
    }
  }

  private static Stream<SubscribedTable> streamSubscribedTables(Transaction transaction) {
    return SubscriptionStore.listSubscriptions(transaction).stream()
        .flatMap(other -> new SubscriptionStore(other.id()).listTables(transaction).stream());
  }

  /** Rejects clients' writes until {@link #endCopy}, from cluster version 2 on. */
  public void beginCopy(VersionGate gate) {
    requireEmpty();
    if (gate.isActive(ClusterVersion.SECOND)) {
      setCopyState(CopyState.EXCLUSIVE);
    }
  }

  private void setCopyState(CopyState state) {
    if (table.replication().getCopyState() != state) {
      new Catalog(transaction)
          .putEntry(table.withReplication(table.replication().withCopyState(state)));
    }
  }

  /** A copy skips the rows that exist, so each of them must have come from the source. */
  void requireEmpty() {
    if (countRows(null, 1).count > 0) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot copy into table \"" + table.name() + "\", because it is not empty")
          .withHint("Truncate it, or use copy_data = false.");
    }
  }

  /** Returns whether several subscriptions write the table, or have during its copy. */
  public boolean isShared() {
    return table.replication().getCopyState() == CopyState.SHARED
        || streamSubscribedTables(transaction)
                .filter(other -> other.targetId() == table.id())
                .count()
            > 1;
  }

  /** Returns whether every row has come from the copy's subscription. */
  public boolean hasOnlySourceRows() {
    return table.replication().getCopyState() == CopyState.EXCLUSIVE && !isShared();
  }

  /**
   * Adds up to {@code maxRowCount} rows to {@code previous}. The count starts again if the table
   * was rewritten since, and is complete once its remainder is null.
   */
  public RowCount countRows(@Nullable RowCount previous, long maxRowCount) {
    KeyRange range = table.getPrimaryIndex().getKeyRange();
    long relationId = table.getPrimaryIndex().relationId();
    RowCount start =
        previous != null && previous.relationId == relationId
            ? previous
            : new RowCount(0, relationId, range);
    if (start.remainder == null) {
      return start;
    }
    long count = 0;
    try (KeyValueIterator rows = transaction.scan(start.remainder, false)) {
      while (rows.advance()) {
        if (++count == maxRowCount) {
          return new RowCount(
              start.count + count,
              relationId,
              new KeyRange(KeyLayout.getSuccessor(rows.getKey()), range.end()));
        }
      }
    }
    return new RowCount(start.count + count, relationId, null);
  }
}
