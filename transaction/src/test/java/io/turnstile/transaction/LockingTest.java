package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void rollbackDiscardsOnlyTheReadsOfAFailedStatement(boolean isReadBefore, boolean isReadAfter) {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction other = cluster.beginStrict(1);
    Transaction.Savepoint savepoint = other.createSavepoint();
    if (isReadBefore) {
      other.get(FIRST_KEY);
    }
    Transaction.Savepoint statementStart = other.createSavepoint();
    other.get(FIRST_KEY);
    cluster.assertFails(other.lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);
    other.discardReadsAtRollback(statementStart);
    if (isReadAfter) {
      other.get(FIRST_KEY);
    }
    other.rollbackTo(savepoint);
    holder.put(FIRST_KEY, encodeValue(1));
    simulation.await(holder.commit());
    other.put(SECOND_KEY, encodeValue(2));
    if (isReadBefore || isReadAfter) {
      cluster.assertFails(other.commit(), Reason.CONFLICT);
    } else {
      simulation.await(other.commit());
    }
  }

  @Test
  void commitCanIgnoreAProtectedReadButNotALock() {
    Transaction reader =
        cluster.beginStrict(1, cluster.createStarvingClient(loser -> loser.get(FIRST_KEY)));
    simulation.await(cluster.runStatement(reader, 1, () -> reader.get(FIRST_KEY)));
    Transaction blockedWriter = cluster.beginStrict(2);
    blockedWriter.setLockTimeout(Optional.of(Duration.ofSeconds(1)));
    blockedWriter.put(FIRST_KEY, encodeValue(1));
    cluster.assertFails(blockedWriter.commit(), Reason.LOCK_NOT_AVAILABLE);
    blockedWriter.close();

    Transaction holder = beginAndLock(0, SECOND_KEY);
    Transaction writer = cluster.beginStrict(2);
    writer.ignoreReadProtections();
    writer.put(FIRST_KEY, encodeValue(2));
    writer.put(SECOND_KEY, encodeValue(2));
    CompletableFuture<?> commit = writer.commit();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(commit).isNotDone();
    holder.close();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(commit).isCompleted();

    reader.put(SECOND_KEY, encodeValue(3));
    cluster.assertFails(reader.commit(), Reason.CONFLICT);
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
    PinnedView view = buyer.pinSnapshot();
    assertThat(simulation.await(view.lockAvailable(candidates, 2)))
        .isEqualTo(new Transaction.Selection(List.of(2, 3), List.of(1)));
    assertThat(simulation.await(view.lockAvailable(candidates, 4)))
        .isEqualTo(new Transaction.Selection(List.of(2, 3, 4), List.of(1)));
  }

  @Test
  void candidateIsLockedUntilItsWriteCommits() {
    Transaction buyer = cluster.beginStrict(1);
    CompletableFuture<LogPosition> write = startSlowWrite();
    PinnedView view = buyer.pinSnapshot();
    List<byte[]> candidates = List.of(FIRST_KEY, SECOND_KEY);

    assertThat(simulation.await(view.lockAvailable(candidates, 1)))
        .isEqualTo(new Transaction.Selection(List.of(1), List.of()));
    assertThat(write).isNotDone();

    simulation.await(write);
    assertThat(simulation.await(view.lockAvailable(candidates, 1)))
        .isEqualTo(new Transaction.Selection(List.of(1), List.of(0)));
  }

  /** The move of a published stage writes rows in this way. */
  @ParameterizedTest(name = "followsLockedWrite={0}")
  @ValueSource(booleans = {false, true})
  void internalWriteDoesNotLockACandidate(boolean followsLockedWrite) {
    Transaction buyer = cluster.beginStrict(1);
    if (followsLockedWrite) {
      simulation.await(startSlowWrite());
    }
    cluster.fsyncMicros = 500_000;
    var write = new Mutation(Mutation.Kind.PUT, FIRST_KEY, encodeValue(1));
    CompletableFuture<?> commit =
        cluster
            .nodes
            .get(2)
            .origin
            .getSystemCommits()
            .commit(0, plan -> plan.addStoredWrite(write));
    simulation.runFor(Duration.ofMillis(100));
    assertThat(commit).isNotDone();

    assertThat(simulation.await(buyer.lockAvailable(List.of(FIRST_KEY), 1)).changedIndexes())
        .containsExactly(0);
  }

  /** The writer's origin can learn of the commit before the sequencer does. */
  @Test
  void candidateIsNotLockedAfterAnEarlyReplyToItsWrite() {
    Transaction buyer = cluster.beginStrict(1);
    cluster.isQuorumStalled = true;
    var _ = startSlowWrite();

    CompletableFuture<?> selection = buyer.lockAvailable(List.of(FIRST_KEY), 1);

    simulation.runFor(Duration.ofMillis(100));
    assertThat(selection).isNotDone();
  }

  private CompletableFuture<LogPosition> startSlowWrite() {
    Transaction writer = beginAndLock(2, FIRST_KEY);
    writer.put(FIRST_KEY, encodeValue(1));
    cluster.fsyncMicros = 500_000;
    CompletableFuture<LogPosition> commit = writer.commit();
    simulation.runFor(Duration.ofMillis(100));
    return commit;
  }

  @Test
  void youngerTransactionLosesADeadlock() {
    Transaction older = beginAndLock(0, FIRST_KEY);
    Transaction younger = beginAndLock(1, SECOND_KEY);
    CompletableFuture<Boolean> youngerWait = younger.lock(List.of(FIRST_KEY), true);
    simulation.runFor(Duration.ofMillis(10));
    CompletableFuture<Boolean> olderWait = older.lock(List.of(SECOND_KEY), true);
    cluster.assertFails(youngerWait, Reason.DEADLOCK);
    younger.close();
    assertThat(simulation.await(olderWait)).isTrue();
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
  void retryThatOnlyInheritsLocksExpires() {
    Transaction loser = cluster.beginStrict(0);
    loser.get(FIRST_KEY);
    loser.put(FIRST_KEY, encodeValue(1));
    Transaction winner = cluster.beginStrict(1);
    winner.put(FIRST_KEY, encodeValue(2));
    simulation.await(winner.commit());
    cluster.assertFails(loser.commit(), Reason.CONFLICT);
    Transaction retry = simulation.await(loser.retry());
    cluster.assertFails(
        cluster.beginStrict(2).lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);

    simulation.runFor(Origin.MAX_TRANSACTION_DURATION.plusSeconds(2));

    assertThat(simulation.await(cluster.beginStrict(2).lock(List.of(FIRST_KEY), false))).isTrue();
    cluster.assertFails(retry.commit(), Reason.LIMIT_EXCEEDED);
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
    Transaction slow =
        cluster.beginStrict(1, cluster.createStarvingClient(loser -> TestKeys.countRows(loser, 1)));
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

  @Test
  void rollbackToASavepointReleasesOnlyTheLaterLocks() {
    byte[] selectedKey = createKey(1, 3);
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction.Savepoint savepoint = holder.createSavepoint();
    simulation.await(holder.lock(List.of(FIRST_KEY, SECOND_KEY), true));
    simulation.await(holder.lockAvailable(List.of(FIRST_KEY, selectedKey), 2));
    Transaction other = cluster.beginStrict(1);
    CompletableFuture<Boolean> wait = other.lock(List.of(SECOND_KEY), true);
    simulation.await(holder.restartFrom(savepoint));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(wait).isNotDone();

    holder.rollbackTo(savepoint);

    simulation.await(wait);
    assertThat(
            simulation
                .await(other.lockAvailable(List.of(FIRST_KEY, selectedKey), 2))
                .lockedIndexes())
        .containsExactly(1);
    cluster.assertFails(holder.lock(List.of(SECOND_KEY), false), Reason.LOCK_NOT_AVAILABLE);
  }

  @Test
  void rollbackToASavepointReleasesThePartOfACanceledRequest() {
    beginAndLock(0, SECOND_KEY);
    Transaction waiter = cluster.beginStrict(1);
    Transaction.Savepoint savepoint = waiter.createSavepoint();
    waiter.setLockTimeout(Optional.of(Duration.ofSeconds(1)));
    cluster.assertFails(
        waiter.lock(List.of(FIRST_KEY, SECOND_KEY), true), Reason.LOCK_NOT_AVAILABLE);

    waiter.rollbackTo(savepoint);

    simulation.await(cluster.beginStrict(2).lock(List.of(FIRST_KEY), true));
  }

  @ParameterizedTest(name = "isTableLocked={0}")
  @ValueSource(booleans = {false, true})
  void lockThatAFailoverDroppedReportsTheLaterWrite(boolean isTableLocked) {
    Transaction holder = loseLockAndPassItsChangedKey(isTableLocked);
    // The selection has moved the snapshot past the first write.
    cluster.commitPut(0, FIRST_KEY, 2);

    assertThat(simulation.await(holder.lock(List.of(FIRST_KEY), false))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lockThatAFailoverDroppedIsRequestedAgain(boolean isTableLocked) {
    Transaction holder = loseLockAndPassItsChangedKey(isTableLocked);
    beginAndLock(0, FIRST_KEY);

    cluster.assertFails(holder.lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);
  }

  private Transaction loseLockAndPassItsChangedKey(boolean isTableLocked) {
    Transaction holder = beginAndLock(1, FIRST_KEY);
    if (isTableLocked) {
      simulation.await(holder.lockRelations(Set.of(1L)));
    }
    cluster.electLeader(2, Duration.ZERO);
    cluster.commitPut(0, FIRST_KEY, 1);

    assertThat(simulation.await(holder.lockAvailable(List.of(FIRST_KEY), 1)).changedIndexes())
        .containsExactly(0);
    assertThat(decodeValue(holder.get(FIRST_KEY))).isEqualTo(1);
    return holder;
  }

  @Test
  void sequencerRefusesManyLocksBeyondItsLimitButNotAFew() {
    Transaction holder = cluster.beginStrict(0);
    simulation.await(holder.lock(createKeys(2, TestCluster.MAX_LOCK_COUNT), true));

    cluster.assertFails(holder.lock(List.of(FIRST_KEY), true), Reason.LIMIT_EXCEEDED);
    cluster.assertFails(holder.lockAvailable(List.of(FIRST_KEY), 1), Reason.LIMIT_EXCEEDED);
    Transaction other = cluster.beginStrict(1);
    cluster.assertFails(other.lock(createKeys(3, 2000), true), Reason.LIMIT_EXCEEDED);
    simulation.await(other.lock(createKeys(3, 1000), true));
    holder.close();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(other.lock(createKeys(3, 2000), true));
  }

  @Test
  void locksCountTowardTheMemoryOfTheirOrigin() {
    var smallCluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT, 1 << 20);
    Transaction holder = smallCluster.beginStrict(1);
    smallCluster.simulation.await(holder.lock(createKeys(2, 20_000), true));

    smallCluster.assertFails(holder.lock(List.of(FIRST_KEY), true), Reason.LIMIT_EXCEEDED);
  }

  @Test
  void commitThatTookItsLocksOutOfOrderGivesWayToABlock() {
    Transaction first = beginAndLock(0, SECOND_KEY);
    first.put(SECOND_KEY, encodeValue(1));
    CompletableFuture<LogPosition> batch =
        cluster.runWithRetries(
            1,
            transaction -> {
              for (byte[] key : List.of(FIRST_KEY, SECOND_KEY)) {
                transaction.put(key, encodeValue(decodeValue(transaction.get(key)) + 1));
              }
            });
    simulation.runFor(Duration.ofSeconds(1));
    Transaction second = beginAndLock(2, FIRST_KEY);
    simulation.await(first.commit());
    simulation.runFor(Duration.ofSeconds(1));

    simulation.await(second.lock(List.of(SECOND_KEY), true));

    second.close();
    simulation.await(batch);
    assertThat(decodeValue(cluster.beginStrict(0).get(SECOND_KEY))).isEqualTo(2);
  }

  @ParameterizedTest(name = "hasSentResults={0}")
  @ValueSource(booleans = {false, true})
  void postponedLocksAreTakenInTheOrderOfTheirStatements(boolean hasSentResults) {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction batch =
        simulation.await(
            cluster.nodes.get(1).origin.begin(new Freshness.Validated(LogPosition.ZERO)));
    for (byte[] key : List.of(SECOND_KEY, FIRST_KEY)) {
      simulation.await(batch.lockForWrite(List.of(key)));
      batch.put(key, encodeValue(1));
    }
    CompletableFuture<LogPosition> commit =
        hasSentResults
            ? batch.moveToCurrentSnapshot().thenCompose(_ -> batch.commit())
            : batch.commit();
    simulation.runFor(Duration.ofSeconds(1));

    Transaction block = cluster.beginStrict(2);
    CompletableFuture<Boolean> firstLock = block.lock(List.of(SECOND_KEY), true);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(firstLock).as("the block queues behind the batch").isNotDone();

    holder.close();
    simulation.await(commit);
    simulation.await(firstLock);
    simulation.await(block.lock(List.of(FIRST_KEY), true));
  }

  @Test
  void commitOmitsPostponedLocksBeyondTheSequencersLimit() {
    exhaustImplicitLocks();
    Transaction batch = beginBatch(1);
    updateKeys(batch, createKeys(3, 1000));
    updateKeys(batch, createKeys(4, 1000));
    Transaction gate = beginAndLock(0, SECOND_KEY);
    updateKeys(batch, List.of(SECOND_KEY));

    CompletableFuture<LogPosition> commit = batch.commit();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(commit).isNotDone();
    simulation.await(gate.lock(List.of(createKey(4, 999)), false));
    gate.close();
    simulation.await(commit);
  }

  @Test
  void starvingCommitLocksOnlyItsConflictsBeyondTheSequencersLimit() {
    Transaction loser = cluster.beginStrict(1, cluster.createStarvingClient(_ -> {}));
    simulation.await(cluster.beginStrict(0).lock(createKeys(2, TestCluster.MAX_LOCK_COUNT), true));
    List<byte[]> keys = createKeys(3, 2000);
    loser.get(keys.getFirst());
    keys.forEach(key -> loser.put(key, encodeValue(2)));
    cluster.commitPut(2, keys.getFirst(), 1);

    cluster.assertFails(loser.commit(), Reason.CONFLICT);

    Transaction other = cluster.beginStrict(2);
    cluster.assertFails(other.lock(List.of(keys.getFirst()), false), Reason.LOCK_NOT_AVAILABLE);
    simulation.await(other.lock(List.of(keys.getLast()), false));
  }

  @ParameterizedTest(name = "isExplicit={0}")
  @ValueSource(booleans = {false, true})
  void batchThatWaitsForALaterRowHoldsItsEarlierOnes(boolean isExplicit) {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    Transaction batch = beginBatch(1);
    CompletableFuture<?> wait;
    if (isExplicit) {
      updateKeys(batch, List.of(SECOND_KEY));
      wait = batch.lock(List.of(FIRST_KEY), true);
    } else {
      for (byte[] key : List.of(SECOND_KEY, FIRST_KEY)) {
        batch.recordLockOrder(List.of(key));
        batch.put(key, encodeValue(1));
      }
      wait = batch.commit();
    }
    simulation.runFor(Duration.ofSeconds(1));

    cluster.assertFails(holder.lock(List.of(SECOND_KEY), false), Reason.LOCK_NOT_AVAILABLE);

    holder.close();
    simulation.await(wait);
  }

  @Test
  void explicitLockOmitsPostponedLocksBeyondTheSequencersLimit() {
    exhaustImplicitLocks();
    Transaction batch = beginBatch(1);
    updateKeys(batch, createKeys(3, 1000));
    updateKeys(batch, createKeys(4, 1000));

    assertThat(simulation.await(batch.lock(List.of(FIRST_KEY), true))).isTrue();

    assertThat(isLocked(FIRST_KEY)).isTrue();
    assertThat(isLocked(createKey(4, 999))).isFalse();
    simulation.await(batch.commit());
  }

  @ParameterizedTest(name = "statementCount={0}")
  @ValueSource(ints = {1, 10})
  void queuedBatchesLeaveLocksToOtherTransactions(int statementCount) {
    Transaction holder = beginAndLock(0, FIRST_KEY);
    List<CompletableFuture<LogPosition>> commits = new ArrayList<>();
    for (int relationId = 10; relationId < 70; relationId += statementCount) {
      Transaction batch = beginBatch(1);
      for (int i = 0; i < statementCount; i++) {
        updateKeys(batch, createKeys(relationId + i, 1000));
      }
      commits.add(batch.lock(List.of(FIRST_KEY), true).thenCompose(_ -> batch.commit()));
    }
    simulation.runFor(Duration.ofSeconds(1));

    simulation.await(
        cluster.beginStrict(2).lock(createKeys(2, TestCluster.MAX_LOCK_COUNT / 2 - 2000), true));

    holder.close();
    commits.forEach(simulation::await);
  }

  @Test
  void explicitLockOnARowWhoseWriteLockWasOmittedIsRequested() {
    exhaustImplicitLocks();
    Transaction block = cluster.beginStrict(1);
    updateKeys(block, createKeys(3, 1000));
    updateKeys(block, createKeys(4, 1000));
    byte[] omittedKey = createKey(4, 999);
    assertThat(isLocked(omittedKey)).isFalse();
    simulation.runFor(Duration.ofSeconds(1));

    simulation.await(block.lock(List.of(omittedKey), true));

    assertThat(isLocked(omittedKey)).isTrue();
  }

  @Test
  void requestsThatAreGrantedAtOnceStayWithinTheSequencersLimit() {
    Transaction holder = cluster.beginStrict(0);
    List<CompletableFuture<Boolean>> waits = new ArrayList<>();
    for (int relationId = 10; relationId < 20; relationId++) {
      List<byte[]> keys = createKeys(relationId, TestCluster.MAX_LOCK_COUNT / 4 - 100);
      simulation.await(holder.lock(List.of(keys.getFirst()), true));
      waits.add(cluster.beginStrict(1).lock(keys, true));
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(waits).noneMatch(CompletableFuture::isDone);

    holder.close();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(waits).allMatch(CompletableFuture::isDone);
    assertThat(waits)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(6)
        .allSatisfy(wait -> cluster.assertFails(wait, Reason.LIMIT_EXCEEDED));
  }

  @Test
  void largeRequestsForTheSameKeysQueueAndSeeTheLastWrite() {
    List<byte[]> keys = createKeys(2, TestCluster.MAX_LOCK_COUNT / 4);
    Transaction holder = beginAndLock(0, keys.getFirst());
    List<Transaction> waiters =
        IntStream.range(0, 8).mapToObj(_ -> cluster.beginStrict(1)).toList();
    List<CompletableFuture<Boolean>> waits =
        waiters.stream().map(waiter -> waiter.lock(keys, true)).toList();
    simulation.runFor(Duration.ofSeconds(1));

    holder.put(keys.getFirst(), encodeValue(1));
    simulation.await(holder.commit());

    for (int i = 0; i < waiters.size(); i++) {
      assertThat(simulation.await(waits.get(i))).isFalse();
      cluster.assertFails(
          cluster.beginStrict(2).lock(List.of(keys.getLast()), false), Reason.LOCK_NOT_AVAILABLE);
      waiters.get(i).close();
    }
  }

  @Test
  void cancellationBetweenThePartsOfARequestEndsIt() {
    List<byte[]> keys = createKeys(2, TestCluster.MAX_LOCK_COUNT / 2);
    Transaction holder = beginAndLock(1, keys.getFirst());
    beginAndLock(0, keys.getLast());
    Transaction waiter = cluster.beginStrict(1);
    CompletableFuture<Boolean> wait = waiter.lock(keys, true);
    simulation.runFor(Duration.ofSeconds(1));

    holder.close();
    waiter.cancelLockWait();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(wait).isDone();
    cluster.assertFails(wait, Reason.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest(name = "arePostponed={0}")
  @ValueSource(booleans = {false, true})
  void implicitWritesLeaveLocksToOtherTransactions(boolean arePostponed) {
    for (int relationId = 10; relationId < 70; relationId += 10) {
      Transaction batch = arePostponed ? beginBatch(1) : cluster.beginStrict(1);
      for (int i = 0; i < 10; i++) {
        assertThat(simulation.await(batch.lockForWrite(createKeys(relationId + i, 1000)))).isTrue();
      }
      simulation.await(batch.moveToCurrentSnapshot());
      List<byte[]> singleKey = List.of(createKey(1, relationId));
      simulation.await(batch.lockForWrite(singleKey));
      cluster.assertFails(cluster.beginStrict(2).lock(singleKey, false), Reason.LOCK_NOT_AVAILABLE);
    }

    simulation.await(
        cluster.beginStrict(2).lock(createKeys(2, TestCluster.MAX_LOCK_COUNT / 2 - 2000), true));
  }

  @ParameterizedTest(name = "arePostponed={0}")
  @ValueSource(booleans = {false, true})
  void batchLocksItsFirstKeyBeyondTheSequencersLimit(boolean arePostponed) {
    simulation.await(cluster.beginStrict(0).lock(createKeys(2, TestCluster.MAX_LOCK_COUNT), true));
    Transaction batch = arePostponed ? beginBatch(1) : cluster.beginStrict(1);
    List<byte[]> keys = createKeys(3, 1000);
    simulation.await(batch.lockForWrite(keys));

    simulation.await(batch.lock(List.of(FIRST_KEY), true));

    cluster.assertFails(
        cluster.beginStrict(2).lock(List.of(keys.getFirst()), false), Reason.LOCK_NOT_AVAILABLE);
  }

  @Test
  void deadlockKeepsTheLocksBeforeASavepoint() {
    byte[] laterKey = createKey(1, 3);
    Transaction older = beginAndLock(0, FIRST_KEY);
    Transaction victim = beginAndLock(1, SECOND_KEY);
    Transaction.Savepoint savepoint = victim.createSavepoint();
    CompletableFuture<Boolean> wait = older.lock(List.of(SECOND_KEY), true);

    simulation.await(victim.lock(List.of(laterKey), true));
    cluster.assertFails(victim.lock(List.of(createKey(1, 0), FIRST_KEY), true), Reason.DEADLOCK);
    victim.rollbackTo(savepoint);
    simulation.await(victim.confirmRelease());

    assertThat(List.of(isLocked(laterKey), isLocked(createKey(1, 0)))).containsOnly(false);
    assertThat(wait).isNotDone();
    victim.put(SECOND_KEY, encodeValue(1));
    simulation.await(victim.commit());
    assertThat(simulation.await(wait)).isFalse();
  }

  @Test
  void cycleWithATableLockFailsTheOlderWriter() {
    Transaction writer = beginAndLock(0, FIRST_KEY);
    Transaction migration = cluster.beginStrict(1);
    simulation.await(migration.lockRelations(Set.of(2L)));
    writer.put(createKey(2, 1), encodeValue(1));
    CompletableFuture<LogPosition> commit = writer.commit();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(commit).isNotDone();

    CompletableFuture<Boolean> lock = migration.lock(List.of(FIRST_KEY), true);

    cluster.assertFails(commit, Reason.DEADLOCK);
    writer.close();
    simulation.await(lock);
    cluster.assertFails(
        cluster.beginStrict(2).lock(List.of(createKey(2, 1)), false), Reason.LOCK_NOT_AVAILABLE);
  }

  @Test
  void secondDeadlockKeepsTheLocksBeforeASavepoint() {
    CompletableFuture<Boolean> wait =
        deadlockTwiceInASavepoint(beginAndLock(0, FIRST_KEY), beginAndLock(1, SECOND_KEY));

    assertThat(wait).isNotDone();
  }

  /** Returns the request of {@code older} for the lock of {@code victim}. */
  private CompletableFuture<Boolean> deadlockTwiceInASavepoint(
      Transaction older, Transaction victim) {
    CompletableFuture<Boolean> wait = older.lock(List.of(SECOND_KEY), true);
    for (int i = 0; i < 2; i++) {
      Transaction.Savepoint savepoint = victim.createSavepoint();
      cluster.assertFails(victim.lock(List.of(FIRST_KEY), true), Reason.DEADLOCK);
      victim.rollbackTo(savepoint);
    }
    simulation.runFor(Duration.ofSeconds(1));
    return wait;
  }

  @Test
  void deadlockBesideATableLockKeepsTheLocksBeforeASavepoint() {
    Transaction older = beginAndLock(0, FIRST_KEY);
    Transaction victim = beginAndLock(1, SECOND_KEY);
    simulation.await(victim.lockRelations(Set.of(2L)));
    CompletableFuture<Boolean> wait = older.lock(List.of(SECOND_KEY), true);

    cluster.assertFails(victim.lock(List.of(FIRST_KEY), true), Reason.DEADLOCK);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(wait).isNotDone();
  }

  @Test
  void failedStatementReleasesTheLocksAfterItsSavepoint() {
    beginAndLock(0, createKey(1, 3));
    Transaction failed = beginAndLock(1, FIRST_KEY);
    Transaction.Savepoint savepoint = failed.createSavepoint();
    CompletableFuture<Boolean> wait = failed.lock(List.of(SECOND_KEY, createKey(1, 3)), true);
    simulation.runFor(Duration.ofSeconds(1));

    failed.cancelLockWait();
    failed.unlockKeysAfter(savepoint);

    cluster.assertFails(wait, Reason.LOCK_NOT_AVAILABLE);
    simulation.await(failed.confirmRelease());
    Transaction other = cluster.beginStrict(2);
    simulation.await(other.lock(List.of(SECOND_KEY), false));
    cluster.assertFails(other.lock(List.of(FIRST_KEY), false), Reason.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest(name = "heldPercentage={0}")
  @ValueSource(ints = {55, 100})
  void batchLocksAllEarlierRowsBesideALargeBlock(int heldPercentage) {
    holdRequiredLocks(heldPercentage);
    // The total exceeds the capacity for implicit locks, so each release must restore it.
    for (int i = 0; i < 30; i++) {
      Transaction batch = beginBatch(1);
      updateKeys(batch, createKeys(3, 1000));

      simulation.await(batch.lock(List.of(FIRST_KEY), true));

      assertThat(isLocked(createKey(3, 999))).isTrue();
      simulation.await(batch.commit());
    }
  }

  @ParameterizedTest(name = "heldPercentage={0}")
  @ValueSource(ints = {55, 100})
  void pipelineLocksAllRowsBeforeItsResultsBesideALargeBlock(int heldPercentage) {
    holdRequiredLocks(heldPercentage);
    Transaction pipeline = beginBatch(1);
    updateKeys(pipeline, createKeys(3, 100));

    sendResults(pipeline);
    updateKeys(pipeline, createKeys(4, 100));

    assertThat(isLocked(createKey(3, 99))).isTrue();
    assertThat(isLocked(createKey(4, 99))).isTrue();
  }

  @Test
  void pipelineLocksAllRowsWithoutCapacityForImplicitLocks() {
    exhaustImplicitLocks();
    Transaction pipeline = beginBatch(1);
    updateKeys(pipeline, createKeys(3, 100));

    sendResults(pipeline);

    assertThat(isLocked(createKey(3, 1))).isTrue();
    assertThat(isLocked(createKey(3, 99))).isTrue();
  }

  @Test
  void blockInKeyOrderSucceedsWithoutCapacityForImplicitLocks() {
    exhaustImplicitLocks();
    Transaction pipeline = beginBatch(1);
    List<byte[]> lastKeys = List.of(createKey(4, 1));
    updateKeys(pipeline, createKeys(3, 100));
    simulation.await(pipeline.lock(lastKeys, true));
    sendResults(pipeline);
    Transaction block = cluster.beginStrict(1);
    CompletableFuture<Boolean> wait =
        block.lock(List.of(createKey(3, 50)), true).thenCompose(_ -> block.lock(lastKeys, true));
    simulation.runFor(Duration.ofSeconds(1));

    simulation.await(pipeline.commit());

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(wait).isDone();
    assertThat(wait).isCompleted();
  }

  private void holdRequiredLocks(int percentage) {
    simulation.await(
        cluster
            .beginStrict(0)
            .lock(createKeys(2, TestCluster.MAX_LOCK_COUNT * percentage / 100), true));
  }

  private void exhaustImplicitLocks() {
    Transaction batch = cluster.beginStrict(0);
    for (int i = 0; i < TestCluster.MAX_LOCK_COUNT / 2 / 1000; i++) {
      simulation.await(batch.lockForWrite(createKeys(10 + i, 1000)));
    }
  }

  private void sendResults(Transaction pipeline) {
    simulation.await(pipeline.ensureStrictSnapshot());
    pipeline.setIdle(Optional.empty());
    pipeline.setActive();
  }

  private boolean isLocked(byte[] key) {
    try (Transaction other = cluster.beginStrict(2)) {
      Transaction.Selection selection = simulation.await(other.lockAvailable(List.of(key), 1));
      return selection.lockedIndexes().isEmpty() && selection.changedIndexes().isEmpty();
    }
  }

  private Transaction beginBatch(int nodeIndex) {
    return simulation.await(
        cluster.nodes.get(nodeIndex).origin.begin(new Freshness.Validated(LogPosition.ZERO)));
  }

  private void updateKeys(Transaction transaction, List<byte[]> keys) {
    simulation.await(transaction.lockForWrite(keys));
    keys.forEach(key -> transaction.put(key, encodeValue(1)));
  }

  @Test
  void requestForSeveralKeysFormsNoCycleWithLocksInKeyOrder() {
    List<byte[]> keys = createKeys(1, 20);
    Transaction holder = beginAndLock(0, keys.getFirst());
    CompletableFuture<Boolean> wait = cluster.beginStrict(1).lock(keys.reversed(), true);
    simulation.runFor(Duration.ofSeconds(1));

    keys.forEach(key -> simulation.await(holder.lock(List.of(key), true)));
    holder.close();

    assertThat(simulation.await(wait)).isTrue();
  }

  @ParameterizedTest(name = "readMillis={0}")
  @ValueSource(ints = {1000, 10_000})
  void holderWhoseReadsStallLosesItsLockToAWaiter(int readMillis) {
    Transaction holder = beginAndLock(2, FIRST_KEY);
    holder.get(FIRST_KEY);
    CompletableFuture<Boolean> wait = cluster.beginStrict(1).lock(List.of(FIRST_KEY), true);
    TestReplica replica = cluster.nodes.get(2).replica;

    for (int i = 0; i < 10_000 / readMillis; i++) {
      assertThat(wait.isDone() && i * readMillis < 5000).isFalse();
      replica.readListener =
          () -> {
            replica.readListener = () -> {};
            simulation.runFor(Duration.ofMillis(readMillis));
          };
      holder.get(createKey(2, i));
    }

    assertThat(wait).isCompleted();
  }

  @Test
  void transactionFailsOnceTheApplyThatItWaitsForHasStalled() {
    cluster.nodes.get(2).isTailPaused = true;
    cluster.commitPut(0, FIRST_KEY, 1);
    CompletableFuture<Transaction> begin =
        cluster.nodes.get(2).origin.begin(new Freshness.Strict());
    simulation.runFor(Duration.ofSeconds(29));
    assertThat(begin).isNotDone();

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(begin).isDone();
    cluster.assertFails(begin, Reason.NOT_SERVING);
    cluster.nodes.get(2).resumeTail();
    assertThat(decodeValue(cluster.beginStrict(2).get(FIRST_KEY))).isEqualTo(1);
  }

  @Test
  void applyTimeoutCountsFromTheLastFragmentOfABatchInTransfer() {
    long transferEndNanos = simulation.getNowNanos() + Duration.ofSeconds(100).toNanos();
    cluster
        .nodes
        .get(2)
        .origin
        .setFragmentCounter(() -> Math.min(simulation.getNowNanos(), transferEndNanos));
    cluster.nodes.get(2).isTailPaused = true;
    cluster.commitPut(0, FIRST_KEY, 1);
    CompletableFuture<Transaction> begin =
        cluster.nodes.get(2).origin.begin(new Freshness.Strict());
    simulation.runFor(Duration.ofSeconds(128));
    assertThat(begin).isNotDone();

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(begin).isDone();
    cluster.assertFails(begin, Reason.NOT_SERVING);
  }

  private static List<byte[]> createKeys(long relationId, int count) {
    return IntStream.range(0, count).mapToObj(i -> createKey(relationId, i)).toList();
  }

  @ParameterizedTest(name = "hasSavepoint={0}")
  @ValueSource(booleans = {false, true})
  void releaseIsConfirmedOnlyOnceOtherNodesCanLock(boolean hasSavepoint) {
    Transaction other = cluster.beginStrict(2);
    Transaction holder = cluster.beginStrict(1);
    Transaction.Savepoint savepoint = holder.createSavepoint();
    simulation.await(holder.lock(List.of(FIRST_KEY), true));
    cluster.links.blockDirection("node1", "node0");
    if (hasSavepoint) {
      holder.rollbackTo(savepoint);
    } else {
      holder.close();
    }

    CompletableFuture<Void> release = holder.confirmRelease();

    simulation.runFor(Duration.ofMillis(200));
    assertThat(release).isNotDone();
    cluster.links.unblockAll();
    simulation.await(release);
    assertThat(simulation.await(other.lock(List.of(FIRST_KEY), false))).isTrue();
  }

  @Test
  void commitWithWritesNeedsNoConfirmationOfItsRelease() {
    Transaction holder = beginAndLock(1, FIRST_KEY);
    holder.put(FIRST_KEY, encodeValue(1));
    simulation.await(holder.commit());

    assertThat(holder.confirmRelease()).isDone();
  }

  @Test
  void readerKeepsItsSnapshotAlthoughItsClientHasLostBefore() {
    var history = ClientHistory.create(_ -> true);
    try (Transaction loser = cluster.beginStrict(1, history)) {
      simulation.await(cluster.runStatement(loser, 7, () -> loser.get(FIRST_KEY)));
      loser.put(FIRST_KEY, encodeValue(9));
      cluster.commitPut(2, FIRST_KEY, 1);
      cluster.assertFails(loser.commit(), Reason.CONFLICT);
    }
    Transaction reader = cluster.beginStrict(1, history);
    simulation.await(cluster.runStatement(reader, 8, () -> reader.get(SECOND_KEY)));
    cluster.commitPut(2, SECOND_KEY, 2);
    cluster.commitPut(2, FIRST_KEY, 2);

    simulation.await(cluster.runStatement(reader, 7, () -> reader.get(FIRST_KEY)));

    assertThat(decodeValue(reader.get(FIRST_KEY))).isEqualTo(1);
    simulation.await(reader.commit());
  }
}
