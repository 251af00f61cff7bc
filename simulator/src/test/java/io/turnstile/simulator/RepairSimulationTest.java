package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.NodeCore;
import io.turnstile.storage.ShardException;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damage on several nodes at once, and repairs that cannot demote their voter. {@link NodeChecker}
 * compares a node's contents with the model whenever it starts to serve.
 */
final class RepairSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              256,
              1e5,
              new ChangeLogConfiguration(1 << 20, Duration.ofDays(1), 4 << 10, 1 << 20, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nodesThatEachLoseAnotherShardCopyFromEachOther(int nodeCount) {
    List<SimulatedNode> nodes = startNodes(nodeCount);

    damageOneShardOfEach(nodes);

    waitUntilAllServeAndCommit();
    assertThat(nodes).allMatch(node -> getStatus(node).snapshotBytesReceived() > 0);
    assertThat(simulation.getCounts()).doesNotContainKey("halts");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 10, 20, 30, 40, 60})
  void mutualRepairSurvivesPowerLoss(int diskChangeCount) {
    List<SimulatedNode> nodes = startNodes(3);
    damageOneShardOfEach(nodes);
    List<?> processes = nodes.stream().map(SimulatedNode::getProcess).toList();
    for (SimulatedNode node : nodes) {
      simulation.runUntil(() -> getStatus(node).snapshotBytesReceived() > 0, TIMEOUT);
      var process = node.getProcess();
      process.crashAfterDiskChanges(
          diskChangeCount, () -> node.restartAfterExit(process, /* losesPower= */ true));
    }

    waitUntil(
        () ->
            nodes.stream()
                .allMatch(node -> node.isStarted() && !processes.contains(node.getProcess())));

    waitUntilAllServeAndCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void allNodesServeAgainAfterReadErrorsOnAll(int nodeCount) {
    List<SimulatedNode> nodes = startNodes(nodeCount);
    restartWithReadErrors(nodes);
    nodes.forEach(node -> node.getDisk().clearErrors());

    waitUntilAllServeAndCommit();
    assertThat(simulation.getCounts()).doesNotContainKey("halts");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void allNodesServeAgainIfReadsRecoverBeforeSyncs(int nodeCount) {
    List<SimulatedNode> nodes = startNodes(nodeCount);
    restartWithReadErrors(nodes);
    nodes.forEach(node -> failTableFiles(node, SimulatedDisk.Operation.SYNC));
    simulation.runFor(Duration.ofSeconds(10));
    nodes.forEach(node -> node.getDisk().clearErrors());

    waitUntilAllServeAndCommit();
    assertThat(simulation.getCounts()).containsKey("ioErrors.SYNC").doesNotContainKey("halts");
  }

  @Test
  void nodesThatFindDamageInTheSameOpenShardAtOnceServeAgain() {
    List<SimulatedNode> nodes = startNodes(3);
    for (SimulatedNode node : nodes) {
      // No withdrawal commits until every node has decided to repair.
      cluster.getLinks().isolateHost(node.getHost());
      var _ = node.runCommand(core -> reportDamage(node, core));
    }
    waitUntil(() -> nodes.stream().noneMatch(SimulatedNode::isServing));
    nodes.forEach(node -> node.getDisk().clearErrors());
    cluster.getLinks().unblockAll();

    waitUntilAllServeAndCommit();
  }

  @Test
  void scrubDoesNotRestartARepairThatBeginsDuringItsProbe() {
    List<SimulatedNode> nodes = startNodes(3);
    SimulatedNode damaged = listFollowers().getFirst();
    long restartCount = getStatus(damaged).copyRestartCount();
    damageShardUntilScrubReports(damaged);
    // The scrub's report waits for an offer of another node.
    List<SimulatedNode> others = nodes.stream().filter(node -> !node.equals(damaged)).toList();
    others.forEach(node -> node.getProcess().setPaused(true));

    var _ = damaged.runCommand(core -> reportDamage(damaged, core));
    simulation.runUntil(() -> !damaged.isServing(), TIMEOUT);
    others.forEach(node -> node.getProcess().setPaused(false));

    waitUntil(damaged::isServing);
    assertThat(getStatus(damaged).copyRestartCount()).isEqualTo(restartCount + 1);
    simulation.await(verifyTableFiles(damaged));
  }

  @Test
  void checkpointDoesNotRestartARepairThatTheScrubHasBegun() {
    var _ = startNodes(3);
    SimulatedNode damaged = listFollowers().getFirst();
    long restartCount = getStatus(damaged).copyRestartCount();
    damageShardUntilScrubReports(damaged);
    simulation.runUntil(() -> !damaged.isServing(), TIMEOUT);

    CompletableFuture<?> checkpoint = damaged.runCommand(core -> reportDamage(damaged, core));

    waitUntil(damaged::isServing);
    assertThat(checkpoint.exceptionNow()).hasMessageContaining("a file is unreadable");
    assertThat(getStatus(damaged).copyRestartCount()).isEqualTo(restartCount + 1);
    simulation.await(verifyTableFiles(damaged));
  }

  /** Release 0.3.0 left only the identity's flag on such nodes. */
  @Test
  void shardsOfUnknownStatusAreConfirmedOnlyIfEveryMemberAnswers() {
    List<SimulatedNode> nodes = startNodes(3);
    for (SimulatedNode node : nodes) {
      node.killProcess();
      node.getDisk().deleteRecursively(getShardDirectory(nodes.indexOf(node)));
    }
    startAndBlockDownloads(nodes);
    for (SimulatedNode node : nodes) {
      node.killProcess();
      node.getDisk().clearErrors();
      node.getDisk().deleteRecursively(SimulatedNode.DATA_DIRECTORY.resolve("shard-verification"));
    }
    nodes.forEach(SimulatedNode::startProcess);
    SimulatedNode last = nodes.getLast();
    last.getDisk()
        .injectErrors(
            (operation, path) ->
                operation == SimulatedDisk.Operation.READ && path.endsWith("shard-verification"));
    last.getDisk()
        .writeAtomically(SimulatedNode.DATA_DIRECTORY.resolve("shard-verification"), new byte[1]);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(nodes).noneMatch(SimulatedNode::isServing);

    last.getDisk().clearErrors();

    waitUntilAllServeAndCommit();
  }

  @Test
  void unverifiedCopiesDoNotConfirmEachOther() {
    SimulatedNode source = startNodes(1).getFirst();
    cluster.addNodes(2, 0);
    List<SimulatedNode> joiners = cluster.getNodes().subList(1, 3);
    joiners.forEach(SimulatedNode::markFaulted);
    while (joiners.stream().anyMatch(SimulatedNode::isStarted)) {
      List<SimulatedNode> running = joiners.stream().filter(SimulatedNode::isStarted).toList();
      simulation.runUntil(
          () -> running.stream().anyMatch(RepairSimulationTest::hasCopiedAll), TIMEOUT);
      running.stream()
          .filter(RepairSimulationTest::hasCopiedAll)
          .findFirst()
          .orElseThrow()
          .killProcess();
    }
    source.killProcess();
    damageShard(source, 0);
    cluster.getNodes().forEach(SimulatedNode::startProcess);

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(joiners)
        .allMatch(node -> getStatus(node).phase() == JoinStatus.Phase.CHECKING_DIGESTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void voterRepairsAShardWhileAnotherIsDown(int delayMillis) {
    List<SimulatedNode> nodes = startNodes(3);
    List<SimulatedNode> followers = listFollowers();
    SimulatedNode damaged = followers.getFirst();
    followers.getLast().killProcess();
    simulation.runFor(Duration.ofMillis(delayMillis));

    var _ =
        damaged.runCommand(core -> core.getLifecycle().replaceShards(List.of(0), "it is damaged"));

    waitUntil(() -> !damaged.isServing());

    waitUntil(damaged::isServing);

    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds()).hasSameSizeAs(nodes);
  }

  @Test
  void onlyVoterWaitsForALateReplica() {
    List<SimulatedNode> nodes = startNodes(2);
    nodes.forEach(SimulatedNode::killProcess);
    damageShard(nodes.getFirst(), 0);
    nodes.getFirst().startProcess();
    simulation.runFor(Duration.ofSeconds(20));
    nodes.getLast().startProcess();

    waitUntilAllServeAndCommit();
    assertThat(simulation.getCounts()).doesNotContainKey("halts");
  }

  @Test
  void repairedNodeVotesAgainAtOnce() {
    var _ = startNodes(3);
    SimulatedNode damaged = listFollowers().getFirst();
    damaged.killProcess();
    damageShard(damaged, 0);
    damaged.startProcess();
    waitUntil(() -> countVoters() == 2);
    waitUntil(damaged::isServing);

    assertThat(simulation.pollUntil(() -> countVoters() == 3, Duration.ofSeconds(2))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 2000})
  void removalJustAfterAnotherVotersDeathIsRefused(int delayMillis) {
    var _ = startNodes(3);
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> followers = listFollowers();
    int removedNodeId = followers.getFirst().getHeldNodeId();
    followers.getLast().killProcess();
    simulation.runFor(Duration.ofMillis(delayMillis));

    CompletableFuture<Void> removal =
        leader.runCommand(core -> core.getSequencerClient().removeNode(removedNodeId));

    waitUntil(removal::isDone);
    assertThat(removal.exceptionNow()).isInstanceOf(SequencerClient.RejectedException.class);
    followers.getLast().startProcess();
    waitUntilAllServeAndCommit();
    assertThat(simulation.pollUntil(() -> countVoters() != 3, Duration.ofSeconds(10))).isFalse();
  }

  /**
   * Fails the reads of a checkpoint of shard 0, which the store reports without closing the shard.
   */
  private static CompletableFuture<?> reportDamage(SimulatedNode node, NodeCore core) {
    Path directory = SimulatedNode.DATA_DIRECTORY.resolve("checkpoint");
    node.getDisk()
        .injectErrors(
            (_, path) -> {
              if (path.equals(directory.resolve("empty"))) {
                throw new ShardException(ShardException.Kind.DAMAGED, "a file is unreadable");
              }
              return false;
            });
    return core.getStore().createCheckpoint(0, LogPosition.ZERO, directory);
  }

  private void damageShardUntilScrubReports(SimulatedNode node) {
    // Without writes, no flush replaces the damaged files.
    cluster.getNodes().forEach(SimulatedNode::stopClients);
    simulation.runFor(TIMEOUT);
    var report = new CompletableFuture<String>();
    node.getCore().getStore().addDamageListener((_, reason) -> report.complete(reason));
    damageShard(node, 0);
    // The failed check marks a file as suspected, and the scrub reads such files first.
    var _ = verifyTableFiles(node);
    simulation.runUntil(report::isDone, TIMEOUT);
  }

  private static CompletableFuture<?> verifyTableFiles(SimulatedNode node) {
    return node.runCommand(
        core -> core.getStore().readShardCursor(0, 3, /* shouldVerifyTables= */ true));
  }

  /** Of two nodes, the second does not vote. */
  private List<SimulatedNode> startNodes(int nodeCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    waitUntilAllServeAndCommit();
    if (nodeCount == 2) {
      cluster.addNonVoters(1, 1);
    } else {
      cluster.addNodes(nodeCount - 1, 1);
    }
    waitUntil(() -> countVoters() == (nodeCount == 3 ? 3 : 1));
    waitUntilAllServeAndCommit();
    waitUntil(
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node ->
                        List.of(0, 1, 2).stream()
                            .noneMatch(shardIndex -> listTableFiles(node, shardIndex).isEmpty())));
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    return List.copyOf(cluster.getNodes());
  }

  /**
   * Runs the nodes until each has stored that it has unverified shards, without letting it install
   * one.
   */
  private void startAndBlockDownloads(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.getDisk()
          .injectErrors(
              (_, path) -> path.startsWith(SimulatedNode.DATA_DIRECTORY.resolve("incoming")));
      node.startProcess();
    }
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(nodes)
        .allMatch(
            node ->
                node.getDisk().exists(SimulatedNode.DATA_DIRECTORY.resolve("shard-verification")));
  }

  private void restartWithReadErrors(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : nodes) {
      failTableFiles(node, SimulatedDisk.Operation.READ);
      node.startProcess();
    }
    waitUntil(
        () ->
            nodes.stream()
                .allMatch(
                    node ->
                        node.isStarted() && getStatus(node).phase() == JoinStatus.Phase.COPYING));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private static void failTableFiles(SimulatedNode node, SimulatedDisk.Operation failedOperation) {
    node.getDisk()
        .injectErrors(
            (operation, path) ->
                operation == failedOperation && path.toString().endsWith(".table"));
  }

  private static void damageOneShardOfEach(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.killProcess();
      damageShard(node, nodes.indexOf(node));
    }
    nodes.forEach(SimulatedNode::startProcess);
  }

  private static void damageShard(SimulatedNode node, int shardIndex) {
    listTableFiles(node, shardIndex).forEach(path -> node.getDisk().corruptByte(path, 5, 0xFF));
  }

  private static List<Path> listTableFiles(SimulatedNode node, int shardIndex) {
    return node.getDisk().listDirectory(getShardDirectory(shardIndex)).stream()
        .filter(path -> path.toString().endsWith(".table"))
        .toList();
  }

  private static Path getShardDirectory(int shardIndex) {
    return SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex);
  }

  private static boolean hasCopiedAll(SimulatedNode node) {
    return getStatus(node).phase() == JoinStatus.Phase.CATCHING_UP;
  }

  private List<SimulatedNode> listFollowers() {
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    return cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  private int countVoters() {
    return cluster.getRaftChecker().getCommittedVoterNodeIds().size();
  }

  private void waitUntilAllServeAndCommit() {
    long startNanos = simulation.getNowNanos();
    waitUntil(
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node -> node.isServing() && node.haveAllClientsCommittedSince(startNanos)));
    cluster.getNodes().forEach(SimulatedNode::checkContents);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.pollUntil(condition, TIMEOUT))
        .as(() -> cluster.describeNodes().toString())
        .isTrue();
  }

  private static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }
}
