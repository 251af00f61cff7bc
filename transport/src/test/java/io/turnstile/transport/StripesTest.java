package io.turnstile.transport;

import static io.turnstile.transport.NettyNetworkTest.TIMEOUT;
import static io.turnstile.transport.NettyNetworkTest.createBytes;
import static io.turnstile.transport.NettyNetworkTest.getFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Log connections with TLS through a relay. */
final class StripesTest {
  private static final RpcMethod<byte[], byte[]> ECHO =
      RpcMethod.of("echo", TrafficClass.LOG, byte[].class, byte[].class);
  private static final RpcMethod<Integer, byte[]> DOWNLOAD =
      RpcMethod.of("download", TrafficClass.LOG, Integer.class, byte[].class);
  private static final RpcMethod<byte[], Integer> UPLOAD =
      RpcMethod.of("upload", TrafficClass.LOG, byte[].class, Integer.class);
  private static final int LARGE_BYTES = 128 << 10;

  @TempDir Path directory;
  private NettyNetwork server;
  private NettyNetwork client;
  private SocketRelay relay;
  private final List<Integer> receivedLengths = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startNetworks() throws Exception {
    Optional<PeerTls> tls = Optional.of(TestCertificates.create(directory));
    server = NettyNetwork.listen(new Address("127.0.0.1", 0), tls);
    client = NettyNetwork.createClient(tls);
    relay = new SocketRelay(server.getPort());
    byte[] zeros = new byte[LARGE_BYTES];
    server.register(
        ECHO,
        Runnable::run,
        bytes -> {
          receivedLengths.add(bytes.length);
          return CompletableFuture.completedFuture(bytes);
        });
    server.register(DOWNLOAD, Runnable::run, _ -> CompletableFuture.completedFuture(zeros));
    server.register(
        UPLOAD, Runnable::run, bytes -> CompletableFuture.completedFuture(bytes.length));
  }

  @AfterEach
  void closeNetworks() throws Exception {
    client.close();
    server.close();
    relay.close();
  }

  @Test
  void keepsTheOrderOfRequestsAndResponsesOfAllSizes() {
    waitForStripes();
    receivedLengths.clear();
    var random = new Random(1);
    List<Integer> lengths = new ArrayList<>();
    List<Integer> answeredLengths = new CopyOnWriteArrayList<>();
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    // No response can precede the registration of its callback.
    relay.links.getFirst().isStalled = true;
    for (int i = 0; i < 120; i++) {
      int length = i == 60 ? 5 << 20 : random.nextInt(random.nextBoolean() ? 100 : 1 << 20);
      lengths.add(length);
      calls.add(
          callEcho(length, TIMEOUT)
              .thenApply(
                  bytes ->
                      answeredLengths.add(length) && Arrays.equals(bytes, createBytes(length))));
    }
    relay.links.getFirst().isStalled = false;

    assertThat(calls).allMatch(CompletableFuture::join);
    assertThat(receivedLengths).isEqualTo(lengths);
    assertThat(answeredLengths).isEqualTo(lengths);
    assertThat(relay.links)
        .hasSize(4)
        .allMatch(link -> link.requestBytes.get() > 4 << 20 && link.responseBytes.get() > 4 << 20);
  }

  @Test
  void addsStripesForLargeResponsesAlone() {
    waitUntil(
        () -> {
          assertThat(client.call(relay.getAddress(), DOWNLOAD, 0, TIMEOUT).join())
              .hasSize(LARGE_BYTES);
          return relay.links.size() == 4 && relay.links.getLast().responseBytes.get() > LARGE_BYTES;
        });
  }

  @Test
  void addsNoStripesForSmallFramesOrAJoiner() {
    echoRepeatedly(50 << 10);
    client.setJoinerCheck(() -> true);
    echoRepeatedly(LARGE_BYTES);

    assertThat(relay.links).hasSize(1);
  }

  @Test
  void continuesOnOneSocketIfAStripeIsRefused() {
    relay.maxLinkCount = 3;
    waitUntil(() -> callEcho(LARGE_BYTES, TIMEOUT).join().length > 0 && relay.links.size() == 3);

    echoRepeatedly(LARGE_BYTES);

    assertThat(relay.links).noneMatch(SocketRelay.Link::isClosed);
  }

  @Test
  void lossOfAStripeFailsTheCallsAndClosesTheOtherSockets() {
    waitForStripes();
    List<SocketRelay.Link> links = List.copyOf(relay.links);
    links.getLast().isStalled = true;
    long sentBytes = links.getFirst().requestBytes.get();
    CompletableFuture<byte[]> call = callEcho(LARGE_BYTES, TIMEOUT);
    waitUntil(() -> links.getFirst().requestBytes.get() > sentBytes);

    links.getLast().close();

    assertThat(getFailure(call).getReason()).isEqualTo(RpcException.Reason.CONNECTION_LOST);
    waitUntil(() -> links.stream().allMatch(SocketRelay.Link::isClosed));
    echoRepeatedly(LARGE_BYTES);
  }

  @Test
  void closesTheConnectionIfOnlyAStripeStalls() {
    waitForStripes();
    relay.links.getLast().isStalled = true;

    CompletableFuture<byte[]> largeCall = callEcho(LARGE_BYTES, Duration.ofMillis(100));
    CompletableFuture<byte[]> laterCall = callEcho(1, TIMEOUT);

    assertThat(getFailure(largeCall).getReason()).isEqualTo(RpcException.Reason.TIMEOUT);
    assertThat(getFailure(laterCall).getReason()).isEqualTo(RpcException.Reason.CONNECTION_LOST);
    echoRepeatedly(LARGE_BYTES);
  }

  /** The main socket still carries the later responses and each pong, which are no progress. */
  @Test
  void closesTheConnectionIfAStripeStallsInAResponse() {
    waitForStripes();
    relay.links.getLast().isStalled = true;

    CompletableFuture<byte[]> download = client.call(relay.getAddress(), DOWNLOAD, 0, TIMEOUT);
    // Each timeout of a call starts a liveness check.
    waitUntil(() -> callEcho(1, Duration.ofMillis(100)).handle((_, _) -> download.isDone()).join());

    assertThat(getFailure(download).getReason()).isEqualTo(RpcException.Reason.CONNECTION_LOST);
  }

  /** Prints the figures of journal/striped-log.md, with the windows of consensus and the tail. */
  @Test
  @EnabledIfSystemProperty(named = "stripeBytesPerSecond", matches = ".+")
  void printsRates() throws Exception {
    byte[] append = new byte[1 << 20];
    for (int i = 0; i < 8; i++) {
      boolean hasStripes = i % 2 == 1;
      client.setJoinerCheck(() -> !hasStripes);
      try (var limited = new SocketRelay(server.getPort())) {
        limited.bytesPerSecond = Double.parseDouble(System.getProperty("stripeBytesPerSecond"));
        System.out.printf(
            "stripes=%b appendMegabytesPerSecond=%d tailMegabytesPerSecond=%d%n",
            hasStripes,
            countCallsPerSecond(limited, UPLOAD, append, 4) * append.length / 1_000_000,
            countCallsPerSecond(limited, DOWNLOAD, 0, 16) * LARGE_BYTES / 1_000_000);
      }
    }
  }

  private <T> long countCallsPerSecond(
      SocketRelay target, RpcMethod<T, ?> method, T request, int windowCallCount)
      throws InterruptedException {
    var window = new Semaphore(windowCallCount);
    long startNanos = System.nanoTime();
    long callCount = 0;
    for (; System.nanoTime() - startNanos < 1_500_000_000L; callCount++) {
      window.acquire();
      var _ = client.call(target.getAddress(), method, request, TIMEOUT).thenRun(window::release);
    }
    window.acquire(windowCallCount);
    return callCount * 1_000_000_000 / (System.nanoTime() - startNanos);
  }

  private void waitForStripes() {
    waitUntil(
        () ->
            callEcho(LARGE_BYTES, TIMEOUT).join().length > 0
                && relay.links.size() == 4
                && relay.links.stream().allMatch(link -> link.responseBytes.get() > LARGE_BYTES));
  }

  private void echoRepeatedly(int length) {
    for (int i = 0; i < 30; i++) {
      assertThat(Arrays.mismatch(callEcho(length, TIMEOUT).join(), createBytes(length)))
          .isEqualTo(-1);
    }
  }

  private CompletableFuture<byte[]> callEcho(int length, Duration timeout) {
    return client.call(relay.getAddress(), ECHO, createBytes(length), timeout);
  }

  private static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      LockSupport.parkNanos(100_000);
    }
  }
}
