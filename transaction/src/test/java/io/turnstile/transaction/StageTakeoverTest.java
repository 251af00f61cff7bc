package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StageTakeoverTest {
  private static final int NODE_COUNT = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void liveOwnersKeepTheirStagesAfterAnOutage(long seed) {
    var cluster = new TestCluster(seed, NODE_COUNT, 1024, StagingTest.LIMITS);
    List<Transaction> loads = new ArrayList<>();
    for (int nodeIndex = 1; nodeIndex < NODE_COUNT; nodeIndex++) {
      Transaction load = cluster.beginStrict(nodeIndex);
      load.put(createKey(nodeIndex, 0), new byte[500]);
      cluster.simulation.await(load.stageWritesIfNeeded());
      loads.add(load);
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));

    // The model's leader never steps down, so only its end leaves the cluster without a sequencer.
    cluster.nodes.getFirst().environment.kill();
    cluster.simulation.runFor(Duration.ofSeconds(90));
    cluster.electLeader(1, Duration.ZERO);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    for (int nodeIndex = 1; nodeIndex < NODE_COUNT; nodeIndex++) {
      cluster.simulation.await(loads.removeFirst().commit());
      assertThat(TestKeys.countRows(cluster.beginStrict(1), nodeIndex)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 15})
  void repeatedOutagesDeleteOnlyTheStagesOfADeadOwner(int connectedSeconds) {
    var cluster = new TestCluster(1, NODE_COUNT, 1024, StagingTest.LIMITS);
    Transaction liveLoad = stageRow(cluster, 2);
    Map<byte[], byte[]> expectedContents =
        new TreeMap<>(cluster.nodes.get(1).replica.getContents());
    stageRow(cluster, 3);
    cluster.nodes.get(3).environment.kill();
    // The model's leader never loses its own session, so it must not maintain stages.
    cluster.nodes.getFirst().origin.setNotServingReason(Optional.of("test"));

    // The live load expires after five minutes.
    for (int seconds = 0; seconds < 200; seconds += 8 + connectedSeconds) {
      cluster.links.isolateHost("node0");
      cluster.simulation.runFor(Duration.ofSeconds(8));
      cluster.links.unblockAll();
      cluster.simulation.runFor(Duration.ofSeconds(connectedSeconds));
    }

    assertThat(cluster.nodes.get(1).replica.getContents().keySet())
        .containsExactlyElementsOf(expectedContents.keySet());
    cluster.simulation.await(liveLoad.commit());
  }

  private static Transaction stageRow(TestCluster cluster, int nodeIndex) {
    Transaction load = cluster.beginStrict(nodeIndex);
    load.put(createKey(nodeIndex, 0), new byte[500]);
    cluster.simulation.await(load.stageWritesIfNeeded());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    return load;
  }
}
