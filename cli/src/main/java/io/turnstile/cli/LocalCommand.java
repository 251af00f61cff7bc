package io.turnstile.cli;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.LocalCluster.Settings;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code turnstile local}. */
@Command(name = "local", description = "Run a cluster of processes on this machine.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class LocalCommand {
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's directory.")
    private Path path;
  }

  private static final int DEFAULT_BASE_PORT = 15_432;
  private static final int DEFAULT_NODE_COUNT = 3;

  @Spec private CommandSpec spec;

  @Command(
      name = "start",
      description = "Start a local cluster, or its stopped nodes, and wait until all serve.")
  void startCluster(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description = "Node count. Default: 3, or the existing count.")
          Optional<Integer> nodeCount,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              description = "Node i has SQL port P+i and HTTP port P+200+i. Default: 15432.")
          Optional<Integer> basePort,
      @Option(
              names = "--insecure",
              fallbackValue = "true",
              description = "Disable TLS and authentication.")
          boolean isInsecure,
      @Option(
              names = "--timeout",
              defaultValue = "10m",
              paramLabel = "DURATION",
              description = "Default: ${DEFAULT-VALUE}.")
          Duration timeout,
      @Parameters(
              paramLabel = "START_FLAGS",
              description = "Flags for each 'turnstile start', after '--'. They are remembered.")
          @Nullable List<String> startFlags)
      throws IOException, InterruptedException {
    Path directory = directoryOption.path;
    nodeCount.ifPresent(
        count -> Options.checkRange("--nodes", count, 1, LocalCluster.MAX_NODE_COUNT));
    basePort.ifPresent(port -> Options.checkRange("--base-port", port, 1, 64_536));
    Settings saved =
        LocalCluster.exists(directory)
            ? LocalCluster.open(directory).getSettings()
            : new Settings(basePort.orElse(DEFAULT_BASE_PORT), isInsecure, List.of());
    if (basePort.orElse(saved.basePort()) != saved.basePort()
        || (isInsecure && !saved.isInsecure())) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS,
          "--dir "
              + directory
              + " was created with --base-port "
              + saved.basePort()
              + (saved.isInsecure() ? " and" : " and without")
              + " --insecure");
    }
    var cluster =
        LocalCluster.create(
            directory,
            new Settings(
                saved.basePort(),
                saved.isInsecure(),
                startFlags == null ? saved.startFlags() : startFlags));
    List<LocalNode> existingNodes = cluster.getNodes();
    int expectedCount = nodeCount.orElse(existingNodes.isEmpty() ? DEFAULT_NODE_COUNT : 0);
    boolean isNew =
        existingNodes.stream().map(LocalNode::getDataDirectory).noneMatch(new SystemDisk()::exists);
    try {
      for (LocalNode node : existingNodes) {
        cluster.startNode(node, NodeOptions.NONE);
      }
      cluster.addNodes(Math.max(0, expectedCount - existingNodes.size()), NodeOptions.NONE);
      cluster.waitUntilServing(cluster.getNodes(), timeout);
    } catch (CommandException e) {
      // The next attempt may then use other settings. After a timeout the nodes may yet serve.
      if (isNew && e.getExitCode() != ExitCode.TIMEOUT) {
        cluster.discard();
      }
      throw e;
    }
    printNodes(cluster.getNodes(), "serving");
    printConnectionHelp(
        cluster, Files.writeString(directory.resolve("env"), renderEnvironment(cluster)));
  }

  @Command(name = "add", description = "Start joiners, all at once.")
  void addNodes(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--count",
              defaultValue = "1",
              paramLabel = "K",
              description = "Default: ${DEFAULT-VALUE}.")
          int count,
      @Option(names = "--wait", fallbackValue = "true", description = "Return when they serve.")
          boolean shouldWait,
      @Option(
              names = "--timeout",
              defaultValue = "24h",
              paramLabel = "DURATION",
              description = "For --wait. Default: ${DEFAULT-VALUE}.")
          Duration timeout)
      throws IOException, InterruptedException {
    Path directory = directoryOption.path;
    Options.checkRange("--count", count, 1, LocalCluster.MAX_NODE_COUNT);
    var cluster = LocalCluster.open(directory);
    if (cluster.getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandException(
          ExitCode.FAILURE,
          "no node of --dir " + directory + " is running; run 'turnstile local start' first");
    }
    List<LocalNode> joiners = cluster.addNodes(count, NodeOptions.NONE);
    if (shouldWait) {
      cluster.waitUntilServing(joiners, timeout);
    }
    printNodes(joiners, shouldWait ? "serving" : "started");
  }

  @Command(name = "stop", description = "Stop all nodes. Their data stays.")
  void stopCluster(@Mixin DirectoryOption directoryOption)
      throws IOException, InterruptedException {
    LocalCluster.open(directoryOption.path).stopAll();
  }

  private void printNodes(List<LocalNode> nodes, String state) {
    for (LocalNode node : nodes) {
      spec.commandLine()
          .getOut()
          .printf(
              "node-%d %s: SQL %s, HTTP %s%n",
              node.getIndex(),
              node.isRemoved() ? "removed" : state,
              node.getSqlAddress(),
              node.getHttpAddress());
    }
  }

  private void printConnectionHelp(LocalCluster cluster, Path environmentFile) {
    spec.commandLine()
        .getOut()
        .printf(
            "%nFor psql, pgbench and turnstile commands: source %s%n",
            quoteForShell(environmentFile.toString()));
    Address httpAddress = cluster.getNode(0).getHttpAddress();
    spec.commandLine()
        .getOut()
        .println(
            cluster
                .getSecrets()
                .map(
                    secrets ->
                        "Dashboard: https://"
                            + httpAddress
                            + "/ (users and passwords are in "
                            + secrets.getPasswordFile()
                            + ")")
                .orElse("Dashboard: http://" + httpAddress + "/"));
  }

  /** Returns shell commands that point libpq and {@code turnstile} at the cluster. */
  private static String renderEnvironment(LocalCluster cluster) {
    Address sqlAddress = cluster.getNode(0).getSqlAddress();
    var variables = new TreeMap<String, Object>();
    variables.put("PGHOST", sqlAddress.host());
    variables.put("PGPORT", sqlAddress.port());
    variables.put("PGUSER", SecretsDirectory.ADMIN_USER);
    variables.put("PGDATABASE", "turnstile");
    variables.put(
        "TURNSTILE_ENDPOINTS",
        cluster.getNodes().stream()
            .limit(DEFAULT_NODE_COUNT)
            .map(node -> node.getHttpAddress().toString())
            .collect(Collectors.joining(",")));
    cluster
        .getSecrets()
        .ifPresent(
            secrets -> {
              variables.put("PGPASSFILE", secrets.getPasswordFile());
              variables.put("PGSSLMODE", "verify-full");
              variables.put("PGSSLROOTCERT", secrets.getCaCertificateFile());
              variables.put("TURNSTILE_SECRETS_DIR", secrets.path());
            });
    var script =
        new StringBuilder("unset PGPASSFILE PGSSLMODE PGSSLROOTCERT TURNSTILE_SECRETS_DIR\n");
    variables.forEach(
        (name, value) ->
            script.append("export " + name + "=" + quoteForShell(value.toString()) + "\n"));
    return script.toString();
  }

  private static String quoteForShell(String text) {
    return text.matches("[\\w@%+=:,./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
