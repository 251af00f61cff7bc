package io.turnstile.sql.systemcatalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.activity.StatementStatistics;
import io.turnstile.sql.activity.StatementTotals;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rows of {@code pg_stat_statements} and {@code pg_stat_database}, and the sizes of relations.
 */
final class StatisticsRows {
  private static final double NANOS_PER_MILLISECOND = 1e6;
  private static final long BLOCK_BYTES = 8192;
  private static final long BYTES_PER_STATEMENT = 256;

  private StatisticsRows() {}

  /** A text is shown only to those who can monitor its user. */
  static void addStatements(SystemCatalog catalog, Rows rows) {

    Map<String, Long> roleOids = AccessRows.listRoleOids(catalog);
    for (StatementTotals totals : catalog.getContext().getClusterSessions().collectStatements()) {
      catalog.reserveMemory(BYTES_PER_STATEMENT + (long) Character.BYTES * totals.query().length());
      boolean isVisible = catalog.getCurrentPrincipal().canMonitor(totals.userName());
      rows.addRow()
          .set("userid", roleOids.get(totals.userName()))
          .set("usename", totals.userName())
          .set("dbid", ServerRows.DATABASE_OID)
          .set("toplevel", true)
          .set("queryid", isVisible ? (Object) totals.queryId() : null)
          .set("query", isVisible ? totals.query() : "<insufficient privilege>")
          .set("calls", totals.callCount())
          .set("rows", totals.rowCount())
          .set("total_exec_time", totals.totalNanos() / NANOS_PER_MILLISECOND)
          .set("min_exec_time", totals.minNanos() / NANOS_PER_MILLISECOND)
          .set("max_exec_time", totals.maxNanos() / NANOS_PER_MILLISECOND)
          .set(
              "mean_exec_time",
              totals.totalNanos() / NANOS_PER_MILLISECOND / (double) totals.callCount())
          .set("temp_blks_written", Math.ceilDiv(totals.temporaryBytes(), BLOCK_BYTES))
          .set("errors", totals.errorCount())
          .set("conflicts", totals.conflictCount())
          .set("retries", totals.retryCount());
    }
  }

  static void addDatabase(SystemCatalog catalog, Rows rows) {
    ClusterSessions sessions = catalog.getContext().getClusterSessions();
    StatementStatistics.DatabaseTotals totals = sessions.getDatabaseTotals();
    rows.addRow()
        .set("datid", ServerRows.DATABASE_OID)
        .set("datname", SystemFunctions.DATABASE_NAME)
        .set("numbackends", sessions.getLocalSessionCount())
        .set("xact_commit", totals.commitCount())
        .set("xact_rollback", totals.rollbackCount())
        .set("conflicts", totals.conflictCount())
        .set("deadlocks", totals.deadlockCount())
        .set("temp_bytes", totals.temporaryBytes());
  }

  static void addSizeFunctions() {
    addSizeFunction("pg_relation_size", true, false);
    addSizeFunction("pg_table_size", true, false);
    addSizeFunction("pg_indexes_size", false, true);
    addSizeFunction("pg_total_relation_size", true, true);
    CatalogFunctions.add(
        "pg_database_size",
        List.of(SqlType.NAME),
        SqlType.INT8,
        (catalog, arguments) -> {
          if (!arguments.getText(0).equals(SystemFunctions.DATABASE_NAME)) {
            throw new SqlException(
                SqlState.INVALID_CATALOG_NAME,
                "database \"" + arguments.getText(0) + "\" does not exist");
          }
          return Optional.of(estimateDatabaseBytes(catalog));
        });
    CatalogFunctions.add(
        "pg_database_size",
        List.of(SqlType.OID),
        SqlType.INT8,
        (catalog, arguments) ->
            arguments.getNumber(0) == ServerRows.DATABASE_OID
                ? Optional.of(estimateDatabaseBytes(catalog))
                : Optional.empty());
  }

  private static void addSizeFunction(
      String name, boolean includesRelation, boolean includesIndexes) {
    CatalogFunctions.add(
        name,
        List.of(SqlType.REGCLASS),
        SqlType.INT8,
        (catalog, arguments) ->
            catalog
                .findRelation(
                    ((ObjectReference) Objects.requireNonNull(arguments.values()[0])).oid())
                .map(
                    relation ->
                        listStoredIndexes(relation)
                            .filter(
                                index ->
                                    (relation.index() != null || index.isPrimary())
                                        ? includesRelation
                                        : includesIndexes)
                            .mapToLong(index -> estimateBytes(catalog, index.getKeyRange()))
                            .sum()));
  }

  /** The primary key's entries are the table's rows, so as an index it takes no space. */
  private static Stream<IndexDefinition> listStoredIndexes(RelationEntry relation) {
    if (relation.index() != null) {
      return Stream.of(relation.index()).filter(index -> !index.isPrimary());
    }
    return relation.owner() instanceof TableDefinition table
        ? table.indexes().stream()
        : Stream.empty();
  }

  private static long estimateDatabaseBytes(SystemCatalog catalog) {
    // Every key begins with the tag of a relation ID.
    return estimateBytes(
        catalog,
        new KeyRange(
            new byte[] {KeyLayout.ZERO_TAG}, new byte[] {KeyLayout.ZERO_TAG + Long.BYTES + 1}));
  }

  private static long estimateBytes(SystemCatalog catalog, KeyRange range) {
    BlockingHook.prepareToBlock();
    return catalog.getFrame().getServices().transactionManager().estimateDiskBytes(range);
  }
}
