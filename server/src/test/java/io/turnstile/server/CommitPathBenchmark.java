package io.turnstile.server;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Measures the threads of the commit path without SQL: twelve nodes in one process, with TLS,
 * RocksDB and open-loop commits of the sale's size. The nodes share their compiled code, so a few
 * cores reach a steady state within seconds.
 *
 * <p>Arguments: an empty directory, a secrets directory, the first of 12 ports, transactions a
 * second, seconds of warm-up, and measured seconds.
 */
public final class CommitPathBenchmark {
  private static final int NODE_COUNT = 12;
  private static final int RELATION_COUNT = 4;

  /** So few that the write buffers absorb most writes, and RocksDB leaves the cores idle. */
  private static final int ROW_COUNT = 1024;

  private static final int RANDOM_VALUE_BYTES = 40;
  private static final long NODE_MEMORY_BYTES = 512 << 20;
  private static final long TICK_NANOS = 100_000;

  private record ThreadSample(String name, long cpuNanos, long switchCount) {}

  private final List<NodeCore> nodes = new ArrayList<>();
  private final AtomicLong batchCount = new AtomicLong();
  private long startedCount;

  private CommitPathBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    var benchmark = new CommitPathBenchmark();
    var secrets = new SecretsDirectory(Path.of(arguments[1]));
    for (int index = 0; index < NODE_COUNT; index++) {
      benchmark.startNode(Path.of(arguments[0]), secrets, Integer.parseInt(arguments[2]), index);
    }
    int rate = Integer.parseInt(arguments[3]);
    int warmUpSeconds = Integer.parseInt(arguments[4]);
    for (int second = 1; second <= warmUpSeconds; second++) {
      var _ = benchmark.runLoad(Math.min(rate, 2 * rate * second / warmUpSeconds), 1);
    }
    System.out.println("measuring");
    benchmark.printMeasurement(rate, Integer.parseInt(arguments[5]));
    Runtime.getRuntime().halt(0);
  }

  private void startNode(Path parent, SecretsDirectory secrets, int firstPort, int index)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(parent.resolve("node-" + index));
    var address = new Address("127.0.0.1", firstPort + index);
    var configuration =
        new NodeConfiguration(
            directory,
            parent.resolve("state-" + index),
            List.of(new Address("127.0.0.1", firstPort)),
            /* shouldBootstrap= */ index == 0,
            address,
            address,
            address,
            address,
            "default",
            /* canVote= */ true,
            1,
            NODE_MEMORY_BYTES,
            OptionalLong.empty(),
            OptionalLong.empty(),
            Optional.empty(),
            Optional.of(secrets.path()));
    var memory = MemoryPlan.createDefault(NODE_MEMORY_BYTES);
    var core =
        new NodeCore(
            new SystemEnvironment(),
            NettyNetwork.listen(address, Optional.of(secrets.getPeerTls())),
            new RocksDbEngineFactory(
                parent.resolve("native"), memory.getStorageBytes(), memory.getWriteBufferBytes()),
            Node.createCoreConfiguration(
                configuration, memory, memory.createClientBudgets().transactions()),
            _ -> {});
    core.start();
    while (core.getOrigin().getNotServingReason().isPresent()) {
      Thread.sleep(10);
    }
    if (index == 0) {
      var _ = core.getChangeLog().addListener(_ -> batchCount.incrementAndGet());
    }
    nodes.add(core);
  }

  private void printMeasurement(int rate, int seconds) throws IOException {
    Map<Path, ThreadSample> startSamples = sampleThreads();
    long startBatchCount = batchCount.get();
    long startQuorumCommitCount = sumQuorumCommits();
    long[] latenciesNanos = runLoad(rate, seconds);
    double count = latenciesNanos.length;
    var logThreadNanos = new LongSummaryStatistics();
    Map<String, double[]> totalsByName = new TreeMap<>();
    sampleThreads()
        .forEach(
            (thread, end) -> {
              ThreadSample start = startSamples.getOrDefault(thread, new ThreadSample("", 0, 0));
              double[] totals = totalsByName.computeIfAbsent(end.name(), _ -> new double[2]);
              totals[0] += (end.cpuNanos() - start.cpuNanos()) / 1e3 / count;
              totals[1] += (end.switchCount() - start.switchCount()) / count;
              if (end.name().equals("peer-log")) {
                logThreadNanos.accept(end.cpuNanos() - start.cpuNanos());
              }
            });
    totalsByName.forEach(
        (name, totals) -> {
          if (totals[0] >= 0.5) {
            System.out.printf(Locale.ROOT, "%s=%.1f/%.2f ", name, totals[0], totals[1]);
          }
        });
    Arrays.sort(latenciesNanos);
    System.out.printf(
        Locale.ROOT,
        "(us/switches)%nrate=%d sequencerMicros=%.1f batchesPerSecond=%d earlyShare=%.2f p50Millis=%.1f p99Millis=%.1f%n",
        rate,
        logThreadNanos.getMax() / 1e3 / count,
        (batchCount.get() - startBatchCount) / seconds,
        (sumQuorumCommits() - startQuorumCommitCount) / count,
        latenciesNanos[(int) (0.5 * count)] / 1e6,
        latenciesNanos[(int) (0.99 * count)] / 1e6);
  }

  private long sumQuorumCommits() {
    return nodes.stream()
        .mapToLong(node -> node.getOrigin().getStatistics().getQuorumCommitCount())
        .sum();
  }

  /** Returns each latency from its intended start, once all transactions have committed. */
  private long[] runLoad(int rate, int seconds) {
    long[] latenciesNanos = new long[rate * seconds];
    var remainingCount = new AtomicInteger(latenciesNanos.length);
    var result = new CompletableFuture<long[]>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < latenciesNanos.length; i++) {
      int index = i;
      long dueNanos = startNanos + i * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(TICK_NANOS);
      }
      long rowId = startedCount++ % ROW_COUNT;
      var _ =
          nodes
              .get(ThreadLocalRandom.current().nextInt(NODE_COUNT))
              .getOrigin()
              .begin(new Freshness.Validated(LogPosition.ZERO))
              .thenCompose(transaction -> commitRows(transaction, rowId))
              .whenComplete(
                  (_, failure) -> {
                    latenciesNanos[index] = System.nanoTime() - dueNanos;
                    if (failure != null) {
                      result.completeExceptionally(failure);
                    } else if (remainingCount.decrementAndGet() == 0) {
                      result.complete(latenciesNanos);
                    }
                  });
    }
    return result.join();
  }

  private CompletableFuture<LogPosition> commitRows(Transaction transaction, long rowId) {
    for (int relationId = 100; relationId < 100 + RELATION_COUNT; relationId++) {
      BinaryWriter key = KeyLayout.startKey(relationId);
      KeyLayout.writeInteger(key, rowId);
      byte[] value = new byte[RANDOM_VALUE_BYTES];
      ThreadLocalRandom.current().nextBytes(value);
      transaction.put(key.toByteArray(), Arrays.copyOf(value, 2 * RANDOM_VALUE_BYTES));
    }
    return transaction.commit().whenComplete((_, _) -> transaction.close());
  }

  private static Map<Path, ThreadSample> sampleThreads() throws IOException {
    Map<Path, ThreadSample> samples = new HashMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String name = Files.readString(thread.resolve("comm")).strip();
          String[] counters = Files.readString(thread.resolve("schedstat")).strip().split(" ", -1);
          samples.put(
              thread,
              new ThreadSample(
                  name.replaceAll("[-#: ]*\\d*(-\\d*)?$", ""),
                  Long.parseLong(counters[0]),
                  Long.parseLong(counters[2])));
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    return samples;
  }
}
