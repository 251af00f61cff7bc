package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.ClusterVerifier;
import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.LocalNode;
import io.turnstile.cli.LocalPorts;
import io.turnstile.cli.TestCluster;
import io.turnstile.cli.bench.LocalDeployment;
import io.turnstile.join.JoinStatus.State;
import io.turnstile.log.Member.Liveness;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.transport.Address;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The fault driver: node processes behind a {@link ProxyNetwork}, under the ticket sale and the
 * list-append workload. Nodes are identified by index. A failed test leaves the nodes' directories.
 */
final class FaultCluster implements AfterEachCallback {
  static final int SHARD_COUNT = 4;
  static final long MEMORY_BYTES = 512 << 20;

  private static final int MAX_NODE_COUNT = 10;

  /** The proxies listen on the SQL ports of as many further nodes. */
  private static final int PROXY_PORT_OFFSET = MAX_NODE_COUNT;

  /** Closed in reverse order after the nodes have been killed. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final ProxyNetwork network = new ProxyNetwork(() -> this.cluster.getNodes());
  private Path directory;
  private LocalCluster cluster;
  private ClientLoad load;
  private boolean canOnlyFirstNodeVote;

  /** Starts {@code nodeCount} nodes without TLS, and loads {@code historyBytes} of past orders. */
  void start(int nodeCount, long historyBytes, String... startFlags) throws Exception {
    create(/* isInsecure= */ true, startFlags);
    startNodes(nodeCount, historyBytes);
  }

  /** Like {@link #start}, but all nodes except the first have {@code --never-vote}, later too. */
  void startWithOnlyVoter(int nodeCount, long historyBytes, String... startFlags) throws Exception {
    canOnlyFirstNodeVote = true;
    start(nodeCount, historyBytes, startFlags);
  }

  /** Creates the cluster's directory, and starts no node. */
  void create(boolean isInsecure, String... startFlags) throws IOException {
    assumeTrue(Files.exists(Path.of("/proc/net/tcp")), "the fault driver needs Linux's /proc");
    directory = Files.createTempDirectory("turnstile-fault-");
    var flags = new ArrayList<>(List.of("--memory=" + MEMORY_BYTES, "--shards=" + SHARD_COUNT));
    flags.addAll(List.of(startFlags));
    cluster =
        LocalCluster.create(
            directory, new LocalCluster.Settings(reserveBasePort(), isInsecure, flags));
    resources.push(network);
  }

  /** Starts those of the first {@code nodeCount} nodes that are not running, and loads the sale. */
  void startNodes(int nodeCount, long historyBytes) throws Exception {
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      startNode(nodeIndex);
    }
    waitUntilStable();
    new SaleLoader(new SaleLayout(4, 5000), historyBytes).load(List.of(getEndpoint(0)), 2);
  }

  /** Starts both workloads, with their clients on {@code nodeIndexes}. */
  ClientLoad startLoad(int writesPerSecond, int... nodeIndexes) throws Exception {
    load = new ClientLoad(getEndpoints(IntStream.of(nodeIndexes)), writesPerSecond);
    resources.push(load);
    load.waitUntilWritesCommit();
    return load;
  }

  /** Starts the workloads at the usual rate on all current nodes. */
  ClientLoad startLoad() throws Exception {
    return startLoad(ClientLoad.DEFAULT_WRITES_PER_SECOND, getNodeIndexes().toArray());
  }

  ClientLoad getLoad() {
    return load;
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  /** Registers a resource to close after the test. */
  <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  LocalNode getNode(int nodeIndex) {
    return nodeIndex < cluster.getNodes().size()
        ? cluster.getNode(nodeIndex)
        : cluster.planNode(nodeIndex);
  }

  IntStream getNodeIndexes() {
    return IntStream.range(0, cluster.getNodes().size());
  }

  void startNode(int nodeIndex) throws IOException {
    startNode(nodeIndex, NodeOptions.NONE);
  }

  /** Restarts a node, or adds the next one, without waiting. */
  void startNode(int nodeIndex, NodeOptions options) throws IOException {
    assertThat(nodeIndex).isLessThan(MAX_NODE_COUNT).isLessThanOrEqualTo(cluster.getNodes().size());
    String seeds =
        IntStream.range(0, Math.max(nodeIndex + 1, cluster.getNodes().size()))
            .mapToObj(index -> getProxyAddress(index).toString())
            .collect(Collectors.joining(","));
    var flags = new ArrayList<>(options.startFlags());
    flags.addAll(List.of("--advertise", getProxyAddress(nodeIndex).toString(), "--join", seeds));
    if (canOnlyFirstNodeVote && nodeIndex > 0) {
      flags.add("--never-vote");
    }
    var proxiedOptions = new NodeOptions(flags, options.javaOptions(), options.environment());
    if (nodeIndex < cluster.getNodes().size()) {
      cluster.startNode(cluster.getNode(nodeIndex), proxiedOptions);
    } else {
      network.addProxy(
          nodeIndex, getProxyAddress(nodeIndex).port(), getNode(nodeIndex).getPeerAddress().port());
      cluster.addNodes(1, proxiedOptions);
    }
  }

  /** Sends SIGKILL to a node that must be running, and drops its bytes that the proxies hold. */
  void kill(int nodeIndex) throws Exception {
    LocalCluster.checkRunning(List.of(getNode(nodeIndex)));
    getNode(nodeIndex).kill();
    network.resetLinks(nodeIndex);
  }

  void pause(int nodeIndex) throws Exception {
    getNode(nodeIndex).sendSignal("STOP");
  }

  void resume(int nodeIndex) throws Exception {
    getNode(nodeIndex).sendSignal("CONT");
  }

  /** Kills a node if it exists, and deletes its data directory. */
  void wipe(int nodeIndex) throws Exception {
    if (nodeIndex < cluster.getNodes().size()) {
      kill(nodeIndex);
      new SystemDisk().deleteRecursively(getNode(nodeIndex).getDataDirectory());
    }
  }

  /** Waits until a running node answers with a status that satisfies {@code condition}. */
  NodeStatus waitForStatus(int nodeIndex, String description, Predicate<NodeStatus> condition)
      throws Exception {
    var status = new AtomicReference<Optional<NodeStatus>>(Optional.empty());
    try {
      waitUntil(
          "node-" + nodeIndex + " " + description,
          () -> {
            LocalCluster.checkRunning(List.of(getNode(nodeIndex)));
            status.set(cluster.getClient().findStatus(getNode(nodeIndex).getHttpAddress()));
            return status.get().filter(condition).isPresent();
          });
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\nlastStatus=" + status.get(), e);
    }
    return Objects.requireNonNull(status.get()).orElseThrow();
  }

  NodeStatus getStatus(int nodeIndex) throws Exception {
    return waitForStatus(nodeIndex, "answers", _ -> true);
  }

  /** Returns whether {@code /readyz} of a node without TLS answers 200. */
  boolean isReady(int nodeIndex) throws IOException {
    URI uri = URI.create("http://" + getNode(nodeIndex).getHttpAddress() + "/readyz");
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (ConnectException notListening) {
      return false;
    } finally {
      connection.disconnect();
    }
  }

  String readMetrics(int nodeIndex) throws Exception {
    return TestCluster.runSuccessfully(
        "curl", "-sf", getNode(nodeIndex).getHttpAddress() + "/metrics");
  }

  NodeStatus waitUntilServing(int nodeIndex) throws Exception {
    return waitForStatus(
        nodeIndex,
        "serves",
        status -> status.state() == State.SERVING && status.waitReason().isEmpty());
  }

  /**
   * A node that copies again has stopped serving by then; {@code copyRestartCount} rises earlier.
   */
  NodeStatus waitUntilCopyHasBegun(int nodeIndex) throws Exception {
    return waitForStatus(nodeIndex, "copies", status -> status.totalBytes() > 0);
  }

  /** Waits until all nodes serve, no voter is gated, and the voter count is complete. */
  void waitUntilStable() throws Exception {
    int nodeCount = cluster.getNodes().size();
    int voterCount = canOnlyFirstNodeVote ? 1 : Math.min(nodeCount, nodeCount < 5 ? 3 : 5);
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      waitUntilServing(nodeIndex);
      waitForStatus(
          nodeIndex,
          "knows voterCount=" + voterCount,
          status ->
              status.members().stream()
                      .filter(member -> member.voter() && member.liveness() != Liveness.DISPLACED)
                      .count()
                  >= voterCount);
    }
  }

  /** Waits until one of {@code nodeIndexes} leads, and returns its index. */
  int waitForSequencer(int... nodeIndexes) throws Exception {
    var sequencerIndex = new AtomicInteger();
    waitUntil(
        "one of nodeIndexes=" + Arrays.toString(nodeIndexes) + " is the sequencer",
        () -> {
          for (int nodeIndex : nodeIndexes) {
            if (getStatus(nodeIndex).sequencer()) {
              sequencerIndex.set(nodeIndex);
              return true;
            }
          }
          return false;
        });
    return sequencerIndex.get();
  }

  /** Waits until a node keeps no snapshot that a later joiner could share. */
  void waitUntilSnapshotsAreDeleted(int nodeIndex) throws Exception {
    Path dataDirectory = getNode(nodeIndex).getDataDirectory();
    for (String name : List.of("snapshots", "incoming")) {
      waitUntil(
          "node-" + nodeIndex + " empties directory=" + name,
          () -> DataFiles.findFiles(dataDirectory.resolve(name), "").isEmpty());
    }
  }

  SqlEndpoint getEndpoint(int nodeIndex) throws IOException {
    return getEndpoints(IntStream.of(nodeIndex)).getFirst();
  }

  Connection connect(int nodeIndex) throws IOException, SQLException {
    return getEndpoint(nodeIndex).connect(TestCluster.TIMEOUT);
  }

  /** Returns the number of lines in a node's output that contain {@code text}. */
  long countLogLines(int nodeIndex, String text) throws IOException {
    try (Stream<String> lines = Files.lines(getNode(nodeIndex).getLogFile())) {
      return lines.filter(line -> line.contains(text)).count();
    }
  }

  /** Checks the process's memory. Exceeding the heap or direct limit would also have ended it. */
  void checkMemory(int nodeIndex, long memoryBytes) throws Exception {
    long jvmOverheadBytes = 192 << 20;
    assertThat(getStatus(nodeIndex).residentBytes())
        .as("residentBytes of node-%d", nodeIndex)
        .isBetween(1L, memoryBytes + jvmOverheadBytes);
  }

  /**
   * Stops the load, checks its histories on every node (P1 and P5), and runs {@code verify}. Fails
   * if a node has exited.
   */
  LoadSummary checkAllNodes() throws Exception {
    waitUntilStable();
    load.waitUntilWritesCommit();
    LoadSummary summary = load.stopAndCheck(getEndpoints(getNodeIndexes()));
    VerifyReport report =
        new ClusterVerifier(cluster.getClient())
            .verify(getNode(0).getHttpAddress(), TestCluster.TIMEOUT);
    assertThat(report.countNodes(VerifyReport.Outcome.MATCHES))
        .as(report.toString())
        .isEqualTo(cluster.getNodes().size());
    assertThat(report.isConsistent()).as(report.toString()).isTrue();
    return summary;
  }

  /** Also checks P4: no write was refused or left with an unknown outcome. */
  void checkAllNodesAndNoFailedWrite() throws Exception {
    LoadSummary summary = checkAllNodes();
    assertThat(summary.refusedWriteCount() + summary.unknownWriteCount())
        .as("failed writes; errors=%s", load.getErrors())
        .isZero();
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    if (cluster == null) {
      return;
    }
    cluster.close();
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
    if (context.getExecutionException().isPresent()) {
      System.err.println("The nodes of " + context.getDisplayName() + " are in " + directory);
    } else {
      new SystemDisk().deleteRecursively(directory);
    }
  }

  private Address getProxyAddress(int nodeIndex) {
    return new Address(
        "127.0.0.1", cluster.getSettings().basePort() + PROXY_PORT_OFFSET + nodeIndex);
  }

  private List<SqlEndpoint> getEndpoints(IntStream nodeIndexes) throws IOException {
    return LocalDeployment.getEndpoints(cluster, nodeIndexes.mapToObj(this::getNode).toList());
  }

  private int reserveBasePort() {
    int portCount = PROXY_PORT_OFFSET + MAX_NODE_COUNT;
    int basePort = LocalCluster.findFreeBasePort(portCount);
    resources.push(() -> LocalPorts.releaseBasePort(basePort, portCount));
    return basePort;
  }
}
