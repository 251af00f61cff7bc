package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.catalog.MigrationObjects;
import io.turnstile.sql.type.UnsignedValues;
import io.turnstile.subscriber.migration.MigrationState.Phase;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Turnstile in a cutover, whose tables are {@code READ ONLY} unless it has the writes. */
record TurnstileSide(Migration migration, StateStore store, ReverseStream reverseStream)
    implements Side {
  private static final String PUBLICATION_LOCK =
      MigrationObjects.PUBLICATION_LOCK.formatQualified();

  /** Ends what {@link #lockPublication} has begun. */
  static final String PUBLICATION_RELEASE = "DROP VIEW IF EXISTS " + PUBLICATION_LOCK + ";";

  private static final String WRITABLE_TABLES =
      "c.relkind = 'r' AND c.oid NOT IN (SELECT relid FROM pg_read_only_tables)";

  @Override
  public Server server() {
    return migration.getTurnstile();
  }

  @Override
  public long readLsn() {
    return UnsignedValues.parseLsn(server().queryValue("SELECT pg_current_wal_lsn()"));
  }

  /** A node of 0.4.0 has no {@code relfilenode}, but its primary key's OID shows a rewrite too. */
  @Override
  public String formatFingerprintQuery(boolean isFollowing) {
    return """
      SELECT n.nspname, c.relname, concat_ws(' ', c.oid, relfilenode, relreplident,
        (SELECT string_agg(concat_ws(':', attnum, attname, atttypid, atttypmod, attgenerated,
            (SELECT string_agg(enumlabel, ',' ORDER BY enumsortorder) FROM pg_enum
              WHERE enumtypid IN (atttypid, (SELECT typelem FROM pg_type WHERE oid = atttypid)))), ',' ORDER BY attnum)
          FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
        (SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND indisprimary), (%s))
      FROM %s WHERE c.relkind = 'r'"""
        .formatted(
            isFollowing
                ? "SELECT concat_ws(':', oid, subskiplsn) FROM " + Migration.SUBSCRIPTION
                : "SELECT oid FROM " + Migration.PUBLICATION,
            Server.USER_RELATIONS);
  }

  @Override
  public void stopWrites(MigrationState paused, Deadline pause) {
    closeTables(paused, pause);
    Migration.repeatUntilDone(
        pause, () -> new ServerSequences(server()).closeSequences(store, server().listSequences()));
  }

  /** Stores {@code paused} with the tables that were writable, and makes them read-only. */
  void closeTables(MigrationState paused, Deadline pause) {
    List<List<String>> tables =
        server()
            .queryRows(
                "SELECT n.nspname, c.relname, c.oid FROM %s WHERE %s"
                    .formatted(Server.USER_RELATIONS, WRITABLE_TABLES));
    Migration.repeatUntilDone(
        pause,
        () ->
            store.changeState(
                paused.withClosedTableOids(
                    tables.stream().map(row -> Long.valueOf(row.get(2))).toList()),
                server().formatLockTimeout()
                    + Migration.formatAccessChange(
                        tables.stream().map(Server::formatName).toList(), "READ ONLY")));
  }

  /** Makes Turnstile refuse changes of the publication, which no fingerprint would show. */
  void lockPublication() {
    store.executeInState(
        "CREATE OR REPLACE VIEW " + PUBLICATION_LOCK + " AS SELECT true AS is_locked");
  }

  /**
   * After a failover of the source, the stopped subscription can have a position of the old
   * primary. The pause writes to the log, so after this check only a running stream passes its
   * barrier.
   */
  void requirePositionInSourceLog() {
    List<String> positions =
        server()
            .queryColumn(
                "SELECT latest_end_lsn FROM pg_stat_subscription WHERE subname = '%s' AND latest_end_lsn IS NOT NULL"
                    .formatted(NAME));
    long sourceLsn = migration.readPostgresLsn();
    for (String position : positions) {
      if (Long.compareUnsigned(UnsignedValues.parseLsn(position), sourceLsn) > 0) {
        throw new MigrationException(
            "the subscription has lsn=%s, but PostgreSQL's log ends at lsn=%s; %s"
                .formatted(position, UnsignedValues.formatLsn(sourceLsn), describeLag()));
      }
    }
  }

  /** Closes what was added to the migration after its start. */
  void closeFollowingObjects() {
    Set<String> readOnlyTables = migration.listReadOnlyTables();
    List<String> writableTables =
        server().listRelations(Migration.SUBSCRIBED_TABLES).stream()
            .filter(table -> !readOnlyTables.contains(table))
            .toList();
    if (!writableTables.isEmpty()) {
      store.executeInState(Migration.formatAccessChange(writableTables, "READ ONLY"));
    }
    new ServerSequences(server()).closeSequences(store, migration.getPostgres().listSequences());
  }

  @Override
  public boolean areWritesStopped() {
    return server().listRelations(WRITABLE_TABLES).isEmpty();
  }

  @Override
  public String formatReopening() {
    Set<Long> closedOids = Set.copyOf(store.getState().closedTableOids());
    List<String> tables =
        server()
            .queryRows("SELECT n.nspname, c.relname, c.oid FROM " + Server.USER_RELATIONS)
            .stream()
            .filter(row -> closedOids.contains(Long.valueOf(row.get(2))))
            .map(Server::formatName)
            .toList();
    return new ServerSequences(server()).formatReopening()
        + Migration.formatAccessChange(tables, "READ WRITE");
  }

  @Override
  public void finishCutover(UUID attemptId) {
    reverseStream.remove();
    reverseStream.postgresStore().executeInState("DROP PUBLICATION IF EXISTS " + NAME);
    // The saved sequence states are outdated once PostgreSQL writes.
    store.changeState(
        store.getState().createSuccessor(Phase.FOLLOWING, attemptId),
        ServerSequences.REMOVAL_STATEMENT + PUBLICATION_RELEASE);
  }

  @Override
  public String formatOpening(Map<String, ServerSequences.State> sequenceStates) {
    return "ALTER SUBSCRIPTION %s DISABLE;".formatted(NAME)
        + new ServerSequences(server()).formatOpening(sequenceStates)
        + Migration.formatAccessChange(Migration.listCopiedTables(server()), "READ WRITE");
  }

  @Override
  public String formatSubscriptionReset() {
    return migration.hasSubscription(server())
        ? "ALTER SUBSCRIPTION %s SET (stop_lsn = NONE); ALTER SUBSCRIPTION %<s ENABLE;"
            .formatted(NAME)
        : "";
  }

  @Override
  public String describeLag() {
    return migration.readSubscriptionError();
  }
}
