package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Origins keep running while a forced recovery discards commits that they have seen. */
final class ForcedRecoveryTest {
  private static final byte[] KEY = createKey(1, 1);
  private static final int SURVIVOR = 1;
  private static final int OTHER = 2;

  private final TestCluster cluster = new TestCluster(1, 3, 1024, StagingTest.LIMITS);
  private final Simulation simulation = cluster.simulation;
  private final Origin survivor = cluster.nodes.get(SURVIVOR).origin;
  private final TestCluster.Node other = cluster.nodes.get(OTHER);

  @BeforeEach
  void makeSurvivorLag() {
    cluster.nodes.get(SURVIVOR).isTailPaused = true;
    for (int value = 1; value <= 50; value++) {
      cluster.commitPut(0, KEY, value);
    }
  }

  @Test
  void valueFromTheDiscardedRecordsIsNeitherCommittedNorRead() {
    Transaction copier = cluster.beginStrict(OTHER);
    copier.put(createKey(1, 2), copier.get(KEY));
    cluster.recoverFrom(SURVIVOR);

    cluster.assertFails(copier.commit(), Reason.CONFLICT);
    CompletableFuture<Transaction> reader =
        cluster.nodes.get(OTHER).origin.begin(new Freshness.Strict());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(reader).isNotDone();
    assertThat(cluster.beginStrict(SURVIVOR).get(createKey(1, 2))).isNull();
  }

  @Test
  void discardedPositionIsNotAwaited() {
    CompletableFuture<Transaction> waiter = survivor.begin(new Freshness.Strict());
    simulation.runFor(Duration.ofMillis(100));
    cluster.recoverFrom(SURVIVOR);

    cluster.assertFails(waiter, Reason.CONFLICT);
    assertThat(
            simulation.await(survivor.begin(new Freshness.Bounded(Duration.ofHours(1)))).get(KEY))
        .isNull();
  }

  @Test
  void transactionThatSpansTheRecoveryIsRetriedInTheNewHistory() {
    long recoveryCount = survivor.getRecoveryCount();
    Transaction writer =
        simulation.await(survivor.begin(new Freshness.Validated(LogPosition.ZERO)));
    writer.put(KEY, encodeValue(7));
    cluster.recoverFrom(SURVIVOR);

    cluster.assertFails(writer.commit(), Reason.CONFLICT);
    assertThat(survivor.getRecoveryCount()).isGreaterThan(recoveryCount);
    Transaction retry = simulation.await(writer.retry());
    retry.put(KEY, encodeValue(8));
    simulation.await(retry.commit());
    assertThat(decodeValue(cluster.beginStrict(SURVIVOR).get(KEY))).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"true, CONFLICT", "false, OUTCOME_UNKNOWN"})
  void commitThatOnlyADiscardedLogHasIsNotAcknowledged(
      boolean isSurvivorFarBehind, Reason expectedReason) {
    if (!isSurvivorFarBehind) {
      advanceSurvivorLog();
    }
    CompletableFuture<LogPosition> commit = commitWithBlockedLink("node0", "node2");
    extendDiscardedLog();

    cluster.recoverFrom(SURVIVOR);

    cluster.assertFails(commit, expectedReason);
  }

  @Test
  void scanFromBeforeTheRecoveryAcknowledgesNoDiscardedCommit() {
    CompletableFuture<LogPosition> commit = startScanOfPausedTail("node0", "node2");
    List<Batch> discardedBatches = List.copyOf(cluster.batches);

    recoverUntilOtherHasSession();
    discardedBatches.forEach(other.replica::offerCommitted);

    cluster.assertFails(commit, Reason.CONFLICT);
  }

  @Test
  void scanAcknowledgesNoDiscardedCommitOnceTheViewHasTheRecovery() {
    CompletableFuture<LogPosition> commit = startScanOfPausedTail("node0", "node2");
    List<Batch> discardedBatches = List.copyOf(cluster.batches);
    cluster.links.isolateHost("node2");
    cluster.recoverFrom(SURVIVOR);
    simulation.runFor(Duration.ofMillis(100));

    other.replica.offer(cluster.getMembership());
    discardedBatches.forEach(other.replica::offerCommitted);

    cluster.assertFails(commit, Reason.OUTCOME_UNKNOWN);
  }

  /** The recovery can keep a former leader's batches, which the discarded log had replaced. */
  @Test
  void absenceFromADiscardedLogIsNotReportedAsAConflict() {
    advanceSurvivorLog();
    CompletableFuture<LogPosition> commit = startScanOfPausedTail("node2", "node0");
    cluster.links.isolateHost("node2");
    simulation.runFor(CommitProtocol.SESSION_TIMEOUT.plusSeconds(1));
    other.resumeTail();
    extendDiscardedLog();

    cluster.recoverFrom(SURVIVOR);
    cluster.links.unblockAll();

    cluster.assertFails(commit, Reason.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatFollowsTheRecoveryDecidesTheCommit(boolean isCommitKept) {
    advanceSurvivorLog();
    cluster.nodes.get(SURVIVOR).isTailPaused = !isCommitKept;
    CompletableFuture<LogPosition> commit = startScanOfPausedTail("node0", "node2");

    recoverUntilOtherHasSession();

    if (isCommitKept) {
      simulation.await(commit);
    } else {
      cluster.assertFails(commit, Reason.CONFLICT);
    }
    assertThat(decodeValue(cluster.beginStrict(OTHER).get(KEY))).isEqualTo(isCommitKept ? 51 : 50);
  }

  @Test
  void ownCommitsInADiscardedLogAreNoEvidenceOfAClone() {
    Transaction writer = cluster.beginStrict(OTHER);
    writer.put(KEY, encodeValue(51));
    other.isTailPaused = true;
    simulation.await(writer.commit());
    List<Batch> discardedBatches = List.copyOf(cluster.batches);
    recoverUntilOtherHasSession();
    cluster.links.isolateHost("node2");
    for (int value = 1; value <= 60; value++) {
      cluster.commitPut(SURVIVOR, KEY, value);
    }
    long term = cluster.getMembership().term();
    cluster.electLeader(cluster.nodes.indexOf(cluster.addJoiner()), Duration.ZERO);
    simulation.runUntil(() -> cluster.getMembership().term() > term, Duration.ofSeconds(1));

    discardedBatches.forEach(other.replica::offerCommitted);
    other.replica.offer(cluster.getMembership());
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(other.origin.getNotServingReason()).isEmpty();
  }

  /** Gives the survivor all present batches, and no later one. */
  private void advanceSurvivorLog() {
    simulation.runFor(Duration.ofMillis(100));
    cluster.nodes.get(SURVIVOR).resumeTail();
    cluster.nodes.get(SURVIVOR).isTailPaused = true;
  }

  /** Makes the first history pass the position at which sessions of the second one begin. */
  private void extendDiscardedLog() {
    for (int value = 1; value <= 20; value++) {
      cluster.commitPut(0, createKey(1, 2), value);
    }
    simulation.runFor(Duration.ofMillis(100));
  }

  private void recoverUntilOtherHasSession() {
    cluster.recoverFrom(SURVIVOR);
    simulation.runUntil(() -> other.origin.getRecoveryCount() > 0, Duration.ofSeconds(20));
  }

  /** Returns a commit for which a later session of the first history scans a log that lags. */
  private CompletableFuture<LogPosition> startScanOfPausedTail(String fromHost, String toHost) {
    simulation.runFor(Duration.ofMillis(100));
    other.isTailPaused = true;
    CompletableFuture<LogPosition> commit = commitWithBlockedLink(fromHost, toHost);
    cluster.links.unblockAll();
    simulation.runUntil(
        () -> other.origin.getStatistics().getSessionCount() == 2, Duration.ofSeconds(20));
    assertThat(commit).isNotDone();
    return commit;
  }

  private CompletableFuture<LogPosition> commitWithBlockedLink(String fromHost, String toHost) {
    Transaction writer = cluster.beginStrict(OTHER);
    writer.put(KEY, encodeValue(51));
    cluster.links.blockDirection(fromHost, toHost);
    CompletableFuture<LogPosition> commit = writer.commit();
    // The link delivers late instead of dropping, so the session must end first.
    simulation.runFor(CommitProtocol.SESSION_TIMEOUT.plusSeconds(1));
    assertThat(commit).isNotDone();
    return commit;
  }
}
