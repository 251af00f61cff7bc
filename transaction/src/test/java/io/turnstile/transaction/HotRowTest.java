package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Transaction blocks that read a hot row in one statement and write it in another. */
final class HotRowTest {
  private static final byte[] HOT_KEY = createKey(1, 1);
  private static final byte[] OTHER_KEY = createKey(1, 2);
  private static final long SELECT_ID = 1;
  private static final long UPDATE_ID = 2;
  private static final long DISPLAY_ID = 3;

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private final Origin origin = cluster.nodes.get(1).origin;
  private int commitCount;
  private int failureCount;
  private int runningCount;

  @Test
  void sixteenClientsFailOnlyUntilTheirNodesHaveLearned() {
    for (int i = 0; i < 16; i++) {
      runIncrements(i % 3, ClientHistory.create(_ -> true));
    }
    simulation.runUntil(() -> runningCount == 0, Duration.ofMinutes(1));

    assertThat(failureCount).isLessThan(commitCount / 50);
    assertThat(decodeValue(cluster.beginStrict(0).get(HOT_KEY))).isEqualTo(commitCount);
  }

  @Test
  void anotherStatementReadsTheRowWithoutALock() {
    loseRow(HOT_KEY);
    Transaction reader = cluster.beginStrict(1);
    read(reader, DISPLAY_ID, HOT_KEY);
    assertThat(origin.getStatistics().getLockRequestCount()).isZero();
    read(cluster.beginStrict(1), SELECT_ID, OTHER_KEY);
    assertThat(origin.getStatistics().getLockRequestCount()).isZero();
  }

  @Test
  void idleReaderDelaysAWriterOnlyBriefly() {
    loseRow(HOT_KEY);
    Transaction reader = cluster.beginStrict(1);
    read(reader, SELECT_ID, HOT_KEY);
    reader.setIdle(Optional.empty());
    CompletableFuture<LogPosition> write =
        cluster.runWithRetries(2, writer -> writer.put(HOT_KEY, encodeValue(9)));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(write).isNotDone();
    simulation.runUntil(write::isDone, Duration.ofMillis(300));
    simulation.await(reader.commit());
  }

  @Test
  void rowStopsBeingHotWhenItsReadersDoNotWrite() {
    loseRow(HOT_KEY);
    for (int i = 0; i < 3; i++) {
      assertThat(origin.hasHotRows(SELECT_ID)).isTrue();
      try (Transaction reader = cluster.beginStrict(1)) {
        read(reader, SELECT_ID, HOT_KEY);
      }
    }
    assertThat(origin.hasHotRows(SELECT_ID)).isFalse();
  }

  @Test
  void rowStopsBeingHotAfterAMinuteWithoutWrites() {
    loseRow(HOT_KEY);
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(origin.hasHotRows(SELECT_ID)).isFalse();
  }

  @Test
  void readerKeepsItsSnapshotIfAnEarlierReadHasChanged() {
    loseRow(HOT_KEY);
    Transaction reader = cluster.beginStrict(1);
    read(reader, DISPLAY_ID, OTHER_KEY);
    cluster.commitPut(2, OTHER_KEY, 5);
    cluster.commitPut(2, HOT_KEY, 5);

    assertThat(read(reader, SELECT_ID, HOT_KEY)).isEqualTo(1);
    simulation.await(reader.commit());
  }

  @Test
  void readersOfTwoHotRowsInOppositeOrdersDoNotFail() {
    loseRow(HOT_KEY);
    loseRow(OTHER_KEY);
    Transaction older = cluster.beginStrict(1);
    Transaction younger = cluster.beginStrict(1);
    read(older, SELECT_ID, HOT_KEY);
    read(younger, SELECT_ID, OTHER_KEY);
    CompletableFuture<Void> olderRead =
        cluster.runStatement(older, SELECT_ID, () -> older.get(OTHER_KEY));

    CompletableFuture<Void> youngerRead =
        cluster.runStatement(younger, SELECT_ID, () -> younger.get(HOT_KEY));

    simulation.await(olderRead);
    simulation.await(older.commit());
    simulation.await(youngerRead);
    assertThat(decodeValue(younger.get(HOT_KEY))).isEqualTo(1);
    assertThat(cluster.nodes.get(0).sequencer.getStatistics().getDeadlockCount()).isZero();
  }

  private void loseRow(byte[] key) {
    try (Transaction loser = cluster.beginStrict(1)) {
      long value = read(loser, SELECT_ID, key);
      loser.put(key, encodeValue(value + 1));
      cluster.commitPut(2, key, value + 1);
      cluster.assertFails(loser.commit(), Reason.CONFLICT);
    }
  }

  private long read(Transaction transaction, long statementId, byte[] key) {
    simulation.await(cluster.runStatement(transaction, statementId, () -> transaction.get(key)));
    return decodeValue(transaction.get(key));
  }

  private void runIncrements(int nodeIndex, ClientHistory history) {
    runningCount++;
    cluster.loop.onCompletion(
        cluster
            .nodes
            .get(nodeIndex)
            .origin
            .begin(new Freshness.Strict(), history)
            .thenComposeAsync(
                transaction -> increment(transaction).whenComplete((_, _) -> transaction.close()),
                cluster.loop),
        _ -> {
          commitCount++;
          finishIncrement(nodeIndex, history);
        },
        _ -> {
          failureCount++;
          finishIncrement(nodeIndex, history);
        });
  }

  private void finishIncrement(int nodeIndex, ClientHistory history) {
    runningCount--;
    if (commitCount + failureCount < 1500) {
      runIncrements(nodeIndex, history);
    }
  }

  private CompletableFuture<LogPosition> increment(Transaction transaction) {
    var value = new AtomicLong();
    return cluster
        .runStatement(
            transaction, SELECT_ID, () -> value.set(decodeValue(transaction.get(HOT_KEY))))
        .thenCompose(
            _ ->
                cluster.runStatement(
                    transaction,
                    UPDATE_ID,
                    () -> transaction.put(HOT_KEY, encodeValue(value.get() + 1))))
        .thenCompose(_ -> transaction.commit());
  }
}
