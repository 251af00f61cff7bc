package io.turnstile.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One of three joiners fails while it relays. The others finish while it is still faulty. */
@Execution(ExecutionMode.CONCURRENT)
final class RelayFaultTest {
  enum Fault {
    KILLED,
    PAUSED,
    RATE_LIMITED,
    CORRUPTED
  }

  private static final int RELAY = 3;
  private static final List<Integer> RECEIVERS = List.of(4, 5);

  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @ParameterizedTest
  @EnumSource
  void faultyRelayIsRoutedAround(Fault fault) throws Exception {
    cluster.start(3, 48 << 20);
    cluster.startLoad();
    List<String> relayFlags =
        fault == Fault.RATE_LIMITED ? List.of("--max-copy-rate=1MiB") : List.of();
    ObservedJoin relay =
        ObservedJoin.startHeld(cluster, RELAY, new NodeOptions(relayFlags, List.of()));
    List<ObservedJoin> receivers = new ArrayList<>();
    for (int nodeIndex : RECEIVERS) {
      receivers.add(ObservedJoin.startHeld(cluster, nodeIndex, NodeOptions.NONE));
    }
    for (ObservedJoin receiver : receivers) {
      receiver.waitForManifests();
    }
    if (fault == Fault.CORRUPTED) {
      // A request that is held for long makes its receiver avoid the relay, so none may precede
      // the corruption.
      for (int nodeIndex : RECEIVERS) {
        cluster.pause(nodeIndex);
      }
      relay.advanceCopyTo(60);
      corruptEveryPartialChunk();
      for (int nodeIndex : RECEIVERS) {
        cluster.resume(nodeIndex);
      }
    } else {
      relay.advanceCopyTo(60);
    }
    while (fault == Fault.CORRUPTED
        ? countChecksumFailures() == 0
        : cluster.getStatus(RELAY).snapshotBytesSent() == 0) {
      for (ObservedJoin receiver : receivers) {
        receiver.deliverBytes(512 << 10);
      }
      Thread.sleep(100);
    }
    for (int nodeIndex : RECEIVERS) {
      assertThat(cluster.getStatus(nodeIndex).phase()).isEqualTo(Phase.COPYING);
    }

    switch (fault) {
      case KILLED -> cluster.kill(RELAY);
      case PAUSED -> cluster.pause(RELAY);
      case RATE_LIMITED, CORRUPTED -> {}
    }
    receivers.forEach(ObservedJoin::releaseCopy);
    for (ObservedJoin receiver : receivers) {
      NodeStatus status = receiver.finish();
      assertThat(status.copyRestartCount()).as(status.lastRestartReason()).isZero();
    }

    switch (fault) {
      case KILLED -> cluster.startNode(RELAY);
      case PAUSED -> cluster.resume(RELAY);
      case RATE_LIMITED -> assertThat(cluster.getStatus(RELAY).phase()).isEqualTo(Phase.COPYING);
      case CORRUPTED -> {}
    }
    relay.finish();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  private long countChecksumFailures() throws IOException {
    return cluster.countLogLines(RECEIVERS.getFirst(), "fails its checksum")
        + cluster.countLogLines(RECEIVERS.getLast(), "fails its checksum");
  }

  private void corruptEveryPartialChunk() throws IOException {
    for (Path table : DataFiles.findPartialTables(cluster.getNode(RELAY).getDataDirectory())) {
      for (long offset = 100; offset < Files.size(table); offset += 1 << 20) {
        DataFiles.invertByte(table, offset);
      }
    }
  }
}
