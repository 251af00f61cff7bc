package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.snapshot.SnapshotProtocol;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The cost of each joiner must not grow with their number. */
final class ManyJoinersTest {
  /** Longer than the silence after which members search for a sequencer. */
  private static final Duration ELECTION_DURATION = Duration.ofSeconds(3);

  /** For each joiner, over all nodes. Simulated events stand for CPU time, which is not stable. */
  private record Cost(long controlBytes, long messageCount, long eventCount, double seconds) {}

  @Test
  void eachOfTwoHundredJoinersCostsAtMostTwiceAsMuchAsEachOfTwenty() {
    Cost few = joinDuringElection(20);
    Cost many = joinDuringElection(200);

    assertThat(many.controlBytes()).isLessThan(2 * few.controlBytes());
    assertThat(many.messageCount()).isLessThan(few.messageCount());
    assertThat(many.eventCount()).isLessThan(2 * few.eventCount());
    assertThat(many.seconds()).isLessThan(1.25 * few.seconds());
  }

  private static Cost joinDuringElection(int joinerCount) {
    var join = new MassJoin(1, 150, Collections.nCopies(12, ""), 0);
    var controlBytes = new AtomicLong();
    var messageCount = new AtomicLong();
    join.cluster
        .getLinks()
        .setTrafficListener(
            (_, _, methodName, sizeBytes) -> {
              if (!methodName.equals(SnapshotProtocol.FETCH_SOURCE_CHUNK.name())
                  && !methodName.equals(SnapshotProtocol.FETCH_RELAYED_CHUNK.name())) {
                controlBytes.addAndGet(sizeBytes);
                messageCount.incrementAndGet();
              }
            });
    long startNanos = join.simulation.getNowNanos();
    long startEventCount = join.simulation.getEventCount();
    join.startJoiners(Collections.nCopies(joinerCount, ""), Duration.ofSeconds(2));
    join.waitUntilCopied(join.joiners.getLast(), 0.4);
    forceSlowElection(join);
    join.waitUntilAllServe();
    return new Cost(
        controlBytes.get() / joinerCount,
        messageCount.get() / joinerCount,
        (join.simulation.getEventCount() - startEventCount) / joinerCount,
        (join.simulation.getNowNanos() - startNanos) / 1e9);
  }

  private static void forceSlowElection(MassJoin join) {
    SimulatedCluster cluster = join.cluster;
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    cluster.retireNode(cluster.findLeader().orElseThrow());
    List<String> hosts =
        cluster.getNodes().stream()
            .filter(node -> voterNodeIds.contains(node.getHeldNodeId()))
            .map(SimulatedNode::getHost)
            .toList();
    hosts.forEach(from -> hosts.forEach(to -> cluster.getLinks().blockDirection(from, to)));
    join.simulation.runFor(ELECTION_DURATION);
    assertThat(cluster.findLeader()).isEmpty();
    cluster.getLinks().unblockAll();
  }
}
