package io.turnstile.workload.check;

import io.turnstile.workload.Queries;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleSchema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Checks that seats, orders and the hot counter are exactly the effect of the audit rows. */
record StateCheck(
    Connection connection, Map<Integer, AuditTotals> totalsByWriter, Findings findings) {
  private record Owner(int writerId, int orderNumber, String status) {}

  /** The seats that name one owner, or that an order claims. */
  private record Allocation(int eventId, int firstSeatId, int lastSeatId, int seatCount) {
    Allocation merge(Allocation other) {
      return new Allocation(
          eventId == other.eventId ? eventId : -1,
          Math.min(firstSeatId, other.firstSeatId),
          Math.max(lastSeatId, other.lastSeatId),
          seatCount + other.seatCount);
    }
  }

  /** The most rows of {@code order_history} that one transaction changes. */
  private static final int MAX_AMENDED_ORDER_COUNT = 3;

  void run() throws SQLException {
    checkIncrements();
    Map<Owner, Allocation> orders = readOrders();
    checkOrdersAgainstAudit(orders);
    checkSeatsAgainstOrders(orders);
  }

  /** Two transactions that both took one seat increment its version only once. */
  private void checkIncrements() throws SQLException {
    long expectedSeatCount = SaleLayout.read(connection).getSeatCount();
    Queries.forEachRow(
        connection,
        "SELECT count(*), sum(version) FROM seats",
        row -> {
          long seatCount = row.getLong(1);
          findings.add(
              Violation.SEAT_MISMATCH,
              Math.abs(seatCount - expectedSeatCount),
              () -> "seatCount=" + seatCount + "; expected " + expectedSeatCount);
          compareSum(
              "sum(seats.version)",
              row.getLong(2),
              totals -> totals.seatCountSum,
              totals -> totals.missingSeatCountSum);
        });
    long visitCount = SaleSchema.readCounter(connection, SaleSchema.VISITS_COUNTER);
    compareSum(
        "the visit counter",
        visitCount,
        totals -> totals.visitCount,
        totals -> totals.missingRowCount);
    // These tables can have terabytes, so each is read only if a write has changed it.
    if (totalsByWriter.values().stream().anyMatch(totals -> totals.amendedOrderCount > 0)) {
      compareSum(
          "sum(order_history.version)",
          Queries.queryLong(connection, "SELECT sum(version) FROM order_history"),
          totals -> totals.amendedOrderCount,
          totals -> MAX_AMENDED_ORDER_COUNT * totals.missingRowCount);
    }
    if (totalsByWriter.values().stream().anyMatch(totals -> totals.shopWriteCount > 0)) {
      compareSum(
          "sum(shop_orders.refund_count)",
          new ShopCheck(connection, totalsByWriter, findings).run(),
          totals -> totals.shopRefundCount,
          totals -> totals.missingRowCount);
    }
  }

  /** A later row image can carry the increment of a missing transaction; that is no repeat. */
  private void compareSum(
      String name,
      long actual,
      ToLongFunction<AuditTotals> term,
      ToLongFunction<AuditTotals> missingTerm) {
    long missing = totalsByWriter.values().stream().mapToLong(missingTerm).sum();
    long expected = totalsByWriter.values().stream().mapToLong(term).sum();
    findings.add(
        actual < expected ? Violation.LOST_UPDATE : Violation.REPEATED_WRITE,
        actual < expected ? expected - actual : actual - expected - missing,
        () -> name + " is " + actual + "; the audit rows add up to " + expected);
  }

  private Map<Owner, Allocation> readOrders() throws SQLException {
    Map<Owner, Allocation> orders = new HashMap<>();
    Queries.forEachRow(
        connection,
        "SELECT writer_id, order_number, status, event_id, first_seat_id, last_seat_id, seat_count FROM orders",
        row ->
            orders.put(
                readOwner(row),
                new Allocation(row.getInt(4), row.getInt(5), row.getInt(6), row.getInt(7))));
    return orders;
  }

  private void checkOrdersAgainstAudit(Map<Owner, Allocation> orders) {
    Map<Owner, Long> differences = new HashMap<>();
    totalsByWriter.forEach(
        (writerId, totals) -> {
          differences.put(new Owner(writerId, 0, "held"), totals.heldChecksum);
          differences.put(new Owner(writerId, 0, "sold"), totals.soldChecksum);
        });
    orders.forEach(
        (owner, allocation) ->
            differences.merge(
                new Owner(owner.writerId(), 0, owner.status()),
                -(long) allocation.seatCount() * owner.orderNumber(),
                Long::sum));
    differences.forEach(
        (owner, difference) ->
            findings.add(
                Violation.ORDER_MISMATCH,
                difference == 0 ? 0 : 1,
                () ->
                    "the %s orders of writerId=%d differ from its audit rows"
                        .formatted(owner.status(), owner.writerId())));
  }

  private void checkSeatsAgainstOrders(Map<Owner, Allocation> orders) throws SQLException {
    Map<Owner, Allocation> seats = new HashMap<>();
    Queries.forEachRow(
        connection,
        "SELECT writer_id, order_number, status, event_id, seat_id FROM seats WHERE status <> 'available'",
        row ->
            seats.merge(
                readOwner(row),
                new Allocation(row.getInt(4), row.getInt(5), row.getInt(5), 1),
                Allocation::merge));
    Set<Owner> owners = new HashSet<>(orders.keySet());
    owners.addAll(seats.keySet());
    for (Owner owner : owners) {
      findings.add(
          Violation.SEAT_MISMATCH,
          Objects.equals(orders.get(owner), seats.get(owner)) ? 0 : 1,
          () -> owner + " has order=" + orders.get(owner) + " and seats=" + seats.get(owner));
    }
  }

  private static Owner readOwner(ResultSet row) throws SQLException {
    return new Owner(row.getInt(1), row.getInt(2), row.getString(3));
  }
}
