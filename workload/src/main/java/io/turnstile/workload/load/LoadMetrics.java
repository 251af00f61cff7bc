package io.turnstile.workload.load;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.load.LoadInterval.Counter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.HdrHistogram.SynchronizedHistogram;

/** Collects the results of all clients. Any thread records; one thread takes intervals. */
final class LoadMetrics {
  static final int SIGNIFICANT_DIGITS = 2;

  private final Map<Category, Recorder> recorders = new EnumMap<>(Category.class);

  /** By epoch second; see {@link LoadInterval#inFlightLatencyMicros}. */
  private final Map<Long, Map<Category, Histogram>> inFlightHistograms = new ConcurrentHashMap<>();

  private final Map<Counter, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> operationCounters = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> errorCounters = new ConcurrentHashMap<>();
  private final Map<String, String> firstErrorMessages = new ConcurrentHashMap<>();

  LoadMetrics() {
    for (Category category : Category.values()) {
      recorders.put(category, new Recorder(SIGNIFICANT_DIGITS));
    }
  }

  void recordAcknowledgment(
      Category category, Operation operation, long arrivalMicros, long endMicros) {
    if (category == Category.MAINTENANCE) {
      return;
    }
    recordLatency(category, arrivalMicros, endMicros);
    if (category == Category.WRITE && operation.isPurchase()) {
      recordLatency(Category.PURCHASE, arrivalMicros, endMicros);
    }
    increment(operationCounters, operation.getName(), 1);
    increment(counters, Counter.WRITTEN_ROWS, operation.getWrittenRowCount());
  }

  void count(Counter counter) {
    increment(counters, counter, 1);
  }

  void recordError(SQLException exception) {
    String sqlState = String.valueOf(exception.getSQLState());
    firstErrorMessages.putIfAbsent(sqlState, String.valueOf(exception.getMessage()));
    increment(errorCounters, sqlState, 1);
  }

  List<ErrorCount> getErrors() {
    List<ErrorCount> errors = new ArrayList<>();
    new TreeMap<>(errorCounters)
        .forEach(
            (sqlState, counter) ->
                errors.add(
                    new ErrorCount(
                        sqlState, counter.sum(), firstErrorMessages.getOrDefault(sqlState, ""))));
    return errors;
  }

  LoadInterval takeInterval(long epochSecond, long backlogMicros) {
    Map<Category, Histogram> histograms = new EnumMap<>(Category.class);
    recorders.forEach(
        (category, recorder) -> histograms.put(category, recorder.getIntervalHistogram()));
    return new LoadInterval(
        epochSecond,
        histograms,
        getInFlightHistograms(epochSecond),
        takeCounts(counters),
        takeCounts(operationCounters),
        backlogMicros);
  }

  private void recordLatency(Category category, long arrivalMicros, long endMicros) {
    long latencyMicros = Math.max(0, endMicros - arrivalMicros);
    Objects.requireNonNull(recorders.get(category)).recordValue(latencyMicros);
    for (long second = arrivalMicros / EpochClock.MICROS_PER_SECOND;
        second < endMicros / EpochClock.MICROS_PER_SECOND;
        second++) {
      Objects.requireNonNull(getInFlightHistograms(second).get(category))
          .recordValue(latencyMicros);
    }
  }

  private Map<Category, Histogram> getInFlightHistograms(long epochSecond) {
    return inFlightHistograms.computeIfAbsent(
        epochSecond,
        _ -> {
          Map<Category, Histogram> histograms = new EnumMap<>(Category.class);
          for (Category category : Category.values()) {
            histograms.put(category, new SynchronizedHistogram(SIGNIFICANT_DIGITS));
          }
          return histograms;
        });
  }

  private static <K> void increment(Map<K, LongAdder> adders, K key, long amount) {
    LongAdder adder = adders.get(key);
    (adder != null ? adder : adders.computeIfAbsent(key, _ -> new LongAdder())).add(amount);
  }

  private static <K> Map<K, Long> takeCounts(Map<K, LongAdder> adders) {
    Map<K, Long> counts = new HashMap<>();
    adders.forEach((key, adder) -> counts.put(key, adder.sumThenReset()));
    return counts;
  }
}
