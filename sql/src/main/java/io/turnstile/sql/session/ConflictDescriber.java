package io.turnstile.sql.session;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Puts the name of the table into the error of a conflict. Thread-safe. */
final class ConflictDescriber {

  private final TransactionManager manager;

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
      Optional<ObjectName> name = findTableName(relationId);
      if (name.isPresent()) {
        return SqlErrors.createConflict(
                TransactionException.describeReadConflict("table \"" + name.get() + "\""))
            .withTable(name.get().schemaName(), name.get().name());
      }
    }
    return SqlErrors.translateFailure(failure);
  }

  private Optional<ObjectName> findTableName(long relationId) {
    CompletableFuture<Transaction> begun = manager.begin(new Freshness.Validated(LogPosition.ZERO));
    if (begun.state() != Future.State.SUCCESS) {
      var _ = begun.thenAccept(Transaction::close);
      return Optional.empty();
    }
    try (Transaction transaction = begun.resultNow()) {
      return new Catalog(transaction)
          .findOwnerOfOid(SchemaObject.toOid(relationId))
          .filter(TableDefinition.class::isInstance)
          .map(CatalogEntry::fullName);
    } catch (TransactionException | SqlException _) {
      // The node has stopped serving, or has no memory. The client needs the conflict even so.
      return Optional.empty();
    }
  }
}
