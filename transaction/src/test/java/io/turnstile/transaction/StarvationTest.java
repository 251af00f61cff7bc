package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.contention.LostAttempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged loads that depend on a row which other clients change continuously. */
final class StarvationTest {
  private static final int ROW_COUNT = 200;
  private static final byte[] PARENT_KEY = createKey(2, 0);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, StagingTest.LIMITS);
  private final Simulation simulation = cluster.simulation;
  private int incrementCount;

  @BeforeEach
  void insertParent() {
    cluster.commitPut(0, PARENT_KEY, 0);
  }

  @Test
  void updatesOfAParentNeitherAbortNorWaitForALoad() {
    startIncrements();
    Transaction load = cluster.beginStrict(1);
    int countBefore = incrementCount;
    loadRows(load, () -> assertThat(load.containsKey(PARENT_KEY)).isTrue());
    assertThat(incrementCount).isGreaterThan(countBefore + 20);
    simulation.await(load.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT);
  }

  @Test
  void stagedUpdateOfAParentDoesNotAbortALoad() {
    Transaction update = cluster.beginStrict(2);
    incrementParent(update);
    stageWrites(update);
    Transaction load = cluster.beginStrict(1);

    loadRows(load, () -> assertThat(load.containsKey(PARENT_KEY)).isTrue());

    simulation.await(update.commit());
    simulation.await(load.commit());
    assertThat(decodeValue(cluster.beginStrict(0).get(PARENT_KEY))).isEqualTo(1);
    assertThat(TestKeys.countRows(cluster.beginStrict(0), 1)).isEqualTo(ROW_COUNT);
  }

  @Test
  void stagedDeletionOfAParentAbortsALaterLoad() {
    Transaction deletion = cluster.beginStrict(2);
    deletion.delete(PARENT_KEY);
    stageWrites(deletion);
    Transaction load = cluster.beginStrict(1);

    assertThatThrownBy(() -> loadRows(load, () -> load.containsKey(PARENT_KEY)))
        .hasMessageContaining("could not serialize");
    simulation.await(deletion.commit());
  }

  @Test
  void stagedDeletionThatReplacesAnUpdateOfAParentLosesAgainstALoad() {
    Transaction change = cluster.beginStrict(2);
    incrementParent(change);
    stageWrites(change);
    Transaction load = cluster.beginStrict(1);
    assertThat(load.containsKey(PARENT_KEY)).isTrue();
    loadRows(load, () -> {});

    change.delete(PARENT_KEY);
    stageWrites(change);

    cluster.assertFails(change.commit(), Reason.CONFLICT);
    simulation.await(load.commit());
  }

  private void stageWrites(Transaction transaction) {
    transaction.put(createKey(3, 0), new byte[500]);
    simulation.await(transaction.stageWritesIfNeeded());
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void deletionOfAParentAfterItsMarkerAbortsTheLoad() {
    Transaction load = cluster.beginStrict(1);
    assertThat(load.containsKey(PARENT_KEY)).isTrue();
    loadRows(load, () -> {});
    deleteParent();
    cluster.assertFails(load.commit(), Reason.CONFLICT);
  }

  @Test
  void deletionOfAParentBeforeItsMarkerAbortsTheLoad() {
    Transaction load = cluster.beginStrict(1);
    assertThat(load.containsKey(PARENT_KEY)).isTrue();
    deleteParent();
    assertThatThrownBy(() -> loadRows(load, () -> {})).hasMessageContaining("relationId=2");
  }

  @Test
  void onlyDeletionOfAParentAbortsASmallTransaction() {
    Transaction first = insertChild(1);
    cluster.commitPut(2, PARENT_KEY, 5);
    simulation.await(first.commit());

    Transaction second = insertChild(2);
    deleteParent();
    cluster.assertFails(second.commit(), Reason.CONFLICT);
  }

  @Test
  void loadThatChangesAHotRowCommitsAtItsFourthAttempt() {
    startIncrements();
    var history = ClientHistory.create(_ -> true);
    List<Boolean> outcomes = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      try (Transaction load = cluster.beginStrict(1, history)) {
        simulation.await(load.lockLostAccesses());
        outcomes.add(tryLoadAndIncrement(load));
      }
    }
    assertThat(outcomes).containsExactly(false, false, false, true);

    int countAtCommit = incrementCount;
    simulation.runUntil(() -> incrementCount > countAtCommit + 20, Duration.ofSeconds(1));
  }

  @ParameterizedTest(name = "skipsLockedRows={0}")
  @ValueSource(booleans = {false, true})
  void unstagedUpdateBesideBuyersThatLockItsRowsCommitsAtItsFourthAttempt(boolean skipsLockedRows) {
    var unstaged = new TestCluster(1, 3, 4096, TransactionLimits.DEFAULT);
    var history = ClientHistory.create(_ -> true);
    int seatCount = LostAttempts.MAX_WRITE_COUNT + 100;
    List<byte[]> unlistedSeatKeys = List.of(createKey(1, seatCount - 1));
    List<Boolean> outcomes = new ArrayList<>();
    for (int attempt = 1; attempt <= 4; attempt++) {
      try (Transaction update = unstaged.beginStrict(1, history);
          Transaction buyer = unstaged.beginStrict(2)) {
        unstaged.simulation.await(update.lockLostAccesses());
        update.get(PARENT_KEY);
        buyer.put(PARENT_KEY, encodeValue(attempt));
        CompletableFuture<?> seatLock =
            skipsLockedRows
                ? buyer.lockAvailable(unlistedSeatKeys, 1)
                : buyer.lock(unlistedSeatKeys, true);
        var _ = seatLock.thenComposeAsync(_ -> buyer.commit(), unstaged.loop);
        unstaged.simulation.runFor(Duration.ofSeconds(1));
        for (int i = 0; i < seatCount; i++) {
          update.put(createKey(1, i), encodeValue(1));
        }
        outcomes.add(
            unstaged.simulation.await(update.commit().handle((_, failure) -> failure == null)));
      }
    }
    assertThat(outcomes).containsExactly(false, false, false, true);
  }

  @Test
  void loadCommitsIfEachAttemptUsesAnotherConnection() {
    startIncrements();
    List<Boolean> outcomes = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      try (Transaction load = cluster.beginStrict(1, ClientHistory.create(_ -> true))) {
        load.startStatement(1);
        simulation.await(load.lockLostAccesses());
        outcomes.add(tryLoadAndIncrement(load));
      }
    }
    assertThat(outcomes).containsExactly(false, false, false, true);
  }

  @Test
  void loadsStatementWithOtherValuesOnAnotherConnectionIsNoRetry() {
    startIncrements();
    for (int i = 0; i < 3; i++) {
      try (Transaction load = cluster.beginStrict(1, ClientHistory.create(_ -> true))) {
        load.startStatement(1, () -> 1);
        simulation.await(load.lockLostAccesses());
        assertThat(tryLoadAndIncrement(load)).isFalse();
      }
    }
    Transaction other = cluster.beginStrict(1, ClientHistory.create(_ -> true));
    other.startStatement(1, () -> 2);
    simulation.await(other.lockLostAccesses());

    assertThat(other.isRetry()).isFalse();
    cluster.commitPut(2, createKey(1, 0), 1);
  }

  @Test
  void escalatedLoadWinsAgainstAnEarlierLoadOfTheSameKeys() {
    ClientHistory history = cluster.createStarvingClient(load -> loadRows(load, () -> {}));
    Transaction earlier = cluster.beginStrict(2);
    loadRows(earlier, () -> {});
    Transaction escalated = cluster.beginStrict(1, history);
    simulation.await(escalated.lockLostAccesses());
    CompletableFuture<LogPosition> earlierCommit = earlier.commit();
    simulation.runFor(Duration.ofMillis(100));

    loadRows(escalated, () -> {});
    simulation.await(escalated.commit());
    cluster.assertFails(earlierCommit, Reason.CONFLICT);
  }

  @Test
  void retryUnderATableLockWinsAgainstALoadThatWaitsForIt() {
    Transaction loser = loseUnderTableLock();
    Transaction earlier = cluster.beginStrict(2);
    loadRows(earlier, () -> {});
    CompletableFuture<LogPosition> earlierCommit = earlier.commit();
    simulation.runFor(Duration.ofMillis(100));

    Transaction retry = simulation.await(loser.retry());
    simulation.await(retry.lockLostAccesses());
    loadRows(retry, () -> {});

    simulation.await(retry.commit());
    cluster.assertFails(earlierCommit, Reason.CONFLICT);
  }

  @Test
  void retryLocksItsTablesAgainAfterAFailover() {
    Transaction loser = loseUnderTableLock();
    cluster.electLeader(2, Duration.ZERO);
    startIncrements();
    simulation.runUntil(() -> incrementCount > 0, Duration.ofSeconds(10));

    Transaction retry = simulation.await(loser.retry());
    simulation.await(retry.lockLostAccesses());

    assertThat(tryLoadAndIncrement(retry)).isTrue();
  }

  @Test
  void loadWinsAgainstItsRolledBackAttempt() {
    rollBackLoadDuringAMove();

    checkLoadCommits(1);
  }

  @Test
  void loadOnAnotherNodeAwaitsNoMoveAfterARollback() {
    rollBackLoadDuringAMove();
    simulation.runFor(Duration.ofMillis(50));

    checkLoadCommits(2);
  }

  private void rollBackLoadDuringAMove() {
    Transaction published = cluster.beginStrict(1);
    for (int i = 0; i < 50 * ROW_COUNT; i++) {
      published.put(createKey(3, i), encodeValue(1));
      simulation.await(published.stageWritesIfNeeded());
    }
    simulation.await(published.commit());
    try (Transaction rolledBack = cluster.beginStrict(1)) {
      loadRows(rolledBack, () -> {});
    }
  }

  private void checkLoadCommits(int nodeIndex) {
    Transaction load = cluster.beginStrict(nodeIndex);
    loadRows(load, () -> {});
    simulation.await(load.commit());

    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT);
  }

  private Transaction loseUnderTableLock() {
    Transaction loser = cluster.beginStrict(1);
    simulation.await(loser.lockRelations(Set.of(1L, 2L)));
    loser.get(createKey(3, 0));
    loser.put(createKey(1, 0), encodeValue(1));
    cluster.commitPut(2, createKey(3, 0), 1);
    cluster.assertFails(loser.commit(), Reason.CONFLICT);
    return loser;
  }

  private boolean tryLoadAndIncrement(Transaction load) {
    try {
      loadRows(load, () -> load.get(PARENT_KEY));
      incrementParent(load);
      simulation.await(load.commit());
      return true;
    } catch (TransactionException e) {
      assertThat(e.getReason()).isEqualTo(Reason.CONFLICT);
      return false;
    }
  }

  private Transaction insertChild(int childId) {
    Transaction transaction = cluster.beginStrict(1);
    assertThat(transaction.containsKey(PARENT_KEY)).isTrue();
    transaction.put(createKey(1, childId), encodeValue(1));
    return transaction;
  }

  private void loadRows(Transaction load, Runnable readParent) {
    for (int i = 0; i < ROW_COUNT; i++) {
      readParent.run();
      load.get(createKey(1, i));
      load.put(createKey(1, i), encodeValue(1));
      simulation.await(load.stageWritesIfNeeded());
    }
  }

  private void deleteParent() {
    simulation.await(cluster.runWithRetries(2, transaction -> transaction.delete(PARENT_KEY)));
  }

  private void startIncrements() {
    for (int i = 0; i < 6; i++) {
      runIncrements(i % 3);
    }
    simulation.runFor(Duration.ofMillis(100));
  }

  private void runIncrements(int nodeIndex) {
    cluster.loop.onCompletion(
        cluster.runWithRetries(nodeIndex, StarvationTest::incrementParent),
        _ -> {
          incrementCount++;
          runIncrements(nodeIndex);
        },
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private static void incrementParent(Transaction transaction) {
    transaction.put(PARENT_KEY, encodeValue(decodeValue(transaction.get(PARENT_KEY)) + 1));
  }

  @Test
  void commitUnderATableLockProtectsItsReadOfAHotParent() {
    startIncrements();
    cluster.nodes.get(1).applyLagMicros = 50_000;
    Transaction change = insertChild(1);
    simulation.await(change.lockRelations(Set.of(1L)));

    var commit = change.commit();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(commit).isCompleted();
  }
}
