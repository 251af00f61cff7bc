package io.turnstile.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.io.ByteArrayOutputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TailServerTest {
  private static final Address ADDRESS = new Address("node", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final int LARGE_BATCH_COUNT = 4;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process =
      new SimulatedProcess(simulation, ADDRESS.host(), new SimulatedDisk(simulation));
  private final SimulatedNetwork network =
      new SimulatedNetwork(simulation, new NetworkLinks(simulation), ADDRESS.host(), process);

  @Test
  void offersNoLogWhileADiskReadHangs() {
    var log =
        SegmentedChangeLog.open(
            process,
            Path.of("/log"),
            new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4 << 10, 4 << 10, 0));
    Cursor start = Cursor.createInitial(new UUID(1, 1));
    log.reset(start);
    for (int i = 0; i < 200; i++) {
      var _ =
          log.append(
              Batch.create(1, log.getState().last(), List.of(new LogRecord.Barrier(1, false))));
      log.sync();
    }
    Queue<Runnable> pendingReads = new ArrayDeque<>();
    var server = new TailServer(log, pendingReads::add, start::position);
    server.register(network);
    process.createEventLoop("tail").scheduleRepeatedly(TailProtocol.TICK, server::runTick);

    var _ =
        network.call(
            ADDRESS,
            TailProtocol.POLL,
            new TailProtocol.Poll(1, 0, Optional.of(start), 0, TailProtocol.MAX_REPLY_BYTES, false),
            TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(probeServer().bounds()).isPresent();
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(probeServer().bounds()).isEmpty();
    pendingReads.remove().run();
    assertThat(probeServer().bounds()).isPresent();
  }

  @Test
  void reportsSubscribersThatTolerateNoDelay() {
    var log =
        SegmentedChangeLog.open(
            process,
            Path.of("/log"),
            new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4 << 10, 4 << 10, 0));
    Cursor start = Cursor.createInitial(new UUID(1, 1));
    log.reset(start);
    var server = new TailServer(log, Runnable::run, start::position);
    server.register(network);

    sendPoll(new TailProtocol.Poll(1, 0, Optional.of(start), 0, 4096, /* toleratesDelay= */ true));
    assertThat(server.getSubscriberCount()).isOne();
    assertThat(server.hasUrgentSubscriber()).isFalse();
    sendPoll(new TailProtocol.Poll(1, 1, Optional.empty(), 0, 4096, /* toleratesDelay= */ false));
    assertThat(server.hasUrgentSubscriber()).isTrue();
  }

  /** The subscribers stop after one reply, as on a slow link. */
  @Test
  void retainsNoLargeBatchForItsSubscribers() {
    ChangeLog log = createLogOfLargeBatches();
    Cursor start = log.getLastBounds().start();
    List<WeakReference<byte[]>> readBatches = new ArrayList<>();
    var server =
        new TailServer(
            recordReads(log, readBatches),
            process.createWorkerPool("tail-reader", 1),
            start::position);
    server.register(network);

    for (int id = 1; id <= 20; id++) {
      sendPoll(new TailProtocol.Poll(id, 0, Optional.of(start), 0, 4096, false));
    }
    System.gc();

    assertThat(server.getSubscriberCount()).isEqualTo(20);
    assertThat(readBatches).hasSize(20).allMatch(reference -> reference.refersTo(null));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300_000, 1 << 20})
  void sendsEachLargeBatchAfterOneWholeRead(int receivedBytes) {
    ChangeLog log = createLogOfLargeBatches();
    Cursor start = log.getLastBounds().start();
    var expected = new ByteArrayOutputStream();
    for (Cursor cursor = start; !cursor.equals(log.getLastBounds().end()); ) {
      Batch batch = ((ReadResult.Batches) log.read(cursor, 0)).batches().getFirst();
      expected.writeBytes(batch.getBytes());
      cursor = batch.getEndCursor();
    }
    List<WeakReference<byte[]>> readBatches = new ArrayList<>();
    new TailServer(
            recordReads(log, readBatches),
            process.createWorkerPool("tail-reader", 1),
            start::position)
        .register(network);

    var received = new ByteArrayOutputStream();
    received.write(expected.toByteArray(), 0, receivedBytes);
    for (int sequence = 0; received.size() < expected.size(); sequence++) {
      var poll =
          new TailProtocol.Poll(1, sequence, Optional.of(start), receivedBytes, 100_000, false);
      var reply =
          (TailProtocol.Reply.Data)
              simulation.await(network.call(ADDRESS, TailProtocol.POLL, poll, TIMEOUT));
      reply.fragments().forEach(fragment -> received.writeBytes(fragment.bytes()));
    }

    assertThat(received.toByteArray()).isEqualTo(expected.toByteArray());
    // The last batch is in the cache.
    assertThat(readBatches).hasSize(LARGE_BATCH_COUNT - 1);
  }

  private ChangeLog createLogOfLargeBatches() {
    var log =
        SegmentedChangeLog.open(
            process,
            Path.of("/log"),
            new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 3 << 20, 4 << 10, 0));
    log.reset(Cursor.createInitial(new UUID(1, 1)));
    for (int i = 0; i < LARGE_BATCH_COUNT; i++) {
      byte[] value = new byte[(2 << 20) + i];
      simulation.getRandom().nextBytes(value);
      var commit =
          new LogRecord.Commit(
              new LogKey(i, 1, LogPosition.ZERO),
              List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value)));
      var _ = log.append(Batch.create(1, log.getState().last(), List.of(commit)));
      log.sync();
    }
    return log;
  }

  /** Adds the bytes of each batch that {@link ChangeLog#read} returns to {@code readBatches}. */
  private static ChangeLog recordReads(ChangeLog log, List<WeakReference<byte[]>> readBatches) {
    return (ChangeLog)
        Proxy.newProxyInstance(
            ChangeLog.class.getClassLoader(),
            new Class<?>[] {ChangeLog.class},
            (_, method, arguments) -> {
              Object result = method.invoke(log, arguments);
              if (result instanceof ReadResult.Batches(List<Batch> batches)) {
                batches.forEach(batch -> readBatches.add(new WeakReference<>(batch.getBytes())));
              }
              return result;
            });
  }

  private void sendPoll(TailProtocol.Poll poll) {
    var _ = network.call(ADDRESS, TailProtocol.POLL, poll, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private TailProtocol.Status probeServer() {
    return simulation.await(
        network.call(ADDRESS, TailProtocol.PROBE, new RpcMethod.Empty(), TIMEOUT));
  }
}
