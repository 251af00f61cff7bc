package io.turnstile.sql;

import io.turnstile.consensus.Consensus;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.LeaderReport;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.Terms;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.sequencer.RemoteSequencerClient;
import io.turnstile.sequencer.Sequencer;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.storage.Store;
import io.turnstile.transaction.Origin;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A production origin and sequencer on one event loop, whose only voter commits to memory. */
final class LoopbackNode implements AutoCloseable {
  private static final List<Integer> VOTER_NODE_IDS = List.of(1);
  private static final int WINDOW_WRITE_COUNT = 1 << 16;

  final MemoryReplica replica;
  final Origin origin;
  final MemoryBudget transactionMemory = new MemoryBudget(1L << 30);
  private final SystemEnvironment environment = new SystemEnvironment();
  private final EventLoop loop = environment.createEventLoop("loopback");
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();
  private final Sequencer sequencer;
  private volatile long term;

  LoopbackNode() {
    Cursor initialCursor = Cursor.createInitial(new UUID(1, 1));
    var address = new Address("loopback", 1);
    var descriptor = new NodeDescriptor(new UUID(2, 0), address, address, address, "zone");
    var founder = new Member(1, descriptor, LogPosition.ZERO, Optional.empty(), true);
    replica =
        new MemoryReplica(
            initialCursor,
            new Membership(
                initialCursor.clusterId(), LogPosition.ZERO, 1, 0, 1, 2, List.of(founder)));
    Network network = MemoryReplica.implementPartially(Network.class, this);
    MembershipView view = MemoryReplica.implementPartially(MembershipView.class, replica);
    sequencer =
        new Sequencer(
            environment,
            network,
            loop,
            view,
            MemoryReplica.implementPartially(Consensus.class, this),
            new SequencerConfiguration(
                WINDOW_WRITE_COUNT,
                SequencerConfiguration.DEFAULT.maxLockWaitingBytes(),
                Duration.ZERO));
    network.register(
        ConsensusProtocol.GET_TERM, loop, _ -> CompletableFuture.completedFuture(reportTerm()));
    origin =
        new Origin(
            environment,
            network,
            MemoryReplica.implementPartially(ChangeLog.class, replica),
            MemoryReplica.implementPartially(Store.class, replica),
            view,
            this::reportTerm,
            _ -> {},
            _ -> {},
            TransactionLimits.DEFAULT,
            transactionMemory);
    CompletableFuture.runAsync(() -> sequencer.start(1), loop).join();
    startTerm(1, 0);
    origin.start(
        new RemoteSequencerClient(environment, network, view)
            .startNode(descriptor, OptionalInt.empty())
            .join());
    origin.setNotServingReason(Optional.empty());
  }

  /** Replaces the sequencer, which drops all locks. */
  void failOver() {
    startTerm(term + 1, Long.MAX_VALUE);
    waitUntil(() -> origin.getSessionTerm() == term);
  }

  /** Does what a forced recovery does. */
  void discardCommitsAfter(long position) {
    startTerm(term + Terms.RECOVERY_GAP, position);
    waitUntil(() -> origin.getRecoveryCount() == Terms.getRecoveryCount(term));
  }

  private void startTerm(long newTerm, long keptPosition) {
    CompletableFuture.runAsync(
            () -> {
              if (term > 0) {
                sequencer.onLeadershipLost(term);
              }
              replica.truncateAfter(keptPosition);
              term = newTerm;
              sequencer.onLeadershipAcquired(term, replica.getEndCursor());
              sequencer.onVotersChanged(VOTER_NODE_IDS);
            },
            loop)
        .join();
    waitUntil(() -> replica.getMembership().orElseThrow().term() == newTerm);
  }

  private static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("the new term did not start within timeoutSeconds=30");
      }
      LockSupport.parkNanos(100_000);
    }
  }

  private TermResponse reportTerm() {
    var report = new LeaderReport(replica.getEndCursor().position().value(), 0, VOTER_NODE_IDS);
    return new TermResponse(Optional.of(term), Optional.of(report), Optional.empty());
  }

  @Override
  public void close() {
    environment.close();
  }

  // The methods of Consensus.

  void propose(Batch batch) {
    loop.execute(
        () -> {
          if (batch.getTerm() == term) {
            replica.append(batch);
            sequencer.onCommitted(batch);
          }
        });
  }

  CompletableFuture<Void> confirmLeadership(long claimedTerm) {
    return CompletableFuture.runAsync(() -> {}, loop);
  }

  // The methods of Network.

  EventLoop createEventLoop(Environment unused, String name, TrafficClass trafficClass) {
    return loop;
  }

  <RequestT, ResponseT> void register(
      RpcMethod<RequestT, ResponseT> method,
      Executor executor,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    handlers.put(
        method.name(),
        request ->
            CompletableFuture.completedFuture(method.requestCodec().decode(request))
                .thenComposeAsync(handler, executor)
                .thenApply(method.responseCodec()::encode));
  }

  <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Address address, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return handlers
        .get(method.name())
        .apply(method.requestCodec().encode(request))
        .thenApplyAsync(method.responseCodec()::decode, loop);
  }
}
