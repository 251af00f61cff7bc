package io.turnstile.workload.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.util.StdConverter;

/**
 * The transactions that ended during one second.
 *
 * @param latencyMicros of acknowledged transactions, from the intended start, retries included
 * @param inFlightLatencyMicros of those that were due before the end of the second and acknowledged
 *     after it. Clients add to these until they stop; each histogram's lock guards it.
 * @param backlogMicros the age of the oldest arrival that had not started at the end of the second
 */
public record LoadInterval(
    long epochSecond,
    @JsonSerialize(contentConverter = HistogramEncoder.class)
        @JsonDeserialize(contentConverter = HistogramDecoder.class)
        Map<Category, Histogram> latencyMicros,
    @JsonSerialize(contentConverter = HistogramEncoder.class)
        @JsonDeserialize(contentConverter = HistogramDecoder.class)
        Map<Category, Histogram> inFlightLatencyMicros,
    Map<LoadInterval.Counter, Long> counts,
    Map<String, Long> operationCounts,
    long backlogMicros) {
  /** Events other than acknowledgments. */
  public enum Counter {
    /** The last attempt ended with an error, and did not commit. */
    SERVER_ERROR_WRITES,
    /** Timed out in the backlog, before any attempt. */
    EXPIRED_WRITES,
    UNKNOWN_WRITES,
    FAILED_READS,
    RETRIES,
    OUT_OF_ORDER_COMMITS,
    WRITTEN_ROWS
  }

  static final class HistogramEncoder extends StdConverter<Histogram, byte[]> {
    @Override
    public byte[] convert(Histogram histogram) {
      byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
      return Arrays.copyOf(bytes, histogram.encodeIntoByteBuffer(ByteBuffer.wrap(bytes)));
    }
  }

  static final class HistogramDecoder extends StdConverter<byte[], Histogram> {
    @Override
    public Histogram convert(byte[] bytes) {
      // After concurrent resizes, a histogram's header can understate the range of its counts.
      return sumHistograms(
          Stream.of(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), Long.MAX_VALUE)));
    }
  }

  /** Merges the intervals of several generators into one for each second, in ascending order. */
  public static List<LoadInterval> mergeBySecond(List<LoadInterval> intervals) {
    Map<Long, LoadInterval> merged = new TreeMap<>();
    intervals.forEach(
        interval -> merged.merge(interval.epochSecond, interval, LoadInterval::merge));
    return List.copyOf(merged.values());
  }

  private LoadInterval merge(LoadInterval other) {
    BinaryOperator<Histogram> adder = (first, second) -> sumHistograms(Stream.of(first, second));
    return new LoadInterval(
        epochSecond,
        mergeMaps(latencyMicros, other.latencyMicros, adder),
        mergeMaps(inFlightLatencyMicros, other.inFlightLatencyMicros, adder),
        mergeMaps(counts, other.counts, Long::sum),
        mergeMaps(operationCounts, other.operationCounts, Long::sum),
        Math.max(backlogMicros, other.backlogMicros));
  }

  static Histogram sumHistograms(Stream<Histogram> histograms) {
    var sum = new Histogram(LoadMetrics.SIGNIFICANT_DIGITS);
    histograms.forEach(
        histogram -> {
          synchronized (histogram) {
            sum.add(histogram);
          }
        });
    return sum;
  }

  private static <K, V> Map<K, V> mergeMaps(
      Map<K, V> first, Map<K, V> second, BinaryOperator<V> merger) {
    Map<K, V> merged = new HashMap<>(first);
    second.forEach((key, value) -> merged.merge(key, value, merger));
    return merged;
  }

  public Histogram getLatencyMicros(Category category) {
    return Objects.requireNonNull(latencyMicros.get(category));
  }

  Histogram getInFlightLatencyMicros(Category category) {
    return Objects.requireNonNull(inFlightLatencyMicros.get(category));
  }

  long getReadCount() {
    return getLatencyMicros(Category.READ).getTotalCount();
  }

  long getWriteCount() {
    return getLatencyMicros(Category.WRITE).getTotalCount()
        + getLatencyMicros(Category.SLOW_WRITE).getTotalCount();
  }
}
