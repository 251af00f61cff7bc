package io.turnstile.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Member.Liveness;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sequencer.ControlProtocol.Command;
import io.turnstile.sequencer.ControlProtocol.Response;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Node 1 is the sequencer and the only voter. Node 2 is a serving replica. */
final class MembershipEditorTest {
  private static final ClusterVersion NEXT_VERSION = new ClusterVersion(2);
  private static final Release NEXT_RELEASE =
      new Release("next", ClusterVersion.FIRST, NEXT_VERSION);
  private static final long TERM = 5;
  private static final Cursor START = Cursor.createInitial(new UUID(1, 1));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process =
      new SimulatedProcess(simulation, "sequencer", new SimulatedDisk(simulation));
  private final EventLoop loop = process.createEventLoop("sequencer");
  private final Consensus consensus = new ImmediateConsensus();
  private Membership view =
      new Membership(
          START.clusterId(),
          LogPosition.ZERO,
          1,
          0,
          1,
          3,
          List.of(createMember(1), createMember(2)));
  private final GroupCommit groupCommit =
      new GroupCommit(
          TERM,
          START,
          consensus,
          loop,
          process.getClock(),
          new Pacing(),
          () -> this.editor.appendChanges());
  private final MembershipEditor editor =
      new MembershipEditor(
          TERM, 1, view, consensus, loop, groupCommit, new VersionGate(NEXT_RELEASE));

  @Test
  void livenessReportOfAnEarlierTermOrIncarnationHasNoEffect() {
    execute(new Command.SetLiveness(TERM - 1, 2, LogPosition.ZERO, false));
    execute(new Command.SetLiveness(TERM, 2, new LogPosition(7), false));
    assertThat(getMember(2).isServing()).isTrue();

    execute(new Command.SetLiveness(TERM, 2, LogPosition.ZERO, false));
    assertThat(getMember(2).liveness()).isEqualTo(Liveness.DOWN);
  }

  @Test
  void joinsOfALargeClusterShareRecordsAndDelayNoOtherChange() {
    for (int nodeId = 3; nodeId <= 100; nodeId++) {
      execute(new Command.StartNode(createDescriptor(nodeId, nodeId), Optional.empty()));
    }
    long startPosition = groupCommit.getAppendedPosition();
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int nodeId = 101; nodeId <= 150; nodeId++) {
      var start = new Command.StartNode(createDescriptor(nodeId, nodeId), Optional.empty());
      responses.add(editor.execute(new ControlProtocol.Request(view.position(), start)));
      simulation.runFor(Duration.ofMillis(10));
    }
    execute(new Command.SetLiveness(TERM, 2, LogPosition.ZERO, false));
    assertThat(responses.getLast()).isNotDone();

    simulation.runFor(Duration.ofMillis(300));
    assertThat(responses).allMatch(response -> response.resultNow() instanceof Response.Committed);
    assertThat(groupCommit.getAppendedPosition() - startPosition).isLessThanOrEqualTo(5);
  }

  @Test
  void lastJoinerOfALargeClusterDoesNotWaitForOthers() {
    for (int nodeId = 3; nodeId <= 100; nodeId++) {
      execute(new Command.StartNode(createDescriptor(nodeId, nodeId), Optional.empty()));
      long startNanos = simulation.getNowNanos();
      execute(new Command.SetServing(nodeId, getMember(nodeId).incarnation(), true));
      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .isLessThan(Duration.ofMillis(20));
    }
  }

  @Test
  void displacedMemberReturnsOnlyByALaterMove() {
    execute(new Command.StartNode(createDescriptor(3, 2), Optional.empty()));
    assertThat(getMember(2).liveness()).isEqualTo(Liveness.DISPLACED);

    NodeDescriptor moved = createDescriptor(2, 9);
    assertThat(execute(new Command.StartNode(moved, Optional.of(2))))
        .isInstanceOf(Response.Rejected.class);
    execute(new Command.StartNode(moved.withIdentity(moved.diskId(), 1), Optional.of(2)));
    assertThat(getMember(2).liveness()).isEqualTo(Liveness.LIVE);
    assertThat(execute(new Command.StartNode(createDescriptor(2, 2), Optional.of(2))))
        .isInstanceOf(Response.Rejected.class);
  }

  @Test
  void leavingMemberStaysUntilItHasDrainedAndAnotherNodeServes() {
    assertThat(execute(new Command.RemoveNode(2, false))).isInstanceOf(Response.Retry.class);
    assertThat(getMember(2)).matches(member -> member.isLeaving() && member.isServing());

    execute(new Command.StartNode(createDescriptor(1, 1), Optional.of(1)));
    execute(new Command.StartNode(createDescriptor(2, 2), Optional.of(2)));
    assertThat(execute(new Command.RemoveNode(2, true))).isInstanceOf(Response.Retry.class);

    execute(new Command.SetServing(1, getMember(1).incarnation(), true));
    assertThat(execute(new Command.RemoveNode(2, true))).isInstanceOf(Response.Committed.class);
    assertThat(execute(new Command.StartNode(createDescriptor(2, 2), Optional.of(2))))
        .isInstanceOfSatisfying(
            Response.Rejected.class,
            rejected -> assertThat(rejected.membership().orElseThrow().wasRemoved(2)).isTrue());
  }

  @Test
  void lastCompleteCopyIsNotRemoved() {
    execute(new Command.StartNode(createDescriptor(1, 1), Optional.of(1)));

    assertThat(execute(new Command.RemoveNode(2, false))).isInstanceOf(Response.Rejected.class);
    assertThat(getMember(2).isLeaving()).isFalse();
  }

  @Test
  void finalizesOnlyWhileEveryMemberSupportsTheVersion() {
    var finalize = new Command.FinalizeUpgrade(NEXT_VERSION);
    startNode(1, NEXT_RELEASE);
    startNode(2, NEXT_RELEASE);
    startNode(2, Release.UNKNOWN);
    execute(new Command.SetLiveness(TERM, 2, getMember(2).incarnation(), false));
    assertThat(execute(finalize))
        .isInstanceOfSatisfying(
            Response.Rejected.class,
            rejected -> assertThat(rejected.reason()).contains("nodeIds=[2]"));
    assertThat(view.clusterVersion()).isEqualTo(ClusterVersion.FIRST);

    startNode(2, NEXT_RELEASE);
    assertThat(execute(finalize)).isInstanceOf(Response.Committed.class);
    assertThat(execute(new Command.FinalizeUpgrade(ClusterVersion.FIRST)))
        .isInstanceOf(Response.Committed.class);
    assertThat(view.clusterVersion()).isEqualTo(NEXT_VERSION);
    assertThat(startNode(2, Release.UNKNOWN)).isInstanceOf(Response.Rejected.class);
    assertThat(startNode(3, Release.UNKNOWN)).isInstanceOf(Response.Rejected.class);
    assertThat(view.members())
        .allMatch(member -> member.descriptor().release().equals(NEXT_RELEASE));
  }

  @Test
  void sequencerThatHasNotRegisteredItsRollbackRefusesToFinalize() {
    var release = new Release("later", ClusterVersion.FIRST, new ClusterVersion(3));
    startNode(1, release);
    startNode(2, release);

    assertThat(execute(new Command.FinalizeUpgrade(release.maxVersion())))
        .isInstanceOfSatisfying(
            Response.Rejected.class,
            rejected -> assertThat(rejected.reason()).contains("nodeIds=[1]"));
  }

  private Response startNode(int number, Release release) {
    return execute(
        new Command.StartNode(
            createDescriptor(number, number).withRelease(release), Optional.empty()));
  }

  private Response execute(Command command) {
    var request = new ControlProtocol.Request(view.position(), command);
    return simulation.await(
        CompletableFuture.completedFuture(request).thenComposeAsync(editor::execute, loop));
  }

  private Member getMember(int nodeId) {
    return view.findMember(nodeId).orElseThrow();
  }

  private static Member createMember(int nodeId) {
    return new Member(
        nodeId,
        createDescriptor(nodeId, nodeId),
        LogPosition.ZERO,
        Optional.of(LogPosition.ZERO),
        nodeId == 1);
  }

  private static NodeDescriptor createDescriptor(int diskNumber, int hostNumber) {
    var address = new Address("host" + hostNumber, 1);
    return new NodeDescriptor(new UUID(0, diskNumber), address, address, address, "");
  }

  private final class ImmediateConsensus implements Consensus {
    @Override
    public void propose(Batch batch) {
      view = batch.findLastMembership().orElse(view);
      loop.execute(() -> groupCommit.handleCommitted(batch.getEndCursor()));
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> demoteVoter(int nodeId) {
      return CompletableFuture.allOf();
    }
  }
}
