package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.turnstile.runtime.DescriptorReserve;
import io.turnstile.runtime.DirectIo;
import io.turnstile.transport.RpcException.Reason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NettyNetworkTest {
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  static final RpcMethod<byte[], byte[]> ECHO =
      RpcMethod.of("echo", TrafficClass.COMMIT, byte[].class, byte[].class);
  static final RpcMethod<Integer, Integer> NUMBER =
      RpcMethod.of("number", TrafficClass.COMMIT, Integer.class, Integer.class);
  static final BulkMethod<Range> READ = BulkMethod.of("read", Range.class);

  record Range(String name, long offset, int length) {}

  @TempDir Path directory;
  NettyNetwork server;
  NettyNetwork client;
  Address address;

  Optional<PeerTls> getTls() throws Exception {
    return Optional.empty();
  }

  @BeforeEach
  void startNetworks() throws Exception {
    startServer(0);
    client = NettyNetwork.createClient(getTls());
  }

  void startServer(int port) throws Exception {
    server = NettyNetwork.listen(new Address("127.0.0.1", port), getTls());
    address = new Address("127.0.0.1", server.getPort());
    server.register(ECHO, Runnable::run, CompletableFuture::completedFuture);
    server.registerBulk(
        READ,
        Runnable::run,
        range ->
            CompletableFuture.completedFuture(
                new FileSlice(
                    directory.resolve(range.name),
                    range.offset,
                    range.length,
                    range.length,
                    /* isUncached= */ range.length % 3 != 1)));
  }

  @AfterEach
  void closeNetworks() {
    client.close();
    server.close();
  }

  static RpcException getFailure(CompletableFuture<?> call) {
    Throwable failure = call.handle((_, thrown) -> thrown).orTimeout(30, TimeUnit.SECONDS).join();
    assertThat(failure).isInstanceOf(RpcException.class);
    return (RpcException) failure;
  }

  static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  void assertEchoWorks() {
    assertThat(client.call(address, ECHO, createBytes(9), TIMEOUT).join())
        .isEqualTo(createBytes(9));
  }

  @Test
  void echoesConcurrentFramesOfAllSizes() {
    List<Integer> lengths = List.of(0, 1, 17, 65_519, 65_536, 300_000, 3, 65 << 20, 5);
    var calls =
        lengths.stream()
            .map(length -> client.call(address, ECHO, createBytes(length), TIMEOUT))
            .toList();
    for (int i = 0; i < calls.size(); i++) {
      assertThat(Arrays.mismatch(calls.get(i).join(), createBytes(lengths.get(i)))).isEqualTo(-1);
    }
  }

  @Test
  void deliversRequestsInOrder() {
    var counter = new AtomicInteger();
    server.register(
        NUMBER, Runnable::run, _ -> CompletableFuture.completedFuture(counter.getAndIncrement()));
    var calls =
        IntStream.range(0, 20_000).mapToObj(i -> client.call(address, NUMBER, i, TIMEOUT)).toList();
    assertThat(calls.stream().map(CompletableFuture::join).toList())
        .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
  }

  @Test
  void fetchesPipelinedSlicesAndSurvivesInvalidOnes() throws IOException {
    byte[] contents = createBytes(3 << 20);
    Files.write(directory.resolve("file"), contents);
    var random = new SplittableRandom(1);
    List<Range> ranges =
        IntStream.range(0, 100)
            .mapToObj(
                i ->
                    i % 10 == 1
                        // Aligned, as a direct read requires.
                        ? new Range("file", 4096L * i, 4096 * random.nextInt(1, 257))
                        : new Range(
                            "file",
                            random.nextInt(1 << 20),
                            i % 10 == 0 ? i : random.nextInt(2 << 20)))
            .toList();
    var absent = client.fetch(address, 0, READ, new Range("absent", 0, 1), TIMEOUT);
    var beyondEnd = client.fetch(address, 0, READ, new Range("file", contents.length, 1), TIMEOUT);
    // Its first part is within the file.
    var acrossEnd = client.fetch(address, 1, READ, new Range("file", 5 << 19, 1 << 20), TIMEOUT);
    var fetches =
        ranges.stream()
            .map(range -> client.fetch(address, range.length % 2, READ, range, TIMEOUT))
            .toList();
    for (int i = 0; i < ranges.size(); i++) {
      try (BulkData data = fetches.get(i).join()) {
        Range range = ranges.get(i);
        assertThat(
                data.getBytes()
                    .mismatch(ByteBuffer.wrap(contents, (int) range.offset, range.length)))
            .isEqualTo(-1);
        assertThat(data.getChecksum()).isEqualTo(range.length);
        if (range.length > 0) {
          assertThat(data.getBytes().alignmentOffset(0, DirectIo.BLOCK_BYTES)).isZero();
        }
      }
    }
    assertThat(getFailure(absent).getReason()).isEqualTo(Reason.HANDLER_FAILED);
    assertThat(getFailure(beyondEnd)).hasMessageContaining("fileSizeBytes=");
    assertThat(getFailure(acrossEnd)).hasMessageContaining("fileSizeBytes=");
  }

  @Test
  void servesBulkConnectionsOnSeparateThreads() {
    server.registerBulk(
        READ,
        Runnable::run,
        _ -> {
          throw new IllegalStateException(Thread.currentThread().getName());
        });
    assertThat(getFailure(client.fetch(address, 0, READ, new Range("", 0, 0), TIMEOUT)))
        .hasMessageContaining("peer-bulk");
  }

  @Test
  void fetchTimeoutClosesItsConnectionAndNoOther() throws IOException {
    Files.write(directory.resolve("file"), createBytes(100));
    var stalled = BulkMethod.of("stalled", Integer.class);
    var slice = new CompletableFuture<FileSlice>();
    server.registerBulk(stalled, Runnable::run, _ -> slice.copy());
    assertFetchWorks();
    var blocking = client.fetch(address, 0, stalled, 1, TIMEOUT);
    var separate = client.fetch(address, 1, stalled, 2, TIMEOUT);
    var expiring = client.fetch(address, 0, stalled, 3, Duration.ofMillis(50));

    assertThat(getFailure(expiring).getReason()).isEqualTo(Reason.TIMEOUT);
    assertThat(getFailure(blocking)).hasMessageContaining("another fetch");
    assertFetchWorks();
    slice.complete(new FileSlice(directory.resolve("file"), 0, 100, 0, /* isUncached= */ false));
    separate.join().close();
  }

  @Test
  void fetchRedialsAfterServerRestart() throws Exception {
    Files.write(directory.resolve("file"), createBytes(100));
    var stalled = BulkMethod.of("stalled", Integer.class);
    var arrival = new CompletableFuture<Integer>();
    server.registerBulk(
        stalled,
        Runnable::run,
        value -> {
          arrival.complete(value);
          return new CompletableFuture<>();
        });
    var pending = client.fetch(address, 0, stalled, 1, TIMEOUT);
    arrival.join();
    server.close();
    assertThat(getFailure(pending).getReason()).isEqualTo(Reason.CONNECTION_LOST);
    assertThat(getFailure(client.fetch(address, 0, stalled, 1, TIMEOUT)).getReason())
        .isEqualTo(Reason.UNREACHABLE);
    startServer(address.port());
    assertThat(getFailure(client.fetch(address, 0, stalled, 1, TIMEOUT)).getReason())
        .isEqualTo(Reason.UNKNOWN_METHOD);
    assertFetchWorks();
  }

  @Test
  void refusesAFetchOfAnotherClusterOnAnOpenConnection() throws IOException {
    Files.write(directory.resolve("file"), createBytes(100));
    server.bindCluster(new UUID(1, 1));
    assertFetchWorks();
    client.bindCluster(new UUID(2, 2));
    assertThat(
            getFailure(client.fetch(address, 0, READ, new Range("file", 0, 1), TIMEOUT))
                .getReason())
        .isEqualTo(Reason.WRONG_CLUSTER);
  }

  @Test
  void callerThatResetsItsConnectionsLeavesNoThreadOnTheServer() throws Exception {
    Files.write(directory.resolve("file"), createBytes(1 << 20));
    List<CompletableFuture<Void>> fetches =
        IntStream.range(0, 400)
            .mapToObj(
                i ->
                    client
                        .fetch(address, i % 4, READ, new Range("file", 0, 1 << 20), TIMEOUT)
                        .thenAccept(BulkData::close))
            .toList();
    fetches.subList(0, 4).forEach(CompletableFuture::join);
    client.close();

    assertThat(fetches).allSatisfy(fetch -> fetch.handle((_, _) -> 0).get(30, TimeUnit.SECONDS));
    waitUntilFileServersEnd();
  }

  @Test
  void idleFileConnectionClosesAndIsRedialed() throws Exception {
    Files.write(directory.resolve("file"), createBytes(100));
    assertFetchWorks();

    client.getFileResources().checkTimeouts(System.nanoTime() + FileClient.IDLE_TIMEOUT.toNanos());

    waitUntilFileServersEnd();
    assertFetchWorks();
  }

  @Test
  void serverClosesAFileConnectionOnlyAfterItsStallTimeout() throws Exception {
    Path file = Files.write(directory.resolve("file"), createBytes(100));
    var stalled = BulkMethod.of("stalled", Integer.class);
    var slices = new LinkedBlockingQueue<CompletableFuture<FileSlice>>();
    server.registerBulk(
        stalled,
        Runnable::run,
        _ -> {
          var slice = new CompletableFuture<FileSlice>();
          slices.add(slice);
          return slice;
        });
    var delayed = client.fetch(address, 0, stalled, 1, TIMEOUT);
    CompletableFuture<FileSlice> delayedSlice = slices.take();
    server.getFileResources().checkTimeouts(System.nanoTime() + FileClient.IDLE_TIMEOUT.toNanos());
    delayedSlice.complete(new FileSlice(file, 0, 100, 0, /* isUncached= */ false));
    delayed.join().close();

    var unanswered = client.fetch(address, 0, stalled, 2, TIMEOUT);
    assertThat(slices.take()).isNotDone();
    server.getFileResources().checkTimeouts(System.nanoTime() + TimeUnit.SECONDS.toNanos(91));

    assertThat(getFailure(unanswered).getReason()).isEqualTo(Reason.CONNECTION_LOST);
    waitUntilFileServersEnd();
    assertFetchWorks();
  }

  private static void waitUntilFileServersEnd() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().equals(FileServer.class.getName()))) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
      Thread.sleep(10);
    }
  }

  /** The admission of joiners reserves one descriptor for each connection. */
  @Test
  void waitingConnectionsKeepFewFilesOpen() throws IOException {
    Path file = Files.write(directory.resolve("file"), createBytes(100)).toRealPath();
    var slice = new FileSlice(file, 0, 100, 0, /* isUncached= */ false);
    var delayed = BulkMethod.of("delayed", Boolean.class);
    var delayedSlice = new CompletableFuture<FileSlice>();
    server.registerBulk(
        delayed,
        Runnable::run,
        isDelayed -> isDelayed ? delayedSlice.copy() : CompletableFuture.completedFuture(slice));
    List<CompletableFuture<BulkData>> fetches = new ArrayList<>();
    for (int connectionIndex = 0; connectionIndex < 64; connectionIndex++) {
      // Both requests wait for the dial, so the server reads them together.
      var first = client.fetch(address, connectionIndex, delayed, false, TIMEOUT);
      fetches.add(client.fetch(address, connectionIndex, delayed, true, TIMEOUT));
      first.join().close();
    }

    assertThat(countDescriptors(file)).isBetween(1L, 16L);
    delayedSlice.complete(slice);
    for (CompletableFuture<BulkData> fetch : fetches) {
      try (BulkData data = fetch.join()) {
        assertThat(data.getBytes()).isEqualTo(ByteBuffer.wrap(createBytes(100)));
      }
    }
  }

  private static long countDescriptors(Path file) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(descriptor -> isLinkTo(descriptor, file)).count();
    }
  }

  private static boolean isLinkTo(Path link, Path target) {
    try {
      return Files.readSymbolicLink(link).equals(target);
    } catch (IOException _) {
      // The descriptor has been closed since it was listed.
      return false;
    }
  }

  private void assertFetchWorks() {
    try (BulkData data =
        client.fetch(address, 0, READ, new Range("file", 0, 100), TIMEOUT).join()) {
      assertThat(data.getBytes()).isEqualTo(ByteBuffer.wrap(createBytes(100)));
    }
  }

  @Test
  void reportsUnregisteredMethod() {
    assertThat(getFailure(client.call(address, NUMBER, 1, TIMEOUT)))
        .hasMessageContaining("not registered");
  }

  @Test
  void refusesAnotherClusterOnAnOpenConnection() {
    server.bindCluster(new UUID(1, 1));
    assertEchoWorks();
    client.bindCluster(new UUID(2, 2));
    assertThat(getFailure(client.call(address, ECHO, new byte[1], TIMEOUT)).getReason())
        .isEqualTo(Reason.WRONG_CLUSTER);
  }

  @Test
  void keepsOtherCallsWhenOneHandlerTimesOut() {
    server.register(
        NUMBER,
        Runnable::run,
        value ->
            value == 0
                ? new CompletableFuture<>()
                : new CompletableFuture<Integer>()
                    .completeOnTimeout(value, 2_500, TimeUnit.MILLISECONDS));
    assertEchoWorks();
    var slow = client.call(address, NUMBER, 7, TIMEOUT);
    assertThat(getFailure(client.call(address, NUMBER, 0, Duration.ofMillis(50))).getReason())
        .isEqualTo(Reason.TIMEOUT);
    assertThat(slow.join()).isEqualTo(7);
  }

  @Test
  void closesConnectionToUnresponsivePeer() {
    var resume = new CompletableFuture<Integer>();
    server.register(NUMBER, Runnable::run, _ -> CompletableFuture.completedFuture(resume.join()));
    assertEchoWorks();
    var blocked = client.call(address, NUMBER, 1, TIMEOUT);
    assertThat(getFailure(client.call(address, NUMBER, 2, Duration.ofMillis(50))).getReason())
        .isEqualTo(Reason.TIMEOUT);
    assertThat(getFailure(blocked).getReason()).isEqualTo(Reason.CONNECTION_LOST);
    resume.complete(1);
    assertEchoWorks();
  }

  @Test
  void redialsAfterServerRestart() throws Exception {
    server.register(NUMBER, Runnable::run, _ -> new CompletableFuture<>());
    var pending = client.call(address, NUMBER, 1, TIMEOUT);
    assertEchoWorks();
    server.close();
    assertThat(getFailure(pending).getReason()).isEqualTo(Reason.CONNECTION_LOST);
    assertThat(getFailure(client.call(address, NUMBER, 1, TIMEOUT)).getReason())
        .isEqualTo(Reason.UNREACHABLE);
    startServer(address.port());
    assertEchoWorks();
  }

  @Test
  void namesAddressWhenPortIsInUse() {
    assertThatThrownBy(() -> NettyNetwork.listen(address))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(address.toString());
  }

  @Test
  void closesConnectionThatSendsAnotherProtocol() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.setSoTimeout(5_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertEchoWorks();
  }

  @Test
  void answersALaterReleaseWithTheCommonVersion() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      assertThat(exchangePreambles(socket, Preamble.MAX_VERSION + 1))
          .isEqualTo(Preamble.MAX_VERSION);
      socket.setSoTimeout(200);
      assertThatThrownBy(() -> socket.getInputStream().read())
          .as("the connection stays open")
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void refusesACallerOfAnEarlierRelease() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      assertThat(exchangePreambles(socket, 2)).isEqualTo(Preamble.MIN_VERSION);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void namesTheVersionOfAnIncompatibleServer() throws Exception {
    for (int version : List.of(1, 2, 3, 4, 5, Preamble.MAX_VERSION + 1)) {
      try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        var call =
            client.call(
                new Address("127.0.0.1", listener.getLocalPort()), ECHO, createBytes(1), TIMEOUT);
        try (Socket socket = listener.accept()) {
          assertThat(exchangePreambles(socket, version)).isEqualTo(Preamble.MAX_VERSION);
          assertThat(getFailure(call)).hasMessageContaining("protocolVersion=" + version);
        }
      }
    }
  }

  /** Sends a preamble with {@code version}, and returns the version of the peer's. */
  int exchangePreambles(Socket socket, int version) throws Exception {
    socket.setSoTimeout(5_000);
    var preamble = new Preamble(version, TrafficClass.COMMIT, getTls().isPresent());
    socket.getOutputStream().write(ByteBufUtil.getBytes(preamble.encode()));
    return ByteBuffer.wrap(socket.getInputStream().readNBytes(8)).getShort(4);
  }

  @Test
  void refusesOnlyJoinersWhileFewDescriptorsAreFree() throws Exception {
    server.setDescriptorReserve(new DescriptorReserve(() -> 90));
    try (NettyNetwork joiner = NettyNetwork.createClient(getTls())) {
      joiner.setJoinerCheck(() -> true);
      assertThat(getFailure(joiner.call(address, ECHO, createBytes(9), TIMEOUT)))
          .hasMessageContaining("ulimit -n");
      assertEchoWorks();

      server.setDescriptorReserve(new DescriptorReserve(() -> 1000));
      assertThat(joiner.call(address, ECHO, createBytes(9), TIMEOUT).join())
          .isEqualTo(createBytes(9));
    }
  }

  @Test
  void admittedJoinerGetsItsConnectionsBeforeAnotherIsAdmitted() throws Exception {
    var control = RpcMethod.of("control", TrafficClass.CONTROL, Integer.class, Integer.class);
    server.register(control, Runnable::run, CompletableFuture::completedFuture);
    server.setDescriptorReserve(new DescriptorReserve(() -> 110));
    try (NettyNetwork first = NettyNetwork.createClient(getTls());
        NettyNetwork second = NettyNetwork.createClient(getTls())) {
      first.setJoinerCheck(() -> true);
      second.setJoinerCheck(() -> true);
      assertThat(first.call(address, control, 1, TIMEOUT).join()).isOne();
      assertThat(getFailure(second.call(address, control, 1, TIMEOUT)))
          .hasMessageContaining("ulimit -n");
      assertThat(first.call(address, ECHO, createBytes(9), TIMEOUT).join())
          .isEqualTo(createBytes(9));
    }
  }
}
