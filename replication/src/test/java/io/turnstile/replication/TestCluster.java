package io.turnstile.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.LogRepair;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Mutation;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.FileSlice;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Nodes with real change logs and sockets. The test commits batches in place of consensus. */
final class TestCluster implements AutoCloseable {
  static final UUID CLUSTER_ID = new UUID(1, 1);
  static final ChangeLogConfiguration LOG_CONFIGURATION =
      new ChangeLogConfiguration(1L << 30, Duration.ofDays(1), 64 << 10, 256 << 10, 0);

  /**
   * Holds back the responses of a node while it is paused. A read of a peer's log fails at once if
   * its response would exceed the call's timeout at {@code linkBytesPerSecond}.
   */
  record PausableNetwork(
      NettyNetwork delegate,
      AtomicReference<CompletableFuture<Void>> resumption,
      AtomicLong linkBytesPerSecond)
      implements Network {
    @Override
    public void bindCluster(UUID clusterId) {
      delegate.bindCluster(clusterId);
    }

    @Override
    public <A, B> void register(
        RpcMethod<A, B> method, Executor executor, Function<A, CompletableFuture<B>> handler) {
      delegate.register(
          method,
          executor,
          request ->
              handler
                  .apply(request)
                  .thenCompose(response -> resumption.get().thenApply(_ -> response)));
    }

    @Override
    public <A, B> CompletableFuture<B> call(
        Address address, RpcMethod<A, B> method, A request, Duration timeout) {
      return delegate
          .call(address, method, request, timeout)
          .thenCompose(
              response ->
                  getBatchBytes(response) / linkBytesPerSecond.get() > timeout.toSeconds()
                      ? CompletableFuture.failedFuture(new TimeoutException("timeout=" + timeout))
                      : CompletableFuture.completedFuture(response));
    }

    private static long getBatchBytes(Object response) {
      return response instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
          ? batches.stream().mapToLong(batch -> batch.getBytes().length).sum()
          : 0;
    }

    @Override
    public <A> void registerBulk(
        BulkMethod<A> method,
        Executor executor,
        Function<A, CompletableFuture<FileSlice>> handler) {
      delegate.registerBulk(method, executor, handler);
    }

    @Override
    public <A> CompletableFuture<BulkData> fetch(
        Address address, int index, BulkMethod<A> method, A request, Duration timeout) {
      return delegate.fetch(address, index, method, request, timeout);
    }
  }

  final class Node implements AutoCloseable {
    final int nodeId;
    final SystemEnvironment environment = new SystemEnvironment();
    final NettyNetwork sockets = NettyNetwork.listen(new Address("127.0.0.1", 0));
    final PausableNetwork network =
        new PausableNetwork(
            sockets,
            new AtomicReference<>(CompletableFuture.completedFuture(null)),
            new AtomicLong(Long.MAX_VALUE));
    final CompletableFuture<String> lostReason = new CompletableFuture<>();
    final SegmentedChangeLog log;
    final PersistentMembershipView view;
    final RelayTail tail;
    final AtomicLong repairRoundCount = new AtomicLong();
    volatile BooleanSupplier hasBounds = () -> true;
    boolean isFedByConsensus;

    Node(int nodeId, List<Address> seeds) {
      this.nodeId = nodeId;
      log = SegmentedChangeLog.open(environment, getLogDirectory(), LOG_CONFIGURATION);
      view =
          PersistentMembershipView.open(
              environment, network, log, directory.resolve("membership-" + nodeId), seeds);
      tail = new RelayTail(environment, network, createTailLog(), view);
      tail.enableDamageDiscard(new LogEndShardCopies());
    }

    /**
     * Returns the log, except that it has no bounds in the calls that {@link #hasBounds} selects.
     */
    private ChangeLog createTailLog() {
      LogRepair repair =
          createProxy(
              LogRepair.class,
              log.getRepair(),
              methodName -> {
                if (methodName.equals("recheckDamage")) {
                  repairRoundCount.incrementAndGet();
                }
                return null;
              });
      return createProxy(
          ChangeLog.class,
          log,
          methodName ->
              switch (methodName) {
                case "getBounds" -> hasBounds.getAsBoolean() ? null : Optional.empty();
                case "getRepair" -> repair;
                default -> null;
              });
    }

    /** Calls {@code target} unless {@code interceptor} returns a result for the method's name. */
    private static <T> T createProxy(
        Class<T> type, T target, Function<String, @Nullable Object> interceptor) {
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (_, method, arguments) -> {
                Object result = interceptor.apply(method.getName());
                try {
                  return result != null ? result : method.invoke(target, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              }));
    }

    /** Stands for shards that apply each log at once. */
    private final class LogEndShardCopies implements ShardCopies {
      @Override
      public void handleUnrepairableDamage(LogPosition damageEnd) {}

      @Override
      public CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor) {
        return CompletableFuture.completedFuture(
            nodes.stream()
                .filter(
                    peer ->
                        peer.nodeId != nodeId
                            && !peer.getEnd().position().isBefore(cursor.position()))
                .findAny()
                .map(_ -> cursor.position()));
      }
    }

    Path getLogDirectory() {
      return directory.resolve("log-" + nodeId);
    }

    Address getAddress() {
      return new Address("127.0.0.1", sockets.getPort());
    }

    Cursor getEnd() {
      return log.getBounds().orElseThrow().end();
    }

    void startTail() {
      tail.start(nodeId, loss -> lostReason.complete(loss.reason()));
    }

    void pause() {
      network.resumption.set(new CompletableFuture<>());
    }

    @Override
    public void close() {
      sockets.close();
      log.close();
      environment.close();
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final List<Member> members = new ArrayList<>();
  Cursor end = Cursor.createInitial(CLUSTER_ID);
  private final Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  TestCluster(Path directory) {
    this.directory = directory;
  }

  static Member createMember(int nodeId, Address address, boolean isServing, boolean isVoter) {
    var position = new LogPosition(nodeId);
    return new Member(
        nodeId,
        new NodeDescriptor(new UUID(0, nodeId), address, address, address, ""),
        position,
        isServing ? Optional.of(position) : Optional.empty(),
        isVoter);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as(description).isNegative();
      java.util.concurrent.locks.LockSupport.parkNanos(5_000_000);
    }
  }

  Node openNode(int nodeId, List<Address> seeds) {
    var node = new Node(nodeId, seeds);
    nodes.add(node);
    return node;
  }

  Node addMember(boolean isServing, boolean isVoter) {
    Node node = openNode(members.size() + 1, List.of());
    node.log.reset(end);
    node.isFedByConsensus = isVoter;
    members.add(createMember(node.nodeId, node.getAddress(), isServing, isVoter));
    return node;
  }

  /** Starts voters, then other serving nodes, then joiners. Node 1 is the sequencer. */
  void start(int voterCount, int replicaCount, int joinerCount) {
    for (int i = 0; i < voterCount + replicaCount + joinerCount; i++) {
      addMember(i < voterCount + replicaCount, i < voterCount);
    }
    Membership membership = commitMembership();
    nodes.forEach(node -> node.view.offer(membership));
    nodes.forEach(Node::startTail);
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  Membership commitMembership() {
    var membership =
        new Membership(
            CLUSTER_ID, end.position().plus(1), 1, 1, 1, members.size() + 1, List.copyOf(members));
    commit(new LogRecord.MembershipChange(membership));
    return membership;
  }

  Batch createBatch(Cursor previous, int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    var mutation = new Mutation(Mutation.Kind.PUT, new byte[] {1}, value);
    return Batch.create(
        1,
        previous,
        List.of(new LogRecord.Commit(new LogKey(0, 1, LogPosition.ZERO), List.of(mutation))));
  }

  void commitBatches(int batchCount, int valueBytes) {
    for (int i = 0; i < batchCount; i++) {
      offer(createBatch(end, valueBytes));
    }
  }

  void commitEmptyRecords(int recordCount) {
    var record = new LogRecord.Commit(new LogKey(0, 1, LogPosition.ZERO), List.of());
    offer(Batch.create(1, end, Collections.nCopies(recordCount, record)));
  }

  void waitUntilCurrent(List<Node> followers) {
    followers.forEach(
        node ->
            waitUntil(
                "nodeId=" + node.nodeId + " reaches " + end, () -> node.getEnd().equals(end)));
    assertThat(followers).noneMatch(node -> node.lostReason.isDone());
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
  }

  private void commit(LogRecord record) {
    offer(Batch.create(1, end, List.of(record)));
  }

  private void offer(Batch batch) {
    end = batch.getEndCursor();
    nodes.stream()
        .filter(node -> node.isFedByConsensus && node.log.appendUncommitted(batch))
        .forEach(node -> node.log.commit(end.position()));
  }
}
