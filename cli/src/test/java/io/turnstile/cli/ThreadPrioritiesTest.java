package io.turnstile.cli;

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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

@EnabledOnOs(OS.LINUX)
final class ThreadPrioritiesTest {
  private static final int SCHED_IDLE = 5;
  private static final List<String> BOTH_COMPILERS = List.of("-XX:TieredStopAtLevel=4");

  private record Priority(int niceValue, boolean isIdle) {}

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void replicaYieldsToStatementsUntilItHasClients() throws Exception {
    int baseValue = readBaseNiceValue();
    LocalCluster cluster = testCluster.create(4, 2);
    LocalNode voter = cluster.addNodes(1, new NodeOptions(List.of(), BOTH_COMPILERS)).getFirst();
    cluster.waitUntilServing(List.of(voter), TestCluster.TIMEOUT);
    waitForPriority(voter, "peer-log", new Priority(baseValue - 5, false));
    waitForPriority(voter, "C2 Compiler", new Priority(baseValue + 5, false));

    voter.sendSignal("STOP");
    LocalNode replica = cluster.addNodes(1, createReplicaOptions(0)).getFirst();
    waitUntil("the joiner's compiler is idle", () -> isCompilerIdle(replica));
    waitUntil(
        "every thread of the joiner ranks below statements",
        () ->
            listPriorities(replica, "").stream()
                .allMatch(priority -> priority.isIdle() || priority.niceValue() > baseValue + 5));

    voter.sendSignal("CONT");
    cluster.waitUntilServing(List.of(replica), TestCluster.TIMEOUT);
    waitForPriority(replica, "peer-log", new Priority(baseValue - 5, false));
    assertThat(isCompilerIdle(replica)).isTrue();

    try (Connection connection = testCluster.connect(replica)) {
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
      waitUntil(
          "clients raise the compiler's priority",
          () -> {
            for (int index = 0; index < 50; index++) {
              Queries.execute(connection, "SELECT * FROM seat");
            }
            return !isCompilerIdle(replica);
          });
    }
    waitForPriority(replica, "C2 Compiler", new Priority(baseValue + 5, false));
  }

  @Test
  void statementsOfANewReplicaOutrankItsCompaction() throws Exception {
    int baseValue = readBaseNiceValue();
    LocalCluster cluster = testCluster.create(4, 2);
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TestCluster.TIMEOUT);
    LocalNode replica = cluster.addNodes(1, createReplicaOptions(3600)).getFirst();
    cluster.waitUntilServing(List.of(replica), TestCluster.TIMEOUT);

    try (Connection connection = testCluster.connect(replica)) {
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
      waitUntil(
          "clients raise the priority of statements, and lower that of compaction",
          () -> {
            for (int index = 0; index < 50; index++) {
              Queries.execute(connection, "SELECT * FROM seat");
            }
            return listPriorities(replica, "sql-").contains(new Priority(baseValue - 5, false))
                && listPriorities(replica, "rocksdb:low").stream().anyMatch(Priority::isIdle);
          });
    }
    assertThat(listPriorities(replica, "rocksdb:high")).isNotEmpty().noneMatch(Priority::isIdle);
  }

  private static NodeOptions createReplicaOptions(int warmingSeconds) {
    List<String> javaOptions = new ArrayList<>(BOTH_COMPILERS);
    javaOptions.add("-Dturnstile.warmingSeconds=" + warmingSeconds);
    return new NodeOptions(List.of("--never-vote"), javaOptions);
  }

  private static int readBaseNiceValue() throws Exception {
    int baseValue = readNiceValue("nice");
    assumeTrue(
        baseValue <= 10 && readNiceValue("nice -n -15 nice 2>/dev/null") == baseValue - 15,
        "needs the right to raise a priority");
    return baseValue;
  }

  private static int readNiceValue(String command) throws Exception {
    return Integer.parseInt(TestCluster.runSuccessfully("sh", "-c", command).strip());
  }

  private static boolean isCompilerIdle(LocalNode node) throws IOException {
    return listPriorities(node, "C2 Compiler").stream().anyMatch(Priority::isIdle);
  }

  private static void waitForPriority(LocalNode node, String namePrefix, Priority expected)
      throws Exception {
    waitUntil(
        namePrefix + " has " + expected,
        () ->
            listPriorities(node, namePrefix).stream()
                .distinct()
                .toList()
                .equals(List.of(expected)));
  }

  private static List<Priority> listPriorities(LocalNode node, String namePrefix)
      throws IOException {
    List<Priority> priorities = new ArrayList<>();
    Path directory = Path.of("/proc/" + node.findProcess().orElseThrow().pid() + "/task");
    try (Stream<Path> threads = Files.list(directory)) {
      for (Path thread : threads.toList()) {
        String status;
        try {
          status = Files.readString(thread.resolve("stat"));
        } catch (IOException _) {
          continue; // The thread has exited.
        }
        if (status.startsWith(namePrefix, status.indexOf('(') + 1)) {
          // These are fields 19 and 41 of proc_pid_stat(5), which counts from the process ID.
          String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
          priorities.add(
              new Priority(
                  Integer.parseInt(fields[16]), Integer.parseInt(fields[38]) == SCHED_IDLE));
        }
      }
    }
    return priorities;
  }
}
