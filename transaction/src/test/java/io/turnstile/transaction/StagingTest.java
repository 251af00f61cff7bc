package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogRecord;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StagingTest {
  private static final int ROW_COUNT = 500;
  static final TransactionLimits LIMITS = new TransactionLimits(400, 100, 2000);

  private final TestCluster cluster = new TestCluster(1, 3, 1024, LIMITS, 1 << 20);
  private final Simulation simulation = cluster.simulation;

  @Test
  void refusesMoreRangeDeletionsThanOneRecordMayHold() {
    var largeCluster = new TestCluster(1, 3, 1024, TransactionLimits.DEFAULT, 1 << 30);
    Transaction transaction = largeCluster.beginStrict(1);
    KeyRange range = KeyRange.ofPrefix(createKey(1, 1));
    for (int i = 0; i < 250_000; i++) {
      transaction.deleteRange(range);
    }
    assertThatThrownBy(() -> transaction.deleteRange(range))
        .isInstanceOfSatisfying(
            TransactionException.class,
            failure ->
                assertThat(failure.getReason())
                    .isEqualTo(TransactionException.Reason.LIMIT_EXCEEDED));
  }

  @ParameterizedTest
  @CsvSource({"revoked, false", "beforeSavepoint, true", "afterRollback, true", "alsoPlain, true"})
  void rollbackDiscardsOnlyTheLaterRevocableReads(String mode, boolean hasConflict) {
    for (int writeCount : List.of(1, 100)) {
      byte[] key = createKey(1, writeCount);
      Transaction transaction = cluster.beginStrict(1);
      if (mode.equals("beforeSavepoint")) {
        assertThat(transaction.getRevocably(key)).isNull();
      }
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      assertThat(transaction.getRevocably(key)).isNull();
      if (mode.equals("alsoPlain")) {
        assertThat(transaction.get(key)).isNull();
      }
      for (int i = 0; i < writeCount; i++) {
        transaction.put(createKey(2, i), encodeValue(1));
      }
      simulation.await(transaction.stageWritesIfNeeded());
      transaction.rollbackTo(savepoint);
      if (mode.equals("afterRollback")) {
        assertThat(transaction.getRevocably(key)).isNull();
      }
      transaction.put(createKey(3, 0), encodeValue(1));
      cluster.commitPut(2, key, 1);
      if (hasConflict) {
        cluster.assertFails(transaction.commit(), Reason.CONFLICT);
      } else {
        simulation.await(transaction.commit());
      }
      transaction.close();
    }
  }

  @Test
  void loadIsAtomicAndUsesOnlySmallRecords() {
    Transaction load = loadRows(1, 0, ROW_COUNT);
    assertThat(decodeValue(load.get(createKey(1, 6)))).isEqualTo(1);
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isZero();
    cluster.commitPut(2, createKey(1, 7), 1);

    simulation.await(load.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT + 1);
    waitUntilStagesAreGone(ROW_COUNT + 1);
    assertThat(cluster.batches.stream().flatMap(batch -> batch.decodeRecords().stream()))
        .noneMatch(
            record -> record instanceof LogRecord.Commit commit && commit.mutations().size() > 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, ROW_COUNT})
  void viewIgnoresLaterStagedAndBufferedWrites(int earlierCount) {
    Transaction load = loadRows(1, 0, earlierCount);
    load.put(createKey(1, -1), encodeValue(1));
    CommandView view = load.openView();
    for (int i = -1; i < 4 * ROW_COUNT; i++) {
      load.put(createKey(1, i), encodeValue(2));
      simulation.await(load.stageWritesIfNeeded());
    }
    assertThat(TestKeys.countRows(view, 1)).isEqualTo(earlierCount + 1);
    assertThat(decodeValue(view.get(createKey(1, -1)))).isEqualTo(1);
    assertThat(decodeValue(view.get(createKey(1, 0)))).isEqualTo(1);
    assertThat(view.get(createKey(1, 4 * ROW_COUNT - 1))).isNull();
    view.close();
    assertThat(decodeValue(load.get(createKey(1, 0)))).isEqualTo(2);
    simulation.await(load.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(4 * ROW_COUNT + 1);
  }

  @Test
  void viewDetectsRewrittenValuesAcrossStagingAndRollback() {
    Transaction load = cluster.beginStrict(1);
    List<byte[]> keys = List.of(createKey(1, -1), createKey(1, -2), createKey(1, -3));
    keys.forEach(key -> load.put(key, encodeValue(1)));
    CommandView view = load.openView();
    assertThat(view.hasLaterWrites()).isFalse();
    load.put(keys.get(0), encodeValue(1));
    assertThat(view.hasLaterWrites()).isTrue();
    assertThat(keys).map(view::hasLaterWrite).containsExactly(true, false, false);
    Transaction.Savepoint savepoint = load.createSavepoint();
    load.put(keys.get(1), encodeValue(1));
    try (view) {
      assertThat(keys).map(view::hasLaterWrite).containsExactly(true, true, false);
      load.put(keys.get(2), encodeValue(1));
      for (int i = 0; i < 4 * ROW_COUNT; i++) {
        load.put(createKey(1, i), encodeValue(2));
        simulation.await(load.stageWritesIfNeeded());
      }
      assertThat(keys).allMatch(view::hasLaterWrite);
      assertThat(view.hasLaterWrite(createKey(1, 0))).isTrue();
      load.rollbackTo(savepoint);
      assertThat(keys).map(view::hasLaterWrite).containsExactly(true, false, false);
      assertThat(view.hasLaterWrite(createKey(1, 0))).isFalse();
    }
    simulation.await(load.commit());
  }

  @Test
  void savepointsThatAreReleasedOldestFirstKeepNoWritesInMemory() {
    Transaction load = cluster.beginStrict(1);
    for (int i = 0; i < ROW_COUNT; i++) {
      Transaction.Savepoint first = load.createSavepoint();
      Transaction.Savepoint second = load.createSavepoint();
      load.put(createKey(1, i), encodeValue(1));
      load.releaseSavepoint(first);
      load.releaseSavepoint(second);
      simulation.await(load.stageWritesIfNeeded());
    }
    simulation.await(load.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT);
  }

  /** Each cursor holds a savepoint, and closes after the next one has opened. */
  @Test
  void overlappingCursorsKeepNoWritesInMemory() {
    Transaction load = cluster.beginStrict(1);
    Throwable failure =
        catchThrowable(
            () -> {
              Transaction.Savepoint previous = load.createSavepoint();
              for (int i = 0; i < ROW_COUNT; i++) {
                load.put(createKey(1, i), encodeValue(1));
                simulation.await(load.stageWritesIfNeeded());
                Transaction.Savepoint next = load.createSavepoint();
                load.releaseSavepoint(previous);
                previous = next;
              }
              simulation.await(load.commit());
            });

    KnownIssue.expectFailure(() -> assertThat(failure).isNull());
    assertThat(failure).hasMessageContaining("savepoints keep in memory");
  }

  /** Each cursor holds a savepoint until the next one has opened, or it has buffered its rows. */
  @Test
  void bufferedCursorsKeepNoWritesInMemory() {
    Transaction load = cluster.beginStrict(1);
    CommandView previous = load.openView();
    for (int i = 0; i < ROW_COUNT; i++) {
      if (previous.shouldRelease()) {
        previous.close();
      }
      load.put(createKey(1, i), encodeValue(1));
      simulation.await(load.stageWritesIfNeeded());
      CommandView next = load.openView();
      previous.close();
      previous = next;
    }
    simulation.await(load.commit());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT);
  }

  @Test
  void concurrentInsertOfAStagedKeyWins() {
    Transaction load = loadRows(1, 0, ROW_COUNT);
    cluster.commitPut(2, createKey(1, 6), 9);
    cluster.assertFails(load.commit(), Reason.CONFLICT);
    load.close();
    waitUntilStagesAreGone(1);
  }

  @Test
  void concurrentLoadsOfDifferentKeysBothCommit() {
    Transaction first = loadRows(1, 0, ROW_COUNT);
    Transaction second = loadRows(2, 1, ROW_COUNT);
    simulation.await(first.commit());
    simulation.await(second.commit());
    waitUntilStagesAreGone(2 * ROW_COUNT);
  }

  @Test
  void manyLoadersOnOneNodeDoNotWaitForEachOther() {
    List<Transaction> loads = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      loads.add(loadRows(1, 1000 * i, 100));
    }
    assertThat(cluster.simulation.getNowNanos()).isLessThan(Duration.ofSeconds(10).toNanos());
    loads.forEach(load -> simulation.await(load.commit()));
    waitUntilStagesAreGone(800);
  }

  /** Both stages receive the keys before either is validated, so each finds the other. */
  @Test
  void exactlyOneOfTwoSimultaneousLoadsOfTheSameKeysCommits() {
    List<Transaction> loads = List.of(cluster.beginStrict(1), cluster.beginStrict(2));
    for (Transaction load : loads) {
      for (int i = 0; i < 100; i++) {
        assertThat(load.get(createKey(1, i))).isNull();
        load.put(createKey(1, i), encodeValue(1));
      }
    }
    var commits = loads.stream().map(Transaction::commit).toList();
    simulation.runUntil(
        () -> commits.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(10));
    assertThat(commits).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    loads.forEach(Transaction::close);
    waitUntilStagesAreGone(100);
  }

  /** The first load reads a prefix of {@code componentCount} components of a key of the second. */
  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,true", "0,false", "1,false", "2,false"})
  void laterOfAStagedPrefixReadAndAStagedWriteFails(int componentCount, boolean isReaderFirst) {
    Transaction reader = cluster.beginStrict(1);
    Transaction writer = cluster.beginStrict(2);
    byte[] prefix = createKey(1, Arrays.copyOf(new long[] {50, 7}, componentCount));
    try (KeyValueIterator rows = reader.scan(KeyRange.ofPrefix(prefix), false)) {
      assertThat(rows.advance()).isFalse();
    }
    for (int i = 0; i < 100; i++) {
      reader.put(createKey(2, i), encodeValue(1));
      writer.put(createKey(1, i, 7), encodeValue(1));
    }
    Transaction first = isReaderFirst ? reader : writer;
    simulation.await(first.stageWritesIfNeeded());
    // The next flush waits until the previous one is validated.
    IntStream.range(0, 100).forEach(i -> first.put(createKey(3, i), encodeValue(1)));
    simulation.await(first.stageWritesIfNeeded());

    cluster.assertFails((isReaderFirst ? writer : reader).commit(), Reason.CONFLICT);
    simulation.await(first.commit());
  }

  @Test
  void writeAfterPublicationOverridesTheStagedRow() {
    simulation.await(loadRows(1, 0, ROW_COUNT).commit());
    byte[] lastKey = createKey(1, 2 * (ROW_COUNT - 1));
    cluster.commitPut(2, lastKey, 9);
    waitUntilStagesAreGone(ROW_COUNT);
    assertThat(decodeValue(cluster.beginStrict(0).get(lastKey))).isEqualTo(9);
  }

  @Test
  void otherNodesFinishTheStagesOfADeadOwner() {
    loadRows(1, 1, ROW_COUNT);
    simulation.await(loadRows(1, 0, ROW_COUNT).commit());
    cluster.links.isolateHost(cluster.nodes.get(1).descriptor.peerAddress().host());
    assertThat(TestKeys.countRows(cluster.beginStrict(2), 1)).isEqualTo(ROW_COUNT);
    waitUntilStagesAreGone(ROW_COUNT);
  }

  /**
   * A new cluster reuses node IDs and incarnations, so node 1 of three owns the old stages again.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void clusterRestoredFromABackupFinishesItsStages(int restoredNodeCount) {
    loadRows(1, 1, ROW_COUNT);
    simulation.await(loadRows(1, 0, ROW_COUNT).commit());
    cluster.commitPut(2, createKey(1, 0), 9);
    cluster.beginStrict(2).close();
    var backup = new TreeMap<>(cluster.nodes.get(2).replica.getContents());
    assertThat(StageDirectory.decode(backup.get(StageDirectory.KEY)).stages())
        .extracting(Stage::state)
        .containsExactly(Stage.State.OPEN, Stage.State.PUBLISHED);

    var restored = new TestCluster(2, restoredNodeCount, 1024, TransactionLimits.DEFAULT);
    restored.simulation.await(
        restored.runWithRetries(0, transaction -> backup.forEach(transaction::put)));
    assertThat(TestKeys.countRows(restored.beginStrict(0), 1)).isEqualTo(ROW_COUNT);

    TestReplica replica = restored.nodes.getFirst().replica;
    restored.simulation.runUntil(
        () -> replica.getContents().headMap(createKey(0)).isEmpty(), Duration.ofMinutes(2));
    assertThat(replica.getContents()).hasSize(ROW_COUNT);
    assertThat(decodeValue(replica.getContents().get(createKey(1, 0)))).isEqualTo(9);
  }

  @Test
  void loadThatHasWaitedForASlowOwnerFinishesItsStages() {
    int rowCount = 5000;
    simulation.await(loadRows(1, 0, rowCount).commit());
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofSeconds(3));
    for (int i = 1; i <= 3; i++) {
      simulation.await(loadRows(2, 2 * i * rowCount, ROW_COUNT).commit());
    }
    waitUntilStagesAreGone(rowCount + 3 * ROW_COUNT);
  }

  @Test
  void closedShardFailsAFlushAsNotServing() {
    Transaction load = cluster.beginStrict(1);
    IntStream.range(0, 100).forEach(i -> load.put(createKey(1, i), encodeValue(1)));
    CompletableFuture<?> commit = load.commit();
    cluster.nodes.get(1).replica.closeShard();
    cluster.assertFails(commit, Reason.NOT_SERVING);
  }

  @Test
  void statementsWithoutLiveSavepointsAreStagedTogether() {
    Transaction transaction = cluster.beginStrict(1);
    for (int i = 0; i < ROW_COUNT; i++) {
      Transaction.Savepoint statementStart = transaction.createSavepoint();
      transaction.put(createKey(1, i), encodeValue(1));
      transaction.releaseSavepoint(statementStart);
      simulation.await(transaction.stageWritesIfNeeded());
    }
    simulation.await(transaction.commit());
    waitUntilStagesAreGone(ROW_COUNT);
  }

  @Test
  void refusesWritesWhileOpenTransactionsFillTheNodesMemory() {
    Transaction reader = cluster.beginStrict(1);
    IntStream.range(0, 20_000).forEach(i -> assertThat(reader.get(createKey(1, i))).isNull());
    Transaction writer = cluster.beginStrict(1);
    assertThatThrownBy(() -> reader.put(createKey(1, 1), encodeValue(1)))
        .hasMessageContaining("limitBytes=1048576");
    reader.close();
    IntStream.range(0, 2_000).forEach(i -> assertThat(writer.get(createKey(1, i))).isNull());
    writer.put(createKey(1, 1), encodeValue(1));
    simulation.await(writer.commit());
  }

  /** Inserts every second key from {@code firstKey}, with a uniqueness read of each. */
  @Test
  void chunkWithoutASequencerFailsWithoutARetryableConflict() {
    Transaction load = loadRows(1, 0, ROW_COUNT);
    for (int i = 0; i < 100; i++) {
      load.put(createKey(1, 2L * ROW_COUNT + i), encodeValue(1));
    }
    simulation.runFor(Duration.ofSeconds(1));
    cluster.links.isolateHost(cluster.nodes.get(1).descriptor.peerAddress().host());

    cluster.assertFails(
        load.stageWritesIfNeeded().thenCompose(_ -> load.commit()), Reason.NOT_SERVING);
    assertThat(cluster.nodes.get(1).origin.getStatistics().getUnknownOutcomeCount()).isPositive();
  }

  private Transaction loadRows(int nodeIndex, int firstKey, int rowCount) {
    Transaction load = cluster.beginStrict(nodeIndex);
    for (int i = 0; i < rowCount; i++) {
      byte[] key = createKey(1, firstKey + 2L * i);
      assertThat(load.get(key)).isNull();
      load.put(key, encodeValue(1));
      simulation.await(load.stageWritesIfNeeded());
    }
    return load;
  }

  private void waitUntilStagesAreGone(int expectedKeyCount) {
    TestReplica replica = cluster.nodes.get(2).replica;
    simulation.runUntil(
        () -> replica.getContents().headMap(createKey(0)).isEmpty(), Duration.ofMinutes(2));
    assertThat(replica.getContents()).hasSize(expectedKeyCount);
  }

  @Test
  void transactionOverThousandsOfRelationsNeedsFewRecords() {
    int relationCount = 2000;
    var limits = new TransactionLimits(10_000, 16 << 10, 1 << 20);
    var largeCluster = new TestCluster(1, 2, 1 << 14, limits);
    Transaction transaction = largeCluster.beginStrict(1);
    for (int relationId = 1; relationId <= relationCount; relationId++) {
      transaction.put(createKey(relationId, 1), encodeValue(relationId));
    }

    assertThat(largeCluster.simulation.await(transaction.commit()).value()).isLessThan(100);

    TestReplica replica = largeCluster.nodes.get(1).replica;
    largeCluster.simulation.runUntil(
        () -> replica.getContents().headMap(createKey(0)).isEmpty(), Duration.ofMinutes(2));
    assertThat(largeCluster.getCommittedCursor().position().value()).isLessThan(relationCount / 4);
    assertThat(replica.getContents()).hasSize(relationCount);
    assertThat(decodeValue(largeCluster.beginStrict(0).get(createKey(77, 1)))).isEqualTo(77);
  }

  /** The origin takes a worker's task that lasts for seconds for a hung disk. */
  @Test
  void scanOfALargeRelationIsValidatedInSeveralTasks() {
    var largeCluster =
        new TestCluster(1, 3, 1024, new TransactionLimits(1 << 20, 1 << 18, 8 << 20));
    for (int i = 0; i < 20; i++) {
      byte[] key = createKey(2, i);
      largeCluster.simulation.await(
          largeCluster.runWithRetries(1, writer -> writer.put(key, new byte[300_000])));
    }
    Transaction change = largeCluster.beginStrict(1);
    assertThat(TestKeys.countRows(change, 2)).isEqualTo(20);
    change.put(createKey(1, 1), new byte[2 << 20]);
    Set<Long> readTimesNanos = new HashSet<>();
    largeCluster.nodes.get(1).replica.readListener =
        () -> readTimesNanos.add(largeCluster.simulation.getNowNanos());

    largeCluster.simulation.await(change.commit());

    assertThat(readTimesNanos).hasSizeGreaterThanOrEqualTo(20);
  }
}
