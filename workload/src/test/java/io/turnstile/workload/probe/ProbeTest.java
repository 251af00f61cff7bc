package io.turnstile.workload.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.EpochClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProbeTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Duration PHASE_DURATION = Duration.ofMillis(300);

  @TempDir Path directory;

  private DiskProbe createDiskProbe() throws IOException {
    return new DiskProbe(
        directory,
        (path, bytes, offset) -> {
          try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.write(bytes, offset);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  @Test
  void linkRateIsThatOfTheFastestThirdOfThePeriod() {
    var histogram = new RateHistogram(1_000_000, 6_000_000);
    for (long millis = 0; millis < 8000; millis++) {
      boolean isInPeriod = millis >= 1000 && millis < 7000;
      long byteCount = millis >= 3000 && millis < 5000 ? 200 : 50;
      histogram.recordBytes(isInPeriod ? byteCount : 9999, millis * 1000);
    }

    assertThat(histogram.computePeakBytesPerSecond()).isEqualTo(200_000);
  }

  @Test
  void servesItsResultAndLeavesNoFiles() throws Exception {
    try (var probe = new Probe(ANY_PORT, createDiskProbe());
        var peer = new Probe(ANY_PORT, createDiskProbe())) {
      ProbeResult result =
          probe.measure(
              List.of(probe.getAddress(), peer.getAddress()),
              EpochClock.getMicros(),
              PHASE_DURATION);
      assertThat(result.linkBytesPerSecond()).isPositive();
      assertThat(result.diskBytesPerSecond()).isPositive();
      assertThat(Probe.fetchResult(probe.getAddress(), Duration.ofSeconds(30))).isEqualTo(result);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void measuresManyProbesOnOneMachine() throws IOException {
    assertThat(
            Probe.measureLocally(6, createDiskProbe(), Duration.ofSeconds(1)).linkBytesPerSecond())
        .isPositive();
  }

  @Test
  void doesNotMeasureLinkToItself() throws IOException {
    try (var probe = new Probe(ANY_PORT, createDiskProbe())) {
      assertThatThrownBy(
              () ->
                  probe.measure(
                      List.of(probe.getAddress()), EpochClock.getMicros(), PHASE_DURATION))
          .hasMessageContaining("expected another probe");
    }
  }
}
