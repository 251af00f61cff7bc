package io.turnstile.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.ExitCode;
import io.turnstile.cli.TestCluster;
import io.turnstile.server.NodeStatus;
import io.turnstile.snapshot.CopyLimit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A joiner that lacks disk space or descriptors says so, discards nothing, and continues later. */
@Execution(ExecutionMode.CONCURRENT)
final class LocalLimitsTest {
  private static final int JOINER = 1;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void joinerWithASmallDiskWaitsBeforeItsFirstChunk() throws Exception {
    cluster.start(1, 48 << 20);
    cluster.startLoad();
    Path dataDirectory = cluster.getNode(JOINER).getDataDirectory();
    SmallDisk disk = cluster.addResource(new SmallDisk(dataDirectory));
    // Enough for the log and the 64 MiB reserve, and not for the copy as well.
    disk.fillUntilFree(66 << 20);
    ObservedJoin join = ObservedJoin.restart(cluster, JOINER);

    NodeStatus waiting = waitForLimit(CopyLimit.DISK_SPACE);
    assertThat(waiting.waitReason())
        .contains(dataDirectory.toString(), "freeBytes=", "requiredBytes=");
    assertThat(waiting.snapshotBytesReceived()).isZero();
    assertThat(waiting.remainingMillis()).isNull();
    disk.free();
    assertThat(join.finish().copyRestartCount()).isZero();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void joinerWithoutDescriptorsKeepsItsChunks() throws Exception {
    cluster.start(1, 48 << 20);
    cluster.startLoad();
    ObservedJoin join = ObservedJoin.startHeldAt(cluster, JOINER, 50);
    long processId = cluster.getNode(JOINER).findProcess().orElseThrow().pid();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + processId + "/fd"))) {
      setDescriptorLimit(processId, descriptors.count() + 64);
    }

    assertThat(waitForLimit(CopyLimit.FILE_DESCRIPTORS).waitReason()).contains("ulimit -n");
    setDescriptorLimit(processId, 4096);
    NodeStatus status = join.finish();
    assertThat(status.copyRestartCount()).as(status.lastRestartReason()).isZero();
    assertThat(status.snapshotBytesReceived()).isLessThanOrEqualTo(status.totalBytes() * 11 / 10);
    cluster.checkAllNodesAndNoFailedWrite();
  }

  @Test
  void joinerWaitsWhileItsSourceHasFewFreeDescriptors() throws Exception {
    cluster.start(1, 8 << 20);
    long processId = cluster.getNode(0).findProcess().orElseThrow().pid();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + processId + "/fd"))) {
      setDescriptorLimit(processId, descriptors.count() + 70);
    }
    cluster.startNode(JOINER);

    var _ =
        cluster.waitForStatus(
            JOINER,
            "reports its source's descriptors",
            status -> status.waitReason().contains("too few free file descriptors"));
    setDescriptorLimit(processId, 4096);
    assertThat(cluster.waitUntilServing(JOINER).copyRestartCount()).isZero();
  }

  @Test
  void copyRateChangesWhileTheNodesRun() throws Exception {
    cluster.start(1, 48 << 20);
    assertThat(setCopyRate(0, "1KiB")).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(setCopyRate(0, "fast")).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(setCopyRate(0, "64KiB")).isEqualTo(ExitCode.SUCCESS);
    cluster.startNode(JOINER);
    assertThat(waitForLimit(CopyLimit.MAX_COPY_RATE).snapshotBytesReceived()).isLessThan(8 << 20);

    assertThat(setCopyRate(0, "unlimited")).isEqualTo(ExitCode.SUCCESS);

    assertThat(cluster.waitUntilServing(JOINER).copyRestartCount()).isZero();
  }

  private int setCopyRate(int nodeIndex, String rate) {
    return TestCluster.runCommand(
            "node",
            "set-copy-rate",
            rate,
            "--endpoints=" + cluster.getNode(nodeIndex).getHttpAddress())
        .exitCode();
  }

  private NodeStatus waitForLimit(CopyLimit limit) throws Exception {
    return cluster.waitForStatus(
        JOINER, "reports copyLimit=" + limit, status -> status.copyLimit() == limit);
  }

  private static void setDescriptorLimit(long processId, long descriptorCount) throws Exception {
    TestCluster.runSuccessfully(
        "prlimit", "--pid", Long.toString(processId), "--nofile=" + descriptorCount + ":");
  }
}
