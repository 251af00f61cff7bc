package io.turnstile.sql.subscription;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.MigrationObjects;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.SequenceDefinition.Origin;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Closes the tables and sequences that are created while a migration follows PostgreSQL. The
 * cutover opens those that PostgreSQL has too, and the end of the subscription the others.
 */
public final class MigrationFence {
  /**
   * An object that was closed at its creation. Declaration order is the format.
   *
   * @param firstValue that of a sequence; 0 for a table
   */
  record ClosedObject(long id, String schemaName, String name, long firstValue) {}

  private final Transaction transaction;
  private final Catalog catalog;
  private final SubscriptionStore store;

  MigrationFence(Transaction transaction, Catalog catalog, SubscriptionStore store) {
    this.transaction = transaction;
    this.catalog = catalog;
    this.store = store;
  }

  /**
   * Returns the fence, if the new object {@code name} belongs to a migration that follows. A
   * writable table shows another application, or the cutover. Then only a schema that has tables of
   * the migration, and no writable one, belongs to it.
   */
  public static Optional<MigrationFence> findFence(
      Transaction transaction, Catalog catalog, ObjectName name) {
    return SubscriptionStore.findSubscription(transaction, MigrationObjects.NAME)
        .filter(_ -> MigrationObjects.isApplicationTable(name))
        .map(
            subscription ->
                new MigrationFence(transaction, catalog, new SubscriptionStore(subscription.id())))
        .filter(fence -> fence.coversObject(name));
  }

  private boolean coversObject(ObjectName name) {
    Set<Long> subscribedIds = listSubscribedIds();
    List<TableDefinition> tables =
        catalog.listTables().stream()
            .filter(table -> MigrationObjects.isApplicationTable(table.fullName()))
            .filter(table -> !table.fullName().equals(name))
            .toList();
    List<TableDefinition> schemaTables =
        tables.stream()
            .filter(table -> table.fullName().schemaName().equals(name.schemaName()))
            .toList();
    return areMigrating(tables, subscribedIds) || areMigrating(schemaTables, subscribedIds);
  }

  private static boolean areMigrating(List<TableDefinition> tables, Set<Long> subscribedIds) {
    return tables.stream().anyMatch(table -> subscribedIds.contains(table.id()))
        && tables.stream().allMatch(table -> table.replication().isReadOnly());
  }

  private Set<Long> listSubscribedIds() {
    return store.listTables(transaction).stream()
        .map(SubscribedTable::targetId)
        .collect(Collectors.toSet());
  }

  /** Closes the new table or sequence {@code name}. Needs cluster version 2. */
  public void closeObject(ObjectName name) {
    if (catalog.getRelation(name) instanceof TableDefinition table) {
      setReadOnly(table, true);
      recordObject(table, 0);
      table.columns().forEach(column -> column.ownedSequenceNames().forEach(this::closeObject));
    } else {
      SequenceDefinition sequence = catalog.getSequence(name);
      catalog.putEntry(sequence.withValues(createClosedOrigin(sequence), sequence.parameters()));
      recordObject(sequence, sequence.origin().firstValue());
    }
  }

  /**
   * Gives {@code sequence} the {@code parameters} and keeps it closed, if this fence has closed it.
   * Otherwise returns false.
   */
  public static boolean tryAlterClosedSequence(
      Transaction transaction,
      Catalog catalog,
      SequenceDefinition sequence,
      SequenceDefinition.Parameters parameters) {
    boolean isClosed =
        sequence.origin().equals(createClosedOrigin(sequence))
            && SubscriptionStore.findSubscription(transaction, MigrationObjects.NAME)
                .map(subscription -> new SubscriptionStore(subscription.id()))
                .filter(store -> store.hasClosedObject(transaction, sequence.id()))
                .isPresent();
    if (isClosed) {
      SequenceDefinition altered = sequence.withValues(sequence.origin(), parameters);
      catalog.putEntry(altered.withValues(createClosedOrigin(altered), parameters));
    }
    return isClosed;
  }

  private void recordObject(SchemaObject object, long firstValue) {
    ObjectName name = object.fullName();
    store.putClosedObject(
        transaction, new ClosedObject(object.id(), name.schemaName(), name.name(), firstValue));
  }

  /** Opens the closed objects that have not become part of the migration, and forgets all. */
  void releaseObjects() {
    Set<Long> subscribedIds = listSubscribedIds();
    for (ClosedObject object : store.removeClosedObjects(transaction)) {
      var name = new ObjectName(object.schemaName, object.name);
      catalog
          .findById(TableDefinition.class, object.id, name)
          .filter(table -> !subscribedIds.contains(table.id()))
          .ifPresent(table -> setReadOnly(table, false));
      // A cutover that assigns PostgreSQL's value also assigns a new counter.
      catalog
          .findById(SequenceDefinition.class, object.id, name)
          .filter(sequence -> sequence.origin().equals(createClosedOrigin(sequence)))
          .ifPresent(sequence -> openSequence(sequence, object.firstValue));
    }
  }

  /** The limits can have changed since {@code firstValue} was recorded. */
  private void openSequence(SequenceDefinition sequence, long firstValue) {
    SequenceDefinition.Parameters parameters = sequence.parameters();
    boolean isWithinLimits =
        parameters.minValue() <= firstValue && firstValue <= parameters.maxValue();
    var origin =
        new Origin(sequence.id(), isWithinLimits ? firstValue : parameters.startValue(), false);
    catalog.putEntry(sequence.withValues(origin, parameters));
  }

  private void setReadOnly(TableDefinition table, boolean isReadOnly) {
    catalog.putEntry(table.withReplication(table.replication().withReadOnly(isReadOnly)));
  }

  /** It has the sequence's first counter, of which an exhausted sequence reserves no unit. */
  private static Origin createClosedOrigin(SequenceDefinition sequence) {
    SequenceDefinition.Parameters parameters = sequence.parameters();
    return new Origin(
        sequence.id(),
        parameters.increment() > 0 ? parameters.maxValue() : parameters.minValue(),
        true);
  }
}
