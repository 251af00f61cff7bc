package io.turnstile.cli;

import io.turnstile.join.JoinStatus.State;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Node processes on loopback, with their files in one directory. The processes outlive this object
 * unless it is closed. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** Each kind of port has a range of this size. */
  public static final int MAX_NODE_COUNT = 200;

  private static final int MAX_SEED_COUNT = 5;
  private static final String SETTINGS_FILE_NAME = "cluster.json";
  private static final String SECRETS_DIRECTORY_NAME = "secrets";
  private static final String DEFAULT_MEMORY = "1GiB";

  /**
   * What all nodes share.
   *
   * @param startFlags added to each {@code turnstile start}
   */
  public record Settings(int basePort, boolean isInsecure, List<String> startFlags) {}

  /**
   * What one start of one node adds. A repeated flag overrides the cluster's.
   *
   * @param launcher of another release; empty for this one
   */
  public record NodeOptions(
      List<String> startFlags,
      List<String> javaOptions,
      Map<String, String> environment,
      Optional<Path> launcher) {
    public static final NodeOptions NONE = new NodeOptions(List.of(), List.of());

    /** Runs this release. */
    public NodeOptions(
        List<String> startFlags, List<String> javaOptions, Map<String, String> environment) {
      this(startFlags, javaOptions, environment, Optional.empty());
    }

    /** Adds no environment variable. */
    public NodeOptions(List<String> startFlags, List<String> javaOptions) {
      this(startFlags, javaOptions, Map.of());
    }
  }

  private final Path directory;
  private final Settings settings;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final NodeClient client;

  private LocalCluster(Path directory, Settings settings) throws IOException {
    this.directory = directory.toRealPath();
    this.settings = settings;
    while (new SystemDisk().isDirectory(directory.resolve("node-" + nodes.size()))) {
      nodes.add(new LocalNode(this.directory, settings.basePort(), nodes.size()));
    }
    client = new NodeClient(getSecrets());
  }

  public static boolean exists(Path directory) {
    return new SystemDisk().exists(directory.resolve(SETTINGS_FILE_NAME));
  }

  /** Saves the settings and creates secrets if they are missing. Starts no node. */
  public static LocalCluster create(Path directory, Settings settings) throws IOException {
    Files.createDirectories(directory);
    Path secretsDirectory = directory.resolve(SECRETS_DIRECTORY_NAME);
    if (!settings.isInsecure() && !new SystemDisk().exists(secretsDirectory)) {
      SecretsGenerator.createSecrets(secretsDirectory, List.of());
    }
    Files.writeString(
        directory.resolve(SETTINGS_FILE_NAME), NodeClient.JSON.writeValueAsString(settings));
    return new LocalCluster(directory, settings);
  }

  /** Opens the directory of an existing cluster, whose nodes may be running. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS, "--dir " + directory + " holds no local cluster");
    }
    return new LocalCluster(
        directory,
        NodeClient.JSON.readValue(directory.resolve(SETTINGS_FILE_NAME), Settings.class));
  }

  /** Returns a base port at which {@code nodeCount} nodes fit, reserved until this process ends. */
  public static int findFreeBasePort(int nodeCount) {
    return LocalPorts.reserveBasePort(nodeCount);
  }

  public Settings getSettings() {
    return settings;
  }

  public Optional<SecretsDirectory> getSecrets() {
    return settings.isInsecure()
        ? Optional.empty()
        : Optional.of(new SecretsDirectory(directory.resolve(SECRETS_DIRECTORY_NAME)));
  }

  public NodeClient getClient() {
    return client;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the addresses and paths that node {@code index} has, or will have once it is added. */
  public LocalNode planNode(int index) {
    return new LocalNode(directory, settings.basePort(), index);
  }

  public LocalNode getNode(int index) {
    return nodes.get(index);
  }

  /** Returns the administrator's JDBC URL for {@code node}, with any password and CA. */
  public String getJdbcUrl(LocalNode node) throws IOException {
    String url =
        "jdbc:postgresql://"
            + node.getSqlAddress()
            + "/turnstile?user="
            + SecretsDirectory.ADMIN_USER;
    Optional<SecretsDirectory> secrets = getSecrets();
    if (secrets.isEmpty()) {
      return url;
    }
    return url
        + "&password="
        + encodeUrlParameter(secrets.get().readPassword(SecretsDirectory.ADMIN_USER))
        + "&sslmode=verify-ca&sslrootcert="
        + encodeUrlParameter(secrets.get().getCaCertificateFile().toString());
  }

  /**
   * Starts {@code count} new nodes at once, without waiting. The first node creates the cluster.
   */
  public synchronized List<LocalNode> addNodes(int count, NodeOptions options) throws IOException {
    int firstIndex = nodes.size();
    if (count < 0 || count > MAX_NODE_COUNT - firstIndex) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS,
          "cannot add count="
              + count
              + " nodes to "
              + firstIndex
              + ": the limit is "
              + MAX_NODE_COUNT);
    }
    List<LocalNode> addedNodes =
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index -> new LocalNode(directory, settings.basePort(), index))
            .toList();
    addedNodes.forEach(LocalPorts::checkPortsAreFree);
    nodes.addAll(addedNodes);
    for (LocalNode node : addedNodes) {
      startNode(node, options);
    }
    return addedNodes;
  }

  /** Starts {@code node} unless it is running, without waiting. */
  public void startNode(LocalNode node, NodeOptions options) throws IOException {
    if (node.isRunning()) {
      return;
    }
    LocalPorts.checkPortsAreFree(node);
    String seeds =
        nodes.stream()
            .limit(MAX_SEED_COUNT)
            .map(seed -> seed.getPeerAddress().toString())
            .collect(Collectors.joining(","));
    var flags = new ArrayList<>(List.of("--memory", DEFAULT_MEMORY));
    // Unlike the other flags, a second --join would add to the first.
    if (!options.startFlags().contains("--join")) {
      flags.addAll(List.of("--join", seeds));
    }
    if (node.getIndex() == 0) {
      flags.add("--bootstrap");
    }
    flags.addAll(
        getSecrets()
            .map(secrets -> List.of("--secrets-dir", secrets.path().toString()))
            .orElse(List.of("--insecure")));
    flags.addAll(settings.startFlags());
    flags.addAll(options.startFlags());
    node.startProcess(
        new NodeOptions(flags, options.javaOptions(), options.environment(), options.launcher()));
  }

  /** Waits until every one of {@code expectedNodes} serves or is removed; fails if one exits. */
  public void waitUntilServing(List<LocalNode> expectedNodes, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LocalNode node : expectedNodes) {
      Optional<NodeStatus> status = client.findStatus(node.getHttpAddress());
      while (!node.isRemoved() && (status.isEmpty() || status.get().state() != State.SERVING)) {
        checkRunning(expectedNodes);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              ExitCode.TIMEOUT,
              "node-"
                  + node.getIndex()
                  + " is not serving after "
                  + timeout.toSeconds()
                  + " s ("
                  + status.map(NodeStatus::waitReason).orElse("no status")
                  + "); see "
                  + node.getLogFile());
        }
        Thread.sleep(50);
        status = client.findStatus(node.getHttpAddress());
      }
    }
    checkRunning(expectedNodes);
  }

  /** Fails with the end of a node's log if one of {@code expectedNodes} has exited. */
  public static void checkRunning(List<LocalNode> expectedNodes) throws IOException {
    for (LocalNode node : expectedNodes) {
      if (!node.isRunning() && !node.isRemoved()) {
        throw new CommandException(
            ExitCode.FAILURE,
            "node-"
                + node.getIndex()
                + " has exited; "
                + node.getLogFile()
                + " ends with:\n"
                + node.readLogTail());
      }
    }
  }

  /** Sends SIGTERM to all nodes and waits for their exits. */
  public void stopAll() throws InterruptedException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    for (LocalNode node : nodes) {
      node.waitUntilExited();
    }
  }

  /** Kills all nodes and deletes their data and the settings. Logs and secrets stay. */
  void discard() throws IOException {
    close();
    nodes.forEach(node -> new SystemDisk().deleteRecursively(node.getDataDirectory()));
    Files.delete(directory.resolve(SETTINGS_FILE_NAME));
  }

  /** Kills all nodes. The directory stays. */
  @Override
  public synchronized void close() {
    client.close();
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    try {
      for (LocalNode node : nodes) {
        node.waitUntilExited();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static String encodeUrlParameter(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }
}
