package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Builds an index while the table is in use; see journal/sql-index-build.md.
 *
 * <ol>
 *   <li>One transaction adds the index as write-only. Every writer reads the table's definition, so
 *       a transaction that did not maintain the index cannot commit after this one.
 *   <li>Ordinary transactions each read some rows and write their entries. A concurrent change to
 *       such a row makes the transaction conflict, so no entry is ever stale.
 *   <li>For a unique index, one scan at a later snapshot looks for duplicates. A writer that
 *       commits after that snapshot has validated its own check against the complete index.
 *   <li>A last transaction publishes the index to readers.
 * </ol>
 *
 * <p>A build that fails removes the index. After a crash it stays write-only, where no query reads
 * it, until {@code DROP INDEX} or the same {@code CREATE INDEX} replaces it.
 */
public final class OnlineIndexBuild {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int CONCURRENT_BATCH_COUNT = 3;

  private final SchemaStatement.CreateIndex create;
  private final ExecutionContext context;
  private final EngineServices services;

  public OnlineIndexBuild(
      SchemaStatement.CreateIndex create, ExecutionContext context, EngineServices services) {
    this.create = create;
    this.context = context;
    this.services = services;
  }

  public void run() {
    runStep(editor -> Optional.ofNullable(new IndexChanges(editor).declareIndex(create)))
        .ifPresent(this::buildOrRemove);
  }

  private void buildOrRemove(IndexDefinition index) {
    try {
      backfillTable(index);
      runStep(
          editor -> {
            new IndexChanges(editor).requireNoDuplicates(getTableWithIndex(editor, index), index);
            return true;
          });
      runStep(
          editor -> {
            getTableWithIndex(editor, index);
            new IndexChanges(editor).publishIndex(create.tableName(), index);
            return true;
          });
    } catch (SqlException | TransactionException e) {
      try {
        runUnfencedStep(editor -> removeIndex(editor, index.relationId()));
      } catch (SqlException | TransactionException removalFailure) {
        context.sendNotice(
            "the unfinished index \""
                + index.name()
                + "\" remains and is not used: "
                + removalFailure.getMessage());
      }
      throw e;
    }
  }

  /** Splits the table into ranges, and backfills a few at a time to overlap their commits. */
  private void backfillTable(IndexDefinition index) {
    KeyRange remaining =
        runStep(
            editor -> new RowCodec(getTableWithIndex(editor, index)).getPrimaryIndex().getRange());
    Queue<CompletableFuture<Void>> batches = new ArrayDeque<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      while (!Arrays.equals(remaining.start(), remaining.end())) {
        context.checkCancellation();
        KeyRange searchedRange = remaining;
        var batch =
            new KeyRange(
                remaining.start(),
                runStep(editor -> findBatchEnd(editor.getTransaction(), searchedRange)));
        if (batches.size() == CONCURRENT_BATCH_COUNT) {
          InternalTransactions.await(batches.remove());
        }
        batches.add(CompletableFuture.runAsync(() -> backfillRange(index, batch), executor));
        remaining = new KeyRange(batch.end(), remaining.end());
      }
      batches.forEach(InternalTransactions::await);
    }
  }

  private static byte[] findBatchEnd(Transaction transaction, KeyRange range) {
    long sizeBytes = 0;
    try (KeyValueIterator iterator = transaction.scanUntracked(range, false)) {
      for (int rowCount = 0; iterator.advance(); rowCount++) {
        if (rowCount == BATCH_ROW_COUNT || sizeBytes > BATCH_BYTES) {
          return iterator.getKey();
        }
        sizeBytes += iterator.getKey().length + iterator.getValue().length;
      }
    }
    return range.end();
  }

  /** Backfills {@code range} in transactions that shrink with each conflict. */
  private void backfillRange(IndexDefinition index, KeyRange range) {
    var rowLimit = new AtomicInteger(2 * BATCH_ROW_COUNT);
    byte[] start = range.start();
    while (!Arrays.equals(start, range.end())) {
      var remaining = new KeyRange(start, range.end());
      var attemptCount = new AtomicInteger();
      start =
          runStep(
              editor -> {
                boolean isRetry = attemptCount.getAndIncrement() > 0;
                int rowCount =
                    rowLimit.updateAndGet(
                        limit ->
                            Math.clamp(isRetry ? limit / 4 : limit * 2, 1, 2 * BATCH_ROW_COUNT));
                return backfillRows(editor, index, remaining, rowCount, isRetry);
              });
    }
  }

  /**
   * Indexes up to {@code rowCount} rows, and returns the key at which to continue. A retry
   * validates the rows one by one, not their range, so that inserts, which index themselves, cannot
   * starve it.
   */
  private byte[] backfillRows(
      SchemaEditor editor, IndexDefinition index, KeyRange range, int rowCount, boolean isRetry) {
    Transaction transaction = editor.getTransaction();
    TableDefinition table = getTableWithIndex(editor, index);
    var planner = new TablePlanner(editor.getCatalog());
    TableWriter writer = planner.createWriter(table, false);
    TableWriter.BoundIndex boundIndex = writer.getIndexes().get(table.indexes().indexOf(index));
    try (Frame frame = editor.createFrame(planner);
        KeyValueIterator iterator =
            isRetry ? transaction.scanUntracked(range, false) : transaction.scan(range, false)) {
      for (int i = 0; iterator.advance(); i++) {
        if (i == rowCount) {
          return iterator.getKey();
        }
        if (isRetry) {
          transaction.get(iterator.getKey());
        }
        writer.putIndexEntry(
            frame, boundIndex, writer.getCodec().decodeRow(iterator.getKey(), iterator.getValue()));
      }
    }
    return range.end();
  }

  private TableDefinition getTableWithIndex(SchemaEditor editor, IndexDefinition index) {
    if (editor.getCatalog().findEntry(create.tableName()) instanceof TableDefinition table
        && table.indexes().contains(index)) {
      return table;
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "a concurrent schema change ended the build of index \"" + index.name() + "\"");
  }

  private boolean removeIndex(SchemaEditor editor, long relationId) {
    if (editor.getCatalog().findEntry(create.tableName()) instanceof TableDefinition table) {
      table.indexes().stream()
          .filter(index -> !index.isPublished() && index.relationId() == relationId)
          .forEach(index -> new IndexChanges(editor).dropIndex(table.name(), index, false));
    }
    return true;
  }

  /**
   * Runs {@code step} in a transaction that commits only while the session has its advisory locks.
   */
  private <T> T runStep(Function<SchemaEditor, T> step) {
    return runUnfencedStep(
        editor -> {
          context.getAdvisoryLocks().addFence(editor.getTransaction());
          return step.apply(editor);
        });
  }

  private <T> T runUnfencedStep(Function<SchemaEditor, T> step) {
    return InternalTransactions.run(
        services.transactionManager(),
        transaction -> step.apply(new SchemaEditor(transaction, context, services)));
  }
}
