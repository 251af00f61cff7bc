package io.turnstile.subscriber.migration;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SqlConnection;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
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
  static final String NAME = "turnstile_migration";

  /** Another database of the same PostgreSQL can have a subscription with this name. */
  private static final String SUBSCRIPTION =
      "pg_subscription WHERE subname = '%s' AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())"
          .formatted(NAME);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(500);

  private final Server postgres;
  private final Server turnstile;
  private final PrintWriter output;

  public Migration(ConnectionString source, ConnectionString target, PrintWriter output) {
    postgres = new Server(source, "PostgreSQL", Migration::lockMigration);
    turnstile = new Server(target, "Turnstile", Migration::requireTurnstile);
    this.output = output;
  }

  /** The lock also proves that the session of an interrupted command can commit nothing more. */
  private static void lockMigration(SqlConnection session) {
    if (session.isTurnstile()) {
      throw new MigrationException("--source is Turnstile; expected PostgreSQL, also with --back");
    }
    try {
      session.execute(
          "SET lock_timeout = '5s'; SELECT pg_advisory_lock(hashtext('%s')); SET lock_timeout = 0"
              .formatted(NAME));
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

  /**
   * Runs {@code cutover}. After a failure, {@code abandonment} restores the old side and the
   * failure is thrown, unless it returns false because the cutover was decided all the same.
   */
  void runOrAbandon(
      Runnable cutover, BooleanSupplier abandonment, Duration timeout, String restoredState) {
    try {
      cutover.run();
    } catch (RuntimeException failure) {
      var isAbandoned = new AtomicBoolean();
      try {
        repeatUntilDone(
            Deadline.startTimeout(timeout), () -> isAbandoned.set(abandonment.getAsBoolean()));
      } catch (SqlException e) {
        throw new MigrationException(
            "%s; writes can be stopped on both sides until you repeat the command, because of: %s"
                .formatted(failure.getMessage(), e.getMessage()));
      }
      if (isAbandoned.get()) {
        printLine("The cutover is abandoned. " + restoredState);
        throw failure;
      }
    }
  }

  /** Fails unless the stream from {@code from} has all its tables, and they fit into {@code to}. */
  List<String> requireMatchingTables(Server from, Server to) {
    List<String> published =
        from
            .queryRows(
                "SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname = '%s'"
                    .formatted(NAME))
            .stream()
            .map(Server::formatName)
            .toList();
    List<String> problems = new ArrayList<>(from.listObjectsMissingFrom(to));
    List<String> tables = List.copyOf(from.listColumnsByTable().keySet());
    tables.stream()
        .filter(table -> !published.contains(table))
        .forEach(table -> problems.add("table " + table + " is not in publication " + NAME));
    if (!problems.isEmpty()) {
      throw new MigrationException(
          "the schema has changed in " + from.getName() + ": " + String.join("; ", problems));
    }
    return tables;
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

  static boolean isTransient(SqlException failure) {
    return failure.getState().getCode().matches("08...|40...|57P..|55P03");
  }

  @Override
  public void close() {
    postgres.close();
    turnstile.close();
  }
}
