package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.join.JoinStatus;
import io.turnstile.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The IP address behind an advertised host name changes, as that of a rescheduled container. */
final class HostNameChangeTest {
  @TempDir Path directory;
  private LocalCluster cluster;

  /** Precedes the deletion of the directory. */
  @AfterEach
  void stopNodes() {
    cluster.close();
  }

  @Test
  void nodeRestartsAfterAnotherHasTakenItsFormerIpAddress() throws Exception {
    List<String> flags = List.of("--memory", "512MiB", "--shards", "2");
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new LocalCluster.Settings(LocalCluster.findFreeBasePort(3), true, flags));
    Path hostsFile = writeHosts("hosts", "127.0.0.2 first.test");
    var _ = cluster.addNodes(1, createOptions(hostsFile, List.of()));
    LocalNode moved =
        cluster.addNodes(1, createReplicaOptions(hostsFile, "first.test", "127.0.0.2")).getFirst();
    cluster.waitUntilServing(cluster.getNodes(), TestCluster.TIMEOUT);

    moved.stop();
    var _ = writeHosts("hosts", "127.0.0.3 first.test\n127.0.0.2 second.test");
    // This node cannot resolve the other name, so the voter is the only witness of the move.
    Path otherHostsFile = writeHosts("other-hosts", "127.0.0.2 second.test");
    cluster.waitUntilServing(
        cluster.addNodes(1, createReplicaOptions(otherHostsFile, "second.test", "127.0.0.2")),
        TestCluster.TIMEOUT);
    cluster.startNode(moved, createReplicaOptions(hostsFile, "first.test", "127.0.0.3"));
    TestCluster.waitUntil("the node serves or exits", () -> !moved.isRunning() || isServing(moved));

    boolean isRunning = moved.isRunning();
    if (!isRunning) {
      assertThat(moved.readLogTail()).contains("another process answers at --advertise");
    }
    KnownIssue.expectFailure(() -> assertThat(isRunning).isTrue());
  }

  private boolean isServing(LocalNode node) {
    return cluster
        .getClient()
        .findStatus(node.getHttpAddress())
        .filter(status -> status.state() == JoinStatus.State.SERVING)
        .isPresent();
  }

  private Path writeHosts(String fileName, String lines) throws IOException {
    Path newFile =
        Files.writeString(directory.resolve("new-hosts"), "127.0.0.1 localhost\n" + lines + "\n");
    return Files.move(newFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
  }

  /** All replicas have one peer port. */
  private NodeOptions createReplicaOptions(Path hostsFile, String hostName, String ipAddress) {
    int port = cluster.planNode(1).getPeerAddress().port();
    return createOptions(
        hostsFile,
        List.of(
            "--never-vote",
            "--join",
            cluster.planNode(0).getPeerAddress().toString(),
            "--listen=" + ipAddress + ":" + port,
            "--advertise=" + hostName + ":" + port));
  }

  /**
   * Extends the JVM's default of 30 s for cached lookups, so that the machine's speed is
   * irrelevant. A node that sets {@code networkaddress.cache.ttl} overrides that.
   */
  private static NodeOptions createOptions(Path hostsFile, List<String> startFlags) {
    return new NodeOptions(
        startFlags, List.of("-Djdk.net.hosts.file=" + hostsFile, "-Dsun.net.inetaddr.ttl=3600"));
  }
}
