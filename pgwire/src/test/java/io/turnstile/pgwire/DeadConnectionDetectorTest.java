package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeadConnectionDetectorTest {
  private static final InetSocketAddress CLIENT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0x4000);

  private final Path table;
  private final DeadConnectionDetector detector;

  DeadConnectionDetectorTest(@TempDir Path directory) {
    table = directory.resolve("tcp");
    detector = new DeadConnectionDetector(0x1538, List.of(table));
  }

  @Test
  void findsASilentClientWithRetransmittedOutputAfterTenIntervals() throws IOException {
    writeTable(100, 3);
    assertThat(isDeadAfterSamples(9, 1)).isFalse();
    assertThat(isDeadAfterSamples(1, 1)).isTrue();
  }

  @Test
  void keepsSamplingAClientThatHasPausedItsReading() throws IOException {
    writeTable(100, 0);
    assertThat(isDeadAfterSamples(20, 1)).isFalse();
    writeTable(100, 3);
    assertThat(isDeadAfterSamples(10, 1)).isTrue();
  }

  @Test
  void readsNoTableBetweenAnEmptySendQueueAndTheNextWrite() throws IOException {
    writeTable(0, 0);
    assertThat(isDeadAfterSamples(2, 1)).isFalse();
    writeTable(100, 3);
    assertThat(isDeadAfterSamples(20, 1)).isFalse();
    assertThat(isDeadAfterSamples(10, 2)).isTrue();
  }

  @Test
  void readsNoTableWhileAllClientsSend() throws IOException {
    writeTable(100, 3);
    for (int count = 1; count <= 20; count++) {
      detector.sampleSockets(List.of(new DeadConnectionDetector.Traffic(CLIENT, count, count)));
    }
    assertThat(detector.isDead(CLIENT)).isFalse();
  }

  private boolean isDeadAfterSamples(int sampleCount, long writeCount) {
    for (int index = 0; index < sampleCount; index++) {
      detector.sampleSockets(List.of(new DeadConnectionDetector.Traffic(CLIENT, 1, writeCount)));
    }
    return detector.isDead(CLIENT);
  }

  private void writeTable(int queuedBytes, int retransmissionCount) throws IOException {
    String host = ByteOrder.nativeOrder().equals(ByteOrder.BIG_ENDIAN) ? "7F000001" : "0100007F";
    Files.writeString(
        table,
        "   0: %s:1538 %s:4000 01 %08X:00000000 01:00000014 %08X     0        0 4711 2\n"
            .formatted(host, host, queuedBytes, retransmissionCount));
  }
}
