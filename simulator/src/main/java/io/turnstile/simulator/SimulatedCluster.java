package io.turnstile.simulator;

import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.storage.StoreTuning;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The nodes of one simulation and what connects them. */
final class SimulatedCluster {
  /** Faults and scenarios with faults add no node beyond this; every node is then a seed. */
  static final int MAX_NODE_COUNT = 10;

  /** After its first reads, a replica with this budget asks the voters only if its parent fails. */
  static final double MIN_DIRECT_ROUND_BUDGET = 1e-6;

  private static final Duration LOCK_LIST_TIMEOUT = Duration.ofSeconds(5);

  private final Simulation simulation;
  private final Scenario scenario;
  private final NetworkLinks links;
  private final ReferenceModel model;
  private final RaftChecker raftChecker;
  private final SimulatedClient.Sale sale;
  private final Upgrades upgrades;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Set<Integer> removedNodeIds = new HashSet<>();
  private List<String> zones = List.of();
  private int hostCount;
  private long probedElectionCount;
  private boolean hasFaultedEstablishedNode;
  private long shardDiskBytes;
  private double directRoundBudget = ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET;
  private boolean isDeletionCheckEnabled;
  private StoreTuning storeTuning = StoreTuning.DEFAULT;

  SimulatedCluster(Simulation simulation, Scenario scenario) {
    this.simulation = simulation;
    this.scenario = scenario;
    links = new NetworkLinks(simulation);
    model = new ReferenceModel(simulation, WritePrograms.SEAT_RANGE);
    raftChecker = new RaftChecker(simulation, model);
    upgrades = new Upgrades(this);
    sale =
        new SimulatedClient.Sale(
            simulation.drawElement(List.of(1, 4, 16)),
            switch (scenario.focus()) {
              case CONSENSUS -> 3000;
              case MINORITY -> 1000;
              case JOINERS, ALL -> 300;
            },
            this::readOnAllNodesAfterElection);
  }

  Simulation getSimulation() {
    return simulation;
  }

  long getShardDiskBytes() {
    return shardDiskBytes;
  }

  /** Sets the size that every shard reports, on which the log's retention depends. */
  void setShardDiskBytes(long sizeBytes) {
    shardDiskBytes = sizeBytes;
  }

  double getDirectRoundBudget() {
    return directRoundBudget;
  }

  /** Sets {@link ReadIndexRouting#directRoundBudget} for the processes that start from now on. */
  void setDirectRoundBudget(double budget) {
    directRoundBudget = budget;
  }

  StoreTuning getStoreTuning() {
    return storeTuning;
  }

  /**
   * Makes the processes that start from now on apply every pass on their workers, where {@link
   * SimulatedNode#setApplyDelay} can delay it.
   */
  void enableApplyDelays() {
    storeTuning =
        new StoreTuning(
            storeTuning.maxPassBytes(),
            /* parallelMutationCount= */ 0,
            storeTuning.applyThreadCount(),
            storeTuning.flushInterval(),
            storeTuning.flushLogBytes(),
            storeTuning.checksumSegmentBytes(),
            storeTuning.scrubPeriod());
  }

  Scenario getScenario() {
    return scenario;
  }

  NetworkLinks getLinks() {
    return links;
  }

  ReferenceModel getModel() {
    return model;
  }

  RaftChecker getRaftChecker() {
    return raftChecker;
  }

  Upgrades getUpgrades() {
    return upgrades;
  }

  SimulatedClient.Sale getSale() {
    return sale;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  /** Enables the {@link DeletionChecker}, for a run in which no command deletes a shard. */
  void enableDeletionCheck() {
    isDeletionCheckEnabled = true;
  }

  boolean isDeletionCheckEnabled() {
    return isDeletionCheckEnabled;
  }

  List<SimulatedNode> listRunningNodes() {
    return nodes.stream().filter(SimulatedNode::isStarted).toList();
  }

  /** Returns the node that claims to lead the highest term. */
  Optional<SimulatedNode> findLeader() {
    return listRunningNodes().stream()
        .filter(node -> node.getCore().getConsensus().getStatus().isLeader())
        .max(Comparator.comparingLong(node -> node.getCore().getConsensus().getStatus().term()));
  }

  /** Returns the leader's locks, or none if no leader answers within {@link #LOCK_LIST_TIMEOUT}. */
  List<LockUse> listLocks() {
    return findLeader()
        .map(leader -> leader.runCommand(core -> core.getSequencer().listLocks()))
        .filter(locks -> simulation.pollUntil(locks::isDone, LOCK_LIST_TIMEOUT))
        .map(CompletableFuture::resultNow)
        .orElse(List.of());
  }

  List<String> describeNodes() {
    return nodes.stream().map(SimulatedNode::describeState).toList();
  }

  boolean hasFaultedEstablishedNode() {
    return hasFaultedEstablishedNode;
  }

  void markEstablishedNodeFaulted() {
    hasFaultedEstablishedNode = true;
  }

  String allocateHost() {
    return "host" + hostCount++;
  }

  List<Address> listAddresses() {
    return nodes.stream().map(SimulatedNode::getAddress).toList();
  }

  List<Address> listSeedAddresses() {
    return nodes.stream().limit(MAX_NODE_COUNT).map(SimulatedNode::getAddress).toList();
  }

  /**
   * Starts nodes with empty disks. The first node of all has {@code --bootstrap} at every start.
   */
  void addNodes(int nodeCount, int clientsPerNode) {
    for (int i = 0; i < nodeCount; i++) {
      addZoneNode(zones.isEmpty() ? "" : simulation.drawElement(zones), clientsPerNode);
    }
  }

  /** Starts nodes with empty disks and {@code --never-vote}. */
  void addNonVoters(int nodeCount, int clientsPerNode) {
    for (int i = 0; i < nodeCount; i++) {
      var node = new SimulatedNode(this, clientsPerNode, /* shouldBootstrap= */ false);
      node.setCanVote(false);
      addNode(node);
    }
  }

  /** Makes {@link #addNodes} draw each node's zone from {@code zones}. */
  void setZones(List<String> zones) {
    this.zones = zones;
  }

  /** Starts a node with an empty disk in {@code zone}. */
  void addZoneNode(String zone, int clientCount) {
    var node = new SimulatedNode(this, clientCount, nodes.isEmpty());
    node.setZone(zone);
    addNode(node);
  }

  List<SimulatedNode> listZoneNodes(String zone) {
    return nodes.stream().filter(node -> node.getZone().equals(zone)).toList();
  }

  void addCopy(SimulatedNode original, boolean isMemoryClone) {
    if (nodes.size() < MAX_NODE_COUNT) {
      addNode(original.createCopy(isMemoryClone));
    }
  }

  /** Blocks both directions between {@code side} and all other nodes. */
  void separateNodes(List<SimulatedNode> side) {
    for (SimulatedNode inside : side) {
      for (SimulatedNode outside : nodes) {
        if (!side.contains(outside)) {
          links.blockDirection(inside.getHost(), outside.getHost());
          links.blockDirection(outside.getHost(), inside.getHost());
        }
      }
    }
  }

  void recordRemovalRequest(int nodeId) {
    removedNodeIds.add(nodeId);
  }

  boolean wasRemovalRequested(int nodeId) {
    return removedNodeIds.contains(nodeId);
  }

  void retireNode(SimulatedNode node) {
    node.killProcess();
    nodes.remove(node);
    simulation.countEvent("removedNodes");
  }

  /** A deposed leader is most likely to answer right after its successor's first write. */
  private void readOnAllNodesAfterElection() {
    long electionCount = simulation.getCounts().getOrDefault("raft.ELECTION", 0L);
    if (electionCount != probedElectionCount) {
      probedElectionCount = electionCount;
      simulation.schedule(Duration.ZERO, () -> nodes.forEach(SimulatedNode::startStrictRead));
    }
  }

  private void addNode(SimulatedNode node) {
    nodes.add(node);
    node.startProcess();
    simulation.countEvent("addedNodes");
  }
}
