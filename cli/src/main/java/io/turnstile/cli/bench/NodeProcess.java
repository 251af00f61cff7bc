package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.NodeClient;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import io.turnstile.workload.benchmark.MachineNode;
import io.turnstile.workload.benchmark.NodeSample;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This machine's node of {@code bench cluster}. It uses only the command line and the stable fields
 * of {@code /status}, so the launcher can be that of another release.
 */
final class NodeProcess implements MachineNode, AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(65);

  private record Status(int nodeId, String state) {}

  private final Path launcher;
  private final Path directory;
  private final Address httpAddress;
  private final Address commandAddress;
  private final List<String> startFlags;
  private final String securityFlag;
  private final NodeClient client;
  private volatile @Nullable Process process;

  NodeProcess(
      Path launcher,
      Path directory,
      Address httpAddress,
      Address commandAddress,
      List<String> startFlags,
      Optional<SecretsDirectory> secrets)
      throws IOException {
    this.launcher = launcher;
    this.directory = Files.createDirectories(directory);
    this.httpAddress = httpAddress;
    this.commandAddress = commandAddress;
    this.startFlags = startFlags;
    securityFlag = secrets.map(present -> "--secrets-dir=" + present.path()).orElse("--insecure");
    client = new NodeClient(secrets);
  }

  @Override
  public boolean hasData() {
    return new SystemDisk().exists(directory.resolve("data"));
  }

  @Override
  public void deleteData() {
    Stream.of("data", "state").map(directory::resolve).forEach(new SystemDisk()::deleteRecursively);
  }

  @Override
  public void start() throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "start",
                "--data-dir=" + directory.resolve("data"),
                "--state-dir=" + directory.resolve("state")));
    arguments.addAll(startFlags);
    Process started = startCommand(arguments, "node.log");
    process = started;
    Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
    Files.writeString(directory.resolve("pid"), started.pid() + "\n");
  }

  private Process startCommand(List<String> arguments, String logFileName) throws IOException {
    var command = new ArrayList<>(arguments);
    command.addFirst(launcher.toString());
    command.add(securityFlag);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve(logFileName).toFile()));
    // The benchmark's own JVM options, such as its heap size, are not the node's.
    builder
        .environment()
        .put("TURNSTILE_JAVA_OPTS", builder.environment().getOrDefault("NODE_JAVA_OPTS", ""));
    builder.environment().remove("TURNSTILE_SECRETS_DIR");
    return builder.start();
  }

  private boolean runCommand(String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(arguments));
    command.add("--endpoints=" + commandAddress);
    return startCommand(command, "commands.log").waitFor() == ExitCode.SUCCESS;
  }

  @Override
  public void stop() throws InterruptedException {
    Process running = process;
    if (running != null) {
      running.destroy();
      if (!running.waitFor(EXIT_TIMEOUT)) {
        running.destroyForcibly().waitFor();
      }
      process = null;
    }
  }

  @Override
  public void checkRunning() {
    Process started = process;
    if (started != null && !started.isAlive()) {
      throw new CommandException(
          ExitCode.FAILURE,
          "the node exited with code "
              + started.exitValue()
              + "; see "
              + directory.resolve("node.log"));
    }
  }

  @Override
  public boolean isServing() {
    return client
        .findStatus(httpAddress, Status.class)
        .filter(status -> status.state().equals("SERVING"))
        .isPresent();
  }

  @Override
  public Optional<NodeSample> takeSample() {
    return process == null ? Optional.empty() : client.findStatus(httpAddress, NodeSample.class);
  }

  @Override
  public Duration getCpuTime() {
    return Optional.ofNullable(process)
        .flatMap(running -> running.info().totalCpuDuration())
        .orElse(Duration.ZERO);
  }

  @Override
  public boolean verifyCluster() throws IOException, InterruptedException {
    return runCommand("verify");
  }

  @Override
  public void leaveCluster() throws IOException, InterruptedException {
    int nodeId = client.get(httpAddress, "/status", Status.class).nodeId();
    if (!runCommand("node", "remove", Integer.toString(nodeId))) {
      throw new CommandException(
          ExitCode.FAILURE,
          "cannot remove nodeId=" + nodeId + "; see " + directory.resolve("commands.log"));
    }
  }

  @Override
  public void close() throws InterruptedException {
    client.close();
    stop();
  }
}
