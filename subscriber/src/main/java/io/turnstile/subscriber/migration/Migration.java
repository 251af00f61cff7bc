package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.MigrationObjects;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SqlConnection;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The two servers of one migration command. All state is in them, so any command can be repeated.
 * At most one side accepts writes: Turnstile's tables are read-only until the cutover, and {@link
 * PostgresFence} rejects PostgreSQL's writes from then on.
 */
public final class Migration implements AutoCloseable {
  /** Of the publications, subscriptions and slots in both directions, and of the fence's schema. */
  static final String NAME = MigrationObjects.NAME;

  /** Of the advisory lock that a command holds in PostgreSQL. */
  static final String LOCK_KEY = "hashtext('%s')".formatted(NAME);

  /** The catalog also has the subscriptions of PostgreSQL's other databases. */
  static final String DATABASE_SUBSCRIPTIONS =
      "pg_subscription WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())";

  static final String SUBSCRIPTION =
      "%s AND subname = '%s'".formatted(DATABASE_SUBSCRIPTIONS, NAME);
  static final String PUBLICATION = "pg_publication WHERE pubname = '%s'".formatted(NAME);
  static final String SUBSCRIBED_TABLES =
      "c.oid IN (SELECT srrelid FROM pg_subscription_rel WHERE srsubid IN (SELECT oid FROM %s))"
          .formatted(SUBSCRIPTION);
  static final String SLOT = "pg_replication_slots WHERE slot_name = '%s'".formatted(NAME);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(500);

  private final Server postgres;
  private final Server turnstile;
  private final PrintWriter output;

  /** Selects the sessions of this command that have requested PostgreSQL's lock. */
  private final List<String> ownSessionConditions = new CopyOnWriteArrayList<>();

  public Migration(ConnectionString source, ConnectionString target, PrintWriter output) {
    postgres = new Server(source, "PostgreSQL", this::lockMigration);
    turnstile = new Server(target, "Turnstile", Migration::requireTurnstile);
    this.output = output;
  }

  /**
   * Excludes other commands. PostgreSQL may not have noticed that an earlier session of this one
   * has lost its connection, and the keepalives limit that time for a command on a lost machine.
   */
  private void lockMigration(SqlConnection session) {
    if (session.isTurnstile()) {
      throw new MigrationException("--source is Turnstile; expected PostgreSQL, also with --back");
    }
    ownSessionConditions.add(
        session.queryValue(
            """
            SELECT format('(pid, backend_start) = (%s, %L)', pid, backend_start)
            FROM pg_stat_activity WHERE pid = pg_backend_pid()"""));
    try {
      session.execute(
          """
          SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND (%s);
          SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4;
          SET lock_timeout = '5s'; SELECT pg_advisory_lock(%s); SET lock_timeout = 0"""
              .formatted(String.join(" OR ", ownSessionConditions), LOCK_KEY));
    } catch (SqlException e) {
      throw e.getState() == SqlState.LOCK_NOT_AVAILABLE
          ? new MigrationException("another migrate command is running on this database")
          : e;
    }
  }

  private static void requireTurnstile(SqlConnection session) {
    if (!session.isTurnstile()) {
      throw new MigrationException("--target is not Turnstile");
    }
  }

  Server getPostgres() {
    return postgres;
  }

  Server getTurnstile() {
    return turnstile;
  }

  void printLine(String line) {
    output.println(line);
    output.flush();
  }

  boolean hasSubscription(Server server) {
    return server.hasRows(SUBSCRIPTION);
  }

  static String formatAccessChange(Collection<String> tables, String access) {
    return tables.stream()
        .map(table -> "ALTER TABLE " + table + " " + access + ";")
        .collect(Collectors.joining());
  }

  Set<String> listReadOnlyTables() {
    return Set.copyOf(turnstile.listRelations("c.oid IN (SELECT relid FROM pg_read_only_tables)"));
  }

  /** Returns the tables whose initial copy the subscription of {@code server} has finished. */
  static Set<String> listCopiedTables(Server server) {
    return Set.copyOf(
        server.listRelations(
            "c.oid IN (SELECT srrelid FROM pg_subscription_rel WHERE srsubstate = 'r' AND srsubid IN (SELECT oid FROM %s))"
                .formatted(SUBSCRIPTION)));
  }

  /** Returns an LSN after every transaction that PostgreSQL has flushed. */
  long readPostgresLsn() {
    return UnsignedValues.parseLsn(postgres.queryValue("SELECT pg_current_wal_flush_lsn()"));
  }

  /** Returns whether the subscription of {@code server} has applied everything before the LSN. */
  static boolean hasApplied(Server server, long lsn) {
    return server.hasRows(
        "pg_stat_subscription WHERE subid IN (SELECT oid FROM %s) AND relid IS NULL AND latest_end_lsn >= '%s'"
            .formatted(SUBSCRIPTION, UnsignedValues.formatLsn(lsn)));
  }

  /** Returns an empty string if Turnstile's subscription has no error. */
  String readSubscriptionError() {
    return turnstile.queryValue(
        "SELECT error FROM pg_stat_subscription WHERE subname = '%s'".formatted(NAME));
  }

  /** Polls {@code condition}, also while a server is unreachable. Returns false at the deadline. */
  static boolean waitUntil(Deadline deadline, BooleanSupplier condition) {
    while (true) {
      Duration interval = POLL_INTERVAL;
      try {
        if (condition.getAsBoolean()) {
          return true;
        }
      } catch (SqlException e) {
        if (!isTransient(e) || deadline.hasPassed()) {
          throw e;
        }
        interval = RECONNECT_INTERVAL;
      }
      if (deadline.hasPassed()) {
        return false;
      }
      LockSupport.parkNanos(interval.toNanos());
    }
  }

  /** Repeats {@code step}, which must be idempotent, after a conflict or a lost connection. */
  static void repeatUntilDone(Deadline deadline, Runnable step) {
    var _ =
        waitUntil(
            deadline,
            () -> {
              step.run();
              return true;
            });
  }

  /** Like {@link #repeatUntilDone}, and returns the result of the call that has succeeded. */
  static boolean repeatUntilResult(Deadline deadline, BooleanSupplier step) {
    var result = new AtomicBoolean();
    repeatUntilDone(deadline, () -> result.set(step.getAsBoolean()));
    return result.get();
  }

  static boolean isTransient(SqlException failure) {
    return failure.getState().getCode().matches("08...|40...|57P..|55P03");
  }

  @Override
  public void close() {
    postgres.close();
    turnstile.close();
  }
}
