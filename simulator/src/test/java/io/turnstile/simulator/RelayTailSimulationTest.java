package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Mutation;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.replication.PersistentMembershipView;
import io.turnstile.replication.RelayTail;
import io.turnstile.runtime.Codec;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.FileSlice;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tail alone, at scale and over slow links. All durations are simulated. */
class RelayTailSimulationTest {
  static final int VOTER_COUNT = 5;
  static final Cursor INITIAL = Cursor.createInitial(new UUID(1, 1));

  /** A node whose responses, sent and received, queue on one link of limited rate. */
  final class Node implements Network {
    final SimulatedProcess process;
    final SimulatedNetwork network;
    final SegmentedChangeLog log;
    final RelayTail tail;
    double bytesPerSecond = Double.POSITIVE_INFINITY;
    final List<CompletableFuture<?>> deliveries = new ArrayList<>();
    long linkFreeNanos;
    long maxLagNanos;

    Node(Member member, Membership membership) {
      String host = member.getPeerAddress().host();
      process = new SimulatedProcess(simulation, host, new SimulatedDisk(simulation));
      network = new SimulatedNetwork(simulation, links, host, process);
      log =
          SegmentedChangeLog.open(
              process,
              Path.of("/log"),
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 1 << 20, 1 << 20, 0));
      log.reset(INITIAL);
      var view =
          PersistentMembershipView.open(process, this, log, Path.of("/membership"), List.of());
      view.offer(membership);
      tail = new RelayTail(process, this, log, view);
      // The term of a batch is its commit time.
      var _ =
          log.addListener(
              batch ->
                  maxLagNanos = Math.max(maxLagNanos, simulation.getNowNanos() - batch.getTerm()));
      tail.start(
          member.nodeId(),
          loss -> simulation.reportViolation(host + " lost the tail: " + loss, null));
    }

    /** Also fails the responses that are queued on the link. */
    void resetConnections() {
      network.resetConnections();
      linkFreeNanos = 0;
      for (CompletableFuture<?> delivery : List.copyOf(deliveries)) {
        delivery.completeExceptionally(new IllegalStateException("the connection was reset"));
      }
    }

    <T> CompletableFuture<T> transfer(Codec<T> codec, T response) {
      if (Double.isInfinite(bytesPerSecond)) {
        return CompletableFuture.completedFuture(response);
      }
      long nowNanos = simulation.getNowNanos();
      linkFreeNanos =
          Math.max(linkFreeNanos, nowNanos)
              + 1
              + (long) (1e9 * codec.encode(response).length / bytesPerSecond);
      var delivery = new CompletableFuture<T>();
      deliveries.removeIf(CompletableFuture::isDone);
      deliveries.add(delivery);
      simulation.schedule(
          Duration.ofNanos(linkFreeNanos - nowNanos), () -> delivery.complete(response));
      return delivery;
    }

    @Override
    public <A, B> void register(
        RpcMethod<A, B> method, Executor executor, Function<A, CompletableFuture<B>> handler) {
      network.register(
          method,
          executor,
          request ->
              handler
                  .apply(request)
                  .thenCompose(response -> transfer(method.responseCodec(), response)));
    }

    @Override
    public <A, B> CompletableFuture<B> call(
        Address address, RpcMethod<A, B> method, A request, Duration timeout) {
      return network
          .call(address, method, request, timeout)
          .thenCompose(response -> transfer(method.responseCodec(), response));
    }

    @Override
    public void bindCluster(UUID clusterId) {
      network.bindCluster(clusterId);
    }

    @Override
    public <A> void registerBulk(
        BulkMethod<A> method,
        Executor executor,
        Function<A, CompletableFuture<FileSlice>> handler) {
      network.registerBulk(method, executor, handler);
    }

    @Override
    public <A> CompletableFuture<BulkData> fetch(
        Address address, int index, BulkMethod<A> method, A request, Duration timeout) {
      return network.fetch(address, index, method, request, timeout);
    }
  }

  Simulation simulation;
  NetworkLinks links;
  List<Node> nodes;
  Cursor end;

  void startNodes(long seed, int servingCount, int joinerCount) {
    simulation = new Simulation(seed);
    links = new NetworkLinks(simulation);
    end = INITIAL;
    List<Member> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= servingCount + joinerCount; nodeId++) {
      var address = new Address("host" + nodeId, 1);
      var position = new LogPosition(nodeId);
      members.add(
          new Member(
              nodeId,
              new NodeDescriptor(new UUID(0, nodeId), address, address, address, ""),
              position,
              nodeId <= servingCount ? Optional.of(position) : Optional.empty(),
              nodeId <= VOTER_COUNT));
    }
    var membership =
        new Membership(INITIAL.clusterId(), LogPosition.ZERO, 1, 1, 1, members.size() + 1, members);
    nodes = members.stream().map(member -> new Node(member, membership)).toList();
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Commits 20 batches a second. */
  void commitFor(int seconds, int batchBytes) {
    commitFor(seconds, batchBytes, 20);
  }

  void commitFor(int seconds, int batchBytes, int batchesPerSecond) {
    byte[] value = new byte[batchBytes];
    simulation.getRandom().nextBytes(value);
    var record =
        new LogRecord.Commit(
            new LogKey(0, 1, LogPosition.ZERO),
            List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value)));
    for (int i = 0; i < batchesPerSecond * seconds; i++) {
      Batch batch = Batch.create(simulation.getNowNanos(), end, List.of(record));
      end = batch.getEndCursor();
      nodes
          .subList(0, VOTER_COUNT)
          .forEach(voter -> voter.process.runStep(() -> voter.log.append(batch)));
      simulation.runFor(Duration.ofSeconds(1).dividedBy(batchesPerSecond));
    }
  }

  /**
   * Requires that all nodes but {@code faulty} reach the end, and returns the worst lag that they
   * had.
   */
  long checkOthersAndGetLagMillis(List<Node> faulty) {
    simulation.runFor(Duration.ofSeconds(1));
    List<Node> others = nodes.stream().filter(node -> !faulty.contains(node)).toList();
    assertThat(others).allMatch(node -> node.log.getBounds().orElseThrow().end().equals(end));
    return others.stream().mapToLong(node -> node.maxLagNanos).max().orElseThrow() / 1_000_000;
  }

  @Test
  void routesAroundPausedRelaysAmongThousandNodes() {
    startNodes(1, 500, 500);
    commitFor(1, 100);
    List<Node> paused = Stream.of(3, 6, 20, 501, 503).map(nodeId -> nodes.get(nodeId - 1)).toList();
    paused.forEach(node -> node.process.setPaused(true));
    commitFor(5, 100);
    assertThat(checkOthersAndGetLagMillis(paused)).isLessThan(1_000);
    // At most eight children, and a share of those of a paused node.
    assertThat(nodes).allMatch(node -> node.tail.getStatistics().subscriberCount() <= 12);
    assertThat(nodes.getFirst().tail.getStatistics().sentBytes()).isZero();
  }

  @Test
  void routesAroundAnyPausedRelay() {
    for (int index = 1; index < 16; index++) {
      startNodes(index, 12, 20);
      commitFor(1, 100);
      nodes.get(index).process.setPaused(true);
      commitFor(3, 100);
      assertThat(checkOthersAndGetLagMillis(List.of(nodes.get(index))))
          .as("index=%d", index)
          .isLessThan(800);
    }
  }

  @Test
  void slowJoinerDelaysNoOtherAndStillAdvances() {
    for (int batchBytes : new int[] {20_000, 100_000}) {
      for (int index = 12; index < 14; index++) {
        startNodes(index, 12, 8);
        Node slow = nodes.get(index);
        slow.bytesPerSecond = 1e6;
        commitFor(30, batchBytes);
        assertThat(checkOthersAndGetLagMillis(List.of(slow))).isLessThan(1_500);
        assertThat(slow.tail.getStatistics().appendedBytes())
            .isGreaterThan(Math.min(600L * batchBytes * 9 / 10, 15_000_000));
      }
    }
  }

  @Test
  void joinerKeepsItsBacklogSubscriptionUntilItsLagIsWellBelowTheThreshold() {
    startNodes(1, 5, 1);
    Node joiner = nodes.getLast();
    joiner.process.setPaused(true);
    byte[] value = new byte[100_000];
    simulation.getRandom().nextBytes(value);
    var logKey = new LogKey(0, 1, LogPosition.ZERO);
    List<LogRecord> records =
        new ArrayList<>(Collections.nCopies(4_999, new LogRecord.Commit(logKey, List.of())));
    records.add(
        new LogRecord.Commit(
            logKey, List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value))));
    for (int i = 0; i < 60; i++) {
      Batch batch = Batch.create(simulation.getNowNanos(), end, records);
      end = batch.getEndCursor();
      nodes
          .subList(0, VOTER_COUNT)
          .forEach(voter -> voter.process.runStep(() -> voter.log.append(batch)));
    }
    Set<Long> subscriptionCounts = new HashSet<>();
    var _ =
        joiner.log.addListener(
            batch -> {
              long lagRecordCount =
                  end.position().value() - batch.getEndCursor().position().value();
              // Backlog mode starts at a lag of 100,000 records.
              if (lagRecordCount >= 20_000 && lagRecordCount <= 150_000) {
                subscriptionCounts.add(joiner.tail.getStatistics().subscriptionCount());
              }
            });

    joiner.process.setPaused(false);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(joiner.log.getBounds().orElseThrow().end()).isEqualTo(end);
    assertThat(subscriptionCounts)
        .hasSize(1)
        .doesNotContain(joiner.tail.getStatistics().subscriptionCount());
  }

  @Test
  void fragmentCountGrowsBeforeALargeBatchIsAppended() {
    startNodes(1, 6, 0);
    Node replica = nodes.getLast();
    replica.bytesPerSecond = 1e6;
    commitFor(1, 3_000_000, 1);
    assertThat(replica.log.getBounds().orElseThrow().end()).isEqualTo(INITIAL);
    assertThat(replica.tail.getFragmentCount()).isPositive();
  }

  @Test
  void resumesALargeBatchAfterEachConnectionReset() {
    startNodes(1, 6, 0);
    Node replica = nodes.getLast();
    replica.bytesPerSecond = 2e6;
    commitFor(1, 20_000_000, 1);
    for (int second = 0; second < 120; second += 2) {
      replica.resetConnections();
      simulation.runFor(Duration.ofSeconds(2));
    }
    assertThat(replica.log.getBounds().orElseThrow().end()).isEqualTo(end);
  }

  /** The voters' logs get another batch at that cursor, as after a forced recovery. */
  @ParameterizedTest
  @ValueSource(ints = {100, 3_000_000, 4_000_000})
  void discardsThePartOfAnotherHistorysBatch(int batchBytes) {
    startNodes(1, 6, 0);
    Node replica = nodes.getLast();
    replica.bytesPerSecond = 1e6;
    commitFor(1, 3_000_000, 1);
    assertThat(replica.tail.getFragmentCount()).isPositive();
    replica.resetConnections();
    for (Node voter : nodes.subList(0, VOTER_COUNT)) {
      voter.process.runStep(() -> voter.log.reset(INITIAL));
    }
    end = INITIAL;
    commitFor(1, batchBytes, 1);
    simulation.runUntil(
        () -> replica.log.getBounds().orElseThrow().end().equals(end), Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(doubles = {10e3, 30e3})
  void receivesALargeBatchOverALinkThatNeedsSecondsForAFullReply(double bytesPerSecond) {
    startNodes(1, 6, 0);
    Node replica = nodes.getLast();
    replica.bytesPerSecond = bytesPerSecond;
    commitFor(1, 3_000_000, 1);
    simulation.runUntil(
        () -> replica.log.getBounds().orElseThrow().end().equals(end),
        Duration.ofSeconds((long) (4 * 3_000_000 / bytesPerSecond)));
  }

  @Test
  void joinersKeepUpWithManySmallBatches() {
    startNodes(1, 5, 3);
    commitFor(10, 20_000, 400);
    assertThat(checkOthersAndGetLagMillis(List.of())).isLessThan(200);
  }

  @Test
  void overloadedJoinersStayOffTheServingNodes() {
    for (int seed = 0; seed < 3; seed++) {
      startNodes(seed, 12, 20);
      for (int second = 0; second < 30; second++) {
        // Each second, a third of the joiners stall for up to 800 ms.
        for (Node joiner : nodes.subList(12, 32)) {
          if (simulation.drawChance(1 / 3.0)) {
            joiner.process.setPaused(true);
            simulation.schedule(
                simulation.drawDuration(200, 800), () -> joiner.process.setPaused(false));
          }
        }
        commitFor(1, 100);
      }
      assertThat(checkOthersAndGetLagMillis(List.of())).isLessThan(1_500);
      double sentBytes =
          nodes.subList(0, 12).stream()
              .mapToLong(node -> node.tail.getStatistics().sentBytes())
              .sum();
      double joinerTailCount =
          sentBytes / nodes.getFirst().tail.getStatistics().appendedBytes() - (12 - VOTER_COUNT);
      assertThat(joinerTailCount).as("seed=%d", seed).isLessThan(5);
    }
  }
}
