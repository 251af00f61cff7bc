package io.turnstile.workload.machine;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.WorkloadException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a {@link MachineSample} each second, and accepts the previous machine's handshakes. */
public final class MachineMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineMonitor.class);
  private static final double TICKS_PER_SECOND = 100;
  private static final int ROUND_TRIP_TIMEOUT_MILLIS = 900;

  private final List<MachineSample> samples = new CopyOnWriteArrayList<>();
  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress nextMachine;
  private final Supplier<Duration> nodeCpuTime;

  public MachineMonitor(
      InetSocketAddress listenAddress,
      InetSocketAddress nextMachine,
      Supplier<Duration> nodeCpuTime)
      throws IOException {
    this.nextMachine = nextMachine;
    this.nodeCpuTime = nodeCpuTime;
    listener.bind(listenAddress);
    Thread.ofPlatform().daemon().name("machine-listener").start(this::acceptHandshakes);
    Thread.ofPlatform().daemon().name("machine-monitor").start(this::takeSamples);
  }

  public List<MachineSample> getSamples() {
    return List.copyOf(samples);
  }

  private void takeSamples() {
    while (!listener.isClosed()) {
      // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
      long[] ticks = readCounters("/proc/stat", "cpu ");
      samples.add(
          new MachineSample(
              EpochClock.getSeconds(),
              (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) / TICKS_PER_SECOND,
              ticks[7] / TICKS_PER_SECOND,
              nodeCpuTime.get().toMillis() / 1e3,
              readCounters("/proc/vmstat", "pgpgin ")[0] << 10,
              readCounters("/proc/vmstat", "pgpgout ")[0] << 10,
              MachineMemory.readBytes("Cached"),
              measureRoundTripMicros()));
      EpochClock.sleepUntil((EpochClock.getSeconds() + 1) * EpochClock.MICROS_PER_SECOND);
    }
  }

  private long measureRoundTripMicros() {
    long startMicros = EpochClock.getMicros();
    try (var socket = new Socket()) {
      socket.connect(nextMachine, ROUND_TRIP_TIMEOUT_MILLIS);
    } catch (IOException exception) {
      LOGGER.debug(
          "The handshake with {} failed; its duration still counts", nextMachine, exception);
    }
    return EpochClock.getMicros() - startMicros;
  }

  private void acceptHandshakes() {
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (IOException exception) {
      LOGGER.debug("The machine monitor stopped listening", exception);
    }
  }

  /** Returns the integers of the line of a kernel file that begins with {@code linePrefix}. */
  static long[] readCounters(String fileName, String linePrefix) {
    try (Stream<String> lines = Files.lines(Path.of(fileName))) {
      return lines
          .filter(line -> line.startsWith(linePrefix))
          .flatMap(line -> Arrays.stream(line.split(" ", -1)))
          .filter(word -> !word.isEmpty() && Character.isDigit(word.charAt(0)))
          .mapToLong(Long::parseLong)
          .toArray();
    } catch (IOException exception) {
      throw new WorkloadException("cannot read " + fileName, exception);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
