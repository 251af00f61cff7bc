package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.migration.MigrationException.Kind;
import io.turnstile.subscriber.source.SourceSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves the writes back to PostgreSQL. Its subscription cannot stop at an LSN, so the rows are
 * compared in the snapshots of the pause, after PostgreSQL accepts writes again. The transaction
 * that opens {@link PostgresFence} decides.
 */
public final class CutoverBack {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

  private final Migration migration;
  private final Server postgres;
  private final Server turnstile;
  private final PostgresFence fence;
  private final CutoverOptions options;
  private Optional<SourceSnapshot> barrierSnapshot = Optional.empty();

  public CutoverBack(Migration migration, CutoverOptions options) {
    this.migration = migration;
    this.options = options;
    postgres = migration.getPostgres();
    turnstile = migration.getTurnstile();
    fence = new PostgresFence(postgres);
  }

  public void run() {
    if (migration.hasSubscription(turnstile)) {
      throw new MigrationException("the cutover to Turnstile is unfinished; repeat it first");
    }
    if (fence.isClosed()) {
      if (!migration.hasSubscription(postgres)) {
        throw new MigrationException(
            "PostgreSQL does not follow Turnstile, because the cutover had no --reverse");
      }
      migration.runOrAbandon(
          () -> moveWrites(),
          this::abandonUnlessDecided,
          options.timeout(),
          "Turnstile accepts writes.");
    } else if (!turnstile.hasRows("pg_publication WHERE pubname = '%s'".formatted(NAME))) {
      throw new MigrationException("PostgreSQL already accepts writes, and follows nothing");
    }
    migration.printLine("PostgreSQL accepts writes, and Turnstile rejects them.");
    try {
      barrierSnapshot.ifPresent(this::compareRows);
    } finally {
      Migration.repeatUntilDone(options.startTimeout(), this::removeStream);
    }
  }

  private void moveWrites() {
    List<String> tables = migration.requireMatchingTables(turnstile, postgres);
    if (!options.waitForShortLag(postgres, this::readTurnstileLsn)) {
      throw createTimeout("--timeout");
    }
    migration.printLine("Stopping the writes in Turnstile");
    Deadline pause = Deadline.startTimeout(options.maxPause());
    Migration.repeatUntilDone(
        pause,
        () ->
            turnstile.execute(
                "BEGIN; SET LOCAL lock_timeout = %d; %s COMMIT"
                    .formatted(
                        Math.max(1, pause.getRemainingTime().toMillis()),
                        Migration.formatAccessChange(tables, "READ ONLY"))));
    long barrier = readTurnstileLsn();
    var sequences = new ServerSequences(turnstile);
    Migration.repeatUntilDone(pause, () -> sequences.closeSequences(turnstile.listSequences()));
    String opening = fence.formatOpening(sequences.readStates());
    if (!Migration.waitUntil(pause, () -> Migration.hasApplied(postgres, barrier))) {
      throw createTimeout("--max-pause");
    }
    if (options.shouldCompareRows()) {
      barrierSnapshot =
          Optional.of(
              SourceSnapshot.openCurrent(postgres.getConnector(), RowComparison.CONNECTION_COUNT));
    }
    // The commit also flushes the subscription's, which are asynchronous.
    postgres.execute(
        "SET LOCAL synchronous_commit = on; SET LOCAL lock_timeout = %d; ALTER SUBSCRIPTION %s DISABLE; %s"
            .formatted(Math.max(1, pause.getRemainingTime().toMillis()), NAME, opening));
    migration.printLine("Writes were stopped for " + pause.getElapsedTime().toMillis() + " ms");
  }

  private long readTurnstileLsn() {
    return UnsignedValues.parseLsn(turnstile.queryValue("SELECT pg_current_wal_lsn()"));
  }

  private void compareRows(SourceSnapshot snapshot) {
    try (snapshot;
        SourceSnapshot frozen =
            SourceSnapshot.openCurrent(turnstile.getConnector(), RowComparison.CONNECTION_COUNT)) {
      RowComparison.requireEqualRows(migration, snapshot, frozen);
    }
  }

  /** Returns false if PostgreSQL accepts writes. */
  private boolean abandonUnlessDecided() {
    if (!fence.isClosed()) {
      return false;
    }
    turnstile.execute(
        new ServerSequences(turnstile).formatOpening(Map.of())
            + ServerSequences.REMOVAL_STATEMENT
            + Migration.formatAccessChange(migration.listReadOnlyTables(), "READ WRITE"));
    return true;
  }

  private void removeStream() {
    postgres.execute("DROP PUBLICATION IF EXISTS " + NAME);
    if (!fence.tryRemove(Deadline.startTimeout(CLEANUP_TIMEOUT))) {
      migration.printLine(
          "Notice: triggers without effect remain; remove them with DROP SCHEMA "
              + NAME
              + " CASCADE");
    }
    // The saved sequence states are outdated once PostgreSQL writes.
    turnstile.execute(ServerSequences.REMOVAL_STATEMENT);
    new ReverseStream(migration).remove();
  }

  private static MigrationException createTimeout(String optionName) {
    return new MigrationException(
        Kind.TIMEOUT, "PostgreSQL has not caught up within " + optionName + "; see its log");
  }
}
