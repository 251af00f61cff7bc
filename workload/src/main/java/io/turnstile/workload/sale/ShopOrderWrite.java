package io.turnstile.workload.sale;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.load.Outcome;
import io.turnstile.workload.load.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A purchase or a refund that also reads and writes the shop's large table. */
final class ShopOrderWrite extends OrderWrite {
  private final Shop shop;

  /** Zero in a refund. */
  private final long customerId;

  private final UUID idempotencyKey;

  ShopOrderWrite(
      WriterHistory history,
      Action action,
      Order order,
      Shop shop,
      Consumer<Outcome> outcomeConsumer) {
    super(history, action, order, outcomeConsumer);
    this.shop = shop;
    customerId = isPurchase() ? shop.chooseCustomerId(ThreadLocalRandom.current()) : 0;
    idempotencyKey = CustomerData.generateUuid(ThreadLocalRandom.current());
  }

  @Override
  public int getWrittenRowCount() {
    return super.getWrittenRowCount() + 1;
  }

  @Override
  ResultSet changeOrder(Session session, List<Object> parameters) throws SQLException {
    RandomGenerator random = ThreadLocalRandom.current();
    if (isPurchase()) {
      Collections.addAll(parameters, customerId, customerId);
      parameters.addAll(CustomerData.generateCustomerFields(random));
      Collections.addAll(
          parameters,
          ShopData.generateOrderId(EpochClock.getMicros() / 1000, random),
          idempotencyKey,
          customerId,
          order.seats().eventId(),
          CustomerData.generateUserAgent(random),
          CustomerData.generatePaymentToken(random),
          CustomerData.generateTickets(
                  order.seatCount().orElseThrow(), CustomerData.choosePriceCents(random), random)
              .toString(),
          history.getWriterId(),
          order.orderNumber());
    } else {
      parameters.add(shop.getData().chooseLoadedOrderId(random));
    }
    return queryWithAuditRow(
        session, isPurchase() ? SaleStatements.SHOP_BUY : SaleStatements.SHOP_REFUND, parameters);
  }
}
