package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.subscriber.migration.MigrationState.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Creates the schema and the subscription, and reports on it until it has caught up. */
public final class MigrationStart {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  /** A table counts with its size on the source, and the share of its rows that are copied. */
  private static final String PROGRESS_QUERY =
      """
      SELECT count(*), count(*) FILTER (WHERE srsubstate = 'r'), coalesce(sum(copied_rows), 0),
        coalesce(sum(source_bytes), 0), coalesce(sum(source_bytes * CASE WHEN srsubstate = 'r' THEN 1
          ELSE least(1, copied_rows::float8 / greatest(1, estimated_rows)) END), 0)
      FROM pg_subscription_rel r JOIN pg_subscription s ON s.oid = r.srsubid WHERE subname = '%s'"""
          .formatted(NAME);

  private final Migration migration;
  private final Server postgres;
  private final Server turnstile;
  private Deadline nextReport = Deadline.startTimeout(Duration.ZERO);
  private String reportedError = "";
  private long firstSampleNanos;
  private double firstCopiedBytes;

  public MigrationStart(Migration migration) {
    this.migration = migration;
    postgres = migration.getPostgres();
    turnstile = migration.getTurnstile();
  }

  /** The subscription continues without this command. */
  public void startMigration() {
    StateLoader loader = StateLoader.create(migration);
    if (!migration.hasSubscription(turnstile)) {
      createSubscription(loader.turnstileStore());
    } else if (!loader.isFollowingSource()) {
      throw new MigrationException(
          "subscription %s of Turnstile has no slot in the database of --source; finish or drop that migration first"
              .formatted(NAME));
    } else if (loader.loadTurnstileState().phase() != Phase.FOLLOWING
        || PostgresFence.isClosed(postgres)
        || !turnstile.hasRows(
            "pg_subscription s JOIN pg_stat_subscription w ON w.subid = s.oid WHERE s.subname = '%s' AND subenabled AND stop_lsn IS NULL"
                .formatted(NAME))) {
      throw new MigrationException(
          "subscription " + NAME + " is paused; if a cutover was interrupted, repeat it");
    }
    new TurnstileSide(
            migration,
            loader.turnstileStore(),
            new ReverseStream(migration, loader.postgresStore(), loader.turnstileStore()))
        .closeFollowingObjects();
    new SessionDefaults(migration).copyToRoles(loader.turnstileStore());
    while (!pollProgress()) {
      // Each call waits.
    }
    migration.printLine(
        "Turnstile follows PostgreSQL. The next step is 'turnstile migrate cutover'.");
  }

  private void createSubscription(StateStore store) {
    Set<String> tables = new MigrationCheck(migration).prepareTables(true);
    // A slot without a subscription can belong to another cluster.
    if (postgres.hasRows(Migration.SLOT)) {
      throw new MigrationException(
          "PostgreSQL has the slot %s. If no other migration uses it, drop it with pg_drop_replication_slot."
              .formatted(NAME));
    }
    var initialState = MigrationState.createInitial(UUID.randomUUID(), Phase.FOLLOWING);
    if (store.readState().isEmpty()) {
      store.insertState(initialState);
    } else {
      store.changeState(initialState, "");
    }
    new ServerSequences(turnstile).closeSequences(store, postgres.listSequences());
    Set<String> partitioned = Set.copyOf(postgres.listRelations("c.relkind = 'p'"));
    postgres.execute(
        "DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %<s FOR TABLE %s WITH (publish_via_partition_root)"
            .formatted(
                NAME,
                tables.stream()
                    .map(table -> (partitioned.contains(table) ? "" : "ONLY ") + table)
                    .collect(Collectors.joining(", "))));
    turnstile.execute(
        "CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %1$s"
            .formatted(
                NAME,
                Identifiers.quoteLiteral(
                    postgres.getConnector().getAddress().formatWithSecrets())));
    migration.printLine("Created subscription " + NAME + " with tableCount=" + tables.size());
  }

  /** Returns true once the tables are copied, and the tail is less than a second behind. */
  private boolean pollProgress() {
    try {
      List<String> progress = turnstile.queryRows(PROGRESS_QUERY).getFirst();
      if (progress.get(0).equals("0")) {
        throw new MigrationException("subscription " + NAME + " no longer has any table");
      }
      reportError(migration.readSubscriptionError());
      if (!progress.get(0).equals(progress.get(1))) {
        reportProgress(describeCopy(progress));
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        return false;
      }
      long lsn = migration.readPostgresLsn();
      if (Migration.waitUntil(
          Deadline.startTimeout(Duration.ofSeconds(1)),
          () -> Migration.hasApplied(turnstile, lsn))) {
        migration.printLine(
            "Copied %s rows of %s tables".formatted(progress.get(2), progress.get(0)));
        return true;
      }
      reportProgress(describeBacklog());
    } catch (SqlException e) {
      if (!Migration.isTransient(e)) {
        throw e;
      }
      reportError(e.getMessage());
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return false;
  }

  private String describeCopy(List<String> progress) {
    double totalBytes = Double.parseDouble(progress.get(3));
    double copiedBytes = Double.parseDouble(progress.get(4));
    long nowNanos = System.nanoTime();
    if (firstCopiedBytes == 0) {
      firstCopiedBytes = copiedBytes;
      firstSampleNanos = nowNanos;
    }
    String text =
        String.format(
            Locale.ROOT,
            "Copying: %s rows, about %.0f%% of %,.0f MB",
            progress.get(2),
            100 * copiedBytes / Math.max(1, totalBytes),
            totalBytes / 1e6);
    if (copiedBytes <= firstCopiedBytes) {
      return text;
    }
    double bytesPerSecond = (copiedBytes - firstCopiedBytes) * 1e9 / (nowNanos - firstSampleNanos);
    var remaining = Duration.ofSeconds(Math.round((totalBytes - copiedBytes) / bytesPerSecond));
    return String.format(
        Locale.ROOT,
        "%s, %.0f MB/s, %d:%02d:%02d remaining",
        text,
        bytesPerSecond / 1e6,
        remaining.toHours(),
        remaining.toMinutesPart(),
        remaining.toSecondsPart());
  }

  private String describeBacklog() {
    return "Catching up: "
        + postgres.queryValue(
            "SELECT pg_size_pretty(pg_current_wal_lsn() - confirmed_flush_lsn) FROM pg_replication_slots WHERE slot_name = '%s'"
                .formatted(NAME))
        + " of PostgreSQL's log remain";
  }

  private void reportProgress(String line) {
    if (nextReport.hasPassed()) {
      nextReport = Deadline.startTimeout(REPORT_INTERVAL);
      migration.printLine(line);
    }
  }

  private void reportError(String error) {
    if (!error.isEmpty() && !error.equals(reportedError)) {
      migration.printLine("Retrying after " + error);
    }
    reportedError = error;
  }
}
