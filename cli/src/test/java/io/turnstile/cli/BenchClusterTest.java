package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.Json;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.benchmark.ClusterReport;
import io.turnstile.workload.benchmark.ReadPeak;
import io.turnstile.workload.load.LatencySummary;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bench cluster} with loopback ports as its machines. */
final class BenchClusterTest {
  @TempDir private Path directory;
  private final int basePort = LocalCluster.findFreeBasePort(24);

  @Test
  void mergesTheLoadOfAllMachinesAndChecksEveryNode() {
    Path secretsDirectory = directory.resolve("secrets");
    TestCluster.runCommand("secrets", "create", "--dir=" + secretsDirectory).assertSuccess();
    String options =
        "--nodes=%s,%s --joiners=%s,%s --secrets-dir=%s --mix=shop --rate=200 --clients-per-node=2 --slow-per-thousand=0 --data-size=1MiB --events=4 --seats=2000 --warmup=1s --before=1s --control=2s --capacity=3s --read-peak=1s --after=1s --peak=1s --start-flag=--memory=1GiB"
            .formatted(
                getMachine(0), getMachine(1), getMachine(2), getMachine(3), secretsDirectory);

    List<String> outputs =
        Tasks.mapInParallel(List.of(0, 1, 2, 3), index -> runMachine(index, options).output());

    String lastLine = outputs.getFirst().lines().toList().getLast();
    assertThat(lastLine).as("%s", outputs).startsWith("{");
    ClusterReport report = Json.parse(lastLine, ClusterReport.class);
    assertThat(report.correct()).as(outputs.getFirst()).isTrue();
    assertThat(report.check().snapshotCount())
        .as("each node, and two first reads of each joiner")
        .isEqualTo(8);
    assertThat(report.joins().joinerSeconds()).hasSize(2).allMatch(seconds -> seconds > 0);
    assertThat(report.joins().probe().linkBytesPerSecond()).isPositive();
    assertThat(report.whole().operationCounts()).containsKeys("SHOP_BUY", "SHOP_REFUND");
    assertThat(report.windows().keySet())
        .containsExactly(
            "before",
            "control",
            "during",
            "capacity",
            "strict-one",
            "strict-all",
            "stale-one",
            "stale-all",
            "after",
            "peak");
    assertThat(report.joins().capacity().joinerLatency().count()).isPositive();
    assertThat(report.joins().capacity().existingNodeLatency().count()).isPositive();
    assertThat(report.joins().readPeaks()).map(ReadPeak::replicaCount).containsExactly(1, 2, 1, 2);
    ClusterReport.Window during = report.windows().get("during");
    List<Long> writeCounts =
        during.machineWriteLatencies().stream().map(LatencySummary::count).toList();
    assertThat(writeCounts).map(Long::signum).containsExactly(1, 1, 0, 0);
    assertThat(during.load().writeLatency().count())
        .isEqualTo(writeCounts.get(0) + writeCounts.get(1));
    assertThat(during.machines()).allMatch(machine -> machine.nodeCores() > 0);
  }

  @Test
  void failsOnAllMachinesIfTheirOptionsDiffer() {
    List<TestCluster.CommandResult> results =
        Tasks.mapInParallel(
            List.of(0, 1),
            index ->
                runMachine(
                    index,
                    "--insecure --nodes=%s,%s --rate=%d"
                        .formatted(getMachine(0), getMachine(1), 100 + index)));

    assertThat(results).allMatch(result -> result.exitCode() == ExitCode.FAILURE);
    assertThat(results.getFirst().output()).contains("has other options");
  }

  private String getMachine(int index) {
    return "127.0.0.1:" + (basePort + 6 * index);
  }

  private TestCluster.CommandResult runMachine(int index, String options) {
    return TestCluster.runCommand(
        "bench cluster --timeout=3m --index=%d --dir=%s %s"
            .formatted(index, directory.resolve("machine-" + index), options)
            .split(" ", -1));
  }
}
