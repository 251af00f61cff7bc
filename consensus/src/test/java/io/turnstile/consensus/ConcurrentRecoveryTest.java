package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.PollRequest;
import io.turnstile.consensus.core.ConsensusProtocol.RecoverRequest;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.log.Terms;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster changes between the plan of a forced recovery and its execution. */
final class ConcurrentRecoveryTest {
  private static final int SEED_COUNT = 40;
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(20);

  /** A replica that catches up becomes the source of later commands, if its node ID is lower. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void atMostOneOfOverlappingCommandsBeginsAHistory(boolean shouldRestartSurvivor) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 1);
      Simulation simulation = cluster.simulation;
      List<Integer> survivorIds = addReplicas(cluster, 2 + seed % 3);
      long keptPosition = commitOnLastReplica(cluster, survivorIds);
      cluster.stopNode(1);
      simulation.runFor(Duration.ofSeconds(5));
      // Otherwise the first recovery's appends usually precede the second recovery.
      cluster.requestFilter = (_, _, request) -> request instanceof AppendRequest;
      List<TestNode> processes = new ArrayList<>();
      for (int nodeId : survivorIds) {
        processes.add(cluster.getNode(nodeId));
        cluster.addedDelays.put(nodeId, simulation.drawDuration(5, 200));
      }

      List<CompletableFuture<RecoveryPlan>> commands = new ArrayList<>();
      for (int nodeId : survivorIds.reversed()) {
        cluster.getNode(nodeId).copyBatchesFrom(cluster.getNode(survivorIds.getLast()));
        TestNode coordinator = cluster.getNode(simulation.drawElement(survivorIds));
        commands.add(coordinator.consensus.executeRecovery(keptPosition));
        simulation.runFor(simulation.drawDuration(5, 300));
      }
      if (shouldRestartSurvivor) {
        simulation.runFor(simulation.drawDuration(100, 8000));
        int nodeId = simulation.drawElement(survivorIds);
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
        processes.add(cluster.getNode(nodeId));
      }
      simulation.runFor(OBSERVATION_TIME);

      assertThat(commands)
          .as("seed=%d", seed)
          .filteredOn(command -> command.state() == CompletableFuture.State.SUCCESS)
          .hasSizeBetween(shouldRestartSurvivor ? 0 : 1, 1);
      assertThat(
              processes.stream()
                  .flatMap(node -> node.acquiredTerms.stream())
                  .map(Terms::getRecoveryCount)
                  .distinct())
          .as("seed=%d", seed)
          .hasSizeLessThanOrEqualTo(1);
    }
  }

  @Test
  void refusesIfALostVoterReturnsAfterThePlan() {
    var cluster = new TestCluster(1, 1);
    TestNode replica = cluster.getNode(addReplicas(cluster, 1).getFirst());
    cluster.isTailEnabled = false;
    cluster.commitValue(100);
    cluster.isolate(List.of(1));
    cluster.requestFilter =
        (_, _, request) -> {
          if (request instanceof RecoverRequest) {
            cluster.heal();
          }
          return false;
        };

    CompletableFuture<RecoveryPlan> command =
        replica.consensus.executeRecovery(replica.getEndCursor().position().value());
    cluster.waitUntil("the result", command::isDone);

    assertThat(command).isCompletedExceptionally();
    assertThat(replica.acquiredTerms).isEmpty();
  }

  /** The silent survivor could be the source of another command. A refusal leaves no claim. */
  @Test
  void refusesWhileTheSourceCannotPollASurvivor() {
    var cluster = new TestCluster(1, 1);
    List<Integer> survivorIds = addReplicas(cluster, 2);
    long keptPosition = commitOnLastReplica(cluster, survivorIds);
    cluster.stopNode(1);
    cluster.requestFilter =
        (from, to, request) -> from == 3 && to == 2 && request instanceof PollRequest;

    CompletableFuture<RecoveryPlan> command =
        cluster.getNode(2).consensus.executeRecovery(keptPosition);
    cluster.waitUntil("the result", command::isDone);

    assertThat(command).isCompletedExceptionally();
    assertThat(command.exceptionNow()).hasMessageContainingAll("nodeIds=[2, 3]", "nodeIds=[3]");
    cluster.heal();
    cluster.simulation.await(cluster.getNode(2).consensus.executeRecovery(keptPosition));
    assertThat(cluster.waitForLeader().nodeId).isEqualTo(3);
  }

  /** Adds nodes that have all shards, and that node 1 does not promote. */
  private static List<Integer> addReplicas(TestCluster cluster, int replicaCount) {
    cluster.getNode(1).remainingRecordCount = 0;
    List<Integer> nodeIds =
        IntStream.range(0, replicaCount).mapToObj(_ -> cluster.addNode("a")).toList();
    cluster.waitForConvergence();
    return nodeIds;
  }

  /** Returns the position of a commit that the other replicas lack. */
  private static long commitOnLastReplica(TestCluster cluster, List<Integer> replicaIds) {
    cluster.isTailEnabled = false;
    cluster.isolate(replicaIds);
    long position = cluster.commitValue(100).position().value();
    cluster.getNode(replicaIds.getLast()).copyBatchesFrom(cluster.getNode(1));
    cluster.heal();
    return position;
  }
}
