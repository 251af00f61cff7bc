package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.copy.TextRowParser;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.executor.ReplicaWriter.Comparison;
import io.turnstile.sql.subscription.CopyPart;
import io.turnstile.sql.subscription.ReplicaTransaction;
import io.turnstile.sql.subscription.SubscribedTable;
import io.turnstile.subscriber.source.KeyOrder;
import io.turnstile.subscriber.source.SourceTable;
import io.turnstile.subscriber.source.SqlConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies parts through one connection. Each transaction stores its rows together with the key of
 * the last. Used by one thread.
 */
final class PartCopier implements AutoCloseable {
  /**
   * A part to copy.
   *
   * @param canHaveRows whether the tail may have added rows of its range
   * @param shouldVerify whether those must equal the source's, because each change is published
   */
  record Task(
      SourceTable source,
      SubscribedTable table,
      KeyOrder order,
      CopyPart part,
      boolean canHaveRows,
      boolean shouldVerify) {}

  /** Well below the size at which a transaction is staged, and so written twice. */
  private static final int BATCH_BYTES = 1 << 20;

  /** The heap of a row in a transaction, beyond its bytes. */
  private static final int OVERHEAD_BYTES_PER_ROW = 100;

  /** One thread of the process at a time has a row of more than a batch in memory. */
  private static final Semaphore LARGE_ROW_PERMIT = new Semaphore(1, true);

  private final WorkerContext worker;
  private final SqlConnection connection;

  /** The large rows that have begun to arrive, and are not committed. */
  private int largeRowCount;

  private boolean hasCopiedBatch;

  PartCopier(WorkerContext worker, SqlConnection connection) {
    this.worker = worker;
    this.connection = connection;
    if (!connection.isTurnstile()) {
      // The planner could otherwise scan and sort the whole table for each part.
      connection.execute("SET enable_sort = off; SET enable_seqscan = off; SET jit = off");
    }
    connection.setMessageListener(
        sizeBytes -> {
          if (sizeBytes > BATCH_BYTES && largeRowCount++ == 0) {
            LARGE_ROW_PERMIT.acquireUninterruptibly();
          }
        });
  }

  /**
   * Returns false, and leaves the connection unusable, if it has stopped at {@code shouldPause}.
   */
  boolean copyPart(Task task, BooleanSupplier shouldPause) {
    try {
      // The rollback releases the lock, behind which a schema change would block the table's users.
      connection.execute("SAVEPOINT part");
      task.source.lockAndRequireUnchanged(connection);
      SqlConnection.RowReader rows =
          connection.copyRows(
              task.source.formatQuery()
                  + task.order.formatRange(task.part.afterKey(), task.part.lastKey()));
      for (CopyPart part = task.part; !part.isComplete(); ) {
        // One batch always precedes a pause, so that a round advances however slowly it starts.
        if (hasCopiedBatch && shouldPause.getAsBoolean()) {
          return false;
        }
        part = copyBatch(task, part, rows);
        hasCopiedBatch = true;
      }
      connection.execute("ROLLBACK TO part; RELEASE part");
      return true;
    } catch (SqlException e) {
      throw e.withContext("the copy of table \"" + task.source.source() + "\"");
    }
  }

  private CopyPart copyBatch(Task task, CopyPart part, SqlConnection.RowReader rows) {
    List<byte[]> lines = new ArrayList<>();
    long sizeBytes = 0;
    for (byte[] line; sizeBytes < BATCH_BYTES && (line = rows.readRow()) != null; ) {
      lines.add(line);
      sizeBytes += line.length + OVERHEAD_BYTES_PER_ROW;
    }
    boolean isLast = sizeBytes < BATCH_BYTES;
    CopyPart advanced =
        worker.runTransaction(replica -> writeRows(replica, task, part, lines, isLast));
    worker.recordProgress();
    if (!lines.isEmpty() && lines.getLast().length > BATCH_BYTES && --largeRowCount == 0) {
      LARGE_ROW_PERMIT.release();
    }
    return advanced;
  }

  private CopyPart writeRows(
      ReplicaTransaction replica, Task task, CopyPart part, List<byte[]> lines, boolean isLast) {
    List<String> columnNames = task.source.columnNames();
    List<String> keyColumnNames = task.table.keyColumnNames();
    ReplicaWriter writer = replica.createCopyWriter(task.table, columnNames);
    var parser = new TextRowParser(columnNames.size());
    @Nullable String[] fields = null;
    for (byte[] line : lines) {
      fields = parser.parseRow(line);
      ReplicaWriter.ParsedRow row = writer.parseRow(fields);
      Comparison comparison = task.canHaveRows ? writer.compareRow(row) : Comparison.ABSENT;
      if (comparison == Comparison.ABSENT) {
        writer.insertRow(row);
      } else if (comparison == Comparison.DIFFERENT && task.shouldVerify) {
        throw new CopyMismatchException(task.table, "a row that differs from the source's");
      }
    }
    List<String> afterKey = part.afterKey();
    if (fields != null) {
      afterKey = new ArrayList<>();
      for (String name : keyColumnNames) {
        afterKey.add(Objects.requireNonNull(fields[columnNames.indexOf(name)]));
      }
    }
    var advanced =
        new CopyPart(
            part.sourceOid(),
            part.index(),
            afterKey,
            part.lastKey(),
            part.rowCount() + lines.size(),
            isLast);
    worker.getStore().putPart(replica.getTransaction(), advanced);
    return advanced;
  }

  @Override
  public void close() {
    connection.close();
    if (largeRowCount > 0) {
      LARGE_ROW_PERMIT.release();
    }
  }
}
