package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.SystemEnvironment;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UploadPacingTest {
  private static final BulkMethod<Integer> READ = BulkMethod.of("read", Integer.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SLICE_BYTES = 1 << 20;
  private static final int OPEN_REQUEST_COUNT = 5;

  /** Time passes, and tasks run, only in {@link #advanceTime}. */
  private static final class SimulatedLoop implements EventLoop, Clock {
    private record Task(long dueNanos, long sequenceNumber, Runnable action) {}

    private final Queue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequenceNumber));
    private volatile long nowNanos;
    private long taskCount;

    void advanceTime(long durationNanos) {
      long endNanos = nowNanos + Math.max(0, durationNanos);
      while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
        Task task = tasks.remove();
        nowNanos = task.dueNanos();
        task.action().run();
      }
      nowNanos = endNanos;
    }

    @Override
    public Registration schedule(Duration delay, Runnable action) {
      var task = new Task(nowNanos + delay.toNanos(), taskCount++, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public void execute(Runnable action) {
      var _ = schedule(Duration.ZERO, action);
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getEpochMicros() {
      return nowNanos / 1000;
    }
  }

  private final SimulatedLoop loop = new SimulatedLoop();

  /** When the one queue for the source's uploads and probes, of unlimited depth, will be empty. */
  private long queueEndNanos;

  /** Without pacing, the four other open requests always keep a second or more in the queue. */
  @ParameterizedTest
  @CsvSource({"true, 4", "false, 4", "true, 1", "false, 1"})
  void keepsQueueShortWhileRequestsAreOpen(boolean isProbeKnownToPeer, int linkMebibytesPerSecond)
      throws Exception {
    double nanosPerByte = 1e9 / (linkMebibytesPerSecond << 20);
    var pacer = new UploadPacer(loop::getMonotonicNanos, loop::advanceTime);
    new UploadMonitor(
            loop,
            loop,
            createProbeNetwork(isProbeKnownToPeer),
            pacer,
            () -> (long) (getQueueDelay().toNanos() / nanosPerByte),
            () -> Optional.of(new Address("sequencer", 1)))
        .start();
    Deque<Long> arrivalNanos = new ArrayDeque<>();
    List<Duration> queueDelays = new ArrayList<>();
    int sliceCount = 200;

    for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
      if (arrivalNanos.size() == OPEN_REQUEST_COUNT) {
        loop.advanceTime(arrivalNanos.remove() - loop.getMonotonicNanos());
      }
      for (int remainingBytes = SLICE_BYTES; remainingBytes > 0; ) {
        int partBytes = pacer.awaitPart(remainingBytes, () -> false);
        queueEndNanos =
            Math.max(queueEndNanos, loop.getMonotonicNanos()) + (long) (partBytes * nanosPerByte);
        pacer.recordSentBytes(partBytes);
        remainingBytes -= partBytes;
      }
      arrivalNanos.add(queueEndNanos);
      queueDelays.add(getQueueDelay());
    }

    assertThat(queueDelays.subList(20, sliceCount))
        .allSatisfy(delay -> assertThat(delay).isLessThan(Duration.ofMillis(100)));
    assertThat(nanosPerByte * sliceCount * SLICE_BYTES / queueEndNanos)
        .as("the used fraction of the link")
        .isGreaterThan(0.8);
  }

  /**
   * The monitor's clock stands still, so the initial rate stays. A slow machine only lengthens the
   * transfer.
   */
  @Test
  void sourceProbesItsPeerAndSendsNoFasterThanTheRate(@TempDir Path directory) throws Exception {
    int sliceBytes = (int) UploadRateController.INITIAL_BYTES_PER_SECOND;
    byte[] contents = NettyNetworkTest.createBytes(sliceBytes);
    var slice =
        new FileSlice(Files.write(directory.resolve("file"), contents), 0, sliceBytes, 0, false);
    var firstProbe = new CompletableFuture<RpcMethod.Empty>();
    try (var environment = new SystemEnvironment();
        NettyNetwork source = NettyNetwork.listen(new Address("127.0.0.1", 0));
        NettyNetwork sequencer = NettyNetwork.listen(new Address("127.0.0.1", 0));
        NettyNetwork joiner = NettyNetwork.createClient(Optional.empty())) {
      sequencer.register(
          UploadMonitor.PROBE,
          Runnable::run,
          request -> {
            firstProbe.complete(request);
            return firstProbe;
          });
      source.registerBulk(READ, Runnable::run, _ -> CompletableFuture.completedFuture(slice));
      source.startUploadPacing(
          replaceClock(environment, loop),
          () -> Optional.of(new Address("127.0.0.1", sequencer.getPort())));
      long startNanos = System.nanoTime();

      try (BulkData data =
          joiner.fetch(new Address("127.0.0.1", source.getPort()), 0, READ, 0, TIMEOUT).get()) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(Duration.ofMillis(990));
        assertThat(data.getBytes()).isEqualTo(ByteBuffer.wrap(contents));
      }
      var _ = firstProbe.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  /** Only the peer advances the monitor's clock, so it alone decides each round trip. */
  @Test
  void sourcePausesWhenItsProbesTakeEverLonger(@TempDir Path directory) throws Exception {
    Path file = Files.write(directory.resolve("file"), new byte[SLICE_BYTES]);
    var slice = new FileSlice(file, 0, SLICE_BYTES, 0, false);
    var hasPaused = new AtomicBoolean();
    var probeCount = new AtomicLong();
    try (var environment = new SystemEnvironment();
        NettyNetwork source = NettyNetwork.listen(new Address("127.0.0.1", 0));
        NettyNetwork sequencer = NettyNetwork.listen(new Address("127.0.0.1", 0));
        NettyNetwork joiner = NettyNetwork.createClient(Optional.empty())) {
      sequencer.register(
          UploadMonitor.PROBE,
          Runnable::run,
          request -> {
            hasPaused.compareAndSet(false, source.getUploadBytesPerSecond() == 0);
            loop.advanceTime(Duration.ofMillis(20 * probeCount.incrementAndGet()).toNanos());
            return CompletableFuture.completedFuture(request);
          });
      source.registerBulk(READ, Runnable::run, _ -> CompletableFuture.completedFuture(slice));
      source.startUploadPacing(
          replaceClock(environment, loop),
          () -> Optional.of(new Address("127.0.0.1", sequencer.getPort())));

      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (!hasPaused.get()) {
        assertThat(System.nanoTime() - deadlineNanos).as("timeout until a pause").isNegative();
        joiner.fetch(new Address("127.0.0.1", source.getPort()), 0, READ, 0, TIMEOUT).get().close();
      }
    }
  }

  private Duration getQueueDelay() {
    return Duration.ofNanos(Math.max(0, queueEndNanos - loop.getMonotonicNanos()));
  }

  /** Answers each call once it has passed the queue, as a peer of this release or of 0.4.0 does. */
  private Network createProbeNetwork(boolean isProbeKnownToPeer) {
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(),
            new Class<?>[] {Network.class},
            (_, method, _) ->
                method.getName().equals("call") ? sendProbe(isProbeKnownToPeer) : null);
  }

  private CompletableFuture<RpcMethod.Empty> sendProbe(boolean isProbeKnownToPeer) {
    var response = new CompletableFuture<RpcMethod.Empty>();
    var _ =
        loop.schedule(
            getQueueDelay().plusNanos(200_000),
            isProbeKnownToPeer
                ? () -> response.complete(new RpcMethod.Empty())
                : () ->
                    response.completeExceptionally(
                        new RpcException(RpcException.Reason.UNKNOWN_METHOD, "not registered")));
    return response;
  }

  private static Environment replaceClock(Environment environment, Clock clock) {
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) ->
                method.getName().equals("getClock")
                    ? clock
                    : method.invoke(environment, arguments));
  }
}
