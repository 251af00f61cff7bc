package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerStatistics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OverloadTest {
  private static final byte[] BULK_VALUE = new byte[1 << 20];

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private int bulkCommitCount;

  @Test
  void laggingVoterSlowsBulkCommitsButNotSmallOnes() {
    cluster.nodes.get(0).applyLagMicros = 5_000_000;
    runBulkWriter();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(bulkCommitCount).isBetween(24, 30);

    long startNanos = cluster.simulation.getNowNanos();
    cluster.commitPut(1, createKey(2, 1), 1);
    assertThat(Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(20));
  }

  @Test
  void laggingReplicaSlowsNobody() {
    cluster.nodes.get(2).applyLagMicros = 5_000_000;
    runBulkWriter();
    cluster.simulation.runFor(Duration.ofMillis(500));
    assertThat(bulkCommitCount).isGreaterThan(50);
    assertThat(cluster.nodes.get(0).sequencer.getStatistics().getThrottledBatchCount()).isZero();
  }

  @Test
  void bulkBacklogBeyondTheSessionTimeoutKeepsTheSession() {
    cluster.nodes.forEach(node -> node.endpoint.setRequestBytesPerSecond(8 << 20));
    List<CompletableFuture<LogPosition>> commits =
        IntStream.range(0, 64).mapToObj(i -> commitBulkValue(createKey(1, i))).toList();
    cluster.simulation.runFor(Duration.ofMillis(100));
    long startNanos = cluster.simulation.getNowNanos();
    CompletableFuture<Long> smallCommitNanos =
        cluster
            .runWithRetries(1, transaction -> transaction.put(createKey(2, 1), new byte[1]))
            .thenApply(_ -> cluster.simulation.getNowNanos() - startNanos);

    // The link needs 8 s for the 64 MiB.
    cluster.simulation.runFor(Duration.ofSeconds(9));
    assertThat(cluster.nodes.get(1).origin.getStatistics().getSessionCount()).isEqualTo(1);
    assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
    assertThat(Duration.ofNanos(smallCommitNanos.resultNow())).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void bulkCommitsThatWaitForALockDoNotBlockItsHoldersCommit() {
    byte[] key = createKey(1, 1);
    Transaction holder = cluster.beginStrict(1);
    cluster.simulation.await(holder.lock(List.of(key), true));
    List<CompletableFuture<LogPosition>> commits =
        IntStream.range(0, 12).mapToObj(_ -> commitBulkValue(key)).toList();
    cluster.simulation.runFor(Duration.ofMillis(100));

    holder.put(key, BULK_VALUE);
    cluster.simulation.await(holder.commit());
    commits.forEach(cluster.simulation::await);
    assertThat(cluster.nodes.get(1).origin.getStatistics().getCommitCount()).isEqualTo(13);
  }

  @Test
  void sequencerBoundsTheBytesOfCommitsThatWaitForALock() {
    byte[] key = createKey(1, 1);
    SequencerStatistics statistics = cluster.nodes.get(0).sequencer.getStatistics();
    Transaction holder = cluster.beginStrict(1);
    cluster.simulation.await(holder.lock(List.of(key), true));
    List<CompletableFuture<LogPosition>> commits =
        IntStream.range(0, 60).mapToObj(_ -> commitBulkValue(key)).toList();
    cluster.simulation.runFor(Duration.ofMillis(800));
    assertThat(commits).noneMatch(CompletableFuture::isDone);
    assertThat(statistics.getLockWaitingBytes()).isBetween(32L << 20, 33L << 20);

    holder.put(key, BULK_VALUE);
    long holderPosition = cluster.simulation.await(holder.commit()).value();

    assertThat(commits.stream().map(commit -> cluster.simulation.await(commit).value()).toList())
        .isSorted()
        .allMatch(position -> position > holderPosition);
    assertThat(statistics.getCommitCount()).isEqualTo(61);
    assertThat(statistics.getLockWaitingBytes()).isZero();
  }

  @Test
  void originStopsSendingBulkCommitsThatFlowControlHoldsBack() {
    cluster.nodes.get(0).applyLagMicros = 5_000_000;
    List<CompletableFuture<LogPosition>> commits =
        IntStream.range(0, 100).mapToObj(i -> commitBulkValue(createKey(1, i))).toList();
    // Each reply to a small commit carries credit too, which must not cover the queued bulk
    // commits.
    for (int i = 0; i < 100; i++) {
      cluster.commitPut(1, createKey(2, i), 1);
    }

    long committedCount = commits.stream().filter(CompletableFuture::isDone).count();
    assertThat(committedCount).isBetween(24L, 40L);
    assertThat(cluster.nodes.stream().mapToLong(node -> node.endpoint.getRequestBytes()).sum())
        .isBetween(committedCount << 20, (committedCount + 6) << 20);
    cluster.nodes.get(0).applyLagMicros = 0;
    commits.forEach(cluster.simulation::await);
  }

  private CompletableFuture<LogPosition> commitBulkValue(byte[] key) {
    return cluster.runWithRetries(1, transaction -> transaction.put(key, BULK_VALUE));
  }

  private void runBulkWriter() {
    cluster.loop.onCompletion(
        cluster.runWithRetries(1, transaction -> transaction.put(createKey(1, 1), BULK_VALUE)),
        _ -> {
          bulkCommitCount++;
          runBulkWriter();
        },
        failure -> {
          throw new AssertionError(failure);
        });
  }

  @Test
  void commitThatNeedsMinutesOnASlowLinkKeepsTheSessionAndDelaysNoSmallOne() {
    TestCluster.Node node = cluster.nodes.get(1);
    cluster.simulation.await(commitBulkValue(createKey(1, 0)));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    node.endpoint.setRequestBytesPerSecond(32 << 10);
    List<CompletableFuture<LogPosition>> commits =
        IntStream.range(1, 4).mapToObj(i -> commitBulkValue(createKey(1, i))).toList();

    for (int i = 0; i < 20; i++) {
      CompletableFuture<LogPosition> smallCommit =
          cluster.runWithRetries(1, transaction -> transaction.put(createKey(2, 1), new byte[1]));
      cluster.simulation.runFor(Duration.ofSeconds(6));
      assertThat(smallCommit).isCompleted();
    }

    assertThat(commits).allSatisfy(commit -> assertThat(commit).isCompleted());
    assertThat(node.origin.getStatistics().getSessionCount()).isEqualTo(1);
    assertThat(cluster.beginStrict(2).get(createKey(1, 3))).isEqualTo(BULK_VALUE);
  }

  @Test
  void fragmentedCommitStartsAgainAfterAFailover() {
    cluster.nodes.get(1).endpoint.setRequestBytesPerSecond(256 << 10);
    CompletableFuture<LogPosition> commit = commitBulkValue(createKey(1, 1));
    cluster.simulation.runFor(Duration.ofSeconds(2));

    cluster.electLeader(2, Duration.ZERO);

    cluster.simulation.await(commit);
    assertThat(cluster.beginStrict(2).get(createKey(1, 1))).isEqualTo(BULK_VALUE);
  }

  @Test
  void commitFailsIfEverySessionEndsDuringItsTransfer() {
    cluster.nodes.get(1).endpoint.setRequestBytesPerSecond(32 << 10);
    CompletableFuture<LogPosition> commit = commitBulkValue(createKey(1, 1));

    // The transfer needs 32 s.
    electLeaders(6, Duration.ofSeconds(10));

    assertThat(commit).isDone();
    cluster.assertFails(commit, TransactionException.Reason.NOT_SERVING);
    cluster.commitPut(1, createKey(2, 1), 1);
    cluster.simulation.runFor(Duration.ofSeconds(60));
    assertThat(cluster.beginStrict(2).get(createKey(1, 1))).isNull();
  }

  @Test
  void unfragmentedCommitFailsIfItsCallTimesOutInEverySession() {
    TestCluster.Node node = cluster.nodes.get(1);
    Transaction transaction = cluster.beginStrict(1);
    transaction.put(createKey(1, 1), new byte[1800]);
    // The call needs 7 s, so each session ends with the commit's outcome unknown.
    node.endpoint.setRequestBytesPerSecond(256);
    CompletableFuture<LogPosition> commit = transaction.commit();

    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(commit).isDone();
    cluster.assertFails(commit, TransactionException.Reason.NOT_SERVING);
    assertThat(node.origin.getStatistics().getSessionCount()).isGreaterThan(4);
    node.endpoint.setRequestBytesPerSecond(Double.POSITIVE_INFINITY);
    cluster.commitPut(1, createKey(2, 1), 1);
    assertThat(cluster.beginStrict(2).get(createKey(1, 1))).isNull();
  }

  @Test
  void commitFailsIfEveryTermEndsBeforeItIsLogged() {
    Transaction transaction = cluster.beginStrict(1);
    transaction.put(createKey(1, 1), new byte[1]);
    cluster.isQuorumStalled = true;
    CompletableFuture<LogPosition> commit = transaction.commit();

    for (int i = 0; i < 6; i++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      // The new session must open, and the repeated commit must be lost again.
      cluster.isQuorumStalled = false;
      long sessionCount = cluster.nodes.get(1).origin.getStatistics().getSessionCount();
      cluster.electLeader(i % 2 == 0 ? 2 : 0, Duration.ZERO);
      while (cluster.nodes.get(1).origin.getStatistics().getSessionCount() == sessionCount) {
        cluster.simulation.runFor(Duration.ofNanos(100_000));
      }
      cluster.isQuorumStalled = true;
    }

    assertThat(commit).isDone();
    cluster.assertFails(commit, TransactionException.Reason.NOT_SERVING);
  }

  @Test
  void refusedCommitOutlastsManyLostSessionsOfOneTerm() {
    assertCommitsAfterRefusals(_ -> cluster.simulation.runFor(Duration.ofSeconds(15)));
  }

  @Test
  void refusedCommitOutlastsManyShortFailovers() {
    assertCommitsAfterRefusals(round -> cluster.electLeader(round % 2 == 0 ? 2 : 0, Duration.ZERO));
  }

  /** Each submission loses its session in {@code outage}, and the next session refuses it. */
  private void assertCommitsAfterRefusals(IntConsumer outage) {
    byte[] readKey = createKey(2, 1);
    Transaction transaction = cluster.beginStrict(1);
    for (int round = 0; round < 8; round++) {
      transaction.get(readKey);
      transaction.put(createKey(1, 1), new byte[1]);
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.links.isolateHost("node1");
      CompletableFuture<LogPosition> commit = transaction.commit();
      cluster.commitPut(2, readKey, round);
      outage.accept(round);
      cluster.links.unblockAll();

      cluster.assertFails(commit, TransactionException.Reason.CONFLICT);
      transaction = cluster.simulation.await(transaction.retry());
    }

    transaction.put(createKey(1, 1), new byte[1]);
    cluster.simulation.await(transaction.commit());
  }

  @Test
  void commitOutlastsManySessionsThatEndWithinTheRecoveryTimeout() {
    cluster.nodes.get(1).endpoint.setRequestBytesPerSecond(32 << 10);
    CompletableFuture<LogPosition> commit = commitBulkValue(createKey(1, 1));

    electLeaders(6, Duration.ofSeconds(4));

    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(commit).isCompleted();
  }

  @Test
  void commitOutlastsFewSessionsThatEndBeyondTheRecoveryTimeout() {
    cluster.nodes.get(1).endpoint.setRequestBytesPerSecond(32 << 10);
    CompletableFuture<LogPosition> commit = commitBulkValue(createKey(1, 1));

    electLeaders(3, Duration.ofSeconds(20));

    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(commit).isCompleted();
  }

  @Test
  void lockRequestsKeepWaitingThroughManyFailovers() {
    List<CompletableFuture<Boolean>> locks = queueLockRequests(createKey(1, 1), 8);

    electLeaders(6, Duration.ofSeconds(10));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(locks).noneMatch(CompletableFuture::isCompletedExceptionally);
    // Each failover drops the lock, and one waiter takes it.
    assertThat(locks).filteredOn(lock -> !lock.isDone()).hasSize(1);
  }

  @Test
  void commitKeepsWaitingForALockThroughManyFailovers() {
    assertThat(commitBehindLocksDuringFailovers(new byte[1])).isNotCompletedExceptionally();
  }

  @Test
  void bulkCommitKeepsWaitingForALockThroughManyFailovers() {
    assertThat(commitBehindLocksDuringFailovers(BULK_VALUE)).isNotCompletedExceptionally();
  }

  private CompletableFuture<LogPosition> commitBehindLocksDuringFailovers(byte[] value) {
    queueLockRequests(createKey(1, 1), 8);
    Transaction transaction = cluster.beginStrict(1);
    transaction.put(createKey(1, 1), value);
    CompletableFuture<LogPosition> commit = transaction.commit();

    electLeaders(6, Duration.ofSeconds(10));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return commit;
  }

  private List<CompletableFuture<Boolean>> queueLockRequests(byte[] key, int requestCount) {
    List<CompletableFuture<Boolean>> locks = new ArrayList<>();
    for (int i = 0; i < requestCount; i++) {
      locks.add(cluster.beginStrict(1).lock(List.of(key), true));
    }
    return locks;
  }

  private void electLeaders(int electionCount, Duration interval) {
    for (int i = 0; i < electionCount; i++) {
      cluster.simulation.runFor(interval);
      cluster.electLeader(i % 2 == 0 ? 2 : 0, Duration.ZERO);
    }
  }

  @Test
  void sessionOpensWhileEachCommitTakesLongerThanACall() {
    cluster.fsyncMicros = 7_000_000;
    cluster.electLeader(2, Duration.ZERO);

    CompletableFuture<LogPosition> commit =
        cluster.runWithRetries(1, transaction -> transaction.put(createKey(2, 1), new byte[1]));

    cluster.simulation.runFor(Duration.ofSeconds(60));
    assertThat(commit).isCompleted();
  }

  @Test
  void nodeStartsOnceWhileEachCommitTakesLongerThanACall() {
    cluster.fsyncMicros = 7_000_000;
    TestCluster.Node node = cluster.nodes.get(2);

    var start = node.client.startNode(node.descriptor, OptionalInt.of(3));

    cluster.simulation.runFor(Duration.ofSeconds(60));
    assertThat(start).isCompleted();
    assertThat(cluster.getMembership().findMember(3).orElseThrow().incarnation())
        .isEqualTo(start.resultNow().incarnation());
  }

  @Test
  void reportsCongestionOnlyWhileRequestsWaitOnTheLink() {
    TestCluster.Node node = cluster.nodes.get(1);
    var reportCount = new AtomicInteger();
    node.origin.setCongestionListener(reportCount::incrementAndGet);
    node.endpoint.setRequestBytesPerSecond(1 << 20);
    for (int i = 0; i < 10; i++) {
      cluster.simulation.await(commitBulkValue(createKey(1, i)));
    }
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(reportCount).hasValue(0);

    node.endpoint.setRequestBytesPerSecond(16 << 10);
    var _ = commitBulkValue(createKey(1, 0));
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(reportCount).hasPositiveValue();
  }
}
