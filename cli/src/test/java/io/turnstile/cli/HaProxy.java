package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.DEPLOY_DIRECTORY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Runs HAProxy with the file in deploy/, changing only its addresses. */
final class HaProxy implements AutoCloseable {
  private static final int LISTED_NODE_COUNT = 4;

  private final int port = LocalCluster.findFreeBasePort(1);
  private final LoopbackDnsServer dns = new LoopbackDnsServer();
  private @Nullable Process process;
  private String fallOption = "fall 5";

  HaProxy() throws IOException {}

  int getPort() {
    return port;
  }

  /** Makes every restart count as quick, however slow the machine is. Precedes {@link #start}. */
  void ignoreFailedChecks() {
    fallOption = "fall 1000";
  }

  /** Lists the first four nodes of {@code cluster}. Only those that it has now resolve. */
  void start(LocalCluster cluster, Path directory) throws IOException {
    // All nodes have one IP address here, and no name may reach the machine's resolver.
    String configuration =
        Files.readString(DEPLOY_DIRECTORY.resolve("haproxy.cfg"))
            .replace("parse-resolv-conf", "nameserver test 127.0.0.1:" + dns.getPort())
            .replace("init-addr last,libc,none", "init-addr none resolve-opts allow-dup-ip")
            .replace("fall 5", fallOption)
            .replace("maxconn 20000", "maxconn 200")
            .replace("bind :5432", "bind 127.0.0.1:" + port);
    for (int index = 0; index < LISTED_NODE_COUNT; index++) {
      LocalNode node = cluster.planNode(index);
      configuration =
          configuration.replace(
              getLabel(index) + ".example.com:5432 port 8432",
              "%s.test:%d port %d agent-port %<d"
                  .formatted(
                      getLabel(index), node.getSqlAddress().port(), node.getHttpAddress().port()));
      if (index < cluster.getNodes().size()) {
        resolveNode(index);
      }
    }
    Path file = Files.writeString(directory.resolve("haproxy.cfg"), configuration);
    process =
        new ProcessBuilder("haproxy", "-db", "-f", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile())
            .start();
  }

  /** Like {@link #start}, but returns the administrator's JDBC URL once connections succeed. */
  String startAndGetUrl(LocalCluster cluster, Path directory) throws Exception {
    start(cluster, directory);
    LocalNode node = cluster.getNode(0);
    String url =
        cluster.getJdbcUrl(node).replace(node.getSqlAddress().toString(), "127.0.0.1:" + port);
    TestCluster.waitUntil(
        "HAProxy forwards connections",
        () -> {
          try (var _ = DriverManager.getConnection(url)) {
            return true;
          } catch (SQLException _) {
            return false;
          }
        });
    return url;
  }

  void resolveNode(int nodeIndex) {
    dns.addLabel(getLabel(nodeIndex));
  }

  @Override
  public void close() {
    dns.close();
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  private static String getLabel(int nodeIndex) {
    return "db" + (nodeIndex + 1);
  }
}
