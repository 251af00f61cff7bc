package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** P3: the log is purged while a node copies or is away. */
@Execution(ExecutionMode.CONCURRENT)
final class RetentionTest {
  private static final long RETENTION_BYTES = 8 << 20;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @BeforeEach
  void startCluster() throws Exception {
    cluster.startWithOnlyVoter(2, 24 << 20, "--shards=16", "--log-retention=" + RETENTION_BYTES);
    cluster.startLoad(ClientLoad.DEFAULT_WRITES_PER_SECOND, 0);
  }

  @Test
  void copyThatOutlastsTheRetentionFinishesWithBoundedSourceLogs() throws Exception {
    ObservedJoin join = ObservedJoin.startHeldAt(cluster, 2, 10);
    for (int round = 0; round < 3; round++) {
      cluster.getLoad().appendLogBytes(RETENTION_BYTES);
      join.deliverBytes(1 << 20);
    }
    waitUntilPurgedThrough(cluster.getStatus(2).barrierPosition(), 0, 1);
    for (int nodeIndex : List.of(0, 1)) {
      Path logDirectory = cluster.getNode(nodeIndex).getDataDirectory().resolve("log");
      waitUntil(
          "the log of node-" + nodeIndex + " is near its retention",
          () -> DataFiles.sumSizeBytes(logDirectory) < RETENTION_BYTES * 3 / 2);
    }
    NodeStatus during = cluster.getStatus(2);
    assertThat(during.phase()).isEqualTo(Phase.COPYING);
    assertThat(during.logBytesAppended()).isGreaterThan(3 * RETENTION_BYTES);
    NodeStatus after = join.finish();
    assertThat(after.copyRestartCount()).as(after.lastRestartReason()).isZero();
    for (int nodeIndex : List.of(0, 1)) {
      cluster.waitUntilSnapshotsAreDeleted(nodeIndex);
    }
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void joinerThatIsDownForLongerThanTheRetentionResumes() throws Exception {
    ObservedJoin join = ObservedJoin.startHeldAfterInstallation(cluster, 2);
    NodeStatus before = cluster.getStatus(2);
    cluster.kill(2);
    purgeCurrentPosition(0);
    cluster.startNode(2);

    cluster.waitForStatus(
        2,
        "reports its earlier progress",
        status ->
            status.installedShardCount() >= before.installedShardCount()
                && status.copiedBytes() >= before.copiedBytes() * 9 / 10);
    NodeStatus after = join.finish();
    assertThat(after.copyRestartCount()).as(after.lastRestartReason()).isZero();
    waitUntilPurgedThrough(before.barrierPosition(), 1);
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void resumePointPurgedEverywhereRestartsTheCopy() throws Exception {
    ObservedJoin join = ObservedJoin.startHeldAfterInstallation(cluster, 2);
    cluster.kill(2);
    long joinerPosition = cluster.getStatus(0).appliedPosition();
    cluster.getNode(1).stop();
    cluster.startNode(1);
    cluster.waitUntilServing(1);
    purgeCurrentPosition(0);
    assertThat(DataFiles.getLogStartPosition(cluster.getNode(1).getDataDirectory()))
        .as("the joiner's slot outlasts a restart of its holder")
        .isLessThanOrEqualTo(joinerPosition);
    String endpoints = "--endpoints=" + cluster.getNode(0).getHttpAddress();
    TestCluster.runCommand("log", "drop-slot", "joiner-3", endpoints).assertSuccess();
    purgeCurrentPosition(0, 1);
    cluster.startNode(2);
    NodeStatus status = join.finish();
    assertThat(status.copyRestartCount()).isPositive();
    assertThat(cluster.countLogLines(2, "Copying again every shard")).isOne();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void servingNodeCopiesAgainOnlyIfItFallsBehindTheRetention() throws Exception {
    cluster.kill(1);
    cluster.getLoad().waitUntilWritesCommit();
    NodeStatus afterRestart = ObservedJoin.restart(cluster, 1).finish();
    assertThat(afterRestart.snapshotBytesReceived()).isZero();

    cluster.getNetwork().partition(Set.of(1));
    purgeCurrentPosition(0);
    cluster.getNetwork().setCopyQuota(1, 0);
    cluster.getNetwork().heal();
    NodeStatus copying =
        cluster.waitForStatus(1, "copies again", status -> status.phase() == Phase.COPYING);
    assertThat(copying.lastRestartReason()).startsWith("every shard");
    assertThat(cluster.isReady(1)).isFalse();
    // The process is running, so this only observes its first reads.
    ObservedJoin.restart(cluster, 1).finish();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  private void purgeCurrentPosition(int... nodeIndexes) throws Exception {
    cluster.getLoad().waitUntilWritesCommit();
    long position = cluster.getStatus(0).appliedPosition();
    cluster.getLoad().appendLogBytes(2 * RETENTION_BYTES);
    waitUntilPurgedThrough(position, nodeIndexes);
  }

  private void waitUntilPurgedThrough(long position, int... nodeIndexes) throws Exception {
    for (int nodeIndex : nodeIndexes) {
      Path dataDirectory = cluster.getNode(nodeIndex).getDataDirectory();
      waitUntil(
          "node-" + nodeIndex + " purges position=" + position,
          () -> DataFiles.getLogStartPosition(dataDirectory) > position);
    }
  }
}
