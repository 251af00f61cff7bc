package io.turnstile.workload.check;

import io.turnstile.workload.Queries;
import io.turnstile.workload.sale.ShopData;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Checks the shop's orders against the audit rows, and what its purchases read. */
final class ShopCheck {
  /** The customers with the lowest IDs are the busiest, so their purchases overlap most often. */
  private static final long CHECKED_CUSTOMER_COUNT = 200;

  private final Connection connection;
  private final Findings findings;
  private final Map<Integer, Long> checksumDifferences = new HashMap<>();
  private long loadedOrderCount;
  private long checkedCustomerOrderCount;
  private long refundCount;

  ShopCheck(Connection connection, Map<Integer, AuditTotals> totalsByWriter, Findings findings) {
    this.connection = connection;
    this.findings = findings;
    totalsByWriter.forEach(
        (writerId, totals) -> checksumDifferences.put(writerId, totals.shopOrderChecksum));
  }

  /** Scans the table once, and returns the sum of its {@code refund_count}. */
  long run() throws SQLException {
    Queries.forEachRow(
        connection,
        """
        SELECT writer_id, count(*), sum(seat_count * order_number), sum(refund_count),
          sum(CASE WHEN customer_id < ? THEN 1 ELSE 0 END)
        FROM shop_orders GROUP BY writer_id\
        """,
        row -> {
          loadedOrderCount += row.getInt(1) == 0 ? row.getLong(2) : 0;
          checksumDifferences.merge(row.getInt(1), -row.getLong(3), Long::sum);
          refundCount += row.getLong(4);
          checkedCustomerOrderCount += row.getLong(5);
        },
        CHECKED_CUSTOMER_COUNT);
    long expectedCount = ShopData.read(connection).loadedOrderCount();
    findings.add(
        Violation.ORDER_MISMATCH,
        Math.abs(loadedOrderCount - expectedCount),
        () -> "shop_orders has " + loadedOrderCount + " loaded rows; expected " + expectedCount);
    checksumDifferences.forEach(
        (writerId, difference) ->
            findings.add(
                Violation.ORDER_MISMATCH,
                difference == 0 ? 0 : 1,
                () -> "the shop_orders of writerId=" + writerId + " differ from its audit rows"));
    checkBusiestCustomers();
    return refundCount;
  }

  /** In a serial order, each purchase counts one order more than its customer's previous one. */
  private void checkBusiestCustomers() throws SQLException {
    var indexedCount = new AtomicLong();
    Map<Long, Integer> orderCounts = new HashMap<>();
    Queries.forEachRow(
        connection,
        """
        SELECT customer_id, writer_id, earlier_order_count FROM shop_orders WHERE customer_id < ?
        ORDER BY earlier_order_count, writer_id\
        """,
        row -> {
          indexedCount.incrementAndGet();
          long customerId = row.getLong(1);
          int expectedCount = orderCounts.merge(customerId, 1, Integer::sum) - 1;
          int readCount = row.getInt(3);
          findings.add(
              Violation.INCONSISTENT_READ,
              row.getInt(2) == 0 || readCount == expectedCount ? 0 : 1,
              () ->
                  "a purchase of customerId=%d read %d earlier orders; expected %d"
                      .formatted(customerId, readCount, expectedCount));
        },
        CHECKED_CUSTOMER_COUNT);
    findings.add(
        Violation.ORDER_MISMATCH,
        Math.abs(indexedCount.get() - checkedCustomerOrderCount),
        () ->
            "the busiest customers have %d shop_orders by their index and %d by a table scan"
                .formatted(indexedCount.get(), checkedCustomerOrderCount));
  }
}
