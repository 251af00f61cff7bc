package io.turnstile.workload.sale;

import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The tables of the ticket sale. */
public final class SaleSchema {
  /** Counters: the hot counter, the writer ID allocator, and the size that was loaded. */
  public static final String VISITS_COUNTER = "visits";

  static final String WRITER_COUNTER = "writers";
  static final String LOGICAL_BYTES_COUNTER = "logical_bytes";

  static final List<String> TABLE_NAMES =
      List.of(
          "events",
          "counters",
          "seats",
          "orders",
          "audit",
          "order_history",
          "shop_orders",
          "shop_customers");

  static final List<String> CREATE_STATEMENTS =
      List.of(
          "CREATE TABLE events (event_id int PRIMARY KEY, name text NOT NULL, seat_count int NOT NULL)",
          "CREATE TABLE counters (name text PRIMARY KEY, total bigint NOT NULL)",
          """
          CREATE TABLE seats (event_id int, seat_id int, status text NOT NULL,
            writer_id int NOT NULL, order_number int NOT NULL, price_cents int NOT NULL,
            version int NOT NULL, PRIMARY KEY (event_id, seat_id))\
          """,
          """
          CREATE TABLE orders (writer_id int, order_number int, status text NOT NULL,
            event_id int NOT NULL, first_seat_id int NOT NULL, last_seat_id int NOT NULL,
            seat_count int NOT NULL, total_cents bigint NOT NULL, email text NOT NULL,
            payment_token uuid, expires_at timestamptz NOT NULL,
            PRIMARY KEY (writer_id, order_number))\
          """,
          """
          CREATE TABLE audit (writer_id int, attempt_number int, token int NOT NULL,
            action text NOT NULL, order_number int NOT NULL, seat_count int NOT NULL,
            request_id uuid NOT NULL, created_at timestamptz NOT NULL,
            PRIMARY KEY (writer_id, attempt_number))\
          """,
          """
          CREATE TABLE order_history (order_id bigint PRIMARY KEY, customer_id uuid NOT NULL,
            event_id int NOT NULL, total_cents int NOT NULL, created_at timestamptz NOT NULL,
            customer_name text NOT NULL, email text NOT NULL, address text NOT NULL,
            user_agent text NOT NULL, payment_token text NOT NULL, tickets text NOT NULL,
            version int NOT NULL)\
          """);

  /** A missing counter starts at zero. */
  static final String ADD_TO_COUNTER =
      """
      INSERT INTO counters (total, name) VALUES (?, ?)
      ON CONFLICT (name) DO UPDATE SET total = counters.total + excluded.total RETURNING total\
      """;

  private SaleSchema() {}

  public static long readCounter(Connection connection, String name) throws SQLException {
    return Queries.queryLong(connection, "SELECT total FROM counters WHERE name = ?", name);
  }

  /** Returns the counter's new value. */
  static long addToCounter(Connection connection, String name, long amount) throws SQLException {
    while (true) {
      try {
        return Queries.queryLong(connection, ADD_TO_COUNTER, amount, name);
      } catch (SQLException exception) {
        // A conflict means that another generator has succeeded, so the retries are finite.
        if (!"40001".equals(exception.getSQLState())) {
          throw exception;
        }
      }
    }
  }
}
