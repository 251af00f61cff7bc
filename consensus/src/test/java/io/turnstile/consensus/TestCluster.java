package io.turnstile.consensus;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Several {@link TestNode}s in simulated time. A violation of Raft's safety properties fails the
 * call in which time passes.
 */
final class TestCluster {
  static final Duration NO_REPLACEMENT = Duration.ofHours(1);
  static final Cursor INITIAL_CURSOR = Cursor.createInitial(new UUID(1, 2));
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  /** Selects the requests that the network loses. */
  interface RequestFilter {
    boolean isLost(int senderNodeId, int targetNodeId, Object request);
  }

  /** The nodes whose change log pauses appends, from their next start on. */
  final Set<Integer> pausedLogNodeIds = new HashSet<>();

  final Simulation simulation;
  final NetworkLinks links;
  final ConsensusTuning tuning;
  final long retentionBytes;

  /** What each node adds to its round trips. */
  final Map<Integer, Duration> addedDelays = new HashMap<>();

  /** The members that do not serve yet. */
  final Set<Integer> joinerNodeIds = new HashSet<>();

  /** The host that the view states for a node, instead of its own. */
  final Map<Integer, String> hostsByNodeId = new HashMap<>();

  List<Integer> voterNodeIds = List.of(1);
  LogPosition viewPosition = LogPosition.ZERO;
  boolean isTailEnabled = true;
  RequestFilter requestFilter = (_, _, _) -> false;

  private final Map<Integer, String> zones = new TreeMap<>();
  private final Map<Integer, Long> newSinceMicrosByNodeId = new HashMap<>();
  private final Map<Integer, SimulatedDisk> disks = new HashMap<>();
  private final Map<Integer, TestNode> nodes = new TreeMap<>();
  private final Map<Integer, Membership> frozenViews = new HashMap<>();
  private final TreeMap<LogPosition, Cursor> commits = new TreeMap<>();
  private final Set<Long> ledTerms = new HashSet<>();
  private final Map<Long, LogPosition> acknowledgedPositionsByTerm = new TreeMap<>();
  private Set<Integer> isolatedNodeIds = Set.of();
  private Membership view;

  /** Starts {@code voterCount} nodes and waits until all of them vote. */
  TestCluster(long seed, int voterCount, Duration replacementTimeout, long retentionBytes) {
    this(seed, voterCount, replacementTimeout, retentionBytes, Duration.ofSeconds(20));
  }

  TestCluster(
      long seed,
      int voterCount,
      Duration replacementTimeout,
      long retentionBytes,
      Duration rebalancingTime) {
    this.retentionBytes = retentionBytes;
    simulation = new Simulation(seed);
    links = new NetworkLinks(simulation, 0.8, 1.5);
    tuning =
        new ConsensusTuning(
            Duration.ofSeconds(1),
            ConsensusTuning.DEFAULT.gapWindow(),
            Duration.ofSeconds(2),
            replacementTimeout,
            rebalancingTime,
            ConsensusTuning.DEFAULT.maxRequestBytes());
    zones.put(1, "a");
    TestNode first = openNode(1);
    first.consensus.bootstrap(1);
    first.consensus.start(1, first);
    runTail();
    IntStream.range(1, voterCount).forEach(_ -> addNode("a"));
    waitForVoters(IntStream.rangeClosed(1, voterCount).boxed().toList());
    commitValue(100);
    waitForConvergence();
  }

  TestCluster(long seed, int voterCount) {
    this(seed, voterCount, NO_REPLACEMENT, 1L << 30);
  }

  /** The port is the node ID. */
  static Address getAddress(int nodeId) {
    return new Address("node" + nodeId, nodeId);
  }

  int addNode(String zone) {
    int nodeId = zones.size() + 1;
    zones.put(nodeId, zone);
    startNode(nodeId);
    newSinceMicrosByNodeId.put(nodeId, getNode(nodeId).process.getClock().getEpochMicros());
    view = createView();
    return nodeId;
  }

  void startNode(int nodeId) {
    TestNode node = openNode(nodeId);
    node.consensus.start(nodeId, node);
  }

  /** Kills the node's process, and drops or tears its unsynced writes. */
  void stopNode(int nodeId) {
    TestNode node = nodes.remove(nodeId);
    node.process.kill();
    node.network.resetConnections();
    node.disk.losePower();
  }

  void stopAllNodes() {
    getNodeIds().forEach(this::stopNode);
    heal();
  }

  TestNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  SimulatedDisk getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, _ -> new SimulatedDisk(simulation));
  }

  List<Integer> getNodeIds() {
    return List.copyOf(nodes.keySet());
  }

  List<Integer> getFollowerIds() {
    int leaderId = waitForLeader().nodeId;
    return voterNodeIds.stream().filter(nodeId -> nodeId != leaderId).toList();
  }

  int getLedTermCount() {
    return ledTerms.size();
  }

  /** Copies the node's disk. The returned task restores it, with its view, on the stopped node. */
  Runnable backUpDisk(int nodeId) {
    SimulatedDisk backup = getDisk(nodeId).copyDisk();
    Membership backupView = getMembership(nodeId);
    return () -> {
      disks.put(nodeId, backup.copyDisk());
      frozenViews.put(nodeId, backupView);
    };
  }

  void wipeDisk(int nodeId) {
    disks.remove(nodeId);
  }

  /** Lets the node learn the current membership view again, as a refresh from a seed would. */
  void refreshView(int nodeId) {
    frozenViews.remove(nodeId);
  }

  /** Loses the requests between {@code nodeIds} and all other nodes. */
  void isolate(Collection<Integer> nodeIds) {
    isolatedNodeIds = Set.copyOf(nodeIds);
  }

  void heal() {
    isolatedNodeIds = Set.of();
    requestFilter = (_, _, _) -> false;
  }

  boolean isLost(int senderNodeId, int targetNodeId, Object request) {
    return !isConnected(senderNodeId, targetNodeId)
        || requestFilter.isLost(senderNodeId, targetNodeId, request);
  }

  Duration getAddedDelay(int nodeId) {
    return addedDelays.getOrDefault(nodeId, Duration.ZERO);
  }

  Membership getMembership(int nodeId) {
    if (view == null
        || view.members().size() != zones.size()
        || !view.position().equals(viewPosition)
        || view.members().stream()
            .anyMatch(member -> member.isVoter() != voterNodeIds.contains(member.nodeId()))) {
      view = createView();
    }
    return frozenViews.getOrDefault(nodeId, view);
  }

  Optional<TestNode> findLeader(Collection<Integer> nodeIds) {
    return nodeIds.stream()
        .map(nodes::get)
        .filter(node -> node != null && node.leaderTerm > 0)
        .max(Comparator.comparingLong(node -> node.leaderTerm));
  }

  TestNode waitForLeader() {
    return waitForLeader(getNodeIds());
  }

  TestNode waitForLeader(Collection<Integer> nodeIds) {
    waitUntil("a leader among " + nodeIds, () -> findLeader(nodeIds).isPresent());
    return findLeader(nodeIds).orElseThrow();
  }

  <RequestT, ResponseT> ResponseT callNode(
      int nodeId, RpcMethod<RequestT, ResponseT> method, RequestT request) {
    return simulation.await(
        getNode(nodeId).network.call(getAddress(nodeId), method, request, WAIT_TIMEOUT));
  }

  void waitForVoters(List<Integer> expectedNodeIds) {
    waitUntil("voters=" + expectedNodeIds, () -> voterNodeIds.equals(expectedNodeIds));
  }

  /** Commits a value at whichever node leads, retrying through failovers. */
  Cursor commitValue(int sizeBytes) {
    for (int attempt = 0; attempt < 20; attempt++) {
      Optional<Cursor> end = tryCommitValue(waitForLeader(), sizeBytes, WAIT_TIMEOUT);
      if (end.isPresent()) {
        return end.get();
      }
    }
    throw new AssertionError("no commit in 20 terms; " + describeNodes());
  }

  Optional<Cursor> tryCommitValue(TestNode leader, int sizeBytes, Duration timeout) {
    CompletableFuture<Cursor> end = leader.proposeValue(sizeBytes);
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    simulation.runUntil(
        () -> end.isDone() || simulation.getNowNanos() >= deadlineNanos, timeout.plusSeconds(1));
    return Optional.ofNullable(end.exceptionally(_ -> null).getNow(null));
  }

  /** Proposes a batch at each leader every {@code period}, for as long as the test runs. */
  void startLoad(Duration period, int recordCount, BooleanSupplier isEnabled) {
    for (TestNode node : nodes.values()) {
      if (node.leaderTerm > 0 && isEnabled.getAsBoolean()) {
        var _ = node.proposeValues(recordCount, simulation.drawChance(0.002) ? 100_000 : 10);
      }
    }
    var _ = simulation.schedule(period, () -> startLoad(period, recordCount, isEnabled));
  }

  /** Returns whether the node's log continues from {@code cursor}, or ends there. */
  boolean hasCommitted(TestNode node, Cursor cursor) {
    return !node.getEndCursor().position().isBefore(cursor.position())
        && cursor.equals(commits.get(cursor.position()));
  }

  /** Waits until every running node has the newest commit and no reason to wait. */
  void waitForConvergence() {
    waitUntil(
        "convergence",
        () ->
            nodes.values().stream()
                .allMatch(
                    node ->
                        node.getEndCursor().equals(commits.lastEntry().getValue())
                            && node.getWaitReason().isEmpty()
                            && node.isVoter() == voterNodeIds.contains(node.nodeId)));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!simulation.pollUntil(condition, WAIT_TIMEOUT)) {
      throw new AssertionError("timed out waiting for " + description + "; " + describeNodes());
    }
  }

  void recordCommit(Cursor cursor) {
    Cursor earlier = commits.putIfAbsent(cursor.position(), cursor);
    simulation.checkInvariant(
        earlier == null || earlier.equals(cursor),
        () -> "two different batches committed at position=" + cursor.position());
  }

  void recordAcknowledgment(Batch batch) {
    acknowledgedPositionsByTerm.put(batch.getTerm(), batch.getEndCursor().position());
  }

  void recordLeader(long term, Cursor endCursor) {
    simulation.checkInvariant(ledTerms.add(term), () -> "two leaders in term=" + term);
    acknowledgedPositionsByTerm.forEach(
        (earlierTerm, position) ->
            simulation.checkInvariant(
                earlierTerm > term || position.isBefore(endCursor.position()),
                () ->
                    "the leader of term=" + term + " lacks the acknowledged position=" + position));
  }

  /** Accepts the loss of the commits after {@code position}. */
  void forgetCommitsAfter(long position) {
    var kept = new LogPosition(position);
    commits.tailMap(kept, false).clear();
    acknowledgedPositionsByTerm.replaceAll((_, last) -> last.isAfter(kept) ? kept : last);
  }

  private TestNode openNode(int nodeId) {
    var node = new TestNode(this, nodeId, getDisk(nodeId));
    nodes.put(nodeId, node);
    return node;
  }

  private boolean isConnected(int firstNodeId, int secondNodeId) {
    return isolatedNodeIds.contains(firstNodeId) == isolatedNodeIds.contains(secondNodeId);
  }

  private Membership createView() {
    List<Member> members = new ArrayList<>();
    zones.forEach(
        (nodeId, zone) -> {
          var address =
              new Address(hostsByNodeId.getOrDefault(nodeId, getAddress(nodeId).host()), nodeId);
          members.add(
              new Member(
                  nodeId,
                  new NodeDescriptor(new UUID(0, nodeId), address, address, address, zone),
                  LogPosition.ZERO,
                  joinerNodeIds.contains(nodeId) ? Optional.empty() : Optional.of(LogPosition.ZERO),
                  voterNodeIds.contains(nodeId),
                  Member.Liveness.LIVE,
                  /* isLeaving= */ false,
                  Optional.ofNullable(newSinceMicrosByNodeId.get(nodeId))));
        });
    return new Membership(
        INITIAL_CURSOR.clusterId(), viewPosition, 1, 0, 1, members.size() + 1, members);
  }

  private void runTail() {
    for (TestNode node : nodes.values()) {
      for (TestNode source : nodes.values()) {
        if (isTailEnabled && isConnected(node.nodeId, source.nodeId) && node.process.isRunning()) {
          node.process.runStep(() -> node.copyBatchesFrom(source));
        }
      }
    }
    var _ = simulation.schedule(Duration.ofMillis(50), this::runTail);
  }

  private String describeNodes() {
    return "voters=%s, nodes=%s"
        .formatted(
            voterNodeIds,
            nodes.values().stream()
                .map(
                    node ->
                        List.of(
                            node.nodeId,
                            node.getEndCursor().position(),
                            node.consensus.getStatus()))
                .toList());
  }
}
