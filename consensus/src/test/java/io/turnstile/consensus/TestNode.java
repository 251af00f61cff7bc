package io.turnstile.consensus;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Membership;
import io.turnstile.log.Mutation;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.EventLoop;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcException;
import io.turnstile.transport.RpcMethod;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One process of a {@link TestCluster}: consensus and the change log, with a minimal sequencer. */
final class TestNode implements Consensus.Listener {
  static final Path LOG_DIRECTORY = Path.of("/data/log");
  static final Path CONSENSUS_DIRECTORY = Path.of("/data/consensus");

  final int nodeId;
  final SimulatedDisk disk;
  final SimulatedProcess process;
  final SimulatedNetwork network;
  final SegmentedChangeLog log;
  final RaftConsensus consensus;
  final List<Long> acquiredTerms = new ArrayList<>();
  final List<AppendRequest> sentAppends = new ArrayList<>();

  /** The term that this node sequences, or 0. */
  long leaderTerm;

  /** How many more records of consensus this node proposes. */
  long remainingRecordCount = Long.MAX_VALUE;

  boolean isRecordingAppends;

  private final TestCluster cluster;
  private final EventLoop loop;
  private final Map<Cursor, CompletableFuture<Cursor>> pendingCommits = new LinkedHashMap<>();
  private Cursor proposedCursor;

  TestNode(TestCluster cluster, int nodeId, SimulatedDisk disk) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.disk = disk;
    String host = TestCluster.getAddress(nodeId).host();
    process = new SimulatedProcess(cluster.simulation, host, disk);
    network = new SimulatedNetwork(cluster.simulation, cluster.links, host, process);
    loop = process.createEventLoop("consensus");
    log =
        SegmentedChangeLog.open(
            process,
            LOG_DIRECTORY,
            new ChangeLogConfiguration(
                cluster.retentionBytes, Duration.ofDays(1), 64 << 10, 1 << 20, 0));
    if (log.getBounds().isEmpty()) {
      log.reset(TestCluster.INITIAL_CURSOR);
    }
    var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
    var _ = log.addListener(batch -> cluster.recordCommit(batch.getEndCursor()));
    consensus =
        new RaftConsensus(
            process,
            createFilteredNetwork(),
            loop,
            cluster.pausedLogNodeIds.contains(nodeId) ? createPausedLog() : log,
            createView(),
            CONSENSUS_DIRECTORY,
            cluster.tuning);
    network.register(
        ConsensusProtocol.READ_SHARD_CURSOR,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                new ConsensusProtocol.CursorCheck.Passed(getEndCursor())));
    network.register(
        ConsensusProtocol.LIST_SHARDS,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                new ConsensusProtocol.ShardsResponse(
                    cluster.joinerNodeIds.contains(nodeId)
                        ? List.of()
                        : IntStream.range(0, cluster.getMembership(nodeId).shardCount())
                            .boxed()
                            .toList())));
  }

  /** A real pause needs about 100 MiB of log. */
  private ConsensusLog createPausedLog() {
    return (ConsensusLog)
        Proxy.newProxyInstance(
            ConsensusLog.class.getClassLoader(),
            new Class<?>[] {ConsensusLog.class},
            (_, method, arguments) ->
                method.getName().equals("findAppendPause")
                        && cluster.pausedLogNodeIds.contains(nodeId)
                    ? Optional.of("paused")
                    : method.invoke(log, arguments));
  }

  Cursor getEndCursor() {
    return log.getState().committed();
  }

  String getWaitReason() {
    return consensus.getWaitReason().orElse("");
  }

  boolean isVoter() {
    return consensus.getStatus().voterNodeIds().contains(nodeId);
  }

  /** Proposes a batch with an incompressible value, and completes when it is committed. */
  CompletableFuture<Cursor> proposeValue(int sizeBytes) {
    return proposeValues(1, sizeBytes);
  }

  CompletableFuture<Cursor> proposeValues(int recordCount, int sizeBytes) {
    List<LogRecord> records = new ArrayList<>();
    for (int i = 0; i < recordCount; i++) {
      byte[] value = new byte[sizeBytes];
      cluster.simulation.getRandom().nextBytes(value);
      records.add(
          new LogRecord.Commit(
              new LogKey(0, nodeId, LogPosition.ZERO),
              List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value))));
    }
    return proposeRecords(records);
  }

  /** Stands in for the tail: copies committed batches from another node's change log. */
  void copyBatchesFrom(TestNode source) {
    while (source.log.read(getEndCursor(), 1 << 20)
            instanceof ChangeLog.ReadResult.Batches(var batches)
        && !batches.isEmpty()) {
      if (batches.stream().map(log::append).toList().contains(ChangeLog.AppendResult.DISK_FULL)) {
        return;
      }
    }
  }

  @Override
  public void onLeadershipAcquired(long term, Cursor endCursor) {
    cluster.recordLeader(term, endCursor);
    acquiredTerms.add(term);
    leaderTerm = term;
    proposedCursor = endCursor;
  }

  @Override
  public void onCommitted(Batch batch) {
    cluster.recordAcknowledgment(batch);
    pendingCommits.remove(batch.getEndCursor()).complete(batch.getEndCursor());
  }

  @Override
  public void onLeadershipLost(long term) {
    leaderTerm = 0;
    pendingCommits
        .values()
        .forEach(result -> result.completeExceptionally(new Consensus.NotLeaderException()));
    pendingCommits.clear();
  }

  @Override
  public void onVotersChanged(List<Integer> voterNodeIds) {
    cluster.voterNodeIds = voterNodeIds;
  }

  @Override
  public void appendRecord(LogRecord.VoterChange record) {
    long term = leaderTerm;
    loop.execute(
        () -> {
          if (term == leaderTerm && remainingRecordCount-- > 0) {
            var _ = proposeRecords(List.of(record));
          }
        });
  }

  @Override
  public boolean isProposalScheduled() {
    return false;
  }

  private CompletableFuture<Cursor> proposeRecords(List<LogRecord> records) {
    if (leaderTerm == 0 || !process.isRunning()) {
      return CompletableFuture.failedFuture(new Consensus.NotLeaderException());
    }
    Batch batch = Batch.create(leaderTerm, proposedCursor, records);
    proposedCursor = batch.getEndCursor();
    var result = new CompletableFuture<Cursor>();
    pendingCommits.put(proposedCursor, result);
    consensus.propose(batch);
    return result;
  }

  private MembershipView createView() {
    return (MembershipView)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {MembershipView.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getMembership", "getCommittedMembership" ->
                      Optional.<Membership>of(cluster.getMembership(nodeId));
                  case "refresh" -> CompletableFuture.completedFuture(false);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  /** Returns the network, with the cluster's lost requests and added delays. */
  private Network createFilteredNetwork() {
    return (Network)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Network.class},
            (_, method, arguments) ->
                method.getName().equals("call")
                    ? call(
                        (Address) arguments[0],
                        (RpcMethod<?, ?>) arguments[1],
                        arguments[2],
                        (Duration) arguments[3])
                    : method.invoke(network, arguments));
  }

  @SuppressWarnings("unchecked")
  private <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, Object request, Duration timeout) {
    if (isRecordingAppends && request instanceof AppendRequest append) {
      sentAppends.add(append);
    }
    var result = new CompletableFuture<ResponseT>();
    int targetNodeId = address.port();
    if (cluster.isLost(nodeId, targetNodeId, request)) {
      var _ =
          loop.schedule(
              timeout,
              () ->
                  result.completeExceptionally(
                      new RpcException(RpcException.Reason.TIMEOUT, "the request was lost")));
      return result;
    }
    CompletableFuture<ResponseT> response =
        network.call(address, method, (RequestT) request, timeout);
    Duration delay = cluster.getAddedDelay(nodeId).plus(cluster.getAddedDelay(targetNodeId));
    if (delay.isZero()) {
      return response;
    }
    var _ = response.whenComplete((_, _) -> loop.schedule(delay, () -> result.complete(null)));
    return result.thenCompose(_ -> response);
  }
}
