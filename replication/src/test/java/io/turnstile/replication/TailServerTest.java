package io.turnstile.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogRecord;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class TailServerTest {
  private static final Address ADDRESS = new Address("node", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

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

  private void sendPoll(TailProtocol.Poll poll) {
    var _ = network.call(ADDRESS, TailProtocol.POLL, poll, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private TailProtocol.Status probeServer() {
    return simulation.await(
        network.call(ADDRESS, TailProtocol.PROBE, new RpcMethod.Empty(), TIMEOUT));
  }
}
