package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.migration.MigrationException.Kind;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SourceSlot;
import io.turnstile.subscriber.source.SourceSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Moves the writes from PostgreSQL to Turnstile. The rows are compared beforehand, at a barrier
 * that stops no write, so the pause does not depend on their number.
 *
 * <p>One transaction of Turnstile decides: it makes the tables writable, if the subscription still
 * has the barrier as its {@code stop_lsn}. {@link #abandonUnlessDecided} removes that, so exactly
 * one of the two takes effect, also if a commit's outcome is unknown.
 */
public final class Cutover {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

  private final Migration migration;
  private final Server postgres;
  private final Server turnstile;
  private final PostgresFence fence;
  private final ReverseStream reverseStream;
  private final CutoverOptions options;

  public Cutover(Migration migration, CutoverOptions options) {
    this.migration = migration;
    this.options = options;
    postgres = migration.getPostgres();
    turnstile = migration.getTurnstile();
    fence = new PostgresFence(postgres);
    reverseStream = new ReverseStream(migration);
  }

  /** {@code reverseAddress} is Turnstile's, as PostgreSQL reaches it, if it is to follow. */
  public void run(Optional<ConnectionString> reverseAddress) {
    if (!migration.hasSubscription(turnstile)) {
      if (!fence.isClosed()) {
        throw new MigrationException("no migration is running; see 'turnstile migrate start'");
      }
      if (migration.hasSubscription(postgres)
          && migration.listReadOnlyTables().containsAll(postgres.listColumnsByTable().keySet())) {
        throw new MigrationException(
            "both sides reject writes; if 'turnstile migrate cutover --back' was interrupted, repeat it");
      }
    } else if (abandonUnlessDecided()) {
      migration.runOrAbandon(
          () -> moveWrites(reverseAddress),
          this::abandonUnlessDecided,
          options.timeout(),
          "PostgreSQL accepts writes, and Turnstile follows.");
    }
    Migration.repeatUntilDone(options.startTimeout(), this::removeForwardStream);
  }

  private void moveWrites(Optional<ConnectionString> reverseAddress) {
    List<String> tables = requireCopiedTables();
    Set<String> readOnlyTables = migration.listReadOnlyTables();
    turnstile.execute(
        Migration.formatAccessChange(
            listCopiedTables().stream().filter(table -> !readOnlyTables.contains(table)).toList(),
            "READ ONLY"));
    new ServerSequences(turnstile).closeSequences(postgres.listSequences());
    if (options.shouldCompareRows()) {
      compareRows();
    }
    reverseAddress.ifPresent(address -> reverseStream.prepare(address, tables));
    // This finds a sequence that cannot be set before the pause does.
    turnstile.execute("BEGIN;" + formatSequenceOpening() + "ROLLBACK");
    if (!options.waitForShortLag(turnstile, migration::readPostgresLsn)) {
      throw createTimeout("--timeout");
    }

    migration.printLine("Stopping the writes in PostgreSQL");
    Deadline pause = Deadline.startTimeout(options.maxPause());
    fence.close(pause);
    long barrier = migration.readPostgresLsn();
    if (!tables.equals(requireCopiedTables())) {
      throw new MigrationException("the tables of PostgreSQL have changed during the cutover");
    }
    if (!Migration.waitUntil(pause, () -> Migration.hasApplied(turnstile, barrier))) {
      throw createTimeout("--max-pause");
    }
    changeSubscription(formatStop(barrier), "DISABLE");
    reverseAddress.ifPresent(_ -> reverseStream.createSlot());
    decide(barrier);
    migration.printLine("Writes were stopped for " + pause.getElapsedTime().toMillis() + " ms");
  }

  private List<String> requireCopiedTables() {
    List<String> tables = migration.requireMatchingTables(postgres, turnstile);
    Set<String> copiedTables = listCopiedTables();
    for (String table : tables) {
      if (!copiedTables.contains(table)) {
        throw new MigrationException(
            "table " + table + " is not copied yet; see 'turnstile migrate start'");
      }
    }
    return tables;
  }

  private Set<String> listCopiedTables() {
    return Set.copyOf(
        turnstile.listRelations(
            """
            c.oid IN (SELECT srrelid FROM pg_subscription_rel r JOIN pg_subscription s
              ON s.oid = r.srsubid WHERE subname = '%s' AND srsubstate = 'r')"""
                .formatted(NAME)));
  }

  /** The subscription waits at PostgreSQL's snapshot only until Turnstile's is open. */
  private void compareRows() {
    changeSubscription("DISABLE");
    try (SourceSnapshot expected =
        new SourceSlot(postgres.getConnector(), NAME)
            .openSnapshot(RowComparison.CONNECTION_COUNT)) {
      changeSubscription(formatStop(expected.lsn()), "ENABLE");
      if (!Migration.waitUntil(
          options.startTimeout(), () -> Migration.hasApplied(turnstile, expected.lsn()))) {
        throw createTimeout("--timeout");
      }
      try (SourceSnapshot actual =
          SourceSnapshot.openCurrent(turnstile.getConnector(), RowComparison.CONNECTION_COUNT)) {
        changeSubscription("SET (stop_lsn = NONE)");
        RowComparison.requireEqualRows(migration, expected, actual);
      }
    }
  }

  private String formatSequenceOpening() {
    return new ServerSequences(turnstile).formatOpening(new ServerSequences(postgres).readStates())
        + ServerSequences.REMOVAL_STATEMENT;
  }

  private void decide(long barrier) {
    String sequenceOpening = formatSequenceOpening();
    turnstile.execute("BEGIN");
    if (!turnstile.hasRows(
        "pg_stat_subscription WHERE subname = '%s' AND stop_lsn = '%s'"
            .formatted(NAME, UnsignedValues.formatLsn(barrier)))) {
      throw new MigrationException("subscription " + NAME + " was changed during the cutover");
    }
    turnstile.execute(
        sequenceOpening
            + Migration.formatAccessChange(listCopiedTables(), "READ WRITE")
            + "COMMIT");
  }

  /** Undoes an unfinished cutover, if there is one. Returns false if Turnstile accepts writes. */
  private boolean abandonUnlessDecided() {
    turnstile.resetSession();
    turnstile.execute("BEGIN");
    // All of them are read-only before the fence closes.
    if (fence.isClosed() && !migration.listReadOnlyTables().containsAll(listCopiedTables())) {
      turnstile.execute("ROLLBACK");
      return false;
    }
    turnstile.execute(
        "ALTER SUBSCRIPTION %s SET (stop_lsn = NONE); ALTER SUBSCRIPTION %<s ENABLE; COMMIT"
            .formatted(NAME));
    fence.open();
    reverseStream.remove();
    var _ = fence.tryRemove(Deadline.startTimeout(CLEANUP_TIMEOUT));
    return true;
  }

  private void removeForwardStream() {
    boolean isReversed = reverseStream.enableIfPrepared();
    turnstile.execute("DROP SUBSCRIPTION IF EXISTS " + NAME);
    // The comparison of 'cutover --back' reads the publication.
    if (!isReversed) {
      postgres.execute("DROP PUBLICATION IF EXISTS " + NAME);
    }
    migration.printLine(
        "Turnstile accepts writes. PostgreSQL rejects them, and "
            + (isReversed ? "follows Turnstile." : "keeps the rows that it has."));
  }

  private static String formatStop(long lsn) {
    return "SET (stop_lsn = '" + UnsignedValues.formatLsn(lsn) + "')";
  }

  /** Runs the actions in one transaction. */
  private void changeSubscription(String... actions) {
    var script = new StringBuilder();
    for (String action : actions) {
      script.append("ALTER SUBSCRIPTION %s %s;".formatted(NAME, action));
    }
    turnstile.execute(script.toString());
  }

  private MigrationException createTimeout(String optionName) {
    String error = migration.readSubscriptionError();
    return new MigrationException(
        Kind.TIMEOUT,
        "Turnstile has not caught up within " + optionName + (error.isEmpty() ? "" : ": " + error));
  }
}
