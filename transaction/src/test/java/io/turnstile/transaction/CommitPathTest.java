package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CommitPathTest {
  private static final byte[] KEY = createKey(1, 1);

  private final TestCluster cluster = new TestCluster(1, 3, 8, TransactionLimits.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private long nextUnrelatedKey;

  @Test
  void rewriteOfTheSameValueAndFailoverCauseNoConflict() {
    cluster.commitPut(0, KEY, 5);
    Transaction transaction = cluster.beginStrict(1);
    transaction.put(createKey(1, 2), transaction.get(KEY));
    cluster.commitPut(0, KEY, 6);
    cluster.commitPut(0, KEY, 5);
    cluster.electLeader(2, Duration.ZERO);
    simulation.await(transaction.commit());
    assertThat(decodeValue(cluster.beginStrict(0).get(createKey(1, 2)))).isEqualTo(5);
  }

  @Test
  void originThatLagsBeyondTheWindowStillCommits() {
    cluster.nodes.get(1).applyLagMicros = 2_000_000;
    writeUnrelatedKeysForever();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(
        cluster.runWithRetries(
            1,
            transaction ->
                transaction.put(KEY, encodeValue(decodeValue(transaction.get(KEY)) + 1))));
    assertThat(cluster.nodes.get(1).origin.getStatistics().getConflictCount()).isZero();
    assertThat(cluster.nodes.get(1).origin.getStatistics().getRefreshCount()).isPositive();
  }

  @Test
  void readerOutlivesTheDurationLimitOfAWriter() {
    cluster.commitPut(0, KEY, 5);
    Transaction reader = cluster.beginStrict(1);
    Transaction lateWriter = cluster.beginStrict(1);
    Transaction earlyWriter = cluster.beginStrict(1);
    earlyWriter.put(createKey(1, 2), encodeValue(1));
    cluster.commitPut(0, KEY, 6);
    simulation.runFor(Duration.ofMinutes(20));

    assertThat(decodeValue(reader.get(KEY))).isEqualTo(5);
    simulation.await(reader.commit());
    lateWriter.put(createKey(1, 3), encodeValue(1));
    simulation.await(lateWriter.commit());
    cluster.assertFails(earlyWriter.commit(), Reason.LIMIT_EXCEEDED);
  }

  @Test
  void longReaderCannotKeepALargeReadSet() {
    Transaction active = cluster.beginStrict(1);
    Transaction idle = cluster.beginStrict(1);
    for (int row = 0; row < 20_000; row++) {
      active.get(createKey(1, row));
      idle.get(createKey(1, row));
    }
    simulation.runFor(Duration.ofMinutes(6));
    active.get(KEY);
    simulation.runFor(Duration.ofMinutes(10));

    assertThat(active.get(KEY)).isNull();
    assertThatThrownBy(() -> active.put(KEY, encodeValue(1))).hasMessageContaining("memory");
    assertThatThrownBy(() -> idle.get(KEY)).hasMessageContaining("maxDurationSeconds");
  }

  @Test
  void deposedSequencerDoesNotConfirmAStaleRead() {
    TestCluster.Node reader = cluster.nodes.get(0);
    reader.isTailPaused = true;
    cluster.electLeader(2, Duration.ofSeconds(10));
    // The write must not reach the deposed sequencer, which would then report it as a conflict.
    simulation.runFor(Duration.ofMillis(100));
    cluster.commitPut(2, KEY, 9);

    Transaction stale =
        simulation.await(reader.origin.begin(new Freshness.Validated(LogPosition.ZERO)));
    assertThat(stale.get(KEY)).isNull();
    CompletableFuture<LogPosition> validation = stale.commit();
    CompletableFuture<Transaction> strict = reader.origin.begin(new Freshness.Strict());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(validation).isNotDone();
    assertThat(strict).isNotDone();

    reader.resumeTail();
    cluster.assertFails(validation, Reason.CONFLICT);
    assertThat(decodeValue(simulation.await(strict).get(KEY))).isEqualTo(9);
  }

  @Test
  void strictReadNeedsNoConfirmationByTheSequencer() {
    cluster.commitPut(1, KEY, 9);
    int confirmationCount = cluster.confirmationCount;

    assertThat(decodeValue(cluster.beginStrict(2).get(KEY))).isEqualTo(9);

    assertThat(cluster.confirmationCount).isEqualTo(confirmationCount);
  }

  @Test
  void strictReadDoesNotShareAReadIndexThatWasRequestedEarlier() {
    TestCluster.Node reader = cluster.nodes.get(2);
    reader.applyLagMicros = 200_000;
    for (int value = 1; value <= 20; value++) {
      byte[] encoded = encodeValue(value);
      CompletableFuture<LogPosition> commit =
          cluster.runWithRetries(1, writer -> writer.put(KEY, encoded));
      while (!commit.isDone()) {
        var _ = reader.origin.requestReadIndex();
        simulation.runFor(Duration.ofNanos(100_000));
      }
      assertThat(decodeValue(cluster.beginStrict(2).get(KEY))).isEqualTo(value);
    }
  }

  @Test
  void strictReadDoesNotWaitForAnUnreachableLeaderOnceAnotherIsElected() {
    cluster.commitPut(1, KEY, 9);
    cluster.links.isolateHost(cluster.nodes.getFirst().descriptor.peerAddress().host());
    CompletableFuture<Long> readIndex = cluster.nodes.get(2).origin.requestReadIndex();
    simulation.runFor(Duration.ofMillis(50));
    assertThat(readIndex).isNotDone();

    cluster.electLeader(1, Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(300));

    assertThat(readIndex).isCompleted();
  }

  @Test
  void sequencerConfirmsAReadIfAVoterIsGatedOrUnreachable() {
    cluster.commitPut(0, KEY, 9);
    int confirmationCount = cluster.confirmationCount;

    cluster.nodes.get(1).isGated = true;
    assertThat(decodeValue(cluster.beginStrict(2).get(KEY))).isEqualTo(9);
    cluster.nodes.get(1).isGated = false;
    cluster.links.isolateHost(cluster.nodes.get(1).descriptor.peerAddress().host());
    assertThat(decodeValue(cluster.beginStrict(2).get(KEY))).isEqualTo(9);

    assertThat(cluster.confirmationCount).isEqualTo(confirmationCount + 2);
  }

  @Test
  void originCountsOnlyAcknowledgmentsOfItsSessionsTerm() {
    Deque<CompletableFuture<EntryId>> polls = new ArrayDeque<>();
    cluster
        .nodes
        .get(1)
        .endpoint
        .register(
            ConsensusProtocol.AWAIT_ACKNOWLEDGMENT,
            cluster.loop,
            _ -> {
              polls.addLast(new CompletableFuture<>());
              return polls.getLast();
            });
    long term = cluster.getMembership().term();
    LogPosition position = cluster.getCommittedCursor().position().plus(1);
    cluster.isQuorumStalled = true;
    CompletableFuture<LogPosition> commit =
        cluster.runWithRetries(2, transaction -> transaction.put(KEY, encodeValue(1)));
    simulation.runFor(Duration.ofMillis(100));

    polls.removeFirst().complete(new EntryId(term - 1, position));
    polls.removeFirst().complete(new EntryId(term + 1, position));
    simulation.runFor(Duration.ofMillis(100));
    assertThat(commit).isNotDone();

    polls.removeFirst().complete(new EntryId(term, position));
    assertThat(simulation.await(commit)).isEqualTo(position);
  }

  @Test
  void commitIsUnknownOnlyIfItWasSentBeforeALongPartition() {
    Transaction sent = cluster.beginStrict(1);
    Transaction unsent = cluster.beginStrict(1);
    sent.put(KEY, encodeValue(1));
    unsent.put(KEY, encodeValue(2));
    cluster.links.isolateHost(cluster.nodes.get(1).descriptor.peerAddress().host());
    CompletableFuture<LogPosition> sentCommit = sent.commit();
    simulation.runFor(Duration.ofSeconds(10));
    cluster.assertFails(unsent.commit(), Reason.NOT_SERVING);
    cluster.assertFails(sentCommit, Reason.OUTCOME_UNKNOWN);

    cluster.links.unblockAll();
    assertThat(cluster.beginStrict(1).get(KEY)).isNull();
  }

  @Test
  void laterIncarnationFencesTheEarlierOne() {
    TestCluster.Node node = cluster.nodes.get(1);
    Transaction transaction = cluster.beginStrict(1);
    transaction.put(KEY, encodeValue(1));
    NodeStart clone =
        simulation.await(
            cluster
                .nodes
                .get(2)
                .client
                .startNode(node.descriptor, OptionalInt.of(node.start.nodeId())));
    assertThat(clone.nodeId()).isEqualTo(node.start.nodeId());
    assertThatThrownBy(() -> simulation.await(transaction.commit()))
        .isInstanceOf(TransactionException.class);
    assertThat(node.origin.getNotServingReason()).get().asString().contains("was replaced");
    assertThat(cluster.beginStrict(0).get(KEY)).isNull();
  }

  @Test
  void simultaneousRegistrationsShareMembershipRecords() {
    int batchCount = cluster.batches.size();
    List<CompletableFuture<NodeStart>> starts =
        IntStream.range(10, 110)
            .mapToObj(TestCluster::createDescriptor)
            .map(
                descriptor ->
                    cluster.nodes.get(1).client.startNode(descriptor, OptionalInt.empty()))
            .toList();
    assertThat(starts.stream().map(start -> simulation.await(start).nodeId()))
        .doesNotHaveDuplicates();
    assertThat(cluster.getMembership().members()).hasSize(103);
    assertThat(cluster.batches.size() - batchCount).isLessThan(5);
  }

  @Test
  void removedNodeCannotStartAgain() {
    TestCluster.Node node = cluster.nodes.get(1);
    SequencerClient client = cluster.nodes.get(2).client;
    simulation.await(client.removeNode(node.start.nodeId()));
    assertThatThrownBy(
            () ->
                simulation.await(
                    client.startNode(node.descriptor, OptionalInt.of(node.start.nodeId()))))
        .isInstanceOf(SequencerClient.RejectedException.class);
    assertThatThrownBy(() -> simulation.await(client.removeNode(1)))
        .hasMessageContaining("last voter");
  }

  @Test
  void closedGateFailsNewAndOpenTransactions() {
    Transaction open = cluster.beginStrict(1);
    Origin origin = cluster.nodes.get(1).origin;
    origin.setNotServingReason(Optional.of("copying"));
    cluster.assertFails(origin.begin(new Freshness.Strict()), Reason.NOT_SERVING);
    assertThatThrownBy(() -> open.get(KEY)).hasMessage("copying");
  }

  private void writeUnrelatedKeysForever() {
    cluster.loop.onCompletion(
        cluster.runWithRetries(
            0,
            transaction -> transaction.put(createKey(2, nextUnrelatedKey++ % 50), encodeValue(1))),
        _ -> writeUnrelatedKeysForever(),
        failure -> {
          throw new AssertionError(failure);
        });
  }

  /** A second origin of one incarnation is that process as it was before its first session. */
  @Test
  void copyOfARunningProcessIsFencedAndDisplacesNobody() {
    TestCluster.Node original = cluster.nodes.get(2);
    cluster.commitPut(2, KEY, 1);
    TestCluster.Node copy = cluster.new Node(TestCluster.createDescriptor(3));

    copy.origin.start(original.start);
    copy.origin.setNotServingReason(Optional.empty());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(copy.origin.getNotServingReason()).get().asString().contains("is a copy");
    cluster.commitPut(2, KEY, 2);
    assertThat(original.origin.getStatistics().getSessionCount()).isEqualTo(1);
  }

  @Test
  void copyThatReachesANewSequencerFirstIsFenced() {
    TestCluster.Node original = cluster.nodes.get(2);
    cluster.commitPut(2, KEY, 1);
    cluster.links.isolateHost("node2");
    cluster.electLeader(1, Duration.ZERO);
    cluster.commitPut(0, KEY, 2);
    TestCluster.Node copy = cluster.new Node(TestCluster.createDescriptor(3));

    copy.origin.start(original.start);
    copy.origin.setNotServingReason(Optional.empty());
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(copy.origin.getNotServingReason()).get().asString().contains("is a copy");
    cluster.links.unblockAll();
    cluster.commitPut(2, KEY, 3);
  }
}
