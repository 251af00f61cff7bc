package io.turnstile.replication;

import static io.turnstile.replication.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Terms;
import io.turnstile.replication.TestCluster.Node;
import io.turnstile.runtime.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayTailTest {
  TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  Node waitForParent(Node node) {
    int parentId =
        RelayTree.findCandidates(node.view.getMembership().orElseThrow(), node.nodeId)
            .preferred()
            .getFirst()
            .nodeId();
    waitUntil(
        "nodeId=" + node.nodeId + " subscribes to its parent",
        () -> node.tail.getStatistics().upstreamNodeId().equals(OptionalInt.of(parentId)));
    return cluster.getNode(parentId);
  }

  @Test
  void relaysSmallAndFragmentedBatchesThroughTheTree() {
    cluster.start(3, 3, 5);
    cluster.commitBatches(500, 1_000);
    cluster.commitBatches(2, 5 << 20);
    cluster.commitBatches(50, 100_000);
    cluster.waitUntilCurrent(cluster.nodes);
    cluster.nodes.subList(3, 11).forEach(this::waitForParent);
    waitUntil(
        "the sequencer feeds nobody",
        () -> cluster.getNode(1).tail.getStatistics().subscriberCount() == 0);
  }

  @Test
  void takesABacklogAsBulkTrafficAndThenReturnsToTheLogConnection() {
    cluster.start(1, 0, 1);
    Node joiner = cluster.getNode(2);
    joiner.tail.stop().join();
    for (int i = 0; i < 30; i++) {
      cluster.commitEmptyRecords(10_000);
      cluster.commitBatches(1, 200_000);
    }
    joiner.startTail();
    cluster.waitUntilCurrent(List.of(joiner));
    assertThat(joiner.tail.getStatistics().subscriptionCount()).isGreaterThan(1);
  }

  @Test
  void movesWhenUpstreamIsKilledAndThenPaused() {
    cluster.start(3, 1, 0);
    Node replica = cluster.getNode(4);
    Node parent = waitForParent(replica);
    parent.isFedByConsensus = false;
    parent.close();
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(List.of(replica));
    cluster.getNode(replica.tail.getStatistics().upstreamNodeId().orElseThrow()).pause();
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(List.of(replica));
  }

  @Test
  void leavesUpstreamThatAnswersButLagsAndReturnsLater() {
    cluster.start(2, 1, 3);
    Node joiner = cluster.getNode(6);
    Node parent = waitForParent(joiner);
    parent.tail.stop().join();
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(List.of(joiner));
    assertThat(parent.getEnd()).isNotEqualTo(cluster.end);
    parent.startTail();
    waitForParent(joiner);
    cluster.waitUntilCurrent(cluster.nodes);
  }

  @Test
  void voterSubscribesWhileConsensusIsSilentAndFillsGap() {
    cluster.start(3, 0, 0);
    Node voter = cluster.getNode(3);
    voter.isFedByConsensus = false;
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(cluster.nodes);
    voter.isFedByConsensus = true;
    cluster.commitBatches(1, 100);
    waitUntil(
        "the voter unsubscribes", () -> voter.tail.getStatistics().upstreamNodeId().isEmpty());
    voter.isFedByConsensus = false;
    cluster.commitBatches(10, 100);
    voter.isFedByConsensus = true;
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(cluster.nodes);
  }

  @Test
  void reportsLossWhenCursorIsPurgedEverywhere() {
    cluster.start(2, 2, 0);
    List<Node> replicas = cluster.nodes.subList(2, 4);
    replicas.forEach(node -> node.tail.stop().join());
    cluster.commitBatches(10, 100);
    cluster.nodes.subList(0, 2).forEach(node -> node.log.reset(cluster.end));
    replicas.forEach(Node::startTail);
    for (Node node : replicas) {
      assertThat(node.lostReason.orTimeout(30, TimeUnit.SECONDS).join())
          .contains("is below logStartPosition=11");
    }
  }

  @Test
  void voterContinuesAfterItsLogLostItsBoundsDuringATick() {
    cluster.start(2, 0, 0);
    Node voter = cluster.getNode(2);
    var callCount = new AtomicInteger();
    voter.hasBounds = () -> callCount.incrementAndGet() % 3 == 0;
    waitUntil("several ticks pass", () -> callCount.get() > 30);
    voter.hasBounds = () -> true;
    voter.isFedByConsensus = false;
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(cluster.nodes);
  }

  @Test
  void continuesFromTheOnlyServingNodeThatRetainsTheCursor() {
    cluster.start(2, 2, 0);
    Node replica = cluster.getNode(3);
    replica.tail.stop().join();
    cluster.commitBatches(10, 100);
    cluster.waitUntilCurrent(List.of(cluster.getNode(4)));
    cluster.nodes.subList(0, 2).forEach(node -> node.log.reset(cluster.end));
    replica.startTail();
    cluster.waitUntilCurrent(cluster.nodes);
  }

  @Test
  void reportsLossOfShorterAndLongerDivergedLogs() {
    cluster.start(2, 2, 0);
    cluster.waitUntilCurrent(cluster.nodes);
    List<Node> replicas = cluster.nodes.subList(2, 4);
    for (Node node : replicas) {
      node.tail.stop().join();
      for (int i = 0; i < (node.nodeId == 3 ? 2 : 50); i++) {
        node.log.append(cluster.createBatch(node.getEnd(), 10));
      }
    }
    cluster.commitBatches(10, 100);
    replicas.forEach(Node::startTail);
    for (Node node : replicas) {
      assertThat(node.lostReason.orTimeout(30, TimeUnit.SECONDS).join()).contains("diverged");
    }
  }

  @Test
  void restartedTailFindsAContinuationBesideAPeerThatContradictsTheLog() {
    cluster.start(2, 2, 0);
    cluster.waitUntilCurrent(cluster.nodes);
    Node diverged = cluster.getNode(3);
    Node returning = cluster.getNode(4);
    diverged.tail.stop().join();
    returning.tail.stop().join();
    for (int i = 0; i < 50; i++) {
      diverged.log.append(cluster.createBatch(diverged.getEnd(), 10));
    }
    cluster.commitBatches(1, 100);
    assertThat(cluster.getNode(1).log.read(returning.getEnd(), Integer.MAX_VALUE))
        .isInstanceOfSatisfying(
            ChangeLog.ReadResult.Batches.class,
            result -> result.batches().forEach(returning.log::append));
    cluster.commitBatches(10, 100);
    cluster.getNode(1).log.reset(cluster.end);
    Node logHolder = cluster.getNode(2);
    logHolder.pause();
    var lossReport = new CompletableFuture<Tail.Loss>();
    returning.tail.start(returning.nodeId, lossReport::complete);
    Tail.Loss loss = lossReport.orTimeout(2, TimeUnit.MINUTES).join();
    assertThat(loss.hasDiverged()).isFalse();

    logHolder.network.resumption().get().complete(null);
    returning.startTail();

    cluster.waitUntilCurrent(List.of(returning));
  }

  @Test
  void repairsChangedByteFromPeer() throws IOException {
    cluster.start(2, 0, 0);
    cluster.commitBatches(1_000, 1_000);
    Node node = cluster.getNode(2);
    node.log.sync();
    Path segment = node.environment.getDisk().listDirectory(node.getLogDirectory()).getFirst();
    byte[] original = Files.readAllBytes(segment);
    byte[] damaged = original.clone();
    damaged[100] ^= 1;
    Files.write(segment, damaged);
    Cursor start = Cursor.createInitial(TestCluster.CLUSTER_ID);
    assertThat(node.log.read(start, 1)).isInstanceOf(ChangeLog.ReadResult.Damaged.class);
    waitUntil("the damage is repaired", () -> node.log.getRepair().findDamage().isEmpty());
    assertThat(segment).hasBinaryContent(original);
  }

  /**
   * Only the smallest read meets its timeout, so the read size must also shrink after a failure.
   */
  @Test
  void repairsLongDamageOverSlowLink() throws IOException {
    cluster.start(2, 0, 0);
    cluster.commitBatches(1_000, 1_000);
    Node node = cluster.getNode(2);
    node.network.linkBytesPerSecond().set(2_000);
    node.log.sync();
    Path segment = node.environment.getDisk().listDirectory(node.getLogDirectory()).getFirst();
    byte[] original = Files.readAllBytes(segment);
    byte[] damaged = original.clone();
    Arrays.fill(damaged, 100, 40_000, (byte) 0);
    Files.write(segment, damaged);
    Cursor start = Cursor.createInitial(TestCluster.CLUSTER_ID);
    waitUntil(
        "the damaged range is readable",
        () -> canReadAll(node.log, start) && node.log.getRepair().findDamage().isEmpty());
    assertThat(segment).hasBinaryContent(original);
  }

  private static boolean canReadAll(ChangeLog log, Cursor start) {
    return log.read(start, 1 << 20) instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
        && (batches.isEmpty() || canReadAll(log, batches.getLast().getEndCursor()));
  }

  @Test
  void keepsDamageThatOnlyAPeerFromBeforeTheRecoveryHasPurged() {
    cluster.start(2, 0, 0);
    cluster.commitBatches(1_000, 1_000);
    cluster.getNode(1).tail.stop().join();
    Node node = cluster.getNode(2);
    Batch recovered =
        Batch.create(Terms.RECOVERY_GAP, cluster.end, List.of(new LogRecord.Barrier(2, false)));
    // The peer has the same end position, so only its recovery count prevents the discard.
    cluster.getNode(1).log.reset(recovered.getEndCursor());
    assertThat(node.log.append(recovered)).isEqualTo(ChangeLog.AppendResult.APPENDED);
    node.log.sync();
    Disk disk = node.environment.getDisk();
    disk.deleteRecursively(disk.listDirectory(node.getLogDirectory()).getFirst());
    Cursor start = Cursor.createInitial(TestCluster.CLUSTER_ID);
    assertThat(node.log.read(start, 1)).isInstanceOf(ChangeLog.ReadResult.Damaged.class);

    waitUntil(
        "the damage is not offered",
        () -> !node.log.getOfferedBounds().orElseThrow().start().equals(start));
    long roundCount = node.repairRoundCount.get();
    waitUntil(
        "three more repair rounds have run",
        () ->
            node.log.getRepair().findDamage().isEmpty()
                || node.repairRoundCount.get() >= roundCount + 3);

    assertThat(node.log.getLastBounds().start()).isEqualTo(start);
  }

  @Test
  void purgesDamageThatNoPeerRetains() {
    cluster.start(2, 0, 0);
    cluster.commitBatches(1_000, 1_000);
    cluster.getNode(1).log.reset(cluster.end);
    Node node = cluster.getNode(2);
    node.log.sync();
    Disk disk = node.environment.getDisk();
    disk.deleteRecursively(disk.listDirectory(node.getLogDirectory()).getFirst());
    Cursor start = Cursor.createInitial(TestCluster.CLUSTER_ID);
    waitUntil(
        "the damage is purged",
        () -> node.log.read(start, 1) instanceof ChangeLog.ReadResult.Purged);
    assertThat(node.getEnd()).isEqualTo(cluster.end);
  }
}
