package io.turnstile.sql.subscription;

import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.ddl.SchemaChanges;
import io.turnstile.sql.ddl.SchemaEditor;
import io.turnstile.sql.executor.ReplicaIdentity;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.transaction.Transaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The writes of a subscription's worker in one transaction. Used by one thread. */
public final class ReplicaTransaction implements AutoCloseable {
  private final Transaction transaction;
  private final EngineServices services;
  private final Identity identity;
  private final long timestamp = DateTimes.fromInstant(Instant.now());
  private final Catalog catalog;
  private final List<ReplicaWriter> writers = new ArrayList<>();

  public ReplicaTransaction(Transaction transaction, EngineServices services, String userName) {
    this.transaction = transaction;
    this.services = services;
    identity = Identity.ofSystem(userName);
    catalog = new Catalog(transaction);
  }

  /** Returns the table with the name of {@code source}. */
  static TableDefinition getTarget(Catalog catalog, SubscribedTable.Source source) {
    return catalog.getTable(source.getFullName());
  }

  public static Optional<TableDefinition> findTarget(Catalog catalog, SubscribedTable table) {
    return catalog.findById(TableDefinition.class, table.targetId(), table.source().getFullName());
  }

  public Transaction getTransaction() {
    return transaction;
  }

  public TableDefinition getTarget(SubscribedTable table) {
    return findTarget(catalog, table)
        .orElseThrow(
            () ->
                new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "the target of table \"" + table.source() + "\" was dropped")
                    .withHint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."));
  }

  public CopyTarget getCopyTarget(SubscribedTable table) {
    return new CopyTarget(transaction, getTarget(table));
  }

  /** Returns a writer, which is valid until {@link #truncateTable}. */
  public ReplicaWriter createWriter(
      SubscribedTable table, List<String> columnNames, ReplicaIdentity rowIdentity) {
    return createWriter(getTarget(table), columnNames, rowIdentity);
  }

  /**
   * The source's old rows can violate a {@code NOT VALID} check. That is allowed only in a
   * read-only table, where the catalog shows whether a validation is running.
   */
  public ReplicaWriter createCopyWriter(SubscribedTable table, List<String> columnNames) {
    TableDefinition target = getTarget(table);
    return createWriter(
        target.retainConstraints(
            name ->
                target
                    .findUnvalidated(name)
                    .map(check -> check.isValidating() || !target.replication().isReadOnly())
                    .orElse(true)),
        columnNames,
        new ReplicaIdentity(table.keyColumnNames(), ReplicaIdentity.Kind.INDEX));
  }

  private ReplicaWriter createWriter(
      TableDefinition target, List<String> columnNames, ReplicaIdentity rowIdentity) {
    // The table's owner has written its checks and defaults.
    var context =
        new BackgroundContext(
            services.memoryPool(),
            identity.switchToOwner(Acl.readOwner(transaction, target)),
            timestamp);
    var writer =
        new ReplicaWriter(target, columnNames, rowIdentity, transaction, context, services);
    writers.add(writer);
    return writer;
  }

  /** Makes the other writers of those {@code tables} that exist wait until the transaction ends. */
  public void lockTables(List<SubscribedTable> tables) {
    InternalTransactions.await(
        transaction.lockRelations(
            tables.stream()
                .flatMap(table -> findTarget(catalog, table).stream())
                .flatMap(target -> target.indexes().stream())
                .map(IndexDefinition::relationId)
                .collect(Collectors.toSet())));
  }

  public void truncateTable(SubscribedTable table) {
    closeWriters();
    SchemaChanges.truncateReplica(
        getTarget(table),
        new SchemaEditor(
            transaction,
            new BackgroundContext(services.memoryPool(), identity, timestamp),
            services));
  }

  private void closeWriters() {
    writers.forEach(ReplicaWriter::close);
    writers.clear();
  }

  @Override
  public void close() {
    closeWriters();
  }
}
