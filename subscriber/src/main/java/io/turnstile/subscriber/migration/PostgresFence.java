package io.turnstile.subscriber.migration;

import static io.turnstile.sql.parser.Identifiers.quoteLiteral;
import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Duration;
import java.util.Set;

/**
 * Rejects the application's writes in PostgreSQL, with a statement trigger on each table. Unlike a
 * setting, it applies to open sessions and to superusers. Only the reverse subscription's workers
 * pass it. The {@link ServerSequences} close and open with it.
 *
 * <p>A superuser's fence also has event triggers. In the pause they reject schema changes, and
 * afterwards they close each table and sequence that a schema change has created or opened.
 */
record PostgresFence(Server postgres, StateStore store) {
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);

  /** For an operator's repairs, and for the fence's own statements. */
  private static final String BYPASS_SETTING = NAME + ".bypass_fence";

  private static final String IS_BYPASSED =
      "pg_catalog.current_setting('%s', true) = 'on'".formatted(BYPASS_SETTING);
  private static final String REJECTION =
      "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved to Turnstile'";
  private static final String WRITE_CHECK =
      "CREATE OR REPLACE FUNCTION %s.check_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %%s RETURN NULL; END$$;"
          .formatted(NAME);
  private static final String CLOSED_WRITE_CHECK =
      WRITE_CHECK.formatted(
          """
          IF (%s) IS NOT TRUE AND NOT EXISTS (SELECT FROM pg_catalog.pg_stat_subscription
            WHERE subname = '%s' AND pid = pg_catalog.pg_backend_pid()) THEN %s; END IF;"""
              .formatted(IS_BYPASSED, NAME, REJECTION));

  /** Templates for Java's and for PostgreSQL's {@code format}, with the table as the parameter. */
  private static final String WRITE_TRIGGER =
      formatTrigger(NAME, "BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE", "check_write");

  private static final String WRITER_WAIT = "LOCK TABLE ONLY %s IN SHARE MODE";

  /** A replicated {@code TRUNCATE ... RESTART IDENTITY} opens a sequence. */
  private static final String TRUNCATION_TRIGGER =
      formatTrigger(NAME + "_sequences", "AFTER TRUNCATE", "handle_truncation");

  private static final String UNFENCED_TABLES =
      """
      c.relkind IN ('r', 'p') AND NOT EXISTS (
        SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '%s' AND tgenabled = 'A')""";

  /** A transaction that has created a relation has a lock on its schema. */
  private static final String SCHEMA_CHANGES =
      """
      pg_locks l WHERE granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND virtualtransaction IN (SELECT virtualtransaction FROM pg_locks WHERE locktype = 'transactionid' AND granted)
        AND (classid = 'pg_namespace'::regclass AND locktype = 'object'
            AND objid NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_')
          OR mode ~ '^(Share|Exclusive|AccessExclusive)' AND locktype = 'relation'
            AND relation IN (SELECT c.oid FROM %s))"""
          .formatted(Server.USER_RELATIONS);

  private static String formatTrigger(String triggerName, String events, String functionName) {
    return """
        CREATE OR REPLACE TRIGGER %s %s ON %%1$s EXECUTE FUNCTION %s.%s();
        ALTER TABLE ONLY %%1$s ENABLE ALWAYS TRIGGER %1$s;"""
        .formatted(triggerName, events, NAME, functionName);
  }

  /** For a server without a {@link MigrationState}. */
  static boolean isClosed(Server postgres) {
    return postgres.hasRows(
        "pg_proc WHERE oid = to_regproc('%s.check_write') AND prosrc LIKE '%%RAISE%%'"
            .formatted(NAME));
  }

  /** Returns the statements that begin the pause. They lock no table of the application. */
  String formatClosing() {
    String check =
        """
        IF TG_EVENT = 'sql_drop' THEN
          PERFORM FROM pg_event_trigger_dropped_objects() WHERE schema_name IS NOT NULL AND original AND NOT is_temporary;
        ELSE
          PERFORM FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp' OR object_type = 'subscription';
        END IF;
        IF FOUND THEN %s; END IF;"""
            .formatted(REJECTION);
    return new ServerSequences(postgres).formatPreparation()
        + CLOSED_WRITE_CHECK
        + (isSuperuser() ? formatEventTriggers(check) : "");
  }

  /**
   * The session of a migrate command is exempt. It is the holder of the advisory lock. The rest of
   * the transaction fires no event trigger of the application, which could write to a closed table.
   */
  private static String formatEventTriggers(String body) {
    var script =
        new StringBuilder(
            """
            SET LOCAL session_replication_role = replica;
            DROP FUNCTION IF EXISTS %1$s.handle_ddl() CASCADE;
            CREATE FUNCTION %1$s.handle_ddl() RETURNS event_trigger LANGUAGE plpgsql
            SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$BEGIN
              IF %2$s OR EXISTS (SELECT FROM pg_locks
                WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objid = %3$s::oid) THEN RETURN; END IF;
              %4$s
            END$$;"""
                .formatted(NAME, IS_BYPASSED, Migration.LOCK_KEY, body));
    for (String event : new String[] {"ddl_command_end", "sql_drop"}) {
      script.append(
          """
          CREATE EVENT TRIGGER %1$s_%2$s ON %2$s EXECUTE FUNCTION %1$s.handle_ddl();
          ALTER EVENT TRIGGER %1$s_%2$s ENABLE ALWAYS;"""
              .formatted(NAME, event));
    }
    return script.toString();
  }

  /**
   * Follows {@link #formatClosing}, and returns once every write has committed. Each trigger and
   * sequence waits for its users in a transaction of its own, so it holds no lock that could
   * deadlock with them.
   */
  void closeObjects(Deadline deadline) {
    if (isSuperuser()) {
      // PostgreSQL cancels an autovacuum only after this timeout.
      postgres.execute("SET deadlock_timeout = '20ms'");
      if (!Migration.waitUntil(deadline, () -> !postgres.hasRows(SCHEMA_CHANGES))) {
        throw createTimeout("a schema change");
      }
    }
    // A writer can have passed the open trigger of an earlier attempt, so each table is locked.
    Set<String> unfencedTables =
        Set.copyOf(postgres.listRelations(UNFENCED_TABLES.formatted(NAME)));
    for (String table : postgres.listRelations("c.relkind IN ('r', 'p')")) {
      executeStep(
          (unfencedTables.contains(table) ? WRITE_TRIGGER : WRITER_WAIT).formatted(table),
          "a writer or a vacuum of " + table);
    }
    // The writers have ended, so none of them fails at a sequence.
    for (String closing : new ServerSequences(postgres).formatClosings(postgres.listSequences())) {
      executeStep(closing, "a transaction that has used a sequence");
    }
  }

  /** Returns whether every table has the trigger. Only a superuser can exclude new tables. */
  boolean isComplete() {
    return postgres.listRelations(UNFENCED_TABLES.formatted(NAME)).isEmpty();
  }

  private void executeStep(String statements, String blocker) {
    try {
      store.executeInState(
          "SET LOCAL synchronous_commit = off;" + postgres.formatLockTimeout() + statements);
    } catch (SqlException e) {
      throw e.getState() == SqlState.LOCK_NOT_AVAILABLE ? createTimeout(blocker) : e;
    }
  }

  private static MigrationException createTimeout(String blocker) {
    return new MigrationException(
        MigrationException.Kind.TIMEOUT, blocker + " has outlasted --max-pause");
  }

  /** Returns the statements that end the pause, and keep the fence closed across schema changes. */
  String formatFollowing() {
    if (!isSuperuser()) {
      return "";
    }
    String check =
        """
        IF TG_EVENT = 'sql_drop' THEN RETURN; END IF;
        IF TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO') AND EXISTS (
            SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'pg_temp' AND pg_relation_size(objid) > 0)
          OR TG_TAG LIKE '%% SUBSCRIPTION' AND EXISTS (SELECT FROM %s AND subenabled AND subname <> '%s') THEN %s;
        END IF;
        PERFORM %2$s.close_tables(), %2$s.close_sequences();"""
            .formatted(Migration.DATABASE_SUBSCRIPTIONS, NAME, REJECTION);
    String sequenceName =
        """
        '"' || replace(nspname, '"', '""') || '"."' || replace(relname, '"', '""') || '"'""";
    return formatFunction(
            "close_sequences() RETURNS void",
            """
            FOR item IN SELECT * FROM (SELECT %s AS name, * FROM (%s) s) s
              WHERE seqcycle OR pg_sequence_last_value(name::regclass) IS DISTINCT FROM seqlimit LOOP
              EXECUTE format(%s, item.name, quote_literal(item.name), item.seqincrement, item.seqlimit, item.seqcycle, '');
            END LOOP;"""
                .formatted(
                    sequenceName,
                    ServerSequences.SEQUENCE_QUERY,
                    quoteLiteral(ServerSequences.CLOSING)))
        + formatFunction(
            "handle_truncation() RETURNS trigger",
            "PERFORM %s.close_sequences(); RETURN NULL;".formatted(NAME))
        + formatFunction(
            "close_tables() RETURNS void",
            formatTriggerLoop(NAME, WRITE_TRIGGER)
                + formatTriggerLoop(NAME + "_sequences", TRUNCATION_TRIGGER))
        + formatEventTriggers(check)
        + "SELECT %s.close_tables();".formatted(NAME);
  }

  private static String formatTriggerLoop(String triggerName, String template) {
    return "FOR item IN SELECT c.oid FROM %s WHERE %s LOOP EXECUTE format(%s, item.oid::regclass); END LOOP;"
        .formatted(
            Server.USER_RELATIONS, UNFENCED_TABLES.formatted(triggerName), quoteLiteral(template));
  }

  private static String formatFunction(String signature, String body) {
    return """
        CREATE OR REPLACE FUNCTION %s.%s LANGUAGE plpgsql SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp SET %s = 'on' AS $body$DECLARE item record; BEGIN %s END$body$;
        REVOKE ALL ON FUNCTION %1$s.%5$s FROM PUBLIC;"""
        .formatted(
            NAME, signature, BYPASS_SETTING, body, signature.substring(0, signature.indexOf(' ')));
  }

  boolean isSuperuser() {
    return postgres.queryValue("SHOW is_superuser").equals("on");
  }

  /** Returns statements that lock no table of the application. The sequences open separately. */
  String formatOpening() {
    return WRITE_CHECK.formatted("")
        + "DROP FUNCTION IF EXISTS %s.handle_ddl() CASCADE;".formatted(NAME)
        + (postgres.hasRows(
                "pg_proc WHERE oid = to_regproc('%s.handle_truncation')".formatted(NAME))
            ? formatFunction("handle_truncation() RETURNS trigger", "RETURN NULL;")
            : "");
  }

  /**
   * Drops the triggers of the open fence, and the schema with the state. Returns false if a table
   * is never free for a moment.
   */
  boolean tryRemove() {
    Deadline deadline = Deadline.startTimeout(REMOVAL_TIMEOUT);
    try {
      for (String table :
          postgres.listRelations(
              "c.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '%s')".formatted(NAME))) {
        Migration.repeatUntilDone(
            deadline,
            () ->
                store.executeInState(
                    """
                    SET LOCAL lock_timeout = '100ms'; DROP TRIGGER IF EXISTS %1$s ON %2$s;
                    DROP TRIGGER IF EXISTS %1$s_sequences ON %2$s"""
                        .formatted(NAME, table)));
      }
      store.executeInState("DROP SCHEMA %s CASCADE".formatted(NAME));
      return true;
    } catch (SqlException e) {
      if (e.getState() != SqlState.LOCK_NOT_AVAILABLE) {
        throw e;
      }
      return false;
    }
  }
}
