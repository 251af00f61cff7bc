package io.turnstile.simulator;

import io.turnstile.testing.Simulation;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Writes distinct keys, which the reference model checks, and measures each latency. */
final class TimedWrites {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private int writeCount;

  TimedWrites(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
  }

  static byte[] createKey(int writeIndex) {
    byte[] prefix = WritePrograms.SEAT_RANGE.start();
    return ByteBuffer.allocate(prefix.length + Integer.BYTES)
        .put(prefix)
        .putInt(writeIndex)
        .array();
  }

  /** A strict snapshot makes the write wait for the node's tail too. */
  CompletableFuture<Duration> startWrite(SimulatedNode node) {
    long startNanos = simulation.getNowNanos();
    byte[] key = createKey(writeCount++);
    return node.runCommand(
        core ->
            core.getOrigin()
                .begin(new Freshness.Strict(), ClientHistory.create(_ -> true))
                .thenCompose(
                    transaction -> {
                      var recorded = new RecordedTransaction(transaction);
                      var _ = recorded.get(key);
                      recorded.put(key, new byte[] {1});
                      cluster
                          .getModel()
                          .recordSubmission(transaction.getLogKey(), recorded.getAccesses());
                      return transaction.commit().whenComplete((_, _) -> transaction.close());
                    })
                .thenApply(_ -> Duration.ofNanos(simulation.getNowNanos() - startNanos)));
  }
}
