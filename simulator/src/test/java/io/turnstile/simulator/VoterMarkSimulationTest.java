package io.turnstile.simulator;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.VoteKind;
import io.turnstile.consensus.core.ConsensusProtocol.VoteRequest;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters restart while the others alone are no majority. Barriers stand for transactions. */
final class VoterMarkSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  /** Less than the leaderless time and the two polls of a gate without evidence. */
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              4096,
              1e6,
              ChangeLogConfiguration.createDefault(1 << 30),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void rollingRestartBesideDeadVotersNeedsNoOperator(int voterCount, boolean isCleanReboot) {
    List<SimulatedNode> voters = startVoters(voterCount, /* clientCount= */ 1);
    voters.subList(0, voterCount / 2).forEach(SimulatedNode::killProcess);
    simulation.runFor(SETTLING_TIME);

    for (SimulatedNode node : voters.subList(voterCount / 2, voterCount)) {
      if (isCleanReboot) {
        assertThat(node.stopCleanly()).isTrue();
        node.rebootMachine();
      } else {
        node.killProcess();
      }
      simulation.runFor(Duration.ofSeconds(20));
      node.startProcess();
      waitUntilServing(node, RESTART_TIMEOUT);
      simulation.runFor(SETTLING_TIME);
    }
  }

  /**
   * The leader can fail while another voter drains its clients, after its transfer of leadership.
   */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void stopDuringOrAfterAFailoverIsWitnessed(boolean isElected, boolean isOldLeaderSilent) {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 1);
    SimulatedNode oldLeader = voters.getFirst();
    if (isOldLeaderSilent) {
      oldLeader.getProcess().setPaused(true);
    } else {
      oldLeader.killProcess();
    }
    if (isElected) {
      simulation.runUntil(
          () -> cluster.findLeader().filter(not(oldLeader::equals)).isPresent(), TIMEOUT);
    }
    SimulatedNode stopped = isElected ? cluster.findLeader().orElseThrow() : voters.getLast();

    boolean isWitnessed =
        simulation.await(stopped.runCommand(core -> core.getConsensus().stopVoting()));

    assertThat(isWitnessed).isTrue();
    stopped.killProcess();
    stopped.rebootMachine();
    stopped.startProcess();
    waitUntilServing(stopped, TIMEOUT);
  }

  @Test
  @WithDefect(Defect.NO_STOP_FILE)
  void cleanRebootBesideADeadVoterNeedsTheOperatorWithoutTheStopFile() {
    assertThatThrownBy(() -> rollingRestartBesideDeadVotersNeedsNoOperator(3, true))
        .hasMessageContaining("recovery gate: no answer");
  }

  @Test
  void majorityThatIsKilledAtOnceBesideADeadVoterNeedsAConfirmation() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 1);
    voters.forEach(SimulatedNode::killProcess);

    voters.subList(1, 3).forEach(SimulatedNode::startProcess);

    checkNoLeaderIsElected();
    assertThat(voters.getLast().describeState())
        .contains("turnstile node confirm-disks", "no voter with an open gate");
    assertThat(confirmDisks(voters.getLast())).hasSize(2);
    waitUntilServing(voters.getLast(), Duration.ofSeconds(8));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void restartOfAllVotersNeedsNoOperator(int voterCount) {
    List<SimulatedNode> voters = startVoters(voterCount, /* clientCount= */ 1);
    voters.forEach(SimulatedNode::killProcess);

    voters.forEach(SimulatedNode::startProcess);

    voters.forEach(voter -> waitUntilServing(voter, Duration.ofSeconds(8)));
  }

  @Test
  void oneRunningVoterOfFiveOpensTheGatesOfTwoRestartedOnes() {
    List<SimulatedNode> voters = startVoters(5, /* clientCount= */ 1);
    voters.subList(0, 4).forEach(SimulatedNode::killProcess);

    voters.subList(2, 4).forEach(SimulatedNode::startProcess);

    voters.subList(2, 4).forEach(voter -> waitUntilServing(voter, RESTART_TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementThatRestartsDuringItsPromotionStopsNoWrites(boolean isRebooted) {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    voters.getLast().killProcess();
    cluster.addNodes(1, 0);
    SimulatedNode replacement = cluster.getNodes().getLast();
    SimulatedNode leader = voters.getFirst();
    simulation.runUntil(() -> getVoterNodeIds(leader).size() == 4, TIMEOUT);
    replacement.killProcess();
    if (isRebooted) {
      replacement.rebootMachine();
    }
    simulation.runFor(SETTLING_TIME);

    replacement.startProcess();

    waitUntilServing(replacement, Duration.ofSeconds(8));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskWaitsBesideALaggingVoterAndRefusesAConfirmation(boolean isRebooted) {
    List<SimulatedNode> voters =
        restoreHolderOfBareMajorityCommit(isRebooted, /* isWholeMachine= */ false);

    checkNoLeaderIsElected();
    assertThat(voters.get(1).describeState().contains("this disk is old")).isEqualTo(!isRebooted);
    assertThatThrownBy(() -> confirmDisks(voters.getLast()))
        .hasMessageContaining(
            "nodeId=%d has an old or damaged disk", voters.get(1).getHeldNodeId());
    checkNoLeaderIsElected();

    voters.getFirst().startProcess();
    voters.forEach(voter -> waitUntilServing(voter, TIMEOUT));
  }

  /** The image of the machine has no mark that shows the disk to be old. */
  @Test
  void oldMachineImageWaitsBesideALaggingVoter() {
    List<SimulatedNode> voters =
        restoreHolderOfBareMajorityCommit(/* isRebooted= */ true, /* isWholeMachine= */ true);

    checkNoLeaderIsElected();

    voters.getFirst().startProcess();
    voters.forEach(voter -> waitUntilServing(voter, TIMEOUT));
  }

  @Test
  @WithDefect(Defect.MARK_WITHOUT_ENTRY)
  void oldDiskLosesACommitIfItsLogNeedNotReachTheMark() {
    restoreHolderOfBareMajorityCommit(/* isRebooted= */ false, /* isWholeMachine= */ false);

    assertThatThrownBy(this::checkNoLeaderIsElected).hasMessageContaining("leader completeness");
  }

  @Test
  @WithDefect(Defect.GATED_VOTER_IS_CURRENT)
  void oldDiskLosesACommitIfAPollCountsGatedVotersAsCurrent() {
    restoreHolderOfBareMajorityCommit(/* isRebooted= */ true, /* isWholeMachine= */ true);

    assertThatThrownBy(this::checkNoLeaderIsElected).hasMessageContaining("leader completeness");
  }

  @Test
  void voterOnAnOldDiskRemembersItsVote() {
    assertThat(tryVoteTwiceInOneTerm()).isFalse();
  }

  @Test
  @WithDefect(Defect.MARK_WITHOUT_VOTE)
  void voterOnAnOldDiskVotesTwiceWithoutTheMarkedVote() {
    assertThat(tryVoteTwiceInOneTerm()).isTrue();
  }

  @Test
  void imageOfACleanStopOpensNoGateAfterItsFirstUse() {
    SimulatedNode restored = restoreImageOfCleanStop();

    simulation.runFor(TIMEOUT);

    assertThat(restored.describeState()).contains("recovery gate: no answer");
  }

  @Test
  @WithDefect(Defect.REUSABLE_STOP_TOKEN)
  void imageOfACleanStopOpensTheGateAgainWithAReusableToken() {
    SimulatedNode restored = restoreImageOfCleanStop();

    waitUntilServing(restored, TIMEOUT);
  }

  /** The witness still holds the token, so an image of the stop could open the gate again. */
  @Test
  void markOfACleanStopWaitsForOneOfItsWitnesses() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    SimulatedNode witness = voters.getFirst();
    SimulatedNode stopped = voters.get(1);
    cluster.separateNodes(List.of(voters.getLast()));
    assertThat(stopped.stopCleanly()).isTrue();
    cluster.getLinks().unblockAll();
    cluster.separateNodes(List.of(witness));
    stopped.startProcess();

    checkNoLeaderIsElected();

    assertThat(stopped.describeState()).contains("turnstile node confirm-disks");
    assertThat(confirmDisks(stopped)).hasSize(2);
    waitUntilServing(stopped, TIMEOUT);
  }

  /** The copy has committed with the leader, and the third voter knows only of its start. */
  @Test
  void markOpensNoGateAfterTheNodeHasRunOnAnotherMachine() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    SimulatedNode original = voters.get(1);
    original.killProcess();
    SimulatedNode replacement = original.startReplacement();
    waitUntilServing(replacement, TIMEOUT);
    simulation.runFor(SETTLING_TIME);
    voters.getLast().killProcess();
    commitBarriers(voters.getFirst());
    voters.getFirst().killProcess();
    replacement.killProcess();

    original.startProcess();
    voters.getLast().startProcess();

    checkNoLeaderIsElected();
    assertThat(original.describeState()).contains("has run since its voter mark");
  }

  @Test
  void formerVotersElectNoLeaderBesideTheSurvivorOfARecovery() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    List<SimulatedNode> formerVoters = voters.subList(0, 2);
    recoverWithout(formerVoters, voters.getLast());
    long electionCount = getElectionCount();

    formerVoters.forEach(SimulatedNode::startProcess);
    simulation.runFor(TIMEOUT);

    assertThat(getElectionCount()).isEqualTo(electionCount);
  }

  /** Their start equals one beside a dead voter. See journal/voter-mark.md. */
  @Test
  void formerVotersElectNoLeaderWhileTheSurvivorOfARecoveryIsPaused() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    List<SimulatedNode> formerVoters = voters.subList(0, 2);
    recoverWithout(formerVoters, voters.getLast());
    voters.getLast().getProcess().setPaused(true);
    cluster.getRaftChecker().allowFork();

    formerVoters.forEach(SimulatedNode::startProcess);
    boolean hasLeader =
        simulation.pollUntil(
            () ->
                formerVoters.stream()
                    .anyMatch(node -> node.getCore().getConsensus().getStatus().isLeader()),
            TIMEOUT);

    assertThat(hasLeader).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void pausedSurvivorsOfARecoveryCommitAgainAfterTheFormerVotersRestart(int voterCount) {
    List<SimulatedNode> voters = startVoters(voterCount, /* clientCount= */ 0);
    List<SimulatedNode> formerVoters = voters.subList(0, voterCount / 2 + 1);
    List<SimulatedNode> survivors = voters.subList(voterCount / 2 + 1, voterCount);
    recoverWithout(formerVoters, survivors.getLast());
    commitBarriers(survivors.getLast());
    survivors.forEach(survivor -> survivor.getProcess().setPaused(true));

    formerVoters.forEach(SimulatedNode::startProcess);

    checkNoLeaderIsElected();
    survivors.forEach(survivor -> survivor.getProcess().setPaused(false));
    simulation.runFor(TIMEOUT);
    survivors.forEach(survivor -> waitUntilServing(survivor, TIMEOUT));
    commitBarriers(survivors.getLast());
  }

  @Test
  @WithDefect(Defect.MARK_WITHOUT_OPEN_GATE)
  void formerVotersElectALeaderIfClosedGatesSufficeToAcceptAMark() {
    assertThatThrownBy(this::formerVotersElectNoLeaderWhileTheSurvivorOfARecoveryIsPaused)
        .hasMessageContaining("to be false but was true");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void confirmationAfterAPowerLossKeepsTheVotersAndTheHistory(int voterCount) {
    List<SimulatedNode> voters = startVoters(voterCount, /* clientCount= */ 1);
    List<Integer> voterNodeIds = getVoterNodeIds(voters.getFirst());
    List<SimulatedNode> survivors = voters.subList(voterCount / 2, voterCount);
    voters.forEach(VoterMarkSimulationTest::cutPower);
    survivors.forEach(SimulatedNode::startProcess);
    checkNoLeaderIsElected();
    assertThat(survivors)
        .allMatch(node -> node.describeState().contains("turnstile node confirm-disks"));

    assertThat(confirmDisks(survivors.getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            survivors.stream().map(SimulatedNode::getHeldNodeId).toList());

    survivors.forEach(node -> waitUntilServing(node, Duration.ofSeconds(8)));
    assertThat(confirmDisks(survivors.getFirst())).isEmpty();
    voters.forEach(SimulatedNode::startProcess);
    voters.forEach(node -> waitUntilServing(node, TIMEOUT));
    assertThat(getVoterNodeIds(voters.getFirst())).isEqualTo(voterNodeIds);
    assertThat(voters.getFirst().getCore().getChangeLog().getRecoveryCount()).isZero();
  }

  @Test
  void confirmationNeedsAMajority() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    voters.forEach(VoterMarkSimulationTest::cutPower);
    SimulatedNode survivor = voters.getLast();
    survivor.startProcess();
    simulation.runFor(SETTLING_TIME);

    assertThat(survivor.describeState()).contains("turnstile recover").doesNotContain("confirm");
    assertThatThrownBy(() -> confirmDisks(survivor)).hasMessageContaining("turnstile recover");
    voters.getFirst().startProcess();
    checkNoLeaderIsElected();
  }

  /** Returns the dead leader, the restored voter, and the voter that lacks the commit. */
  private List<SimulatedNode> restoreHolderOfBareMajorityCommit(
      boolean isRebooted, boolean isWholeMachine) {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    SimulatedNode restored = voters.get(1);
    restored.saveImage();
    // The lagging voter keeps its open gate, so only the old log keeps the mark from counting.
    cluster.separateNodes(List.of(voters.getLast()));
    commitBarriers(voters.getFirst());
    voters.subList(0, 2).forEach(SimulatedNode::killProcess);
    simulation.runFor(TIMEOUT);
    cluster.getLinks().unblockAll();
    restored.restoreImage(isWholeMachine);
    if (isRebooted) {
      restored.rebootMachine();
    }
    restored.startProcess();
    return voters;
  }

  /** The first boot ends before an election, so the witness's term does not change. */
  private SimulatedNode restoreImageOfCleanStop() {
    List<SimulatedNode> voters = startVoters(3, /* clientCount= */ 0);
    SimulatedNode restored = voters.get(1);
    voters.getLast().killProcess();
    assertThat(restored.stopCleanly()).isTrue();
    restored.saveImageUnconditionally();
    restored.rebootMachine();
    restored.startProcess();
    simulation.runUntil(() -> restored.getMachine().hasExactMark(), TIMEOUT);
    restored.killProcess();
    restored.restoreImage(/* isWholeMachine= */ true);
    restored.startProcess();
    return restored;
  }

  /** The voter's log does not change after its image, so only its vote file is old. */
  private boolean tryVoteTwiceInOneTerm() {
    List<SimulatedNode> voters = startVoters(5, /* clientCount= */ 0);
    SimulatedNode voter = voters.getLast();
    voter.saveImage();
    voters.subList(0, 3).forEach(SimulatedNode::killProcess);
    assertThat(requestVote(voter, voters.get(0))).isTrue();
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ false);
    // Without its mark this node accepts the voter's, but grants no vote, so no election begins.
    cutPower(voters.get(2));
    voters.get(2).startProcess();
    voter.startProcess();
    simulation.runFor(SETTLING_TIME);
    assertThat(voter.describeState()).contains("no leader");
    return requestVote(voter, voters.get(1));
  }

  private boolean requestVote(SimulatedNode voter, SimulatedNode candidate) {
    var request =
        new VoteRequest(
            voter.getHeldNodeId(),
            candidate.getLastNodeId(),
            VoteKind.VOTE,
            /* term= */ 100,
            EntryId.getLast(voter.getCore().getChangeLog().getState()));
    return simulation
        .await(
            voter.runCommand(
                _ ->
                    voter
                        .getNetwork()
                        .call(voter.getAddress(), ConsensusProtocol.VOTE, request, TIMEOUT)))
        .isGranted();
  }

  /** Returns the voters, the leader first. */
  private List<SimulatedNode> startVoters(int voterCount, int clientCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(voterCount, clientCount);
    new Operator(cluster)
        .waitForAll(
            node ->
                node.isServing()
                    && cluster.getRaftChecker().getCommittedVoterNodeIds().size() == voterCount,
            "serve");
    simulation.runFor(SETTLING_TIME);
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> voters = new ArrayList<>(cluster.getNodes());
    voters.sort(Comparator.comparing(node -> !node.equals(leader)));
    return voters;
  }

  private void commitBarriers(SimulatedNode node) {
    for (int i = 0; i < 5; i++) {
      simulation.await(node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
  }

  private List<Integer> confirmDisks(SimulatedNode node) {
    return simulation.await(node.runCommand(core -> core.getConsensus().confirmDisks()));
  }

  private void checkNoLeaderIsElected() {
    long electionCount = getElectionCount();
    simulation.runFor(TIMEOUT);
    assertThat(getElectionCount()).isEqualTo(electionCount);
  }

  private void recoverWithout(List<SimulatedNode> formerVoters, SimulatedNode survivor) {
    formerVoters.forEach(SimulatedNode::killProcess);
    simulation.runFor(SETTLING_TIME);
    long keptPosition =
        simulation
            .await(survivor.runCommand(core -> core.getConsensus().planRecovery()))
            .keptPosition();
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    simulation.await(
        survivor.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
  }

  private long getElectionCount() {
    return simulation.getCounts().get("raft.ELECTION");
  }

  private void waitUntilServing(SimulatedNode node, Duration timeout) {
    assertThat(simulation.pollUntil(node::isServing, timeout)).as(node::describeState).isTrue();
  }

  private static void cutPower(SimulatedNode node) {
    node.killProcess();
    node.getDisk().losePower();
    node.rebootMachine();
  }

  private static List<Integer> getVoterNodeIds(SimulatedNode node) {
    return Quorums.getNodeIds(node.getCore().getChangeLog().getState().voters());
  }
}
