package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

@Execution(ExecutionMode.CONCURRENT)
final class OperationsTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void verifyFindsAChangedRowAndRemovalEndsItsNode() throws Exception {
    LocalCluster cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    LocalNode node = cluster.getNode(2);
    int nodeId = testCluster.getStatus(node).nodeId();
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY, owner text)");
      Queries.execute(
          connection, "INSERT INTO seat SELECT n, 'buyer' FROM generate_series(1, 200) n");
    }
    assertThat(testCluster.runClientCommand("verify").exitCode()).isEqualTo(ExitCode.SUCCESS);

    node.stop();
    assertThat(testCluster.runClientCommand("verify").exitCode())
        .isEqualTo(ExitCode.CONNECTION_FAILURE);
    CommandResult list = testCluster.runClientCommand("node", "list");
    assertThat(list.exitCode()).isEqualTo(ExitCode.CONNECTION_FAILURE);
    assertThat(list.output()).contains("UNREACHABLE");

    changeLastValue(node.getDataDirectory().resolve("shards/shard-1"));
    testCluster.restart(node);
    CommandResult verify = testCluster.runClientCommand("verify");
    assertThat(verify.exitCode()).as(verify.output()).isEqualTo(ExitCode.MISMATCH);
    assertThat(verify.output()).containsPattern("\n" + nodeId + " +DIFFERS .* shards \\[1]");
    assertThat(verify.output()).contains("Keys that differed: 1. Repaired from the log: 1.");
    assertThat(testCluster.runClientCommand("verify").exitCode()).isEqualTo(ExitCode.SUCCESS);

    assertThat(testCluster.runClientCommand("node", "remove", "99").exitCode())
        .isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(testCluster.runClientCommand("node", "remove", Integer.toString(nodeId)).exitCode())
        .isEqualTo(ExitCode.SUCCESS);
    waitUntil("the removed node exits", node::isRemoved);
    assertThat(testCluster.runClientCommand("verify").output()).contains("2 of 2 nodes match");
    testCluster.restart(node);
    assertThat(node.isRemoved()).isTrue();

    new SystemDisk().deleteRecursively(node.getDataDirectory());
    testCluster.restart(node);
    assertThat(testCluster.runClientCommand("verify").output()).contains("3 of 3 nodes match");
  }

  @Test
  void vacuumFullRemovesADeletedRowFromTheFilesOfEveryNode() throws Exception {
    LocalCluster cluster = testCluster.start(2);
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY, owner text UNIQUE)");
      Queries.execute(connection, "INSERT INTO seat VALUES (1, 'former buyer'), (2, 'buyer')");
      // This flushes the row, which saves waiting for the flush interval.
      Queries.execute(connection, "VACUUM FULL");
      waitUntil(
          "both nodes store the row, its index entry and the index's statistics",
          () -> countEntries(cluster) == 6);
      Queries.execute(connection, "DELETE FROM seat WHERE id = 1");
      Queries.execute(connection, "VACUUM (FULL, ANALYZE) seat");
      waitUntil("no table file holds the row", () -> countEntries(cluster) == 0);
    }
    assertThat(testCluster.runClientCommand("verify").exitCode()).isEqualTo(ExitCode.SUCCESS);
  }

  /** Counts the deleted buyer's entries in all table files; -1 if a file disappears meanwhile. */
  private static int countEntries(LocalCluster cluster) {
    int entryCount = 0;
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      Path shards = cluster.getNode(nodeIndex).getDataDirectory().resolve("shards");
      for (Path shard : new SystemDisk().listDirectory(shards, "shard-\\d+")) {
        for (Path table : new SystemDisk().listDirectory(shard, "\\d+\\.sst")) {
          try {
            entryCount += ShardFiles.countEntries(table, "former buyer");
          } catch (RocksDBException _) {
            return -1;
          }
        }
      }
    }
    return entryCount;
  }

  @Test
  void verifyTakesNoStartingEndpointForAnotherCluster() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    String unusedAddress = cluster.planNode(2).getPeerAddress().toString();
    LocalNode joiner =
        cluster
            .addNodes(1, new LocalCluster.NodeOptions(List.of("--join", unusedAddress), List.of()))
            .getFirst();
    waitUntil(
        "the joiner answers",
        () -> cluster.getClient().findStatus(joiner.getHttpAddress()).isPresent());

    CommandResult verify = testCluster.runClientCommand("verify");

    assertThat(verify.exitCode()).as(verify.output()).isEqualTo(ExitCode.CONNECTION_FAILURE);
    assertThat(verify.output()).contains("1 of 1 nodes match", joiner.getHttpAddress().toString());
  }

  /** Changes stored data without a checksum error, which no digest of applied writes detects. */
  private static void changeLastValue(Path shardDirectory) throws Exception {
    try (RocksDB database = ShardFiles.openDatabase(shardDirectory);
        RocksIterator iterator = database.newIterator()) {
      iterator.seekToLast();
      byte[] value = iterator.value();
      value[value.length - 1] ^= 1;
      database.put(iterator.key(), value);
      database.compactRange();
    }
  }
}
