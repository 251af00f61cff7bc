package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.assertFails;
import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is ready has the source's rows, however often its copy was resumed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class SubscriptionCopyTest {
  private static final String INSERTION = "INSERT INTO t VALUES (-1)";

  /** A batch of the copy has about 900 rows with this value. */
  private static final String VALUE = "repeat('x', 1000)";

  /** A word whose order depends on case folding. */
  private static final String WORD =
      "translate(md5((%1$s)::text), '0123456789', 'aBcDeFgHiJ') || (%1$s)";

  /** {@code expression} maps distinct integers to distinct values. */
  private record KeyType(String sourceType, String targetType, String expression) {}

  private static final List<KeyType> KEY_TYPES =
      List.of(
          new KeyType("citext", "text", WORD),
          new KeyType("email", "text", WORD),
          new KeyType("citext[]", "text", "ARRAY[" + WORD + "]"),
          new KeyType("text COLLATE \"und-x-icu\"", "text", WORD),
          new KeyType("char(50)", "char(50)", WORD),
          new KeyType("varchar(50)", "text", WORD),
          new KeyType("int", "bigint", "(%1$s) * 7919 %% 100003"),
          new KeyType("numeric", "numeric", "(%1$s) / 8.0 - 100"),
          new KeyType("uuid", "uuid", "md5((%1$s)::text)::uuid"));

  /** The first column of a composite key has few values. */
  private static final List<KeyType> PREFIX_TYPES =
      List.of(
          new KeyType("int", "int", "(%1$s) %% 3"),
          new KeyType("citext", "text", "(ARRAY['a', 'B', 'c'])[(%1$s) %% 3 + 1]"),
          new KeyType("seat_size", "text", "(ARRAY['s', 'm', 'l']::size[])[(%1$s) %% 3 + 1]"));

  private record Table(String name, List<KeyType> key, int rowCount) {
    List<String> listKeyColumns() {
      return IntStream.range(0, key.size()).mapToObj(i -> "k" + i).toList();
    }

    String formatKeyColumns() {
      return String.join(", ", listKeyColumns());
    }

    String formatKeyValues(Object number) {
      return key.stream()
          .map(type -> type.expression.formatted(number))
          .collect(Collectors.joining(", "));
    }
  }

  private PostgresProcess postgres;
  private LocalCluster cluster;
  private SubscriptionPair pair;

  @BeforeAll
  void startServers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    postgres = new PostgresProcess(postgresDirectory);
    // In each round, a connection copies one batch.
    cluster =
        SubscriptionPair.startCluster(
            directory, new NodeOptions(List.of(), List.of("-Dturnstile.copyRoundMillis=0")));
    pair = new SubscriptionPair(postgres.connect(), SubscriptionPair.connect(cluster));
  }

  @AfterAll
  void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createPublication() throws SQLException {
    pair.executeOnSource(
        """
        CREATE EXTENSION citext; CREATE DOMAIN email AS citext;
        CREATE TYPE size AS ENUM ('s', 'm', 'l'); CREATE DOMAIN seat_size AS size;
        CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)""");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    pair.executeOnTarget("DROP SUBSCRIPTION IF EXISTS s");
    pair.executeOnBoth(
        "DROP PUBLICATION IF EXISTS p; DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void generatedTablesAreEqualOnceReady(long seed) throws Exception {
    var random = new Random(seed);
    List<Table> tables = new ArrayList<>();
    for (KeyType type : KEY_TYPES) {
      boolean isComposite = (tables.size() + seed) % 2 == 0;
      var table =
          new Table(
              "t" + tables.size(),
              isComposite ? List.of(chooseElement(random, PREFIX_TYPES), type) : List.of(type),
              // Above 8 MiB, a table has several parts.
              tables.size() < 2 && isComposite ? 11_000 : 2000);
      createTable(table, random);
      tables.add(table);
    }
    int logLength = readLog().length();
    pair.createSubscription(postgres.getConnectionString());
    int[] nextNumber = {20_000};
    pair.waitUntil(
        "every table is ready",
        () -> {
          for (Table table : tables) {
            pair.executeOnSource(generateChange(table, random, nextNumber[0]++));
          }
          return pair.isReady();
        });
    pair.waitForBarrier();
    for (Table table : tables) {
      pair.assertEqualRows(
          "SELECT %s, n, md5(v) FROM %s".formatted(table.formatKeyColumns(), table.name));
    }
    // The verification must not have been necessary.
    assertThat(readLog().substring(logLength)).doesNotContain("the copy of table");
  }

  private void createTable(Table table, Random random) throws SQLException {
    String key = table.formatKeyColumns();
    String identity =
        chooseElement(random, List.of("DEFAULT", "FULL", "USING INDEX " + table.name + "_key"));
    List<String> targetKeyColumns = new ArrayList<>(table.listKeyColumns());
    Collections.shuffle(targetKeyColumns, random);
    String targetKey = chooseElement(random, List.of("PRIMARY KEY", "UNIQUE"));
    StringBuilder sourceColumns = new StringBuilder();
    StringBuilder targetColumns = new StringBuilder();
    for (int i = 0; i < table.key.size(); i++) {
      sourceColumns.append("k%d %s NOT NULL, ".formatted(i, table.key.get(i).sourceType));
      targetColumns.append("k%d %s, ".formatted(i, table.key.get(i).targetType));
    }
    pair.executeOnSource(
        """
        CREATE TABLE %1$s (%2$s n int UNIQUE, v text, CONSTRAINT %1$s_key %3$s (%4$s));
        ALTER TABLE %1$s REPLICA IDENTITY %5$s;
        INSERT INTO %1$s SELECT %6$s, g, %7$s FROM generate_series(1, %8$d) g"""
            .formatted(
                table.name,
                sourceColumns,
                identity.startsWith("USING") ? "UNIQUE" : "PRIMARY KEY",
                key,
                identity,
                table.formatKeyValues("g"),
                VALUE,
                table.rowCount));
    pair.executeOnTarget(
        "CREATE TABLE %s (%s n int, v text, %s (%s))"
            .formatted(table.name, targetColumns, targetKey, String.join(", ", targetKeyColumns)));
  }

  private static String generateChange(Table table, Random random, int newNumber) {
    String condition = " WHERE n = " + random.nextInt(1, table.rowCount);
    String newKey = table.formatKeyValues(newNumber);
    return switch (random.nextInt(4)) {
      case 0 -> "INSERT INTO %s VALUES (%s, %d, 'new')".formatted(table.name, newKey, newNumber);
      case 1 -> "DELETE FROM " + table.name + condition;
      case 2 -> "UPDATE " + table.name + " SET v = '" + newNumber + "'" + condition;
      default ->
          "UPDATE %s SET (%s) = ROW(%s)%s"
              .formatted(table.name, table.formatKeyColumns(), newKey, condition);
    };
  }

  private static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Test
  void rowsThatViolateANarrowerTargetKeyKeepTheTableUnready() throws Exception {
    pair.executeOnSource(
        "CREATE TABLE t (id int, y int, PRIMARY KEY (id, y)); INSERT INTO t VALUES (1, 1), (1, 2)");
    pair.executeOnTarget("CREATE TABLE t (id int PRIMARY KEY, y int)");
    pair.createSubscription(postgres.getConnectionString());
    pair.waitForError("23505");
    // A round applies the tail before it copies, so one has failed between the two barriers.
    for (int id = 2; id <= 3; id++) {
      pair.executeOnSource("INSERT INTO t VALUES (" + id + ", 1)");
      pair.waitForBarrier();
    }
    assertThat(pair.isReady()).isFalse();
    pair.executeOnSource("DELETE FROM t WHERE y = 2");
    pair.waitUntilReady();
    pair.assertEqualRows("TABLE t");
  }

  @Test
  void deletionOfAMissingRowKeepsAnotherWithItsTargetKey() throws Exception {
    pair.executeOnSource(
        "CREATE TABLE t (id int, y int, PRIMARY KEY (id, y)); INSERT INTO t VALUES (1, 2)");
    pair.executeOnTarget("CREATE TABLE t (id int PRIMARY KEY, y int); INSERT INTO t VALUES (1, 1)");
    pair.executeOnTarget(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
            .formatted(postgres.getConnectionString()));
    pair.executeOnSource("DELETE FROM t");
    pair.waitUntil(
        "the deletion has ended",
        () -> !pair.readError().isEmpty() || query(pair.target(), "TABLE t").isEmpty());
    assertThat(query(pair.target(), "TABLE t")).containsExactly("1|1");
  }

  @Test
  void deletionWithoutTheRootsIdentityIsAnError() throws Exception {
    String columns = "(id int PRIMARY KEY, k int NOT NULL, v text, CONSTRAINT t_k UNIQUE (id, k))";
    pair.executeOnSource(
        """
        CREATE TABLE t %s PARTITION BY RANGE (id); ALTER TABLE t REPLICA IDENTITY USING INDEX t_k;
        CREATE TABLE t1 PARTITION OF t DEFAULT"""
            .formatted(columns));
    pair.executeOnTarget("CREATE TABLE t (id int, k int, v text, UNIQUE (id, k))");
    interruptCopy();
    pair.executeOnSource("DELETE FROM t WHERE id = 1");
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    pair.waitUntil(
        "the deletion is decided",
        () -> pair.isReady() || pair.readError().contains("replica identity"));
    assertThat(pair.isReady()).isFalse();
  }

  /** Each change is invisible to the stream. The last affects a row that the tail has added. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t1 WHERE id = 1",
        "INSERT INTO t1 VALUES (0, 0, '')",
        "UPDATE t1 SET k = 0 WHERE id = 3000"
      })
  void unpublishedChangeDuringTheCopyIsCopied(String change) throws Exception {
    pair.executeOnSource(
        """
        CREATE TABLE t (id int PRIMARY KEY, k int, v text) PARTITION BY RANGE (id);
        CREATE TABLE t1 PARTITION OF t DEFAULT;
        DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""");
    pair.executeOnTarget("CREATE TABLE t (id int PRIMARY KEY, k int, v text)");
    interruptCopy();
    pair.executeOnSource("INSERT INTO t VALUES (3000, 1, '')");
    pair.executeOnSource(
        "ALTER TABLE t DETACH PARTITION t1; %s; ALTER TABLE t ATTACH PARTITION t1 DEFAULT"
            .formatted(change));
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    pair.waitUntilReady();
    pair.assertEqualRows("SELECT id, k FROM t");
  }

  /** Each side needs several steps for its count. */
  @Test
  void countsTheRowsOfAnotherTurnstile(@TempDir Path directory) throws Exception {
    try (LocalCluster other = SubscriptionPair.startCluster(directory, NodeOptions.NONE)) {
      var otherPair = new SubscriptionPair(SubscriptionPair.connect(other), pair.target());
      otherPair.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY)");
      otherPair.executeOnSource(
          "INSERT INTO t SELECT generate_series(1, 25000); CREATE PUBLICATION p FOR TABLE t");
      int logLength = readLog().length();
      otherPair.createSubscription(
          "postgresql://turnstile@%s/turnstile".formatted(other.getNode(0).getSqlAddress()));
      otherPair.waitUntilReady();
      otherPair.assertEqualRows("TABLE t");
      assertThat(readLog().substring(logLength)).doesNotContain("the copy of table", "not counted");
      otherPair.executeOnTarget("DROP SUBSCRIPTION s");
    }
  }

  @Test
  void publicationWithoutDeletionsKeepsTheCopiedRows() throws Exception {
    pair.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, k int, v text)");
    pair.executeOnSource("ALTER PUBLICATION p SET (publish = 'insert')");
    interruptCopy();
    pair.executeOnSource("DELETE FROM t WHERE id = 1");
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    pair.waitUntilReady();
    assertThat(query(pair.target(), "SELECT count(*) FROM t")).containsExactly("2000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t DROP CONSTRAINT stop", "DROP SUBSCRIPTION s"})
  void clientsWriteOnlyAfterTheCopyHasEnded(String ending) throws Exception {
    pair.executeOnBoth("CREATE TABLE t (id int, k int, v text)");
    interruptCopy();
    pair.executeOnTarget("ALTER TABLE t READ ONLY; ALTER TABLE t READ WRITE");
    assertFails(() -> pair.executeOnTarget("INSERT INTO t VALUES (-1)"), "25006");
    pair.executeOnTarget(ending);
    pair.waitUntilReady();
    pair.executeOnTarget("INSERT INTO t VALUES (-1)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedCopyKeepsTheRowsOfAFormerSubscription(boolean isRefreshed) throws Exception {
    pair.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, k int, v text)");
    interruptCopy();
    applyRowOfSecondSubscription(INSERTION, isRefreshed);
    assertFails(() -> pair.executeOnTarget("INSERT INTO t VALUES (-2)"), "25006");
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntilReady();
    assertThat(query(pair.target(), "SELECT min(id), count(*) FROM t")).containsExactly("-1|2001");
    pair.executeOnTarget("INSERT INTO t VALUES (-2)");
  }

  /** With {@code UPDATE}, the table keeps its row count. */
  @ParameterizedTest
  @ValueSource(strings = {INSERTION, "UPDATE t SET id = -1"})
  void restartedKeylessCopyKeepsTheRowsOfAFormerSubscription(String change) throws Exception {
    pair.executeOnBoth("CREATE TABLE t (id int, k int, v text)");
    interruptCopy();
    applyRowOfSecondSubscription(change, false);
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntil(
        "the copy is decided", () -> pair.isReady() || pair.readError().startsWith("55000"));
    assertThat(query(pair.target(), "SELECT id FROM t WHERE id < 0")).containsExactly("-1");
  }

  /**
   * Disables {@code s}. A second subscription then applies the row with {@code id = -1}, which the
   * publication of {@code s} omits, and is dropped.
   *
   * @param isRefreshed whether a refresh first removes {@code t} from the second subscription
   */
  private void applyRowOfSecondSubscription(String change, boolean isRefreshed) throws Exception {
    pair.disableCopyWithRows("t");
    pair.executeOnSource("CREATE DATABASE second");
    try (Connection source =
        DriverManager.getConnection(postgres.getJdbcUrl().replace("/postgres?", "/second?"))) {
      var second = new SubscriptionPair(source, pair.target());
      second.executeOnSource(
          "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
      second.executeOnSource(
          "INSERT INTO t VALUES (%s)"
              .formatted(query(pair.target(), "SELECT min(id) FROM t").getFirst()));
      second.executeOnTarget(
          "CREATE SUBSCRIPTION second CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
              .formatted(postgres.getConnectionString().replace("=postgres", "=second")));
      second.executeOnSource(change);
      second.waitUntil(
          "the row is applied",
          () -> !query(pair.target(), "SELECT FROM t WHERE id < 0").isEmpty());
      if (isRefreshed) {
        second.executeOnSource("ALTER PUBLICATION p DROP TABLE t");
        second.executeOnTarget("ALTER SUBSCRIPTION second REFRESH PUBLICATION");
      }
      second.executeOnTarget("DROP SUBSCRIPTION second");
    }
    pair.executeOnSource("DROP DATABASE second WITH (FORCE)");
  }

  @Test
  void copyNeedsNoPrivilegeOnTheSchemaOfTheKeyType() throws Exception {
    pair.executeOnSource(
        """
        CREATE SCHEMA types; CREATE TYPE types.tier AS ENUM ('a', 'b');
        CREATE TABLE t (tier types.tier, id int, v text, PRIMARY KEY (tier, id));
        INSERT INTO t SELECT 'b', g, %s FROM generate_series(1, 2000) g;
        CREATE ROLE reader LOGIN REPLICATION PASSWORD 'reader';
        GRANT USAGE ON SCHEMA public TO reader; GRANT SELECT ON t TO reader"""
            .formatted(VALUE));
    pair.executeOnTarget("CREATE TABLE t (tier text, id int, v text, PRIMARY KEY (tier, id))");
    pair.createSubscription(
        postgres.getConnectionString().replace("user=test", "user=reader password=reader"));
    pair.waitUntil("the copy is decided", () -> pair.isReady() || !pair.readError().isEmpty());
    pair.assertEqualRows("SELECT tier, id FROM t");
  }

  /**
   * Fills {@code t}, whose copy then fails after a batch until its check {@code stop} is dropped.
   */
  private void interruptCopy() throws Exception {
    pair.executeOnSource(
        "INSERT INTO t SELECT g, g, " + VALUE + " FROM generate_series(1, 2000) g");
    pair.executeOnTarget("ALTER TABLE t ADD CONSTRAINT stop CHECK (id <> 1500)");
    pair.createSubscription(postgres.getConnectionString());
    pair.waitForError("23514");
  }

  private String readLog() throws Exception {
    return Files.readString(cluster.getNode(0).getLogFile());
  }
}
