package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three voters whose rows were changed past the log, while clients commit. Node 0 has created the
 * cluster, and the others have copied it. {@link NodeChecker} compares the repaired contents with
 * the model.
 */
final class VerifySimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SHARD_COUNT = 3;
  private static final byte[] RIGHT_VALUE = {1};
  private static final byte[] WRONG_VALUE = {2};
  private static final String RIGHT = "1";
  private static final String ABSENT = "absent";
  private static final String DISPUTED = TransactionException.Reason.DISPUTED.name();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              256,
              1e5,
              ChangeLogConfiguration.createDefault(1 << 20),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Map<SimulatedNode, VerifyService> services = new HashMap<>();
  private List<SimulatedNode> nodes = List.of();

  @BeforeEach
  void startNodes() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    waitUntilAllServe();
    cluster.addNodes(2, 1);
    waitUntilAllServe();
    waitUntil(() -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 3);
    nodes = List.copyOf(cluster.getNodes());
    nodes.forEach(SimulatedNode::markFaulted);
    nodes.forEach(this::startService);
  }

  /** Bit {@code i} of {@code wrongNodeBits} makes node {@code i} wrong. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void logDecidesWhicheverNodesAreWrong(int wrongNodeBits) {
    commitValue(createKey(1), RIGHT_VALUE);
    List<SimulatedNode> wrongNodes =
        IntStream.range(0, 3)
            .filter(i -> (wrongNodeBits >> i & 1) == 1)
            .mapToObj(nodes::get)
            .toList();
    wrongNodes.forEach(node -> alterRows(node, List.of(createKey(1)), WRONG_VALUE));

    VerifyReport report = runVerify(Optional.empty());

    assertThat(report.nodes())
        .filteredOn(node -> node.outcome() == Outcome.DIFFERS)
        .extracting(NodeResult::nodeId)
        .containsExactlyInAnyOrderElementsOf(
            wrongNodes.stream().map(SimulatedNode::getHeldNodeId).toList());
    assertThat(readEverywhere(createKey(1))).containsOnly(RIGHT);
    assertRepaired();
  }

  @Test
  void undecidedKeyStaysRefusedUntilTheOperatorChooses() {
    byte[] key = createKey(5);
    commitValue(createKey(4), RIGHT_VALUE);
    nodes.subList(0, 2).forEach(node -> alterRows(node, List.of(key), WRONG_VALUE));

    assertThat(runVerify(Optional.empty()).disputes().undecidedKeys()).hasSize(1);

    nodes.forEach(this::restartNode);
    assertThat(readEverywhere(key)).containsOnly(DISPUTED);
    assertThat(readEverywhere(createKey(4))).containsOnly(RIGHT);
    var range = new KeyRange(createKey(0), createKey(9));
    assertThat(readSnapshot(nodes.getLast(), snapshot -> scanFirst(snapshot, range, false)))
        .isEqualTo(RIGHT);
    assertThat(readSnapshot(nodes.getLast(), snapshot -> scanFirst(snapshot, range, true)))
        .isEqualTo(DISPUTED);
    waitUntil(() -> services.values().stream().allMatch(VerifyService::hasMismatch));

    // The remaining nodes agree, and are wrong.
    nodes.getLast().killProcess();
    assertThat(runVerify(Optional.empty()).disputes().hasRefusedKeys()).isTrue();
    startNode(nodes.getLast());
    assertThat(readEverywhere(key)).containsOnly(DISPUTED);

    assertThat(runVerify(Optional.of(nodes.getLast().getHeldNodeId())).keys().chosenCount())
        .isOne();
    assertThat(readEverywhere(key)).containsOnly(ABSENT);
    assertRepaired();
  }

  @Test
  void keysInWrongShardsAndMalformedKeysAreRemoved() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode wrong = nodes.getLast();
    flushShards(wrong);
    wrong.killProcess();
    wrong.setContentsAltered(true);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      UnloggedRows.putRows(
          simulation,
          wrong,
          shardIndex,
          List.of(createKey(1), new byte[] {(byte) 0xFE}),
          WRONG_VALUE);
    }
    startNode(wrong);

    assertThat(runVerify(Optional.empty()).keys()).isEqualTo(new VerifyReport.KeyCounts(6, 3, 0));
    runVerify(Optional.of(nodes.getFirst().getHeldNodeId()));

    assertThat(readEverywhere(createKey(1))).containsOnly(RIGHT);
    assertRepaired();
  }

  @Test
  void severalPagesOfKeysAreRefusedAsFewRangesOfTheirRelation() {
    List<byte[]> keys =
        IntStream.range(0, 140_000).mapToObj(VerifySimulationTest::createKey).toList();
    alterRows(nodes.getLast(), keys, WRONG_VALUE);

    VerifyReport report = runVerify(Optional.empty());

    assertThat(report.keys().differingCount()).isEqualTo(keys.size());
    assertThat(report.disputes().differingRangeCount()).isBetween(1, 1024);
    for (int index = 0; index < keys.size(); index += 13_999) {
      assertThat(readEverywhere(keys.get(index))).containsOnly(DISPUTED);
    }
    waitUntilAllServe();
    assertThat(runVerify(Optional.of(nodes.getFirst().getHeldNodeId())).keys().chosenCount())
        .isEqualTo(keys.size());
    assertRepaired();
  }

  @Test
  void nodeThatFailsAfterItsScanRefusesReadsUntilItIsCompared() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode wrong = nodes.getLast();
    alterRows(wrong, List.of(createKey(1)), WRONG_VALUE);
    nodes.get(1).getProcess().setTaskDelay("verify", Duration.ofSeconds(2));
    CompletableFuture<VerifyReport> report = startVerify(Optional.empty());
    simulation.runFor(Duration.ofSeconds(1));
    wrong.killProcess();
    waitUntil(report::isDone);
    assertThat(report.join().disputes().uncomparedNodeIds()).hasSize(1);

    wrong.startProcess();
    waitUntil(wrong::isServing);
    nodes.getFirst().killProcess();
    nodes.getFirst().startProcess();
    waitUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing));
    startService(nodes.getFirst());
    assertThat(readEverywhere(createKey(1))).containsExactly(RIGHT, RIGHT, "NOT_SERVING");
    startService(wrong);

    waitUntil(() -> readEverywhere(createKey(1)).stream().allMatch(RIGHT::equals));
    assertRepaired();
  }

  @Test
  void uncomparedNodeRefusesItsOlderSnapshotsAndOffersNoCopy() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode wrong = nodes.getLast();
    alterRows(wrong, List.of(createKey(1)), WRONG_VALUE);
    assertThat(canOpenSnapshot(wrong)).isTrue();
    try (Snapshot older =
        simulation.await(
            wrong.runCommand(
                core -> core.getOrigin().getSystemCommits().acquireStrictSnapshot()))) {
      assertThat(older.get(createKey(1))).isEqualTo(WRONG_VALUE);
      // Its own verification cannot end meanwhile.
      wrong.getProcess().setTaskDelay("verify", Duration.ofSeconds(30));
      Mutation mark =
          Disputes.NONE.withUncomparedNodeIds(List.of(wrong.getHeldNodeId())).toMutation();
      commitMutation(mark);
      waitUntil(() -> services.get(wrong).findRefusalReason().isPresent());

      assertSoftly(
          softly -> {
            softly
                .assertThatThrownBy(() -> older.get(createKey(1)))
                .isInstanceOf(TransactionException.class);
            softly.assertThat(canOpenSnapshot(wrong)).isFalse();
          });
    }
    wrong.getProcess().setTaskDelay("verify", Duration.ZERO);
    waitUntil(() -> readEverywhere(createKey(1)).stream().allMatch(RIGHT::equals));
    waitUntil(() -> services.get(wrong).findRefusalReason().isEmpty());
    assertThat(canOpenSnapshot(wrong)).isTrue();
  }

  @Test
  void copyOfAnUncomparedDirectoryRefusesReadsUntilItIsCompared() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode wrong = nodes.getLast();
    alterRows(wrong, List.of(createKey(1)), WRONG_VALUE);
    int formerNodeId = wrong.getHeldNodeId();
    wrong.killProcess();
    commitMutation(Disputes.NONE.withUncomparedNodeIds(List.of(formerNodeId)).toMutation());

    cluster.addCopy(wrong, /* isMemoryClone= */ false);
    SimulatedNode copy = cluster.getNodes().getLast();
    copy.setContentsAltered(true);
    copy.markFaulted();
    waitUntil(copy::isServing);
    assertThat(copy.getHeldNodeId()).isNotEqualTo(formerNodeId);
    nodes = List.of(nodes.getFirst(), nodes.get(1), copy);
    assertThat(readEverywhere(createKey(1))).containsExactly(RIGHT, RIGHT, "NOT_SERVING");

    startService(copy);
    waitUntil(() -> readEverywhere(createKey(1)).stream().allMatch(RIGHT::equals));
  }

  @Test
  void comparedCopyOfADirectoryInheritsNoLaterDoubtAboutTheOriginal() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode original = nodes.getLast();
    int formerNodeId = original.getHeldNodeId();
    original.killProcess();
    cluster.addCopy(original, /* isMemoryClone= */ false);
    SimulatedNode copy = cluster.getNodes().getLast();
    copy.markFaulted();
    waitUntil(copy::isServing);
    nodes = List.of(nodes.getFirst(), nodes.get(1), copy);
    startService(copy);
    runVerify(Optional.empty());

    // A verification of its own would also end the doubt.
    copy.getProcess().setTaskDelay("verify", Duration.ofSeconds(30));
    commitMutation(Disputes.NONE.withUncomparedNodeIds(List.of(formerNodeId)).toMutation());

    assertThat(readEverywhere(createKey(1))).containsOnly(RIGHT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceRefusesACheckpointAfterAMarkThatItHasNotPolled(boolean isRepair) {
    var method = isRepair ? SnapshotProtocol.OPEN_REPAIR_SNAPSHOT : SnapshotProtocol.OPEN_SNAPSHOT;
    SimulatedNode source = nodes.getLast();
    assertThat(canOpenSnapshot(source, method, cluster.getModel().getCommittedPosition())).isTrue();
    source.getProcess().setTaskDelay("verify-monitor", Duration.ofSeconds(5));
    source.getProcess().setTaskDelay("verify", TIMEOUT);

    commitUncomparedMark(source.getHeldNodeId());

    assertThat(services.get(source).findRefusalReason()).isEmpty();
    assertThat(canOpenSnapshot(source, method, cluster.getModel().getCommittedPosition()))
        .isFalse();
  }

  /** Two restarted voters cannot commit without the third, so neither serves. */
  @ParameterizedTest
  @CsvSource({"false, false, true", "true, false, false", "true, true, false"})
  void startingNodeOffersAShardOnlyIfItReadsThatItIsNotUncompared(
      boolean isUncompared, boolean lacksDisputesShard, boolean isOfferExpected) {
    SimulatedNode source = nodes.getLast();
    source.getProcess().setTaskDelay("verify", TIMEOUT);
    commitUncomparedMark(isUncompared ? source.getHeldNodeId() : 99);
    flushShards(source);
    nodes.forEach(SimulatedNode::killProcess);
    int disputesShardIndex = KeyLayout.getShardIndex(Disputes.KEY, SHARD_COUNT);
    if (lacksDisputesShard) {
      source
          .getDisk()
          .deleteRecursively(
              SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + disputesShardIndex));
    }

    List.of(nodes.getFirst(), source).forEach(SimulatedNode::startProcess);
    simulation.runFor(Duration.ofSeconds(10));
    startService(source);

    assertThat(source.isServing()).isFalse();
    assertThat(disputesShardIndex).isNotZero();
    assertThat(canOpenSnapshot(source, SnapshotProtocol.OPEN_REPAIR_SNAPSHOT, LogPosition.ZERO))
        .isEqualTo(isOfferExpected);
  }

  @Test
  void uncomparedNodeReportsNoTrustedCopyOfItsShards() {
    SimulatedNode source = nodes.getLast();
    nodes.get(1).killProcess();
    waitUntil(() -> hasPeerWithTrustedShards(nodes.getFirst()));
    source.getProcess().setTaskDelay("verify", TIMEOUT);

    commitUncomparedMark(source.getHeldNodeId());
    waitUntil(() -> services.get(source).findRefusalReason().isPresent());

    assertThat(hasPeerWithTrustedShards(nodes.getFirst())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void removedNodeStaysUncomparedWithoutAnAlert(int versionNumber) {
    int removedNodeId = 99;
    commitUncomparedMark(removedNodeId);
    VersionGate gate = nodes.getFirst().getProcess().getVersionGate();
    gate.activateVersion(new ClusterVersion(versionNumber));

    assertThat(runVerify(Optional.empty()).isConsistent()).isTrue();

    assertThat(gate.isActive(ClusterVersion.SECOND)).isEqualTo(versionNumber == 2);
    try (Snapshot snapshot = acquireStrictSnapshot(nodes.getFirst())) {
      assertThat(listUncomparedNodeIds(snapshot)).containsExactly(removedNodeId);
    }
    assertThat(services.values()).noneMatch(VerifyService::hasMismatch);
  }

  @Test
  void catalogReadThatPrecedesANewMarkDoesNotCommit() {
    SimulatedNode coordinator = nodes.getFirst();
    SimulatedNode wrong = nodes.getLast();
    alterRows(wrong, List.of(createKey(1)), WRONG_VALUE);
    nodes.get(1).getProcess().setTaskDelay("verify", Duration.ofSeconds(2));
    CompletableFuture<VerifyReport> report = startVerify(Optional.empty());
    simulation.runFor(Duration.ofSeconds(1));
    wrong.killProcess();

    // The last snapshot before the mark is still within the sequencer's conflict window.
    Snapshot older = acquireStrictSnapshot(coordinator);
    Snapshot newer = acquireStrictSnapshot(coordinator);
    while (listUncomparedNodeIds(newer).isEmpty() && !report.isDone()) {
      older.close();
      older = newer;
      simulation.runFor(Duration.ofMillis(20));
      newer = acquireStrictSnapshot(coordinator);
    }

    assertThat(tryCommitAfterRead(coordinator, older, /* relationId= */ 1001)).isTrue();
    assertThat(tryCommitAfterRead(coordinator, older, Catalog.RELATION_ID)).isFalse();
    older.close();
    newer.close();
  }

  private boolean tryCommitAfterRead(SimulatedNode node, Snapshot snapshot, long relationId) {
    return simulation
        .await(
            node.runCommand(
                core -> {
                  var plan = new CommitPlan(snapshot);
                  plan.addPointRead(KeyLayout.startKey(relationId).toByteArray());
                  plan.addStoredWrite(new Mutation(Mutation.Kind.PUT, createKey(2), RIGHT_VALUE));
                  var transaction = core.getOrigin().getSystemCommits().createTransaction();
                  return transaction
                      .commitWithoutLocks(plan)
                      .whenComplete((_, _) -> transaction.release());
                }))
        .isPresent();
  }

  private Snapshot acquireStrictSnapshot(SimulatedNode node) {
    return simulation.await(
        node.runCommand(core -> core.getOrigin().getSystemCommits().acquireStrictSnapshot()));
  }

  private static List<Integer> listUncomparedNodeIds(Snapshot snapshot) {
    return snapshot.getStoredView().readDisputes().uncomparedNodeIds();
  }

  private void commitUncomparedMark(int nodeId) {
    commitMutation(Disputes.NONE.withUncomparedNodeIds(List.of(nodeId)).toMutation());
  }

  private boolean hasPeerWithTrustedShards(SimulatedNode node) {
    Cursor cursor = node.getCore().getStore().findShardCursor(0).orElseThrow();
    return simulation
        .await(node.runCommand(core -> core.getLifecycle().findPeerPosition(cursor)))
        .isPresent();
  }

  private boolean canOpenSnapshot(SimulatedNode source) {
    return canOpenSnapshot(source, SnapshotProtocol.OPEN_SNAPSHOT, LogPosition.ZERO);
  }

  private boolean canOpenSnapshot(
      SimulatedNode source,
      RpcMethod<SnapshotProtocol.OpenRequest, SnapshotProtocol.OpenResponse> method,
      LogPosition minimumPosition) {
    SimulatedNode client = nodes.getFirst();
    return simulation.await(
        client.runCommand(
            core ->
                client
                    .getNetwork()
                    .call(
                        core.getMembershipView()
                            .getMembership()
                            .orElseThrow()
                            .findMember(source.getHeldNodeId())
                            .orElseThrow()
                            .getPeerAddress(),
                        method,
                        new SnapshotProtocol.OpenRequest(0, minimumPosition),
                        TIMEOUT)
                    .handle((_, failure) -> failure == null)));
  }

  @Test
  void coordinatorThatLosesTheOthersStopsOnlyItself() {
    commitValue(createKey(1), RIGHT_VALUE);
    SimulatedNode coordinator = nodes.getFirst();
    alterRows(coordinator, List.of(createKey(1)), WRONG_VALUE);
    coordinator.getProcess().setTaskDelay("verify", Duration.ofSeconds(2));
    CompletableFuture<VerifyReport> report = startVerify(Optional.empty());
    // The first task starts the verification, and the second is the coordinator's own scan.
    simulation.runFor(Duration.ofSeconds(3));
    nodes.subList(1, 3).forEach(this::restartNode);
    waitUntil(report::isDone);

    assertThat(report.exceptionNow()).hasMessageContaining("before the keys were located");
    assertThat(readEverywhere(createKey(1))).containsExactly("NOT_SERVING", RIGHT, RIGHT);
    coordinator.getProcess().setTaskDelay("verify", Duration.ZERO);
    waitUntil(() -> readEverywhere(createKey(1)).stream().allMatch(RIGHT::equals));
    assertRepaired();
  }

  @Test
  void repairUndoesNoConcurrentWrite() {
    byte[] key = createKey(1);
    commitValue(key, RIGHT_VALUE);
    for (int round = 0; round < 5; round++) {
      alterRows(nodes.getLast(), List.of(key), new byte[] {-1});
      CompletableFuture<VerifyReport> report = startVerify(Optional.empty());
      simulation.runUntil(services.get(nodes.getFirst())::hasMismatch, TIMEOUT);
      for (int writeCount = 0; !report.isDone(); writeCount++) {
        byte[] value = {(byte) (writeCount % 100)};
        commitValue(key, value);
        String stored =
            readSnapshot(
                nodes.getFirst(),
                snapshot -> {
                  snapshot.ignoreDisputes();
                  return Arrays.toString(snapshot.get(key));
                });
        assertThat(stored).isEqualTo(Arrays.toString(value));
      }
      assertThat(report.join().keys().repairedCount()).isOne();
    }
  }

  private void assertRepaired() {
    assertThat(runVerify(Optional.empty()).isConsistent()).isTrue();
    waitUntil(() -> services.values().stream().noneMatch(VerifyService::hasMismatch));
    nodes.forEach(node -> node.setContentsAltered(false));
    waitUntilAllServe();
    nodes.forEach(SimulatedNode::checkContents);
  }

  private static byte[] createKey(int id) {
    BinaryWriter key = KeyLayout.startKey(1000);
    KeyLayout.writeInteger(key, id);
    return key.toByteArray();
  }

  private void commitValue(byte[] key, byte[] value) {
    commitMutation(new Mutation(Mutation.Kind.PUT, key, value));
  }

  private void commitMutation(Mutation put) {
    simulation.await(
        nodes
            .getFirst()
            .runCommand(
                core ->
                    core.getOrigin()
                        .getSystemCommits()
                        .commit(0, plan -> plan.addStoredWrite(put))));
  }

  /** Precedes a change of the rows, so that the replay of the log does not undo it. */
  private void flushShards(SimulatedNode node) {
    LogPosition position = cluster.getModel().getCommittedPosition();
    for (int shardIndex : IntStream.range(0, SHARD_COUNT).toArray()) {
      Path directory = Path.of("/checkpoint-" + simulation.getNowNanos());
      simulation.await(
          node.runCommand(
              core -> core.getStore().createCheckpoint(shardIndex, position, directory)));
    }
  }

  private void alterRows(SimulatedNode node, List<byte[]> keys, byte[] value) {
    flushShards(node);
    node.killProcess();
    node.setContentsAltered(true);
    keys.stream()
        .collect(Collectors.groupingBy(key -> KeyLayout.getShardIndex(key, SHARD_COUNT)))
        .forEach(
            (shardIndex, shardKeys) ->
                UnloggedRows.putRows(simulation, node, shardIndex, shardKeys, value));
    startNode(node);
  }

  private List<String> readEverywhere(byte[] key) {
    return nodes.stream()
        .map(
            node ->
                readSnapshot(
                    node,
                    snapshot ->
                        Optional.ofNullable(snapshot.get(key))
                            .map(value -> Byte.toString(value[0]))
                            .orElse(ABSENT)))
        .toList();
  }

  private static String scanFirst(Snapshot snapshot, KeyRange range, boolean isReverse) {
    try (KeyValueIterator entries = snapshot.scan(range, isReverse)) {
      return entries.advance() ? Byte.toString(entries.getValue()[0]) : ABSENT;
    }
  }

  /** Returns the result of {@code reader}, or the reason of its failure. */
  private String readSnapshot(SimulatedNode node, Function<Snapshot, String> reader) {
    try (Snapshot snapshot = acquireStrictSnapshot(node)) {
      return reader.apply(snapshot);
    } catch (TransactionException e) {
      return e.getReason().name();
    }
  }

  private CompletableFuture<VerifyReport> startVerify(Optional<Integer> chosenNodeId) {
    var request = new VerifyService.Request(TIMEOUT, false, chosenNodeId, false);
    SimulatedNode coordinator = nodes.getFirst();
    return coordinator.runCommand(_ -> services.get(coordinator).verifyCluster(request));
  }

  private VerifyReport runVerify(Optional<Integer> chosenNodeId) {
    CompletableFuture<VerifyReport> report = startVerify(chosenNodeId);
    waitUntil(report::isDone);
    return report.join();
  }

  private void restartNode(SimulatedNode node) {
    node.killProcess();
    startNode(node);
  }

  private void startNode(SimulatedNode node) {
    node.startProcess();
    waitUntilAllServe();
    startService(node);
  }

  private void startService(SimulatedNode node) {
    var service =
        new VerifyService(
            node.getProcess(),
            node.getNetwork(),
            node.getCore(),
            new SqlEngine(node.getCore().getOrigin(), new MemoryBudget(1 << 20))
                .createIndexChecker());
    service.start();
    services.put(node, service);
  }

  private void waitUntilAllServe() {
    long startNanos = simulation.getNowNanos();
    waitUntil(
        () ->
            cluster.listRunningNodes().stream()
                .allMatch(
                    node -> node.isServing() && node.haveAllClientsCommittedSince(startNanos)));
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.pollUntil(condition, TIMEOUT))
        .as(() -> cluster.describeNodes().toString())
        .isTrue();
  }
}
