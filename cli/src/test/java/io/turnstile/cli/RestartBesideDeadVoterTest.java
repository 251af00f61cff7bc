package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class RestartBesideDeadVoterTest {
  @RegisterExtension final SeatCluster cluster = new SeatCluster();

  @Test
  void onlyAPowerLossNeedsTheOperator() throws Exception {
    cluster.start(3);
    cluster.getNode(0).kill();

    cluster.getNode(1).kill();
    cluster.startNode(1);
    cluster.checkWrites(1, 2);

    cluster.stopNodes(2);
    deleteVoterMark(2);
    cluster.startNode(2);
    cluster.checkWrites(2, 1);

    for (int nodeIndex : new int[] {1, 2}) {
      cluster.getNode(nodeIndex).kill();
      deleteVoterMark(nodeIndex);
    }
    cluster.startNode(1);
    cluster.waitForReason(1, "turnstile recover");
    cluster.startNode(2);
    cluster.waitForReason(1, "turnstile node confirm-disks");
    CommandResult confirmation = cluster.runCommand("node confirm-disks", 1);
    assertThat(confirmation.output()).contains("Confirmed the disks of nodes");
    assertThat(confirmation.exitCode()).isEqualTo(ExitCode.SUCCESS);
    cluster.checkWrites(1, 2);

    cluster.startNode(0);
    cluster.checkWrites(0);
    assertThat(cluster.listMemberIds(0, member -> member.voter())).hasSize(3);
  }

  /** Has the effect of a reboot. */
  private void deleteVoterMark(int nodeIndex) throws IOException {
    Files.delete(TestCluster.getVoterMarkPath(cluster.getNode(nodeIndex)));
  }
}
