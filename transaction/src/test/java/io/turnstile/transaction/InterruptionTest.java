package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are canceled, or whose transaction is closed, before they complete. */
final class InterruptionTest {
  private static final byte[] KEY = createKey(1, 1);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private final Simulation simulation = cluster.simulation;

  @Test
  void tableLockThatIsGrantedAfterTheCloseProtectsNothing() {
    Transaction transaction = cluster.beginStrict(1);
    var _ = transaction.lockRelations(Set.of(1L));
    transaction.close();

    assertNoLockRemains(cluster);
  }

  @Test
  void retryThatIsClosedBetweenItsTwoRequestsLocksNothing() {
    closeRetryBetweenRequests();

    assertNoLockRemains(cluster);
  }

  @Test
  @WithDefect(Defect.REQUEST_AFTER_RELEASE)
  void detectsARequestAfterTheRelease() {
    closeRetryBetweenRequests();

    assertThatThrownBy(() -> assertNoLockRemains(cluster)).isInstanceOf(AssertionError.class);
  }

  /** The retry of a large transaction locks its relations, and then what it has read. */
  private void closeRetryBetweenRequests() {
    ClientHistory history =
        cluster.createStarvingClient(
            loser ->
                IntStream.range(0, 2000).forEach(i -> loser.put(createKey(1, i), encodeValue(i))));
    Transaction retry = cluster.beginStrict(1, history);
    var _ = retry.lockLostAccesses();
    retry.close();
  }

  @Test
  void requestThatIsResentAfterAFailoverIsReleasedAgain() {
    Transaction transaction = cluster.beginStrict(1);
    cluster.links.blockDirection("node1", "node0");
    var _ = transaction.lock(List.of(KEY), true);
    transaction.close();
    simulation.runFor(Duration.ofMillis(50));

    cluster.electLeader(2, Duration.ZERO);

    assertNoLockRemains(cluster);
  }

  @Test
  void requestThatIsResentAfterAFailoverIsCanceledAgain() {
    Transaction waiter = cluster.beginStrict(1);
    cluster.links.blockDirection("node1", "node0");
    CompletableFuture<Boolean> lock = waiter.lock(List.of(KEY), true);
    waiter.cancelLockWait();
    simulation.runFor(Duration.ofMillis(50));
    cluster.links.blockDirection("node1", "node2");
    cluster.electLeader(2, Duration.ZERO);
    simulation.await(cluster.beginStrict(2).lock(List.of(KEY), true));

    cluster.links.unblockAll();

    cluster.assertFails(lock, Reason.LOCK_NOT_AVAILABLE);
  }

  @Test
  void cancellationEndsACommitThatWaitsForTheApply() {
    Transaction writer = cluster.beginStrict(2);
    writer.get(KEY);
    writer.put(KEY, encodeValue(2));
    cluster.nodes.get(2).isTailPaused = true;
    cluster.commitPut(0, KEY, 1);
    CompletableFuture<LogPosition> commit = writer.commit();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(commit).isNotDone();

    writer.cancelLockWait();

    assertThat(commit).isDone();
    cluster.assertFails(commit, Reason.LOCK_NOT_AVAILABLE);
    cluster.nodes.get(2).resumeTail();
    assertNoLockRemains(cluster);
  }

  @Test
  void lastCallCompletesOnlyOnceTheSnapshotHasMoved() {
    Transaction reader = cluster.beginStrict(2);
    cluster.commitPut(0, KEY, 1);

    var _ = reader.moveToCurrentSnapshot();

    assertThat(reader.getLastCall()).isNotDone();
    simulation.await(reader.getLastCall());
    assertThat(reader.get(KEY)).isEqualTo(encodeValue(1));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomlyAbandonedCallsLeaveNoLock(int seed) {
    var randomCluster = new TestCluster(seed, 3, 1024, TransactionLimits.DEFAULT);
    RandomGenerator random = randomCluster.simulation.getRandom();
    for (int round = 0; round < 100; round++) {
      int nodeIndex = random.nextInt(3);
      ClientHistory history =
          random.nextInt(4) == 0
              ? randomCluster.createStarvingClient(_ -> {})
              : ClientHistory.create(_ -> true);
      Transaction transaction = randomCluster.beginStrict(nodeIndex, history);
      transaction.get(KEY);
      var _ =
          switch (random.nextInt(4)) {
            case 0 -> transaction.lock(List.of(KEY), true);
            case 1 -> transaction.lockAvailable(List.of(KEY), 1);
            case 2 -> transaction.lockRelations(Set.of(1L));
            default -> transaction.lockLostAccesses();
          };
      randomCluster.runAfterRandomDelay(5000, transaction::cancelLockWait);
      randomCluster.runAfterRandomDelay(5000, transaction::close);
      if (random.nextInt(3) == 0) {
        // Node IDs start at 1, so this is the index of the node after the sequencer.
        int leaderIndex = randomCluster.getMembership().sequencerNodeId() % 3;
        randomCluster.runAfterRandomDelay(
            5000, () -> randomCluster.electLeader(leaderIndex, Duration.ofMillis(20)));
      }
      assertNoLockRemains(randomCluster);
    }
  }

  private static void assertNoLockRemains(TestCluster testCluster) {
    testCluster.simulation.runFor(Duration.ofMillis(500));
    for (TestCluster.Node node : testCluster.nodes) {
      assertThat(testCluster.simulation.await(node.sequencer.listLocks())).isEmpty();
    }
  }
}
