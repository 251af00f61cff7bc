package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.MigrationServers.Database;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes that no stream carries arrive during a cutover. Either the command fails and the old side
 * accepts writes, or both sides have the same rows.
 */
final class CutoverSchemaChangeTest {
  @Nested
  final class OnDefaultVersion extends Cases {
    @Override
    Path findBinaryDirectory() throws Exception {
      return PostgresProcess.findBinaryDirectory();
    }
  }

  @Nested
  final class OnVersion18 extends Cases {
    @Override
    Path findBinaryDirectory() throws Exception {
      return PostgresProcess.findVersion18BinaryDirectory();
    }

    @Test
    void refusesAnIdentityWithWhichUpdatesWouldFail() throws Exception {
      servers.executeOnBoth(
          """
          CREATE TABLE app.t (v int, g int GENERATED ALWAYS AS (v * 2) STORED);
          ALTER TABLE app.t REPLICA IDENTITY FULL""");
      assertThat(servers.runMigration("start").output()).contains("has a generated column");
      source.execute("UPDATE app.t SET v = 1");
    }
  }

  /** In each statement, {@code @} is the table's name. */
  enum Layout {
    KEYED("CREATE TABLE @ (id int PRIMARY KEY, v int)"),
    KEYLESS(
        "CREATE TABLE @ (id int, v int, j json DEFAULT '{}'); ALTER TABLE @ REPLICA IDENTITY FULL"),
    GENERATED(
        "CREATE TABLE @ (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (id * 2) STORED)"),
    PARTITIONED(
        """
        CREATE TABLE @ (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE @_1 PARTITION OF @ FOR VALUES FROM (0) TO (3);
        CREATE TABLE @_2 PARTITION OF @ FOR VALUES FROM (3) TO (100)""");

    private final String definition;

    Layout(String definition) {
      this.definition = definition;
    }
  }

  /** Those up to {@link #ADD_COLUMN} are valid in Turnstile too. */
  enum Change {
    TRUNCATE("TRUNCATE @; INSERT INTO @ (id, v) VALUES (9, 9)"),
    REWRITE("ALTER TABLE @ ALTER v TYPE int USING v * 100"),
    REPLACE_COLUMN("ALTER TABLE @ DROP v; ALTER TABLE @ ADD v int DEFAULT 7"),
    CREATE_TABLE("CREATE TABLE @_new (id int PRIMARY KEY); INSERT INTO @_new VALUES (1)"),
    REPLACE_PUBLICATION(
        "DROP PUBLICATION turnstile_migration; UPDATE @ SET v = -v; CREATE PUBLICATION turnstile_migration FOR TABLE ALL_TABLES"),
    UNPUBLISH(
        "ALTER PUBLICATION turnstile_migration DROP TABLE @; UPDATE @ SET v = -v; ALTER PUBLICATION turnstile_migration ADD TABLE @"),
    OMIT_UPDATES(
        "ALTER PUBLICATION turnstile_migration SET (publish = 'insert'); UPDATE @ SET v = -v; ALTER PUBLICATION turnstile_migration SET (publish = 'insert, update, delete, truncate')"),
    ADD_COLUMN("ALTER TABLE @ ADD extra int DEFAULT 7"),
    TRUNCATE_PARTITION("TRUNCATE @_1"),
    DROP_PARTITION("DROP TABLE @_1"),
    ATTACH_PARTITION(
        "CREATE TABLE @_3 (LIKE @); INSERT INTO @_3 VALUES (100, 1); ALTER TABLE @ ATTACH PARTITION @_3 DEFAULT"),
    REATTACH_PARTITION(
        "ALTER TABLE @ DETACH PARTITION @_1; UPDATE @_1 SET v = -v; ALTER TABLE @ ATTACH PARTITION @_1 FOR VALUES FROM (0) TO (3)");

    private final String statements;

    Change(String statements) {
      this.statements = statements;
    }

    boolean needsPartitions() {
      return compareTo(ADD_COLUMN) > 0;
    }
  }

  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  abstract static class Cases {
    private static final String LONG_PAUSE = "--max-pause=1m";

    MigrationServers servers;
    Database source;
    private Database target;
    private final List<String> tables = new ArrayList<>();

    abstract Path findBinaryDirectory() throws Exception;

    @BeforeAll
    void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
      servers = new MigrationServers(directory, findBinaryDirectory(), NodeOptions.NONE);
      source = servers.getSource();
      target = servers.getTarget();
      source.execute("SET lock_timeout = '500ms'");
    }

    @AfterAll
    void stopServers() throws Exception {
      if (servers != null) {
        servers.close();
      }
    }

    @BeforeEach
    void resetDatabases() throws SQLException {
      servers.resetDatabases();
      tables.clear();
      servers.executeOnBoth("CREATE TABLE app.probe (id serial PRIMARY KEY)");
      tables.add("app.probe");
    }

    LongStream listSeeds() {
      long firstSeed =
          Long.getLong("turnstile.seed", 1) + getClass().getSimpleName().length() * 1000L;
      return LongStream.range(firstSeed, firstSeed + Long.getLong("turnstile.test.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void changeAtAnyQueryIsCarriedOrStopsTheCutover(long seed) throws Exception {
      var random = new Random(new Random(seed).nextLong());
      Change change = Change.values()[random.nextInt(Change.values().length)];
      boolean isBack = !change.needsPartitions() && random.nextBoolean();
      String table =
          createTable(
              "changed",
              change.needsPartitions()
                  ? Layout.PARTITIONED
                  : Layout.values()[random.nextInt(Layout.values().length)]);
      String other = createTable("other", Layout.values()[random.nextInt(Layout.values().length)]);
      servers.runMigration("start").assertSuccess();
      if (isBack) {
        servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      }
      Database oldSide = isBack ? target : source;
      Database newSide = isBack ? source : target;
      oldSide.execute(
          "UPDATE %s SET v = 0 WHERE id = 1; DELETE FROM %<s WHERE id = 4".formatted(other));
      var remainingQueryCount = new AtomicInteger(random.nextInt(20, isBack ? 110 : 180));
      var hasChanged = new AtomicBoolean();
      CommandResult result;
      try (var proxy =
          new QueryProxy(
              _ -> {
                // A side that follows accepts schema changes, and so does a paused Turnstile.
                if (remainingQueryCount.decrementAndGet() < 0
                    && !hasChanged.get()
                    && (isBack ? isWritable(target) : !isWritable(target))) {
                  hasChanged.set(true);
                  var _ = oldSide.tryExecute(formatChange(change, table, !isBack));
                }
                return QueryProxy.Action.FORWARD;
              })) {
        result =
            servers.runMigration(
                servers.addListeners(proxy),
                "cutover",
                isBack ? "--back" : "--reverse",
                "--max-pause=5s",
                "--timeout=5s");
      }
      String description = "change=%s isBack=%s %s".formatted(change, isBack, result);
      boolean hasMoved = result.exitCode() == ExitCode.SUCCESS;
      assertThat(isWritable(oldSide)).as(description).isEqualTo(!hasMoved);
      assertThat(isWritable(newSide)).as(description).isEqualTo(hasMoved);
      if (hasMoved) {
        assertEqualRows(oldSide, newSide, description);
      }
    }

    @Test
    void findsEachChangeAfterTheComparison() throws Exception {
      List<Change> changes =
          List.of(
              Change.REWRITE,
              Change.REPLACE_COLUMN,
              Change.UNPUBLISH,
              Change.TRUNCATE_PARTITION,
              Change.DROP_PARTITION,
              Change.ATTACH_PARTITION,
              Change.REATTACH_PARTITION);
      for (Change change : changes) {
        createTable(change.name(), change.needsPartitions() ? Layout.PARTITIONED : Layout.KEYED);
      }
      servers.executeOnBoth(
          "CREATE TYPE app.color AS ENUM ('red'); CREATE TABLE app.colors (c app.color[], id int PRIMARY KEY)");
      source.execute("INSERT INTO app.colors VALUES ('{red}', 1)");
      servers.runMigration("start").assertSuccess();
      var script = new StringBuilder("ALTER TYPE app.color RENAME VALUE 'red' TO 'blue';");
      changes.forEach(change -> script.append(formatChange(change, "app." + change, true) + ";"));

      CommandResult result =
          runWithChangeBeforePause(source, script.toString(), "cutover", LONG_PAUSE);

      assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.MISMATCH);
      assertThat(result.output()).contains((changes.size() + 1) + " tables differ");
      assertThat(isWritable(source)).isTrue();
    }

    @Test
    void repeatedCutoverWaitsForAWriterThatHasPassedTheOpenTrigger() throws Exception {
      String table = createTable("t", Layout.KEYED);
      servers.runMigration("start").assertSuccess();
      // The command is killed in its pause, and the next one opens the triggers that it has left.
      servers.runUntilQuery(
          "SELECT pg_create_logical_replication_slot",
          ports -> servers.runMigration(ports, "cutover", "--reverse", LONG_PAUSE, "--timeout=5s"));
      CommandResult result;
      var hasWritten = new AtomicBoolean();
      try (Connection writer = servers.getPostgres().connect();
          var proxy =
              new QueryProxy(
                  sql -> {
                    if (sql.startsWith("COPY") && !hasWritten.getAndSet(true)) {
                      Queries.execute(writer, "BEGIN; INSERT INTO " + table + " VALUES (9, 9)");
                    }
                    return QueryProxy.Action.FORWARD;
                  })) {
        result = servers.runMigration(servers.addListeners(proxy), "cutover", "--max-pause=5s");
      }
      assertThat(result.exitCode()).as(result.output()).isNotZero();
      assertThat(result.output()).contains("--max-pause");
      assertThat(isWritable(target)).isFalse();
    }

    @Test
    void refusesAnUnloggedPartition() throws Exception {
      createTable("t", Layout.PARTITIONED);
      servers.runMigration("start").assertSuccess();
      source.execute("CREATE UNLOGGED TABLE app.t_3 PARTITION OF app.t DEFAULT");
      assertThat(servers.runMigration("cutover", LONG_PAUSE).output()).contains("is unlogged");
      assertThat(isWritable(source)).isTrue();
    }

    @Test
    void movesWritesWhileADumpHasReadTheState() throws Exception {
      createTable("t", Layout.KEYED);
      servers.runMigration("start").assertSuccess();
      servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      try (Connection dump = servers.getPostgres().connect()) {
        dump.setAutoCommit(false);
        Queries.execute(dump, "SET idle_in_transaction_session_timeout = '2min'");
        Queries.execute(dump, "SELECT pg_get_viewdef('turnstile_migration.state'); TABLE app.t");
        servers.runMigration("cutover", "--back", LONG_PAUSE).assertSuccess();
        dump.commit();
      }
      assertThat(isWritable(source)).isTrue();
    }

    @Test
    void finishesBesideAnEventTriggerThatWritesATable() throws Exception {
      servers.executeOnBoth("CREATE TABLE app.drop_log (id uuid PRIMARY KEY)");
      source.execute(
          """
          CREATE FUNCTION app.log_drop() RETURNS event_trigger LANGUAGE plpgsql
            AS $$BEGIN INSERT INTO app.drop_log SELECT gen_random_uuid() FROM pg_event_trigger_dropped_objects(); END$$;
          CREATE EVENT TRIGGER log_drop ON sql_drop EXECUTE FUNCTION app.log_drop()""");
      try {
        servers.runMigration("start").assertSuccess();
        servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      } finally {
        source.execute("DROP EVENT TRIGGER log_drop");
      }
    }

    @Test
    void findsTheConfiguredTimeZoneBehindThatOfItsOwnUser() throws Exception {
      source.execute("ALTER SYSTEM SET timezone = 'Asia/Tokyo'");
      source.execute("ALTER ROLE test SET timezone = 'UTC'");
      try {
        assertThat(servers.runMigration("check").output()).contains("timezone = Asia/Tokyo");
      } finally {
        source.execute("ALTER ROLE test RESET timezone");
        source.execute("ALTER SYSTEM RESET timezone");
      }
    }

    @Test
    void findsAReplacedPublication() throws Exception {
      String table = createTable("t", Layout.KEYED);
      servers.runMigration("start").assertSuccess();
      String change = formatChange(Change.REPLACE_PUBLICATION, table, true);
      CommandResult result =
          runWithChangeBeforePause(source, change, "cutover", "--max-pause=3s", "--timeout=5s");
      assertThat(result.exitCode()).as(result.output()).isNotZero();
      assertThat(isWritable(source)).isTrue();
    }

    @Test
    void movesATableThatIsTruncatedDuringTheComparison() throws Exception {
      String table = createTable("t", Layout.KEYED);
      servers.runMigration("start").assertSuccess();
      String change = formatChange(Change.TRUNCATE, table, true);
      runWithChange(source, sql -> sql.contains("SET (stop_lsn = '"), change, "cutover", LONG_PAUSE)
          .assertSuccess();
      assertEqualRows(source, target, change);
    }

    @Test
    void comparesGeneratedColumns() throws Exception {
      String definition =
          "CREATE TABLE app.t (id int PRIMARY KEY, g int GENERATED ALWAYS AS (id * %d) STORED)";
      source.execute(definition.formatted(2) + "; INSERT INTO app.t VALUES (1)");
      target.execute(definition.formatted(3));
      servers.runMigration("start").assertSuccess();
      assertThat(servers.runMigration("cutover").exitCode()).isEqualTo(ExitCode.MISMATCH);
    }

    @Test
    void returnKeepsTurnstileWritableUntilAllRowsAreEqual() throws Exception {
      String keyless = createTable("keyless", Layout.KEYLESS);
      source.execute("CREATE TABLE app.narrowed (id int, year int, PRIMARY KEY (id, year))");
      target.execute("CREATE TABLE app.narrowed (id int PRIMARY KEY, year int)");
      servers.runMigration("start").assertSuccess();
      servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      // PostgreSQL can apply these only with an equality for json, and with all old columns.
      target.execute(
          "DELETE FROM app.keyless WHERE id = 1; INSERT INTO app.narrowed VALUES (1, 2)");
      target.execute("DELETE FROM app.narrowed");

      servers.executeOnBoth("CREATE TABLE app.late (id int PRIMARY KEY)");
      target.execute(
          "INSERT INTO app.late VALUES (1); ALTER PUBLICATION turnstile_migration ADD TABLE app.late");
      assertThat(servers.runMigration("cutover", "--back").output()).contains("is not copied yet");
      refreshReverseStream();

      String rewrite = formatChange(Change.REWRITE, keyless, false);
      CommandResult result =
          runWithChangeBeforePause(target, rewrite, "cutover", "--back", LONG_PAUSE);
      assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.MISMATCH);
      assertThat(servers.runMigration("cutover", "--back", LONG_PAUSE).exitCode())
          .isEqualTo(ExitCode.MISMATCH);
      assertThat(isWritable(target)).isTrue();

      source.execute(
          "BEGIN; SET LOCAL turnstile_migration.bypass_fence = on; UPDATE app.keyless SET v = v * 100; COMMIT");
      servers.runMigration("cutover", "--back", LONG_PAUSE).assertSuccess();
      assertEqualRows(target, source, rewrite);
      assertThat(source.query("SELECT FROM pg_opclass WHERE opcintype = 'json'::regtype"))
          .isEmpty();
    }

    @Test
    void fenceStaysClosedAcrossSchemaChanges() throws Exception {
      source.execute("CREATE SEQUENCE app.cycling MAXVALUE 3 CYCLE");
      target.execute("CREATE SEQUENCE app.cycling");
      servers.runMigration("start").assertSuccess();
      servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      servers.executeOnBoth("CREATE TABLE app.late (id serial PRIMARY KEY)");
      target.execute("ALTER PUBLICATION turnstile_migration ADD TABLE app.late");
      refreshReverseStream();
      target.execute("TRUNCATE app.probe RESTART IDENTITY; INSERT INTO app.late DEFAULT VALUES");
      waitUntil("the truncation has arrived", () -> !source.query("TABLE app.late").isEmpty());

      for (String sequence : List.of("app.cycling", "app.probe_id_seq", "app.late_id_seq")) {
        assertThat(source.tryExecute("SELECT nextval('" + sequence + "')"))
            .as(sequence)
            .isEqualTo("2200H");
      }
      for (String statements :
          List.of(
              "INSERT INTO app.late VALUES (7)",
              "SET LOCAL session_replication_role = replica; DELETE FROM app.probe",
              "ALTER TABLE app.probe DISABLE TRIGGER ALL; DELETE FROM app.probe",
              "DROP TRIGGER turnstile_migration ON app.probe; DELETE FROM app.probe",
              "CREATE TABLE app.copied AS SELECT 1")) {
        assertThat(source.tryExecute("DO $$BEGIN " + statements + "; END$$"))
            .as(statements)
            .isEqualTo("25006");
      }
      source.execute(
          "CREATE TEMPORARY TABLE report AS SELECT 1; DELETE FROM report; DROP TABLE report");

      servers.runMigration("cutover", "--back", LONG_PAUSE).assertSuccess();
      assertThat(source.query("SELECT nextval('app.cycling') FROM generate_series(1, 4)"))
          .containsExactly("1", "2", "3", "1");
    }

    @Test
    void turnstileKeepsThePublicationDuringAReturn() throws Exception {
      String table = createTable("t", Layout.KEYED);
      servers.runMigration("start").assertSuccess();
      servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      servers.runUntilQuery("COPY (", ports -> servers.runMigration(ports, "cutover", "--back"));
      for (Change change : List.of(Change.UNPUBLISH, Change.OMIT_UPDATES)) {
        assertThat(target.tryExecute(formatChange(change, table, false))).isEqualTo("55006");
      }
      servers.runMigration("cutover").assertSuccess();
      target.execute(formatChange(Change.UNPUBLISH, table, false));
    }

    @Test
    void addedTableRejectsWritesInTurnstile() throws Exception {
      servers.runMigration("start").assertSuccess();
      servers.executeOnBoth("CREATE TABLE app.late (id serial PRIMARY KEY)");
      source.execute("ALTER PUBLICATION turnstile_migration ADD TABLE app.late");
      target.execute("ALTER SUBSCRIPTION turnstile_migration REFRESH PUBLICATION");
      waitUntil(
          "the table is copied",
          () -> target.query("SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'").isEmpty());
      assertThat(target.tryExecute("INSERT INTO app.late VALUES (1)")).isEqualTo("25006");
      servers.runMigration("start").assertSuccess();
      assertThat(target.tryExecute("SELECT nextval('app.late_id_seq')")).isEqualTo("2200H");
    }

    @Test
    void otherPublicationsGetNoTableOfTheMigration() throws Exception {
      servers.executeOnBoth("CREATE PUBLICATION earlier FOR ALL TABLES");
      try {
        servers.runMigration("start").assertSuccess();
        servers.runMigration("cutover", LONG_PAUSE).assertSuccess();
        servers.executeOnBoth("CREATE PUBLICATION later FOR ALL TABLES");
        for (Database database : List.of(source, target)) {
          assertThat(database.query("SELECT tablename FROM pg_publication_tables"))
              .containsExactly("probe", "probe");
        }
        assertThat(source.query("SELECT name, last_value FROM turnstile_migration.sequences"))
            .containsExactly("\"app\".\"probe_id_seq\"|1");
      } finally {
        servers.executeOnBoth("DROP PUBLICATION IF EXISTS earlier, later");
      }
    }

    @Test
    void movesADatabaseWithOtherDefaults() throws Exception {
      source.execute("CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0");
      // In LATIN1 the first key is the shorter one, and in UTF-8 the second.
      String definition = "CREATE TABLE app.t (id int PRIMARY KEY, j jsonb, list jsonb[])";
      String document = "'{\"ää\": \"\\\\\", \"abc\": 1}'::jsonb";
      try (Connection latin =
          DriverManager.getConnection(
              servers.getPostgres().getJdbcUrl().replace("/postgres?", "/latin?"))) {
        Queries.execute(
            latin,
            """
            CREATE SCHEMA app; %s; INSERT INTO app.t VALUES (1, %s, ARRAY[%<s]), (2, NULL, NULL);
            ALTER DATABASE latin SET timezone = 'America/New_York'; ALTER DATABASE latin SET search_path = app, "A b";
            ALTER DATABASE latin SET idle_session_timeout = '1s'"""
                .formatted(definition, document));
      }
      target.execute("DROP TABLE app.probe; CREATE ROLE shop LOGIN;" + definition);
      var output = new StringBuilder();
      for (String verb : List.of("start", "cutover")) {
        var isDelayed = new AtomicBoolean();
        try (var proxy =
            new QueryProxy(
                sql -> {
                  if (sql.contains("RAISE read_only") && !isDelayed.getAndSet(true)) {
                    // This lets the idle session's timeout pass.
                    Thread.sleep(1500);
                  }
                  return QueryProxy.Action.FORWARD;
                })) {
          List<String> command =
              verb.equals("start")
                  ? servers.createCommand(servers.getPorts(), verb)
                  : servers.createCommand(servers.addListeners(proxy), verb, LONG_PAUSE);
          output.append(
              TestCluster.runCommand(
                      command.stream()
                          .map(argument -> argument.replace("dbname=postgres", "dbname=latin"))
                          .toArray(String[]::new))
                  .assertSuccess());
        }
      }
      List<String> settings =
          target.query("SELECT unnest(rolconfig) FROM pg_roles WHERE rolname = 'shop'");
      target.execute("ALTER ROLE turnstile RESET ALL; DROP ROLE shop");
      assertThat(settings)
          .as(output.toString())
          .containsExactlyInAnyOrder("timezone=America/New_York", "search_path=app, \"A b\"");
    }

    @Test
    void returnFindsAChangeThatPostgresHasSkipped() throws Exception {
      createTable("t", Layout.KEYLESS);
      servers.runMigration("start").assertSuccess();
      servers.runMigration("cutover", "--reverse", LONG_PAUSE).assertSuccess();
      String addition = formatChange(Change.ADD_COLUMN, "app.t", true);
      source.execute(addition);
      target.execute("DELETE FROM app.t WHERE id = 1");
      target.execute(addition);

      assertThat(servers.runMigration("cutover", "--back", LONG_PAUSE).exitCode())
          .isEqualTo(ExitCode.MISMATCH);
      assertThat(isWritable(target)).isTrue();
      assertThat(target.query("SELECT FROM pg_replication_slots")).hasSize(1);
    }

    @Test
    void newSequenceIsClosedInTurnstileAtOnce() throws Exception {
      servers.runMigration("start").assertSuccess();
      servers.executeOnBoth(
          "CREATE SEQUENCE app.late; CREATE TABLE app.added (id serial PRIMARY KEY)");
      target.execute(
          "CREATE SEQUENCE app.own INCREMENT -1 START -5; CREATE TABLE app.notes (id serial)");
      target.execute(
          "ALTER SEQUENCE app.own INCREMENT -2 MINVALUE -100; ALTER SEQUENCE app.added_id_seq AS bigint");
      for (String sequence : List.of("app.late", "app.added_id_seq", "app.own")) {
        assertThat(target.tryExecute("SELECT nextval('" + sequence + "')"))
            .as(sequence)
            .isEqualTo("2200H");
      }
      assertThat(target.tryExecute("INSERT INTO app.added VALUES (1)")).isEqualTo("25006");
      source.execute("ALTER PUBLICATION turnstile_migration ADD TABLE app.added");
      source.execute("SELECT nextval('app.late'); INSERT INTO app.added DEFAULT VALUES");
      target.execute("ALTER SUBSCRIPTION turnstile_migration REFRESH PUBLICATION");
      servers.runMigration("start").assertSuccess();

      // It also opens the objects that PostgreSQL lacks.
      servers.runMigration("cutover", LONG_PAUSE).assertSuccess();
      assertThat(target.query("SELECT nextval('app.late'), nextval('app.own')"))
          .containsExactly("2|-5");
      assertThat(target.query("INSERT INTO app.added DEFAULT VALUES RETURNING id"))
          .containsExactly("2");
      assertThat(target.query("INSERT INTO app.notes DEFAULT VALUES RETURNING id"))
          .containsExactly("1");

      // PostgreSQL fires no event trigger for this statement.
      source.execute("EXPLAIN ANALYZE CREATE TABLE app.explained AS SELECT 1 AS id");
      String state = source.tryExecute("INSERT INTO app.explained VALUES (2)");
      KnownIssue.expectFailure(() -> assertThat(state).isEqualTo("25006"));
    }

    @Test
    void newTableOfAnotherApplicationAcceptsWrites() throws Exception {
      target.execute("CREATE TABLE public.other (id int)");
      try {
        servers.runMigration("start").assertSuccess();
        target.execute("CREATE TABLE public.added (id serial); CREATE TABLE app.added (id int)");
        assertThat(target.tryExecute("INSERT INTO public.added DEFAULT VALUES")).isEmpty();
        assertThat(target.tryExecute("INSERT INTO app.added VALUES (1)")).isEqualTo("25006");
      } finally {
        target.execute("DROP TABLE IF EXISTS public.other, public.added");
      }
    }

    private void refreshReverseStream() throws Exception {
      source.execute("ALTER SUBSCRIPTION turnstile_migration REFRESH PUBLICATION");
      waitUntil(
          "the tables are copied",
          () -> source.query("SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'").isEmpty());
    }

    /** The change follows the comparison, and precedes the poll of the lag. */
    private CommandResult runWithChangeBeforePause(
        Database database, String statements, String... arguments) throws Exception {
      var hasCompared = new AtomicBoolean();
      return runWithChange(
          database,
          sql -> {
            hasCompared.compareAndSet(false, sql.startsWith("COPY"));
            return hasCompared.get() && sql.startsWith("SELECT pg_current_wal");
          },
          statements,
          arguments);
    }

    private CommandResult runWithChange(
        Database database, Predicate<String> isTrigger, String statements, String... arguments)
        throws Exception {
      var hasChanged = new AtomicBoolean();
      try (var proxy =
          new QueryProxy(
              sql -> {
                if (isTrigger.test(sql) && !hasChanged.getAndSet(true)) {
                  database.execute("BEGIN; SET LOCAL lock_timeout = 0;" + statements + "; COMMIT");
                }
                return QueryProxy.Action.FORWARD;
              })) {
        CommandResult result = servers.runMigration(servers.addListeners(proxy), arguments);
        assertThat(hasChanged).as(result.output()).isTrue();
        return result;
      }
    }

    private String createTable(String name, Layout layout) throws SQLException {
      String table = "app." + name;
      source.execute(
          (layout.definition + "; INSERT INTO @ (id, v) SELECT n, n FROM generate_series(1, 5) n")
              .replace("@", table));
      target.execute(
          (layout == Layout.PARTITIONED ? Layout.KEYED : layout).definition.replace("@", table));
      tables.add(table);
      return table;
    }

    private String formatChange(Change change, String table, boolean isForPostgres) {
      return change
          .statements
          .replace("@", table)
          .replace(
              "ALL_TABLES",
              String.join(", ", tables)
                  + (isForPostgres ? " WITH (publish_via_partition_root)" : ""));
    }

    private static boolean isWritable(Database database) {
      String state = database.tryExecute("DELETE FROM app.probe");
      assertThat(state).isIn("", "25006");
      return state.isEmpty();
    }

    private static void assertEqualRows(Database expected, Database actual, String description)
        throws SQLException {
      for (String table :
          expected.query(
              """
              SELECT 'app.' || relname FROM pg_class WHERE relnamespace = 'app'::regnamespace
                AND relkind IN ('r', 'p') AND NOT relispartition""")) {
        assertThat(actual.query("TABLE " + table))
            .as("table=%s %s", table, description)
            .containsExactlyInAnyOrderElementsOf(expected.query("TABLE " + table));
      }
    }
  }
}
