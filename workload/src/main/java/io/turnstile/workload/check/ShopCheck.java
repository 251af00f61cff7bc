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
  /** The customers of the lowest ranks are the busiest, so their purchases overlap most often. */
  private static final long CHECKED_RANK_COUNT = 200;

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
    ShopData shop = ShopData.read(connection);
    long rankCount = shop.getCustomerCount();
    Queries.forEachRow(
        connection,
        """
        SELECT writer_id, count(*), sum(seat_count * order_number), sum(refund_count),
          sum(CASE WHEN customer_id % ? < ? THEN 1 ELSE 0 END)
        FROM shop_orders GROUP BY writer_id\
        """,
        row -> {
          loadedOrderCount += row.getInt(1) == 0 ? row.getLong(2) : 0;
          checksumDifferences.merge(row.getInt(1), -row.getLong(3), Long::sum);
          refundCount += row.getLong(4);
          checkedCustomerOrderCount += row.getLong(5);
        },
        rankCount,
        CHECKED_RANK_COUNT);
    long expectedCount = shop.loadedOrderCount();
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
    long maxCustomerId =
        Queries.queryLong(connection, "SELECT max(customer_id) FROM shop_customers");
    long indexedCount = 0;
    for (long firstId = 0; firstId <= maxCustomerId; firstId += rankCount) {
      indexedCount += checkCustomers(firstId, firstId + Math.min(rankCount, CHECKED_RANK_COUNT));
    }
    long difference = indexedCount - checkedCustomerOrderCount;
    findings.add(
        Violation.ORDER_MISMATCH,
        Math.abs(difference),
        () ->
            "the busiest customers have %d shop_orders by their index and %d by a table scan"
                .formatted(checkedCustomerOrderCount + difference, checkedCustomerOrderCount));
    return refundCount;
  }

  /**
   * In a serial order, each purchase counts one order more than its customer's previous one.
   * Returns the order count of the customers from {@code firstId} to {@code endId} (exclusive).
   */
  private long checkCustomers(long firstId, long endId) throws SQLException {
    var indexedCount = new AtomicLong();
    Map<Long, Integer> orderCounts = new HashMap<>();
    Queries.forEachRow(
        connection,
        """
        SELECT customer_id, writer_id, earlier_order_count FROM shop_orders
        WHERE customer_id >= ? AND customer_id < ? ORDER BY earlier_order_count, writer_id\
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
        firstId,
        endId);
    return indexedCount.get();
  }
}
