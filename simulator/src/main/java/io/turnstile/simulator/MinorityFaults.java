package io.turnstile.simulator;

import io.turnstile.consensus.core.Quorums;
import io.turnstile.testing.InvariantViolation;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a minority of the voters faults that persist, restarts other nodes, and requires that every
 * client of every healthy node keeps committing. The operator acts only if too few voters answer a
 * poll, and restarted voters have lost their marks or include all healthy ones. It then only
 * confirms the disks.
 */
final class MinorityFaults {
  private enum Fault {
    KILL,
    PAUSE,
    FULL_DISK,

    LOW_DISK_SPACE,
    WRITE_ERRORS,
    LOG_WRITE_ERRORS,
    LOG_READ_ERRORS,
    SLOW_DISK,
    HUNG_WORKERS,
    HUNG_THREAD,
    SLOW_MACHINE,
    INBOUND_PACKET_LOSS,
    OUTBOUND_PACKET_LOSS,
    PARTIAL_PARTITION,
    NO_INBOUND_CONNECTIONS,
    NO_OUTBOUND_CONNECTIONS;

    /** Slow clients may delay the others through their locks. */
    boolean slowsClients() {
      return this == SLOW_DISK || this == SLOW_MACHINE;
    }
  }

  /** What happens to the healthy nodes. */
  private enum Disruption {
    NONE,
    TRANSFER,
    RESTART_OF_LEADER,
    RESTART_OF_ONE,
    CLEAN_REBOOT_OF_ONE,
    RESTART_OF_TWO,
    RESTART_OF_ALL,
    /** The leader's log then ends with batches that no other has. */
    RESTART_OF_ALL_WITH_LEADER_LAST,
    RESTART_OF_ALL_ON_SLOW_DISKS
  }

  private static final Logger logger = LoggerFactory.getLogger(MinorityFaults.class);
  private static final Path LOG_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("log");
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROGRESS_CHECK_COUNT = 2;
  private static final Duration LOCK_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SLOW_CLIENT_TIMEOUT = Duration.ofMinutes(20);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Operator operator;
  private final Map<SimulatedNode, Fault> faults = new LinkedHashMap<>();

  /** Whether the restarts lose the voter marks, as a power loss does. */
  private boolean losesMarks;

  /** Whether all healthy voters were down at once, so that none has an open gate. */
  private boolean haveAllHealthyVotersRestarted;

  private boolean isConfirmationAllowed;

  MinorityFaults(SimulatedCluster cluster, Operator operator) {
    simulation = cluster.getSimulation();
    this.cluster = cluster;
    this.operator = operator;
  }

  /** Injects the faults, checks progress, and then restarts the faulty nodes without them. */
  void runScenario() {
    cluster.markEstablishedNodeFaulted();
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    List<SimulatedNode> voters = new ArrayList<>(cluster.getNodes());
    voters.removeIf(node -> !voterNodeIds.contains(node.getLastNodeId()));
    Disruption disruption = Disruption.NONE;
    if (voters.size() == 3 && cluster.getNodes().size() == 4 && simulation.drawChance(0.3)) {
      killLeaderDuringReplacement(voters);
    } else {
      disruption = injectRandomFaults(voters);
    }
    for (int i = 0; i < PROGRESS_CHECK_COUNT; i++) {
      simulation.runFor(Duration.ofSeconds(1));
      checkProgress(disruption);
    }
    cluster.getLinks().unblockAll();
    for (SimulatedNode node : faults.keySet()) {
      node.killProcess();
      node.getDisk().setFull(false);
      node.getDisk().clearErrors();
      node.startProcess();
    }
  }

  /** Runs a combination that few seeds draw, in a cluster whose nodes all vote. */
  void runCleanRebootBesideDeadVoter() {
    cluster.markEstablishedNodeFaulted();
    faults.put(simulation.drawElement(cluster.getNodes()), Fault.KILL);
    faults.forEach(this::injectFault);
    simulation.runFor(simulation.drawDuration(10, 20_000));
    disruptNodes(Disruption.CLEAN_REBOOT_OF_ONE, listHealthyNodes());
    simulation.runFor(Duration.ofSeconds(1));
    checkProgress(Disruption.CLEAN_REBOOT_OF_ONE);
  }

  /** The leader dies once a follower has the change that removes a dead voter from four. */
  private void killLeaderDuringReplacement(List<SimulatedNode> voters) {
    SimulatedNode first = simulation.drawElement(voters);
    faults.put(first, Fault.KILL);
    injectFault(first, Fault.KILL);
    simulation.runUntil(
        () ->
            cluster.listRunningNodes().stream()
                    .filter(
                        node ->
                            !Quorums.contains(
                                node.getCore().getChangeLog().getState().voters(),
                                first.getLastNodeId()))
                    .count()
                > 1,
        PROGRESS_TIMEOUT);
    faults.put(getLeader(), Fault.KILL);
    injectFault(getLeader(), Fault.KILL);
  }

  private Disruption injectRandomFaults(List<SimulatedNode> voters) {
    drawFault(simulation.drawChance(0.6) ? getLeader() : simulation.drawElement(voters));
    if (voters.size() == 5 && simulation.drawChance(0.2)) {
      drawFault(simulation.drawElement(cluster.getNodes()));
    }
    // Without evidence, a poll needs answers from four of five voters, or from all of three.
    long silentCount =
        faults.values().stream()
            .filter(fault -> fault != Fault.FULL_DISK && fault != Fault.LOW_DISK_SPACE)
            .count();
    Disruption disruption = simulation.drawElement(List.of(Disruption.values()));
    losesMarks = simulation.drawChance(0.5);
    boolean lacksPollQuorum = silentCount > (voters.size() == 5 ? 1 : 0);
    isConfirmationAllowed =
        lacksPollQuorum && (losesMarks || disruption == Disruption.CLEAN_REBOOT_OF_ONE);
    if (simulation.drawChance(0.5)) {
      faults.forEach(this::injectFault);
      simulation.runFor(simulation.drawDuration(10, 20_000));
      disruptNodes(disruption, listHealthyNodes());
    } else {
      disruptNodes(disruption, cluster.getNodes());
      faults.forEach(this::injectFault);
    }
    isConfirmationAllowed |= lacksPollQuorum && haveAllHealthyVotersRestarted;
    return disruption;
  }

  private void drawFault(SimulatedNode node) {
    faults.put(
        node,
        simulation.drawChance(0.15)
            ? Fault.LOW_DISK_SPACE
            : simulation.drawElement(List.of(Fault.values())));
  }

  private void injectFault(SimulatedNode node, Fault fault) {
    simulation.labelLogEntries("faults");
    logger.info("persistentFault={} host={}", fault, node);
    simulation.countEvent("persistentFault." + fault);
    node.markFaulted();
    if (fault.slowsClients()) {
      node.stopClients();
    }
    SimulatedProcess process = node.getProcess();
    SimulatedDisk disk = node.getDisk();
    NetworkLinks links = cluster.getLinks();
    String host = node.getHost();
    List<String> peers =
        cluster.getNodes().stream()
            .map(SimulatedNode::getHost)
            .filter(peer -> !peer.equals(host))
            .toList();
    switch (fault) {
      case KILL -> node.killProcess();
      case PAUSE -> process.setPaused(true);
      case FULL_DISK -> disk.setFull(true);
      case LOW_DISK_SPACE -> disk.setCapacityBytes(24 << 20);
      case WRITE_ERRORS -> failOperations(disk, Operation.WRITE, SimulatedNode.DATA_DIRECTORY);
      case LOG_WRITE_ERRORS -> failOperations(disk, Operation.WRITE, LOG_DIRECTORY);
      case LOG_READ_ERRORS -> failOperations(disk, Operation.READ, LOG_DIRECTORY);
      case SLOW_DISK -> process.setWorkerDelay(() -> simulation.drawDuration(1000, 5000));

      case HUNG_WORKERS -> process.setWorkerDelay(() -> Duration.ofDays(1));
      case HUNG_THREAD -> logger.info("hungThread={}", process.hangRandomThread());
      case SLOW_MACHINE -> process.setMaxStall(simulation.drawDuration(100, 3000));
      case INBOUND_PACKET_LOSS -> peers.forEach(peer -> links.blockDirection(peer, host));
      case OUTBOUND_PACKET_LOSS -> peers.forEach(peer -> links.blockDirection(host, peer));
      case PARTIAL_PARTITION -> {
        for (String peer : peers) {
          if (simulation.drawChance(0.5)) {
            links.blockDirection(peer, host);
            links.blockDirection(host, peer);
          }
        }
      }
      case NO_INBOUND_CONNECTIONS -> links.blockConnectionsTo(host);
      case NO_OUTBOUND_CONNECTIONS -> links.blockConnectionsFrom(host);
    }
  }

  private static void failOperations(SimulatedDisk disk, Operation failing, Path directory) {
    disk.injectErrors((operation, path) -> operation == failing && path.startsWith(directory));
  }

  private void disruptNodes(Disruption disruption, List<SimulatedNode> candidates) {
    simulation.labelLogEntries("faults");
    logger.info("disruption={}", disruption);
    List<SimulatedNode> nodes = new ArrayList<>(candidates);
    Collections.shuffle(nodes, simulation.getRandom());
    SimulatedNode leader = getLeader();
    switch (disruption) {
      case NONE -> {}
      case TRANSFER -> operator.transferLeadership();
      case RESTART_OF_LEADER -> restartNodes(nodes.stream().filter(leader::equals).toList());
      case RESTART_OF_ONE -> restartNodes(nodes.subList(0, 1));
      case CLEAN_REBOOT_OF_ONE -> rebootCleanly(nodes.getFirst());
      case RESTART_OF_TWO -> restartNodes(nodes.subList(0, 2));
      case RESTART_OF_ALL -> restartNodes(nodes);
      case RESTART_OF_ALL_WITH_LEADER_LAST -> restartWithLeaderLast(nodes, leader);
      case RESTART_OF_ALL_ON_SLOW_DISKS -> {
        restartWithLeaderLast(nodes, leader);

        nodes.forEach(
            node -> node.getProcess().setTaskDelay("consensus-vote-writer", Duration.ofSeconds(1)));
      }
    }
  }

  private void restartWithLeaderLast(List<SimulatedNode> nodes, SimulatedNode leader) {
    nodes.stream().filter(node -> !node.equals(leader)).forEach(SimulatedNode::killProcess);
    if (leader.isStarted()) {
      var _ =
          leader.runCommand(
              core -> core.getSequencerClient().appendBarrier(leader.getLastNodeId(), false));
    }
    simulation.runFor(Duration.ofMillis(500));
    restartNodes(nodes);
  }

  /**
   * The stop's evidence needs every witness, so it is certain only if the faulty nodes are dead.
   */
  private void rebootCleanly(SimulatedNode node) {
    boolean areFaultyNodesDead = faults.keySet().stream().noneMatch(SimulatedNode::isStarted);
    if (node.stopCleanly() && areFaultyNodesDead) {
      simulation.countEvent("rebootsBesideDeadNodes");
      isConfirmationAllowed = false;
    }
    losesMarks = true;
    restartNodes(List.of(node));
  }

  private void restartNodes(List<SimulatedNode> nodes) {
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    haveAllHealthyVotersRestarted =
        listHealthyNodes().stream()
            .filter(node -> voterNodeIds.contains(node.getLastNodeId()))
            .allMatch(nodes::contains);
    nodes.forEach(SimulatedNode::killProcess);
    if (losesMarks) {
      nodes.forEach(node -> node.getMachine().loseExactMarks());
    }
    simulation.runFor(simulation.drawDuration(10, 2000));
    nodes.forEach(SimulatedNode::startProcess);
  }

  private void checkProgress(Disruption disruption) {
    long startNanos = simulation.getNowNanos();
    List<SimulatedNode> stalledNodes = new ArrayList<>(listHealthyNodes());
    long waitStartNanos = startNanos;
    while (!simulation.pollUntil(
        () -> {
          stalledNodes.removeIf(
              node ->
                  node.haveAllClientsCommittedSince(startNanos)
                      || isCutOffFromWorkingLeader(node, startNanos));
          return stalledNodes.isEmpty();
        },
        LOCK_CHECK_INTERVAL)) {
      if (isConfirmationAllowed) {
        operator.confirmDisks(simulation.drawElement(listHealthyNodes()));
      }
      long nowNanos = simulation.getNowNanos();
      if (nowNanos - startNanos < SLOW_CLIENT_TIMEOUT.toNanos() && isBlockedBySlowClient()) {
        waitStartNanos = nowNanos;
      } else if (nowNanos - waitStartNanos >= PROGRESS_TIMEOUT.toNanos()) {
        throw new InvariantViolation(
            "progress: with faults=%s and disruption=%s, clients of hosts=%s commit nothing within timeout=%s; %s"
                .formatted(
                    faults, disruption, stalledNodes, PROGRESS_TIMEOUT, cluster.describeNodes()),
            null);
      }
    }
  }

  private boolean isBlockedBySlowClient() {
    List<Integer> slowNodeIds =
        faults.entrySet().stream()
            .filter(entry -> entry.getValue().slowsClients())
            .map(entry -> entry.getKey().getLastNodeId())
            .toList();
    return !slowNodeIds.isEmpty()
        && cluster.listLocks().stream()
            .flatMap(use -> use.blocker().stream())
            .anyMatch(blocker -> slowNodeIds.contains(blocker.nodeId()));
  }

  /** Either end of a broken link can be the faulty one, so a leader with a majority may stay. */
  private boolean isCutOffFromWorkingLeader(SimulatedNode node, long startNanos) {
    return cluster.getLinks().isBlocked(node.getHost(), getLeader().getHost())
        && getLeader().haveAllClientsCommittedSince(startNanos);
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader().or(cluster.getRaftChecker()::findLastLeader).orElseThrow();
  }

  private List<SimulatedNode> listHealthyNodes() {
    return cluster.getNodes().stream().filter(node -> !faults.containsKey(node)).toList();
  }
}
