package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A secured cluster of real processes for one test. A failed test leaves its directory. */
public final class TestCluster implements AfterEachCallback {
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  static final Path HOME_DIRECTORY = Path.of(System.getProperty("turnstile.home"));
  static final String LAUNCHER = HOME_DIRECTORY.resolve("bin/turnstile").toString();
  static final Path DEPLOY_DIRECTORY = HOME_DIRECTORY.resolve("deploy");

  /** The outcome of a command; {@code output} includes standard error. */
  public record CommandResult(int exitCode, String output) {
    /** Fails unless the exit code is zero, and returns the output. */
    public String assertSuccess() {
      assertThat(exitCode).as(output).isEqualTo(ExitCode.SUCCESS);
      return output;
    }
  }

  private Path directory;
  private LocalCluster cluster;

  /** Starts {@code nodeCount} nodes, with room for two more, and waits until they serve. */
  LocalCluster start(int nodeCount, String... startFlags) throws Exception {
    return startWithShards(4, nodeCount, startFlags);
  }

  /**
   * Four shards are copied at once and can finish together, so a test that acts between two
   * installations needs more.
   */
  LocalCluster startWithShards(int shardCount, int nodeCount, String... startFlags)
      throws Exception {
    create(shardCount, nodeCount + 2, startFlags);
    cluster.waitUntilServing(cluster.addNodes(nodeCount, NodeOptions.NONE), TIMEOUT);
    return cluster;
  }

  /** Reserves the ports of {@code maxNodeCount} nodes, and starts none. */
  LocalCluster create(int shardCount, int maxNodeCount, String... startFlags) throws IOException {
    directory = Files.createTempDirectory("turnstile-test-");
    var flags =
        new ArrayList<>(List.of("--memory", "768MiB", "--shards", Integer.toString(shardCount)));
    flags.addAll(List.of(startFlags));
    cluster =
        LocalCluster.create(
            directory,
            new LocalCluster.Settings(LocalCluster.findFreeBasePort(maxNodeCount), false, flags));
    return cluster;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    if (cluster == null) {
      return;
    }
    cluster.close();
    if (context.getExecutionException().isPresent()) {
      System.err.println("The nodes of the failed test are in " + directory);
    } else {
      new SystemDisk().deleteRecursively(directory);
    }
  }

  Connection connect(LocalNode node) throws IOException, SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(node) + "&socketTimeout=" + TIMEOUT.toSeconds());
  }

  NodeStatus getStatus(LocalNode node) {
    return cluster.getClient().getStatus(node.getHttpAddress());
  }

  void restart(LocalNode node) throws Exception {
    cluster.startNode(node, NodeOptions.NONE);
    cluster.waitUntilServing(List.of(node), TIMEOUT);
  }

  void waitUntilShardIsInstalled(LocalNode joiner) throws Exception {
    waitUntil(
        "a shard is installed",
        () ->
            cluster
                .getClient()
                .findStatus(joiner.getHttpAddress())
                .filter(status -> status.installedShardCount() > 0)
                .isPresent());
  }

  void waitUntilAllVote() throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      waitUntil("node-" + node.getIndex() + " votes", () -> getStatus(node).voter());
    }
  }

  /** Waits until one of the running nodes leads, because none does during an election. */
  LocalNode waitForSequencer() throws Exception {
    List<LocalNode> sequencers = new ArrayList<>();
    waitUntil(
        "a node is the sequencer",
        () ->
            sequencers.addAll(
                cluster.getNodes().stream()
                    .filter(node -> node.isRunning() && getStatus(node).sequencer())
                    .toList()));
    return sequencers.getFirst();
  }

  /** Requests {@code path} over HTTPS, as the user {@code reader}. */
  HttpResponse<String> fetchPage(LocalNode node, String path) throws Exception {
    String password = cluster.getSecrets().orElseThrow().readPassword("reader");
    return sendRequest(
        createRequest("https://" + node.getHttpAddress() + path, "reader:" + password));
  }

  /** Sends a request on a new connection, and trusts the cluster's current CA file. */
  HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    Path caFile = cluster.getSecrets().orElseThrow().getCaCertificateFile();
    try (HttpClient client =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(ClusterTrustManager.createSslContext(caFile))
            .build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  /** {@code credentials} is {@code user:password}, or empty for an anonymous request. */
  static HttpRequest.Builder createRequest(String url, String credentials) {
    var request = HttpRequest.newBuilder(URI.create(url)).timeout(TIMEOUT);
    return credentials.isEmpty()
        ? request
        : request.header(
            "Authorization",
            "Basic "
                + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
  }

  /** Runs a command against the cluster's endpoints, as the administrator. */
  CommandResult runClientCommand(String... arguments) {
    return runClientCommand(cluster.getNodes(), arguments);
  }

  /** Runs a command against the endpoints of {@code nodes}, as the administrator. */
  CommandResult runClientCommand(List<LocalNode> nodes, String... arguments) {
    return runCommand(addEndpointOptions(nodes, arguments));
  }

  private String[] addEndpointOptions(List<LocalNode> nodes, String... arguments) {
    String endpoints =
        nodes.stream()
            .map(node -> node.getHttpAddress().toString())
            .collect(Collectors.joining(","));
    return Stream.concat(
            Stream.of(arguments),
            Stream.of(
                "--endpoints",
                endpoints,
                "--secrets-dir",
                cluster.getSecrets().orElseThrow().path().toString()))
        .toArray(String[]::new);
  }

  /** Runs {@code recover} until it succeeds, accepts its loss, and commits what is in doubt. */
  void recoverCluster() throws Exception {
    Pattern command = Pattern.compile("--accept-loss-after (\\d+)");
    waitUntil(
        "the recovery succeeds",
        () -> {
          Matcher position = command.matcher(runClientCommand("recover").output());
          return position.find()
              && runClientCommand(
                      "recover", "--accept-loss-after", position.group(1), "--in-doubt=commit")
                  .output()
                  .contains("Recovered");
        });
  }

  /** Returns a command against the cluster's endpoints, for a process of its own. */
  ProcessBuilder createClientProcess(String... arguments) {
    var builder = new ProcessBuilder(LAUNCHER);
    builder.command().addAll(List.of(addEndpointOptions(cluster.getNodes(), arguments)));
    return builder;
  }

  /** Runs a command in this process. */
  public static CommandResult runCommand(String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    int exitCode =
        TurnstileCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    return new CommandResult(exitCode, output.toString());
  }

  /** Runs a program to its end. */
  public static CommandResult runProcess(ProcessBuilder builder) throws Exception {
    Path outputFile = Files.createTempFile("turnstile-test-", ".log");
    Process process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      assertThat(process.waitFor(TIMEOUT)).as("exit of %s", builder.command()).isTrue();
      return new CommandResult(process.exitValue(), Files.readString(outputFile));
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }

  /** Runs a program that must succeed, and returns its output. */
  public static String runSuccessfully(String... command) throws Exception {
    return runProcess(new ProcessBuilder(command)).assertSuccess();
  }

  /** Copies a directory as a volume snapshot would. No process may be writing to it. */
  public static void copyDirectory(Path sourceDirectory, Path targetDirectory) throws Exception {
    Files.createDirectories(targetDirectory.getParent());
    runSuccessfully("cp", "-a", sourceDirectory.toString(), targetDirectory.toString());
  }

  /**
   * Returns the output of the shell command {@code checkCommand}. If that fails, the test is
   * skipped, except under {@code .ci/run}, which installs everything.
   */
  public static String requireProgram(String checkCommand) throws Exception {
    CommandResult result = runProcess(new ProcessBuilder("sh", "-c", checkCommand));
    assumeTrue(
        result.exitCode() == 0 || System.getenv("TURNSTILE_REQUIRE_PROGRAMS") != null,
        "not installed: " + checkCommand);
    assertThat(result.exitCode()).as("exit code of %s", checkCommand).isZero();
    return result.output();
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout until %s", description)
          .isNegative();
      Thread.sleep(10);
    }
  }

  /** Returns the mark in shared memory. The disk ID follows the identity file's format version. */
  static Path getVoterMarkPath(LocalNode node) throws IOException {
    Path identity = OfflineIdentity.listPaths(new SystemDisk(), node.getDataDirectory()).getFirst();
    ByteBuffer contents = ByteBuffer.wrap(Files.readAllBytes(identity)).position(Integer.BYTES);
    var diskId = new UUID(contents.getLong(), contents.getLong());
    return Path.of("/dev/shm", "turnstile-" + System.getProperty("user.name"), diskId + ".mark");
  }
}
