package io.turnstile.simulator;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.join.JoinStatus;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.server.NodeCore;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.OriginStatistics;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One machine: its address, its disk, and the production node that its supervisor keeps running.
 */
final class SimulatedNode {
  /** One run of the node. */
  private record Instance(
      SimulatedProcess process,
      SimulatedNetwork network,
      NodeCore core,
      NodeChecker checker,
      List<SimulatedClient> clients,
      MemoryBudget transactionMemory,
      List<Address> seedAddresses) {}

  private record Image(SimulatedDisk disk, Optional<PeerList> peerList, long savedNanos) {}

  static final Path DATA_DIRECTORY = Path.of("/data");

  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIME = Duration.ofMillis(200);
  private static final Logger logger = LoggerFactory.getLogger(SimulatedNode.class);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final int clientCount;
  private String host;
  private SimulatedDisk disk;
  private SimulatedMachine machine;
  private @Nullable Image image;
  private @Nullable Instance instance;
  private int lastNodeId;
  private int copiedNodeId;
  private final boolean shouldBootstrap;
  private boolean hasJoinOption = true;
  private String zone = "";
  private boolean canVote = true;
  private boolean isMoveUnconfirmed;
  private boolean hasBeenFaulted;
  private boolean hasAlteredContents;
  private boolean isRefusalExpected;

  /** Whether the disk was restored or damaged, and the node has not served as a voter may since. */
  private boolean hasLostData;

  SimulatedNode(SimulatedCluster cluster, int clientCount, boolean shouldBootstrap) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    this.clientCount = clientCount;
    this.shouldBootstrap = shouldBootstrap;
    host = cluster.allocateHost();
    disk = new SimulatedDisk(simulation);
    machine = new SimulatedMachine(simulation, host);
  }

  /** Returns another machine that has a snapshot of this one's disk, or of its memory too. */
  SimulatedNode createCopy(boolean isMemoryClone) {
    var copy = new SimulatedNode(cluster, 1, shouldBootstrap);
    copy.disk = disk.copyDisk();
    copy.zone = zone;
    copy.canVote = canVote;
    if (isMemoryClone) {
      copy.machine = machine.cloneMemory(copy.host);
    }
    copy.copiedNodeId = getLastNodeId() == 0 ? copiedNodeId : getLastNodeId();
    return copy;
  }

  /** Starts another machine with a snapshot of this one's disk, and moves the address there. */
  SimulatedNode startReplacement() {
    var replacement = new SimulatedNode(cluster, 0, shouldBootstrap);
    replacement.disk = disk.copyDisk();
    replacement.host = host;
    replacement.zone = zone;
    replacement.canVote = canVote;
    replacement.machine.addHost(host);
    cluster.getNodes().add(replacement);
    replacement.startProcess();
    return replacement;
  }

  String getHost() {
    return host;
  }

  Address getAddress() {
    return new Address(host, 1);
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean isStarted() {
    return instance != null && instance.process().isAlive();
  }

  SimulatedProcess getProcess() {
    return Objects.requireNonNull(instance).process();
  }

  SimulatedNetwork getNetwork() {
    return Objects.requireNonNull(instance).network();
  }

  NodeCore getCore() {
    return Objects.requireNonNull(instance).core();
  }

  Optional<JoinStatus> getStatus() {
    return Optional.ofNullable(instance).map(running -> running.core().getLifecycle().getStatus());
  }

  /** Returns the node ID as which the running process acts, or 0. */
  int getHeldNodeId() {
    return instance != null && isStarted() ? instance.checker().getHeldNodeId() : 0;
  }

  /** Returns the last node ID that a process held with this data directory, or 0. */
  int getLastNodeId() {
    int heldNodeId = instance == null ? 0 : instance.checker().getHeldNodeId();
    return heldNodeId == 0 ? lastNodeId : heldNodeId;
  }

  /** Returns the node ID of the directory that this one was copied from, or 0. */
  int getCopiedNodeId() {
    return copiedNodeId;
  }

  boolean isServing() {
    return isStarted() && getCore().getOrigin().getNotServingReason().isEmpty();
  }

  /** Returns whether the node copies, and has not begun to announce that it serves. */
  boolean isJoining() {
    return getStatus()
        .filter(status -> status.state() == JoinStatus.State.JOINING)
        .filter(status -> status.phase() != JoinStatus.Phase.CHECKING_DIGESTS)
        .isPresent();
  }

  boolean hasRunningTransactions() {
    return instance != null && instance.clients().stream().anyMatch(SimulatedClient::isBusy);
  }

  /** Returns the memory that the transactions of the present process have reserved. */
  long getTransactionBytes() {
    return instance == null ? 0 : instance.transactionMemory().getUsedBytes();
  }

  /**
   * Makes the present process apply its log late. See {@link SimulatedCluster#enableApplyDelays}.
   */
  void setApplyDelay(Duration delay) {
    getProcess().setTaskDelay("store-apply", delay);
  }

  /** The clients of the present process begin no further transaction. */
  void stopClients() {
    Objects.requireNonNull(instance).clients().forEach(SimulatedClient::stop);
  }

  boolean haveAllClientsCommittedSince(long startNanos) {
    return instance != null
        && instance.clients().stream().allMatch(client -> client.getLastCommitNanos() > startNanos);
  }

  /** From now on, this node's own clients may be refused without violating P4. */
  void markFaulted() {
    hasBeenFaulted = true;
  }

  /** From now on, a process that refuses to run violates nothing, and is not restarted. */
  void expectRefusal() {
    isRefusalExpected = true;
  }

  boolean hasBeenFaulted() {
    return hasBeenFaulted;
  }

  /** Suspends the comparison with the model, while a test has changed the stored rows. */
  void setContentsAltered(boolean isAltered) {
    hasAlteredContents = isAltered;
  }

  boolean hasAlteredContents() {
    return hasAlteredContents;
  }

  void checkContents() {
    Objects.requireNonNull(instance).checker().checkContents();
  }

  void startStrictRead() {
    if (instance != null && isServing() && !instance.clients().isEmpty()) {
      instance.process().runStep(instance.clients().getFirst()::startStrictRead);
    }
  }

  boolean hasImage() {
    return image != null;
  }

  void saveImage() {
    if (getHeldNodeId() != 0 && isServing()) {
      saveImageUnconditionally();
    }
  }

  void saveImageUnconditionally() {
    image =
        new Image(
            disk.copyDisk(), machine.readPeerList(Optional.empty()), simulation.getNowNanos());
  }

  long getImageNanos() {
    return Objects.requireNonNull(image).savedNanos();
  }

  void deleteImage() {
    image = null;
  }

  /** Restores the whole machine, or else rolls its disk back under an unchanged fingerprint. */
  void restoreImage(boolean isWholeMachine) {
    Image restored = Objects.requireNonNull(image);
    disk = restored.disk().copyDisk();
    markDataLost();
    if (isWholeMachine) {
      machine.restoreImage(restored.peerList());
    }
  }

  /** Sets whether later starts have {@code --join}. Without {@code --bootstrap} they must. */
  void setJoinOption(boolean isGiven) {
    hasJoinOption = isGiven || !shouldBootstrap;
  }

  /** Sets whether later starts lack {@code --never-vote}. */
  void setCanVote(boolean canVote) {
    this.canVote = canVote;
  }

  String getZone() {
    return zone;
  }

  /** Sets the {@code --zone} of later starts. */
  void setZone(String zone) {
    this.zone = zone;
  }

  void wipeDisk() {
    disk = new SimulatedDisk(simulation);
    image = null;
    lastNodeId = 0;
    isMoveUnconfirmed = false;
    machine.changeFingerprint();
  }

  /** Replaces the directory by its copy, without a reboot, so the voter mark stays valid. */
  void replaceDirectoryWithCopy() {
    machine.changeDirectoryFingerprint();
  }

  /** See {@link SimulatedMachine#rebootMachine}. The process must have been killed. */
  void rebootMachine() {
    machine.rebootMachine();
  }

  /**
   * Drops the unsynced writes, and usually the voter mark; it stays if only the storage lost power.
   * The process must have been killed.
   */
  void losePower() {
    disk.losePower();
    if (simulation.drawChance(0.8)) {
      machine.loseExactMarks();
    }
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  void markDataLost() {
    hasLostData = true;
  }

  /** Follows a commit without this node, through which it has caught up. */
  void markDataCurrent() {
    hasLostData = false;
  }

  boolean hasLostData() {
    return hasLostData;
  }

  /** Ends the process as SIGTERM does. Returns whether the other voters have witnessed the stop. */
  boolean stopCleanly() {
    SimulatedProcess process = getProcess();
    CompletableFuture<Void> transfer = runCommand(core -> core.getConsensus().transferLeadership());
    var _ = simulation.pollUntil(transfer::isDone, TRANSFER_TIMEOUT);
    simulation.runFor(DRAIN_TIME);
    if (!process.isAlive()) {
      return false;
    }
    CompletableFuture<Boolean> stop = runCommand(core -> core.getConsensus().stopVoting());
    var _ = simulation.pollUntil(stop::isDone, STOP_TIMEOUT);
    killProcess();
    return stop.exceptionally(_ -> false).getNow(false);
  }

  void moveToHost(String newHost, boolean isRebooted) {
    logger.info("Moving host={} to host={} with isRebooted={}", host, newHost, isRebooted);
    host = newHost;
    machine.addHost(newHost);
    hasJoinOption = true;
    image = null;
    isMoveUnconfirmed = lastNodeId != 0;
    if (isRebooted) {
      machine.changeFingerprint();
    }
  }

  /** Does what a start can wait for after address changes, and returns whether it did anything. */
  boolean updateSeedsOrConfirmMove() {
    if (instance == null || isServing()) {
      return false;
    }
    if (instance.seedAddresses().isEmpty()
        || !cluster.listAddresses().containsAll(instance.seedAddresses())) {
      markFaulted();
      killProcess();
      startProcess();
      return true;
    }
    if ((isMoveUnconfirmed || isRebootedBesideLostMember()) && getHeldNodeId() == 0) {
      var _ = runCommand(core -> core.getLifecycle().confirmMove(List.of()));
      return true;
    }
    return false;
  }

  /** One or two voters without their marks wait for every member, or for the operator's word. */
  private boolean isRebootedBesideLostMember() {
    List<Integer> voterNodeIds = Quorums.getNodeIds(getCore().getChangeLog().getState().voters());
    return voterNodeIds.size() <= 2
        && voterNodeIds.contains(lastNodeId)
        && !hasLostData
        && !machine.hasExactMark()
        && getCore().getMembershipView().getMembership().stream()
            .flatMap(view -> view.members().stream())
            .anyMatch(member -> !cluster.listAddresses().contains(member.getPeerAddress()));
  }

  /** Runs {@code command} as a step of the process. The result never completes if that dies. */
  <T> CompletableFuture<T> runCommand(Function<NodeCore, CompletableFuture<T>> command) {
    NodeCore core = getCore();
    return CompletableFuture.completedFuture(core).thenComposeAsync(command, getProcess()::runStep);
  }

  void startProcess() {
    if (instance != null || !cluster.getNodes().contains(this)) {
      return;
    }
    var process =
        new SimulatedProcess(simulation, host, disk, cluster.getUpgrades().getRelease(this));
    long errorCountAtStart = disk.getErrorCount();
    SimulatedDisk usedDisk = disk;
    process.setHaltHandler(
        (reason, cause) -> {
          if (cluster.getUpgrades().tryHandleRefusal(this, process, reason + ": " + cause)) {
            return;
          }
          logger.info("Halting: {}", reason, cause);
          simulation.countEvent("halts");
          if (usedDisk.getErrorCount() == errorCountAtStart) {
            simulation.reportViolation(host + " halted without a disk error: " + reason, cause);
          }
          simulation.schedule(Duration.ZERO, () -> restartAfterExit(process, false));
        });
    process.runStep(() -> startCore(process));
  }

  void killProcess() {
    if (instance == null) {
      return;
    }
    OriginStatistics statistics = instance.core().getOrigin().getStatistics();
    Map.of(
            "copyRestarts",
            getStatus().orElseThrow().copyRestartCount(),
            "reusedBytes",
            getStatus().orElseThrow().reusedBytes(),
            "refreshes",
            statistics.getRefreshCount(),
            "stagedCommits",
            statistics.getStagedCommitCount(),
            "unappliedReadCommits",
            statistics.getUnappliedReadCommitCount(),
            "forwardedCommits",
            statistics.getForwardedCommitCount(),
            "chainHandoffs",
            statistics.getChainHandoffCount(),
            "parentCalls",
            statistics.getParentCallCount(),
            "followerPolls",
            statistics.getFollowerPollCount(),
            "quorumCommits",
            statistics.getQuorumCommitCount())
        .forEach((name, count) -> simulation.getCounts().merge(name, count, Long::sum));
    lastNodeId = getLastNodeId();
    instance.process().kill();
    instance.network().resetConnections();
    instance = null;
  }

  /** Acts as the supervisor of a process that has stopped by itself. */
  void restartAfterExit(SimulatedProcess process, boolean losesPower) {
    if (instance != null && !instance.process().equals(process)) {
      return;
    }
    killProcess();
    if (losesPower) {
      losePower();
    } else if (simulation.drawChance(0.3)) {
      disk.evictCleanPages();
    }
    simulation.schedule(simulation.drawDuration(20, 1000), this::startProcess);
  }

  String describeState() {
    if (instance == null) {
      return host + " stopped";
    }
    NodeCore core = instance.core();
    return "%s nodeId=%d phase=%s (%s) last=%s %s"
        .formatted(
            host,
            getHeldNodeId(),
            getStatus().orElseThrow().phase(),
            core.getOrigin().getNotServingReason().orElse(""),
            EntryId.getLast(core.getChangeLog().getState()),
            core.getConsensus().getStatus());
  }

  @Override
  public String toString() {
    return host;
  }

  private void startCore(SimulatedProcess process) {
    Scenario scenario = cluster.getScenario();
    disk.createDirectories(DATA_DIRECTORY);
    var network = new SimulatedNetwork(simulation, cluster.getLinks(), host, process);
    network.setBulkBytesPerSecond(scenario.bulkBytesPerSecond());
    List<Address> seedAddresses = hasJoinOption ? cluster.listSeedAddresses() : List.of();
    NodeCore.Configuration configuration =
        scenario.configureNode(
            getAddress(),
            zone,
            canVote,
            machine,
            shouldBootstrap,
            seedAddresses,
            cluster.getStoreTuning());
    var core =
        new NodeCore(
            process,
            network,
            new MemoryShardEngine.EngineFactory(simulation, process, cluster::getShardDiskBytes),
            configuration,
            _ -> {});
    core.getOrigin()
        .setReadIndexRouting(
            new ReadIndexRouting(
                core.getTail()::getUpstreamNodeId, cluster.getDirectRoundBudget()));
    List<SimulatedClient> clients =
        Stream.generate(
                () ->
                    new SimulatedClient(
                        simulation,
                        cluster.getModel(),
                        cluster.getRaftChecker(),
                        cluster.getSale(),
                        core.getOrigin(),
                        process.createClientLoop(),
                        this::checkRefusal))
            .limit(clientCount)
            .toList();
    var checker = new NodeChecker(cluster, this, core);
    instance =
        new Instance(
            process,
            network,
            core,
            checker,
            clients,
            configuration.transactionMemory(),
            seedAddresses);
    Runnable checkVersions =
        cluster.getUpgrades().observeProcess(this, process.getVersionGate(), core);
    process.setAfterEachStep(
        () -> {
          checker.checkInvariants();
          checkVersions.run();
        });
    var _ =
        core.getLifecycle()
            .getFailure()
            .thenAccept(message -> handleRefusal(process, core, message));
    core.start();
    clients.forEach(SimulatedClient::scheduleNextTransaction);
  }

  private void handleRefusal(SimulatedProcess process, NodeCore core, String message) {
    int nodeId = getLastNodeId() == 0 ? copiedNodeId : getLastNodeId();
    if (core.getLifecycle().isRemoved() && cluster.wasRemovalRequested(nodeId)) {
      process.kill();
      simulation.schedule(Duration.ZERO, () -> cluster.retireNode(this));
    } else if (!isRefusalExpected) {
      process.halt("refusal to start: " + message, null);
    }
  }

  private void checkRefusal(TransactionException refusal) {
    simulation.checkInvariant(
        hasBeenFaulted || cluster.hasFaultedEstablishedNode(),
        () ->
            "P4: " + host + " refused a transaction although only joiners had faults: " + refusal);
  }
}
