package io.turnstile.pgwire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the clients whose machine no longer acknowledges output, in Linux's tables of TCP sockets.
 * TCP keepalive does not run while output is pending, and Linux retransmits for 15 minutes. {@code
 * TCP_USER_TIMEOUT} would also end a live client that pauses its reading. Not thread-safe. See
 * journal/session-activity.md.
 */
final class DeadConnectionDetector {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(DeadConnectionDetector.class);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(50);
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/self/net/tcp"), Path.of("/proc/self/net/tcp6"));
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int QUEUE_SIZES_COLUMN = 4;
  private static final int RETRANSMISSION_COUNT_COLUMN = 6;
  private static final int PROBE_COUNT_COLUMN = 8;

  /** A client's address, and how many reads and writes have transferred bytes. */
  record Traffic(InetSocketAddress address, long readCount, long writeCount) {}

  /**
   * @param acknowledgedWriteCount the writes before the last sample with an empty send queue
   * @param silentSampleCount for how many consecutive samples it has had unacknowledged segments
   */
  private record History(long readCount, long acknowledgedWriteCount, int silentSampleCount) {}

  private static final History NO_HISTORY = new History(-1, 0, 0);

  private final String portSuffix;
  private final List<Path> socketTables;
  private Map<InetSocketAddress, History> histories = Map.of();

  DeadConnectionDetector(int listenPort) {
    this(listenPort, SOCKET_TABLES);
  }

  DeadConnectionDetector(int listenPort, List<Path> socketTables) {
    portSuffix = ":%04X".formatted(listenPort);
    this.socketTables = socketTables;
  }

  /**
   * Called once in each {@link #SAMPLE_INTERVAL}. Reading the tables takes tens of milliseconds, so
   * it requires a client that has sent nothing for an interval and may have pending output.
   */
  void sampleSockets(List<Traffic> clients) {
    Map<InetSocketAddress, String[]> rows =
        clients.stream().anyMatch(this::isSuspect) ? readPendingSockets() : Map.of();
    Map<InetSocketAddress, History> updated = new HashMap<>();
    for (Traffic client : clients) {
      History history = histories.getOrDefault(client.address(), NO_HISTORY);
      String[] columns = rows.get(client.address());
      boolean isAcknowledged = columns == null && isSuspect(client);
      updated.put(
          client.address(),
          new History(
              client.readCount(),
              isAcknowledged ? client.writeCount() : history.acknowledgedWriteCount(),
              columns != null && isUnacknowledged(columns) ? history.silentSampleCount() + 1 : 0));
    }
    histories = updated;
  }

  /** The first interval of a silence can pass without a sample. */
  boolean isDead(InetSocketAddress client) {
    return histories.getOrDefault(client, NO_HISTORY).silentSampleCount() + 1
        >= SILENCE_TIMEOUT.dividedBy(SAMPLE_INTERVAL);
  }

  private boolean isSuspect(Traffic client) {
    History history = histories.getOrDefault(client.address(), NO_HISTORY);
    return client.readCount() == history.readCount()
        && client.writeCount() != history.acknowledgedWriteCount();
  }

  /** Returns the rows of the clients whose send queue is not empty; none on another system. */
  private Map<InetSocketAddress, String[]> readPendingSockets() {
    Map<InetSocketAddress, String[]> rows = new HashMap<>();
    for (Path table : socketTables) {
      try (Stream<String> lines = Files.lines(table)) {
        lines
            .filter(line -> line.contains(portSuffix))
            .map(line -> line.strip().split(" +", PROBE_COUNT_COLUMN + 2))
            .filter(columns -> columns[LOCAL_ADDRESS_COLUMN].endsWith(portSuffix))
            .filter(columns -> !columns[QUEUE_SIZES_COLUMN].startsWith("00000000:"))
            .forEach(columns -> rows.put(parseAddress(columns[REMOTE_ADDRESS_COLUMN]), columns));
      } catch (IOException | UncheckedIOException e) {
        LOGGER.debug("Cannot read path={}", table, e);
      }
    }
    return rows;
  }

  /** Probes of a full receive window are up to two minutes apart, and one can be in transit. */
  private static boolean isUnacknowledged(String[] columns) {
    return HexFormat.fromHexDigits(columns[RETRANSMISSION_COUNT_COLUMN]) > 0
        || Integer.parseInt(columns[PROBE_COUNT_COLUMN]) > 1;
  }

  /** The address is printed as 32-bit words in the machine's byte order. */
  private static InetSocketAddress parseAddress(String text) {
    int separatorIndex = text.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(separatorIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < separatorIndex; index += 2 * Integer.BYTES) {
      address.putInt(HexFormat.fromHexDigits(text, index, index + 2 * Integer.BYTES));
    }
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(address.array()),
          HexFormat.fromHexDigits(text, separatorIndex + 1, text.length()));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
