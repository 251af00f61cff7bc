package io.turnstile.workload.sale;

import io.turnstile.workload.load.Category;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.Operation;
import io.turnstile.workload.load.Session;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * One generator's view of the shop. The purchases of all generators and runs add up in a counter in
 * the database, which decides the current customers. Thread-safe.
 */
final class Shop {
  private static final double REPORTS_PER_SECOND = 2;

  private final ShopData data;
  private final AtomicLong unreportedCount = new AtomicLong();

  /** The counter's last known value. Only the reporting client writes it. */
  private volatile long reportedCount;

  Shop(Connection connection) throws SQLException {
    data = ShopData.read(connection);
    reportedCount = SaleSchema.addToCounter(connection, ShopData.PURCHASE_COUNTER, 0);
  }

  ShopData getData() {
    return data;
  }

  /** Counts one purchase, and returns its customer. */
  long chooseCustomerId(RandomGenerator random) {
    return data.chooseCustomerId(reportedCount + unreportedCount.getAndIncrement(), random);
  }

  ClientGroup createReporter() {
    return new ClientGroup(
        Category.MAINTENANCE, REPORTS_PER_SECOND, List.of(PurchaseReport::new), List.of());
  }

  private final class PurchaseReport implements Operation {
    @Override
    public String getName() {
      return "REPORT_PURCHASES";
    }

    @Override
    public void attempt(Session session) throws SQLException {
      long count = unreportedCount.get();
      reportedCount =
          AuditedWrite.getOnlyRow(
                  session.query(SaleSchema.ADD_TO_COUNTER, count, ShopData.PURCHASE_COUNTER))
              .getLong(1);
      unreportedCount.addAndGet(-count);
    }
  }
}
