package io.turnstile.workload.sale;

import io.turnstile.workload.Queries;
import io.turnstile.workload.WorkloadException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The customers and the loaded orders of the mix {@code shop}. Orders and purchases choose their
 * customer's rank with Zipf's law (exponent 1/3), so the lowest ranks are the busiest. A customer's
 * ID is its rank plus a multiple of the loaded customer count.
 */
public record ShopData(long loadedOrderCount) {
  static final String ORDER_COUNTER = "shop_orders";
  static final String PURCHASE_COUNTER = "shop_purchases";

  static final List<String> CREATE_STATEMENTS =
      List.of(
          """
          CREATE TABLE shop_customers (customer_id bigint PRIMARY KEY, name text NOT NULL,
            email text NOT NULL, address text NOT NULL)\
          """,
          """
          CREATE TABLE shop_orders (order_id uuid PRIMARY KEY,
            idempotency_key uuid NOT NULL UNIQUE,
            customer_id bigint NOT NULL REFERENCES shop_customers, event_id int NOT NULL,
            seat_count int NOT NULL, total_cents bigint NOT NULL, created_at timestamptz NOT NULL,
            user_agent text NOT NULL, payment_token text NOT NULL, tickets text NOT NULL,
            writer_id int NOT NULL, order_number int NOT NULL, earlier_order_count int NOT NULL,
            earlier_total_cents bigint NOT NULL, refund_count int NOT NULL)\
          """);

  private static final String COVERING_INDEX_NAME = "shop_orders_covering_idx";

  /** The mean logical size of a loaded order, with its share of a customer. */
  private static final int MEAN_ORDER_BYTES = 754;

  /**
   * A purchase is likelier for a customer with more orders, so it reads 4/3 of this mean: ten
   * orders.
   */
  private static final double MEAN_ORDERS_PER_CUSTOMER = 7.5;

  static ShopData createForSize(long logicalBytes) {
    return new ShopData(Math.max(1, logicalBytes / MEAN_ORDER_BYTES));
  }

  /** The index of {@code SHOP_COVERED} answers a purchase's query without the orders' rows. */
  static String getCreateIndexStatement(SaleOptions.Mix mix) {
    return mix == SaleOptions.Mix.SHOP_COVERED
        ? "CREATE INDEX "
            + COVERING_INDEX_NAME
            + " ON shop_orders (customer_id) INCLUDE (total_cents)"
        : "CREATE INDEX ON shop_orders (customer_id)";
  }

  /** Keeps a result of one schema from being reported under the other's name. */
  static void requireLoadedMix(Connection connection, SaleOptions.Mix mix) throws SQLException {
    boolean isCovered =
        Queries.queryLong(
                connection, "SELECT count(*) FROM pg_class WHERE relname = ?", COVERING_INDEX_NAME)
            > 0;
    if (isCovered != (mix == SaleOptions.Mix.SHOP_COVERED)) {
      throw new WorkloadException(
          "the data is of another mix; run `workload init --mix %s` first"
              .formatted(isCovered ? "shop" : "shop-covered"));
    }
  }

  public static ShopData read(Connection connection) throws SQLException {
    long orderCount = SaleSchema.readCounter(connection, ORDER_COUNTER);
    if (orderCount == 0) {
      throw new WorkloadException("the shop has no orders; run `workload init --mix shop` first");
    }
    return new ShopData(orderCount);
  }

  /** Returns the number of ranks, each of which has one loaded customer. */
  public long getCustomerCount() {
    return (long) Math.ceil(loadedOrderCount / MEAN_ORDERS_PER_CUSTOMER);
  }

  /**
   * Chooses the customer of the order that follows {@code purchaseCount} purchases. Each rank
   * passes to a new customer at the events of a Poisson process, once on average for each {@code
   * loadedOrderCount} purchases. The expected order count of a rank's current customer is then
   * constant, and all generators agree on that customer.
   */
  long chooseCustomerId(long purchaseCount, RandomGenerator random) {
    long rank = (long) (getCustomerCount() * Math.pow(random.nextDouble(), 1.5));
    var lifetimes = new SplittableRandom(rank);
    long customerId = rank;
    for (double growth = (double) purchaseCount / loadedOrderCount - lifetimes.nextExponential();
        growth > 0;
        growth -= lifetimes.nextExponential()) {
      customerId += getCustomerCount();
    }
    return customerId;
  }

  UUID chooseLoadedOrderId(RandomGenerator random) {
    return getLoadedOrderId(random.nextLong(loadedOrderCount));
  }

  /** Generates a version 7 UUID, which begins with {@code epochMillis}. */
  static UUID generateOrderId(long epochMillis, RandomGenerator random) {
    return new UUID(
        epochMillis << 16 | 0x7000 | random.nextInt(0x1000),
        random.nextLong() >>> 2 | Long.MIN_VALUE);
  }

  private static UUID getLoadedOrderId(long orderIndex) {
    return generateOrderId(
        CustomerData.getPastOrderTime(orderIndex).toEpochMilli(), new SplittableRandom(orderIndex));
  }

  /** Appends one loaded row of {@code shop_orders}, whose writer ID is 0. */
  void addLoadedOrder(CopyBuffer buffer, long orderIndex, RandomGenerator random) {
    int seatCount = random.nextInt(2, 6);
    int priceCents = CustomerData.choosePriceCents(random);
    buffer
        .addUuid(getLoadedOrderId(orderIndex))
        .addUuid(CustomerData.generateUuid(random))
        .addLong(chooseCustomerId(0, random))
        .addInt(random.nextInt(1, 5000))
        .addInt(seatCount)
        .addLong((long) seatCount * priceCents)
        .addTimestamp(CustomerData.getPastOrderTime(orderIndex))
        .addText(CustomerData.generateUserAgent(random))
        .addText(CustomerData.generatePaymentToken(random))
        .addText(CustomerData.generateTickets(seatCount, priceCents, random));
    buffer.addInt(0).addInt(0).addInt(0).addLong(0).addInt(0).endRow();
  }
}
