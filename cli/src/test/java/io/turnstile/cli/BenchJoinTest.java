package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The windows and mixes of {@code bench join}. */
final class BenchJoinTest {
  @Test
  void afterWindowFollowsTheNewReplicaProbe(@TempDir Path directory) throws IOException {
    Path timeSeriesFile = directory.resolve("series.jsonl");
    String options =
        "bench join --mix=random-update --nodes=1 --joiners=1 --rate=100 --clients-per-node=4 --data-size=1MiB --events=4 --seats=5000 --warmup=1s --before=1s --after=5s --capacity=3s --read-peak=1s --skip-probe --insecure";
    var arguments = new ArrayList<>(List.of(options.split(" ", -1)));
    arguments.addAll(List.of("--dir=" + directory, "--time-series=" + timeSeriesFile));

    String output = TestCluster.runCommand(arguments.toArray(String[]::new)).output();

    assertThat(output.lines().toList().getLast()).as(output).startsWith("{");
    JsonNode report = NodeClient.JSON.readTree(output.lines().toList().getLast());
    assertThat(report.get("correct").asBoolean()).as(output).isTrue();
    assertThat(report.at("/newReplica/writeLatency/count").asInt()).isPositive();
    assertThat(report.at("/capacity/joinerLatency/count").asInt()).isPositive();
    assertThat(report.get("readPeaks").findValuesAsString("name"))
        .containsExactly("strict-one", "strict-all", "stale-one", "stale-all");
    assertThat(report.get("after").get("durationSeconds").asInt()).isEqualTo(5);
    String windows =
        Files.readAllLines(timeSeriesFile).stream()
            .map(line -> NodeClient.JSON.readTree(line).get("window").asString() + " ")
            .collect(Collectors.joining());
    assertThat(windows).matches(".*DURING (PROBE ){6,}(AFTER ){5}");
  }

  @Test
  void refusesMixWithoutWrites() {
    TestCluster.CommandResult result = TestCluster.runCommand("bench", "join", "--mix=seat-map");
    assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(result.output())
        .contains("expected sale, shop, shop-covered, interactive or random-update");
  }
}
