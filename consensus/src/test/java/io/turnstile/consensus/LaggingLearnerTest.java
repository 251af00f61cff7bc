package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Learners that acknowledge batches often enough to avoid the timeout for silence. */
final class LaggingLearnerTest {
  /** Over half of {@code maxRequestBytes}, so that each append has one batch. */
  private static final int BATCH_BYTES = 530_000;

  private static final Duration APPEND_INTERVAL = Duration.ofSeconds(2);

  /** A backlog that outlasts the timeout of {@link TestCluster#waitUntil}. */
  private static final int LONG_BACKLOG_BATCH_COUNT = 50;

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 3", "3, 1", "3, 2"})
  void healthyReplicaReplacesADeadVoter(int voterCount, int laggingCount) {
    TestCluster cluster = createCluster(voterCount, LONG_BACKLOG_BATCH_COUNT);
    int failedId = stopFollower(cluster);
    addThrottledNodes(cluster, laggingCount);
    int healthyId = cluster.addNode("a");

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(voterCount).contains(healthyId);
  }

  @Test
  void healthyReplicaIsTriedAfterTheExclusionsOfFaultyOnesHaveExpired() {
    TestCluster cluster = createCluster(5, 1);
    int failedId = stopFollower(cluster);
    List<Integer> faultyIds = IntStream.range(0, 12).mapToObj(_ -> cluster.addNode("a")).toList();
    cluster.requestFilter =
        (_, targetId, request) -> faultyIds.contains(targetId) && request instanceof AppendRequest;
    int healthyId = cluster.addNode("a");

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(5).contains(healthyId);
  }

  /** Slow commits suspend the timeout for silence, so only the one for catching up applies. */
  @Test
  void faultyReplicaDoesNotBlockAHealthyOneWhileCommitsAreSlow() {
    TestCluster cluster = createCluster(3, 1);
    cluster.startLoad(Duration.ofMillis(100), 1, () -> true);
    int failedId = stopFollower(cluster);
    int leaderId = cluster.waitForLeader().nodeId;
    int faultyId = cluster.addNode("a");
    int healthyId = cluster.addNode("a");
    // The remaining follower's data arrives only in one second of every three.
    cluster.requestFilter =
        (_, targetId, request) ->
            request instanceof AppendRequest append
                && (targetId == faultyId
                    || (targetId != healthyId
                        && !append.batches().isEmpty()
                        && Duration.ofNanos(cluster.simulation.getNowNanos()).toSeconds() % 3 > 0));

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(3).contains(leaderId, healthyId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replicaThatStopsLaggingIsPromotedAfterItsTimeouts(int recoveredIndex) {
    TestCluster cluster = createCluster(5, LONG_BACKLOG_BATCH_COUNT);
    int failedId = stopFollower(cluster);
    List<Integer> laggingIds = addThrottledNodes(cluster, 2);
    cluster.simulation.runFor(Duration.ofSeconds(35));
    throttleAppends(cluster, List.of(laggingIds.get(1 - recoveredIndex)));

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(5).contains(laggingIds.get(recoveredIndex));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void slowLearnerIsPromotedIfAllCandidatesAreSlow(int slowCount) {
    TestCluster cluster = createCluster(5, 10);
    int failedId = stopFollower(cluster);
    addThrottledNodes(cluster, slowCount);

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(5);
  }

  /** A change of the learner restarts a fragmented batch at offset 0. */
  @Test
  void slowLearnerIsPromotedIfOneBatchOutlastsTheInitialTimeout() {
    TestCluster cluster = createCluster(5, 0);
    cluster.commitValue(40 << 20);
    int failedId = stopFollower(cluster);
    cluster.addedDelays.put(cluster.addNode("a"), Duration.ofMillis(700));
    cluster.addedDelays.put(cluster.addNode("a"), Duration.ofMillis(700));

    waitForRemoval(cluster, failedId);

    assertThat(cluster.voterNodeIds).hasSize(5);
  }

  @Test
  void demotionDoesNotWaitForALaggingOnlyCandidate() {
    TestCluster cluster = createCluster(3, LONG_BACKLOG_BATCH_COUNT);
    int laggingId = addThrottledNodes(cluster, 1).getFirst();
    CompletableFuture<Void> demotion =
        cluster.waitForLeader().consensus.demoteVoter(cluster.getFollowerIds().getFirst());

    assertThat(cluster.simulation.pollUntil(demotion::isDone, Duration.ofSeconds(60))).isTrue();
    assertThat(demotion).isCompleted();
    assertThat(cluster.voterNodeIds).hasSize(2).doesNotContain(laggingId);
  }

  @Test
  void oneOfTwoVotersKeepsItsVoteInsteadOfWaitingForALaggingCandidate() {
    TestCluster cluster = createCluster(3, LONG_BACKLOG_BATCH_COUNT);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.simulation.await(cluster.waitForLeader().consensus.demoteVoter(followerIds.getFirst()));
    cluster.stopNode(followerIds.getFirst());
    addThrottledNodes(cluster, 1);

    CompletableFuture<Void> demotion =
        cluster.waitForLeader().consensus.demoteVoter(followerIds.getLast());
    assertThat(cluster.simulation.pollUntil(demotion::isDone, Duration.ofSeconds(60))).isTrue();
    assertThat(demotion).isCompleted();
    assertThat(cluster.voterNodeIds).hasSize(2).contains(followerIds.getLast());
  }

  private static TestCluster createCluster(int voterCount, int backlogBatchCount) {
    var cluster = new TestCluster(1, voterCount, Duration.ofSeconds(3), 1L << 30);
    cluster.isTailEnabled = false;
    IntStream.range(0, backlogBatchCount).forEach(_ -> cluster.commitValue(BATCH_BYTES));
    return cluster;
  }

  /** Returns the follower's node ID once its replacement timeout has elapsed. */
  private static int stopFollower(TestCluster cluster) {
    int nodeId = cluster.getFollowerIds().getFirst();
    cluster.stopNode(nodeId);
    cluster.simulation.runFor(cluster.tuning.voterReplacement().plusSeconds(1));
    return nodeId;
  }

  private static List<Integer> addThrottledNodes(TestCluster cluster, int nodeCount) {
    List<Integer> nodeIds =
        IntStream.range(0, nodeCount).mapToObj(_ -> cluster.addNode("a")).toList();
    // The delay limits how often the leader reads the lost batches again.
    nodeIds.forEach(nodeId -> cluster.addedDelays.put(nodeId, Duration.ofMillis(200)));
    throttleAppends(cluster, nodeIds);
    return nodeIds;
  }

  /** Delivers one append with batches per {@link #APPEND_INTERVAL} to each of {@code nodeIds}. */
  private static void throttleAppends(TestCluster cluster, List<Integer> nodeIds) {
    Map<Integer, Long> nextDeliveryNanos = new HashMap<>();
    cluster.requestFilter =
        (_, targetId, request) -> {
          if (!nodeIds.contains(targetId)
              || !(request instanceof AppendRequest append)
              || append.batches().isEmpty()) {
            return false;
          }
          long nowNanos = cluster.simulation.getNowNanos();
          if (nowNanos < nextDeliveryNanos.getOrDefault(targetId, 0L)
              || !append.previous().equals(cluster.getNode(targetId).getEndCursor())) {
            return true;
          }
          nextDeliveryNanos.put(targetId, nowNanos + APPEND_INTERVAL.toNanos());
          return false;
        };
  }

  private static void waitForRemoval(TestCluster cluster, int nodeId) {
    cluster.waitUntil(
        "the removal of nodeId=" + nodeId, () -> !cluster.voterNodeIds.contains(nodeId));
  }
}
