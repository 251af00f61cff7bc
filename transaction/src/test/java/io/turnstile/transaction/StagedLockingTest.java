package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.KnownIssue;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The publication of staged writes, beside the locks of other transactions. */
final class StagedLockingTest {
  private static final int ROW_COUNT = 200;

  /** With {@link StagingTest#LIMITS}, a commit lists its first 12 staged keys. */
  private static final int LISTED_ROW = 7;

  private static final int UNLISTED_ROW = 100;

  /** Includes a rewrite of the stage directory, which makes a waiting publication stale. */
  private static final Duration WAIT_DURATION = Duration.ofSeconds(7);

  private TestCluster cluster = new TestCluster(1, 3, 1024, StagingTest.LIMITS);

  @BeforeEach
  void startRewritingTheStageDirectory() {
    cluster.rewriteStageDirectoryRepeatedly();
  }

  @ParameterizedTest
  @ValueSource(ints = {LISTED_ROW, UNLISTED_ROW})
  void holderOfAStagedRowCommitsItsWrite(int row) {
    Transaction holder = lockRow(row);
    CompletableFuture<?> commit = startBlockedCommit(stageRows());

    holder.put(createKey(1, row), encodeValue(9));
    cluster.simulation.await(holder.commit());

    cluster.assertFails(commit, Reason.CONFLICT);
    assertThat(decodeValue(cluster.beginStrict(0).get(createKey(1, row)))).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {LISTED_ROW, UNLISTED_ROW})
  void publicationWaitsForALockThatFollowedTheFlush(int row) {
    Transaction load = stageRows();
    Transaction holder = lockRow(row);
    CompletableFuture<?> commit = startBlockedCommit(load);

    holder.close();

    cluster.simulation.await(commit);
    assertThat(TestKeys.countRows(cluster.beginStrict(0), 1)).isEqualTo(ROW_COUNT);
  }

  /** The refusal after the first wait gives the publication the lock of the stage directory. */
  @Test
  void laterHolderIsAwaitedWithoutADeadlockOnTheDirectory() {
    Transaction load = stageRows();
    cluster.simulation.await(load.lock(List.of(createKey(2, 0)), true));
    Transaction first = lockRow(LISTED_ROW);
    CompletableFuture<?> commit = startBlockedCommit(load);
    Transaction second = lockRow(LISTED_ROW - 1);
    first.close();
    assertBlocked(commit);

    second.put(createKey(1, LISTED_ROW - 1), encodeValue(9));
    cluster.simulation.await(second.commit());

    cluster.assertFails(commit, Reason.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(ints = {LISTED_ROW, UNLISTED_ROW})
  void cancellationAndLockTimeoutEndTheWait(int row) {
    lockRow(row);
    Transaction canceled = stageRows();
    CompletableFuture<?> commit = startBlockedCommit(canceled);
    canceled.cancelLockWait();
    cluster.assertFails(commit, Reason.LOCK_NOT_AVAILABLE);
    cluster.simulation.runFor(WAIT_DURATION);

    Transaction load = stageRows();
    load.setLockTimeout(Optional.of(Duration.ofSeconds(1)));
    cluster.assertFails(load.commit(), Reason.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {LISTED_ROW, UNLISTED_ROW})
  void deadlockWithAPublicationIsDetected(int row) {
    Transaction holder = lockRow(row);
    Transaction load = stageRows();
    cluster.simulation.await(load.lock(List.of(createKey(2, 0)), true));
    CompletableFuture<?> commit = startBlockedCommit(load);

    cluster.simulation.await(holder.lock(List.of(createKey(2, 0)), true));

    cluster.assertFails(commit, Reason.DEADLOCK);
  }

  @ParameterizedTest
  @CsvSource({"7, false", "7, true", "100, false", "100, true"})
  void publicationWaitsForAProtectedRead(int row, boolean isRange) {
    Consumer<Transaction> read =
        isRange ? loser -> scanRow(loser, row) : loser -> loser.get(createKey(1, row));
    Transaction reader = cluster.beginStrict(2, cluster.createStarvingClient(read));
    cluster.simulation.await(cluster.runStatement(reader, 1, () -> read.accept(reader)));
    CompletableFuture<?> commit = startBlockedCommit(stageRows());

    reader.put(createKey(2, 0), encodeValue(1));
    cluster.simulation.await(reader.commit());

    cluster.simulation.await(commit);
  }

  @Test
  void locksOfOtherRowsNeitherBlockNorAwaitAPublication() {
    cluster.simulation.await(cluster.beginStrict(2).lock(List.of(createKey(1, 5, 1)), true));
    Transaction holder = lockRow(LISTED_ROW);
    CompletableFuture<?> commit = startBlockedCommit(stageRows());

    cluster.simulation.await(cluster.beginStrict(2).lock(List.of(createKey(1, 6, 1)), false));
    holder.close();

    cluster.simulation.await(commit);
  }

  @Test
  void rolledBackStagesAwaitNoLock() {
    lockRow(LISTED_ROW);
    lockRow(UNLISTED_ROW);
    Transaction load = cluster.beginStrict(1);
    Transaction.Savepoint start = load.createSavepoint();
    writeRows(load, ROW_COUNT);
    load.rollbackTo(start);
    load.put(createKey(2, 0), encodeValue(1));

    cluster.simulation.await(load.commit());

    assertThat(TestKeys.countRows(cluster.beginStrict(0), 1)).isZero();
  }

  /** A batch of the scan has 32,768 keys. */
  @ParameterizedTest
  @ValueSource(ints = {32_767, 32_768})
  void scanIncludesTheKeysAtABatchBoundary(int row) {
    cluster = new TestCluster(1, 3, 1 << 14, new TransactionLimits(64 << 10, 16 << 10, 1 << 20));
    cluster.rewriteStageDirectoryRepeatedly();
    Transaction holder = lockRow(row);
    CompletableFuture<?> commit = startBlockedCommit(writeRows(cluster.beginStrict(1), 40_000));

    holder.close();

    cluster.simulation.await(commit);
  }

  /**
   * The 32,768 listed keys take 8 s to send, which is longer than the interval between rewrites.
   */
  @Test
  void publicationCommitsOnASlowLink() {
    cluster = new TestCluster(1, 3, 1 << 16, new TransactionLimits(1 << 20, 16 << 10, 8 << 20));
    cluster.rewriteStageDirectoryRepeatedly();
    Transaction load = writeRows(cluster.beginStrict(1), 100_000);
    load.put(createKey(2, 0), new byte[1 << 20]);
    cluster.simulation.await(load.stageWritesIfNeeded());
    cluster.simulation.runFor(WAIT_DURATION);
    cluster.nodes.get(1).endpoint.setRequestBytesPerSecond(32 << 10);
    // Makes the publication a bulk commit, which the rewrites of the directory overtake.
    load.put(createKey(2, 1), new byte[64 << 10]);

    CompletableFuture<?> commit = load.commit();

    cluster.simulation.runUntil(commit::isDone, Duration.ofMinutes(3));
    assertThat(commit).isCompleted();
  }

  @Test
  void publicationWaitsForAnUnlistedRowThatIsLockedDuringItsCommit() {
    Transaction first = lockRow(LISTED_ROW);
    CompletableFuture<?> commit = stageRows().commit();
    cluster.simulation.runFor(WAIT_DURATION);
    lockRow(UNLISTED_ROW);
    first.close();

    KnownIssue.expectFailure(() -> assertBlocked(commit));
    assertThat(commit).isCompleted();
  }

  @Test
  void publicationUnderATableLockWaitsForAnEarlierRowLock() {
    Transaction holder = lockRow(LISTED_ROW);
    Transaction load = cluster.beginStrict(1);
    CompletableFuture<?> tableLock = load.lockRelations(Set.of(1L));
    assertBlocked(tableLock);

    holder.close();

    cluster.simulation.await(tableLock);
    cluster.simulation.await(writeRows(load, ROW_COUNT).commit());
  }

  @Test
  void laterRetriesQueueBehindAWaitingPublication() {
    Consumer<Transaction> read = loser -> scanRow(loser, LISTED_ROW);
    Transaction first = cluster.beginStrict(2, cluster.createStarvingClient(read));
    Transaction second = cluster.beginStrict(2, cluster.createStarvingClient(read));
    cluster.simulation.await(first.lockLostAccesses());
    CompletableFuture<?> commit = startBlockedCommit(stageRows());
    CompletableFuture<?> secondLocks = second.lockLostAccesses();
    assertBlocked(secondLocks);

    first.close();

    cluster.simulation.await(commit);
    cluster.simulation.await(secondLocks);
    assertThat(TestKeys.countRows(second, 1)).isEqualTo(ROW_COUNT);
    second.put(createKey(2, 0), encodeValue(1));
    cluster.simulation.await(second.commit());
  }

  /** Relation 1 stands for the catalog. */
  @Test
  void stagedWritersOfADefinitionQueue() {
    Transaction migration = cluster.beginStrict(1);
    migration.retainPointReads(1);
    writeRows(migration, ROW_COUNT);
    cluster.simulation.runFor(WAIT_DURATION);
    Transaction later = cluster.beginStrict(2, ClientHistory.create(relationId -> relationId != 1));
    later.retainPointReads(1);
    later.put(createKey(1, LISTED_ROW), new byte[1500]);
    later.put(createKey(2, 0), encodeValue(2));

    CompletableFuture<?> commit = startBlockedCommit(later);

    cluster.simulation.await(migration.commit());
    cluster.simulation.await(commit);
  }

  private static void scanRow(Transaction reader, int row) {
    var range = new KeyRange(createKey(1, row), createKey(1, row + 2));
    try (KeyValueIterator entries = reader.scan(range, false)) {
      assertThat(entries.advance()).isFalse();
    }
  }

  private Transaction lockRow(int row) {
    Transaction holder = cluster.beginStrict(2);
    holder.get(createKey(1, row));
    cluster.simulation.await(holder.lock(List.of(createKey(1, row)), true));
    return holder;
  }

  private Transaction stageRows() {
    return writeRows(cluster.beginStrict(1), ROW_COUNT);
  }

  private Transaction writeRows(Transaction load, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      load.put(createKey(1, row), encodeValue(1));
      cluster.simulation.await(load.stageWritesIfNeeded());
    }
    return load;
  }

  private CompletableFuture<?> startBlockedCommit(Transaction load) {
    CompletableFuture<?> commit = load.commit();
    assertBlocked(commit);
    return commit;
  }

  private void assertBlocked(CompletableFuture<?> commit) {
    cluster.simulation.runFor(WAIT_DURATION);
    assertThat(commit).isNotDone();
  }
}
