package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source is lost in the middle of a copy. */
final class LostSourceTest {
  private static final List<String> NODE_ZONES = Collections.nCopies(12, "");

  @ParameterizedTest
  @ValueSource(strings = {"", "other"})
  void slowJoinersFinishTheirShardsFromAJoinerThatHasThem(String slowZone) {
    var join = new MassJoin(1, 50, NODE_ZONES, 0);
    join.startJoiners(List.of("", slowZone, slowZone), Duration.ofMillis(30));
    SimulatedNode fastJoiner = join.joiners.getFirst();
    List<SimulatedNode> slowJoiners = join.joiners.subList(1, 3);
    slowJoiners.forEach(joiner -> setCopyRate(joiner, OptionalLong.of(10 * MassJoin.CHUNK_BYTES)));
    join.waitUntil(fastJoiner::isServing);
    assertThat(MassJoin.getStatus(slowJoiners.getLast()).installedShardCount()).isZero();

    List<SimulatedNode> sources = join.listSources(slowJoiners.getLast());
    assertThat(sources).hasSize(4);
    sources.forEach(join.cluster::retireNode);
    slowJoiners.forEach(joiner -> setCopyRate(joiner, OptionalLong.empty()));
    join.waitUntilAllServe();

    assertThat(slowJoiners).allMatch(joiner -> MassJoin.getStatus(joiner).copyRestartCount() == 0);
  }

  @Test
  void joinerRestartsAShardWhoseLastHolderIsLostToo() {
    var join = new MassJoin(1, 50, NODE_ZONES, 0);
    join.startJoiners(List.of("", ""), Duration.ofMillis(20));
    SimulatedNode slowJoiner = join.joiners.getLast();
    setCopyRate(slowJoiner, OptionalLong.of(10 * MassJoin.CHUNK_BYTES));
    join.waitUntil(join.joiners.getFirst()::isServing);
    join.cluster.retireNode(join.listSources(slowJoiner).getFirst());
    join.simulation.runFor(Duration.ofSeconds(1));
    assertThat(MassJoin.getStatus(slowJoiner).copyRestartCount()).isZero();

    join.cluster.retireNode(join.joiners.getFirst());
    setCopyRate(slowJoiner, OptionalLong.empty());
    join.waitUntilAllServe();
    assertThat(MassJoin.getStatus(slowJoiner).copyRestartCount()).isOne();
  }

  @Test
  void joinerThatWasPausedCopiesAtOnceFromItsFormerRelay() {
    var join = new MassJoin(1, 50, NODE_ZONES, 0);
    join.startJoiners(List.of("", ""), Duration.ofMillis(20));
    SimulatedNode paused = join.joiners.getLast();
    join.waitUntilCopied(paused, 0.1);
    List<SimulatedNode> sources = join.listSources(paused);
    paused.getProcess().setPaused(true);
    join.simulation.runFor(Duration.ofSeconds(10));
    // Their later shards now come from the other joiner.
    sources.forEach(join.cluster::retireNode);
    paused.getProcess().setPaused(false);

    assertThat(join.simulation.pollUntil(paused::isServing, Duration.ofSeconds(8))).isTrue();
  }

  @Test
  void lossOfASourceAndTwoRelaysAtNinetyPercentDelaysTheOthersByAQuarterAtMost() {
    assertThat(measureJoinSeconds(/* hasLosses= */ true))
        .isLessThan(1.25 * measureJoinSeconds(/* hasLosses= */ false));
  }

  private static double measureJoinSeconds(boolean hasLosses) {
    var join = new MassJoin(1, 150, NODE_ZONES, 0);
    Map<SimulatedNode, Long> sentBytesBefore =
        join.cluster.getNodes().stream()
            .collect(Collectors.toMap(node -> node, LostSourceTest::getSentBytes));
    long startNanos = join.simulation.getNowNanos();
    join.startJoiners(Collections.nCopies(20, ""), Duration.ofMillis(500));
    SimulatedNode observed = join.joiners.getLast();
    // When the joiners have reached 90%, they usually hold the rest between them.
    join.waitUntil(
        () ->
            sentBytesBefore.entrySet().stream()
                    .mapToLong(entry -> getSentBytes(entry.getKey()) - entry.getValue())
                    .sum()
                > 0.9 * join.getCopyBytes());
    if (hasLosses) {
      // This source has the most chunks that no joiner holds.
      long shardBytes = MassJoin.getStatus(observed).totalBytes() / MassJoin.SHARD_COUNT;
      join.cluster.retireNode(
          Collections.max(
              join.listSources(observed),
              Comparator.comparingLong(
                  node ->
                      Math.floorMod(sentBytesBefore.get(node) - getSentBytes(node), shardBytes))));
      join.joiners.subList(0, 2).forEach(join.cluster::retireNode);
    }
    join.waitUntilAllServe();
    // A joiner that opens the source's last shard after the loss has nothing to restart.
    List<SimulatedNode> survivors = join.joiners.subList(hasLosses ? 2 : 0, join.joiners.size());
    long restartedCount =
        survivors.stream().filter(node -> MassJoin.getStatus(node).copyRestartCount() > 0).count();
    if (hasLosses) {
      assertThat(restartedCount).isGreaterThan(survivors.size() / 2);
    } else {
      assertThat(restartedCount).isZero();
    }
    return (join.simulation.getNowNanos() - startNanos) / 1e9;
  }

  private static long getSentBytes(SimulatedNode node) {
    return MassJoin.getStatus(node).snapshotBytesSent();
  }

  private static void setCopyRate(SimulatedNode joiner, OptionalLong bytesPerSecond) {
    joiner.getCore().getLifecycle().setMaxCopyRate(bytesPerSecond);
  }
}
