package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.NodeStatus.MemberStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** P8: one cluster has one history, and one node ID has one holder. */
@Execution(ExecutionMode.CONCURRENT)
final class IdentityTest {
  @RegisterExtension final SeatCluster cluster = new SeatCluster();

  @Test
  void stagingCopyOfAVoterTouchesNothing() throws Exception {
    cluster.start(3);
    List<MemberStatus> members = cluster.getStatus(0).members();
    int nodeId = cluster.getStatus(2).nodeId();
    cluster.copyDirectory(2, 3);

    cluster.startNode(3, "--bootstrap", "--join", cluster.formatSeeds(3));
    cluster.waitForRefusal(3, ExitCode.FAILURE, "is a copy of nodeId=" + nodeId);

    cluster.stopNodes(2);
    cluster.startNode(3, "--bootstrap", "--join", cluster.formatSeeds(3));
    cluster.waitForReason(3, "has moved or is a copy");
    // The copy's stored view must not lead another staging node to production either.
    cluster.startNode(4, "--join", cluster.formatSeeds(3));
    cluster.waitForReason(4, "is not a running member");

    cluster.startNode(2);
    cluster.checkWrites(0, 1, 2);
    assertThat(cluster.getStatus(0).members())
        .map(MemberStatus::peerAddress)
        .isEqualTo(members.stream().map(MemberStatus::peerAddress).toList());
  }

  @Test
  void copyOfTheOnlyVoterBecomesAReplica() throws Exception {
    cluster.start(1);
    cluster.copyDirectory(0, 1);
    cluster.checkWrites(0);

    cluster.startNode(1);

    cluster.checkWrites(1, 0);
    assertThat(cluster.listNodeIds(0, 1)).containsExactly(1, 2);
    assertThat(cluster.getStatus(1).snapshotBytesReceived()).isZero();
    cluster.stopNodes(1);
    cluster.startNode(1);
    cluster.checkWrites(1);
    assertThat(cluster.listMemberIds(1, _ -> true)).containsExactly(1, 2);
  }

  @Test
  void copiesOfAStoppedVoterBecomeDistinctReplicas() throws Exception {
    cluster.start(3);
    List<Integer> nodeIds = cluster.listNodeIds(0, 1, 2);
    cluster.stopNodes(2);
    for (int nodeIndex = 3; nodeIndex < 6; nodeIndex++) {
      cluster.copyDirectory(2, nodeIndex);
    }

    for (int nodeIndex = 3; nodeIndex < 6; nodeIndex++) {
      cluster.startNode(nodeIndex);
    }
    cluster.checkWrites(3, 4, 5);
    cluster.startNode(2);

    cluster.checkWrites(0, 1, 2, 3, 4, 5);
    assertThat(cluster.listNodeIds(0, 1, 2)).isEqualTo(nodeIds);
    assertThat(cluster.listNodeIds(3, 4, 5)).containsExactlyInAnyOrder(4, 5, 6);
  }

  @Test
  void addressOfARunningVoterIsRefused() throws Exception {
    cluster.start(3);
    int firstIndex = cluster.getStatus(0).sequencer() ? 1 : 0;
    int secondIndex = cluster.getStatus(2).sequencer() ? 1 : 2;
    cluster.copyDirectory(secondIndex, 4);

    cluster.startNode(3, "--advertise", cluster.formatSeeds(firstIndex));
    cluster.startNode(4, "--advertise", cluster.formatSeeds(secondIndex));

    cluster.waitForRefusal(
        3,
        ExitCode.FAILURE,
        "another process answers at --advertise " + cluster.formatSeeds(firstIndex));
    cluster.waitForRefusal(
        4,
        ExitCode.FAILURE,
        "another process answers at --advertise " + cluster.formatSeeds(secondIndex));
    cluster.checkWrites(0, 1, 2);
    assertThat(cluster.listMemberIds(0, MemberStatus::voter)).containsExactly(1, 2, 3);
  }

  @Test
  void memberAtAStoppedMembersAddressRemovesNobody() throws Exception {
    cluster.start(3);
    List<Integer> nodeIds = cluster.listNodeIds(1, 2);
    cluster.startNode(3);
    cluster.checkWrites(3);
    cluster.stopNodes(2, 3);

    cluster.startMovedNode(2, 3, 0, 1);
    cluster.checkWrites(2);
    assertThat(cluster.listMemberIds(0, _ -> true)).containsExactly(1, 2, 3, 4);
    assertThat(cluster.runCommand("node list", 0).output()).contains("DISPLACED");
    cluster.startMovedNode(3, 2, 0, 1);

    cluster.checkWrites(0, 1, 2, 3);
    assertThat(cluster.listNodeIds(1, 3)).isEqualTo(nodeIds);
    assertThat(cluster.listNodeIds(2)).containsExactly(4);
  }

  @Test
  void bootstrapOnAllNodesGivesOneCluster() throws Exception {
    cluster.create();
    // Node 0 has the lowest address, and is not in the list.
    String seeds = cluster.formatSeeds(1, 2, 3);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      cluster.startNode(nodeIndex, "--bootstrap", "--join", seeds);
    }
    cluster.waitForReason(1, "--join " + cluster.formatSeeds(3) + " does not answer");
    cluster.startNode(3, "--bootstrap", "--join", seeds);

    cluster.waitUntilServing(0, 1, 2, 3);
    assertThat(cluster.listNodeIds(0, 1, 2, 3)).containsExactlyInAnyOrder(1, 2, 3, 4);
    cluster.createTable(3);
    cluster.checkWrites(0, 1, 2, 3);
  }

  @Test
  void wipedBootstrapNodeCreatesNoSecondCluster() throws Exception {
    cluster.start(3);
    cluster.getNode(0).kill();
    new SystemDisk().deleteRecursively(cluster.getNode(0).getDataDirectory());

    cluster.startNode(0, "--join", cluster.formatSeeds(0));
    cluster.waitForReason(
        0, "clusterId=" + cluster.getStatus(1).clusterId() + " has a member at this address");

    cluster.stopNodes(0);
    cluster.startNode(0);
    cluster.checkWrites(0, 1, 2);
    assertThat(cluster.runCommand("verify", 0).exitCode()).isEqualTo(ExitCode.SUCCESS);
  }

  @Test
  void wipedBootstrapNodeWaitsUntilItsStoppedClusterIsDeleted() throws Exception {
    cluster.start(1);
    String clusterId = cluster.getStatus(0).clusterId();
    cluster.startNode(1);
    cluster.checkWrites(1);
    waitUntilPeerListsExist(0, 1);
    cluster.stopNodes(0, 1);
    new SystemDisk().deleteRecursively(cluster.getNode(0).getDataDirectory());

    cluster.startNode(0, "--join", cluster.formatSeeds(0));
    cluster.waitForReason(0, "belonged to clusterId=" + clusterId, cluster.formatSeeds(1));

    cluster.stopNodes(0);
    new SystemDisk().deleteRecursively(cluster.getNode(1).getDataDirectory());
    cluster.startNode(0, "--join", cluster.formatSeeds(0));
    cluster.waitUntilServing(0);
    assertThat(cluster.getStatus(0).clusterId()).isNotEqualTo(clusterId);
  }

  @Test
  void imageOfAFormerOnlyVoterWaitsForItsStoppedCluster() throws Exception {
    cluster.start(1);
    Path dataDirectory = cluster.getNode(0).getDataDirectory();
    cluster.copyDirectory(0, 7);
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.waitUntilServing(1, 2);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      int observerIndex = nodeIndex;
      waitUntil(
          "all nodes vote",
          () -> cluster.listMemberIds(observerIndex, MemberStatus::voter).size() == 3);
    }
    cluster.checkWrites(0, 1, 2);
    cluster.stopNodes(0, 1, 2);
    new SystemDisk().deleteRecursively(dataDirectory);
    Files.move(cluster.getNode(7).getDataDirectory(), dataDirectory);

    cluster.startNode(0);
    cluster.waitForReason(0, "may be an old image", cluster.formatSeeds(1));

    cluster.startNode(1);
    cluster.startNode(2);
    cluster.checkWrites(0, 1, 2);
    assertThat(cluster.listNodeIds(0)).containsExactly(1);
  }

  @Test
  void replicaKeepsTheCommitsThatAConfirmedImageLacks() throws Exception {
    cluster.start(1);
    cluster.startNode(1, "--never-vote");
    cluster.checkWrites(1);
    cluster.copyDirectory(0, 7);
    cluster.checkWrites(0, 1);
    cluster.stopNodes(1, 0);
    Path dataDirectory = cluster.getNode(0).getDataDirectory();
    Path image = cluster.getNode(7).getDataDirectory();
    // As rsync does, this keeps the unchanged lock file.
    Files.move(
        dataDirectory.resolve("lock"), image.resolve("lock"), StandardCopyOption.REPLACE_EXISTING);
    new SystemDisk().deleteRecursively(dataDirectory);
    Files.move(image, dataDirectory);

    cluster.startNode(0, "--join", cluster.formatSeeds(0, 1));
    cluster.waitForReason(0, "may be an old image", cluster.formatSeeds(1));
    assertThat(cluster.runCommand("node confirm-move", 0).exitCode()).isEqualTo(ExitCode.SUCCESS);
    cluster.waitUntilServing(0);
    cluster.startNode(1, "--never-vote");

    cluster.waitForRefusal(1, ExitCode.FAILURE, "that the sequencer lacks");
  }

  private void waitUntilPeerListsExist(int... nodeIndexes) throws Exception {
    for (int nodeIndex : nodeIndexes) {
      LocalNode node = cluster.getNode(nodeIndex);
      String name = node.getPeerAddress().toString().replace(':', '-') + ".peers";
      waitUntil(name + " exists", () -> Files.exists(node.getStateDirectory().resolve(name)));
    }
  }

  @Test
  void rejoinAsRootKeepsTheOwnerOfTheIdentity() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change an owner");
    cluster.start(1);
    LocalNode node = cluster.getNode(0);
    node.kill();
    List<Path> paths =
        Stream.of("identity", "identity.copy").map(node.getDataDirectory()::resolve).toList();
    int serviceUserId = 12345;
    for (Path path : paths) {
      Files.setAttribute(path, "unix:uid", serviceUserId);
    }

    TestCluster.runSuccessfully(
        TestCluster.LAUNCHER, "node", "rejoin", "--data-dir=" + node.getDataDirectory());

    for (Path path : paths) {
      assertThat(Files.getAttribute(path, "unix:uid")).isEqualTo(serviceUserId);
    }
  }

  @Test
  void removedDirectoryRejoinsOnlyOnRequest() throws Exception {
    cluster.start(1);
    cluster.startNode(1);
    cluster.checkWrites(1);
    assertThat(cluster.runCommand("node remove 2", 0).exitCode()).isEqualTo(ExitCode.SUCCESS);
    waitUntil("the removed node exits", cluster.getNode(1)::isRemoved);
    cluster.copyDirectory(1, 2);

    cluster.startNode(1);
    cluster.startNode(2);
    cluster.waitForRefusal(1, ExitCode.REMOVED, "turnstile node rejoin");
    cluster.waitForRefusal(2, ExitCode.REMOVED, "turnstile node rejoin");
    TestCluster.runSuccessfully(
        TestCluster.LAUNCHER,
        "node",
        "rejoin",
        "--data-dir=" + cluster.getNode(1).getDataDirectory());
    cluster.startNode(1);

    cluster.checkWrites(1, 0);
    assertThat(cluster.listMemberIds(0, _ -> true)).containsExactly(1, 3);
    assertThat(cluster.getStatus(1).snapshotBytesReceived()).isZero();
  }
}
