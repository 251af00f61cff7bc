package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.requireProgram;
import static io.turnstile.cli.TestCluster.runSuccessfully;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Clients in a closed loop saturate the two processors of one node. It reserves one of them, and
 * admits one joiner at a time.
 */
@EnabledOnOs(OS.LINUX)
final class SharedMachineTest {
  private static final int CLIENT_COUNT = 8;

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void joinersYieldToClientsAndStillFinish() throws Exception {
    var _ = requireProgram("taskset --version");
    List<Integer> allowedIndexes = readProcessorIndexes(Path.of("/proc/self"));
    assumeTrue(allowedIndexes.size() >= 2, "needs two processors");
    LocalCluster cluster = testCluster.create(2, 5);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    LocalNode seller = cluster.getNode(0);
    // It fails for a thread that exits meanwhile.
    String command =
        "taskset -a -p -c %d,%d %d"
            .formatted(allowedIndexes.get(0), allowedIndexes.get(1), getProcessId(seller));
    var _ = runSuccessfully("sh", "-c", "until " + command + "; do :; done");
    var isStopped = new AtomicBoolean();
    List<Future<?>> clients = new ArrayList<>();
    List<LocalNode> joiners;

    try (var threads = Executors.newCachedThreadPool()) {
      try {
        for (int index = 0; index < CLIENT_COUNT; index++) {
          clients.add(threads.submit(() -> runQueries(seller, isStopped)));
        }
        LocalNode first = addJoiners(cluster, 1).getFirst();
        cluster.waitUntilServing(List.of(first), TIMEOUT);
        waitUntilAllThreadsHave(first, allowedIndexes.size() - 1);

        joiners = addJoiners(cluster, 3);
        cluster.waitUntilServing(joiners, TIMEOUT);
        assertThat(joiners)
            .anySatisfy(node -> assertThat(node.getLogFile()).content().contains("waits behind"));

        try (Connection connection = testCluster.connect(first)) {
          Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
          waitUntil(
              "a replica with a client has all processors",
              () -> {
                Queries.execute(connection, "SELECT count(*) FROM seat");
                return listProcessorCounts(first).equals(Set.of(allowedIndexes.size()));
              });
        }
        waitUntilAllThreadsHave(joiners.getFirst(), allowedIndexes.size() - 1);
        assertThat(listProcessorCounts(seller)).containsExactly(2);
      } finally {
        isStopped.set(true);
      }
    }

    for (Future<?> client : clients) {
      client.get();
    }
    waitUntilAllThreadsHave(joiners.getFirst(), allowedIndexes.size());
  }

  private static List<LocalNode> addJoiners(LocalCluster cluster, int count) throws IOException {
    return cluster.addNodes(count, new NodeOptions(List.of("--never-vote"), List.of()));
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
