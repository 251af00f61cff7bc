package io.turnstile.workload.sale;

import io.turnstile.workload.load.Outcome;
import io.turnstile.workload.load.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Buys, releases, expires or refunds an order. */
sealed class OrderWrite extends AuditedWrite permits ShopOrderWrite {
  final Order order;
  private final Consumer<Outcome> outcomeConsumer;

  OrderWrite(WriterHistory history, Action action, Order order, Consumer<Outcome> outcomeConsumer) {
    super(history, action);
    this.order = order;
    this.outcomeConsumer = outcomeConsumer;
  }

  @Override
  boolean isInteractive() {
    return action == Action.EXPIRE;
  }

  @Override
  void executeStatements(Session session, int attemptNumber) throws SQLException {
    int writerId = history.getWriterId();
    int orderNumber = order.orderNumber();
    SeatRange seats = order.seats();
    String status = action.getSoldSign() < 0 ? "sold" : "held";
    if (hasStatementPerRow()) {
      new SaleSteps(session, this, orderNumber).changeOrder(status);
      return;
    }
    if (action == Action.EXPIRE) {
      ResultSet row = session.query(SaleStatements.LOCK_EXPIRED_ORDER, writerId, orderNumber);
      if (row.next()) {
        seats = new SeatRange(row.getInt(1), row.getInt(2), row.getInt(3));
      }
    }
    List<Object> parameters = new ArrayList<>(32);
    Collections.addAll(
        parameters,
        seats.eventId(),
        seats.firstSeatId(),
        seats.lastSeatId(),
        writerId,
        orderNumber,
        status);
    if (isPurchase()) {
      parameters.add(CustomerData.generateUuid(ThreadLocalRandom.current()));
    }
    Collections.addAll(parameters, writerId, orderNumber, status);
    seatCount = getOnlyRow(changeOrder(session, parameters)).getInt(1);
  }

  /** Runs the write statement, to whose {@code parameters} a subclass may append. */
  ResultSet changeOrder(Session session, List<Object> parameters) throws SQLException {
    return queryWithAuditRow(
        session, isPurchase() ? SaleStatements.BUY : SaleStatements.CANCEL, parameters);
  }

  final ResultSet queryWithAuditRow(Session session, String sql, List<Object> parameters)
      throws SQLException {
    return session.query(sql, withAuditParameters(order.orderNumber(), parameters.toArray()));
  }

  @Override
  void finish(Outcome outcome) {
    if (outcome == Outcome.ACKNOWLEDGED && order.seatCount().orElse(seatCount) != seatCount) {
      history.recordSeatMismatch();
    }
    outcomeConsumer.accept(outcome);
  }
}
