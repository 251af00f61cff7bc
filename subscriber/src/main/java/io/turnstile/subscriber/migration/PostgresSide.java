package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.subscriber.migration.MigrationState.Phase;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/** PostgreSQL in a cutover, which {@link PostgresFence} closes. */
record PostgresSide(Migration migration, StateStore store) implements Side {
  private static final Duration FENCE_UPGRADE_TIMEOUT = Duration.ofMinutes(1);

  private static final String PUBLICATION_ROWS =
      """
      SELECT (p.oid, p.xmin, r.oid, r.xmin) FROM pg_publication p
      LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = c.oid WHERE pubname = '%s'"""
          .formatted(NAME);
  private static final String SUBSCRIPTION_ROWS =
      """
      SELECT (s.oid, s.%%s, r.xmin) FROM pg_subscription s
      JOIN pg_subscription_rel r ON srsubid = s.oid AND srrelid = c.oid WHERE subname = '%s'"""
          .formatted(NAME);

  @Override
  public Server server() {
    return migration.getPostgres();
  }

  private PostgresFence getFence() {
    return new PostgresFence(server(), store);
  }

  @Override
  public long readLsn() {
    return migration.readPostgresLsn();
  }

  /**
   * A catalog row's {@code xmin} also shows a change that was reverted. That of {@code pg_class} is
   * omitted, because the fence changes it. Only a superuser can read that of a subscription.
   */
  @Override
  public String formatFingerprintQuery(boolean isFollowing) {
    return """
      WITH RECURSIVE members (schema_name, table_name, oid, attachment) AS (
        SELECT n.nspname, c.relname, c.oid, '' FROM %s WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition
        UNION ALL
        SELECT schema_name, table_name, inhrelid, i.xmin::text FROM members m
        JOIN pg_inherits i ON inhparent = m.oid JOIN pg_class p ON p.oid = inhrelid AND p.relispartition)
      SELECT schema_name, table_name, concat_ws(' ', c.oid, relfilenode, relreplident, attachment,
        ARRAY(SELECT (attnum, a.xmin) FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND (indisprimary OR indisreplident) ORDER BY 1),
        ARRAY(WITH RECURSIVE types AS (
            SELECT atttypid AS oid FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
            UNION SELECT greatest(typelem, typbasetype) FROM types JOIN pg_type USING (oid))
          SELECT (e.oid, e.xmin) FROM types JOIN pg_enum e ON enumtypid = types.oid ORDER BY e.oid),
        ARRAY(%s))
      FROM members m JOIN pg_class c USING (oid) ORDER BY c.oid"""
        .formatted(
            Server.USER_RELATIONS,
            isFollowing
                ? SUBSCRIPTION_ROWS.formatted(getFence().isSuperuser() ? "xmin" : "subskiplsn")
                : PUBLICATION_ROWS);
  }

  @Override
  public void stopWrites(MigrationState paused, Deadline pause) {
    store.changeState(paused, getFence().formatClosing());
    getFence().closeObjects(pause);
    // This commit flushes the earlier ones.
    store.changeState(paused, "");
  }

  @Override
  public boolean areWritesStopped() {
    return getFence().isComplete();
  }

  @Override
  public String formatReopening() {
    return getFence().formatOpening() + new ServerSequences(server()).formatReopening();
  }

  @Override
  public void finishCutover(UUID attemptId) {
    // This has an effect only on a fence of 0.4.0.
    store.executeInState(getFence().formatClosing());
    getFence().closeObjects(Deadline.startTimeout(FENCE_UPGRADE_TIMEOUT));
    Server turnstile = migration.getTurnstile();
    // The decision has disabled it, so an enabled one belongs to another database's migration.
    if (turnstile.hasRows(Migration.SUBSCRIPTION + " AND NOT subenabled")) {
      turnstile.execute("DROP SUBSCRIPTION IF EXISTS " + NAME);
    }
    store.changeState(
        store.getState().createSuccessor(Phase.FOLLOWING, attemptId),
        getFence().formatFollowing()
            // The 'cutover --back' of 0.4.0 reads the publication.
            + (migration.hasSubscription(server())
                ? ReverseStream.ACTIVATION
                : "DROP PUBLICATION IF EXISTS " + NAME));
  }

  @Override
  public String formatOpening(Map<String, ServerSequences.State> sequenceStates) {
    // The commit also flushes the subscription's, which are asynchronous.
    return server().formatLockTimeout()
        + "ALTER SUBSCRIPTION %s DISABLE;".formatted(NAME)
        + formatReopening()
        + new ServerSequences(server()).formatOpening(sequenceStates);
  }

  @Override
  public String formatSubscriptionReset() {
    return "";
  }

  @Override
  public String describeLag() {
    return "see its log";
  }

  /** Removes the schema, and so the state, of a server that accepts writes. */
  void removeFence() {
    if (!getFence().tryRemove()) {
      migration.printLine(
          "Notice: triggers without effect remain; remove them with DROP SCHEMA "
              + NAME
              + " CASCADE");
    }
  }
}
