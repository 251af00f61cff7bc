package io.turnstile.workload.benchmark;

import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.SeatMapReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Checked seat maps on some nodes during one window. A reader never moves to another node. */
final class SeatMapLoad implements AutoCloseable {
  private final TimeRange range;
  private final LoadGenerator markerWriter;
  private final List<LoadGenerator> readers = new ArrayList<>();

  /**
   * Connects the clients now. Each of {@code readNodes} gets {@code ratePerSecond}, or its peak.
   */
  SeatMapLoad(
      SqlEndpoint writeNode,
      List<SqlEndpoint> readNodes,
      TimeRange range,
      double ratePerSecond,
      int clientCount,
      Optional<Duration> maxStaleness) {
    this.range = range;
    var reads = new SeatMapReads(writeNode);
    markerWriter =
        LoadGenerator.start(
            List.of(writeNode), List.of(reads.createMarkerWriter()), range.endSecond());
    for (SqlEndpoint node : readNodes) {
      readers.add(
          LoadGenerator.startAt(
              List.of(node),
              List.of(reads.createReaders(ratePerSecond, clientCount, maxStaleness)),
              range.startSecond()));
    }
    streamGenerators().forEach(generator -> generator.endArrivalsAt(range.endSecond()));
  }

  /** Waits for every read of the window, and returns the intervals of each node. */
  List<List<LoadInterval>> finish() {
    streamGenerators().forEach(generator -> generator.finishAt(range.endSecond()));
    return readers.stream().map(LoadGenerator::getIntervals).toList();
  }

  /** Returns the summary of the marker's writes, for those that were refused or are unknown. */
  LoadSummary summarizeWrites() {
    return markerWriter.summarize(0, Long.MAX_VALUE);
  }

  private Stream<LoadGenerator> streamGenerators() {
    return Stream.concat(readers.stream(), Stream.of(markerWriter));
  }

  @Override
  public void close() {
    streamGenerators().forEach(LoadGenerator::close);
  }
}
