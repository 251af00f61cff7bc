package io.turnstile.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Twelve busy origins in simulated time, on a network with hops of 0.15 ms. */
final class PacingTest {
  private record Counts(int commitCount, int batchCount) {}

  /** Without {@code keepsHistory} no think time is measured, so the intervals are the shortest. */
  private record Load(
      int writerCount, int maxThinkMicros, boolean keepsHistory, int lockedKeyCount) {
    Load(int writerCount, int maxThinkMicros, boolean keepsHistory) {
      this(writerCount, maxThinkMicros, keepsHistory, 0);
    }
  }

  private int commitCount;

  @Test
  void clientsWithThinkTimeShareBatches() {
    Counts unpaced = runLoad(new Load(384, 60_000, false));
    Counts paced = runLoad(new Load(384, 60_000, true));
    assertThat(paced.batchCount).isLessThan(unpaced.batchCount / 2);
    assertThat(paced.commitCount).isGreaterThan(unpaced.commitCount * 90 / 100);
  }

  @Test
  void clientsWithoutThinkTimeKeepTheirRate() {
    Counts unpaced = runLoad(new Load(48, 300, false));
    Counts paced = runLoad(new Load(48, 300, true));
    assertThat(paced.commitCount).isGreaterThan(unpaced.commitCount * 95 / 100);
  }

  /** A delay of the holder's commit would delay every waiter. */
  @Test
  void waitsForLocksAreNoThinkTime() {
    Counts unpaced = runLoad(new Load(768, 300, false, 25));
    Counts paced = runLoad(new Load(768, 300, true, 25));
    assertThat(paced.commitCount).isGreaterThan(unpaced.commitCount * 95 / 100);
  }

  private Counts runLoad(Load load) {
    var cluster = new TestCluster(1, 12, 1024, TransactionLimits.DEFAULT, 1L << 30, 0.1);
    for (int writerIndex = 0; writerIndex < load.writerCount; writerIndex++) {
      var history = ClientHistory.create(_ -> true);
      Supplier<ClientHistory> histories =
          load.keepsHistory ? () -> history : () -> ClientHistory.create(_ -> true);
      commitRepeatedly(cluster, writerIndex, histories, load);
    }
    cluster.simulation.runFor(Duration.ofMillis(400));
    commitCount = 0;
    int startBatchCount = cluster.batches.size();
    cluster.simulation.runFor(Duration.ofMillis(100));
    return new Counts(commitCount, cluster.batches.size() - startBatchCount);
  }

  private static CompletableFuture<LogPosition> writeKey(
      Transaction transaction, int writerIndex, Load load) {
    boolean shouldLock = load.lockedKeyCount > 0;
    byte[] key =
        TestKeys.createKey(1, shouldLock ? writerIndex % load.lockedKeyCount : writerIndex);
    return (shouldLock
            ? transaction.lock(List.of(key), true)
            : CompletableFuture.completedFuture(true))
        .thenCompose(
            _ -> {
              transaction.put(key, TestKeys.encodeValue(1));
              return transaction.commit();
            });
  }

  private void commitRepeatedly(
      TestCluster cluster, int writerIndex, Supplier<ClientHistory> histories, Load load) {
    var _ =
        cluster
            .nodes
            .get(writerIndex % 12)
            .origin
            .begin(new Freshness.Validated(LogPosition.ZERO), histories.get())
            .thenCompose(transaction -> writeKey(transaction, writerIndex, load))
            .thenRun(
                () -> {
                  commitCount++;
                  cluster.runAfterRandomDelay(
                      load.maxThinkMicros,
                      () -> commitRepeatedly(cluster, writerIndex, histories, load));
                });
  }
}
