package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.LogReport;
import io.turnstile.log.Cursor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** When a follower's log may count towards a read index. */
final class LogReportTest {
  private final TestCluster cluster = new TestCluster(1, 5);
  private final TestNode leader = cluster.waitForLeader();
  private final int followerId = cluster.getFollowerIds().getFirst();

  @Test
  void restoredFollowerReportsNoLogUntilItHasWhatItAcknowledged() {
    cluster.commitValue(100);
    cluster.waitForConvergence();
    // The backup then has the committed voters, so that only the floor withholds the report.
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.commitValue(100);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    Runnable restoreDisk = cluster.backUpDisk(followerId);
    Cursor end = cluster.commitValue(100);
    cluster.stopNode(followerId);
    restoreDisk.run();
    cluster.isTailEnabled = false;
    blockBatchesToFollower();
    cluster.startNode(followerId);

    cluster.waitUntil(
        "the gate opens",
        () -> cluster.getNode(followerId).consensus.reportTerm().term().isPresent());
    assertThat(findLogReport()).isEmpty();

    cluster.heal();
    cluster.simulation.runUntil(() -> findLogReport().isPresent(), Duration.ofMinutes(1));
    assertThat(findLogReport().orElseThrow().syncedPosition())
        .isGreaterThanOrEqualTo(end.position().value());
  }

  @Test
  void followerReportsNoLogWhileAChangeOfVotersIsUncommitted() {
    cluster.waitForConvergence();
    cluster.waitUntil("a report", () -> findLogReport().isPresent());
    cluster.isTailEnabled = false;
    cluster.requestFilter =
        (_, targetNodeId, request) ->
            targetNodeId != followerId
                && request instanceof AppendRequest append
                && !append.batches().isEmpty();
    int removedId = cluster.getFollowerIds().getLast();
    cluster.joinerNodeIds.add(removedId);
    var _ = leader.consensus.demoteVoter(removedId);

    cluster.simulation.runUntil(
        () -> cluster.getNode(followerId).log.getState().voters().size() == 4,
        Duration.ofMinutes(1));
    assertThat(findLogReport()).isEmpty();

    cluster.heal();
    cluster.waitUntil("a report", () -> findLogReport().isPresent());
    assertThat(findLogReport().orElseThrow().voterNodeIds()).doesNotContain(removedId);
  }

  @Test
  void followerReportsNoLogThatEndsInAnEarlierTerm() {
    cluster.waitForConvergence();
    cluster.waitUntil("a report", () -> findLogReport().isPresent());
    List<Integer> otherIds = cluster.getFollowerIds().subList(1, 4);
    cluster.isTailEnabled = false;
    cluster.requestFilter =
        (senderNodeId, _, request) -> senderNodeId == followerId || isBatchToFollower(request);
    cluster.stopNode(leader.nodeId);
    Optional<Long> newTerm = Optional.of(cluster.waitForLeader(otherIds).leaderTerm);

    cluster.waitUntil(
        "the new term",
        () -> cluster.getNode(followerId).consensus.reportTerm().term().equals(newTerm));
    assertThat(findLogReport()).isEmpty();
  }

  private void blockBatchesToFollower() {
    cluster.requestFilter = (_, _, request) -> isBatchToFollower(request);
  }

  private boolean isBatchToFollower(Object request) {
    return request instanceof AppendRequest append
        && append.targetNodeId() == followerId
        && !append.batches().isEmpty();
  }

  private Optional<LogReport> findLogReport() {
    return cluster.getNode(followerId).consensus.reportTerm().logReport();
  }
}
