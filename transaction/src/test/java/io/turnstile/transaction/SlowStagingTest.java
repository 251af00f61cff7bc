package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A load on a node whose every step takes longer than the interval between stage heartbeats. */
final class SlowStagingTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1024, StagingTest.LIMITS);

  @Test
  void commitsBesideTheOpenStageOfAnotherNode() {
    Transaction idleLoad = cluster.beginStrict(2);
    idleLoad.put(createKey(2, 0), new byte[500]);
    cluster.simulation.await(idleLoad.stageWritesIfNeeded());
    Transaction slowLoad = cluster.beginStrict(1);
    slowLoad.put(createKey(1, 0), new byte[500]);
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofSeconds(6));

    CompletableFuture<LogPosition> commit = slowLoad.commit();

    // The idle load expires after five minutes, which would end its heartbeats.
    cluster.simulation.runUntil(commit::isDone, Duration.ofMinutes(4));
    assertThat(commit).isCompleted();
    cluster.simulation.await(idleLoad.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(0), 1)).isEqualTo(1);
    assertThat(TestKeys.countRows(cluster.beginStrict(0), 2)).isEqualTo(1);
  }
}
