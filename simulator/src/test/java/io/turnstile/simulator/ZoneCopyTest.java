package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.snapshot.SnapshotProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Zones "a" and "b" have four serving nodes each. Zone "c" has only joiners. */
final class ZoneCopyTest {
  private final MassJoin join =
      new MassJoin(1, 50, IntStream.range(0, 8).mapToObj(i -> i % 2 == 0 ? "a" : "b").toList(), 0);
  private final Map<String, String> zonesByHost = new HashMap<>();

  /** By the zone that they enter. */
  private final Map<String, Long> crossingChunkBytes = new HashMap<>();

  /** The same chunks, with their framing, by the host that they reach. */
  private final Map<String, Long> receivedChunkBytes = new HashMap<>();

  @Test
  void chunksEnterOnlyTheZoneWithoutASourceAndOnlyOnce() {
    join.cluster.getLinks().setTrafficListener(this::countChunk);
    // Zone "c" has two groups.
    List<String> zones =
        IntStream.range(0, 40).mapToObj(i -> i % 8 == 0 ? "a" : i % 8 == 1 ? "b" : "c").toList();
    join.startJoiners(zones, Duration.ofMillis(500));
    join.waitUntilCopied(join.joiners.getLast(), 0.5);
    assertThat(listZonesOfCrossingSubscriptions()).containsExactly("c");
    join.waitUntilAllServe();

    long copyBytes = receivedChunkBytes.values().stream().min(Long::compare).orElseThrow();
    assertThat(copyBytes).isGreaterThan(join.getCopyBytes());
    assertThat(crossingChunkBytes).containsOnlyKeys("c");
    assertThat((double) crossingChunkBytes.getOrDefault("c", 0L) / copyBytes).isBetween(0.99, 1.1);
    join.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listZonesOfCrossingSubscriptions()).containsExactly("c");
  }

  @Test
  void joinersUseAnotherZoneWhenTheSourcesOfTheirOwnAreLost() {
    join.cluster.getLinks().setTrafficListener(this::countChunk);
    // The zone with two of the five voters.
    String zone = countVoters("a") < countVoters("b") ? "a" : "b";
    List<SimulatedNode> sources = join.cluster.listZoneNodes(zone);
    join.startJoiners(List.of(zone, zone, zone, zone), Duration.ofMillis(100));
    join.waitUntilCopied(join.joiners.getFirst(), 0.4);
    assertThat(crossingChunkBytes).isEmpty();

    sources.forEach(join.cluster::retireNode);
    join.waitUntilAllServe();
    assertThat(crossingChunkBytes.get(zone)).isLessThan(join.getCopyBytes());
  }

  private long countVoters(String zone) {
    List<Integer> voterNodeIds = join.cluster.getRaftChecker().getCommittedVoterNodeIds();
    return join.cluster.listZoneNodes(zone).stream()
        .filter(node -> voterNodeIds.contains(node.getHeldNodeId()))
        .count();
  }

  private void countChunk(String fromHost, String toHost, String methodName, int sizeBytes) {
    boolean isChunk =
        sizeBytes >= MassJoin.CHUNK_BYTES
            && (methodName.equals(SnapshotProtocol.FETCH_SOURCE_CHUNK.name())
                || methodName.equals(SnapshotProtocol.FETCH_RELAYED_CHUNK.name()));
    if (isChunk) {
      receivedChunkBytes.merge(toHost, (long) sizeBytes, Long::sum);
      if (!getZone(fromHost).equals(getZone(toHost))) {
        crossingChunkBytes.merge(getZone(toHost), (long) sizeBytes, Long::sum);
      }
    }
  }

  private String getZone(String host) {
    if (!zonesByHost.containsKey(host)) {
      join.cluster.getNodes().forEach(node -> zonesByHost.put(node.getHost(), node.getZone()));
    }
    return zonesByHost.getOrDefault(host, "");
  }

  private List<String> listZonesOfCrossingSubscriptions() {
    Map<Integer, String> zonesByNodeId = new HashMap<>();
    join.cluster
        .getNodes()
        .forEach(node -> zonesByNodeId.put(node.getHeldNodeId(), node.getZone()));
    return join.cluster.getNodes().stream()
        .filter(
            node ->
                node.getCore().getTail().getStatistics().upstreamNodeId().stream()
                    .anyMatch(nodeId -> !node.getZone().equals(zonesByNodeId.get(nodeId))))
        .map(SimulatedNode::getZone)
        .toList();
  }
}
