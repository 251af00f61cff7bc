package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.sequencer.MemberProgress;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WipedNodeTest {
  /** Other nodes still have the member that it was in their views. */
  @Test
  void keepsRunningAfterARetentionRequestBeforeItHasAView() {
    var simulation = new Simulation(1);
    var cluster = new SimulatedCluster(simulation, Scenario.draw(simulation));
    var node = new SimulatedNode(cluster, 0, false);
    cluster.getNodes().add(node);
    node.startProcess();
    simulation.runFor(Duration.ofSeconds(1));
    var request = new MemberProgress(RetentionSlot.Kind.JOINER, 2, LogPosition.ZERO, List.of());
    simulation.await(
        node.getNetwork()
            .call(node.getAddress(), MemberProgress.REPORT, request, Duration.ofSeconds(1)));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(node.isStarted()).isTrue();
  }
}
