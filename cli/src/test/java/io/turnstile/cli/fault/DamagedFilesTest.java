package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.ExitCode;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster;
import io.turnstile.cli.fault.DataFiles.Damage;
import io.turnstile.server.NodeStatus;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** P3 and P6: files change while their node is down. */
@Execution(ExecutionMode.CONCURRENT)
final class DamagedFilesTest {
  @RegisterExtension final FaultCluster cluster = new FaultCluster();
  @RegisterExtension final FaultCluster otherCluster = new FaultCluster();

  @Test
  void damagedPartialFileIsFetchedAgain() throws Exception {
    cluster.startWithOnlyVoter(1, 48 << 20);
    cluster.startLoad();
    for (Damage damage : Damage.values()) {
      ObservedJoin join = ObservedJoin.startHeld(cluster, 1, NodeOptions.NONE);
      join.waitForManifests();
      Path dataDirectory = cluster.getNode(1).getDataDirectory();
      // The first shard is a quarter of the copy, so it is not complete by then.
      while (cluster.getStatus(1).copiedBytes() < 3 << 20) {
        join.deliverBytes(256 << 10);
        Thread.sleep(50);
      }
      cluster.kill(1);
      List<Path> tables = DataFiles.findPartialTables(dataDirectory);
      assertThat(tables).isNotEmpty();
      for (Path table : tables) {
        DataFiles.damageFile(table, damage);
      }
      cluster.startNode(1);
      NodeStatus status = join.finish();
      assertThat(status.copyRestartCount()).as(status.lastRestartReason()).isZero();
    }
    assertThat(cluster.countLogLines(1, "Resuming shardIndex=")).isGreaterThanOrEqualTo(3);
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void shardDamagedAfterItsInstallationIsCopiedAgainBeforeTheJoinerServes() throws Exception {
    cluster.startWithOnlyVoter(1, 32 << 20, "--shards=16");
    cluster.startLoad();
    for (Damage damage : Damage.values()) {
      ObservedJoin join = ObservedJoin.startHeldAfterInstallation(cluster, 1);
      cluster.kill(1);
      DataFiles.damageFile(findLargestTable(1), damage);
      cluster.startNode(1);
      assertThat(join.finish().copyRestartCount()).as("restarts after damage=%s", damage).isOne();
    }
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void damagedShardOfAVoterIsCopiedAgainAndNeverRead() throws Exception {
    cluster.start(3, 16 << 20);
    cluster.startLoad();
    String query = "SELECT count(*) FROM order_history";
    long expectedCount;
    try (Connection connection = cluster.connect(0)) {
      expectedCount = Queries.queryLong(connection, query);
    }
    for (Damage damage : Damage.values()) {
      int nodeIndex = cluster.waitForSequencer(0, 1, 2);
      // Unlike a kill, this flushes the shards to table files.
      cluster.getNode(nodeIndex).stop();
      DataFiles.damageFile(findLargestTable(nodeIndex), damage);
      cluster.startNode(nodeIndex);
      waitUntil(
          "the damaged node scans its rows",
          () -> {
            try (Connection connection = cluster.connect(nodeIndex)) {
              assertThat(Queries.queryLong(connection, query)).isEqualTo(expectedCount);
              return true;
            } catch (SQLException e) {
              assertThat(e.getSQLState()).as(e.toString()).isIn("08001", "57P03");
              return false;
            }
          });
      assertThat(cluster.getStatus(nodeIndex).copyRestartCount()).as("damage=%s", damage).isOne();
      cluster.waitUntilStable();
    }
    cluster.checkAllNodes();
  }

  @Test
  void sourceRepairsADamagedBlockThatAJoinerRejects() throws Exception {
    cluster.start(2, 16 << 20);
    // Without load, no read or compaction finds the damage first.
    // A restart of one of two voters can cause an election, and joiners avoid the sequencer.
    flushByRestart(0);
    flushByRestart(1);
    int sourceIndex = 1 - cluster.waitForSequencer(0, 1);
    damageFlushedBlock(sourceIndex);
    assertThat(cluster.getStatus(sourceIndex).copyRestartCount()).isZero();

    cluster.startNode(2);
    assertThat(cluster.waitUntilServing(2).copyRestartCount()).isPositive();
    cluster.waitUntilCopyHasBegun(sourceIndex);
    assertThat(cluster.waitUntilServing(sourceIndex).copyRestartCount()).isOne();
    cluster.startLoad();
    cluster.checkAllNodesAndNoFailedWrite();
    assertThat(cluster.getStatus(sourceIndex).copyRestartCount()).isOne();
  }

  @Test
  void onlySourceReportsADamagedBlockAndKeepsServing() throws Exception {
    cluster.start(1, 16 << 20);
    damageBlockOfRunningNode(0);

    cluster.startNode(1);
    waitUntil(
        "the source logs the damage",
        () -> cluster.countLogLines(0, "is damaged, and no other node serves a copy") > 0);
    assertThat(cluster.readMetrics(0))
        .containsPattern("\nturnstile_storage_damage_reports_total [1-9]");
    assertThat(cluster.isReady(0)).isTrue();
    assertThat(cluster.isReady(1)).isFalse();
  }

  @Test
  void changedByteInALogSegmentIsRepairedAndNotPassedOn() throws Exception {
    cluster.start(3, 1 << 20);
    cluster.startLoad();
    ObservedJoin.start(cluster, 3, NodeOptions.NONE).finish();
    int damagedIndex = (cluster.waitForSequencer(0, 1, 2) + 1) % 3;
    Path logDirectory = cluster.getNode(damagedIndex).getDataDirectory().resolve("log");
    cluster.getNode(3).stop();
    cluster.getLoad().appendLogBytes(16 << 20);
    cluster.getNode(damagedIndex).stop();
    // The middle of the segment is among the batches that node 3 has missed.
    Path segment = DataFiles.getLargestFile(DataFiles.findFiles(logDirectory, ".log"));
    byte[] original = Files.readAllBytes(segment);
    DataFiles.damageFile(segment, Damage.ALTERED);
    cluster.startNode(damagedIndex);
    cluster.waitUntilServing(damagedIndex);

    // Node 3 can take the tail only from the damaged node, which has to read the changed byte.
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      if (nodeIndex != damagedIndex) {
        cluster.getNetwork().blockCalls(3, nodeIndex);
      }
    }
    ObservedJoin restart = ObservedJoin.restart(cluster, 3);
    long position = cluster.getStatus(damagedIndex).appliedPosition();
    cluster.waitForStatus(3, "receives the tail", status -> status.logBytesAppended() >= 16 << 20);
    assertThat(Arrays.copyOf(Files.readAllBytes(segment), original.length)).isEqualTo(original);
    cluster.getNetwork().heal();
    NodeStatus status = restart.finish();
    assertThat(status.appliedPosition()).isGreaterThan(position);
    assertThat(status.copyRestartCount()).as(status.lastRestartReason()).isZero();
    cluster.checkAllNodes();
  }

  @Test
  void voterWithDamagedStateFilesRecoversWithoutACopy() throws Exception {
    cluster.start(3, 1 << 20);
    cluster.startLoad();
    for (Damage damage : Damage.values()) {
      int nodeIndex = cluster.waitForSequencer(0, 1, 2);
      cluster.kill(nodeIndex);
      Path dataDirectory = cluster.getNode(nodeIndex).getDataDirectory();
      for (Path file :
          List.of(
              dataDirectory.resolve("membership"),
              dataDirectory.resolve("log/manifest"),
              DataFiles.getLargestFile(
                  DataFiles.findFiles(dataDirectory.resolve("consensus"), "")))) {
        DataFiles.damageFile(file, damage);
      }
      NodeStatus status = ObservedJoin.restart(cluster, nodeIndex).finish();
      assertThat(status.copyRestartCount()).as(status.lastRestartReason()).isZero();
      cluster.waitUntilStable();
    }
    cluster.checkAllNodes();
  }

  @Test
  void sequencerRestoredFromAnOldDiskCatchesUpBeforeItAnswers(@TempDir Path backupDirectory)
      throws Exception {
    cluster.start(3, 1 << 20);
    cluster.startLoad();
    int nodeIndex = cluster.waitForSequencer(0, 1, 2);
    Path dataDirectory = cluster.getNode(nodeIndex).getDataDirectory();
    Path oldDirectory = backupDirectory.resolve("data");
    cluster.pause(nodeIndex);
    TestCluster.copyDirectory(dataDirectory, oldDirectory);
    cluster.resume(nodeIndex);

    // These commits are on a bare majority, which includes the disk that is then replaced.
    int isolatedIndex = (nodeIndex + 1) % 3;
    cluster.waitUntilStable();
    cluster.getNetwork().partition(Set.of(isolatedIndex));
    try (Connection connection = cluster.connect(nodeIndex)) {
      Queries.execute(connection, "CREATE TABLE purchase (id int PRIMARY KEY)");
    }
    cluster.wipe(nodeIndex);
    Files.move(oldDirectory, dataDirectory);
    int holderIndex = (nodeIndex + 2) % 3;
    int holderNodeId = cluster.getStatus(holderIndex).nodeId();
    cluster.kill(holderIndex);
    cluster.getNetwork().resetLinks(isolatedIndex);
    cluster.getNetwork().heal();

    ObservedJoin restart = ObservedJoin.restart(cluster, nodeIndex);
    cluster.waitForStatus(
        nodeIndex,
        "names the missing voter",
        status -> status.waitReason().contains("from nodeIds=[" + holderNodeId + "]"));
    assertThat(cluster.isReady(nodeIndex)).isFalse();
    cluster.startNode(holderIndex);
    restart.finish();
    cluster.checkAllNodes();
    try (Connection connection = cluster.connect(nodeIndex)) {
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM purchase")).isZero();
    }
  }

  @Test
  void anotherClustersDirectoryIsRefusedAndKept() throws Exception {
    cluster.start(1, 1 << 20);
    cluster.startLoad();
    otherCluster.start(2, 1 << 20);
    otherCluster.startLoad();
    otherCluster.getNode(1).stop();
    Path foreignDirectory = otherCluster.getNode(1).getDataDirectory();
    List<Path> tables = DataFiles.findFiles(foreignDirectory, ".sst");
    assertThat(tables).isNotEmpty();

    cluster.startNode(1, new NodeOptions(List.of("--data-dir=" + foreignDirectory), List.of()));
    waitUntil("the node exits", () -> !cluster.getNode(1).isRunning());
    assertThat(cluster.getNode(1).getExitCode()).hasValue(ExitCode.FAILURE);
    assertThat(cluster.getNode(1).readLogTail()).contains("does not belong to the cluster");
    assertThat(DataFiles.findFiles(foreignDirectory, ".sst")).isEqualTo(tables);
    assertThat(cluster.getStatus(0).members()).hasSize(1);

    assertThat(ObservedJoin.restart(otherCluster, 1).finish().copyRestartCount()).isZero();
    otherCluster.checkAllNodes();
    ObservedJoin.restart(cluster, 1).finish();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  private void damageBlockOfRunningNode(int nodeIndex) throws Exception {
    flushByRestart(nodeIndex);
    damageFlushedBlock(nodeIndex);
  }

  /** Flushes the shards to table files, and empties the block cache. */
  private void flushByRestart(int nodeIndex) throws Exception {
    cluster.getNode(nodeIndex).stop();
    cluster.startNode(nodeIndex);
    cluster.waitUntilStable();
  }

  private void damageFlushedBlock(int nodeIndex) throws Exception {
    // A compaction that is due after that flush would find the damage before a joiner does.
    waitUntil(
        "compaction has ended",
        () -> {
          List<Path> tables = findTables(nodeIndex);
          Thread.sleep(3_000);
          return findTables(nodeIndex).equals(tables);
        });
    DataFiles.damageFile(findLargestTable(nodeIndex), Damage.ALTERED);
  }

  private Path findLargestTable(int nodeIndex) {
    return DataFiles.getLargestFile(findTables(nodeIndex));
  }

  private List<Path> findTables(int nodeIndex) {
    return DataFiles.findFiles(
        cluster.getNode(nodeIndex).getDataDirectory().resolve("shards"), ".sst");
  }
}
