package io.turnstile.simulator;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.LogPosition;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects random faults into a cluster, and ends them. A fault occurs at a random time, or waits
 * for the next {@link RaftChecker.Event}: random timing almost never meets the milliseconds in
 * which only the leader knows of a term, a voter change or a commit.
 */
final class FaultInjector {
  /** The kinds of fault. Each simulation uses a random subset, so that rare combinations occur. */
  private enum Fault {
    KILL,
    POWER_LOSS,
    /** SIGTERM, usually with a reboot, and often with an image of the stopped machine. */
    CLEAN_STOP,
    CRASH_DURING_WRITE,
    PAUSE,
    PAUSE_BEYOND_RETENTION,
    SLOW_MACHINE,
    HUNG_THREAD,
    PARTITION,
    BLOCKED_CONNECTIONS,
    LINK_RESET,
    CLOCK_STEP,
    SLOW_LINK,
    CORRUPTING_RELAY,
    FULL_DISK,
    SLOW_DISK,
    IO_ERRORS,
    FAILED_SYNC,
    DAMAGED_FILE,
    EMPTY_DISK,
    OLD_DISK,
    ADDRESS_CHANGE,
    COPIED_DIRECTORY,
    LEADERSHIP_TRANSFER,
    DEMOTION,
    NODE_REMOVAL,
    /** All nodes of the node's zone are cut off together, or lose power. */
    ZONE_ISOLATION,
    ZONE_POWER_LOSS,
    CLUSTER_POWER_LOSS,
    CLUSTER_ADDRESS_CHANGE,
    /** Reads of table files fail on all nodes at once, as when their shared storage fails over. */
    CLUSTER_READ_ERRORS,
    LOST_MAJORITY,
    /** The node is paused beyond the retention, and another returns on a disk from before that. */
    PURGED_MAJORITY,
    /** Two nodes return on old disks at once, while the cluster has five voters. */
    TWO_OLD_DISKS,
    /** Replaces all partitions by one that leaves the node in a minority. */
    ISOLATION,
    ISOLATION_OF_FIRST_LEADER,
    ISOLATION_OF_SECOND_LEADER,
    /** Replaces all partitions by one in which the node receives, but cannot send. */
    OUTBOUND_ISOLATION,
    ISOLATION_AND_RESTART_OF_OTHERS,
    ISOLATION_AND_OLD_DISK_OF_ANOTHER
  }

  private static final Logger logger = LoggerFactory.getLogger(FaultInjector.class);
  private static final Set<Fault> JOINER_FAULTS = EnumSet.range(Fault.KILL, Fault.COPIED_DIRECTORY);
  private static final Set<Fault> CONSENSUS_FAULTS =
      EnumSet.complementOf(
          EnumSet.of(
              Fault.PAUSE_BEYOND_RETENTION,
              Fault.PURGED_MAJORITY,
              Fault.CLUSTER_READ_ERRORS,
              Fault.CLOCK_STEP,
              Fault.SLOW_LINK,
              Fault.CORRUPTING_RELAY));
  private static final List<Fault> TRIGGERED_FAULTS =
      List.of(
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.CLUSTER_POWER_LOSS,
          Fault.ISOLATION,
          Fault.ISOLATION_OF_FIRST_LEADER,
          Fault.ISOLATION_OF_FIRST_LEADER,
          Fault.ISOLATION_AND_RESTART_OF_OTHERS,
          Fault.ISOLATION_AND_OLD_DISK_OF_ANOTHER);
  private static final long SHORT_RETENTION_BYTES = 16 << 10;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Operator operator;
  private final Scenario.Focus focus;
  private final List<Fault> faults;
  private final RepairSchedule repairs;
  private final FaultModel faultModel;
  private final DiskFaults diskFaults;
  private final Map<RaftChecker.Event, Fault> triggers = new EnumMap<>(RaftChecker.Event.class);

  /**
   * Only the last partition's repair heals the network, so that the earlier ones cannot shorten it.
   */
  private int partitionCount;

  FaultInjector(SimulatedCluster cluster, Operator operator) {
    simulation = cluster.getSimulation();
    this.cluster = cluster;
    this.operator = operator;
    focus = cluster.getScenario().focus();
    repairs = new RepairSchedule(simulation, focus == Scenario.Focus.CONSENSUS ? 5_000 : 20_000);
    faultModel = new FaultModel(cluster);
    diskFaults = new DiskFaults(cluster, repairs, faultModel);
    faults =
        Arrays.stream(Fault.values())
            .filter(
                fault -> fault == Fault.KILL || (isApplicable(fault) && simulation.drawChance(0.5)))
            .toList();
    cluster.getRaftChecker().setEventListener(this::handleEvent);
  }

  void injectFault() {
    // Other faults would usually end the sequence early.
    simulation.pollUntil(
        () ->
            !triggers.containsValue(Fault.ISOLATION_OF_SECOND_LEADER)
                && !triggers.containsValue(Fault.OUTBOUND_ISOLATION),
        Duration.ofMillis(1500));
    triggers
        .values()
        .removeAll(List.of(Fault.ISOLATION_OF_SECOND_LEADER, Fault.OUTBOUND_ISOLATION));
    if (focus != Scenario.Focus.JOINERS
        && simulation.drawChance(focus == Scenario.Focus.CONSENSUS ? 0.5 : 0.1)) {
      armTrigger();
      return;
    }
    List<SimulatedNode> runningNodes = cluster.listRunningNodes();
    List<SimulatedNode> joiners = runningNodes.stream().filter(SimulatedNode::isJoining).toList();
    boolean shouldTargetJoiner =
        focus == Scenario.Focus.JOINERS || (!joiners.isEmpty() && simulation.drawChance(0.4));
    List<SimulatedNode> candidates = shouldTargetJoiner ? joiners : runningNodes;
    if (!candidates.isEmpty()) {
      injectFault(simulation.drawElement(faults), simulation.drawElement(candidates));
    }
  }

  void repairAll() {
    triggers.clear();
    simulation.runFor(Duration.ofMillis(10));
    triggers.clear();
    repairs.repairAll();
  }

  private boolean isApplicable(Fault fault) {
    if ((fault == Fault.ZONE_ISOLATION || fault == Fault.ZONE_POWER_LOSS)
        && cluster.getNodes().getFirst().getZone().isEmpty()) {
      return false;
    }
    return ((fault != Fault.PAUSE_BEYOND_RETENTION && fault != Fault.PURGED_MAJORITY)
            || cluster.getScenario().changeLog().retentionBytes() <= SHORT_RETENTION_BYTES)
        && switch (focus) {
          case JOINERS -> JOINER_FAULTS.contains(fault);
          case CONSENSUS, MINORITY -> CONSENSUS_FAULTS.contains(fault);
          case ALL -> true;
        };
  }

  /** Chooses a fault for the next event of a random kind, and usually provokes that event. */
  private void armTrigger() {
    RaftChecker.Event event =
        simulation.drawElement(
            List.of(
                RaftChecker.Event.ELECTION,
                RaftChecker.Event.VOTER_CHANGE,
                RaftChecker.Event.COMMIT));
    triggers.put(event, simulation.drawElement(TRIGGERED_FAULTS));
    Optional<SimulatedNode> leader = cluster.getRaftChecker().findLastLeader();
    if (leader.isPresent() && event == RaftChecker.Event.ELECTION) {
      injectFault(
          simulation.drawElement(
              List.of(Fault.LEADERSHIP_TRANSFER, Fault.ISOLATION, Fault.CLUSTER_POWER_LOSS)),
          leader.get());
    } else if (leader.isPresent() && event == RaftChecker.Event.VOTER_CHANGE) {
      injectFault(Fault.DEMOTION, leader.get());
    }
  }

  private void handleEvent(RaftChecker.Event event, SimulatedNode leader) {
    Fault fault = triggers.remove(event);
    if (fault == null) {
      return;
    }
    simulation.countEvent("triggeredFaults." + event);
    Duration delay = Duration.ZERO;
    // Figure 3.7 of the dissertation: two leaders leave conflicting entries behind, and the third
    // fails after it has replicated the older one.
    switch (fault) {
      case ISOLATION_OF_FIRST_LEADER ->
          triggers.put(RaftChecker.Event.ELECTION, Fault.ISOLATION_OF_SECOND_LEADER);
      case ISOLATION_OF_SECOND_LEADER ->
          triggers.put(RaftChecker.Event.PARTIAL_CATCH_UP, Fault.OUTBOUND_ISOLATION);
      case OUTBOUND_ISOLATION -> {}
      default -> {
        if (simulation.drawChance(0.4)) {
          // This lets some of the leader's messages arrive.
          delay = simulation.drawDuration(0.2, 9);
        }
        if (simulation.drawChance(0.6)) {
          triggers.put(RaftChecker.Event.ELECTION, simulation.drawElement(TRIGGERED_FAULTS));
        }
      }
    }
    simulation.schedule(delay, () -> injectFault(fault, leader));
  }

  private void injectFault(Fault fault, SimulatedNode node) {
    if (!node.isStarted()) {
      return;
    }
    simulation.labelLogEntries("faults");
    logger.info("fault={} host={}", fault, node);
    simulation.countEvent("fault." + fault);
    simulation.countEvent("faultInPhase." + node.getStatus().orElseThrow().phase());
    node.markFaulted();
    if (focus != Scenario.Focus.JOINERS) {
      cluster.markEstablishedNodeFaulted();
    }
    SimulatedProcess process = node.getProcess();
    SimulatedNetwork network = node.getNetwork();
    switch (fault) {
      case KILL -> repairs.stopNode(node);
      case POWER_LOSS -> repairs.cutPower(node);
      case CLEAN_STOP -> stopCleanly(node);
      case CRASH_DURING_WRITE -> crashDuringWrite(node);
      case PAUSE -> {
        process.setPaused(true);
        repairs.scheduleRepair(() -> process.setPaused(false));
      }
      case PAUSE_BEYOND_RETENTION -> pauseBeyondRetention(node);
      case PARTITION -> partitionNode(node);
      case BLOCKED_CONNECTIONS -> {
        if (simulation.drawChance(0.5)) {
          cluster.getLinks().blockConnectionsTo(node.getHost());
        } else {
          cluster.getLinks().blockConnectionsFrom(node.getHost());
        }
        scheduleHealing(simulation.drawDuration(20, 20_000));
      }
      case SLOW_MACHINE -> {
        process.setMaxStall(simulation.drawDuration(20, 1500));
        repairs.scheduleRepair(() -> process.setMaxStall(Duration.ZERO));
      }
      case HUNG_THREAD -> {
        logger.info("hungThread={}", process.hangRandomThread());
        repairs.scheduleRepair(process::resumeThreads);
      }
      case LINK_RESET -> network.resetConnections();
      case CLOCK_STEP ->
          process.stepClock(Duration.ofMinutes(simulation.drawChance(0.5) ? -10 : 10));
      case SLOW_LINK -> {
        network.setBulkBytesPerSecond(300);
        repairs.scheduleRepair(
            () -> network.setBulkBytesPerSecond(cluster.getScenario().bulkBytesPerSecond()));
      }
      case CORRUPTING_RELAY -> {
        network.setCorruptionProbability(simulation.drawElement(List.of(0.1, 1.0)));
        repairs.scheduleRepair(() -> network.setCorruptionProbability(0));
      }
      case FULL_DISK -> diskFaults.fillDisk(node);
      case SLOW_DISK -> diskFaults.slowDownDisk(node);
      case IO_ERRORS -> diskFaults.injectIoErrors(node);
      case FAILED_SYNC -> diskFaults.failOneSync(node);
      case DAMAGED_FILE -> diskFaults.damageFile(node);
      case EMPTY_DISK -> diskFaults.wipeDisk(node);
      case OLD_DISK -> diskFaults.saveOrRestoreImage(node);
      case ADDRESS_CHANGE -> diskFaults.changeAddress(node);
      case COPIED_DIRECTORY -> diskFaults.copyDirectory(node);
      case LEADERSHIP_TRANSFER -> operator.transferLeadership();
      case DEMOTION -> operator.demoteVoters();
      case NODE_REMOVAL -> {
        if (faultModel.tryAdmitLoss(node)) {
          operator.removeNode(node);
        }
      }
      case ZONE_ISOLATION -> {
        cluster.separateNodes(cluster.listZoneNodes(node.getZone()));
        scheduleHealing(simulation.drawDuration(1000, 20_000));
      }
      case ZONE_POWER_LOSS -> cluster.listZoneNodes(node.getZone()).forEach(repairs::cutPower);
      case CLUSTER_POWER_LOSS -> cluster.getNodes().forEach(repairs::cutPower);
      case CLUSTER_ADDRESS_CHANGE -> {
        diskFaults.changeAllAddresses();
        restoreService();
      }
      case CLUSTER_READ_ERRORS -> cluster.listRunningNodes().forEach(diskFaults::failTableReads);
      case TWO_OLD_DISKS -> restoreTwoImages();
      case LOST_MAJORITY -> loseMajority(node);
      case PURGED_MAJORITY -> purgeLogOfTwoNodes(node);
      case ISOLATION, ISOLATION_OF_FIRST_LEADER, ISOLATION_OF_SECOND_LEADER -> isolateNode(node);
      case OUTBOUND_ISOLATION -> {
        cluster.getLinks().unblockAll();
        cluster
            .getNodes()
            .forEach(other -> cluster.getLinks().blockDirection(node.getHost(), other.getHost()));
        scheduleHealing(simulation.drawDuration(1000, 10_000));
      }
      case ISOLATION_AND_RESTART_OF_OTHERS -> isolateNode(node).forEach(this::restartAtOnce);
      case ISOLATION_AND_OLD_DISK_OF_ANOTHER -> restoreMostAdvancedNode(isolateNode(node));
    }
  }

  private void stopCleanly(SimulatedNode node) {
    if (node.stopCleanly()) {
      simulation.countEvent("witnessedStops");
      if (simulation.drawChance(0.5)) {
        node.saveImageUnconditionally();
      }
    }
    repairs.stopNode(node);
    if (simulation.drawChance(0.8)) {
      node.getMachine().loseExactMarks();
    }
  }

  private void crashDuringWrite(SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    boolean losesPower = simulation.drawChance(0.7);
    process.crashAfterDiskChanges(
        simulation.getRandom().nextInt(30), () -> node.restartAfterExit(process, losesPower));
    repairs.scheduleRepair(
        Duration.ofSeconds(3), () -> process.crashAfterDiskChanges(Long.MAX_VALUE, () -> {}));
  }

  /** Pauses a node until the others have purged its position. */
  private void pauseBeyondRetention(SimulatedNode node) {
    LogPosition position = cluster.getModel().getCommittedPosition();
    SimulatedProcess process = node.getProcess();
    process.setPaused(true);
    boolean isPurged =
        simulation.pollUntil(
            () ->
                cluster.listRunningNodes().stream()
                    .filter(other -> !other.equals(node))
                    .flatMap(other -> other.getCore().getChangeLog().getBounds().stream())
                    .allMatch(bounds -> bounds.start().position().isAfter(position)),
            MAX_PAUSE);
    if (isPurged) {
      simulation.countEvent("purgedDuringPause");
    }
    process.setPaused(false);
  }

  private void purgeLogOfTwoNodes(SimulatedNode pausedNode) {
    restoreService();
    SimulatedNode restoredNode = simulation.drawElement(cluster.getNodes());
    if (pausedNode.isStarted() && restoredNode.isStarted() && !restoredNode.equals(pausedNode)) {
      restoredNode.saveImage();
      pauseBeyondRetention(pausedNode);
      if (restoredNode.isStarted()) {
        diskFaults.saveOrRestoreImage(restoredNode);
      }
    }
  }

  /**
   * No other fault may overlap, because a third voter that is unreachable would complete a
   * majority.
   */
  private void restoreTwoImages() {
    restoreService();
    operator.waitForAll(SimulatedNode::isServing, "serve");
    List<SimulatedNode> restoredNodes =
        cluster.getNodes().stream()
            .filter(SimulatedNode::hasImage)
            .sorted(Comparator.comparingLong(SimulatedNode::getImageNanos))
            .limit(2)
            .toList();
    if (restoredNodes.size() < 2 || !faultModel.canTwoVotersLoseData()) {
      return;
    }
    simulation.countEvent("restoredImagePairs");
    List<SimulatedNode> otherNodes =
        cluster.getNodes().stream().filter(node -> !restoredNodes.contains(node)).toList();
    for (SimulatedNode node : restoredNodes) {
      node.markFaulted();
      node.killProcess();
      node.restoreImage(simulation.drawChance(0.5));
      node.startProcess();
    }
    if (simulation.drawChance(0.6)) {
      cluster.separateNodes(restoredNodes);
      simulation.runFor(simulation.drawDuration(4000, 15_000));
      cluster.getLinks().unblockAll();
    } else if (cluster.getScenario().consensusTuning().equals(ConsensusTuning.DEFAULT)) {
      // A shorter grace period would count a restarting voter as unreachable.
      otherNodes.forEach(this::restartAtOnce);
    }
    operator.waitForAll(SimulatedNode::isServing, "serve");
    LogPosition position = cluster.getModel().getCommittedPosition();
    operator.waitForAll(
        node ->
            node.isServing()
                && !node.getCore().getChangeLog().getDurablePosition().isBefore(position),
        "sync their logs");
  }

  private void restartAtOnce(SimulatedNode node) {
    node.killProcess();
    node.losePower();
    node.startProcess();
  }

  private void restoreMostAdvancedNode(List<SimulatedNode> nodes) {
    nodes.stream()
        .filter(node -> node.isStarted() && node.hasImage())
        .max(
            Comparator.comparing(node -> node.getCore().getChangeLog().getState().syncedPosition()))
        .ifPresent(diskFaults::saveOrRestoreImage);
  }

  /** Wipes a majority of the voters and some other nodes, but not {@code survivor}. */
  private void loseMajority(SimulatedNode survivor) {
    restoreService();
    List<SimulatedNode> lostNodes = new ArrayList<>(cluster.getNodes());
    lostNodes.removeIf(node -> node.equals(survivor) || simulation.drawChance(0.25));
    for (SimulatedNode node : cluster.getNodes()) {
      if (!lostNodes.contains(node) && simulation.drawChance(0.7)) {
        cluster.getLinks().isolateHost(node.getHost());
      }
    }
    simulation.runFor(simulation.drawDuration(1, 1000));
    // The survivor must keep an intact copy.
    if (survivor.isServing() && !survivor.getDisk().hasFailedSync()) {
      for (SimulatedNode node : lostNodes) {
        repairs.stopNode(node);
        node.wipeDisk();
      }
      operator.acceptLoss();
    }
    cluster.getLinks().unblockAll();
    restoreService();
  }

  private void restoreService() {
    repairAll();
    operator.restoreWrites();
  }

  /** Cuts {@code node} and a few others off in both directions, and returns the rest. */
  private List<SimulatedNode> isolateNode(SimulatedNode node) {
    cluster.getLinks().unblockAll();
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    List<SimulatedNode> side = new ArrayList<>(List.of(node));
    List<SimulatedNode> rest = new ArrayList<>();
    int spareVoterCount = (voterNodeIds.size() - 1) / 2 - 1;
    for (SimulatedNode other : cluster.getNodes()) {
      if (!other.equals(node)) {
        boolean isVoter = voterNodeIds.contains(other.getLastNodeId());
        boolean isInside =
            isVoter
                ? simulation.drawChance(0.2) && spareVoterCount-- > 0
                : simulation.drawChance(0.6);
        (isInside ? side : rest).add(other);
      }
    }
    cluster.separateNodes(side);
    scheduleHealing(simulation.drawDuration(1000, 10_000));
    return rest;
  }

  private void partitionNode(SimulatedNode node) {
    List<SimulatedNode> side =
        cluster.getNodes().stream()
            .filter(
                other ->
                    other.equals(node)
                        || (focus != Scenario.Focus.JOINERS && simulation.drawChance(0.2)))
            .toList();
    int directions = simulation.getRandom().nextInt(3);
    boolean isPartial = simulation.drawChance(0.3);
    for (SimulatedNode inside : side) {
      for (SimulatedNode outside : cluster.getNodes()) {
        if (!side.contains(outside) && (!isPartial || simulation.drawChance(0.5))) {
          if (directions != 0) {
            cluster.getLinks().blockDirection(inside.getHost(), outside.getHost());
          }
          if (directions != 1) {
            cluster.getLinks().blockDirection(outside.getHost(), inside.getHost());
          }
        }
      }
    }
    scheduleHealing(simulation.drawDuration(20, 20_000));
  }

  private void scheduleHealing(Duration delay) {
    int partitionNumber = ++partitionCount;
    repairs.scheduleRepair(
        delay,
        () -> {
          if (partitionNumber == partitionCount) {
            cluster.getLinks().unblockAll();
          }
        });
  }
}
