package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
}
