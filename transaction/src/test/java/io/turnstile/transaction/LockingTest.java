package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LockingTest {
  private static final byte[] FIRST_KEY = createKey(1, 1);
  private static final byte[] SECOND_KEY = createKey(1, 2);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private boolean areWritersRunning = true;
  private int writerCommitCount;

  @Test
  void nowaitFailsWhileAnotherTransactionHoldsTheLock() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction other = cluster.beginStrict(1);
    cluster.assertFails(other.lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);
    holder.close();
    simulation.runFor(Duration.ofMillis(10));
    assertThat(simulation.await(other.lock(List.of(FIRST_KEY), false))).isTrue();
  }

  @Test
  void waiterSeesTheHoldersWriteAfterRestart() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction waiter = cluster.beginStrict(1);
    Transaction.Savepoint start = waiter.createSavepoint();
    assertThat(waiter.get(FIRST_KEY)).isNull();
    CompletableFuture<Boolean> lock = waiter.lock(List.of(FIRST_KEY), true);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(lock).isNotDone();

    holder.put(FIRST_KEY, encodeValue(7));
    simulation.await(holder.commit());
    assertThat(simulation.await(lock)).isFalse();
    simulation.await(waiter.restartFrom(start));
    assertThat(decodeValue(waiter.get(FIRST_KEY))).isEqualTo(7);
    assertThat(simulation.await(waiter.lock(List.of(FIRST_KEY), true))).isTrue();
  }

  @Test
  void skipsLockedAndRecentlyWrittenCandidates() {
    Transaction buyer = cluster.beginStrict(1);
    beginAndLock(0, FIRST_KEY);
    cluster.commitPut(2, SECOND_KEY, 1);
    List<byte[]> candidates =
        List.of(FIRST_KEY, SECOND_KEY, createKey(1, 3), createKey(1, 4), createKey(1, 5));
    assertThat(simulation.await(buyer.lockAvailable(candidates, 2)))
        .isEqualTo(new Transaction.Selection(List.of(2, 3), List.of()));
    assertThat(simulation.await(buyer.lockAvailable(candidates, 4)))
        .isEqualTo(new Transaction.Selection(List.of(2, 3, 4), List.of(1)));
  }

  @Test
  void youngerTransactionLosesADeadlock() {
    Transaction older = beginAndLock(0, FIRST_KEY);
    Transaction younger = beginAndLock(1, SECOND_KEY);
    CompletableFuture<Boolean> youngerWait = younger.lock(List.of(FIRST_KEY), true);
    simulation.runFor(Duration.ofMillis(10));
    assertThat(simulation.await(older.lock(List.of(SECOND_KEY), true))).isTrue();
    cluster.assertFails(youngerWait, Reason.DEADLOCK);
  }

  @Test
  void commitQueuedBehindALockCanBeCanceled() {
    beginAndLock(0, FIRST_KEY);
    Transaction writer = cluster.beginStrict(1);
    writer.put(FIRST_KEY, encodeValue(1));
    CompletableFuture<LogPosition> commit = writer.commit();
    simulation.runFor(Duration.ofSeconds(1));
    writer.cancelLockWait();
    cluster.assertFails(commit, Reason.LOCK_NOT_AVAILABLE);
    assertThat(cluster.beginStrict(2).get(FIRST_KEY)).isNull();
  }

  @Test
  void lockTimeoutEndsALockRequestAndAQueuedCommit() {
    beginAndLock(0, FIRST_KEY);
    Transaction waiter = cluster.beginStrict(1);
    waiter.setLockTimeout(Optional.of(Duration.ofSeconds(1)));
    CompletableFuture<Boolean> lock = waiter.lock(List.of(FIRST_KEY), true);
    simulation.runFor(Duration.ofMillis(900));
    assertThat(lock).isNotDone();
    cluster.assertFails(lock, Reason.LOCK_NOT_AVAILABLE);
    waiter.put(FIRST_KEY, encodeValue(1));
    cluster.assertFails(waiter.commit(), Reason.LOCK_NOT_AVAILABLE);
  }

  @Test
  void lockTimeoutDoesNotLimitACommitThatNeedsNoLock() {
    Transaction writer = cluster.beginStrict(1);
    writer.setLockTimeout(Optional.of(Duration.ofNanos(1)));
    writer.put(FIRST_KEY, encodeValue(1));
    assertThat(simulation.await(writer.commit())).isNotNull();
  }

  @Test
  void idleHolderLosesItsLocksOnlyToAWaiterAndThenFailsToOverwrite() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    incrementCounter(holder);
    holder.setIdle(Optional.of(Duration.ofSeconds(10)));
    simulation.runFor(Duration.ofSeconds(20));
    Transaction other = cluster.beginStrict(1);
    assertThat(simulation.await(other.lockAvailable(List.of(FIRST_KEY), 1)).lockedIndexes())
        .isEmpty();
    cluster.assertFails(other.lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);
    cluster.commitPut(2, FIRST_KEY, 5);
    cluster.assertFails(holder.commit(), Reason.CONFLICT);
  }

  @Test
  void waiterGetsTheLockOnceItsHolderHasBeenIdleForTheRetention() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    CompletableFuture<Boolean> lock = cluster.beginStrict(1).lock(List.of(FIRST_KEY), true);
    for (int statementCount = 0; statementCount < 3; statementCount++) {
      holder.setActive();
      holder.setIdle(Optional.of(Duration.ofSeconds(10)));
      simulation.runFor(Duration.ofSeconds(9));
    }
    assertThat(lock).isNotDone();
    simulation.runUntil(lock::isDone, Duration.ofSeconds(2));
  }

  @Test
  void idleHolderThatNobodyWaitedForKeepsItsLocks() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    resumeAfterRetention(holder);
    simulation.await(holder.confirmLocks());
    CompletableFuture<Boolean> lock = cluster.beginStrict(1).lock(List.of(FIRST_KEY), true);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(lock).isNotDone();
  }

  @Test
  void idleHolderLearnsOfItsLossAlthoughTheRowIsUnchanged() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction waiter = cluster.beginStrict(1);
    CompletableFuture<Boolean> lock = waiter.lock(List.of(FIRST_KEY), true);
    resumeAfterRetention(holder);
    assertThat(lock).isCompletedWithValue(true);
    waiter.close();
    cluster.assertFails(holder.confirmLocks(), Reason.CONFLICT);
    resumeAfterRetention(holder);
    cluster.assertFails(holder.confirmLocks(), Reason.CONFLICT);
  }

  @Test
  void nodeWhoseApplyIsStalledBlocksNoWriterAndLosesNoUpdate() {
    Transaction block = cluster.beginStrict(1);
    Transaction.Savepoint start = block.createSavepoint();
    cluster.nodes.get(1).isTailPaused = true;
    cluster.commitPut(2, FIRST_KEY, 1);
    assertThat(simulation.await(block.lock(List.of(FIRST_KEY), true))).isFalse();
    CompletableFuture<Void> restart = block.restartFrom(start);
    // A retry that has read a second changed row cannot use the value that comes with its lock.
    cluster.commitPut(2, SECOND_KEY, 1);
    List<CompletableFuture<LogPosition>> stalledWrites = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      stalledWrites.add(
          cluster.runWithRetries(
              1,
              transaction -> {
                transaction.scan(new KeyRange(SECOND_KEY, createKey(1, 3)), false).advance();
                incrementCounter(transaction);
              }));
    }
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<LogPosition> write = cluster.runWithRetries(2, LockingTest::incrementCounter);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(write).isNotDone();
    simulation.runUntil(write::isDone, Duration.ofSeconds(5));
    assertThat(write).isCompleted();
    assertThat(restart).isNotDone();
    assertThat(stalledWrites).noneMatch(CompletableFuture::isDone);

    cluster.nodes.get(1).resumeTail();
    simulation.await(restart);
    block.close();
    stalledWrites.forEach(simulation::await);
    assertThat(decodeValue(cluster.beginStrict(0).get(FIRST_KEY))).isEqualTo(12);
  }

  private void resumeAfterRetention(Transaction holder) {
    holder.setIdle(Optional.of(Duration.ofSeconds(10)));
    simulation.runFor(Duration.ofSeconds(11));
    holder.setActive();
  }

  @Test
  void locksOfASilentOriginEnd() {
    beginAndLock(1, FIRST_KEY);
    cluster.links.isolateHost(cluster.nodes.get(1).descriptor.peerAddress().host());
    assertThat(simulation.await(cluster.beginStrict(2).lock(List.of(FIRST_KEY), true))).isTrue();
  }

  @Test
  void expiredTransactionLosesItsLocks() {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    simulation.runFor(Origin.MAX_TRANSACTION_DURATION.plusSeconds(2));
    cluster.assertFails(holder.commit(), Reason.LIMIT_EXCEEDED);
    assertThat(simulation.await(cluster.beginStrict(2).lock(List.of(FIRST_KEY), false))).isTrue();
  }

  @Test
  void hotCounterAdvancesWhileEarlierIncrementsAreNotApplied() {
    cluster.nodes.forEach(node -> node.applyLagMicros = 100_000);
    startWriters(LockingTest::incrementCounter);
    simulation.runFor(Duration.ofSeconds(2));
    areWritersRunning = false;
    simulation.runFor(Duration.ofSeconds(2));
    // Waiting for apply would allow 20 increments, and one round trip for each about 700.
    assertThat(writerCommitCount).isGreaterThan(1000);
    assertThat(decodeValue(cluster.beginStrict(0).get(FIRST_KEY))).isEqualTo(writerCommitCount);
  }

  @Test
  void slowWriterOfAHotRowSucceedsOnItsSecondAttempt() {
    startWriters(LockingTest::incrementCounter);
    cluster.assertFails(runSlowIncrement(), Reason.CONFLICT);
    assertThat(simulation.await(runSlowIncrement())).isNotNull();
  }

  @Test
  void protectedScanSurvivesConcurrentInserts() {
    startWriters(
        writer -> writer.put(createKey(1, writer.getLogKey().hybridMicros()), encodeValue(1)));
    Transaction slow = cluster.beginStrict(1, cluster.createStarvingClient(_ -> {}));
    simulation.await(cluster.runStatement(slow, 1, () -> TestKeys.countRows(slow, 1)));
    simulation.runFor(Duration.ofSeconds(2));
    slow.put(createKey(2, 1), encodeValue(1));
    simulation.await(slow.commit());

    int blockedCommitCount = writerCommitCount;
    simulation.runUntil(() -> writerCommitCount > blockedCommitCount + 100, Duration.ofSeconds(5));
  }

  @Test
  void retriedScanIsNotStarvedByInserts() {
    startWriters(
        writer -> writer.put(createKey(1, writer.getLogKey().hybridMicros()), encodeValue(1)));
    var attemptCount = new AtomicInteger();
    simulation.await(
        cluster.runWithRetries(
            1,
            transaction -> {
              attemptCount.incrementAndGet();
              transaction.put(createKey(2, 1), encodeValue(TestKeys.countRows(transaction, 1)));
            }));
    assertThat(attemptCount.get()).isBetween(2, 6);
  }

  private CompletableFuture<LogPosition> runSlowIncrement() {
    Transaction slow = cluster.beginStrict(1);
    simulation.await(cluster.runStatement(slow, 1, () -> incrementCounter(slow)));
    simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<LogPosition> commit = slow.commit();
    slow.close();
    return commit;
  }

  private void startWriters(Consumer<Transaction> body) {
    IntStream.range(0, 12).forEach(index -> runWriter(index % 3, body));
    simulation.runFor(Duration.ofMillis(50));
  }

  private void runWriter(int nodeIndex, Consumer<Transaction> body) {
    cluster.loop.onCompletion(
        cluster.runWithRetries(nodeIndex, body),
        _ -> {
          writerCommitCount++;
          if (areWritersRunning) {
            runWriter(nodeIndex, body);
          }
        },
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private static void incrementCounter(Transaction transaction) {
    transaction.put(FIRST_KEY, encodeValue(decodeValue(transaction.get(FIRST_KEY)) + 1));
  }

  private Transaction beginAndLock(int nodeIndex, byte[] key) {
    Transaction transaction = cluster.beginStrict(nodeIndex);
    assertThat(simulation.await(transaction.lock(List.of(key), true))).isTrue();
    return transaction;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadOrFrozenOriginDelaysAHotRowByUnderHalfASecond(boolean isDead) {
    beginAndLock(2, FIRST_KEY);
    for (int count = 0; count < 5; count++) {
      var _ = cluster.runWithRetries(2, LockingTest::incrementCounter);
    }
    simulation.runFor(Duration.ofMillis(100));
    if (isDead) {
      cluster.nodes.get(2).environment.kill();
    } else {
      cluster.nodes.get(2).environment.setPaused(true);
    }
    CompletableFuture<LogPosition> write = cluster.runWithRetries(1, LockingTest::incrementCounter);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(write).isCompleted();
  }

  @Test
  void commitWhoseWorkerHangsYieldsItsLocks() {
    Transaction hung = cluster.beginStrict(1);
    incrementCounter(hung);
    cluster.commitPut(2, FIRST_KEY, 1);
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofHours(1));
    CompletableFuture<LogPosition> commit = hung.commit();
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<LogPosition> write = cluster.runWithRetries(2, LockingTest::incrementCounter);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(commit).isNotDone();
    assertThat(write).isCompleted();
  }

  @Test
  void longRefreshRunsInSlicesAndCanBeCanceled() {
    simulation.await(
        cluster.runWithRetries(
            0,
            transaction ->
                IntStream.range(0, 2000)
                    .forEach(index -> transaction.put(createKey(2, index), new byte[1000]))));
    Transaction reader = cluster.beginStrict(1);
    try (var entries = reader.scan(new KeyRange(createKey(2, 0), createKey(2, 2000)), true)) {
      while (entries.advance()) {
        assertThat(entries.getValue()).hasSize(1000);
      }
    }
    cluster.commitPut(2, FIRST_KEY, 1);
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofMillis(100));
    CompletableFuture<Void> refresh = reader.moveToCurrentSnapshot();
    simulation.runFor(Duration.ofMillis(300));
    reader.cancelLockWait();
    cluster.assertFails(refresh, Reason.LOCK_NOT_AVAILABLE);
    simulation.await(reader.moveToCurrentSnapshot());
    cluster.commitPut(2, createKey(2, 0), 1);
    cluster.assertFails(reader.moveToCurrentSnapshot(), Reason.CONFLICT);
  }

  @Test
  void connectedDurationRestartsAfterAnOutage() {
    Origin origin = cluster.nodes.get(2).origin;
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(origin.getConnectedDuration()).isGreaterThan(Duration.ofSeconds(20));
    cluster.nodes.get(0).environment.setPaused(true);
    simulation.runFor(Duration.ofSeconds(35));
    assertThat(origin.getConnectedDuration()).isZero();
    cluster.nodes.get(0).environment.setPaused(false);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(origin.getConnectedDuration())
        .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }
}
