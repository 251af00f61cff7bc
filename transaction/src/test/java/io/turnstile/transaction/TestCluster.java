package io.turnstile.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.Consensus;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.Terms;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.RemoteSequencerClient;
import io.turnstile.sequencer.Sequencer;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.storage.Store;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Production origins and sequencers over a model of consensus, in which a deposed leader learns of
 * its successor late and a random prefix of its uncommitted batches survives.
 */
final class TestCluster {
  /** One node. */
  final class Node {
    final NodeDescriptor descriptor;
    final TestReplica replica;
    final Sequencer sequencer;
    final SequencerClient client;
    final Origin origin;
    final SimulatedNetwork endpoint;
    final SimulatedProcess environment;
    SequencerClient.NodeStart start;
    long applyLagMicros;
    boolean isTailPaused;
    boolean isGated;
    private final Executor tailChannel;

    /** The term that its sequencer leads, or 0. */
    private long ledTerm;

    Node(NodeDescriptor descriptor) {
      this.descriptor = descriptor;
      tailChannel = createOrderedChannel(() -> random.nextInt(2000));
      replica =
          new TestReplica(
              INITIAL_CURSOR,
              () -> membership,
              createOrderedChannel(() -> applyLagMicros + random.nextInt(1000)));
      batches.forEach(replica::offerCommitted);
      String host = descriptor.peerAddress().host();
      environment = new SimulatedProcess(simulation, host, new SimulatedDisk(simulation));
      environment.setWorkerDelay(() -> Duration.ofNanos(random.nextInt(500_000)));
      endpoint = new SimulatedNetwork(simulation, links, host, environment);
      ChangeLog changeLog = replica.implement(ChangeLog.class);
      MembershipView view = replica.implement(MembershipView.class);
      sequencer =
          new Sequencer(
              environment,
              endpoint,
              environment.createEventLoop("consensus"),
              view,
              PartialImplementations.implementPartially(Consensus.class, TestCluster.this),
              configuration);
      endpoint.register(
          ConsensusProtocol.GET_TERM, loop, _ -> CompletableFuture.completedFuture(reportTerm()));
      client = new RemoteSequencerClient(environment, endpoint, view);
      origin =
          new Origin(
              environment,
              endpoint,
              changeLog,
              replica.implement(Store.class),
              view,
              this::reportTerm,
              _ -> {},
              _ -> {},
              limits,
              new MemoryBudget(memoryBytes));
    }

    private TermResponse reportTerm() {
      var report = new LeaderReport(getCommittedCursor().position().value(), 0, voterNodeIds);
      return isGated
          ? TermResponse.UNKNOWN
          : new TermResponse(
              Optional.of(term),
              equals(leader) ? Optional.of(report) : Optional.empty(),
              Optional.empty());
    }

    void resumeTail() {
      isTailPaused = false;
      batches.forEach(replica::offerCommitted);
    }
  }

  private static final Cursor INITIAL_CURSOR = Cursor.createInitial(new UUID(1, 1));

  static final int MAX_LOCK_COUNT = 50_000;

  final Simulation simulation;
  final NetworkLinks links;

  /** Runs the callbacks of tests. */
  final EventLoop loop;

  final List<Node> nodes = new ArrayList<>();
  final List<Batch> batches = new ArrayList<>();
  private final RandomGenerator random;
  private final SequencerConfiguration configuration;
  private final TransactionLimits limits;
  private final long memoryBytes;
  private final Executor quorumChannel;
  private final Deque<Batch> uncommittedBatches = new ArrayDeque<>();
  private Membership membership;
  private Node leader;
  private long term;
  private List<Integer> voterNodeIds = List.of();
  int confirmationCount;

  /** Added to the time in which a batch commits. */
  long fsyncMicros;

  /** Whether batches are only synced by the leader, which then replies early, and never commit. */
  boolean isQuorumStalled;

  TestCluster(long seed, int nodeCount, int windowWriteCount, TransactionLimits limits) {
    this(seed, nodeCount, windowWriteCount, limits, 1L << 30);
  }

  TestCluster(
      long seed, int nodeCount, int windowWriteCount, TransactionLimits limits, long memoryBytes) {
    this(seed, nodeCount, windowWriteCount, limits, memoryBytes, 0.9);
  }

  /**
   * A hop takes between {@code minHopMillis} and twice that, and a quorum a little over two hops.
   */
  TestCluster(
      long seed,
      int nodeCount,
      int windowWriteCount,
      TransactionLimits limits,
      long memoryBytes,
      double minHopMillis) {
    this.limits = limits;
    this.memoryBytes = memoryBytes;
    simulation = new Simulation(seed);
    loop =
        new SimulatedProcess(simulation, "test", new SimulatedDisk(simulation))
            .createEventLoop("test");
    random = simulation.getRandom();
    links = new NetworkLinks(simulation, minHopMillis, 2 * minHopMillis);
    int minQuorumMicros = (int) Math.round(2000 * minHopMillis / 0.9);
    configuration =
        new SequencerConfiguration(
                windowWriteCount,
                SequencerConfiguration.DEFAULT.maxLockWaitingBytes(),
                Duration.ZERO)
            .limitLockCount(MAX_LOCK_COUNT);
    quorumChannel =
        createOrderedChannel(
            () -> fsyncMicros + random.nextInt(minQuorumMicros, 2 * minQuorumMicros));
    var founder = new Member(1, createDescriptor(0), LogPosition.ZERO, Optional.empty(), true);
    membership =
        new Membership(INITIAL_CURSOR.clusterId(), LogPosition.ZERO, 1, 0, 1, 2, List.of(founder));
    for (int i = 0; i < nodeCount; i++) {
      addJoiner().origin.setNotServingReason(Optional.empty());
    }
    // The view can name the second voter only now that it has registered.
    setVoters(List.of(1, 2));
    simulation.runFor(Duration.ofMillis(50));
  }

  /** Adds a node that has registered, and does not serve yet. */
  Node addJoiner() {
    var node = new Node(createDescriptor(nodes.size()));
    nodes.add(node);
    node.sequencer.start(nodes.size());
    if (nodes.size() == 1) {
      electLeader(0, Duration.ZERO);
    }
    node.start = simulation.await(node.client.startNode(node.descriptor, OptionalInt.empty()));
    node.origin.start(node.start);
    return node;
  }

  static NodeDescriptor createDescriptor(int index) {
    var address = new Address("node" + index, 1);
    return new NodeDescriptor(new UUID(2, index), address, address, address, "zone");
  }

  void runAfterRandomDelay(int maxMicros, Runnable task) {
    var _ = loop.schedule(Duration.ofNanos(1000L * random.nextInt(maxMicros + 1)), task);
  }

  /** Returns an executor that delays each task randomly and keeps their order. */
  private Executor createOrderedChannel(LongSupplier delayMicros) {
    long[] lastDueNanos = {0};
    return task -> {
      long nowNanos = simulation.getNowNanos();
      lastDueNanos[0] = Math.max(lastDueNanos[0], nowNanos + 1000 * delayMicros.getAsLong());
      var _ = loop.schedule(Duration.ofNanos(lastDueNanos[0] - nowNanos), task);
    };
  }

  Transaction beginStrict(int nodeIndex) {
    return simulation.await(nodes.get(nodeIndex).origin.begin(new Freshness.Strict()));
  }

  Transaction beginStrict(int nodeIndex, ClientHistory history) {
    return simulation.await(nodes.get(nodeIndex).origin.begin(new Freshness.Strict(), history));
  }

  Transaction beginValidated(int nodeIndex, ClientHistory history) {
    return simulation.await(
        nodes.get(nodeIndex).origin.begin(new Freshness.Validated(LogPosition.ZERO), history));
  }

  /**
   * Returns a client that has lost three conflicts in a row, each after running {@code body} in the
   * statements 1 and 0.
   */
  ClientHistory createStarvingClient(Consumer<Transaction> body) {
    var history = ClientHistory.create(_ -> true);
    byte[] key = TestKeys.createKey(9, 0);
    for (int value = 1; value <= 3; value++) {
      try (Transaction loser = beginStrict(1, history)) {
        loser.startStatement(1);
        loser.get(key);
        loser.startStatement(0);
        body.accept(loser);
        loser.put(TestKeys.createKey(9, 1), TestKeys.encodeValue(1));
        commitPut(2, key, value);
        assertFails(loser.commit(), TransactionException.Reason.CONFLICT);
      }
    }
    return history;
  }

  /**
   * Runs a statement of a transaction block as SQL does, with the locks of the contention policy.
   */
  CompletableFuture<Void> runStatement(
      Transaction transaction, long statementId, Runnable statement) {
    transaction.startStatement(statementId);
    CompletableFuture<Void> locks = transaction.lockLostAccesses();
    return locks.isDone()
        ? locks.thenCompose(_ -> repeatUntilCurrent(transaction, statement))
        : locks.thenComposeAsync(_ -> repeatUntilCurrent(transaction, statement), loop);
  }

  private CompletableFuture<Void> repeatUntilCurrent(Transaction transaction, Runnable statement) {
    Transaction.Savepoint start = transaction.createSavepoint();
    statement.run();
    return (transaction.hasHotRows()
            ? transaction.lockHotRows(start)
            : CompletableFuture.completedFuture(true))
        .thenCompose(
            isCurrent ->
                isCurrent
                    ? transaction.awaitPrefetchedReadIndex()
                    : CompletableFuture.completedFuture(false))
        .thenComposeAsync(
            isCurrent ->
                isCurrent
                    ? CompletableFuture.completedFuture(null)
                    : transaction
                        .restartFrom(start)
                        .thenComposeAsync(_ -> repeatUntilCurrent(transaction, statement), loop),
            loop);
  }

  void commitPut(int nodeIndex, byte[] key, long value) {
    simulation.await(
        runWithRetries(
            nodeIndex, transaction -> transaction.put(key, TestKeys.encodeValue(value))));
  }

  /** Runs {@code body} as an autocommit statement does. */
  CompletableFuture<LogPosition> runWithRetries(int nodeIndex, Consumer<Transaction> body) {
    return nodes
        .get(nodeIndex)
        .origin
        .begin(new Freshness.Validated(LogPosition.ZERO))
        .thenCompose(transaction -> runAttempt(transaction, body));
  }

  /** Has the effect of other loads, which open and delete their stages, every 5 s from now on. */
  void rewriteStageDirectoryRepeatedly() {
    simulation.schedule(
        Duration.ofSeconds(5),
        () -> {
          Node node = nodes.getFirst();
          node.environment.runStep(
              () -> {
                var _ =
                    node.origin
                        .getSystemCommits()
                        .commit(0, plan -> plan.updateDirectory(directory -> directory));
              });
          rewriteStageDirectoryRepeatedly();
        });
  }

  void assertFails(CompletableFuture<?> future, TransactionException.Reason expectedReason) {
    assertThatThrownBy(() -> simulation.await(future))
        .isInstanceOfSatisfying(
            TransactionException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(expectedReason));
  }

  private CompletableFuture<LogPosition> runAttempt(
      Transaction transaction, Consumer<Transaction> body) {
    body.accept(transaction);
    return transaction
        .commit()
        .exceptionallyComposeAsync(
            failure ->
                Futures.unwrapFailure(failure) instanceof TransactionException exception
                        && exception.getReason() == TransactionException.Reason.CONFLICT
                    ? transaction
                        .retry()
                        .thenCompose(
                            next ->
                                next.lockLostAccesses().thenCompose(_ -> runAttempt(next, body)))
                    : CompletableFuture.failedFuture(failure),
            loop);
  }

  private void setVoters(List<Integer> nodeIds) {
    voterNodeIds = nodeIds;
    leader.sequencer.onVotersChanged(nodeIds);
  }

  Membership getMembership() {
    return membership;
  }

  Cursor getCommittedCursor() {
    return batches.isEmpty() ? INITIAL_CURSOR : batches.getLast().getEndCursor();
  }

  void electLeader(int nodeIndex, Duration depositionDelay) {
    for (int count = random.nextInt(uncommittedBatches.size() + 1); count > 0; count--) {
      commitBatch(uncommittedBatches.removeFirst());
    }
    uncommittedBatches.clear();
    if (leader != null) {
      Node deposed = leader;
      long deposedTerm = term;
      var _ = simulation.schedule(depositionDelay, () -> depose(deposed, deposedTerm));
    }
    leader = nodes.get(nodeIndex);
    depose(leader, leader.ledTerm);
    leader.ledTerm = ++term;
    leader.sequencer.onLeadershipAcquired(term, getCommittedCursor());
    setVoters(IntStream.of(1, 2, nodeIndex + 1).distinct().sorted().boxed().toList());
  }

  /** Has no effect if {@code node} was elected again after {@code lostTerm}. */
  private static void depose(Node node, long lostTerm) {
    if (lostTerm != 0 && node.ledTerm == lostTerm) {
      node.ledTerm = 0;
      node.sequencer.onLeadershipLost(lostTerm);
    }
  }

  /**
   * Does what a forced recovery does when {@code nodeIndex} has the longest log that is reachable.
   */
  void recoverFrom(int nodeIndex) {
    Cursor keptCursor = nodes.get(nodeIndex).replica.getBounds().orElseThrow().end();
    batches.removeIf(batch -> batch.getEndCursor().position().isAfter(keptCursor.position()));
    uncommittedBatches.clear();
    depose(leader, term);
    term += Terms.RECOVERY_GAP;
    electLeader(nodeIndex, Duration.ZERO);
    nodes.forEach(Node::resumeTail);
  }

  void propose(Batch batch) {
    if (isQuorumStalled) {
      loop.execute(() -> leader.sequencer.onSynced(batch.getEndCursor().position()));
    } else if (batch.getTerm() == term) {
      uncommittedBatches.addLast(batch);
      quorumChannel.execute(
          () -> {
            if (batch.getTerm() == term) {
              commitBatch(uncommittedBatches.removeFirst());
              leader.sequencer.onCommitted(batch);
            }
          });
    }
  }

  CompletableFuture<Void> confirmLeadership(long claimedTerm) {
    confirmationCount++;
    var confirmation = new CompletableFuture<Void>();
    if (claimedTerm == term) {
      runAfterRandomDelay(3000, () -> confirmation.complete(null));
    }
    return confirmation;
  }

  CompletableFuture<Void> demoteVoter(int nodeId) {
    return CompletableFuture.completedFuture(null);
  }

  private void commitBatch(Batch batch) {
    assertThat(batch.getPreviousCursor()).isEqualTo(getCommittedCursor());
    batches.add(batch);
    for (LogRecord record : batch.decodeRecords()) {
      if (record instanceof LogRecord.MembershipChange change) {
        membership = change.membership();
      }
    }
    nodes.stream()
        .filter(node -> !node.isTailPaused)
        .forEach(node -> node.tailChannel.execute(() -> node.replica.offerCommitted(batch)));
  }
}
