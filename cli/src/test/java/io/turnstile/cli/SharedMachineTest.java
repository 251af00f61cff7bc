package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.requireProgram;
import static io.turnstile.cli.TestCluster.runSuccessfully;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Checks that a real node reserves a processor under load, and that real joiners obey a
 * reservation. A stub holds the latter, because no load keeps a node overloaded at every sample.
 */
@EnabledOnOs(OS.LINUX)
final class SharedMachineTest {
  private static final int CLIENT_COUNT = 8;

  /**
   * A node that reserves one of two processors, and whose one admitted join is running. Each stub's
   * clock is 5 s ahead of the previous one's, so that some entry is valid also after this process
   * has stalled.
   */
  private static final class Reservation implements AutoCloseable {
    private final List<SharingStub> stubs;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private boolean isJoining = true;

    Reservation(LocalNode seed, List<Integer> processorIndexes) {
      stubs =
          IntStream.range(0, 11)
              .mapToObj(
                  index -> new SharingStub(seed, processorIndexes, Duration.ofSeconds(5L * index)))
              .toList();
      renewEntries();
      var _ = timer.scheduleWithFixedDelay(this::renewEntries, 1, 1, TimeUnit.SECONDS);
    }

    synchronized void finishJoin() {
      isJoining = false;
      renewEntries();
    }

    private synchronized void renewEntries() {
      stubs.forEach(stub -> stub.publishState(/* isOverloaded= */ true, isJoining));
    }

    @Override
    public void close() {
      timer.close();
      stubs.forEach(stub -> stub.publishState(/* isOverloaded= */ false, /* isJoining= */ false));
    }
  }

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void joinersYieldToClientsAndStillFinish() throws Exception {
    var _ = requireProgram("taskset --version");
    List<Integer> allowedIndexes = readProcessorIndexes(Path.of("/proc/self"));
    int processorCount = allowedIndexes.size();
    assumeTrue(processorCount >= 2, "needs two processors");
    List<Integer> sellerIndexes = allowedIndexes.subList(0, 2);
    LocalCluster cluster = testCluster.create(2, 3);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    LocalNode seller = cluster.getNode(0);
    // It fails for a thread that exits meanwhile.
    String command =
        "taskset -a -p -c %d,%d %d"
            .formatted(sellerIndexes.get(0), sellerIndexes.get(1), getProcessId(seller));
    var _ = runSuccessfully("sh", "-c", "until " + command + "; do :; done");

    assertThat(
            runClientsUntilReservation(
                seller, new SharingStub(seller, allowedIndexes, Duration.ZERO)))
        .hasSize(1)
        .isSubsetOf(sellerIndexes);

    List<LocalNode> joiners;
    try (var reservation = new Reservation(seller, sellerIndexes)) {
      joiners = cluster.addNodes(2, new NodeOptions(List.of("--never-vote"), List.of()));
      for (LocalNode joiner : joiners) {
        waitUntil("the joiner waits", () -> readLog(joiner).contains("waits behind"));
        waitUntilAllThreadsHave(joiner, processorCount - 1);
      }
      assertThat(joiners).noneMatch(joiner -> readLog(joiner).contains("phase=COPYING"));

      // The admitted join cannot end meanwhile.
      seller.sendSignal("STOP");
      try {
        reservation.finishJoin();
        waitUntil(
            "a real joiner holds the admission",
            () -> SharingStub.isOldestJoinerRefused(seller, allowedIndexes));
      } finally {
        seller.sendSignal("CONT");
      }
      cluster.waitUntilServing(joiners, TIMEOUT);
      assertThat(joiners).allMatch(joiner -> readLog(joiner).contains("phase=COPYING"));
      waitUntilAllThreadsHave(joiners.getFirst(), processorCount - 1);

      try (Connection connection = testCluster.connect(joiners.getFirst())) {
        Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
        waitUntil(
            "a replica with a client has all processors",
            () -> {
              Queries.execute(connection, "SELECT count(*) FROM seat");
              return listProcessorCounts(joiners.getFirst()).equals(Set.of(processorCount));
            });
      }
      waitUntilAllThreadsHave(joiners.getLast(), processorCount - 1);
      assertThat(listProcessorCounts(seller)).containsExactly(2);
    }

    waitUntilAllThreadsHave(joiners.getLast(), processorCount);
  }

  /** Runs clients in a closed loop, and returns the first processors that {@code node} reserves. */
  private List<Integer> runClientsUntilReservation(LocalNode node, SharingStub observer)
      throws Exception {
    var isStopped = new AtomicBoolean();
    List<Future<?>> clients = new ArrayList<>();
    List<Integer> reservedIndexes = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      try {
        for (int index = 0; index < CLIENT_COUNT; index++) {
          clients.add(threads.submit(() -> runQueries(node, isStopped)));
        }
        waitUntil(
            "the node reserves a processor",
            () -> reservedIndexes.addAll(observer.readReservedIndexes()));
      } finally {
        isStopped.set(true);
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    return reservedIndexes;
  }

  private static String readLog(LocalNode node) {
    return contentOf(node.getLogFile().toFile(), StandardCharsets.UTF_8);
  }

  private int runQueries(LocalNode node, AtomicBoolean isStopped) throws Exception {
    int queryCount = 0;
    try (Connection connection = testCluster.connect(node)) {
      for (; !isStopped.get(); queryCount++) {
        Queries.execute(connection, "SELECT sum(n % 7) FROM generate_series(1, 100000) n");
      }
    }
    return queryCount;
  }

  private static void waitUntilAllThreadsHave(LocalNode node, int processorCount) throws Exception {
    waitUntil(
        "all threads of index=" + node.getIndex() + " have processorCount=" + processorCount,
        () -> listProcessorCounts(node).equals(Set.of(processorCount)));
  }

  private static long getProcessId(LocalNode node) {
    return node.findProcess().orElseThrow().pid();
  }

  private static Set<Integer> listProcessorCounts(LocalNode node) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + getProcessId(node) + "/task"))) {
      return threads
          .map(thread -> readProcessorIndexes(thread).size())
          .filter(count -> count > 0)
          .collect(Collectors.toSet());
    }
  }

  /** Returns none if the thread has exited. */
  private static List<Integer> readProcessorIndexes(Path threadDirectory) {
    try {
      return Files.readAllLines(threadDirectory.resolve("status")).stream()
          .filter(line -> line.startsWith("Cpus_allowed_list:"))
          .flatMap(line -> Stream.of(line.substring(line.indexOf(':') + 1).strip().split(",")))
          .map(range -> Stream.of(range.split("-")).map(Integer::parseInt).toList())
          .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}
