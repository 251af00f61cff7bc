package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscribedTable.State;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.source.Change;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes in one transaction. A table whose copy is unfinished stays a subset of the
 * source's, and gets every row that is written, so that the ranges behind the copy stay complete.
 */
final class ChangeApplier {
  private final ReplicaTransaction replica;
  private final SubscriptionStore store;
  private final Map<Long, SubscribedTable> tablesByOid;
  private final IdentityHashMap<Change.Relation, Target> targets = new IdentityHashMap<>();
  private final Set<Long> incompleteOids = new HashSet<>();

  /** {@code writer} is null if the changes are discarded. */
  private record Target(@Nullable SubscribedTable table, @Nullable ReplicaWriter writer) {}

  ChangeApplier(
      ReplicaTransaction replica, SubscriptionStore store, Map<Long, SubscribedTable> tablesByOid) {
    this.replica = replica;
    this.store = store;
    this.tablesByOid = tablesByOid;
  }

  void applyChanges(List<Change> changes) {
    for (Change change : changes) {
      try {
        Target target = targets.computeIfAbsent(change.relation(), this::resolveTarget);
        if (target.table != null && target.writer != null) {
          applyChange(change, target.table, target.writer);
        }
      } catch (SqlException e) {
        throw e.withContext(
            "%s of table \"%s.%s\" in the transaction with lsn=%s"
                .formatted(
                    change.operation(),
                    change.relation().schemaName(),
                    change.relation().name(),
                    UnsignedValues.formatLsn(change.commitLsn())));
      }
    }
  }

  private Target resolveTarget(Change.Relation relation) {
    SubscribedTable table = tablesByOid.get(relation.oid());
    if (table == null) {
      requireUnusedName(relation);
    }
    return table == null || table.state() == State.PENDING
        ? new Target(null, null)
        : new Target(
            table,
            replica.createWriter(table, relation.columnNames(), relation.identityColumnNames()));
  }

  private void requireUnusedName(Change.Relation relation) {
    if (tablesByOid.values().stream()
        .map(SubscribedTable::source)
        .anyMatch(
            source ->
                source.name().equals(relation.name())
                    && source.schemaName().equals(relation.schemaName()))) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the source has replaced the table by another with its name")
          .withHint("Empty it here, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
    }
  }

  private void applyChange(Change change, SubscribedTable table, ReplicaWriter writer) {
    switch (change.operation()) {
      case INSERT -> writer.insertRow(change.newFields());
      case UPDATE -> {
        if (!writer.updateRow(change.getKeyFields(), change.newFields())) {
          requireUnfinishedCopy(table);
          addUncopiedRow(change, table, writer);
        }
      }
      case DELETE -> {
        if (!writer.deleteRow(change.getKeyFields())) {
          requireUnfinishedCopy(table);
        }
      }
      case TRUNCATE -> {
        replica.truncateTable(table);
        targets.clear();
      }
    }
  }

  /** PostgreSQL's subscriber skips such a change, and the tables then differ without an error. */
  private static void requireUnfinishedCopy(SubscribedTable table) {
    if (table.state() == State.READY) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the row does not exist")
          .withHint("Insert it, or run ALTER SUBSCRIPTION ... SKIP (lsn = ...).");
    }
  }

  /**
   * A row that lacks an unchanged large value cannot be inserted. With the same key it is still
   * ahead of the copy. With another it can be behind, so the copy must read the table again.
   */
  private void addUncopiedRow(Change change, SubscribedTable table, ReplicaWriter writer) {
    @Nullable Object[] fields = change.newFields();
    if (!Arrays.asList(fields).contains(ReplicaWriter.UNCHANGED)) {
      writer.insertRow(fields);
    } else if (canChangeKey(change, table) && incompleteOids.add(table.source().oid())) {
      store.putTable(replica.getTransaction(), table.withState(State.INCOMPLETE, 0), List.of());
    }
  }

  private static boolean canChangeKey(Change change, SubscribedTable table) {
    Change.Relation relation = change.relation();
    return !relation.identityColumnNames().containsAll(table.keyColumnNames())
        || table.keyColumnNames().stream()
            .map(relation.columnNames()::indexOf)
            .anyMatch(
                i ->
                    !ReplicaWriter.UNCHANGED.equals(change.newFields()[i])
                        && !Objects.equals(change.getKeyFields()[i], change.newFields()[i]));
  }
}
