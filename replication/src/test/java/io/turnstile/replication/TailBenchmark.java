package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Mutation;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures the tail alone on real processes. This process commits 800 batches of 12 KB a second to
 * five voters, in place of consensus. Arguments: a scratch directory, the first port, the node
 * count, the topology ({@code tree}, {@code voters} or {@code sequencer}), and optionally a signal
 * that node 2 receives midway. See journal/relay-tree.md.
 */
public final class TailBenchmark {
  record Sample(long sentBytes, long subscriptionCount, long cpuMillis, List<Long> latencyMicros) {}

  private static final RpcMethod<Batch, Boolean> COMMIT =
      RpcMethod.of("commit", TrafficClass.COMMIT, Batch.class, Boolean.class);
  private static final RpcMethod<Boolean, Sample> SAMPLE =
      RpcMethod.of("sample", TrafficClass.CONTROL, Boolean.class, Sample.class);
  private static final Cursor INITIAL = Cursor.createInitial(TestCluster.CLUSTER_ID);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int VOTER_COUNT = 5;
  private static final int BATCHES_PER_SECOND = 800;
  private static final int WARM_UP_SECONDS = 20;
  private static final int PHASE_SECONDS = 5;

  private final Path directory;
  private final int basePort;
  private final int nodeCount;
  private final String topology;
  private Cursor end = INITIAL;

  private TailBenchmark(String[] arguments) {
    directory = Path.of(arguments[0]);
    basePort = Integer.parseInt(arguments[1]);
    nodeCount = Integer.parseInt(arguments[2]);
    topology = arguments[3];
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark = new TailBenchmark(arguments);
    Integer nodeId = Integer.getInteger("nodeId");
    if (nodeId == null) {
      benchmark.runDriver(arguments);
    } else {
      benchmark.runNode(nodeId);
    }
  }

  private Address getAddress(int nodeId) {
    return new Address("127.0.0.1", basePort + nodeId);
  }

  /**
   * A direct topology results from a view that holds only this node and its possible upstream
   * nodes.
   */
  private void runNode(int nodeId) throws IOException {
    int lastVisibleId =
        switch (topology) {
          case "tree" -> nodeCount;
          case "voters" -> VOTER_COUNT;
          default -> 1;
        };
    List<Member> members =
        IntStream.rangeClosed(1, nodeCount)
            .filter(id -> id <= lastVisibleId || id == nodeId)
            .mapToObj(id -> TestCluster.createMember(id, getAddress(id), true, id <= VOTER_COUNT))
            .toList();
    var environment = new SystemEnvironment();
    var network = NettyNetwork.listen(getAddress(nodeId));
    var log =
        SegmentedChangeLog.open(
            environment,
            directory.resolve("log-" + nodeId),
            new ChangeLogConfiguration(16 << 20, Duration.ofHours(1), 4 << 20, 32 << 20, 0));
    log.reset(INITIAL);
    var view =
        PersistentMembershipView.open(
            environment, network, log, directory.resolve("view-" + nodeId), List.of());
    view.offer(
        new Membership(INITIAL.clusterId(), LogPosition.ZERO, 1, 1, 1, nodeCount + 1, members));
    var tail = new RelayTail(environment, network, log, view);
    var latencies = new java.util.concurrent.LinkedBlockingQueue<Long>();
    var _ = log.addListener(batch -> latencies.add((System.nanoTime() - batch.getTerm()) / 1_000));
    network.register(
        COMMIT,
        Runnable::run,
        batch -> {
          log.append(batch);
          return CompletableFuture.completedFuture(true);
        });
    network.register(
        SAMPLE,
        Runnable::run,
        _ -> {
          List<Long> drained = new ArrayList<>();
          latencies.drainTo(drained);
          TailStatistics statistics = tail.getStatistics();
          long cpuMillis =
              ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
          return CompletableFuture.completedFuture(
              new Sample(
                  statistics.sentBytes(), statistics.subscriptionCount(), cpuMillis, drained));
        });
    tail.start(nodeId, loss -> environment.halt(loss.reason(), null));
    System.out.write('\n');
    System.out.flush();
    var _ = System.in.readAllBytes();
  }

  private void runDriver(String[] arguments) throws Exception {
    List<Process> processes = new ArrayList<>();
    try (var network = NettyNetwork.createClient(Optional.empty())) {
      new SystemDisk().createDirectories(directory);
      for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
        var command =
            new ArrayList<>(
                List.of(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "-Xmx200m",
                    "-XX:ActiveProcessorCount=4",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-DnodeId=" + nodeId,
                    "-cp",
                    System.getProperty("java.class.path"),
                    TailBenchmark.class.getName()));
        command.addAll(List.of(arguments));
        processes.add(
            new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start());
      }
      for (Process process : processes) {
        var _ = process.getInputStream().read();
      }
      commitFor(network, WARM_UP_SECONDS);
      measurePhase(network, topology, 0);
      if (arguments.length > 4) {
        new ProcessBuilder("kill", "-s", arguments[4], Long.toString(processes.get(1).pid()))
            .start();
        measurePhase(network, arguments[4], 2);
      }
    } finally {
      processes.forEach(process -> process.destroyForcibly().onExit().join());
      new SystemDisk().deleteRecursively(directory);
    }
  }

  private void measurePhase(Network network, String label, int excludedNodeId) {
    List<Sample> before = collectSamples(network, excludedNodeId);
    commitFor(network, PHASE_SECONDS);
    List<Sample> after = collectSamples(network, excludedNodeId);
    int voterCount = VOTER_COUNT - (excludedNodeId == 0 ? 0 : 1);
    long[] latencies =
        after.stream()
            .skip(voterCount)
            .flatMap(sample -> sample.latencyMicros.stream())
            .mapToLong(micros -> micros)
            .sorted()
            .toArray();
    double[] uploads =
        IntStream.range(0, after.size())
            .mapToDouble(
                i -> (after.get(i).sentBytes - before.get(i).sentBytes) / 1e6 / PHASE_SECONDS)
            .toArray();
    System.out.printf(
        "%s: sequencer %.0f MB/s, %.2f cores; busiest other node %.0f MB/s; latency p50 %.2f p99 %.1f max %.0f ms; %d moves; %d of %d batches%n",
        label,
        uploads[0],
        (after.getFirst().cpuMillis - before.getFirst().cpuMillis) / 1e3 / PHASE_SECONDS,
        Arrays.stream(uploads).skip(1).max().orElseThrow(),
        latencies[latencies.length / 2] / 1e3,
        latencies[latencies.length * 99 / 100] / 1e3,
        latencies[latencies.length - 1] / 1e3,
        IntStream.range(0, after.size())
            .mapToLong(i -> after.get(i).subscriptionCount - before.get(i).subscriptionCount)
            .sum(),
        latencies.length,
        (nodeCount - VOTER_COUNT) * PHASE_SECONDS * BATCHES_PER_SECOND);
  }

  private List<Sample> collectSamples(Network network, int excludedNodeId) {
    return IntStream.rangeClosed(1, nodeCount)
        .filter(id -> id != excludedNodeId)
        .mapToObj(id -> network.call(getAddress(id), SAMPLE, true, TIMEOUT))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /**
   * The term of each batch carries its send time, on the monotonic clock that all processes share.
   */
  private void commitFor(Network network, int seconds) {
    byte[] value = new byte[12_000];
    new SplittableRandom(1).nextBytes(value);
    var record =
        new LogRecord.Commit(
            new LogKey(0, 1, LogPosition.ZERO),
            List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value)));
    long startNanos = System.nanoTime();
    for (long i = 0; i < (long) seconds * BATCHES_PER_SECOND; i++) {
      LockSupport.parkNanos(
          startNanos + i * 1_000_000_000 / BATCHES_PER_SECOND - System.nanoTime());
      Batch batch = Batch.create(System.nanoTime(), end, List.of(record));
      end = batch.getEndCursor();
      for (int nodeId = 1; nodeId <= VOTER_COUNT; nodeId++) {
        var _ = network.call(getAddress(nodeId), COMMIT, batch, TIMEOUT);
      }
    }
  }
}
