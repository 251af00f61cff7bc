package io.turnstile.cli;

import io.turnstile.pgwire.PgServer;
import io.turnstile.server.MemoryPlan;
import io.turnstile.server.Node;
import io.turnstile.server.NodeConfiguration;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.transport.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code turnstile start}. */
@Command(
    name = "start",
    description = "Run one node. The same command line serves for a restart.",
    footer =
        "%nEach option can also be an environment variable (--data-dir is TURNSTILE_DATA_DIR) or a line of the --config file (data-dir=/var/lib/turnstile).",
    defaultValueProvider = OptionDefaults.class)
final class StartCommand implements Callable<Integer> {
  private static final int DEFAULT_SQL_PORT = 5432;
  private static final int DEFAULT_HTTP_PORT = 8432;
  private static final int MAX_SHARD_COUNT = 256;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIB = 1 << 20;
  private static final Duration SHUTDOWN_TIMEOUT = PgServer.RETIREMENT_TIMEOUT.plusSeconds(25);

  @Option(names = "--data-dir", paramLabel = "D", description = "This node's directory. Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description =
          "Keeps the addresses of other members, on another disk than --data-dir. Default: turnstile in $XDG_STATE_HOME, or in ~/.local/state.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Peer addresses of other nodes.")
  private List<Address> seedAddresses = new ArrayList<>();

  @Option(
      names = "--bootstrap",
      fallbackValue = "true",
      description =
          "Create a cluster if every --join address reports none. Any number of nodes can have it.")
  private boolean shouldBootstrap;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address for other nodes. Default: 127.0.0.1:7432.")
  private Address listenAddress = new Address("127.0.0.1", 7432);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "Address at which other nodes reach --listen. Default: --listen, with the host name for a wildcard.")
  private @Nullable Address advertisedAddress;

  @Option(
      names = "--sql-listen",
      paramLabel = "HOST:PORT",
      description = "Default: the host of --listen, port 5432.")
  private @Nullable Address sqlListenAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "Default: the host of --listen, port 8432.")
  private @Nullable Address httpListenAddress;

  @Option(
      names = "--zone",
      paramLabel = "Z",
      description = "Failure domain; voters are spread over zones.")
  private String zone = "default";

  @Option(
      names = "--never-vote",
      fallbackValue = "true",
      description = "Never be a voter, so that stopping this node cannot delay a commit.")
  private boolean shouldNeverVote;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "Memory of the whole process. Default: half of the machine's.")
  private long memoryBytes = Long.getLong(JvmOptions.MEMORY_PROPERTY, 1024 * MIB);

  @Option(
      names = "--log-retention",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description =
          "Change log kept for nodes that fall behind. Default: a quarter of the data or 4GiB, as the free disk space allows.")
  private @Nullable Long logRetentionBytes;

  @Option(
      names = "--max-copy-rate",
      paramLabel = "SIZE",
      converter = Units.SizeConverter.class,
      description = "Ceiling on snapshot transfers, per second. Default: none.")
  private @Nullable Long maxCopyBytesPerSecond;

  @Option(
      names = "--log-min-duration-statement",
      paramLabel = "DURATION",
      description = "Log the text of each statement that takes this long. Default: none.")
  private @Nullable Duration minLoggedDuration;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shard count of a new cluster. Default: 16.")
  private int shardCount = 16;

  @Option(
      names = "--secrets-dir",
      paramLabel = "S",
      description = "The cluster's secrets, from 'turnstile secrets create'.")
  private @Nullable Path secretsDirectory;

  @Option(
      names = "--insecure",
      fallbackValue = "true",
      description = "Disable TLS and authentication.")
  private boolean isInsecure;

  @SuppressWarnings("UnusedVariable") // OptionDefaults reads it from picocli's model.
  @Option(names = "--config", paramLabel = "FILE", description = "A properties file of options.")
  private @Nullable Path configurationFile;

  @Override
  public Integer call() throws UnknownHostException {
    NodeConfiguration configuration = createConfiguration();
    Node node = startNode(configuration);
    var shutdownHook = new Thread(() -> shutDown(node), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    String failure = node.getFailure().join();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    int exitCode = node.isRemoved() ? ExitCode.REMOVED : ExitCode.FAILURE;
    LoggingConfigurator.flushAndStop();
    // Printing the failure blocks if standard error is stalled.
    CompletableFuture.delayedExecutor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> Runtime.getRuntime().halt(exitCode));
    throw new CommandException(exitCode, failure);
  }

  private static Node startNode(NodeConfiguration configuration) {
    try {
      return Node.start(configuration);
    } catch (RuntimeException e) {
      LoggingConfigurator.flushAndStop();
      throw e;
    }
  }

  /** Halts, because the exit code would otherwise be that of the signal. */
  private static void shutDown(Node node) {
    int exitCode = ExitCode.SUCCESS;
    haltOnNextSignal();
    try {
      CompletableFuture.runAsync(node::shutDown, task -> new Thread(task, "drain").start())
          .get(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      LoggerFactory.getLogger(StartCommand.class)
          .error("The shutdown did not complete; the next start recovers as after a crash", e);
      exitCode = ExitCode.FAILURE;
    }
    LoggingConfigurator.flushAndStop();
    Runtime.getRuntime().halt(exitCode);
  }

  /** The JVM ignores signals while its shutdown hooks run. */
  private static void haltOnNextSignal() {
    Logger logger = LoggerFactory.getLogger(StartCommand.class);
    try {
      for (String signalName : List.of("TERM", "INT")) {
        Signals.setHandler(
            signalName,
            () -> {
              logger.warn("Stopping at once; the next start recovers as after a crash");
              LoggingConfigurator.flushAndStop();
              Runtime.getRuntime().halt(ExitCode.FAILURE);
            });
      }
      logger.info("A second signal ends the shutdown at once");
    } catch (ReflectiveOperationException e) {
      logger.warn("Cannot handle a second signal", e);
    }
  }

  private NodeConfiguration createConfiguration() throws UnknownHostException {
    if (dataDirectory == null) {
      throw Options.createUsageError("Missing required option: '--data-dir=D'");
    }
    if (isInsecure == (secretsDirectory != null)) {
      throw Options.createUsageError(
          "Give either --secrets-dir (create one with 'turnstile secrets create --dir S') or --insecure");
    }
    if (seedAddresses.isEmpty() && !shouldBootstrap) {
      throw Options.createUsageError(
          "Give --join with the addresses of existing nodes, or --bootstrap to create a cluster");
    }
    if (seedAddresses.isEmpty() && shouldNeverVote) {
      throw Options.createUsageError(
          "--never-vote needs --join, because the node that creates a cluster is its first voter");
    }
    Options.checkRange("--shards", shardCount, 1, MAX_SHARD_COUNT);
    Options.checkMinimumSize("--memory", memoryBytes, MemoryPlan.MIN_TOTAL_BYTES);
    if (logRetentionBytes != null) {
      Options.checkMinimumSize("--log-retention", logRetentionBytes, MIB);
    }
    if (maxCopyBytesPerSecond != null) {
      Options.checkMinimumSize(
          "--max-copy-rate", maxCopyBytesPerSecond, CopyLimits.MIN_BYTES_PER_SECOND);
    }
    if (minLoggedDuration != null && minLoggedDuration.compareTo(Duration.ofDays(1)) > 0) {
      throw Options.createUsageError("--log-min-duration-statement must be at most 24h");
    }
    return new NodeConfiguration(
        dataDirectory.toAbsolutePath(),
        resolveStateDirectory().toAbsolutePath(),
        List.copyOf(seedAddresses),
        shouldBootstrap,
        listenAddress,
        resolveAdvertisedAddress(),
        Objects.requireNonNullElse(
            sqlListenAddress, new Address(listenAddress.host(), DEFAULT_SQL_PORT)),
        Objects.requireNonNullElse(
            httpListenAddress, new Address(listenAddress.host(), DEFAULT_HTTP_PORT)),
        zone,
        !shouldNeverVote,
        shardCount,
        memoryBytes,
        logRetentionBytes == null ? OptionalLong.empty() : OptionalLong.of(logRetentionBytes),
        maxCopyBytesPerSecond == null
            ? OptionalLong.empty()
            : OptionalLong.of(maxCopyBytesPerSecond),
        Optional.ofNullable(minLoggedDuration),
        Optional.ofNullable(secretsDirectory));
  }

  private Path resolveStateDirectory() {
    if (stateDirectory != null) {
      return stateDirectory;
    }
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local", "state", "turnstile")
        : Path.of(stateHome, "turnstile");
  }

  private Address resolveAdvertisedAddress() throws UnknownHostException {
    if (advertisedAddress == null) {
      return NodeConfiguration.isWildcard(listenAddress)
          ? new Address(InetAddress.getLocalHost().getHostName(), listenAddress.port())
          : listenAddress;
    }
    if (NodeConfiguration.isWildcard(advertisedAddress)) {
      throw Options.createUsageError(
          "Invalid value for option '--advertise': other nodes cannot connect to the wildcard address "
              + advertisedAddress);
    }
    return advertisedAddress;
  }
}
