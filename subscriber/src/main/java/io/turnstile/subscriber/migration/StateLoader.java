package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.subscriber.migration.MigrationState.Phase;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Reads both servers' states, and stores those that are missing: PostgreSQL has none before a
 * cutover, and 0.4.0 has stored none at all.
 */
record StateLoader(Migration migration, StateStore postgresStore, StateStore turnstileStore) {
  static StateLoader create(Migration migration) {
    String sourceId = StateStore.readSourceId(migration.getPostgres());
    return new StateLoader(
        migration,
        new StateStore(migration.getPostgres(), sourceId),
        new StateStore(migration.getTurnstile(), sourceId));
  }

  static MigrationException createMissingMigrationError() {
    return new MigrationException(
        "no migration is running from --source to --target; see 'turnstile migrate start'");
  }

  /** Fails unless the two servers belong to one migration. */
  void loadStates() {
    MigrationState turnstileState = loadTurnstileState();
    if (postgresStore.readState().isEmpty()) {
      postgresStore.insertState(
          MigrationState.createInitial(turnstileState.migrationId(), inferPostgresPhase()));
    }
    MigrationState postgresState = postgresStore.getState();
    boolean isBeforeCutover =
        postgresState.phase() == Phase.WRITING && turnstileState.phase() == Phase.FOLLOWING;
    if (!isBeforeCutover && !postgresState.migrationId().equals(turnstileState.migrationId())) {
      throw new MigrationException("--source has moved to another cluster than --target");
    }
  }

  MigrationState loadTurnstileState() {
    if (turnstileStore.readState().isEmpty()) {
      Optional<MigrationState> postgresState = postgresStore.readState();
      if (postgresState.filter(state -> state.phase() == Phase.PAUSED).isPresent()) {
        throw createMissingMigrationError();
      }
      turnstileStore.insertState(
          inferTurnstileState(
              postgresState.map(MigrationState::migrationId).orElseGet(UUID::randomUUID)));
    }
    return turnstileStore.getState();
  }

  /** Turnstile's subscription can also belong to the migration of another database. */
  boolean isFollowingSource() {
    return migration.hasSubscription(migration.getTurnstile())
        && migration.getPostgres().hasRows(Migration.SLOT + " AND database = current_database()");
  }

  private Phase inferPostgresPhase() {
    if (!PostgresFence.isClosed(migration.getPostgres())) {
      return Phase.WRITING;
    }
    if (turnstileStore.getPhase() == Phase.FOLLOWING && !isFollowingSource()) {
      throw createAmbiguityError();
    }
    // After a finished cutover, PAUSED only repeats its last steps, which also complete the fence.
    return turnstileStore.getPhase() == Phase.PAUSED ? Phase.FOLLOWING : Phase.PAUSED;
  }

  private MigrationState inferTurnstileState(UUID migrationId) {
    Server postgres = migration.getPostgres();
    Server turnstile = migration.getTurnstile();
    Phase phase = inferTurnstilePhase();
    return MigrationState.createInitial(migrationId, phase)
        .withReverseStream(
            turnstile.hasRows(Migration.PUBLICATION)
                && (migration.hasSubscription(postgres)
                    || phase == Phase.PAUSED
                    || !turnstile.hasRows(Migration.SLOT)))
        .withClosedTableOids(
            phase == Phase.PAUSED
                ? turnstile.queryColumn("SELECT relid FROM pg_read_only_tables").stream()
                    .map(Long::valueOf)
                    .toList()
                : List.of());
  }

  private Phase inferTurnstilePhase() {
    Server postgres = migration.getPostgres();
    Server turnstile = migration.getTurnstile();
    boolean isFenceClosed = PostgresFence.isClosed(postgres);
    boolean isFollowing = isFollowingSource();
    if (isFollowing && isFenceClosed) {
      // A decision of 0.4.0 that is still in transit cannot commit after this.
      turnstile.execute("ALTER SUBSCRIPTION %s SET (stop_lsn = NONE)".formatted(NAME));
    }
    Set<String> sourceTables = postgres.listColumnsByTable().keySet();
    List<String> tables =
        turnstile.listColumnsByTable().keySet().stream().filter(sourceTables::contains).toList();
    if (tables.isEmpty()) {
      throw createMissingMigrationError();
    }
    Set<String> readOnlyTables = migration.listReadOnlyTables();
    if (isFollowing) {
      // 0.4.0 has made all copied tables read-only before it has closed the fence.
      return isFenceClosed && !readOnlyTables.containsAll(Migration.listCopiedTables(turnstile))
          ? Phase.WRITING
          : Phase.FOLLOWING;
    }
    boolean isReadOnly = readOnlyTables.containsAll(tables);
    if (!isFenceClosed) {
      if (!isReadOnly) {
        throw createMissingMigrationError();
      }
      return turnstile.hasRows(Migration.PUBLICATION) ? Phase.PAUSED : Phase.FOLLOWING;
    }
    if (isReadOnly && !postgres.hasRows(Migration.SUBSCRIPTION + " AND subenabled")) {
      throw createAmbiguityError();
    }
    return isReadOnly ? Phase.PAUSED : Phase.WRITING;
  }

  private static MigrationException createAmbiguityError() {
    return new MigrationException(
        """
        both sides reject writes after a command of 0.4.0, and neither follows the other. If Turnstile has had the writes, \
        make its tables READ WRITE or enable PostgreSQL's subscription, and repeat this command. Otherwise restore \
        PostgreSQL's sequences from %s.sequences, and run DROP SCHEMA %<s CASCADE there"""
            .formatted(NAME));
  }
}
