package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** {@code verify} on real nodes, whose shards were changed while they were stopped. */
final class VerifyTest {
  private interface EntryEditor {
    void editEntry(RocksDB database, byte[] key, byte[] value) throws RocksDBException;
  }

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void logArchiveAndOperatorDecideWhateverTheMajorityHas() throws Exception {
    LocalCluster cluster = testCluster.create(4, 5);
    cluster.waitUntilServing(
        cluster.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    LocalNode founder = cluster.getNode(0);
    executeSql(founder, "CREATE TABLE account (id int PRIMARY KEY, note text)");
    executeSql(
        founder,
        "INSERT INTO account SELECT n, 'right-' || n || ';' FROM generate_series(1, 100) n");
    executeSql(founder, "CREATE TABLE draft (note text); INSERT INTO draft VALUES ('right-draft')");
    List<LocalNode> nodes = addNodes(cluster, 3);
    // Only the founder's directory, which serves as the archive, keeps the log of those rows.
    testCluster.runClientCommand("node", "remove", "1").assertSuccess();
    waitUntil("the founder exits", founder::isRemoved);
    executeSql(
        nodes.getFirst(), "INSERT INTO account VALUES (201, 'right-201;'), (202, 'right-202;')");
    for (LocalNode node : nodes) {
      assertThat(countRightRows(node, "true")).isEqualTo(102);
    }
    cluster.stopAll();
    changeValue(nodes.get(2), "right-draft", "wrong-draft");
    changeValue(nodes.get(2), "right-201;", "wrong-201;");
    for (LocalNode node : nodes.subList(0, 2)) {
      changeValue(node, "right-202;", "wrong-202;");
      changeValue(node, "right-50;", "wrong-50;");
      // No log has ever written this row, whose ID is 228.
      editEntries(
          node,
          "right-100;",
          (database, key, value) -> database.put(flipLastByte(key, 0x80), value));
    }
    startNodes(cluster, nodes);

    try (Connection reader = testCluster.connect(nodes.getFirst());
        Connection writer = testCluster.connect(nodes.getFirst())) {
      reader.setAutoCommit(false);
      writer.setAutoCommit(false);
      assertThat(countRightRows(reader, "id = 2")).isOne();
      assertThat(countRightRows(writer, "id = 50")).isZero();
      Queries.execute(writer, "UPDATE account SET note = 'derived' WHERE id = 1");
      assertThat(runVerify(nodes, ExitCode.MISMATCH))
          .contains(
              "Keys that differed: 5. Repaired from the log: 2.",
              "No log has the last write of table account (50)",
              ": (50, wrong-50;)",
              ": (50, right-50;)");
      assertSqlState("40001", () -> countRightRows(reader, "id = 202"));
      assertSqlState("XX001", writer::commit);
    }
    assertSqlState("XX001", () -> executeSql(cluster.getNode(1), "SELECT * FROM draft"));
    executeSql(nodes.getFirst(), "DROP TABLE draft");
    cluster.stopAll();
    startNodes(cluster, nodes);
    addNodes(cluster, 1);
    nodes = cluster.getNodes().subList(1, 5);
    for (LocalNode node : nodes) {
      assertThat(countRightRows(node, "id IN (201, 202) OR id < 50")).isEqualTo(51);
      assertSqlState("XX001", () -> countRightRows(node, "id = 50"));
      assertSqlState("XX001", () -> countRightRows(node, "id BETWEEN 40 AND 60"));
      assertSqlState(
          "XX001", () -> executeSql(node, "SELECT id FROM account WHERE id < 60 ORDER BY id DESC"));
      assertSqlState("XX001", () -> executeSql(node, "INSERT INTO account VALUES (50, '')"));
      waitUntil("the node has the alert", () -> testCluster.getStatus(node).verifyMismatch());
    }

    assertThat(
            runVerify(nodes, ExitCode.MISMATCH, "--archive", founder.getDataDirectory().toString()))
        .contains("refuse with XX001: 1", "table account (228)");
    assertThat(runVerify(nodes, ExitCode.FAILURE, "--keep-node", "99")).contains("nodeId=99");
    int rightNodeId = testCluster.getStatus(nodes.get(2)).nodeId();
    runVerify(nodes, ExitCode.SUCCESS, "--keep-node", Integer.toString(rightNodeId));

    for (LocalNode node : nodes) {
      assertThat(countRightRows(node, "true")).isEqualTo(102);
      assertThat(countRightRows(node, "id > 202")).isZero();
      assertThat(testCluster.getStatus(node).verifyMismatch()).isFalse();
    }
    assertThat(runVerify(nodes, ExitCode.SUCCESS)).contains("4 of 4 nodes match");
  }

  @Test
  void stagedTransactionDoesNotCommitAValueThatWasRepaired() throws Exception {
    LocalCluster cluster = testCluster.start(2);
    List<LocalNode> nodes = cluster.getNodes();
    LocalNode wrong = nodes.getLast();
    executeSql(wrong, "CREATE TABLE account (id int PRIMARY KEY, note text, padding text)");
    executeSql(
        wrong,
        "INSERT INTO account SELECT n, 'right-' || n || ';' FROM generate_series(1, 12000) n");
    assertThat(countRightRows(wrong, "id = 6000")).isOne();
    cluster.stopAll();
    changeValue(wrong, "right-6000;", "wrong-6000;");
    startNodes(cluster, nodes);

    try (Connection writer = testCluster.connect(wrong)) {
      writer.setAutoCommit(false);
      Queries.execute(
          writer,
          """
          INSERT INTO account (id, padding) SELECT n, repeat('x.', 500) FROM generate_series(1, 12000) n
          ON CONFLICT (id) DO UPDATE SET padding = excluded.padding""");
      runVerify(nodes, ExitCode.MISMATCH);
      assertSqlState("40001", writer::commit);
    }
    assertThat(countRightRows(nodes.getFirst(), "id = 6000")).isOne();
  }

  @Test
  void indexThatContradictsItsTableIsRepairedOrRefused() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    List<LocalNode> nodes = List.of(node);
    executeSql(
        node,
        """
        CREATE TABLE seat (id int PRIMARY KEY, owner text, price int);
        CREATE INDEX by_owner ON seat (owner);
        CREATE UNIQUE INDEX by_upper ON seat (upper(owner), (price + 1)) WHERE price > 10;
        INSERT INTO seat SELECT n, 'buyer-' || n || ';', n FROM generate_series(1, 100) n""");
    runVerify(nodes, ExitCode.SUCCESS);
    node.stop();
    editEntries(node, "BUYER-20;", (database, key, _) -> database.delete(key));
    changeValue(node, "buyer-5;", "other-5;");
    editEntries(
        node,
        "buyer-7;",
        (database, key, value) -> {
          if (value.length == 0) {
            database.put(flipLastByte(key, 1), value);
          }
        });
    testCluster.restart(node);
    runVerify(nodes, ExitCode.SUCCESS, "--skip-indexes");

    assertThat(runVerify(nodes, ExitCode.MISMATCH))
        .contains(
            "by_upper contradicted table seat. Missing entries: 1. Extra entries: 0. The log has repaired",
            "by_owner contradicted table seat. Missing entries: 0. Extra entries: 1.",
            "index by_owner (buyer-7;, 6)");

    String query = "SELECT sum(id) FROM seat WHERE owner = ?";
    try (Connection connection = testCluster.connect(node)) {
      assertThat(
              Queries.queryLong(
                  connection, "SELECT count(*) FROM seat WHERE id = 5 AND owner LIKE 'buyer%'"))
          .isOne();
      assertThat(Queries.queryLong(connection, query, "buyer-8;")).isEqualTo(8);
      assertSqlState("XX001", () -> Queries.queryLong(connection, query, "buyer-7;"));
      runVerify(nodes, ExitCode.MISMATCH);
      Queries.execute(connection, "DROP INDEX by_owner; CREATE INDEX by_owner ON seat (owner)");
      assertThat(Queries.queryLong(connection, query, "buyer-7;")).isEqualTo(7);
    }
    runVerify(nodes, ExitCode.SUCCESS);
    assertThat(testCluster.getStatus(node).verifyMismatch()).isFalse();
  }

  private static List<LocalNode> addNodes(LocalCluster cluster, int count) throws Exception {
    List<LocalNode> nodes = cluster.addNodes(count, LocalCluster.NodeOptions.NONE);
    cluster.waitUntilServing(nodes, TestCluster.TIMEOUT);
    return nodes;
  }

  private static void startNodes(LocalCluster cluster, List<LocalNode> nodes) throws Exception {
    for (LocalNode node : nodes) {
      cluster.startNode(node, LocalCluster.NodeOptions.NONE);
    }
    cluster.waitUntilServing(nodes, TestCluster.TIMEOUT);
  }

  private String runVerify(List<LocalNode> nodes, int expectedExitCode, String... options) {
    CommandResult result =
        testCluster.runClientCommand(
            nodes, Stream.concat(Stream.of("verify"), Stream.of(options)).toArray(String[]::new));
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
    return result.output();
  }

  private void executeSql(LocalNode node, String sql) throws Exception {
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, sql);
    }
  }

  private long countRightRows(LocalNode node, String condition) throws Exception {
    try (Connection connection = testCluster.connect(node)) {
      return countRightRows(connection, condition);
    }
  }

  private static long countRightRows(Connection connection, String condition) throws SQLException {
    return Queries.queryLong(
        connection,
        "SELECT count(*) FROM account WHERE (" + condition + ") AND note LIKE 'right%'");
  }

  private static void assertSqlState(String expectedState, ThrowingCallable statement) {
    assertThatThrownBy(statement)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.toString()).isEqualTo(expectedState));
  }

  private static byte[] flipLastByte(byte[] key, int mask) {
    byte[] changed = key.clone();
    changed[key.length - 1] ^= (byte) mask;
    return changed;
  }

  static void changeValue(LocalNode node, String oldText, String newText) throws Exception {
    editEntries(
        node,
        oldText,
        (database, key, value) ->
            database.put(
                key, new String(value, ISO_8859_1).replace(oldText, newText).getBytes(ISO_8859_1)));
  }

  /** Calls {@code editor} for each entry of a stopped node whose key or value has {@code text}. */
  private static void editEntries(LocalNode node, String text, EntryEditor editor)
      throws Exception {
    int matchCount = 0;
    for (Path shard :
        new SystemDisk().listDirectory(node.getDataDirectory().resolve("shards"), "shard-\\d+")) {
      try (RocksDB database = ShardFiles.openDatabase(shard);
          RocksIterator entries = database.newIterator();
          var flushOptions = new FlushOptions()) {
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          if (new String(entries.key(), ISO_8859_1).contains(text)
              || new String(entries.value(), ISO_8859_1).contains(text)) {
            editor.editEntry(database, entries.key(), entries.value());
            matchCount++;
          }
        }
        database.flush(flushOptions);
      }
    }
    assertThat(matchCount).as("entries with text=%s", text).isPositive();
  }
}
