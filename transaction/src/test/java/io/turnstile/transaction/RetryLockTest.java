package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks that a retry takes on the accesses of its failed attempts. */
final class RetryLockTest {
  private static final long STATEMENT_ID = 1;
  private static final int HOT_ROW_COUNT = 200;
  private static final long MEMORY_BYTES = 4 << 20;

  private final TestCluster cluster =
      new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT, MEMORY_BYTES);
  private final Simulation simulation = cluster.simulation;
  private long nextValue = 1;
  private int commitCount;
  private int failureCount;

  @Test
  void writersOfItsReadsWaitForTheSecondAttempt() {
    Transaction retry = beginRetry(loseAttempt(0, createKey(2, 0)));

    CompletableFuture<LogPosition> write = startPut(createKey(1, 99));
    simulation.await(startPut(createKey(1, 100)));

    assertPending(write);
    scanAndWrite(retry, 0, createKey(2, 0));
    simulation.await(retry.commit());
    simulation.await(write);
  }

  @Test
  void anotherStatementOfTheClientLocksNothing() {
    Transaction other = cluster.beginStrict(1, loseAttempt(0, createKey(2, 0)));
    simulation.await(cluster.runStatement(other, STATEMENT_ID + 1, () -> scanRows(other, 0)));

    simulation.await(startPut(createKey(1, 5)));
  }

  @Test
  void anotherStatementLocksNothingAfterThreeLosses() {
    ClientHistory history = cluster.createStarvingClient(loser -> scanRows(loser, 0));
    Transaction report = cluster.beginStrict(1, history);
    simulation.await(cluster.runStatement(report, STATEMENT_ID + 1, () -> scanRows(report, 0)));

    simulation.await(startPut(createKey(1, 5)));
  }

  @Test
  void lossesOfDifferentStatementsOnOneConnectionDoNotAddUp() {
    var history = ClientHistory.create(_ -> true);
    for (int statementId = 1; statementId <= 3; statementId++) {
      try (Transaction loser = cluster.beginStrict(1, history)) {
        byte[] key = createKey(1, statementId);
        simulation.await(cluster.runStatement(loser, statementId, () -> loser.get(key)));
        loser.put(createKey(2, 0), encodeValue(1));
        simulation.await(startPut(key));
        cluster.assertFails(loser.commit(), Reason.CONFLICT);
      }
    }
    simulation.await(cluster.runStatement(cluster.beginStrict(1, history), 3, () -> {}));

    simulation.await(startPut(createKey(1, 1)));
    assertPending(startPut(createKey(1, 3)));
  }

  /** Relation 1 stands for the catalog. */
  @Test
  void retriesThatChangeOneDefinitionQueue() {
    byte[] key = createKey(1, 0);
    List<ClientHistory> histories =
        List.of(ClientHistory.create(_ -> false), ClientHistory.create(_ -> false));
    for (ClientHistory history : histories) {
      try (Transaction loser = cluster.beginStrict(1, history)) {
        loser.retainPointReads(1);
        loser.startStatement(STATEMENT_ID);
        loser.get(key);
        loser.put(key, encodeValue(-1));
        simulation.await(startPut(key));
        cluster.assertFails(loser.commit(), Reason.CONFLICT);
      }
    }
    Transaction first = beginRetry(histories.getFirst());
    CompletableFuture<Void> second =
        cluster.runStatement(cluster.beginStrict(2, histories.getLast()), STATEMENT_ID, () -> {});
    assertPending(second);

    first.close();

    simulation.await(second);
  }

  @Test
  void commitCanPassTheLockOfAWriterThatWaitsForAProtection() {
    byte[] key = createKey(1, 5);
    beginRetry(loseAttempt(0, createKey(2, 0)));
    Transaction blocked = cluster.beginStrict(2);
    simulation.await(blocked.lockForWrite(List.of(key)));
    blocked.put(key, encodeValue(-1));
    assertPending(blocked.commit());
    Transaction reservation = cluster.beginStrict(1);
    reservation.ignoreAllLocks();
    reservation.put(key, encodeValue(-2));

    simulation.await(reservation.commit());

    assertThat(cluster.beginStrict(0).get(key)).isEqualTo(encodeValue(-2));
  }

  @ParameterizedTest(name = "isSameStatement={0}")
  @ValueSource(booleans = {false, true})
  void retryAfterADeadlockHasTheAgeOfItsFirstAttempt(boolean isSameStatement) {
    var history = ClientHistory.create(_ -> true);
    Transaction oldest = cluster.beginStrict(2);
    Transaction victim = cluster.beginStrict(1, history);
    simulation.await(cluster.runStatement(victim, STATEMENT_ID, () -> {}));
    assertLosesDeadlock(victim, oldest);
    Transaction younger = cluster.beginStrict(2);
    Transaction next = cluster.beginStrict(1, history);
    simulation.await(
        cluster.runStatement(next, STATEMENT_ID + (isSameStatement ? 0 : 1), () -> {}));

    assertLosesDeadlock(isSameStatement ? younger : next, isSameStatement ? next : younger);
  }

  private void assertLosesDeadlock(Transaction victim, Transaction winner) {
    simulation.await(victim.lock(List.of(createKey(1, 1)), true));
    simulation.await(winner.lock(List.of(createKey(1, 2)), true));
    CompletableFuture<Boolean> lock = winner.lock(List.of(createKey(1, 1)), true);
    CompletableFuture<Boolean> victimLock = victim.lock(List.of(createKey(1, 2)), true);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(victimLock).isCompletedExceptionally();
    cluster.assertFails(victimLock, Reason.DEADLOCK);
    victim.close();
    simulation.await(lock);
    winner.close();
  }

  @Test
  void statementThatRefusesToWaitPassesALockedHotRow() {
    byte[] key = createKey(1, 0);
    try (Transaction loser = cluster.beginStrict(1)) {
      simulation.await(cluster.runStatement(loser, STATEMENT_ID, () -> loser.get(key)));
      simulation.await(startPut(key));
      loser.put(key, encodeValue(-1));
      cluster.assertFails(loser.commit(), Reason.CONFLICT);
    }
    simulation.await(cluster.beginStrict(2).lock(List.of(key), true));
    Transaction buyer = cluster.beginStrict(1);
    buyer.disableRetryLockWaits();

    CompletableFuture<Void> claim = cluster.runStatement(buyer, STATEMENT_ID, () -> buyer.get(key));

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(buyer.hasHotRows()).isTrue();
    assertThat(claim).isCompleted();
  }

  @ParameterizedTest(name = "delaySeconds={0}")
  @ValueSource(ints = {55, 65})
  void lostAttemptsExpireAfterAMinute(int delaySeconds) {
    ClientHistory history = loseAttempt(0, createKey(2, 0));
    simulation.runFor(Duration.ofSeconds(delaySeconds));
    beginRetry(history);

    CompletableFuture<LogPosition> write = startPut(createKey(1, 99));

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(write.isDone()).isEqualTo(delaySeconds > 60);
  }

  @ParameterizedTest(name = "areWritesRead={0}")
  @ValueSource(booleans = {false, true})
  void retriesQueueOnlyIfOneWritesWhatTheOtherReads(boolean areWritesRead) {
    ClientHistory firstHistory = loseAttempt(0, createKey(1, areWritesRead ? 7 : 500));
    Transaction second = cluster.beginStrict(2, loseAttempt(0, createKey(1, 501)));
    Transaction first = beginRetry(firstHistory);

    second.startStatement(STATEMENT_ID);
    CompletableFuture<Void> secondLocks = second.lockLostAccesses();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(secondLocks.isDone()).isEqualTo(!areWritesRead);
    first.close();
    simulation.await(secondLocks);
  }

  @Test
  void retryThatMustNotWaitLocksNothingBesideAConflictingRetry() {
    ClientHistory firstHistory = loseAttempt(0, createKey(1, 7));
    Transaction second = cluster.beginStrict(2, loseAttempt(0, createKey(1, 501)));
    Transaction first = beginRetry(firstHistory);

    second.startStatement(STATEMENT_ID);
    second.disableRetryLockWaits();
    simulation.await(second.lockLostAccesses());

    first.close();
    simulation.await(startPut(createKey(1, 5)));
    simulation.await(startPut(createKey(1, 501)));
  }

  @Test
  void retryWaitsForTheHolderOfItsRowWithoutDelayingIt() {
    byte[] key = createKey(1, 7);
    Transaction retry = cluster.beginStrict(1, loseAttempt(0, key));
    Transaction holder = cluster.beginStrict(2);
    simulation.await(holder.lock(List.of(key), true));
    retry.startStatement(STATEMENT_ID);
    CompletableFuture<Void> locks = retry.lockLostAccesses();
    assertPending(locks);

    holder.put(key, encodeValue(77));
    simulation.await(holder.commit());

    simulation.await(locks);
    assertThat(retry.get(key)).isEqualTo(encodeValue(77));
  }

  @ParameterizedTest(name = "isExplicit={0}")
  @ValueSource(booleans = {false, true})
  void cycleFailsTheRetryOnlyBesideAnExplicitLock(boolean isExplicit) {
    List<byte[]> keys = List.of(createKey(1, 7));
    Transaction retry = beginRetry(loseAttempt(0, createKey(2, 0)));
    Transaction block = cluster.beginStrict(2);
    block.get(keys.getFirst());
    simulation.await(isExplicit ? block.lock(keys, true) : block.lockForWrite(keys));
    block.put(keys.getFirst(), encodeValue(77));
    CompletableFuture<LogPosition> blockCommit = block.commit();
    assertPending(blockCommit);

    scanAndWrite(retry, 0, keys.getFirst());
    CompletableFuture<LogPosition> retryCommit = retry.commit();

    simulation.await(isExplicit ? blockCommit : retryCommit);
    cluster.assertFails(isExplicit ? retryCommit : blockCommit, Reason.CONFLICT);
  }

  @Test
  void fourthAttemptLocksTheTableIfEachAttemptReadsOtherRows() {
    var history = ClientHistory.create(_ -> true);
    for (int firstRow = 0; firstRow < 300; firstRow += 100) {
      loseAttempt(history, firstRow, createKey(2, 0));
    }
    Transaction retry = beginRetry(history);

    assertPending(startPut(createKey(1, 305)));
    simulation.await(startPut(createKey(3, 0)));
    scanAndWrite(retry, 300, createKey(2, 0));
    simulation.await(retry.commit());
  }

  @Test
  void nodeForgetsTheOldestLostAccessesBeyondItsMemoryLimit() {
    ClientHistory oldest = loseLargeAttempt(10);
    for (int relationId = 11; relationId < 30; relationId++) {
      var _ = loseLargeAttempt(relationId);
    }
    ClientHistory newest = loseLargeAttempt(30);

    beginRetry(oldest);
    beginRetry(newest);

    simulation.await(startPut(createKey(10, 0)));
    assertPending(startPut(createKey(30, 0)));
  }

  @Test
  void sequencerOmitsLargeDeclarationsBeyondItsCapacity() {
    List<Transaction> retries = new ArrayList<>();
    for (int relationId = 10; relationId < 40; relationId++) {
      retries.add(beginRetry(loseLargeAttempt(relationId)));
    }

    assertPending(startPut(createKey(10, 0)));
    simulation.await(startPut(createKey(39, 0)));
    retries.forEach(Transaction::close);
    beginRetry(loseLargeAttempt(40));
    assertPending(startPut(createKey(40, 0)));
  }

  private ClientHistory loseLargeAttempt(int relationId) {
    var history = ClientHistory.create(_ -> true);
    try (Transaction loser = beginRetry(history)) {
      for (int row = 0; row < 600; row++) {
        loser.get(createKey(relationId, row));
      }
      loser.put(createKey(relationId, 600), encodeValue(1));
      simulation.await(startPut(createKey(relationId, 1)));
      cluster.assertFails(loser.commit(), Reason.CONFLICT);
    }
    return history;
  }

  /** Like sysbench's clients, these choose other rows for each attempt. */
  @Test
  void failuresPerCommitDoNotGrowWithTheClients() {
    for (int i = 0; i < 32; i++) {
      runRandomAttempts(i % 3, ClientHistory.create(_ -> true));
    }

    simulation.runUntil(() -> commitCount >= 300, Duration.ofMinutes(1));

    assertThat(failureCount).isLessThan(2 * commitCount);
  }

  private void runRandomAttempts(int nodeIndex, ClientHistory history) {
    int firstRow = simulation.getRandom().nextInt(HOT_ROW_COUNT) - 50;
    List<byte[]> keys = List.of(drawHotKey(), drawHotKey(), drawHotKey());
    Consumer<Transaction> body =
        transaction -> {
          scanRows(transaction, firstRow);
          keys.forEach(key -> transaction.put(key, encodeValue(nextValue++)));
        };
    cluster.loop.onCompletion(
        cluster
            .nodes
            .get(nodeIndex)
            .origin
            .begin(new Freshness.Strict(), history)
            .thenComposeAsync(
                transaction ->
                    cluster
                        .runStatement(transaction, STATEMENT_ID, () -> body.accept(transaction))
                        .thenCompose(_ -> transaction.commit())
                        .whenComplete((_, _) -> transaction.close()),
                cluster.loop),
        _ -> {
          commitCount++;
          runRandomAttempts(nodeIndex, history);
        },
        _ -> {
          failureCount++;
          runRandomAttempts(nodeIndex, history);
        });
  }

  private byte[] drawHotKey() {
    return createKey(1, simulation.getRandom().nextInt(HOT_ROW_COUNT));
  }

  private ClientHistory loseAttempt(int firstRow, byte[] writtenKey) {
    var history = ClientHistory.create(_ -> true);
    loseAttempt(history, firstRow, writtenKey);
    return history;
  }

  private void loseAttempt(ClientHistory history, int firstRow, byte[] writtenKey) {
    try (Transaction loser = beginRetry(history)) {
      scanAndWrite(loser, firstRow, writtenKey);
      simulation.await(startPut(createKey(1, firstRow + 1)));
      cluster.assertFails(loser.commit(), Reason.CONFLICT);
    }
  }

  private Transaction beginRetry(ClientHistory history) {
    Transaction retry = cluster.beginStrict(1, history);
    retry.startStatement(STATEMENT_ID);
    simulation.await(retry.lockLostAccesses());
    return retry;
  }

  private void scanAndWrite(Transaction transaction, int firstRow, byte[] writtenKey) {
    scanRows(transaction, firstRow);
    transaction.put(writtenKey, encodeValue(nextValue++));
  }

  private static int scanRows(Transaction transaction, int firstRow) {
    var range = new KeyRange(createKey(1, firstRow), createKey(1, firstRow + 100));
    int rowCount = 0;
    try (KeyValueIterator rows = transaction.scan(range, false)) {
      while (rows.advance()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  private CompletableFuture<LogPosition> startPut(byte[] key) {
    return cluster.runWithRetries(2, writer -> writer.put(key, encodeValue(nextValue++)));
  }

  private void assertPending(CompletableFuture<?> future) {
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(future).isNotDone();
  }
}
