package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.LocalNode;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.http.NodeRoutes.RemoveRequest;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.SeatMapReads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code turnstile prepare}: records a replica that joins during a sale, warms up, serves and then
 * sequences, and saves its loaded classes and method profiles as the JVM's AOT cache. See
 * journal/process-start.md.
 */
@Command(
    name = "prepare",
    description =
        "Build a cache that makes nodes start faster. Run it after installing or upgrading Turnstile or Java.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class PrepareCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 4;
  private static final int READER_COUNT = 16;
  private static final long DATA_BYTES = 32 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SALE_DURATION = Duration.ofSeconds(4);
  private static final SaleOptions SALE = SaleOptions.createSale(500, 8);

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path cacheFile = Path.of(System.getProperty("turnstile.aotCache"));
    Path cacheDirectory = Files.createDirectories(Objects.requireNonNull(cacheFile.getParent()));
    Files.deleteIfExists(cacheFile);
    Path directory = Files.createTempDirectory("turnstile-prepare-");
    LocalCluster cluster =
        LocalCluster.create(
            directory,
            new LocalCluster.Settings(
                LocalCluster.findFreeBasePort(NODE_COUNT), /* isInsecure= */ false, List.of()));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  cluster.close();
                  new SystemDisk().deleteRecursively(directory);
                }));
    Path recordedFile = directory.resolve("recorded.aot");
    LocalNode joiner = runTraining(cluster, recordedFile);
    joiner.stop(TIMEOUT);
    if (!new SystemDisk().exists(recordedFile)) {
      throw new CommandException(
          ExitCode.FAILURE, "the JVM wrote no AOT cache:\n" + joiner.readLogTail());
    }
    // A node that starts meanwhile must not map a partial file.
    Path temporaryFile =
        Files.copy(recordedFile, cacheDirectory.resolve(UUID.randomUUID() + ".tmp"));
    Files.move(temporaryFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    spec.commandLine().getOut().println("Wrote " + cacheFile);
    return ExitCode.SUCCESS;
  }

  private static LocalNode runTraining(LocalCluster cluster, Path recordedFile)
      throws IOException, InterruptedException {
    cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
    List<SqlEndpoint> sources = LocalDeployment.getEndpoints(cluster, cluster.getNodes());
    new SaleLoader(new SaleLayout(4, 5000), DATA_BYTES).load(sources, 2);
    List<LocalNode> joiners;
    try (var _ = startSale(sources)) {
      List<String> javaOptions =
          List.of("-XX:AOTCacheOutput=" + recordedFile, "-Dturnstile.warmUpMinDataBytes=0");
      joiners = cluster.addNodes(1, new NodeOptions(List.of(), javaOptions));
      cluster.waitUntilServing(joiners, TIMEOUT);
      waitUntilReady(cluster, joiners.getFirst());
    }
    runSaleWithSeatMaps(LocalDeployment.getEndpoints(cluster, joiners));
    // The removal of the first node makes the recorded one the sequencer.
    cluster
        .getClient()
        .post(
            joiners.getFirst().getHttpAddress(),
            "/remove",
            new RemoveRequest(1),
            RemoveRequest.class,
            TIMEOUT);
    cluster.waitUntilServing(cluster.addNodes(2, NodeOptions.NONE), TIMEOUT);
    runSale(LocalDeployment.getEndpoints(cluster, cluster.getNodes().subList(1, NODE_COUNT)));
    return joiners.getFirst();
  }

  /** Clients would end the warm-up, whose classes belong in the cache too. */
  private static void waitUntilReady(LocalCluster cluster, LocalNode node)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!cluster.getClient().getStatus(node.getHttpAddress()).waitReason().isEmpty()
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
    }
  }

  private static void runSale(List<SqlEndpoint> endpoints) throws InterruptedException {
    try (var _ = startSale(endpoints)) {
      Thread.sleep(SALE_DURATION);
    }
  }

  /** The cache has a profile only of methods that the optimizing compiler has compiled here. */
  private static void runSaleWithSeatMaps(List<SqlEndpoint> endpoints) throws InterruptedException {
    ClientGroup readers =
        new SeatMapReads(endpoints.getFirst())
            .createReaders(/* ratePerSecond= */ 0, READER_COUNT, Optional.empty());
    try (var _ = LoadGenerator.start(endpoints, List.of(readers), EpochClock.getSeconds())) {
      runSale(endpoints);
    }
  }

  private static LoadGenerator startSale(List<SqlEndpoint> endpoints) {
    return LoadGenerator.start(
        endpoints,
        SaleWorkload.create(endpoints.getFirst(), SALE).clientGroups(),
        EpochClock.getSeconds());
  }
}
