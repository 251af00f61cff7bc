package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.join.JoinStatus.Phase;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A node with a full disk stops no writes on the others, and recovers by itself once freed. */
@Execution(ExecutionMode.CONCURRENT)
final class FullDiskTest {
  /** More than the 16 MiB of unwritten log that a node keeps in memory. */
  private static final long LOG_BYTES_WHILE_FULL = 48 << 20;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void sequencerWithAFullDiskHandsOverAndRecovers() throws Exception {
    cluster.create(/* isInsecure= */ true);
    SmallDisk disk = mountDisk(0);
    cluster.startNodes(3, 4 << 20);
    cluster.startLoad(ClientLoad.DEFAULT_WRITES_PER_SECOND, 1, 2);
    // Node 0 leads at first, unless a stall made it transfer the leadership.
    for (int leader = cluster.waitForSequencer(0, 1, 2);
        leader != 0;
        leader = cluster.waitForSequencer(0, 1, 2)) {
      cluster.kill(leader);
      cluster.startNode(leader);
      cluster.waitUntilStable();
    }
    disk.fill();
    cluster.waitForSequencer(1, 2);
    writeUntilNodeFallsBehind(0);
    disk.free();
    assertThat(cluster.waitUntilServing(0).copyRestartCount()).isZero();
    // The two remaining voters must include the one that was full.
    cluster.waitUntilStable();
    cluster.kill(2);
    cluster.getLoad().waitUntilWritesCommit();
    cluster.startNode(2);
    cluster.checkAllNodes();
  }

  @Test
  void joinerWithAFullDiskFinishesOnceItIsFreed() throws Exception {
    cluster.start(1, 24 << 20);
    cluster.startLoad();
    SmallDisk disk = mountDisk(1);
    ObservedJoin join = ObservedJoin.startHeldAt(cluster, 1, 50);
    disk.fill();
    join.releaseCopy();
    writeUntilNodeFallsBehind(1);
    assertThat(cluster.getStatus(1).phase()).isEqualTo(Phase.COPYING);
    disk.free();
    join.finish();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void replicaKilledWithAFullDiskRecovers() throws Exception {
    cluster.startWithOnlyVoter(1, 4 << 20);
    cluster.startLoad();
    SmallDisk disk = mountDisk(1);
    ObservedJoin.start(cluster, 1, NodeOptions.NONE).finish();
    disk.fill();
    writeUntilNodeFallsBehind(1);
    cluster.kill(1);
    // This start may fail or wait, but must not damage the directory.
    cluster.startNode(1);
    long listenCount = cluster.countLogLines(1, "Listening:");
    waitUntil(
        "the node exits or listens",
        () ->
            !cluster.getNode(1).isRunning()
                || cluster.countLogLines(1, "Listening:") > listenCount);
    cluster.getLoad().waitUntilWritesCommit();
    assertThat(cluster.isReady(1)).isFalse();
    disk.free();
    assertThat(ObservedJoin.restart(cluster, 1).finish().snapshotBytesReceived()).isZero();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  private SmallDisk mountDisk(int nodeIndex) throws Exception {
    return cluster.addResource(new SmallDisk(cluster.getNode(nodeIndex).getDataDirectory()));
  }

  private void writeUntilNodeFallsBehind(int nodeIndex) throws Exception {
    long appendedBytes = DataFiles.sumSizeBytes(getLogDirectory(nodeIndex));
    cluster.getLoad().appendLogBytes(LOG_BYTES_WHILE_FULL);
    cluster.getLoad().waitUntilWritesCommit();
    waitUntil(
        "node-" + nodeIndex + " reports the full disk",
        () -> cluster.countLogLines(nodeIndex, "No space left on device") > 0);
    assertThat(DataFiles.sumSizeBytes(getLogDirectory(nodeIndex)))
        .isLessThan(appendedBytes + LOG_BYTES_WHILE_FULL);
    cluster.checkMemory(nodeIndex, FaultCluster.MEMORY_BYTES);
  }

  private Path getLogDirectory(int nodeIndex) {
    return cluster.getNode(nodeIndex).getDataDirectory().resolve("log");
  }
}
