package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication.Operation;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.executor.ReplicaWriter.ParsedRow;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.sql.subscription.SubscribedTable.State;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.source.Change;
import io.turnstile.transaction.snapshot.Prefetcher;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes in one transaction. A table whose copy is unfinished stays a subset of the
 * source's, and gets every row that is written, so that the ranges behind the copy stay complete.
 */
final class ChangeApplier {
  /** A larger change is parsed by the applying thread, so that only one at a time is. */
  private static final int MAX_PREPARED_CHANGE_BYTES = 16 << 10;

  private final ReadAheadPool readAhead;
  private final ReplicaTransaction replica;
  private final SubscriptionStore store;
  private final Map<Long, SubscribedTable> tablesByOid;
  private final IdentityHashMap<Change.Relation, Target> targets = new IdentityHashMap<>();
  private final Set<Long> incompleteOids = new HashSet<>();

  /** {@code writer} is null if the changes are discarded. */
  private record Target(@Nullable SubscribedTable table, @Nullable ReplicaWriter writer) {}

  /** A change as {@code writer} has parsed it. {@code key} is {@code row} for an insertion. */
  private record PreparedChange(
      ReplicaWriter writer, ParsedRow key, ParsedRow row, List<Prefetcher.Entry> entries) {}

  ChangeApplier(
      ReadAheadPool readAhead,
      ReplicaTransaction replica,
      SubscriptionStore store,
      Map<Long, SubscribedTable> tablesByOid) {
    this.readAhead = readAhead;
    this.replica = replica;
    this.store = store;
    this.tablesByOid = tablesByOid;
  }

  void applyChanges(List<Change> changes) {
    readAhead.consumeInOrder(changes, this::createPreparation, this::applyChange);
  }

  private Supplier<@Nullable PreparedChange> createPreparation(Change change) {
    ReplicaWriter writer = findWriter(change);
    if (writer == null
        || change.operation() == Operation.TRUNCATE
        || change.sizeBytes() > MAX_PREPARED_CHANGE_BYTES) {
      return () -> null;
    }
    Prefetcher prefetcher = replica.getTransaction().getPrefetcher();
    return () -> {
      PreparedChange parsed = parseChange(change, writer);
      return new PreparedChange(
          writer,
          parsed.key,
          parsed.row,
          change.operation() == Operation.INSERT
              ? writer.prefetchUniqueKeys(parsed.row, prefetcher)
              : writer.prefetchRow(parsed.key, prefetcher));
    };
  }

  private @Nullable ReplicaWriter findWriter(Change change) {
    try {
      return getTarget(change).writer;
    } catch (SqlException _) {
      // applyChange reports it, unless an earlier change fails.
      return null;
    }
  }

  private static PreparedChange parseChange(Change change, ReplicaWriter writer) {
    ParsedRow row = writer.parseRow(change.newFields());
    ParsedRow key =
        change.operation() == Operation.INSERT
            ? row
            : writer.parseKey(change.getKeyFields(), change.oldFields() != null);
    return new PreparedChange(writer, key, row, List.of());
  }

  private void applyChange(Change change, @Nullable PreparedChange prepared) {
    try {
      Target target = getTarget(change);
      if (target.table == null || target.writer == null) {
        return;
      }
      if (change.operation() == Operation.TRUNCATE) {
        replica.truncateTable(target.table);
        targets.clear();
      } else {
        // A truncation since the preparation has replaced the writer.
        writeRow(
            change,
            target.table,
            prepared != null && prepared.writer.equals(target.writer)
                ? prepared
                : parseChange(change, target.writer));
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

  private Target getTarget(Change change) {
    return targets.computeIfAbsent(change.relation(), this::resolveTarget);
  }

  private Target resolveTarget(Change.Relation relation) {
    SubscribedTable table = tablesByOid.get(relation.oid());
    if (table == null) {
      requireUnusedName(relation);
    }
    return table == null || table.state() == State.PENDING
        ? new Target(null, null)
        : new Target(
            table, replica.createWriter(table, relation.columnNames(), relation.identity()));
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

  private void writeRow(Change change, SubscribedTable table, PreparedChange prepared) {
    replica.getTransaction().setPrefetchedEntries(prepared.entries);
    ReplicaWriter writer = prepared.writer;
    if (change.operation() == Operation.INSERT && !change.hasUnchangedFields()) {
      writer.insertRow(prepared.row);
    } else if (change.operation() == Operation.DELETE) {
      if (!writer.deleteRow(prepared.key)) {
        requireUnfinishedCopy(change, table);
      }
    } else if (!writer.updateRow(prepared.key, prepared.row)) {
      requireUnfinishedCopy(change, table);
      addUncopiedRow(change, table, prepared);
    }
  }

  /** PostgreSQL's subscriber skips such a change, and the tables then differ without an error. */
  private static void requireUnfinishedCopy(Change change, SubscribedTable table) {
    if (table.state() == State.READY) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              change.operation() == Operation.INSERT
                  ? "the row has entered the row filter, and the source omits its large values without REPLICA IDENTITY FULL"
                  : "the row does not exist")
          .withHint("Insert it, or run ALTER SUBSCRIPTION ... SKIP (lsn = ...).");
    }
  }

  /**
   * A row that lacks an unchanged large value cannot be inserted. With the same key it is still
   * ahead of the copy. With another it can be behind, so the copy must read the table again.
   */
  private void addUncopiedRow(Change change, SubscribedTable table, PreparedChange prepared) {
    if (!change.hasUnchangedFields()) {
      prepared.writer.insertRow(prepared.row);
    } else if (canChangeKey(change, table) && incompleteOids.add(table.source().oid())) {
      store.putTable(replica.getTransaction(), table.withState(State.INCOMPLETE, 0), List.of());
    }
  }

  private static boolean canChangeKey(Change change, SubscribedTable table) {
    Change.Relation relation = change.relation();
    return change.operation() == Operation.INSERT
        || !relation.identity().columnNames().containsAll(table.keyColumnNames())
        || table.keyColumnNames().stream()
            .map(relation.columnNames()::indexOf)
            .anyMatch(
                i ->
                    !ReplicaWriter.UNCHANGED.equals(change.newFields()[i])
                        && !Objects.equals(change.getKeyFields()[i], change.newFields()[i]));
  }
}
