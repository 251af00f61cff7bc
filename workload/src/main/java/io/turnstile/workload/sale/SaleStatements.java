package io.turnstile.workload.sale;

/** The SQL of the sale. Each write adds one row to {@code audit}. */
final class SaleStatements {
  private static final String HOLD_PREFIX =
      """
      WITH changed AS (
        UPDATE seats SET status = 'held', writer_id = ?, order_number = ?, version = version + 1
      """;

  private static final String HOLD_SUFFIX =
      """
        RETURNING seat_id, price_cents),
      summary AS (
        SELECT count(*) AS seat_count, min(seat_id) AS first_seat_id,
          max(seat_id) AS last_seat_id, sum(price_cents) AS total_cents FROM changed),
      ordered AS (
        INSERT INTO orders SELECT ?, ?, 'held', ?, first_seat_id, last_seat_id, seat_count,
          total_cents, ?, NULL, now() + interval '1 second' FROM summary WHERE seat_count > 0),
      audited AS (INSERT INTO audit SELECT ?, ?, ?, ?, ?, seat_count, ?, now() FROM summary)
      SELECT seat_count, first_seat_id, last_seat_id FROM summary\
      """;

  static final String HOLD =
      HOLD_PREFIX
          + "WHERE event_id = ? AND seat_id BETWEEN ? AND ? AND status = 'available'"
          + HOLD_SUFFIX;

  /** With IN instead of ARRAY, PostgreSQL may run the subquery again for each row. */
  static final String HOLD_BEST_AVAILABLE =
      HOLD_PREFIX
          + """
          WHERE event_id = ? AND seat_id = ANY (ARRAY(
            SELECT seat_id FROM seats
            WHERE event_id = ? AND seat_id BETWEEN ? AND ? AND status = 'available'
            ORDER BY seat_id LIMIT ? FOR UPDATE SKIP LOCKED))
          """
          + HOLD_SUFFIX;

  private static final String BUY_PREFIX =
      """
      WITH changed AS (
        UPDATE seats SET status = 'sold', version = version + 1
        WHERE event_id = ? AND seat_id BETWEEN ? AND ?
          AND writer_id = ? AND order_number = ? AND status = ? RETURNING seat_id%s),
      ordered AS (
        UPDATE orders SET status = 'sold', payment_token = ?
        WHERE writer_id = ? AND order_number = ? AND status = ?)
      """;

  private static final String CANCEL_PREFIX =
      """
      WITH changed AS (
        UPDATE seats
        SET status = 'available', writer_id = 0, order_number = 0, version = version + 1
        WHERE event_id = ? AND seat_id BETWEEN ? AND ?
          AND writer_id = ? AND order_number = ? AND status = ? RETURNING seat_id),
      ordered AS (DELETE FROM orders WHERE writer_id = ? AND order_number = ? AND status = ?)
      """;

  private static final String AUDIT_SUFFIX =
      "INSERT INTO audit SELECT ?, ?, ?, ?, ?, count(*), ?, now() FROM changed RETURNING seat_count";

  static final String BUY = BUY_PREFIX.formatted("") + AUDIT_SUFFIX;
  static final String CANCEL = CANCEL_PREFIX + AUDIT_SUFFIX;

  /** No index has {@code total_cents}, so every plan must read the earlier orders themselves. */
  static final String SHOP_BUY =
      BUY_PREFIX.formatted(", price_cents")
          + """
          , earlier AS (
            SELECT count(*) AS order_count, coalesce(sum(total_cents), 0) AS spent_cents
            FROM shop_orders WHERE customer_id = ?),
          bought AS (SELECT count(*) AS seat_count, sum(price_cents) AS total_cents FROM changed),
          registered AS (
            INSERT INTO shop_customers SELECT ?, ?, ?, ? FROM earlier WHERE order_count = 0
            ON CONFLICT DO NOTHING),
          recorded AS (
            INSERT INTO shop_orders SELECT ?, ?, ?, ?, seat_count, total_cents, now(), ?, ?, ?, ?, ?,
              order_count, spent_cents, 0 FROM bought, earlier WHERE seat_count > 0)
          """
          + AUDIT_SUFFIX;

  static final String SHOP_REFUND =
      CANCEL_PREFIX
          + ", refunded AS (UPDATE shop_orders SET refund_count = refund_count + 1 WHERE order_id = ?) "
          + AUDIT_SUFFIX;

  static final String LOCK_EXPIRED_ORDER =
      """
      SELECT event_id, first_seat_id, last_seat_id FROM orders
      WHERE writer_id = ? AND order_number = ? AND status = 'held' AND expires_at < now()
      FOR UPDATE\
      """;

  static final String COUNT_VISIT =
      """
      WITH counted AS (UPDATE counters SET total = total + 1 WHERE name = 'visits')
      INSERT INTO audit VALUES (?, ?, ?, ?, ?, 0, ?, now())\
      """;

  static final String READ_VISITS = "SELECT total FROM counters WHERE name = 'visits'";

  static final String SET_VISITS = "UPDATE counters SET total = ? WHERE name = 'visits'";

  static final String INSERT_AUDIT_ROW =
      """
      INSERT INTO audit (seat_count, writer_id, attempt_number, token, action, order_number,
        request_id, created_at) VALUES (?, ?, ?, ?, ?, ?, ?, now())\
      """;

  static final String AMEND_PAST_ORDERS =
      """
      WITH changed AS (
        UPDATE order_history SET payment_token = ?, version = version + 1
        WHERE order_id IN (?, ?, ?) RETURNING order_id)
      INSERT INTO audit SELECT ?, ?, ?, ?, ? + count(*), 0, ?, now() FROM changed
      RETURNING order_number\
      """;

  static final String READ_SEAT_MAP =
      "SELECT seat_id, status, price_cents FROM seats WHERE event_id = ? AND seat_id BETWEEN ? AND ?";

  static final String RAISE_PRICE =
      "UPDATE seats SET price_cents = price_cents + 1 WHERE event_id = ? AND seat_id = ? RETURNING price_cents";

  static final String READ_SEAT =
      "SELECT status, price_cents FROM seats WHERE event_id = ? AND seat_id = ?";

  static final String COUNT_SALES =
      """
      SELECT count(*), sum(price_cents) FROM seats
      WHERE event_id = ? AND seat_id BETWEEN ? AND ? AND status = 'sold'\
      """;

  private SaleStatements() {}
}
