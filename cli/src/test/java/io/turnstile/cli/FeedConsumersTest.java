package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.sql.access.FileRole;
import io.turnstile.workload.Queries;
import io.turnstile.workload.Tasks;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Unmodified Debezium, {@code pg_recvlogical} and a PostgreSQL subscriber start during the sale,
 * and follow it through the shipped HAProxy while nodes and consumers are killed.
 */
@Execution(ExecutionMode.CONCURRENT)
final class FeedConsumersTest {
  private static final Path DEBEZIUM_PROJECT = ClientCluster.SCRIPT_DIRECTORY.resolve("debezium");
  private static final Map<String, List<String>> KEY_COLUMNS_BY_TABLE =
      Map.of(
          "seats", List.of("event_id", "seat_id"),
          "orders", List.of("writer_id", "order_number"),
          "audit", List.of("writer_id", "attempt_number"),
          "notes", List.of("id"),
          "drafts", List.of("id"));
  private static final String OWN_TABLES =
      "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE drafts (id int PRIMARY KEY)";
  private static final String ADD_COLUMN = "ALTER TABLE notes ADD COLUMN rank int";
  private static final String LAST_NOTE = "the last note";

  /** The rest of its row, and the commit message of {@code pgoutput}. */
  private static final int MIN_BYTES_AFTER_LAST_NOTE = LAST_NOTE.length() + 27;

  private static final int LARGE_ROW_COUNT = 6_000;

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path postgresDirectory;

  private final HaProxy haProxy = new HaProxy();
  private LocalCluster cluster;
  private String password;
  private @Nullable Process sale;

  FeedConsumersTest() throws IOException {}

  @AfterEach
  void stopProcesses() {
    haProxy.close();
    if (sale != null) {
      sale.destroyForcibly().onExit().join();
    }
  }

  @Test
  void everyConsumerEndsWithExactlyTheRowsOfTheCluster() throws Exception {
    TestCluster.requireProgram("command -v haproxy");
    Path binaryDirectory = PostgresProcess.findBinaryDirectory();
    Future<String> build =
        Tasks.start(
            "build",
            () ->
                TestCluster.runSuccessfully(
                    "mvn", "-B", "-q", "-f", DEBEZIUM_PROJECT.toString(), "compile"));
    startSale();
    Tasks.getResult(build);
    TableCopies received = createSlotAndCopyTables("receiver");
    try (var debezium = startDebezium();
        var receiver = startReceiver(binaryDirectory);
        var subscriber = new PostgresProcess(postgresDirectory)) {
      subscribe(subscriber);
      waitUntilAllConsumersAdvance();

      // The load's first chunks precede the faults, and its commit follows them.
      LocalNode sequencer = testCluster.waitForSequencer();
      try (Connection load = testCluster.connect(sequencer)) {
        load.setAutoCommit(false);
        Queries.execute(
            load,
            "INSERT INTO notes SELECT n, repeat(md5(n::text), 32) FROM generate_series(100, 99 + "
                + LARGE_ROW_COUNT
                + ") n");
        // HAProxy sends no new connection to the sequencer, so the other two have all consumers.
        for (LocalNode node : cluster.getNodes()) {
          if (!node.equals(sequencer)) {
            killAndRestart(node);
          }
        }
        load.commit();
      }
      debezium.killProcess();
      receiver.killProcess();
      subscriber.crashAndRestart();
      try (Connection connection = subscriber.connect()) {
        Queries.execute(connection, ADD_COLUMN);
      }
      execute("UPDATE notes SET id = -id WHERE id % 1000 = 1");
      execute("TRUNCATE drafts; INSERT INTO drafts VALUES (7)");
      execute(ADD_COLUMN);
      execute("UPDATE notes SET rank = id WHERE id < 200; DELETE FROM notes WHERE id > 5000");
      killAndRestart(testCluster.waitForSequencer());
      waitUntilAllConsumersAdvance();

      stopSale();
      execute("INSERT INTO notes VALUES (0, '" + LAST_NOTE + "')");
      TableCopies expected;
      try (Connection connection = testCluster.connect(cluster.getNode(0))) {
        expected = new TableCopies(KEY_COLUMNS_BY_TABLE).readTables(connection);
      }
      try (Connection connection = subscriber.connect()) {
        waitUntil(
            "the subscriber has the last note",
            () -> !query(connection, "SELECT FROM notes WHERE id = 0").isEmpty());
        assertThat(
                new TableCopies(KEY_COLUMNS_BY_TABLE)
                    .readTables(connection)
                    .listDifferences(expected))
            .isEmpty();
      }
      waitUntilLastNoteIsWritten(receiver);
      applyMessages(receiver, received);
      assertThat(received.listDifferences(expected)).isEmpty();
      waitUntilLastNoteIsWritten(debezium);
      assertThat(applyEvents(debezium).listDifferences(expected)).isEmpty();
    }
  }

  private void startSale() throws Exception {
    cluster = testCluster.start(3);
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    SecretsGenerator.setUser(secrets, "feed", FileRole.REPLICATION);
    password = secrets.readPassword("feed");
    haProxy.start(cluster, directory);
    String urls =
        cluster.getNodes().stream()
            .map(node -> node.getSqlAddress().toString())
            .collect(Collectors.joining(","));
    TestCluster.runCommand(
            "workload",
            "init",
            "--urls",
            urls,
            "--secrets-dir",
            secrets.path().toString(),
            "--data-size=1MiB",
            "--events=4",
            "--seats=2000")
        .assertSuccess();
    execute(
        OWN_TABLES + "; INSERT INTO notes VALUES (1, 'first'); INSERT INTO drafts VALUES (1), (2)");
    execute(
        "CREATE PUBLICATION sale FOR TABLE " + String.join(", ", KEY_COLUMNS_BY_TABLE.keySet()));
    testCluster.waitUntilAllVote();
    sale =
        new ProcessBuilder(
                TestCluster.LAUNCHER,
                "workload",
                "run",
                "--urls",
                urls,
                "--secrets-dir",
                secrets.path().toString(),
                "--rate=300",
                "--clients-per-node=8",
                "--warmup=0s",
                "--duration=10m")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("sale.log").toFile())
            .start();
    waitUntil("the sale runs", () -> countAuditRows() > 100);
  }

  /** A commit that the sale has sent can outlive its process, but not its session. */
  private void stopSale() throws Exception {
    Objects.requireNonNull(sale).destroyForcibly().onExit().join();
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      waitUntil(
          "the sale's sessions have ended",
          () ->
              query(
                      connection,
                      "SELECT FROM pg_stat_activity WHERE usename <> 'feed' AND pid <> pg_backend_pid()")
                  .isEmpty());
    }
  }

  private TableCopies createSlotAndCopyTables(String slotName) throws Exception {
    try (var feed = new FeedClient(cluster.getJdbcUrl(cluster.getNode(1)))) {
      Queries.execute(feed.getConnection(), "BEGIN");
      Queries.execute(
          feed.getConnection(),
          "CREATE_REPLICATION_SLOT " + slotName + " LOGICAL pgoutput USE_SNAPSHOT");
      return new TableCopies(KEY_COLUMNS_BY_TABLE).readTables(feed.getConnection());
    }
  }

  private FeedConsumer startDebezium() throws IOException {
    Path properties =
        Files.writeString(
            directory.resolve("debezium.properties"),
            """
            name=sale
            connector.class=io.debezium.connector.postgresql.PostgresConnector
            offset.storage.file.filename=%s
            offset.flush.interval.ms=200
            database.hostname=127.0.0.1
            database.port=%d
            database.user=feed
            database.password=%s
            database.dbname=turnstile
            database.sslmode=require
            plugin.name=pgoutput
            publication.name=sale
            publication.autocreate.mode=disabled
            table.include.list=public\\\\.(%s)
            topic.prefix=sale
            skipped.operations=none
            tombstones.on.delete=false
            converter.schemas.enable=false
            status.update.interval.ms=200
            slot.retry.delay.ms=200
            errors.retry.delay.initial.ms=200
            retriable.restart.connector.wait.ms=200
            """
                .formatted(
                    directory.resolve("offsets"),
                    haProxy.getPort(),
                    password,
                    String.join("|", KEY_COLUMNS_BY_TABLE.keySet())));
    return new FeedConsumer(
        directory,
        "debezium",
        file ->
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                DEBEZIUM_PROJECT.resolve("target/classes")
                    + ":"
                    + DEBEZIUM_PROJECT.resolve("target/dependency/*"),
                "example.EventWriter",
                properties.toString(),
                file.toString()));
  }

  private FeedConsumer startReceiver(Path binaryDirectory) {
    return new FeedConsumer(
        directory,
        "receiver",
        file ->
            new ProcessBuilder(
                binaryDirectory.resolve("pg_recvlogical").toString(),
                "--dbname=" + formatConnectionString(),
                "--slot=receiver",
                "--start",
                "--no-loop",
                "--status-interval=1",
                "--fsync-interval=1",
                "--option=proto_version=1",
                "--option=publication_names=sale",
                "--file=" + file));
  }

  /** Creates the tables with {@code pg_dump}, and returns once their copies have ended. */
  private void subscribe(PostgresProcess subscriber) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "pg_dump",
                "--schema-only",
                "--no-owner",
                "--no-publications",
                "--dbname=" + formatConnectionString()));
    KEY_COLUMNS_BY_TABLE.keySet().forEach(name -> command.add("--table=" + name));
    String schema =
        TestCluster.runSuccessfully(command.toArray(String[]::new)).replaceAll("(?m)^\\\\.*", "");
    try (Connection connection = subscriber.connect()) {
      Queries.execute(connection, schema);
      Queries.execute(
          connection,
          "CREATE SUBSCRIPTION subscriber CONNECTION '"
              + formatConnectionString()
              + "' PUBLICATION sale");
      waitUntil(
          "the subscriber has copied its tables",
          () ->
              query(connection, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'")
                  .isEmpty());
    }
  }

  private String formatConnectionString() {
    return "host=127.0.0.1 port=%d dbname=turnstile user=feed password=%s sslmode=require"
        .formatted(haProxy.getPort(), password);
  }

  private void killAndRestart(LocalNode node) throws Exception {
    node.kill();
    testCluster.restart(node);
    testCluster.waitUntilAllVote();
  }

  /** Waits until each consumer has confirmed a commit that follows this call. */
  private void waitUntilAllConsumersAdvance() throws Exception {
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      String lsn = query(connection, "SELECT pg_current_wal_lsn()").getFirst();
      waitUntil(
          "every consumer confirms " + lsn,
          () ->
              query(
                      connection,
                      "SELECT slot_name FROM pg_replication_slots WHERE active AND confirmed_flush_lsn > '"
                          + lsn
                          + "'")
                  .containsAll(List.of("debezium", "receiver", "subscriber")));
    }
  }

  private long countAuditRows() throws Exception {
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      return Queries.queryLong(connection, "SELECT count(*) FROM audit");
    }
  }

  private void execute(String sql) throws Exception {
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, sql);
    }
  }

  private static void waitUntilLastNoteIsWritten(FeedConsumer consumer) throws Exception {
    waitUntil(
        "the consumer has written the last note",
        () -> {
          for (Path file : consumer.listOutputFiles().reversed()) {
            String text = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1);
            int index = text.indexOf(LAST_NOTE);
            if (index >= 0
                && text.indexOf('\n', index) >= 0
                && text.length() - index > MIN_BYTES_AFTER_LAST_NOTE) {
              return true;
            }
          }
          Thread.sleep(100);
          return false;
        });
  }

  /** Applies each complete transaction once, and fails unless every change fits the rows before. */
  private static void applyMessages(FeedConsumer receiver, TableCopies tables) throws IOException {
    long appliedLsn = 0;
    for (Path file : receiver.listOutputFiles()) {
      ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(file));
      var parser = new PgOutputParser();
      List<PgOutputParser.Message> transaction = new ArrayList<>();
      try {
        for (; input.hasRemaining(); input.get()) {
          parser.parseMessage(input).ifPresent(transaction::add);
          if (!transaction.isEmpty() && transaction.getLast().type() == 'C') {
            if (transaction.getLast().endLsn() > appliedLsn) {
              appliedLsn = transaction.getLast().endLsn();
              transaction.forEach(message -> applyMessage(message, tables));
            }
            transaction.clear();
          }
        }
      } catch (BufferUnderflowException _) {
        // It was killed inside a message, and has not confirmed that transaction.
      }
    }
  }

  private static void applyMessage(PgOutputParser.Message message, TableCopies tables) {
    for (String name : message.tableNames()) {
      if (message.type() == 'T') {
        tables.truncateTable(name);
      }
      if (message.type() == 'U' || message.type() == 'D') {
        assertThat(
                tables.deleteRow(
                    name, message.oldRow().isEmpty() ? message.newRow() : message.oldRow()))
            .as(message::format)
            .isTrue();
      }
      if (message.type() == 'U' || message.type() == 'I') {
        assertThat(tables.putRow(name, message.newRow())).as(message::format).isTrue();
      }
    }
  }

  /** Debezium repeats the events since its last stored offset, in their order. */
  private static TableCopies applyEvents(FeedConsumer debezium) throws IOException {
    var tables = new TableCopies(KEY_COLUMNS_BY_TABLE);
    var mapper = new JsonMapper();
    int snapshotCount = 0;
    for (Path file : debezium.listOutputFiles()) {
      String text = Files.readString(file);
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        JsonNode event = mapper.readTree(line);
        if (event.get("source").get("snapshot").asString().equals("first")) {
          assertThat(++snapshotCount).as("a second snapshot would hide a gap").isOne();
        }
        String name = event.get("source").get("table").asString();
        switch (event.get("op").asString()) {
          case "t" -> tables.truncateTable(name);
          case "d" -> tables.deleteRow(name, toRow(event.get("before")));
          default -> tables.putRow(name, toRow(event.get("after")));
        }
      }
    }
    return tables;
  }

  private static Map<String, String> toRow(JsonNode object) {
    return object.properties().stream()
        .filter(field -> !field.getValue().isNull())
        .collect(Collectors.toMap(Map.Entry::getKey, field -> field.getValue().asString()));
  }
}
