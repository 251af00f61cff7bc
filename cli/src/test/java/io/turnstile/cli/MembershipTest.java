package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The runbook's procedures, and what operators see when nodes fail. */
@Execution(ExecutionMode.CONCURRENT)
final class MembershipTest {
  @RegisterExtension final SeatCluster cluster = new SeatCluster();

  @Test
  void removalOfTwoOfThreeVotersLetsOpenTransactionsCommit() throws Exception {
    cluster.start(3);
    List<Integer> nodeIds = cluster.listNodeIds(1, 2);
    CompletableFuture<CommandResult> removal;
    Connection connection = cluster.connect(2);
    try {
      Queries.execute(connection, "CREATE TABLE purchase (id int PRIMARY KEY)");
      connection.setAutoCommit(false);
      Queries.execute(connection, "INSERT INTO purchase VALUES (1)");

      removal =
          CompletableFuture.supplyAsync(
              () ->
                  cluster.runCommand("node remove " + nodeIds.get(0) + " " + nodeIds.get(1), 2, 0),
              Thread::startVirtualThread);
      waitUntil("the node drains", () -> cluster.getStatus(2).waitReason().equals("shutting down"));
      assertThat(cluster.getStatus(2).voter()).isFalse();
      connection.commit();
    } finally {
      Queries.discard(connection);
    }

    assertThat(removal.join().exitCode()).as(removal.join().output()).isEqualTo(ExitCode.SUCCESS);
    waitUntil(
        "both nodes exit", () -> cluster.getNode(1).isRemoved() && cluster.getNode(2).isRemoved());
    cluster.checkWrites(0);
    try (Connection remaining = cluster.connect(0)) {
      assertThat(Queries.queryLong(remaining, "SELECT count(*) FROM purchase")).isOne();
    }
  }

  @Test
  void replicasThatNeverVoteOrAreMuchSmallerCanVanish() throws Exception {
    cluster.create();
    cluster.startNode(0, "--memory=1GiB");
    cluster.startNode(1, "--never-vote");
    cluster.startNode(2, "--never-vote");
    cluster.startNode(3, "--memory=256MiB");
    cluster.startNode(4, "--memory=256MiB");
    cluster.waitUntilServing(0, 1, 2, 3, 4);
    cluster.createTable(0);
    cluster.checkWrites(0, 1, 2, 3, 4);
    assertThat(cluster.runCommand("node list", 0).output())
        .contains(
            "One voter",
            "does not vote: --never-vote",
            "does not vote: it has under a third of the memory");

    for (int nodeIndex = 1; nodeIndex <= 4; nodeIndex++) {
      cluster.getNode(nodeIndex).kill();
    }

    waitUntil(
        "the view lists them as down",
        () -> cluster.listMemberIds(0, MemberStatus::serving).size() == 1);
    cluster.checkWrites(0);
    assertThat(cluster.runCommand("node remove 2 3 4 5", 0).exitCode()).isEqualTo(ExitCode.SUCCESS);
  }

  @Test
  void replicasInOtherZonesTakeNoVoteAwayAndAVoterCanGiveItUp() throws Exception {
    cluster.start(3);
    for (int nodeIndex = 3; nodeIndex < 7; nodeIndex++) {
      cluster.startNode(nodeIndex, "--zone=zone" + nodeIndex);
    }
    cluster.checkWrites(3, 4, 5, 6);
    waitUntil("five nodes vote", () -> cluster.listMemberIds(0, MemberStatus::voter).size() == 5);
    cluster.checkWrites(0, 1, 2, 3, 4, 5, 6);
    assertThat(cluster.listMemberIds(0, MemberStatus::voter)).contains(1, 2, 3);

    cluster.stopNodes(3, 4, 5, 6);
    cluster.checkWrites(0, 1, 2);
    assertThat(cluster.runCommand("node remove 4 5 6 7", 0).exitCode()).isEqualTo(ExitCode.SUCCESS);

    cluster.stopNodes(0);
    cluster.startNode(0, "--never-vote");
    waitUntil(
        "node 1 gives up its vote",
        () -> !cluster.listMemberIds(1, MemberStatus::voter).contains(1));
    cluster.checkWrites(0, 1, 2);
  }

  @Test
  void removalThatWouldLoseTheMajorityIsRefused() throws Exception {
    cluster.start(3);
    List<Integer> nodeIds = cluster.listNodeIds(1, 2);
    cluster.getNode(2).kill();
    waitUntil(
        "the view lists the node as down",
        () -> !cluster.listMemberIds(0, MemberStatus::serving).contains(nodeIds.get(1)));
    assertThat(cluster.fetchPage(0, "/metrics").body()).contains("turnstile_cluster_voters_live 2");

    assertThat(cluster.runCommand("node remove " + nodeIds.get(0), 0).output())
        .contains("no majority");
    cluster.checkWrites(0, 1);

    CommandResult removal =
        cluster.runCommand("node remove " + nodeIds.get(0) + " " + nodeIds.get(1), 0);
    assertThat(removal.exitCode()).as(removal.output()).isEqualTo(ExitCode.SUCCESS);
    cluster.checkWrites(0);
  }

  /**
   * A voter that is ready but still gated would leave one voter that counts, which commits nothing.
   */
  @Test
  void rollingRestartByReadinessAlwaysLeavesAMajority() throws Exception {
    cluster.start(3);
    cluster.stopNodes(0);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      int restartedIndex = nodeIndex;
      cluster.startNode(restartedIndex);
      waitUntil("the node is ready", () -> cluster.isReady(restartedIndex));
      cluster.getNode((nodeIndex + 1) % 3).kill();
      cluster.checkWrites(restartedIndex, (nodeIndex + 2) % 3);
    }
  }

  @Test
  void nodesWithoutAMajorityAreNotReadyAndNameNoSequencer() throws Exception {
    cluster.start(3);
    cluster.startNode(3);
    cluster.checkWrites(3);
    int sequencerIndex = cluster.waitForSequencer();
    List<LocalNode> followers =
        List.of(
            cluster.getNode((sequencerIndex + 1) % 3), cluster.getNode((sequencerIndex + 2) % 3));

    for (LocalNode follower : followers) {
      follower.sendSignal("STOP");
    }
    waitUntil("no node is ready", () -> !cluster.isReady(sequencerIndex) && !cluster.isReady(3));
    // The probe of the commit path fails before the contact with the sequencer expires.
    waitUntil(
        "the contact expires", () -> cluster.listMemberIds(3, MemberStatus::sequencer).isEmpty());
    assertThat(cluster.runCommand("node list", 3).output())
        .contains("No sequencer")
        .doesNotContainPattern(" sequencer +SERVING");

    for (LocalNode follower : followers) {
      follower.sendSignal("CONT");
    }
    waitUntil("both are ready", () -> cluster.isReady(sequencerIndex) && cluster.isReady(3));
    waitUntil(
        "all nodes serve in the view",
        () -> cluster.listMemberIds(3, MemberStatus::serving).size() == 4);
    cluster.checkWrites(0, 1, 2, 3);
  }
}
