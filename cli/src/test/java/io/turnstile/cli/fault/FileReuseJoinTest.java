package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.ShardFiles;
import io.turnstile.cli.TestCluster;
import io.turnstile.cli.fault.DataFiles.Damage;
import io.turnstile.server.NodeStatus;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * P2 and P3: a node copies only the files that it does not hold, whatever happened to its old ones.
 */
@Execution(ExecutionMode.CONCURRENT)
final class FileReuseJoinTest {
  private static final long RETENTION_BYTES = 4 << 20;
  private static final int SOURCE = 0;
  private static final int REPLICA = 1;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void staleReplicaReusesItsIntactFilesAndLosesWhatWasDeleted() throws Exception {
    // About ten full table files, of which later compactions rewrite only those at the ends.
    cluster.startWithOnlyVoter(1, 176 << 20, "--shards=1", "--log-retention=" + RETENTION_BYTES);
    createTableAndStartLoad();
    waitUntilHistoryIsCompacted();
    checkRejoinWithDamagedFiles(5);
  }

  /** Compactions decide how many files stay shared, so fewer than five can be damaged. */
  @Test
  void staleReplicaReusesTheIntactFilesOfSeveralShards() throws Exception {
    cluster.startWithOnlyVoter(1, 96 << 20, "--log-retention=" + RETENTION_BYTES);
    createTableAndStartLoad();
    checkRejoinWithDamagedFiles(1);
  }

  private void createTableAndStartLoad() throws Exception {
    executeOnSource("CREATE TABLE dropped (id int PRIMARY KEY)");
    executeOnSource("INSERT INTO dropped SELECT * FROM generate_series(1, 100)");
    cluster.startLoad();
  }

  private void checkRejoinWithDamagedFiles(int minDamagedCount) throws Exception {
    ObservedJoin.start(cluster, REPLICA, NodeOptions.NONE).finish();
    cluster.getNode(REPLICA).stop();
    executeOnSource("DROP TABLE dropped");
    executeOnSource("DELETE FROM order_history WHERE order_id < 100");
    purgeCurrentPosition();

    List<Path> tables = findSharedTables();
    assertThat(tables).hasSizeGreaterThan(minDamagedCount);
    int damagedCount = tables.size() > 5 ? 5 : Math.min(3, tables.size() - 1);
    long damagedBytes =
        tables.stream().limit(damagedCount).mapToLong(DataFiles::getSizeBytes).sum();
    List<Damage> damages = List.of(Damage.ALTERED, Damage.TRUNCATED, Damage.DELETED);
    for (int i = 0; i < Math.min(damagedCount, damages.size()); i++) {
      DataFiles.damageFile(tables.get(i), damages.get(i));
    }
    if (damagedCount == 5) {
      swapFiles(tables.get(3), tables.get(4));
    }
    NodeStatus status = ObservedJoin.restart(cluster, REPLICA).finish();

    assertThat(status.reusedBytes())
        .isPositive()
        .isLessThan(status.totalBytes() - damagedBytes / 2);
    assertThat(status.snapshotBytesReceived())
        .isLessThanOrEqualTo((status.totalBytes() - status.reusedBytes()) * 11 / 10);
    try (Connection connection = cluster.connect(REPLICA)) {
      assertThat(
              Queries.queryLong(
                  connection, "SELECT count(*) FROM order_history WHERE order_id < 100"))
          .isZero();
      assertThatThrownBy(() -> Queries.queryLong(connection, "SELECT count(*) FROM dropped"))
          .hasMessageContaining("does not exist");
    }
    cluster.checkAllNodesAndNoFailedWrite();
    assertThat(cluster.getStatus(REPLICA).copyRestartCount()).isEqualTo(status.copyRestartCount());
  }

  @Test
  void copiesOfOneStaleVolumeBecomeNewReplicas() throws Exception {
    cluster.startWithOnlyVoter(1, 96 << 20, "--shards=1", "--log-retention=" + RETENTION_BYTES);
    cluster.startLoad();
    waitUntilHistoryIsCompacted();
    int originalNodeId = ObservedJoin.start(cluster, REPLICA, NodeOptions.NONE).finish().nodeId();
    cluster.getNode(REPLICA).stop();
    purgeCurrentPosition();

    List<ObservedJoin> joins = new ArrayList<>();
    for (int nodeIndex : List.of(2, 3)) {
      TestCluster.copyDirectory(
          cluster.getNode(REPLICA).getDataDirectory(),
          cluster.getNode(nodeIndex).getDataDirectory());
      joins.add(ObservedJoin.restart(cluster, nodeIndex));
    }
    for (ObservedJoin join : joins) {
      NodeStatus status = join.finish();
      assertThat(status.nodeId()).isGreaterThan(originalNodeId);
      assertThat(status.reusedBytes()).isGreaterThan(status.totalBytes() / 4);
    }
    ObservedJoin.restart(cluster, REPLICA).finish();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void damagedFileOfAServingNodeIsFetchedWithoutTheRestOfItsShard() throws Exception {
    cluster.startWithOnlyVoter(1, 96 << 20);
    cluster.startLoad();
    ObservedJoin.start(cluster, REPLICA, NodeOptions.NONE).finish();
    // The node would otherwise resume the snapshot that it keeps for other joiners.
    cluster.waitUntilSnapshotsAreDeleted(REPLICA);
    cluster.getNode(REPLICA).stop();
    DataFiles.damageFile(findSharedTables().getFirst(), Damage.ALTERED);
    cluster.startNode(REPLICA);

    cluster.waitUntilCopyHasBegun(REPLICA);
    NodeStatus status = cluster.waitUntilServing(REPLICA);
    assertThat(status.reusedBytes()).isPositive();
    assertThat(status.copyRestartCount()).isOne();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void onlyVoterKeepsServingWhenItsScrubFindsDamage() throws Exception {
    // So few rows leave too few files for a compaction, which would read the damaged block.
    cluster.start(1, 1 << 20);
    cluster.startNode(REPLICA, new NodeOptions(List.of("--never-vote"), List.of()));
    cluster.waitUntilServing(REPLICA);
    cluster.kill(SOURCE);
    Path shardsDirectory = cluster.getNode(SOURCE).getDataDirectory().resolve("shards");
    DataFiles.damageFile(
        DataFiles.getLargestFile(DataFiles.findFiles(shardsDirectory, ".sst")), Damage.ALTERED);

    cluster.startNode(SOURCE);
    waitUntil(
        "the voter logs the damage or exits",
        () ->
            cluster.countLogLines(SOURCE, "is damaged, and no other node") > 0
                || !cluster.getNode(SOURCE).isRunning());

    assertThat(cluster.getNode(SOURCE).isRunning()).isTrue();
    executeOnSource("CREATE TABLE created_after_damage (id int PRIMARY KEY)");
    assertThat(cluster.getStatus(SOURCE).copyRestartCount()).isZero();
  }

  @Test
  void joinerKeepsItsCompleteFilesWhenItsSourceRestarts() throws Exception {
    cluster.start(1, 96 << 20, "--shards=1");
    cluster.startLoad();
    ObservedJoin join = ObservedJoin.startHeld(cluster, REPLICA, NodeOptions.NONE);
    long totalBytes = cluster.waitUntilCopyHasBegun(REPLICA).totalBytes();
    join.deliverBytes(totalBytes * 9 / 10);
    cluster.getNode(SOURCE).stop();
    // The sockets' buffers can hold the rest of the snapshot.
    var _ = cluster.getNetwork().resetLinks(REPLICA);
    cluster.startNode(SOURCE);

    NodeStatus status = join.finish();
    assertThat(status.copyRestartCount()).isOne();
    assertThat(status.reusedBytes()).isPositive();
    assertThat(status.snapshotBytesReceived())
        .isLessThanOrEqualTo(totalBytes + status.totalBytes() - status.reusedBytes());
    cluster.checkAllNodes();
  }

  private void executeOnSource(String statement) throws Exception {
    try (Connection connection = cluster.connect(SOURCE)) {
      Queries.execute(connection, statement);
    }
  }

  private void purgeCurrentPosition() throws Exception {
    long position = cluster.getStatus(SOURCE).appliedPosition();
    cluster.getLoad().appendLogBytes(2 * RETENTION_BYTES);
    waitUntil(
        "the source purges position=" + position,
        () -> DataFiles.getLogStartPosition(cluster.getNode(SOURCE).getDataDirectory()) > position);
  }

  /**
   * Waits until 3/4 of the table bytes of the source's only shard are in the last level. Later
   * compactions then rewrite the files at the ends of {@code order_history}, and not the others.
   */
  private void waitUntilHistoryIsCompacted() throws Exception {
    // Purging requires a flush, so no row of the bulk load remains in a memtable.
    purgeCurrentPosition();
    Path shardsDirectory = cluster.getNode(SOURCE).getDataDirectory().resolve("shards");
    Path databaseDirectory = DataFiles.findFiles(shardsDirectory, ".sst").getFirst().getParent();
    waitUntil(
        "3/4 of the table bytes are in the last level of " + databaseDirectory,
        () -> readLastLevelFraction(databaseDirectory) >= 0.75);
  }

  /** Returns the last level's fraction of the table bytes, or 0 if the database fails to open. */
  private static double readLastLevelFraction(Path databaseDirectory) {
    try (RocksDB database = ShardFiles.openReadOnly(databaseDirectory)) {
      long lastLevelBytes = 0;
      long totalBytes = 0;
      for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
        lastLevelBytes +=
            table.level() == ShardFiles.getLevelCount(table.columnFamilyName()) - 1
                ? table.size()
                : 0;
        totalBytes += table.size();
      }
      return (double) lastLevelBytes / totalBytes;
    } catch (RocksDBException e) {
      assertThat(e.getStatus() == null ? null : e.getStatus().getCode())
          .as("the options of ShardFiles must match the database: %s", e)
          .isNotEqualTo(Status.Code.InvalidArgument);
      // A concurrent compaction has deleted a file that the manifest listed.
      return 0;
    }
  }

  /**
   * Returns the replica's table files that the source has too, from the smallest to the largest.
   */
  private List<Path> findSharedTables() throws IOException {
    Path replicaDirectory = cluster.getNode(REPLICA).getDataDirectory().resolve("shards");
    Path sourceDirectory = cluster.getNode(SOURCE).getDataDirectory().resolve("shards");
    List<Path> tables = new ArrayList<>();
    for (Path table : DataFiles.findFiles(replicaDirectory, ".sst")) {
      Path sourceTable = sourceDirectory.resolve(replicaDirectory.relativize(table));
      if (DataFiles.getSizeBytes(sourceTable) == DataFiles.getSizeBytes(table)) {
        tables.add(table);
      }
    }
    tables.sort(Comparator.comparingLong(DataFiles::getSizeBytes));
    return tables;
  }

  private static void swapFiles(Path first, Path second) throws IOException {
    Path temporary = first.resolveSibling("swapped");
    Files.move(first, temporary);
    Files.move(second, first);
    Files.move(temporary, second);
  }
}
