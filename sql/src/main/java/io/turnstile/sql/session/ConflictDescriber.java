package io.turnstile.sql.session;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** Puts the name of the table into the error of a conflict. Thread-safe. */
final class ConflictDescriber {
  private static final int MAX_CACHED_NAME_COUNT = 1024;

  private final TransactionManager manager;

  /** Hints that save a scan of the catalog. Each is checked when it is used. */
  private final Map<Long, String> tableNames = new ConcurrentHashMap<>();

  ConflictDescriber(TransactionManager manager) {
    this.manager = manager;
  }

  /** Like {@link SqlErrors#translateFailure}. It never waits for another node. */
  SqlException translateFailure(Throwable failure) {
    if (failure instanceof TransactionException conflict && conflict.findRelationId().isPresent()) {
      long relationId = conflict.findRelationId().getAsLong();
      if (relationId == Catalog.RELATION_ID) {
        return SqlErrors.createConflict(TransactionException.describeReadConflict("the schema"));
      }
      Optional<String> name = findTableName(relationId);
      if (name.isPresent()) {
        return SqlErrors.createConflict(
                TransactionException.describeReadConflict("table \"" + name.get() + "\""))
            .withTable(name.get());
      }
    }
    return SqlErrors.translateFailure(failure);
  }

  private Optional<String> findTableName(long relationId) {
    CompletableFuture<Transaction> begun = manager.begin(new Freshness.Validated(LogPosition.ZERO));
    if (begun.state() != Future.State.SUCCESS) {
      var _ = begun.thenAccept(Transaction::close);
      return Optional.empty();
    }
    try (Transaction transaction = begun.resultNow()) {
      return findTableName(new Catalog(transaction), relationId);
    } catch (TransactionException | SqlException _) {
      // The node has stopped serving, or has no memory. The client needs the conflict even so.
      return Optional.empty();
    }
  }

  private Optional<String> findTableName(Catalog catalog, long relationId) {
    String hint = tableNames.get(relationId);
    if (hint != null
        && catalog.findEntry(hint) instanceof TableDefinition table
        && hasRelation(table, relationId)) {
      return Optional.of(hint);
    }
    if (tableNames.size() >= MAX_CACHED_NAME_COUNT) {
      tableNames.clear();
    }
    Optional<String> name =
        catalog.listTables().stream()
            .filter(table -> hasRelation(table, relationId))
            .map(TableDefinition::name)
            .findFirst();
    name.ifPresent(found -> tableNames.put(relationId, found));
    return name;
  }

  private static boolean hasRelation(TableDefinition table, long relationId) {
    return table.indexes().stream().anyMatch(index -> index.relationId() == relationId);
  }
}
