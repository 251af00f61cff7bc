package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.SystemEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UploadPacingTest {
  private static final BulkMethod<Integer> READ = BulkMethod.of("read", Integer.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SLICE_BYTES = 1 << 20;

  /** One queue of unlimited depth for all bytes that the source sends through its proxies. */
  static final class Uplink implements AutoCloseable {
    private record Packet(byte[] bytes, Socket output) {}

    private static final double BYTES_PER_SECOND = 4 << 20;

    private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();
    private final List<AutoCloseable> sockets = new CopyOnWriteArrayList<>();
    private final Deque<Packet> packets = new ArrayDeque<>();
    private long freeNanos = System.nanoTime();

    synchronized Duration getQueueDelay() {
      return Duration.ofNanos(freeNanos - System.nanoTime());
    }

    /** Returns the address of a proxy for one connection to {@code callee}. */
    Address startProxy(NettyNetwork callee, boolean isCalleeTheSource) throws IOException {
      var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      var _ =
          Thread.startVirtualThread(
              () -> {
                try {
                  Socket callerSide = listener.accept();
                  var calleeSide = new Socket(InetAddress.getLoopbackAddress(), callee.getPort());
                  sockets.addAll(List.of(callerSide, calleeSide));
                  var _ =
                      Thread.startVirtualThread(
                          () -> forwardBytes(calleeSide, callerSide, isCalleeTheSource));
                  forwardBytes(callerSide, calleeSide, !isCalleeTheSource);
                } catch (IOException _) {
                  // The test has ended.
                }
              });
      return new Address("127.0.0.1", listener.getLocalPort());
    }

    private void forwardBytes(Socket input, Socket output, boolean isUpload) {
      byte[] buffer = new byte[16 << 10];
      try {
        output.setTcpNoDelay(true);
        for (int byteCount; (byteCount = input.getInputStream().read(buffer)) > 0; ) {
          if (isUpload) {
            enqueueBytes(Arrays.copyOf(buffer, byteCount), output);
          } else {
            output.getOutputStream().write(buffer, 0, byteCount);
          }
        }
      } catch (IOException _) {
        // The test has ended.
      }
    }

    private synchronized void enqueueBytes(byte[] bytes, Socket output) {
      if (sender.isShutdown()) {
        return;
      }
      long nowNanos = System.nanoTime();
      freeNanos = Math.max(freeNanos, nowNanos) + (long) (bytes.length * 1e9 / BYTES_PER_SECOND);
      packets.add(new Packet(bytes, output));
      var _ = sender.schedule(this::sendFirstPacket, freeNanos - nowNanos, TimeUnit.NANOSECONDS);
    }

    private synchronized Packet removeFirstPacket() {
      return packets.remove();
    }

    private void sendFirstPacket() {
      Packet packet = removeFirstPacket();
      try {
        packet.output().getOutputStream().write(packet.bytes());
      } catch (IOException _) {
        // The test has ended.
      }
    }

    @Override
    public synchronized void close() throws Exception {
      sender.shutdownNow();
      for (AutoCloseable socket : sockets) {
        socket.close();
      }
    }
  }

  @TempDir Path directory;
  @AutoClose final SystemEnvironment environment = new SystemEnvironment();
  @AutoClose final Uplink uplink = new Uplink();
  @AutoClose final NettyNetwork source = NettyNetwork.listen(new Address("127.0.0.1", 0));
  @AutoClose final NettyNetwork sequencer = NettyNetwork.listen(new Address("127.0.0.1", 0));
  @AutoClose final NettyNetwork joiner = NettyNetwork.createClient(Optional.empty());

  /** Without pacing, the four other open requests always keep a second in the queue. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsQueueShortWhileRequestsAreOpen(boolean isProbeKnownToPeer) throws Exception {
    byte[] contents = NettyNetworkTest.createBytes(SLICE_BYTES);
    var slice =
        new FileSlice(Files.write(directory.resolve("file"), contents), 0, SLICE_BYTES, 0, false);
    source.registerBulk(READ, Runnable::run, _ -> CompletableFuture.completedFuture(slice));
    if (isProbeKnownToPeer) {
      sequencer.startUploadPacing(environment, Optional::empty);
    }
    Address sequencerAddress = uplink.startProxy(sequencer, /* isCalleeTheSource= */ false);
    source.startUploadPacing(environment, () -> Optional.of(sequencerAddress));
    Address sourceAddress = uplink.startProxy(source, /* isCalleeTheSource= */ true);
    Deque<CompletableFuture<BulkData>> fetches = new ArrayDeque<>();

    int shortQueueCount = 0;
    for (int sliceCount = 0; shortQueueCount < 6; sliceCount++) {
      assertThat(sliceCount).as("slices before the queue stays short").isLessThan(200);
      while (fetches.size() < 5) {
        fetches.add(joiner.fetch(sourceAddress, 0, READ, 0, TIMEOUT));
      }
      try (BulkData data = fetches.remove().get()) {
        assertThat(data.getBytes()).isEqualTo(ByteBuffer.wrap(contents));
      }
      shortQueueCount = uplink.getQueueDelay().toMillis() < 100 ? shortQueueCount + 1 : 0;
    }
  }
}
