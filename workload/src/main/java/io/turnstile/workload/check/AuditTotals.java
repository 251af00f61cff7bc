package io.turnstile.workload.check;

import io.turnstile.workload.Queries;
import io.turnstile.workload.sale.Action;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** Sums over one writer's audit rows, which the server computes. */
final class AuditTotals {
  long rowCount;
  int maxAttemptNumber;
  long tokenSum;
  long seatCountSum;
  long visitCount;
  long amendedOrderCount;
  long shopWriteCount;
  long shopRefundCount;

  /**
   * The expected sum of {@code seat_count * order_number} over the writer's {@code shop_orders}.
   */
  long shopOrderChecksum;

  /** The effects of the transactions whose audit rows {@link HistoryCheck} found missing. */
  long missingSeatCountSum;

  long missingRowCount;

  /** The expected sums of {@code seat_count * order_number} over the writer's current orders. */
  long heldChecksum;

  long soldChecksum;

  /** Scans the table once and returns the totals by writer ID. */
  static Map<Integer, AuditTotals> read(Connection connection) throws SQLException {
    Map<Integer, AuditTotals> totalsByWriter = new HashMap<>();
    Queries.forEachRow(
        connection,
        """
        SELECT writer_id, action, count(*), max(attempt_number), sum(token), sum(seat_count),
          sum(seat_count * order_number), sum(order_number)
        FROM audit GROUP BY writer_id, action\
        """,
        row -> totalsByWriter.computeIfAbsent(row.getInt(1), _ -> new AuditTotals()).add(row));
    return totalsByWriter;
  }

  private void add(ResultSet row) throws SQLException {
    Action action = Action.valueOf(row.getString(2));
    rowCount += row.getLong(3);
    maxAttemptNumber = Math.max(maxAttemptNumber, row.getInt(4));
    tokenSum += row.getLong(5);
    seatCountSum += row.getLong(6);
    visitCount += action == Action.COUNT_VISIT ? row.getLong(3) : 0;
    amendedOrderCount += action == Action.AMEND_PAST_ORDERS ? row.getLong(8) : 0;
    shopWriteCount +=
        action == Action.SHOP_BUY || action == Action.SHOP_REFUND ? row.getLong(3) : 0;
    shopRefundCount += action == Action.SHOP_REFUND ? row.getLong(3) : 0;
    shopOrderChecksum += action == Action.SHOP_BUY ? row.getLong(7) : 0;
    heldChecksum += action.getHeldSign() * row.getLong(7);
    soldChecksum += action.getSoldSign() * row.getLong(7);
  }
}
