package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.snapshot.OwnCommits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The paths that save a wait or a request, and the cases in which each must give way. */
final class RoundTripTest {
  private static final byte[] FIRST_KEY = createKey(1, 1);
  private static final byte[] SECOND_KEY = createKey(1, 2);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private final TestCluster.Node node = cluster.nodes.get(1);
  private final OriginStatistics statistics = node.origin.getStatistics();
  private final ClientHistory history = ClientHistory.create(_ -> true);

  @Test
  void clientReadsItsOwnCommitsBeforeTheyAreApplied() {
    node.isTailPaused = true;
    commitOwnWrite(transaction -> transaction.put(FIRST_KEY, encodeValue(1)));
    commitOwnWrite(
        transaction ->
            transaction.put(SECOND_KEY, encodeValue(decodeValue(transaction.get(FIRST_KEY)) + 1)));
    commitOwnWrite(transaction -> transaction.delete(FIRST_KEY));
    commitOwnWrite(
        transaction ->
            transaction.put(createKey(2, 1), encodeValue(TestKeys.countRows(transaction, 1))));

    assertThat(statistics.getCommitRequestCount()).isEqualTo(4);
    Transaction reader = cluster.beginStrict(2);
    assertThat(decodeValue(reader.get(SECOND_KEY))).isEqualTo(2);
    assertThat(decodeValue(reader.get(createKey(2, 1)))).isEqualTo(1);
  }

  @Test
  void idleClientRetainsItsCommitOnlyUntilItIsApplied() {
    node.isTailPaused = true;
    commitOwnWrite(transaction -> transaction.put(FIRST_KEY, encodeValue(1)));
    simulation.runFor(Duration.ofSeconds(1));
    long position = history.commits().getState(0).commits().getFirst().position();

    node.resumeTail();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(history.commits().getState(0))
        .isEqualTo(new OwnCommits.State(0, position, List.of()));
  }

  @Test
  void ownCommitHidesNoWriteOfAnotherClient() {
    node.isTailPaused = true;
    cluster.commitPut(2, SECOND_KEY, 1);
    commitOwnWrite(transaction -> transaction.put(FIRST_KEY, encodeValue(1)));
    Transaction scanner = cluster.beginValidated(1, history);
    scanner.put(createKey(2, 1), encodeValue(TestKeys.countRows(scanner, 1)));
    cluster.commitPut(2, FIRST_KEY, 7);
    Transaction reader = cluster.beginValidated(1, history);
    reader.put(createKey(2, 2), reader.get(FIRST_KEY));
    List<CompletableFuture<LogPosition>> commits = List.of(scanner.commit(), reader.commit());
    node.resumeTail();

    commits.forEach(commit -> cluster.assertFails(commit, Reason.CONFLICT));
  }

  @Test
  void clientThatIsFiveCommitsAheadOfItsNodeWaits() {
    node.isTailPaused = true;
    for (int i = 0; i < 5; i++) {
      commitOwnWrite(transaction -> transaction.put(FIRST_KEY, encodeValue(1)));
    }
    CompletableFuture<Transaction> next =
        node.origin.begin(new Freshness.Validated(LogPosition.ZERO), history);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(next).isNotDone();
    node.resumeTail();
    assertThat(decodeValue(simulation.await(next).get(FIRST_KEY))).isEqualTo(1);
  }

  @Test
  void prefetchedReadIndexCoversRowsThatTheStatementDidNotLock() {
    node.applyLagMicros = 500_000;
    cluster.commitPut(2, SECOND_KEY, 5);
    Transaction transaction = cluster.beginValidated(1, history);
    transaction.prefetchReadIndex();
    Transaction.Savepoint start = transaction.createSavepoint();
    assertThat(transaction.get(SECOND_KEY)).isNull();
    assertThat(simulation.await(transaction.lock(List.of(FIRST_KEY), true))).isTrue();

    assertThat(simulation.await(transaction.awaitPrefetchedReadIndex())).isFalse();
    simulation.await(transaction.restartFrom(start));
    assertThat(transaction.isSnapshotStrict()).isTrue();
    assertThat(decodeValue(transaction.get(SECOND_KEY))).isEqualTo(5);
    assertThat(statistics.getReadIndexCount()).isOne();
  }

  @Test
  void prefetchedReadIndexLeavesWithTheLockRequestOrWhenItIsNeeded() {
    Transaction locking = cluster.beginValidated(1, history);
    locking.prefetchReadIndex();
    assertThat(statistics.getReadIndexCount()).isZero();
    simulation.await(locking.lock(List.of(FIRST_KEY), true));
    assertThat(statistics.getReadIndexCount()).isOne();

    Transaction reading = cluster.beginValidated(1, ClientHistory.create(_ -> true));
    reading.prefetchReadIndex();
    CompletableFuture<Boolean> isCurrent = reading.awaitPrefetchedReadIndex();
    assertThat(statistics.getReadIndexCount()).isEqualTo(2);
    assertThat(simulation.await(isCurrent)).isTrue();
  }

  @Test
  void laterWriteOfARowThatWasReadLocksItWithoutAReply() {
    Transaction block = beginAndLockFirstRow();
    Transaction.Savepoint savepoint = block.createSavepoint();

    assertThat(block.lockForWrite(List.of(SECOND_KEY))).isCompletedWithValue(true);

    simulation.runFor(Duration.ofMillis(50));
    Transaction other = cluster.beginStrict(2);
    cluster.assertFails(other.lock(List.of(SECOND_KEY), false), Reason.LOCK_NOT_AVAILABLE);
    block.rollbackTo(savepoint);
    simulation.await(block.confirmRelease());
    simulation.await(other.lock(List.of(SECOND_KEY), false));
  }

  @Test
  void commitWaitsForTheHolderOfARowThatWasNotAwaited() {
    Transaction holder = cluster.beginStrict(2);
    simulation.await(holder.lock(List.of(SECOND_KEY), true));
    Transaction block = beginAndLockFirstRow();
    assertThat(block.lockForWrite(List.of(SECOND_KEY))).isCompleted();
    block.put(SECOND_KEY, encodeValue(1));

    CompletableFuture<?> commit = block.commit();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(commit).isNotDone();
    holder.put(SECOND_KEY, encodeValue(2));
    simulation.await(holder.commit());
    cluster.assertFails(commit, Reason.CONFLICT);
  }

  @Test
  void writeOfARowThatOnlyItsOwnStatementHasReadAwaitsItsLock() {
    Transaction block = beginAndLockFirstRow();
    block.get(createKey(1, 99));

    assertThat(block.lockForWrite(List.of(createKey(1, 99)))).isNotDone();
  }

  /** Reads both rows in one statement, and starts to write in the next. */
  private Transaction beginAndLockFirstRow() {
    Transaction block = cluster.beginStrict(1);
    block.startStatement(1);
    block.get(FIRST_KEY);
    block.get(SECOND_KEY);
    block.startStatement(2);
    CompletableFuture<Boolean> firstLock = block.lockForWrite(List.of(FIRST_KEY));
    assertThat(firstLock).isNotDone();
    simulation.await(firstLock);
    return block;
  }

  private void commitOwnWrite(Consumer<Transaction> body) {
    Transaction transaction = cluster.beginValidated(1, history);
    body.accept(transaction);
    simulation.await(transaction.commit());
  }
}
