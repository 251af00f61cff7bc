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
  private static final int RETRANSMISSION_COUNT_COLUMN = 6;
  private static final int PROBE_COUNT_COLUMN = 8;

  private final String portSuffix;

  /** For how many consecutive samples each client has had unacknowledged segments. */
  private Map<InetSocketAddress, Integer> silentSampleCounts = Map.of();

  DeadConnectionDetector(int listenPort) {
    portSuffix = ":%04X".formatted(listenPort);
  }

  /** Called once in each {@link #SAMPLE_INTERVAL}. Finds nothing on another system. */
  void sampleSockets() {
    Map<InetSocketAddress, Integer> counts = new HashMap<>();
    for (Path table : SOCKET_TABLES) {
      try (Stream<String> lines = Files.lines(table)) {
        lines
            .filter(line -> line.contains(portSuffix))
            .map(line -> line.strip().split(" +", PROBE_COUNT_COLUMN + 2))
            .filter(columns -> columns[LOCAL_ADDRESS_COLUMN].endsWith(portSuffix))
            .filter(DeadConnectionDetector::isUnacknowledged)
            .map(columns -> parseAddress(columns[REMOTE_ADDRESS_COLUMN]))
            .forEach(client -> counts.put(client, silentSampleCounts.getOrDefault(client, 0) + 1));
      } catch (IOException | UncheckedIOException e) {
        LOGGER.debug("Cannot read path={}", table, e);
      }
    }
    silentSampleCounts = counts;
  }

  boolean isDead(InetSocketAddress client) {
    return silentSampleCounts.getOrDefault(client, 0) >= SILENCE_TIMEOUT.dividedBy(SAMPLE_INTERVAL);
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
