package io.turnstile.cli;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}: its ports, files and process. Thread-safe. */
public final class LocalNode {
  private static final String HOST = "127.0.0.1";
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(65);
  private static final int LOG_TAIL_LINE_COUNT = 15;
  private static final Pattern RUNNING_STATE = Pattern.compile("\nState:\t[RSD]");

  private final int index;
  private final int basePort;
  private final Path directory;
  private volatile @Nullable Process childProcess;

  LocalNode(Path clusterDirectory, int basePort, int index) {
    this.index = index;
    this.basePort = basePort;
    this.directory = clusterDirectory.resolve("node-" + index);
  }

  public int getIndex() {
    return index;
  }

  public Address getSqlAddress() {
    return new Address(HOST, basePort + index);
  }

  public Address getHttpAddress() {
    return new Address(HOST, basePort + 200 + index);
  }

  public Address getPeerAddress() {
    return new Address(HOST, basePort + 400 + index);
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the {@code --state-dir} of all nodes of the cluster. */
  Path getStateDirectory() {
    return directory.resolveSibling("state");
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Returns the running process, whichever process started it. */
  public Optional<ProcessHandle> findProcess() {
    Process process = childProcess;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    try {
      // The command line tells the node from a zombie, and from a process that reuses its ID.
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(
              handle ->
                  handle.info().commandLine().orElse("").contains(getDataDirectory().toString()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Returns the exit code of the process that this object last started, once it has exited. */
  public OptionalInt getExitCode() {
    Process process = childProcess;
    return process == null || process.isAlive()
        ? OptionalInt.empty()
        : OptionalInt.of(process.exitValue());
  }

  /** Returns whether that process exited because the cluster has removed the node. */
  public boolean isRemoved() {
    return getExitCode().equals(OptionalInt.of(ExitCode.REMOVED));
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stop() throws InterruptedException {
    stop(EXIT_TIMEOUT);
  }

  /** Sends SIGTERM and waits for the exit; sends SIGKILL after {@code timeout}. */
  public void stop(Duration timeout) throws InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroy);
    waitUntilExited(timeout);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() throws InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    waitUntilExited();
  }

  /** Sends a signal such as {@code STOP} or {@code CONT} to the running process. */
  public void sendSignal(String signalName) throws IOException, InterruptedException {
    sendSignal(findProcess().orElseThrow(), signalName);
  }

  /**
   * After {@code STOP}, waits until the process has stopped, where Linux's /proc tells. Its other
   * threads keep running until the thread that receives the signal gets a processor.
   */
  static void sendSignal(ProcessHandle process, String signalName)
      throws IOException, InterruptedException {
    String pid = Long.toString(process.pid());
    if (new ProcessBuilder("bash", "-c", "kill -s \"$0\" \"$1\"", signalName, pid).start().waitFor()
        != 0) {
      throw new IOException("signal=" + signalName + " could not be sent to pid=" + pid);
    }
    Path statusFile = Path.of("/proc", pid, "status");
    while (signalName.equals("STOP")
        && new SystemDisk().exists(statusFile)
        && RUNNING_STATE.matcher(Files.readString(statusFile)).find()) {
      Thread.sleep(1);
    }
  }

  /** Returns the last lines, after the last fatal error if the node logged more while it exited. */
  public String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    int tailIndex = Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT);
    Stream<String> earlierError =
        lines.subList(0, tailIndex).reversed().stream()
            .filter(line -> line.startsWith("error: "))
            .limit(1);
    return Stream.concat(earlierError, lines.subList(tailIndex, lines.size()).stream())
        .collect(Collectors.joining("\n"));
  }

  void startProcess(LocalCluster.NodeOptions options) throws IOException {
    Files.createDirectories(directory);
    Path launcher =
        options
            .launcher()
            .orElseGet(() -> Path.of(System.getProperty("turnstile.home"), "bin", "turnstile"));
    var command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "start",
                "--data-dir",
                getDataDirectory().toString(),
                "--listen",
                getPeerAddress().toString(),
                "--sql-listen",
                getSqlAddress().toString(),
                "--http-listen",
                getHttpAddress().toString()));
    command.addAll(options.startFlags());
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    Map<String, String> environment = builder.environment();
    environment.put("TURNSTILE_STATE_DIR", getStateDirectory().toString());
    environment.putAll(options.environment());
    environment.merge(
        "TURNSTILE_JAVA_OPTS",
        String.join(" ", options.javaOptions()),
        (inherited, own) -> inherited + " " + own);
    // Clients of this cluster export it, and it would conflict with the --insecure flag of another.
    environment.remove("TURNSTILE_SECRETS_DIR");
    Process process = builder.start();
    process.getOutputStream().close();
    childProcess = process;
    Files.writeString(getPidFile(), process.pid() + "\n");
  }

  /** Waits for the exit, and sends SIGKILL if it takes too long. */
  void waitUntilExited() throws InterruptedException {
    waitUntilExited(EXIT_TIMEOUT);
  }

  private void waitUntilExited(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (isRunning()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(20);
    }
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }
}
