package io.turnstile.pgwire;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.session.Portal;
import io.turnstile.sql.session.Session;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams a portal's rows, no faster than the client reads them. */
final class RowSender {
  private final Session session;
  private final MessageWriter writer;
  private final RetryingExecutor executor;

  RowSender(Session session, MessageWriter writer, RetryingExecutor executor) {
    this.session = session;
    this.writer = writer;
    this.executor = executor;
  }

  /** Sends at most {@code maxRowCount} rows and returns their count. Closes a portal that fails. */
  long sendRows(Portal portal, FormatCodes formats, long maxRowCount) {
    List<ResultColumn> columns = portal.getColumns();
    long rowCount = 0;
    portal.prepareFetch(maxRowCount);
    try {
      for (; rowCount < maxRowCount; rowCount++) {
        @Nullable Object[] row = portal.nextRow();
        if (row == null) {
          break;
        }
        writer.writeDataRow(columns, row, formats, session.getOutputStyle());
        executor.flushIfFull();
      }
    } catch (RuntimeException exception) {
      portal.close();
      throw exception;
    }
    return rowCount;
  }
}
