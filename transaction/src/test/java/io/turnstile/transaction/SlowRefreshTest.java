package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Staged commits whose reads take longer to repeat than the interval of the stages' heartbeat. */
final class SlowRefreshTest {
  private static final int ROW_COUNT = 20;
  private static final int WINDOW_WRITE_COUNT = 1024;

  private final TestCluster cluster =
      new TestCluster(1, 3, WINDOW_WRITE_COUNT, new TransactionLimits(1 << 20, 1 << 18, 8 << 20));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsDespiteHeartbeats(boolean overflowsWindow) {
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

  /** One comparison of the range, which is no prefix and so gets no marker, takes over 10 s. */
  private CompletableFuture<LogPosition> startSlowCommit() {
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
    change.put(createKey(1, 1), new byte[2 << 20]);
    cluster.simulation.await(change.stageWritesIfNeeded());
    cluster.simulation.runFor(Duration.ofSeconds(1));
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
