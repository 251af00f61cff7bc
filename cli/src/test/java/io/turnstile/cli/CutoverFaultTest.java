package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.MigrationServers.Database;
import io.turnstile.cli.QueryProxy.Action;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.workload.Tasks;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A proxy resets the connection of one query of a cutover, and delivers that query late. After each
 * later change, both sides get a write: at most one accepts it, and no accepted one is lost.
 *
 * <p>{@code -Dturnstile.test.queryStride=1} tries every query instead of a sample.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class CutoverFaultTest {
  /** More than either direction sends if nothing fails. */
  private static final int MAX_QUERY_COUNT = 240;

  private static final long SEED = Long.getLong("turnstile.seed", 1);
  private static final int QUERY_STRIDE = Integer.getInteger("turnstile.test.queryStride", 60);
  private static final String[] FORWARD = {"cutover", "--reverse", "--max-pause=2m"};
  private static final String[] BACK = {"cutover", "--back", "--max-pause=2m"};

  /** When the server gets the held query. */
  enum Delivery {
    BEFORE_NEXT_QUERY,
    /** While the command recovers, after a random number of its queries. */
    DURING_RECOVERY,
    AFTER_REPETITION,
    /** The command sends nothing more, and the query arrives during the repetition. */
    AFTER_KILL
  }

  private MigrationServers servers;
  private Database source;
  private Database target;
  private final List<String> acceptedIds = new ArrayList<>();

  @BeforeAll
  void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    servers =
        new MigrationServers(directory, PostgresProcess.findBinaryDirectory(), NodeOptions.NONE);
    source = servers.getSource();
    target = servers.getTarget();
  }

  @AfterAll
  void stopServers() throws Exception {
    servers.close();
  }

  @BeforeEach
  void startMigration() throws Exception {
    servers.resetDatabases();
    acceptedIds.clear();
    servers.executeOnBoth(
        "CREATE TABLE app.sales (id serial PRIMARY KEY); CREATE TABLE app.archive (id int PRIMARY KEY)");
    servers.runMigration("start").assertSuccess();
  }

  static IntStream listQueryIndexes() {
    return IntStream.iterate(
        Math.floorMod(SEED + 40, QUERY_STRIDE), i -> i < MAX_QUERY_COUNT, i -> i + QUERY_STRIDE);
  }

  @ParameterizedTest
  @MethodSource("listQueryIndexes")
  void faultAtAnyQueryLeavesAtMostOneWriter(int queryIndex) throws Exception {
    var random = new Random(SEED * MAX_QUERY_COUNT + queryIndex);
    for (String[] arguments : List.of(FORWARD, BACK)) {
      var queryCount = new AtomicInteger();
      moveWritesThroughFault(
          arguments,
          _ -> queryCount.getAndIncrement() == queryIndex,
          Delivery.values()[random.nextInt(Delivery.values().length)],
          random.nextInt(1, 30));
    }
    assertCleanReturn();
  }

  /** The forward query is the decision, and the backward one makes Turnstile writable again. */
  @ParameterizedTest
  @EnumSource
  void lateQueryThatOpensTurnstileHasNoEffect(Delivery delivery) throws Exception {
    for (String[] arguments : List.of(FORWARD, BACK)) {
      moveWritesThroughFault(arguments, sql -> sql.contains(" READ WRITE;"), delivery, 6);
    }
    assertCleanReturn();
  }

  @Test
  void lateQueryThatClosesASideHasNoEffect() throws Exception {
    moveWritesThroughFault(
        FORWARD, sql -> sql.contains("RAISE read_only"), Delivery.AFTER_REPETITION, 0);
    moveWritesThroughFault(
        BACK, sql -> sql.contains("\" READ ONLY;"), Delivery.DURING_RECOVERY, 12);
    assertCleanReturn();
  }

  @Test
  void abandonedReturnKeepsAnOperatorsReadOnlyTable() throws Exception {
    servers.runMigration(FORWARD).assertSuccess();
    target.execute("ALTER TABLE app.archive READ ONLY");
    runUntilKill(BACK, "\"sales\" READ WRITE;");
    assertThat(listWriters()).isEmpty();

    assertThat(servers.runMigration("cutover").assertSuccess())
        .contains("Turnstile accepts writes");

    assertThat(listWriters()).containsExactly(target);
    assertThat(target.tryExecute("INSERT INTO app.archive VALUES (1)")).isEqualTo("25006");
  }

  @Test
  void repetitionAfterADroppedSubscriptionReopensPostgres() throws Exception {
    runUntilKill(FORWARD, " READ WRITE;");
    target.execute("DROP SUBSCRIPTION turnstile_migration");

    CommandResult result = servers.runMigration("cutover");

    assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.FAILURE);
    assertThat(listWriters()).containsExactly(source);
  }

  @Test
  void commandsForAnotherDatabaseFail() throws Exception {
    source.execute("CREATE DATABASE other");
    for (String verb : List.of("start", "cutover")) {
      CommandResult result =
          TestCluster.runCommand(
              servers.createCommand(servers.getPorts(), verb).stream()
                  .map(argument -> argument.replace("dbname=postgres", "dbname=other"))
                  .toArray(String[]::new));
      assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.FAILURE);
    }
    assertThat(listWriters()).containsExactly(source);
  }

  @Test
  void silentFollowerDoesNotProlongThePause() throws Exception {
    var isStopped = new AtomicBoolean();
    try (var proxy =
        new QueryProxy(
            sql -> {
              // The tables are closed before the sequence.
              if (sql.contains("INCREMENT BY")) {
                servers.getNode().sendSignal("STOP");
                isStopped.set(true);
              }
              return Action.FORWARD;
            })) {
      MigrationServers.Ports ports = servers.addListeners(proxy);
      var command =
          Tasks.start("cutover", () -> servers.runMigration(ports, "cutover", "--max-pause=3s"));
      try {
        TestCluster.waitUntil(
            "PostgreSQL accepts writes again",
            () -> (isStopped.get() || command.isDone()) && tryWrite(source));
      } finally {
        servers.getNode().sendSignal("CONT");
      }
      CommandResult result = Tasks.getResult(command);
      assertThat(result.exitCode()).as(result.output()).isEqualTo(ExitCode.TIMEOUT);
    }
  }

  private void runUntilKill(String[] arguments, String sqlPart) throws Exception {
    assertThat(
            servers
                .runUntilQuery(sqlPart, ports -> servers.runMigration(ports, arguments))
                .exitCode())
        .isNotZero();
  }

  private void moveWritesThroughFault(
      String[] arguments, Predicate<String> isFaulty, Delivery delivery, int delayQueryCount)
      throws Exception {
    Database newWriter = List.of(arguments).contains("--back") ? source : target;
    var fault = new Fault(isFaulty, delivery, delayQueryCount);
    try (QueryProxy proxy = fault.proxy) {
      MigrationServers.Ports ports = servers.addListeners(proxy);
      CommandResult result = servers.runMigration(ports, arguments);
      String description = "delivery=%s sql=%s\n%s".formatted(delivery, fault.heldSql, result);
      if (result.exitCode() == ExitCode.SUCCESS) {
        assertThat(listWriters()).as(description).containsExactly(newWriter);
      } else if (!fault.isKilled) {
        assertThat(listWriters()).as(description).hasSize(1);
      }
      fault.isRepetition = true;
      fault.isKilled = false;
      result = servers.runMigration(ports, arguments);
      if (result.output().contains("another migrate command is running")) {
        // The session of the held query has the lock, until it ends.
        proxy.deliverHeldQueries();
        result = servers.runMigration(ports, arguments);
      }
      assertThat(result.exitCode()).as("%s\n%s", description, result).isZero();
      proxy.deliverHeldQueries();
      assertThat(listWriters()).as(description).containsExactly(newWriter);
      assertThat(newWriter.query("SELECT id FROM app.sales"))
          .as(description)
          .containsExactlyInAnyOrderElementsOf(acceptedIds);
    }
  }

  private final class Fault {
    private final QueryProxy proxy = new QueryProxy(this::interceptQuery);
    private final Predicate<String> isFaulty;
    private final Delivery delivery;
    private int remainingQueryCount;
    private boolean wasChange;
    private volatile @Nullable String heldSql;
    private volatile boolean isKilled;
    private volatile boolean isRepetition;

    Fault(Predicate<String> isFaulty, Delivery delivery, int delayQueryCount) {
      this.isFaulty = isFaulty;
      this.delivery = delivery;
      remainingQueryCount =
          switch (delivery) {
            case BEFORE_NEXT_QUERY -> 0;
            case DURING_RECOVERY, AFTER_KILL -> delayQueryCount;
            case AFTER_REPETITION -> Integer.MAX_VALUE;
          };
    }

    private Action interceptQuery(String sql) throws Exception {
      if (isKilled) {
        return Action.REFUSE;
      }
      if (heldSql == null && !isRepetition && isFaulty.test(sql)) {
        heldSql = sql;
        isKilled = delivery == Delivery.AFTER_KILL;
        return Action.HOLD;
      }
      if (heldSql != null && remainingQueryCount-- == 0) {
        proxy.deliverHeldQueries();
        wasChange = true;
      }
      // A query that only reads changes neither side's access.
      if (wasChange) {
        assertThat(listWriters()).as("heldSql=%s sql=%s", heldSql, sql).hasSizeLessThan(2);
      }
      wasChange = heldSql != null && !sql.startsWith("SELECT ");
      return Action.FORWARD;
    }
  }

  private void assertCleanReturn() throws SQLException {
    for (Database database : List.of(source, target)) {
      assertThat(
              database.query(
                  """
                  SELECT slot_name FROM pg_replication_slots WHERE NOT temporary
                  UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT subname FROM pg_subscription"""))
          .as(database.name())
          .isEmpty();
    }
  }

  private List<Database> listWriters() throws SQLException {
    List<Database> writers = new ArrayList<>();
    for (Database database : List.of(source, target)) {
      if (tryWrite(database)) {
        writers.add(database);
      }
    }
    return writers;
  }

  private boolean tryWrite(Database database) throws SQLException {
    try {
      acceptedIds.addAll(database.query("INSERT INTO app.sales DEFAULT VALUES RETURNING id"));
      return true;
    } catch (SQLException e) {
      if (!e.getSQLState().equals("25006")) {
        throw e;
      }
      return false;
    }
  }
}
