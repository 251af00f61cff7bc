package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.subscription.CopyPart;
import io.turnstile.sql.subscription.CopyTarget;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscribedTable.State;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.subscriber.source.SqlConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the copy of a table: makes it ready, or starts it again without deleting a client's row. */
final class CopyCompletion {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyCompletion.class);
  private static final long COUNTED_ROWS_PER_TRANSACTION = 20_000;

  private final WorkerContext worker;
  private final SubscriptionStore store;

  CopyCompletion(WorkerContext worker) {
    this.worker = worker;
    store = worker.getStore();
  }

  /**
   * Concludes a table whose parts have all come from one snapshot, and returns false if a part is
   * unfinished.
   */
  boolean tryMarkReady(ReplicaTransaction replica, SubscribedTable table) {
    List<CopyPart> parts = store.listParts(replica.getTransaction(), table);
    if (!parts.stream().allMatch(CopyPart::isComplete)) {
      return false;
    }
    store.putTable(
        replica.getTransaction(), table.withState(State.READY, sumRowCounts(parts)), List.of());
    CopyTarget.endCopy(replica.getTransaction(), table);
    return true;
  }

  /**
   * Fails unless {@code table} has as many rows as {@code source} in the snapshot of {@code
   * connection}, at which the tail must stand.
   */
  void requireEqualRowCounts(SqlConnection connection, SourceTable source, SubscribedTable table) {
    if (worker.runTransaction(replica -> replica.getCopyTarget(table).isShared())) {
      return;
    }
    long sourceRowCount;
    try {
      sourceRowCount = source.countRows(connection);
    } catch (SqlException e) {
      // The count can outlast Turnstile's longest transaction in every round.
      if (!connection.isTurnstile() || e.getState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      LOGGER.warn("The rows of table={} were not counted: {}", table.source(), e.getMessage());
      return;
    }
    long rowCount = countRows(table);
    if (rowCount == sourceRowCount) {
      return;
    }
    var mismatch =
        new CopyMismatchException(
            table, "rowCount=%d, and the source has %d".formatted(rowCount, sourceRowCount));
    if (rowCount > sourceRowCount) {
      throw mismatch;
    }
    worker.commitChange(
        replica ->
            store.putTable(
                replica.getTransaction(), table.withState(State.INCOMPLETE, 0), List.of()));
    throw createError(mismatch).withHint("The missing rows are being copied.");
  }

  private long countRows(SubscribedTable table) {
    CopyTarget.RowCount progress = countFurtherRows(table, null);
    while (progress.remainder() != null) {
      progress = countFurtherRows(table, progress);
    }
    return progress.count();
  }

  private CopyTarget.RowCount countFurtherRows(
      SubscribedTable table, CopyTarget.@Nullable RowCount previous) {
    return worker.runTransaction(
        replica -> replica.getCopyTarget(table).countRows(previous, COUNTED_ROWS_PER_TRANSACTION));
  }

  /** Starts the copy again if that deletes only the source's rows, and returns the error. */
  SqlException resolveMismatch(CopyMismatchException mismatch) {
    boolean isRestarted =
        worker.runTransaction(
            replica -> {
              boolean canRestart = replica.getCopyTarget(mismatch.getTable()).hasOnlySourceRows();
              if (canRestart) {
                discardRows(replica, mismatch.getTable());
              }
              return canRestart;
            });
    return createError(mismatch)
        .withHint(
            isRestarted
                ? "The source has made an unpublished change, so the copy starts again."
                : "Delete the rows that the source lacks, or truncate the table.");
  }

  /**
   * Starts again the copy of a table that has no key to resume with. Any row can be another
   * subscription's, if one has the table. Before cluster version 2, only the row count shows
   * whether clients have written.
   */
  void restartCopy(ReplicaTransaction replica, SubscribedTable table) {
    CopyTarget target = replica.getCopyTarget(table);
    if (target.isShared()) {
      if (target.countRows(null, 1).count() > 0) {
        throw createRestartError(table, "another subscription may have written its rows");
      }
    } else if (!target.hasOnlySourceRows()
        && !replica.getTarget(table).replication().isReadOnly()) {
      long rowCount = target.countRows(null, Long.MAX_VALUE).count();
      long copiedRowCount = sumRowCounts(store.listParts(replica.getTransaction(), table));
      if (rowCount != 0 && rowCount != copiedRowCount) {
        throw createRestartError(
            table,
            "the table has rowCount=%d after copiedRowCount=%d"
                .formatted(rowCount, copiedRowCount));
      }
    }
    discardRows(replica, table);
  }

  private static SqlException createRestartError(SubscribedTable table, String obstacle) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the copy of table \"%s\" must start again, but %s".formatted(table.source(), obstacle))
        .withHint("Save the rows that were written here, and truncate the table.");
  }

  /** The rows and the progress are removed together. */
  private void discardRows(ReplicaTransaction replica, SubscribedTable table) {
    replica.truncateTable(table);
    store.putTable(replica.getTransaction(), table.withState(State.PENDING, 0), List.of());
  }

  private static SqlException createError(CopyMismatchException mismatch) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.valueOf(mismatch.getMessage()));
  }

  private static long sumRowCounts(List<CopyPart> parts) {
    return parts.stream().mapToLong(CopyPart::rowCount).sum();
  }
}
