package io.turnstile.sql.ddl;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;

/**
 * Passes a table's rows to a {@link PendingChange.OfRows}, in ordinary transactions. If one writes,
 * a concurrent change to its rows makes it conflict, so no copy is ever outdated. Thread-safe.
 */
record RowBackfill(SchemaSteps steps, Declaration declaration, PendingChange.OfRows change) {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final int BATCH_BYTES = 4 << 20;

  /** A batch's rows, reads and writes take several times its size on the heap. */
  private static final int QUERY_MEMORY_BYTES_PER_THREAD = 8 * BATCH_BYTES;

  void backfillTable() {
    long memoryBytes = steps.getContext().getMemoryPool().getBudget().getLimitBytes();
    int threadCount =
        Math.clamp(memoryBytes / QUERY_MEMORY_BYTES_PER_THREAD, 2, ParallelScan.getThreadCount());
    var batchSize = new BatchSize(BATCH_ROW_COUNT);
    new ParallelScan(
            steps,
            threadCount,
            range ->
                batchSize.runBatch(
                    steps,
                    (editor, rowCount, isRetry) -> backfillRows(editor, range, rowCount, isRetry)))
        .scanRange(declaration.primaryIndex().getKeyRange());
  }

  /**
   * Processes up to {@code rowCount} rows, and returns the key at which to continue. A retry
   * validates the rows one by one, not their range, so that inserts, which maintain the change,
   * cannot starve it.
   */
  private byte[] backfillRows(SchemaEditor editor, KeyRange range, int rowCount, boolean isRetry) {
    Transaction transaction = editor.getTransaction();
    TableDefinition table = declaration.getTable(editor);
    var codec = new RowCodec(table);
    var planner = new TablePlanner(editor.getCatalog());
    TableWriter writer = planner.createWriter(change.getWrittenTable(table), false);
    long sizeBytes = 0;
    try (Frame frame = editor.createFrame(planner);
        KeyValueIterator iterator =
            isRetry ? transaction.scanUntracked(range, false) : transaction.scan(range, false)) {
      for (int i = 0; iterator.advance(); i++) {
        byte[] key = iterator.getKey();
        if (i == rowCount || sizeBytes > BATCH_BYTES) {
          return key;
        }
        if (isRetry) {
          transaction.get(key);
        }
        sizeBytes += key.length + iterator.getValue().length;
        change.processRow(writer, frame, key, codec.decodeRow(key, iterator.getValue()));
        frame.runDeferredActions();
      }
    }
    return range.end();
  }
}
