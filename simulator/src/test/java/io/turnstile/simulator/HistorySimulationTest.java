package io.turnstile.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.consensus.recovery.SuffixTransaction;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes return with commits that the cluster's history lacks. Barriers stand for transactions. */
final class HistorySimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final byte[] SEAT_KEY = WritePrograms.SEAT_RANGE.start();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              4096,
              1e6,
              new ChangeLogConfiguration(64 << 10, Duration.ofDays(1), 4 << 10, 1 << 20, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @Test
  void commitsBeyondTheSyncMarkOutlastTheTailOfADiscardedLog() {
    SimulatedNode survivor = stopNodesAheadOfSurvivor(30);
    simulation.runFor(SETTLING_TIME);
    survivor
        .getDisk()
        .injectErrors(
            (operation, path) ->
                operation == Operation.WRITE
                    && path.toString().matches(".*/(membership|manifest).*"));
    LogPosition mark = survivor.getCore().getChangeLog().getDurablePosition();
    survivor.getProcess().hangThread("change-log");
    recoverFrom(survivor);
    simulation.runUntil(() -> survivor.getStatus().orElseThrow().barrierPosition() > 0, TIMEOUT);
    Cursor acknowledged = commitBarriers(survivor, 3);
    assertThat(survivor.getCore().getChangeLog().getDurablePosition()).isEqualTo(mark);
    survivor.killProcess();
    survivor.getDisk().clearErrors();

    restartBesideDiscardedLog(survivor);

    assertThat(hasCommitted(survivor, acknowledged)).isTrue();
  }

  @Test
  void discardedLogWithTheNewViewNeitherBlocksTheGateNorIsRecovered() {
    SimulatedNode survivor = stopNodesAheadOfSurvivor(100);
    recoverFrom(survivor);
    Cursor acknowledged = commitBarriers(survivor, 3);
    simulation.runFor(SETTLING_TIME);
    var view = survivor.getCore().getMembershipView().getMembership().orElseThrow();
    survivor.killProcess();
    SimulatedNode returning = nodes.get(1);
    returning.startProcess();
    simulation.runFor(SETTLING_TIME);
    simulation.await(
        returning.runCommand(
            core -> {
              core.getMembershipView().offer(view);
              return core.getMembershipView().refresh();
            }));

    RecoveryPlan plan = planRecovery(returning);
    assertThat(plan.discardsEarlierRecovery()).isTrue();
    assertThat(plan.missingVoterNodeIds()).containsExactly(survivor.getLastNodeId());

    survivor.startProcess();
    waitUntilServing(survivor);
    waitUntilServing(returning);
    assertThat(hasCommitted(survivor, acknowledged)).isTrue();
  }

  @Test
  void survivorForgetsTheDiscardedPositionsThatItKnewOf() {
    startNodes(2);
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode survivor = nodes.getLast();
    survivor.killProcess();
    LogPosition discarded = commitBarriers(voter, 300).position();
    simulation.runFor(SETTLING_TIME);
    voter.killProcess();
    voter.startProcess();
    voter.getProcess().setTaskDelay("tail-reader", Duration.ofHours(1));
    waitUntilServing(voter);
    survivor.startProcess();
    simulation.runUntil(
        () -> survivor.getCore().getTail().getKnownCommittedPosition().isAfter(discarded), TIMEOUT);
    commitBarriers(voter, 100);
    simulation.runFor(SETTLING_TIME);
    voter.killProcess();

    recoverFrom(survivor);
    waitUntilServing(survivor);

    assertThat(survivor.getCore().getTail().getKnownCommittedPosition())
        .isEqualTo(getEnd(survivor).position());
  }

  @Test
  void recoveryRefusesAJoinerWithoutData() {
    startNodes(1);
    cluster.addNodes(1, 0);
    SimulatedNode joiner = nodes.getLast();
    simulation.runUntil(
        () ->
            joiner.getHeldNodeId() != 0 && joiner.getCore().getChangeLog().getBounds().isPresent(),
        TIMEOUT);
    nodes.getFirst().killProcess();
    simulation.runFor(SETTLING_TIME);

    assertThatThrownBy(() -> planRecovery(joiner))
        .hasMessageContaining("no complete and verified copy");
  }

  @ParameterizedTest
  @ValueSource(ints = {-3600, 3600})
  void nodeOfAnotherRecoveryStopsAndReplacesNothing(int clockOffsetSeconds) {
    startNodes(3);
    cluster.getRaftChecker().allowFork();
    SimulatedNode first = nodes.get(1);
    SimulatedNode second = nodes.get(2);
    nodes.forEach(SimulatedNode::killProcess);
    first.startProcess();
    recoverFrom(first);
    Cursor dropped = commitBarriers(first, 3);
    simulation.runFor(SETTLING_TIME);
    first.killProcess();
    second.startProcess();
    second.getProcess().stepClock(Duration.ofSeconds(clockOffsetSeconds));
    recoverFrom(second);
    waitUntilServing(second);
    Cursor acknowledged = commitBarriers(second, 3);

    assertThat(startUntilRefusal(first)).contains("continues one 'turnstile recover'");
    second.killProcess();
    assertThat(startUntilRefusal(first)).contains("an earlier start found");
    second.startProcess();
    waitUntilServing(second);

    assertThat(hasCommitted(second, acknowledged)).isTrue();
    first.startProcess();
    assertThat(hasCommitted(first, dropped)).isTrue();
  }

  /** Both histories continue from the image in the same term, at the same position. */
  @Test
  void replicaKeepsCommitsThatARestoredVoterLacksAfterThatLogIsPurged() {
    Cursor end = restoreVoterBehindReplica();
    purgeBeyond(nodes.getFirst(), end.position());

    assertThat(startUntilRefusal(nodes.getLast()))
        .contains("has commits through position=" + end.position());
  }

  @Test
  void replicaRepeatsItsRefusalAfterManyElections() {
    Cursor end = restoreVoterBehindReplica();
    SimulatedNode voter = nodes.getFirst();
    commitBarriers(voter, 50);
    assertThat(startUntilRefusal(nodes.getLast())).contains("has commits through position=");
    restartRepeatedly(voter, 70);
    purgeBeyond(voter, end.position());

    assertThat(startUntilRefusal(nodes.getLast()))
        .contains("has commits through position=" + end.position());
  }

  @Test
  void stoppedVoterFindsTheMembersThatReplacedAllThatItKnows() {
    SimulatedNode stale = restartAfterLossOfKnownMembers(3);

    assertThatThrownBy(() -> planRecovery(stale)).hasMessageContaining("nothing to recover");
    waitUntilServing(stale);
  }

  @Test
  void recoveryContinuesFromASurvivorThatJoinedWhileTheEndpointWasStopped() {
    SimulatedNode stale = restartAfterLossOfKnownMembers(1);

    RecoveryPlan plan = planRecovery(stale);

    assertThat(plan.sourceNodeId()).isEqualTo(nodes.getLast().getHeldNodeId());
    assertThat(plan.keptPosition())
        .isGreaterThanOrEqualTo(getEnd(nodes.getLast()).position().value());
  }

  @Test
  void recoveryPrefersARestartingReplicaToOneBeforeItsLog() {
    startNodes(3);
    SimulatedNode stale = nodes.get(1);
    SimulatedNode current = nodes.get(2);
    LogPosition stalePosition = getEnd(stale).position();
    stale.killProcess();
    purgeBeyond(current, stalePosition.plus(10));
    // A start record clears servingSince.
    var start =
        current.runCommand(
            core ->
                core.getSequencerClient()
                    .startNode(
                        core.getMembershipView()
                            .getMembership()
                            .orElseThrow()
                            .findMember(current.getHeldNodeId())
                            .orElseThrow()
                            .descriptor(),
                        OptionalInt.empty()));
    current.expectRefusal();
    simulation.await(start);
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(SimulatedNode::rebootMachine);
    stale.startProcess();
    current.startProcess();
    simulation.runFor(SETTLING_TIME);

    assertThat(planRecovery(current).sourceNodeId()).isEqualTo(current.getHeldNodeId());
  }

  @Test
  void pausedOnlyVoterCommitsNothingAfterACopyHasTakenItsAddress() {
    startNodes(2);
    cluster.getRaftChecker().allowFork();
    SimulatedNode original = nodes.getFirst();
    original.expectRefusal();
    original.getProcess().setPaused(true);
    simulation.runFor(Duration.ofSeconds(20));
    confirmReplacement(original.startReplacement());
    Cursor end = getEnd(original);
    var _ = original.runCommand(core -> core.getSequencerClient().appendBarrier(1, false));

    original.getProcess().setPaused(false);
    simulation.runFor(SETTLING_TIME);

    assertThat(getEnd(original)).isEqualTo(end);
    assertThat(original.getCore().getLifecycle().getFailure().getNow(""))
        .contains("another process");
  }

  @Test
  void processEndsWhenItsNodeIdHasALaterIncarnation() {
    startNodes(3);
    SimulatedNode original = nodes.getLast();
    original.expectRefusal();
    var descriptor =
        original
            .getCore()
            .getMembershipView()
            .getMembership()
            .orElseThrow()
            .findMember(original.getHeldNodeId())
            .orElseThrow()
            .descriptor();

    simulation.await(
        nodes
            .getFirst()
            .runCommand(
                core -> core.getSequencerClient().startNode(descriptor, OptionalInt.empty())));
    simulation.runFor(SETTLING_TIME);

    assertThat(original.getCore().getLifecycle().getFailure().getNow(""))
        .contains("another process has started");
  }

  @Test
  void replicaThatJoinedAfterARecoveryKeepsCommitsThatARestoredVoterLacks() {
    startNodes(2);
    nodes.getFirst().killProcess();
    SimulatedNode voter = nodes.getLast();
    recoverFrom(voter);
    waitUntilServing(voter);
    simulation.await(voter.runCommand(core -> core.getSequencerClient().removeNode(1)));
    nodes.removeFirst();
    cluster.addNonVoters(1, 0);
    SimulatedNode replica = nodes.getLast();
    waitUntilServing(replica);
    simulation.runFor(SETTLING_TIME);
    voter.saveImage();
    commitBarriers(voter, 5);
    simulation.runFor(SETTLING_TIME);
    replica.getProcess().setPaused(true);
    voter.killProcess();
    confirmOldImage(voter);
    commitBarriers(voter, 50);

    replica.expectRefusal();
    replica.getProcess().setPaused(false);
    simulation.runFor(TIMEOUT);

    assertThat(replica.getCore().getLifecycle().getFailure().getNow(""))
        .contains("has commits through position=");
  }

  /** Its connections to itself outlast the move of the address, and it never pauses. */
  @Test
  void copyOfAnOnlyVoterWaitsWhileAMemberHearsTheOriginal() {
    startNodes(2);
    SimulatedNode original = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    replica.killProcess();
    commitBarriers(original, 1);
    SimulatedNode replacement = original.startReplacement();
    replica.startProcess();

    simulation.runFor(TIMEOUT);

    assertThat(replacement.getHeldNodeId()).isZero();
    assertThat(replacement.describeState()).contains("another process has just called");
    cluster.getRaftChecker().allowFork();
    original.killProcess();
    confirmReplacement(replacement);
  }

  @Test
  void onlyVoterEndsOnceItReachesAMemberThatFollowsItsCopy() {
    startNodes(2);
    cluster.getRaftChecker().allowFork();
    SimulatedNode original = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    original.expectRefusal();
    replica.killProcess();
    SimulatedNode replacement = original.startReplacement();
    replica.startProcess();
    simulation.runFor(SETTLING_TIME);

    simulation.await(replacement.runCommand(core -> core.getLifecycle().confirmMove(List.of())));
    simulation.runFor(TIMEOUT);

    assertThat(original.getCore().getLifecycle().getFailure().getNow(""))
        .contains("another process");
    assertThat(replacement.isServing()).isTrue();
  }

  /** The original keeps its connections to itself, and never pauses. */
  @Test
  void firstOfTwoNodesThatReachesNoMemberCommitsNothingAfterACopyHasTakenItsAddress() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(2, 0);
    nodes.forEach(this::waitUntilServing);
    simulation.runFor(SETTLING_TIME);
    SimulatedNode original = nodes.getFirst();
    SimulatedNode second = nodes.getLast();
    original.expectRefusal();
    cluster.separateNodes(List.of(original));
    SimulatedNode replacement = original.startReplacement();
    Cursor end = getEnd(original);

    var _ = original.runCommand(core -> core.getSequencerClient().appendBarrier(1, false));
    simulation.runFor(TIMEOUT);
    assertThat(getEnd(original)).isEqualTo(end);

    original.killProcess();
    cluster.getLinks().unblockAll();
    waitUntilServing(replacement);
    Cursor acknowledged = commitBarriers(second, 3);
    simulation.runFor(SETTLING_TIME);
    assertThat(hasCommitted(replacement, acknowledged)).isTrue();
  }

  /**
   * The original sees only a joiner that has stopped answering. If it withdrew the promotion and
   * committed alone, there would be two histories. See journal/two-voters.md.
   */
  @Test
  void copyThatHasAnUncommittedPromotionCommitsWithTheJoinerWhileTheOriginalWaits() {
    startNodes(1);
    SimulatedNode original = nodes.getFirst();
    cluster.addNodes(1, 0);
    SimulatedNode joiner = nodes.getLast();
    ConsensusLog log = original.getCore().getChangeLog();
    simulation.runUntil(() -> log.getState().voters().size() == 2, TIMEOUT);
    original.expectRefusal();
    cluster.separateNodes(List.of(original));
    Cursor end = getEnd(original);
    simulation.runFor(Duration.ofMillis(500));
    SimulatedNode replacement = original.startReplacement();

    simulation.runFor(TIMEOUT);
    assertThat(log.getState().committedVoters()).hasSize(1);
    assertThat(getEnd(original)).isEqualTo(end);

    original.killProcess();
    cluster.getLinks().unblockAll();
    waitUntilServing(replacement);
    assertThat(commitBarriers(joiner, 3).position()).isGreaterThan(end.position());
  }

  /**
   * The original cannot know of its copy, so the copy must wait until an operator has stopped it.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyVoterThatReachesNoMemberHasNoCopyThatCommitsAtItsAddress(int nodeCount) {
    startNodes(nodeCount);
    SimulatedNode original = nodes.getFirst();
    List<SimulatedNode> replicas = List.copyOf(nodes.subList(1, nodeCount));
    // The original pings no member, and no member keeps a connection to it.
    original.getProcess().hangThread("liveness");
    replicas.forEach(SimulatedNode::killProcess);
    SimulatedNode replacement = original.startReplacement();
    replicas.forEach(SimulatedNode::startProcess);
    Cursor end = getEnd(replacement);

    simulation.runFor(TIMEOUT);

    assertThat(replacement.getHeldNodeId()).isZero();
    assertThat(getEnd(replacement)).isEqualTo(end);
    assertThat(replacement.describeState()).contains("last ran on another machine", "confirm-move");
    original.killProcess();
    confirmReplacement(replacement);
    replacement.killProcess();
    replacement.rebootMachine();
    replacement.startProcess();
    waitUntilServing(replacement);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyVoterOnUnknownHardwareWaitsAfterARebootIfItHasOtherMembers(int nodeCount) {
    startNodes(nodeCount);
    SimulatedNode voter = nodes.getFirst();
    voter.getMachine().hideHardware();
    restartRepeatedly(voter, 1);
    voter.killProcess();
    voter.rebootMachine();

    voter.startProcess();

    assertThat(simulation.pollUntil(voter::isServing, TIMEOUT)).isEqualTo(nodeCount == 1);
    confirmReplacement(voter);
  }

  @Test
  void staleReplicaRejoinsAfterManyElections() {
    startNodes(2);
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    LogPosition end = getEnd(replica).position();
    replica.killProcess();
    restartRepeatedly(voter, 70);
    purgeBeyond(voter, end);

    replica.startProcess();

    waitUntilServing(replica);
  }

  @Test
  void replicaThatFirstReturnsAfterManyElectionsKeepsItsCommits() {
    Cursor end = restoreVoterBehindReplica();
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    restartRepeatedly(voter, 70);
    purgeBeyond(voter, end.position());

    replica.expectRefusal();
    replica.startProcess();
    simulation.runFor(TIMEOUT);

    assertThat(getEnd(replica)).isEqualTo(end);
    assertThat(replica.getCore().getLifecycle().getFailure().getNow(""))
        .contains("that the sequencer lacks");
  }

  @Test
  void nodeCopiesAgainAfterARecoveryFromTheUncommittedSuffixOfAFormerLeader() {
    startNodes(3);
    SimulatedNode formerLeader = nodes.getFirst();
    SimulatedNode returning = nodes.getLast();
    cluster.separateNodes(List.of(formerLeader));
    // The requests queue meanwhile, so that they fit into the few batches that may be in flight.
    formerLeader.getProcess().hangThread("consensus");
    for (int i = 0; i < 50; i++) {
      var _ = formerLeader.runCommand(core -> core.getSequencerClient().appendBarrier(1, false));
    }
    simulation.runFor(Duration.ofMillis(50));
    formerLeader.getProcess().resumeThreads();
    commitBarriers(returning, 3);
    simulation.runFor(SETTLING_TIME);
    LogPosition discarded = getEnd(returning).position();
    nodes.subList(1, 3).forEach(SimulatedNode::killProcess);
    simulation.runFor(SETTLING_TIME);
    assertThat(planRecovery(formerLeader).keptPosition()).isGreaterThan(discarded.value());
    cluster.getRaftChecker().allowFork();
    recoverFrom(formerLeader);
    // Before the recovery, an append that a blocked link still holds would replace the suffix.
    cluster.getLinks().unblockAll();
    waitUntilServing(formerLeader);
    Cursor acknowledged = commitBarriers(formerLeader, 3);

    returning.startProcess();

    waitUntilServing(returning);
    assertThat(getEnd(returning).position().isBefore(acknowledged.position())).isFalse();
  }

  @Test
  void recoveryFromAFormerLeaderCommitsNoRefusedTransaction() {
    SimulatedNode formerLeader = loseVotersThatRefusedACommit(/* keepsOrigin= */ false);
    RecoveryPlan plan = planRecovery(formerLeader);
    assertThat(plan.inDoubtTransactions())
        .singleElement()
        .satisfies(
            transaction -> assertThat(transaction.changes().getFirst()).endsWith("value=refused"));
    assertThatThrownBy(() -> recoverFrom(formerLeader)).hasMessageContaining("--in-doubt");

    recoverFrom(formerLeader, InDoubtAction.DISCARD);

    assertThat(readSeat(formerLeader)).isEqualTo("free");
  }

  @Test
  void recoveryCommitsATransactionInDoubtOnRequest() {
    SimulatedNode formerLeader = loseVotersThatRefusedACommit(/* keepsOrigin= */ false);

    recoverFrom(formerLeader, InDoubtAction.COMMIT);

    assertThat(readSeat(formerLeader)).isEqualTo("refused");
  }

  /** Only the origin's memory had the later term. */
  @Test
  void transactionOfARestartedOriginStaysInDoubt() {
    SimulatedNode formerLeader = loseVotersThatRefusedACommit(/* keepsOrigin= */ true);

    assertThat(planRecovery(formerLeader).inDoubtTransactions())
        .extracting(SuffixTransaction::originNodeId)
        .containsExactly(nodes.getLast().getLastNodeId());
  }

  @Test
  void transactionOfAWaitingOriginIsNotInDoubt() {
    startNodes(3);
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    simulation.await(writeSeat(leader, "free"));
    simulation.runFor(SETTLING_TIME);
    Transaction purchase = beginStrict(leader);
    purchase.put(SEAT_KEY, "sold".getBytes(UTF_8));
    nodes.stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::killProcess);
    CompletableFuture<LogPosition> commit = purchase.commit();
    simulation.runFor(SETTLING_TIME);
    RecoveryPlan plan = planRecovery(leader);
    assertThat(plan.keptPosition()).isGreaterThan(plan.knownCommittedPosition());

    recoverFrom(leader);

    simulation.await(commit);
    assertThat(readSeat(leader)).isEqualTo("sold");
  }

  /** No leader can have been elected without the survivor. */
  @Test
  void noTransactionIsInDoubtAfterTheLossOfOneOfTwoVoters() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(2, 0);
    nodes.forEach(this::waitUntilServing);
    simulation.runFor(SETTLING_TIME);
    SimulatedNode leader = nodes.getFirst();
    SimulatedNode origin = nodes.getLast();
    simulation.await(writeSeat(origin, "free"));
    simulation.runFor(SETTLING_TIME);
    Transaction purchase = beginStrict(origin);
    purchase.put(SEAT_KEY, "sold".getBytes(UTF_8));
    cluster.getLinks().blockDirection(leader.getHost(), origin.getHost());
    var _ = purchase.commit();
    simulation.runFor(Duration.ofMillis(100));
    origin.killProcess();

    recoverFrom(leader);

    assertThat(readSeat(leader)).isEqualTo("sold");
  }

  /**
   * Returns a former leader that has the first submission of a commit, which the next leader has
   * refused. If {@code keepsOrigin}, that commit's origin is a replica, which restarts from an
   * earlier disk; otherwise it is one of the lost voters.
   */
  private SimulatedNode loseVotersThatRefusedACommit(boolean keepsOrigin) {
    startNodes(3);
    SimulatedNode formerLeader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> voters = nodes.stream().filter(node -> !node.equals(formerLeader)).toList();
    if (keepsOrigin) {
      cluster.addNonVoters(1, 0);
    }
    SimulatedNode origin = keepsOrigin ? nodes.getLast() : voters.getFirst();
    waitUntilServing(origin);
    // The first commit opens the origin's session, which needs a record of its own.
    simulation.await(writeSeat(origin, "free"));
    simulation.runFor(SETTLING_TIME);
    origin.saveImage();
    Transaction loser = beginStrict(origin);
    assertThat(loser.get(SEAT_KEY)).asString(UTF_8).isEqualTo("free");
    loser.put(SEAT_KEY, "refused".getBytes(UTF_8));
    nodes.stream()
        .filter(node -> !node.equals(formerLeader))
        .forEach(node -> cluster.getLinks().blockDirection(formerLeader.getHost(), node.getHost()));
    CompletableFuture<LogPosition> refusedCommit = loser.commit();
    simulation.runFor(Duration.ofMillis(100));
    cluster.separateNodes(List.of(formerLeader));
    // The loser's origin sends its commit again only after the winner has committed.
    origin.getProcess().hangThread("origin");
    simulation.await(writeSeat(voters.getLast(), "sold"));
    origin.getProcess().resumeThreads();
    assertThatThrownBy(() -> simulation.await(refusedCommit))
        .isInstanceOfSatisfying(
            TransactionException.class,
            failure ->
                assertThat(failure.getReason()).isEqualTo(TransactionException.Reason.CONFLICT));
    voters.forEach(SimulatedNode::killProcess);
    if (keepsOrigin) {
      origin.killProcess();
      origin.restoreImage(/* isWholeMachine= */ true);
      origin.startProcess();
    }
    cluster.getLinks().unblockAll();
    // A link holds its messages, and a late append of the next leader would truncate the commit.
    voters.forEach(
        voter -> cluster.getLinks().blockDirection(voter.getHost(), formerLeader.getHost()));
    cluster.getRaftChecker().allowFork();
    cluster.getModel().allowDiscardAfter(getEnd(formerLeader).position());
    simulation.runFor(SETTLING_TIME);
    return formerLeader;
  }

  private CompletableFuture<LogPosition> writeSeat(SimulatedNode node, String value) {
    Transaction transaction = beginStrict(node);
    transaction.put(SEAT_KEY, value.getBytes(UTF_8));
    return transaction.commit();
  }

  private String readSeat(SimulatedNode node) {
    waitUntilServing(node);
    simulation.runFor(SETTLING_TIME);
    return new String(beginStrict(node).get(SEAT_KEY), UTF_8);
  }

  private Transaction beginStrict(SimulatedNode node) {
    return simulation.await(node.getCore().getOrigin().begin(new Freshness.Strict()));
  }

  private void restartRepeatedly(SimulatedNode node, int restartCount) {
    for (int i = 0; i < restartCount; i++) {
      node.killProcess();
      node.startProcess();
      waitUntilServing(node);
    }
  }

  /** Returns the first of three voters, whose view has no member that runs. */
  private SimulatedNode restartAfterLossOfKnownMembers(int laterNodeCount) {
    startNodes(3);
    SimulatedNode stale = nodes.getFirst();
    stale.killProcess();
    cluster.addNodes(laterNodeCount, 0);
    simulation.runFor(TIMEOUT);
    nodes.subList(1, 3).forEach(SimulatedNode::killProcess);
    simulation.runFor(SETTLING_TIME);
    stale.setJoinOption(false);
    stale.startProcess();
    simulation.runUntil(() -> stale.getHeldNodeId() != 0, TIMEOUT);
    return stale;
  }

  /** Of two nodes, the second does not vote. */
  private void startNodes(int nodeCount) {
    cluster.markEstablishedNodeFaulted();
    if (nodeCount == 2) {
      cluster.addNodes(1, 0);
      cluster.addNonVoters(1, 0);
    } else {
      cluster.addNodes(nodeCount, 0);
    }
    new Operator(cluster)
        .waitForAll(
            node ->
                node.isServing()
                    && cluster.getRaftChecker().getCommittedVoterNodeIds().size()
                        == (nodeCount == 3 ? 3 : 1),
            "serve");
    simulation.runFor(SETTLING_TIME);
  }

  /** Returns the only one of three voters that runs. It lacks the last commits of the others. */
  private SimulatedNode stopNodesAheadOfSurvivor(int commitCount) {
    startNodes(3);
    SimulatedNode survivor = nodes.getLast();
    survivor.killProcess();
    commitBarriers(nodes.getFirst(), commitCount);
    simulation.runFor(SETTLING_TIME);
    nodes.forEach(SimulatedNode::killProcess);
    survivor.startProcess();
    return survivor;
  }

  private void restartBesideDiscardedLog(SimulatedNode survivor) {
    nodes.get(1).startProcess();
    simulation.runFor(SETTLING_TIME);
    survivor.startProcess();
    waitUntilServing(survivor);
  }

  /** Returns the end of the stopped replica's log. */
  private Cursor restoreVoterBehindReplica() {
    startNodes(2);
    SimulatedNode voter = nodes.getFirst();
    voter.saveImage();
    voter.killProcess();
    voter.startProcess();
    waitUntilServing(voter);
    commitBarriers(voter, 3);
    simulation.runFor(SETTLING_TIME);
    Cursor end = getEnd(nodes.getLast());
    nodes.forEach(SimulatedNode::killProcess);

    confirmOldImage(voter);
    return end;
  }

  private void confirmReplacement(SimulatedNode replacement) {
    simulation.runFor(SETTLING_TIME);
    simulation.await(replacement.runCommand(core -> core.getLifecycle().confirmMove(List.of())));
    waitUntilServing(replacement);
  }

  private void confirmOldImage(SimulatedNode voter) {
    cluster.getRaftChecker().allowFork();
    voter.restoreImage(/* isWholeMachine= */ true);
    voter.startProcess();
    simulation.runFor(SETTLING_TIME);
    simulation.await(voter.runCommand(core -> core.getLifecycle().confirmMove(List.of())));
    waitUntilServing(voter);
  }

  private void purgeBeyond(SimulatedNode node, LogPosition position) {
    ChangeLog log = node.getCore().getChangeLog();
    while (!log.getBounds().orElseThrow().start().position().isAfter(position)) {
      commitBarriers(node, 20);
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  private RecoveryPlan planRecovery(SimulatedNode node) {
    return simulation.await(node.runCommand(core -> core.getConsensus().planRecovery()));
  }

  private void recoverFrom(SimulatedNode node) {
    simulation.runFor(SETTLING_TIME);
    long keptPosition = planRecovery(node).keptPosition();
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    simulation.await(node.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
  }

  private void recoverFrom(SimulatedNode node, InDoubtAction action) {
    long keptPosition = planRecovery(node).getKeptPosition(action);
    simulation.await(
        node.runCommand(
            core ->
                core.getConsensus()
                    .executeRecovery(
                        keptPosition, Optional.of(action), /* shouldVerifyTables= */ true)));
  }

  private Cursor commitBarriers(SimulatedNode node, int barrierCount) {
    Cursor end = getEnd(node);
    for (int i = 0; i < barrierCount; i++) {
      end =
          simulation.await(
              node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
    return end;
  }

  /** Returns the message with which the process exits. */
  private String startUntilRefusal(SimulatedNode node) {
    node.expectRefusal();
    node.startProcess();
    var failure = node.getCore().getLifecycle().getFailure();
    simulation.runUntil(failure::isDone, TIMEOUT);
    node.killProcess();
    return failure.resultNow();
  }

  private void waitUntilServing(SimulatedNode node) {
    assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
  }

  private static Cursor getEnd(SimulatedNode node) {
    return node.getCore().getChangeLog().getState().committed();
  }

  private static boolean hasCommitted(SimulatedNode node, Cursor cursor) {
    return !getEnd(node).position().isBefore(cursor.position())
        && node.getCore().getChangeLog().read(cursor, 0) instanceof ChangeLog.ReadResult.Batches;
  }
}
