package io.turnstile.sql.subscription;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.MigrationObjects;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Executes one subscription statement. No transaction is open while it waits for the source. */
final class SubscriptionChanges {
  private final EngineServices services;
  private final Subscriber subscriber;
  private final ExecutionContext context;

  SubscriptionChanges(EngineServices services, Subscriber subscriber, ExecutionContext context) {
    this.services = services;
    this.subscriber = subscriber;
    this.context = context;
  }

  void executeCommand(SubscriptionCommand command) {
    switch (command) {
      case SubscriptionCommand.Create create -> createSubscription(create);
      case SubscriptionCommand.Refresh refresh -> refreshTables(refresh);
      case SubscriptionCommand.Drop drop -> dropSubscription(drop);
      case SubscriptionCommand.Alter alter ->
          commitChange(transaction -> alterSubscription(transaction, alter));
    }
  }

  void alterSubscription(Transaction transaction, SubscriptionCommand.Alter alter) {
    Subscription old = SubscriptionStore.getSubscription(transaction, alter.name());
    Subscription changed =
        switch (alter) {
          case SubscriptionCommand.SetEnabled set -> old.withState(old.slotName(), set.isEnabled());
          case SubscriptionCommand.SetConnection set -> old.withConnection(set.connection());
          case SubscriptionCommand.RemoveSlot _ -> old.withState(Optional.empty(), old.isEnabled());
          case SubscriptionCommand.SetSkipLsn set -> old.withLsns(set.lsn(), old.stopLsn());
          case SubscriptionCommand.SetStopLsn set -> old.withLsns(old.skipLsn(), set.lsn());
          case SubscriptionCommand.ChangeOwner _ -> old;
        };
    if (changed.isEnabled() && changed.slotName().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a subscription with slot_name = NONE must be disabled");
    }
    if (!changed.equals(old)) {
      SubscriptionStore.putSubscription(transaction, changed);
    }
  }

  private void createSubscription(SubscriptionCommand.Create create) {
    var subscription =
        new Subscription(
            create.name(),
            services.counters().allocateObjectId(context),
            context.getUserName(),
            create.connection(),
            create.publicationNames(),
            create.slotName(),
            create.isEnabled(),
            0,
            0);
    List<SubscribedTable.Source> sources =
        create.shouldConnect() ? subscriber.listTables(subscription, context) : List.of();
    Function<Transaction, List<SubscribedTable>> validation =
        transaction -> {
          if (SubscriptionStore.findSubscription(transaction, create.name()).isPresent()) {
            throw new SqlException(
                SqlState.DUPLICATE_OBJECT, "subscription \"" + create.name() + "\" already exists");
          }
          return sources.stream()
              .map(source -> resolveTable(transaction, source, create.shouldCopyData()))
              .toList();
        };
    // Most errors thus precede the slot, which keeps the source's log until it is dropped.
    var _ = runTransaction(validation);
    SourcePosition position =
        create.shouldCreateSlot()
            ? subscriber.createSlot(subscription, context)
            : SourcePosition.UNKNOWN;
    var store = new SubscriptionStore(subscription.id());
    try {
      commitChange(
          transaction -> {
            validation
                .apply(transaction)
                .forEach(table -> store.putTable(transaction, table, List.of()));
            store.putPosition(transaction, position);
            if (create.shouldCreateSlot()
                && services.transactionManager().getVersionGate().isActive(ClusterVersion.SECOND)) {
              store.putLastCommit(transaction, new SourceCommit(position.lsn(), Optional.empty()));
            }
            SubscriptionStore.putSubscription(transaction, subscription);
          });
    } catch (SqlException | TransactionException e) {
      boolean isOutcomeUnknown =
          e instanceof TransactionException failure
              && failure.getReason() == TransactionException.Reason.OUTCOME_UNKNOWN;
      if (create.shouldCreateSlot() && !isOutcomeUnknown) {
        subscriber.dropSlot(subscription, new BackgroundContext(context));
      }
      throw e;
    }
  }

  private static SubscribedTable resolveTable(
      Transaction transaction, SubscribedTable.Source source, boolean shouldCopyData) {
    TableDefinition target = ReplicaTransaction.getTarget(new Catalog(transaction), source);
    if (shouldCopyData) {
      new CopyTarget(transaction, target).requireEmpty();
    }
    return new SubscribedTable(
        source,
        target.id(),
        shouldCopyData ? SubscribedTable.State.PENDING : SubscribedTable.State.READY,
        List.of(),
        0,
        0,
        0);
  }

  /** A table that either side has dropped and created again counts as new. */
  private void refreshTables(SubscriptionCommand.Refresh refresh) {
    Subscription subscription =
        runTransaction(
            transaction -> SubscriptionStore.getSubscription(transaction, refresh.name()));
    List<SubscribedTable.Source> sources = subscriber.listTables(subscription, context);
    var store = new SubscriptionStore(subscription.id());
    commitChange(
        transaction -> {
          Subscription current = getSameSubscription(transaction, subscription);
          var catalog = new Catalog(transaction);
          var addedSources = new LinkedHashMap<Long, SubscribedTable.Source>();
          sources.forEach(source -> addedSources.put(source.oid(), source));
          List<SubscribedTable> removedTables = new ArrayList<>();
          for (SubscribedTable table : store.listTables(transaction)) {
            if (ReplicaTransaction.findTarget(catalog, table).isEmpty()
                || addedSources.remove(table.source().oid()) == null) {
              removedTables.add(table);
            }
          }
          store.removeTables(transaction, removedTables);
          for (SubscribedTable.Source source : addedSources.values()) {
            if (subscription.name().equals(MigrationObjects.NAME)) {
              // Only the cutover lets this side accept writes.
              TableDefinition target = ReplicaTransaction.getTarget(catalog, source);
              catalog.putEntry(target.withReplication(target.replication().withReadOnly(true)));
            }
            store.putTable(
                transaction,
                resolveTable(transaction, source, refresh.shouldCopyData()),
                List.of());
          }
          SubscriptionStore.putSubscription(transaction, current);
        });
  }

  private void dropSubscription(SubscriptionCommand.Drop drop) {
    if (drop.isIfExists()
        && runTransaction(
                transaction -> SubscriptionStore.findSubscription(transaction, drop.name()))
            .isEmpty()) {
      context.sendNotice("subscription \"" + drop.name() + "\" does not exist, skipping");
      return;
    }
    Subscription subscription =
        runTransaction(
            transaction -> {
              alterSubscription(
                  transaction, new SubscriptionCommand.SetEnabled(drop.name(), false));
              return SubscriptionStore.getSubscription(transaction, drop.name());
            });
    subscriber.notifyChange();
    if (subscription.slotName().isPresent()) {
      try {
        subscriber.dropSlot(subscription, context);
      } catch (SqlException e) {
        throw e.withHint(
            "The subscription is disabled. To drop it and keep its slot, first run ALTER SUBSCRIPTION ... SET (slot_name = NONE).");
      }
    }
    commitChange(
        transaction ->
            SubscriptionStore.deleteSubscription(
                transaction, getSameSubscription(transaction, subscription)));
  }

  private static Subscription getSameSubscription(Transaction transaction, Subscription earlier) {
    Subscription current = SubscriptionStore.getSubscription(transaction, earlier.name());
    if (current.id() != earlier.id()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "subscription \"" + earlier.name() + "\" was replaced concurrently");
    }
    return current;
  }

  private void commitChange(Consumer<Transaction> change) {
    runTransaction(
        transaction -> {
          change.accept(transaction);
          return true;
        });
    subscriber.notifyChange();
  }

  private <T> T runTransaction(Function<Transaction, T> body) {
    return InternalTransactions.run(
        services.transactionManager(), context.getUserName(), context::findInterruption, body);
  }
}
