package io.turnstile.sql.session;

import io.turnstile.log.KeyLayout;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InspectingReader;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.Transaction;
import java.util.List;

/** Executes {@code VACUUM} and {@code ANALYZE}. */
final class MaintenanceExecutor {
  private final SqlEngine engine;
  private final StatementContext context;
  private final TransactionBlock block;
  private final SessionCatalog sessionCatalog;

  MaintenanceExecutor(
      SqlEngine engine,
      StatementContext context,
      TransactionBlock block,
      SessionCatalog sessionCatalog) {
    this.engine = engine;
    this.context = context;
    this.block = block;
    this.sessionCatalog = sessionCatalog;
  }

  /** For {@code VACUUM FULL}, the caller has begun a write transaction. */
  void maintainTables(Command.Maintain command) {
    List<TableDefinition> namedTables =
        command.tableNames().isEmpty()
            ? sessionCatalog.readCatalog(Catalog::listTables)
            : sessionCatalog.resolveNames(
                resolver -> command.tableNames().stream().map(resolver::getTable).toList());
    List<TableDefinition> tables =
        namedTables.stream().filter(table -> canMaintain(table, command.tag())).toList();
    FileRole role = context.getIdentity().findFileRole();
    // VACUUM FULL also removes the keys of deleted rows from the statistics.
    if (command.isFull() || command.shouldAnalyze()) {
      if (role == null || role.includes(FileRole.READ_WRITE)) {
        tables.forEach(table -> engine.getStatistics().analyzeTable(table, context));
      } else {
        context.sendNotice(
            "skipping ANALYZE, which requires role " + FileRole.READ_WRITE.getDisplayName());
      }
    }
    if (command.isFull() && (role != null || !tables.isEmpty())) {
      requestCompaction(tables);
    }
  }

  /** As in PostgreSQL, a stored role skips the tables of others. */
  private boolean canMaintain(TableDefinition table, String commandName) {
    Identity identity = context.getIdentity();
    if (identity.findFileRole() != null
        || engine
            .getAccessControl()
            .createChecker(new InspectingReader(block.getReadTransaction()), identity)
            .isOwner(Securable.of(table))) {
      return true;
    }
    context.sendWarning(
        SqlState.WARNING,
        "skipping \"%s\": only its owner can run %s".formatted(table.name(), commandName));
    return false;
  }

  /** Asks all nodes to compact {@code tables}, their indexes and the statistics. */
  private void requestCompaction(List<TableDefinition> tables) {
    Transaction transaction = block.getWriteTransaction();
    transaction.deleteRange(KeyLayout.createCompactionRequest(Catalog.STATISTICS_RELATION_ID));
    for (TableDefinition table : tables) {
      for (IndexDefinition index : table.indexes()) {
        transaction.deleteRange(KeyLayout.createCompactionRequest(index.relationId()));
      }
    }
  }
}
