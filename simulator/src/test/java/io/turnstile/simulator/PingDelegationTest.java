package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.membership.liveness.LivenessMonitor;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forty members lose the nodes with the lowest IDs, which include a majority of the voters. */
final class PingDelegationTest {
  private static final int MEMBER_COUNT = 40;

  private record Ping(String fromHost, String toHost) {}

  @ParameterizedTest
  @ValueSource(ints = {3, 10, MEMBER_COUNT - 1})
  void everyAddressIsPingedWithoutAFullMesh(int lostCount) {
    var join = new MassJoin(1, 1, Collections.nCopies(5, ""), 0);
    join.startJoiners(Collections.nCopies(MEMBER_COUNT - 5, ""), Duration.ofSeconds(1));
    join.waitUntilAllServe();
    SimulatedNode leader = join.cluster.findLeader().orElseThrow();
    List<SimulatedNode> lostNodes =
        join.cluster.getNodes().stream()
            .sorted((first, second) -> Boolean.compare(second.equals(leader), first.equals(leader)))
            .limit(lostCount)
            .toList();
    Set<Ping> pings = new HashSet<>();
    join.cluster
        .getLinks()
        .setTrafficListener(
            (fromHost, toHost, methodName, _) -> {
              if (methodName.equals("liveness.ping")) {
                pings.add(new Ping(fromHost, toHost));
              }
            });
    lostNodes.forEach(join.cluster::retireNode);
    join.simulation.runFor(Duration.ofSeconds(4));
    // Pongs count too, so a full mesh has MEMBER_COUNT pairs for each survivor.
    assertThat(pings).hasSizeLessThan(MEMBER_COUNT * MEMBER_COUNT / 2);

    pings.clear();
    join.simulation.runFor(LivenessMonitor.MAX_PING_GAP);
    assertThat(pings.stream().map(Ping::toHost).collect(Collectors.toSet()))
        .containsAll(lostNodes.stream().map(SimulatedNode::getHost).toList());
  }
}
