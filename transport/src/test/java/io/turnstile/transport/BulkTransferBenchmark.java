package io.turnstile.transport;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the CPU cost of fetching 1 MiB slices of a cached file over loopback, sender and
 * receiver together. Arguments: a scratch directory, and {@code plain} or {@code tls}. See
 * journal/transport.md.
 */
public final class BulkTransferBenchmark {
  private static final BulkMethod<Integer> READ = BulkMethod.of("read", Integer.class);
  private static final int SLICE_BYTES = 1 << 20;
  private static final int FILE_SLICE_COUNT = 256;
  private static final int ROUND_SLICE_COUNT = 8_192;
  private static final int CONNECTION_COUNT = 8;

  private BulkTransferBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Optional<PeerTls> tls =
        arguments[1].equals("tls")
            ? Optional.of(TestCertificates.create(directory))
            : Optional.empty();
    Path file = Files.write(directory.resolve("slices"), new byte[FILE_SLICE_COUNT * SLICE_BYTES]);
    long listenStartNanos = System.nanoTime();
    try (var server = NettyNetwork.listen(new Address("127.0.0.1", 0), tls);
        var client = NettyNetwork.createClient(tls)) {
      System.out.printf("start %d ms;", (System.nanoTime() - listenStartNanos) / 1_000_000);
      server.registerBulk(
          READ,
          Runnable::run,
          index ->
              CompletableFuture.completedFuture(
                  new FileSlice(
                      file,
                      (long) (index % FILE_SLICE_COUNT) * SLICE_BYTES,
                      SLICE_BYTES,
                      0,
                      /* isUncached= */ false)));
      var system =
          (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      for (int round = 0; round < 3; round++) {
        long startNanos = System.nanoTime();
        long startCpuNanos = system.getProcessCpuTime();
        fetchSlices(client, new Address("127.0.0.1", server.getPort()));
        double totalBytes = (double) ROUND_SLICE_COUNT * SLICE_BYTES;
        System.out.printf(
            " %.2f CPU s/GB at %.2f GB/s;",
            (system.getProcessCpuTime() - startCpuNanos) / totalBytes,
            totalBytes / (System.nanoTime() - startNanos));
      }
      System.out.println();
    } finally {
      Files.delete(file);
    }
  }

  private static void fetchSlices(Network client, Address address) {
    Deque<CompletableFuture<BulkData>> window = new ArrayDeque<>();
    for (int index = 0; index < ROUND_SLICE_COUNT; index++) {
      window.add(
          client.fetch(address, index % CONNECTION_COUNT, READ, index, Duration.ofMinutes(1)));
      if (window.size() == 4 * CONNECTION_COUNT) {
        window.remove().join().close();
      }
    }
    window.forEach(fetch -> fetch.join().close());
  }
}
