package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits whose reads take longer to repeat than the interval between changes of the stages. */
final class SlowRefreshTest {
  private static final int ROW_COUNT = 20;
  private static final byte[] PARENT_KEY = createKey(4, 0);
  private static final int WINDOW_WRITE_COUNT = 1024;

  private final TestCluster cluster =
      new TestCluster(1, 3, WINDOW_WRITE_COUNT, new TransactionLimits(1 << 20, 1 << 18, 8 << 20));

  @BeforeEach
  void startRewritingTheStageDirectory() {
    cluster.rewriteStageDirectoryRepeatedly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsDespiteChangesOfTheStageDirectory(boolean overflowsWindow) {
    CompletableFuture<LogPosition> commit = startSlowCommit();

    runUntilDone(commit, 120, overflowsWindow);

    assertThat(commit).isCompleted();
    assertThat(cluster.beginStrict(2).get(createKey(1, 1))).hasSize(2 << 20);
    cluster.simulation.runUntil(
        () -> cluster.nodes.get(1).replica.getOpenViewCount() == 0, Duration.ofMinutes(1));
  }

  /** The write changes a row that the running comparison has passed already. */
  @ParameterizedTest
  @CsvSource({"false, 6", "true, 6", "true, 18"})
  void conflictsWithAWriteDuringAComparison(boolean overflowsWindow, int delaySeconds) {
    CompletableFuture<LogPosition> commit = startSlowCommit();
    runUntilDone(commit, delaySeconds, overflowsWindow);
    assertThat(commit).isNotDone();

    cluster.commitPut(2, createKey(2, 0), 1);
    runUntilDone(commit, 120, overflowsWindow);

    cluster.assertFails(commit, Reason.CONFLICT);
  }

  /** Relation 1 is the written one, and relation 2 the read one. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2097152, 2"})
  void commitsBesideRepeatedLoads(int valueBytes, long loadedRelationId) {
    CompletableFuture<LogPosition> commit = startSlowCommit(valueBytes);

    for (int i = 0; i < 60 && !commit.isDone(); i++) {
      try (Transaction load = cluster.beginStrict(2)) {
        load.put(createKey(loadedRelationId, 1000), new byte[(1 << 20) + 1]);
        cluster.simulation.await(load.stageWritesIfNeeded());
        cluster.simulation.runFor(Duration.ofSeconds(4));
      }
    }

    assertThat(commit).isCompleted();
  }

  @Test
  void commitsBesideRepeatedPublicationsOutsideItsRange() {
    CompletableFuture<LogPosition> commit = startSlowCommit(1);

    for (int i = 0; i < 60 && !commit.isDone(); i++) {
      Transaction load = cluster.beginStrict(2);
      load.put(createKey(2, 1000), new byte[(1 << 20) + 1]);
      CompletableFuture<LogPosition> publication = load.commit();
      cluster.simulation.runUntil(publication::isDone, Duration.ofMinutes(2));
      assertThat(publication).isCompleted();
      cluster.simulation.runFor(Duration.ofSeconds(4));
    }

    assertThat(commit).isCompleted();
  }

  @Test
  void updatesOfAParentRowDoNotRepeatTheScan() {
    CompletableFuture<LogPosition> commit = startSlowCommit();
    long longestUpdateNanos = 0;

    for (int i = 0; i < 120 && !commit.isDone(); i++) {
      long startNanos = cluster.simulation.getNowNanos();
      cluster.commitPut(2, PARENT_KEY, i);
      longestUpdateNanos =
          Math.max(longestUpdateNanos, cluster.simulation.getNowNanos() - startNanos);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(commit).isCompleted();
    assertThat(Duration.ofNanos(longestUpdateNanos))
        .as("simulated wait")
        .isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void commitsDespiteManySlowExistenceReads() {
    int parentCount = 5000;
    cluster.simulation.await(
        cluster.runWithRetries(
            1,
            writer -> {
              for (int i = 0; i < parentCount; i++) {
                writer.put(createKey(4, i), TestKeys.encodeValue(1));
              }
            }));
    Transaction change = cluster.beginStrict(1);
    change.put(createKey(1, 1), new byte[2 << 20]);
    cluster.simulation.await(change.stageWritesIfNeeded());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < parentCount; i++) {
      assertThat(change.containsKey(createKey(4, i))).isTrue();
    }
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofMillis(30));

    CompletableFuture<LogPosition> commit = change.commit();
    runUntilDone(commit, 120, false);

    assertThat(commit).isCompleted();
  }

  @Test
  void updatesOfAParentRowAwaitNoComparisonOfManyExistenceReads() {
    int parentCount = 5000;
    cluster.simulation.await(
        cluster.runWithRetries(
            1,
            writer -> {
              for (int i = 0; i < parentCount; i++) {
                writer.put(createKey(4, i), TestKeys.encodeValue(1));
              }
            }));
    Transaction load = cluster.beginStrict(1);
    load.put(createKey(1, 1), new byte[2 << 20]);
    cluster.simulation.await(load.stageWritesIfNeeded());
    for (int i = 0; i < parentCount; i++) {
      assertThat(load.containsKey(createKey(4, i))).isTrue();
    }
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofMillis(30));
    CompletableFuture<LogPosition> commit = load.commit();
    List<Boolean> wasUpdateBlocked = new ArrayList<>();

    for (int i = 0; i < 120 && !commit.isDone(); i++) {
      CompletableFuture<LogPosition> update =
          cluster.runWithRetries(2, writer -> writer.put(PARENT_KEY, TestKeys.encodeValue(2)));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      wasUpdateBlocked.add(!update.isDone());
    }

    assertThat(commit).isCompleted();
    assertThat(wasUpdateBlocked).containsOnly(false);
  }

  @Test
  void updatesOfTheOnlyParentRowAwaitNoUnstagedLoad() {
    cluster.commitPut(1, PARENT_KEY, 0);
    Transaction load = cluster.beginStrict(1);
    assertThat(load.containsKey(PARENT_KEY)).isTrue();
    load.put(createKey(1, 1), TestKeys.encodeValue(1));
    // Simulates the time that a load of many rows takes to repeat its reads and build its commit.
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofSeconds(2));
    cluster.commitPut(2, PARENT_KEY, 1);
    CompletableFuture<LogPosition> commit = load.commit();
    List<Boolean> wasUpdateBlocked = new ArrayList<>();

    for (int i = 0; i < 120 && !commit.isDone(); i++) {
      CompletableFuture<LogPosition> update =
          cluster.runWithRetries(2, writer -> writer.put(PARENT_KEY, TestKeys.encodeValue(2)));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      wasUpdateBlocked.add(!update.isDone());
    }

    assertThat(commit).isCompleted();
    assertThat(wasUpdateBlocked).containsOnly(false);
  }

  /** The mover rewrites the range with the values that its readers already see. */
  @Test
  void moverDoesNotAbortAProtectedRead() {
    int rowCount = 100;
    ClientHistory history = cluster.createStarvingClient(loser -> TestKeys.countRows(loser, 2));
    Transaction load = cluster.beginStrict(2);
    for (int i = 0; i < rowCount; i++) {
      load.put(createKey(2, i), new byte[100_000]);
      cluster.simulation.await(load.stageWritesIfNeeded());
    }
    cluster.simulation.await(load.commit());
    cluster.nodes.get(2).environment.setWorkerDelay(() -> Duration.ofSeconds(1));
    Transaction reader = cluster.beginStrict(1, history);
    cluster.simulation.await(
        cluster.runStatement(
            reader, 1, () -> assertThat(TestKeys.countRows(reader, 2)).isEqualTo(rowCount)));
    reader.put(createKey(1, 1), new byte[1]);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofMillis(100));
    long refreshCount = cluster.nodes.get(1).origin.getStatistics().refreshCount.sum();

    CompletableFuture<LogPosition> commit = reader.commit();
    runUntilDone(commit, 120, false);

    assertThat(commit).isCompleted();
    assertThat(cluster.nodes.get(1).origin.getStatistics().refreshCount.sum())
        .isGreaterThan(refreshCount + 1);
  }

  @Test
  void conflictsWithTheDeletionOfAParentRow() {
    CompletableFuture<LogPosition> commit = startSlowCommit();
    runUntilDone(commit, 6, false);

    cluster.simulation.await(cluster.runWithRetries(2, writer -> writer.delete(PARENT_KEY)));

    cluster.assertFails(commit, Reason.CONFLICT);
  }

  private CompletableFuture<LogPosition> startSlowCommit() {
    return startSlowCommit(2 << 20);
  }

  /** One comparison of the range, which is no prefix and so gets no marker, takes over 10 s. */
  private CompletableFuture<LogPosition> startSlowCommit(int valueBytes) {
    cluster.commitPut(1, PARENT_KEY, 0);
    for (int i = 0; i < ROW_COUNT; i++) {
      byte[] key = createKey(2, i);
      cluster.simulation.await(
          cluster.runWithRetries(1, writer -> writer.put(key, new byte[300_000])));
    }
    Transaction change = cluster.beginStrict(1);
    try (KeyValueIterator entries =
        change.scan(new KeyRange(createKey(2, 0), createKey(2, ROW_COUNT)), false)) {
      for (int i = 0; i < ROW_COUNT; i++) {
        assertThat(entries.advance()).isTrue();
      }
    }
    change.put(createKey(1, 1), new byte[valueBytes]);
    // The identical value makes an unstaged commit stale, too.
    cluster.simulation.await(
        cluster.runWithRetries(2, writer -> writer.put(createKey(2, 0), new byte[300_000])));
    cluster.simulation.await(change.stageWritesIfNeeded());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(change.containsKey(PARENT_KEY)).isTrue();
    cluster.nodes.get(1).environment.setWorkerDelay(() -> Duration.ofMillis(500));
    return change.commit();
  }

  private void runUntilDone(CompletableFuture<?> commit, int maxSeconds, boolean overflowsWindow) {
    for (int second = 0; second < maxSeconds && !commit.isDone(); second++) {
      if (overflowsWindow) {
        cluster.simulation.await(
            cluster.runWithRetries(
                2,
                writer -> {
                  for (int i = 0; i < WINDOW_WRITE_COUNT / 6; i++) {
                    writer.put(createKey(3, i), TestKeys.encodeValue(1));
                  }
                }));
      }
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
  }
}
