package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies whose source, relays or disk space fail without a node going down. */
final class CopyFaultSimulationTest {
  private static final int SHARD_COUNT = 4;
  private static final int CHUNK_BYTES = 200;
  private static final int SHARD_BYTES = 20 * CHUNK_BYTES;
  private static final long RESERVED_BYTES = 64 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.JOINERS,
              SHARD_COUNT,
              CHUNK_BYTES,
              750 * CHUNK_BYTES,
              new ChangeLogConfiguration(32 << 10, Duration.ofDays(1), 4 << 10, 1 << 20, 1 << 20),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void replacesASourceWhoseChunkRequestsTimeOut() {
    SimulatedNode source = startSources(3, 0).getLast();
    withholdChunks(source);
    SimulatedNode joiner = addJoiners(1).getFirst();

    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).lastRestartReason()).contains("sends no intact chunk");
  }

  @Test
  void keepsInstalledShardsWhenItReplacesASourceWhoseLinkCarriesNoChunk() {
    SimulatedNode source = startSources(3, 0).getLast();
    source.getNetwork().setBulkBytesPerSecond(0.01);
    SimulatedNode joiner = addJoiners(1).getFirst();
    waitUntil(() -> getStatus(joiner).installedShardCount() == SHARD_COUNT / 2, 30);

    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).lastRestartReason()).contains("sends no intact chunk");
    assertThat(getStatus(joiner).copyRestartCount()).isEqualTo(SHARD_COUNT / 2);
    assertThat(getStatus(joiner).snapshotBytesReceived())
        .isLessThan(getStatus(joiner).totalBytes() + SHARD_BYTES / 2);
  }

  @Test
  void replacesASourceWhoseChunkHandlerFails() {
    startSources(3, 0)
        .getLast()
        .getNetwork()
        .registerBulk(
            SnapshotProtocol.FETCH_SOURCE_CHUNK,
            Runnable::run,
            _ -> CompletableFuture.failedFuture(new IllegalStateException("injected read error")));
    SimulatedNode joiner = addJoiners(1).getFirst();

    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).lastRestartReason()).contains("sends no intact chunk");
  }

  @ParameterizedTest
  @ValueSource(ints = {21, 31, 39, 41, 61, 200})
  void keepsItsSourcesWhileNoNodeCanSendToIt(int faultSeconds) {
    List<SimulatedNode> sources = startSources(3, 0);
    SimulatedNode joiner = addJoiners(1).getFirst();
    limitCopyRate(joiner, 5 * CHUNK_BYTES);
    waitUntil(() -> getStatus(joiner).snapshotBytesReceived() > 0, 30);
    var release = new CompletableFuture<SnapshotProtocol.ProbeData>();
    // The probes return at the end of the fault, before the first chunk.
    for (SimulatedNode source : sources) {
      source.getNetwork().register(SnapshotProtocol.PROBE_LINK, Runnable::run, _ -> release);
      withholdChunks(source);
    }
    simulation.runFor(Duration.ofSeconds(faultSeconds));
    release.complete(new SnapshotProtocol.ProbeData(new byte[CHUNK_BYTES]));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getMissingBytes(joiner)).isPositive();
    assertThat(getStatus(joiner).copyRestartCount()).isZero();
  }

  @Test
  void probesNoSequencerWhileAnotherSourceServes() {
    List<SimulatedNode> sources = startSources(3, 0);
    var probeCounts = new HashMap<SimulatedNode, Integer>();
    for (SimulatedNode source : sources) {
      withholdChunks(source);
      source
          .getNetwork()
          .register(
              SnapshotProtocol.PROBE_LINK,
              Runnable::run,
              _ -> {
                probeCounts.merge(source, 1, Integer::sum);
                return new CompletableFuture<>();
              });
    }
    var _ = addJoiners(1);
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(probeCounts).isNotEmpty().doesNotContainKey(cluster.findLeader().orElseThrow());
  }

  @Test
  void copiesFromTheSequencerIfNoOtherSourceCanSend() {
    List<SimulatedNode> sources = startSources(3, 0);
    for (SimulatedNode source : sources) {
      if (!source.equals(cluster.findLeader().orElseThrow())) {
        withholdChunks(source);
        source
            .getNetwork()
            .register(SnapshotProtocol.PROBE_LINK, Runnable::run, _ -> new CompletableFuture<>());
      }
    }
    SimulatedNode joiner = addJoiners(1).getFirst();

    waitUntil(joiner::isServing, 900);
  }

  @Test
  void probesCountTowardTheCopyRate() {
    List<SimulatedNode> nodes = startSources(2, 0);
    limitCopyRate(nodes.getFirst(), CHUNK_BYTES / 5);
    List<CompletableFuture<SnapshotProtocol.ProbeData>> probes = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      probes.add(
          nodes
              .getLast()
              .runCommand(
                  _ ->
                      nodes
                          .getLast()
                          .getNetwork()
                          .call(
                              nodes.getFirst().getAddress(),
                              SnapshotProtocol.PROBE_LINK,
                              new RpcMethod.Empty(),
                              Duration.ofSeconds(20))));
    }
    waitUntil(() -> probes.stream().allMatch(CompletableFuture::isDone), 30);

    assertThat(probes).filteredOn(probe -> !probe.isCompletedExceptionally()).hasSizeBetween(3, 5);
  }

  @Test
  void replacesASourceThatAnswersButSendsNoIntactChunk() {
    startSources(3, 0).getLast().getNetwork().setCorruptionProbability(1);
    SimulatedNode joiner = addJoiners(1).getFirst();

    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).lastRestartReason()).contains("sends no intact chunk");
  }

  @Test
  void copiesAShardWithAWrongDigestFromAnotherSource() {
    SimulatedNode source = startSources(3, 0).getLast();
    source.markFaulted();
    source.killProcess();
    source.setContentsAltered(true);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      UnloggedRows.alterDigest(simulation, source, shardIndex);
    }
    source.startProcess();
    waitUntil(source::isServing, 60);
    simulation.runFor(Duration.ofSeconds(15));
    // The other nodes always answer first.
    source
        .getNetwork()
        .register(
            RpcMethod.of("join.getDigests", TrafficClass.CONTROL, LogPosition.class, Boolean.class),
            Runnable::run,
            _ -> new CompletableFuture<>());
    SimulatedNode joiner = addJoiners(1).getFirst();

    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).lastRestartReason()).contains("its digest differs");
    assertThat(getStatus(joiner).copyRestartCount()).isLessThanOrEqualTo(SHARD_COUNT);
  }

  @Test
  void waitsForTheOnlySourceAndSaysWhy() {
    SimulatedNode source = startSources(1, 0).getFirst();
    source.getNetwork().setCorruptionProbability(1);
    SimulatedNode joiner = addJoiners(1).getFirst();
    waitUntil(() -> getStatus(joiner).copyWaitReason().contains("sends no intact chunk"), 60);

    source.getNetwork().setCorruptionProbability(0);
    waitUntil(joiner::isServing, 10);
    assertThat(getStatus(joiner).copyRestartCount()).isZero();
    assertThat(getStatus(joiner).copyWaitReason()).isEmpty();
  }

  @Test
  void finishesAfterItsRelaysAreRemoved() {
    var _ = startSources(1, 0);
    List<SimulatedNode> joiners = addJoiners(21);
    SimulatedNode slowJoiner = joiners.getLast();
    List<SimulatedNode> relays = joiners.subList(0, 20);
    limitCopyRate(slowJoiner, 5 * CHUNK_BYTES);
    waitUntil(() -> relays.stream().allMatch(SimulatedNode::isServing), 60);
    waitUntil(() -> getMissingBytes(slowJoiner) <= 20 * CHUNK_BYTES, 60);
    limitCopyRate(slowJoiner, CHUNK_BYTES / 2);
    waitUntil(() -> getMissingBytes(slowJoiner) <= 5 * CHUNK_BYTES, 120);
    // This rate permits no chunk.
    limitCopyRate(slowJoiner, 1);
    for (SimulatedNode relay : relays) {
      relay.markFaulted();
      operator.removeNode(relay);
      simulation.runFor(Duration.ofSeconds(1));
    }
    waitUntil(
        () ->
            slowJoiner.getCore().getMembershipView().getMembership().orElseThrow().members().size()
                == 2,
        120);
    assertThat(slowJoiner.isServing()).isFalse();

    slowJoiner.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
    waitUntil(slowJoiner::isServing, 60);
  }

  @Test
  void copiesFromANodeThatHasFailedAsARelay() {
    SimulatedNode source = startSources(2, 0).getLast();
    List<SimulatedNode> joiners = addJoiners(2);
    SimulatedNode relay = joiners.getFirst();
    SimulatedNode slowJoiner = joiners.getLast();
    limitCopyRate(slowJoiner, CHUNK_BYTES / 10);
    waitUntil(relay::isServing, 60);
    relay.markFaulted();
    relay.killProcess();
    relay.startProcess();
    simulation.runFor(Duration.ofSeconds(400));
    assertThat(slowJoiner.isServing()).isFalse();

    cluster.retireNode(source);
    slowJoiner.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
    waitUntil(() -> getStatus(slowJoiner).copyRestartCount() > 0, 90);
    waitUntil(slowJoiner::isServing, 20);
    assertThat(getStatus(relay).snapshotBytesSent()).isPositive();
  }

  @Test
  void sourcesWithNarrowLinksUploadAboutOneCopy() {
    List<SimulatedNode> sources = startSources(3, 0);
    long sentBytesBefore = sumSentBytes(sources);
    sources.forEach(source -> source.getNetwork().setBulkBytesPerSecond(CHUNK_BYTES));
    List<SimulatedNode> joiners = addJoiners(8);

    waitUntil(() -> joiners.stream().allMatch(SimulatedNode::isServing), 600);
    assertThat(sumSentBytes(sources) - sentBytesBefore)
        .isLessThan(getStatus(joiners.getFirst()).totalBytes() * 3 / 2);
  }

  @Test
  void copyThatPausesForSpaceGivesUpTheLogThatHasTakenIt() {
    var _ = startSources(1, 4);
    SimulatedNode joiner = addJoiners(1).getFirst();
    joiner.getDisk().setCapacityBytes(RESERVED_BYTES);
    waitUntil(() -> getStatus(joiner).copyLimit() == CopyLimit.DISK_SPACE, 30);
    ChangeLog log = joiner.getCore().getChangeLog();
    waitUntil(() -> log.estimateBytesAfter(LogPosition.ZERO) > 600_000, 600);

    joiner.getDisk().setCapacityBytes(RESERVED_BYTES + 500_000);
    waitUntil(joiner::isServing, 60);
  }

  @Test
  void replicaAppliesABacklogThatIsLargerThanItsDisk() {
    SimulatedNode source = startSources(1, 4).getFirst();
    SimulatedNode replica = addJoiners(1).getFirst();
    waitUntil(replica::isServing, 60);
    ChangeLog sourceLog = source.getCore().getChangeLog();
    var _ = sourceLog.createPin(LogPosition.ZERO);
    replica.markFaulted();
    replica.getProcess().setPaused(true);
    waitUntil(() -> sourceLog.estimateBytesAfter(LogPosition.ZERO) > 900_000, 600);
    source.stopClients();
    LogPosition position = cluster.getModel().getCommittedPosition();

    replica.getDisk().setCapacityBytes(600_000);
    replica.getProcess().setPaused(false);
    waitUntil(() -> !replica.getCore().getStore().getAppliedPosition().isBefore(position), 300);
    assertThat(replica.getDisk().getErrorCount()).isZero();
    assertThat(getStatus(replica).copyRestartCount()).isZero();
  }

  @Test
  void joinerSaysThatItsSourcesAreLowOnDiskSpace() {
    SimulatedNode source = startSources(1, 0).getFirst();
    source.getDisk().setCapacityBytes(RESERVED_BYTES);
    SimulatedNode joiner = addJoiners(1).getFirst();
    waitUntil(() -> getStatus(joiner).copyWaitReason().contains("low on disk space"), 30);
    assertThat(getStatus(joiner).copyLimit()).isEqualTo(CopyLimit.SOURCE_UNAVAILABLE);

    source.getDisk().setCapacityBytes(2 * RESERVED_BYTES);
    waitUntil(joiner::isServing, 60);
    assertThat(getStatus(joiner).copyWaitReason()).isEmpty();
  }

  @Test
  void logThatIsKeptForOthersCountsAsFreeSpace() {
    SimulatedNode node = startSources(1, 4).getFirst();
    ChangeLog log = node.getCore().getChangeLog();
    var _ = log.createRevocablePin(LogPosition.ZERO);
    waitUntil(() -> log.getPurgeableBytes() > 100_000, 600);
    node.getDisk().setCapacityBytes(1 << 30);
    CopyContext context =
        new CopyContext(
            TransferContext.create(
                node.getProcess(),
                node.getNetwork(),
                node.getProcess().createEventLoop("test"),
                new CopyLimits(OptionalLong.empty(), 0, CHUNK_BYTES),
                new CopyProgress(node.getProcess().getClock())),
            SimulatedNode.DATA_DIRECTORY,
            node.getAddress(),
            new JoinProgress(node.getProcess().getClock()),
            log,
            node.getCore().getStore(),
            node.getCore().getMembershipView());

    assertThat(context.hasDiskSpace(context.getFreeBytes() + 100_000)).isTrue();
    assertThat(context.hasDiskSpace(1 << 30)).isFalse();
  }

  /** Starts serving nodes, the first of which has {@code clientCount} clients. */
  private List<SimulatedNode> startSources(int nodeCount, int clientCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, clientCount);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode first = cluster.getNodes().getFirst();
    first.markFaulted();
    first.killProcess();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      // No view includes a key that starts with 0xFF.
      UnloggedRows.putRow(
          simulation, first, shardIndex, new byte[] {(byte) 0xFF}, new byte[SHARD_BYTES]);
    }
    first.startProcess();
    cluster.addNodes(nodeCount - 1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofSeconds(15));
    return List.copyOf(cluster.getNodes());
  }

  private List<SimulatedNode> addJoiners(int joinerCount) {
    int nodeCount = cluster.getNodes().size();
    cluster.addNodes(joinerCount, 0);
    List<SimulatedNode> joiners =
        List.copyOf(cluster.getNodes().subList(nodeCount, nodeCount + joinerCount));
    waitUntil(() -> joiners.stream().allMatch(joiner -> joiner.getStatus().isPresent()), 10);
    return joiners;
  }

  private void waitUntil(BooleanSupplier condition, int timeoutSeconds) {
    assertThat(simulation.pollUntil(condition, Duration.ofSeconds(timeoutSeconds)))
        .withFailMessage(() -> String.join("\n", cluster.describeNodes()))
        .isTrue();
  }

  private static void withholdChunks(SimulatedNode source) {
    source
        .getNetwork()
        .registerBulk(
            SnapshotProtocol.FETCH_SOURCE_CHUNK, Runnable::run, _ -> new CompletableFuture<>());
  }

  private static void limitCopyRate(SimulatedNode node, long bytesPerSecond) {
    node.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(bytesPerSecond));
  }

  private static long getMissingBytes(SimulatedNode node) {
    return getStatus(node).totalBytes() - getStatus(node).copiedBytes();
  }

  private static long sumSentBytes(List<SimulatedNode> nodes) {
    return nodes.stream().mapToLong(node -> getStatus(node).snapshotBytesSent()).sum();
  }

  private static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }
}
